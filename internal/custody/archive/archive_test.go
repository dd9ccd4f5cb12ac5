package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const (
	testDirectory = "/gossip"
	testPath      = testDirectory + "/records.log"
)

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// fixture is a relay that archives the records of the base.
type fixture struct {
	relay, base *identity.Identity
}

func newFixture(t testing.TB) fixture {
	nodes := identitytest.NewFleet(t)
	base := nodes.EnrollNode("base", fleet.RoleBase)
	return fixture{nodes.EnrollNode("relay", fleet.RoleRelay), base}
}

func getFileID(index int) manifest.FileID {
	return manifest.FileID{Station: 1, Epoch: 1, Sequence: uint32(index) * custody.ChunkSize}
}

// newBaseLedger returns a ledger with the base's certificate and three holdings.
func (f fixture) newBaseLedger() *custody.Ledger {
	ledger := custody.NewLedger(f.base.ID, 1, f.base)
	ledger.Merge(NewCertificateRecord(&f.base.Certificate))
	for index := range 3 {
		ledger.PublishHoldings(custody.Chunk(getFileID(index)), []custody.Holding{{Indexes: piece.NewIndexSet(7)}})
	}
	return ledger
}

func (f fixture) openArchive(fileSystem vfs.FS) (*Archive, *custody.Ledger, error) {
	ledger := custody.NewLedger(f.relay.ID, 1, f.relay)
	archive, err := Open(fileSystem, testDirectory, ledger, identity.NewKeyring(f.relay))
	return archive, ledger, err
}

func mergeMissing(from, to *custody.Ledger) {
	for _, record := range slices.Concat(from.ListMissing(to.Summarize())) {
		to.Merge(record)
	}
}

// catchUp opens the archive, merges what a contact with source would bring, and saves it. It returns
// the files that were settled before that contact.
func (f fixture) catchUp(fileSystem vfs.FS, source *custody.Ledger) (custody.IDSet, error) {
	archive, ledger, err := f.openArchive(fileSystem)
	if err != nil {
		return custody.IDSet{}, err
	}
	settled := ledger.Settled()
	mergeMissing(source, ledger)
	actual := slices.Collect(ledger.Records())
	for expected := range source.Records() {
		if !slices.ContainsFunc(actual, func(record *custody.Record) bool { return bytes.Equal(record.Encode(), expected.Encode()) }) {
			err = fmt.Errorf("after a contact the ledger lacks the %T of version %+v", expected.Body, expected.Version)
		}
	}
	return settled, errors.Join(err, archive.Save(archive.CollectChanges(ledger)), archive.Close())
}

func TestFaultsLoseNoSavedAck(t *testing.T) {
	f := newFixture(t)
	vfstest.Run(t, func() vfstest.Trial {
		source := f.newBaseLedger()
		var saved custody.IDSet
		return vfstest.Trial{
			Run: func(fileSystem vfs.FS) error {
				archive, ledger, err := f.openArchive(fileSystem)
				if err != nil {
					return err
				}
				for index := range 3 {
					source.Acknowledge(custody.NewIDSet(getFileID(2 + index)))
					mergeMissing(source, ledger)
					if err = archive.Save(archive.CollectChanges(ledger)); err == nil {
						saved = ledger.Settled()
					}
				}
				return errors.Join(err, archive.Close())
			},
			Recover: func(fileSystem vfs.FS) error {
				_, err := f.catchUp(fileSystem, custody.NewLedger(f.base.ID, 1, nil))
				return err
			},
			Check: func(fileSystem vfs.FS) error {
				settled, err := f.catchUp(fileSystem, source)
				if lostCount := saved.Subtract(settled).Len(); lostCount > 0 {
					err = errors.Join(err, fmt.Errorf("%d saved acks are lost", lostCount))
				}
				return err
			},
		}
	})
}

func TestOneContactRestoresADamagedArchive(t *testing.T) {
	f, memory := newFixture(t), vfs.NewMemory()
	source := f.newBaseLedger()
	_, err := f.catchUp(memory, source)
	content, readErr := vfs.ReadFile(memory, testPath)
	requireSuccess(t, err, readErr)
	for offset := 0; offset < len(content); offset += 7 {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		requireSuccess(t, vfs.WriteFileAtomic(memory, testPath, damaged, 0o600))
		if _, err := f.catchUp(memory, source); err != nil {
			t.Fatalf("flipped bit at offset %d: %v", offset, err)
		}
	}
}

func TestUnreadableArchiveIsReplaced(t *testing.T) {
	f, memory := newFixture(t), vfs.NewMemory()
	source := f.newBaseLedger()
	source.Acknowledge(custody.NewIDSet(getFileID(9)))
	_, err := f.catchUp(memory, source)
	requireSuccess(t, err)
	isReplaced := false
	disk := vfs.Inject(memory, func(op vfs.Op, _ string) error {
		if isReplaced = isReplaced || op == vfs.OpRename; op == vfs.OpRead && !isReplaced {
			return syscall.EIO
		}
		return nil
	})
	_, err = f.catchUp(disk, source)
	requireSuccess(t, err)
	if settled, err := f.catchUp(disk, source); err != nil || settled.Len() != 1 {
		t.Errorf("the new archive has %d acks and the error %v, expected 1 and none", settled.Len(), err)
	}
}

func FuzzOpen(f *testing.F) {
	nodes := newFixture(f)
	source := nodes.newBaseLedger()
	source.Acknowledge(custody.NewIDSet(getFileID(9)))
	for record := range source.Records() {
		f.Add(record.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		memory := vfs.NewMemory()
		appendRecords := func(appendRecord recordlog.AppendFunc) error {
			_, certificateErr := appendRecord(NewCertificateRecord(&nodes.base.Certificate).Encode())
			_, err := appendRecord(encoded)
			return errors.Join(certificateErr, err)
		}
		requireSuccess(t, memory.Mkdir(testDirectory, 0o700), recordlog.Write(memory, testPath, archiveFormat, appendRecords))
		archive, ledger, err := nodes.openArchive(memory)
		requireSuccess(t, err)
		requireSuccess(t, archive.Close())
		if !ledger.Settled().Subtract(source.Settled()).IsEmpty() {
			t.Errorf("record %x settles files without the signature of the base", encoded)
		}
	})
}
