package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
	relaystore "courier/internal/relay/store"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// The indexes of a fixture's files.
const (
	ackedFile = iota
	expiredFile
	pendingFile
	fileCount
)

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// fixture is a disk on which a station and a relay have the same files, of one piece each.
type fixture struct {
	disk                 *vfs.Memory
	base, station, relay *identity.Identity
	ids                  [fileCount]manifest.FileID
}

func openNode(fileSystem vfs.FS, self *identity.Identity) (*Node, error) {
	directory, logger := filepath.Join("/", self.Name), slog.New(slog.DiscardHandler)
	openStore := func(n *Node) (piece.Store, error) {
		if self.Role == fleet.RoleRelay {
			return relaystore.Open(relaystore.Options{FS: fileSystem, Directory: directory, QuotaBytes: 1 << 30, Verifier: n.Keyring, Observer: n, Logger: logger})
		}
		return stationstore.Open(stationstore.Options{
			FS: fileSystem, Directory: directory, Logger: logger, Now: time.Now, Observer: n,
			Self: self.ID, Signer: self, BaseKey: self.BasePublicKey, QuotaBytes: 1 << 30, MaxFileBytes: 1 << 20, MinPieceBytes: 1 << 20,
			HasExpiry: func(id manifest.FileID) bool { return n.ListSettled().Contains(id) },
			IsDelivered: func(id manifest.FileID) (isDelivered bool) {
				n.WithState(func(s *State) { isDelivered = s.Ledger.Delivered().Contains(id) })
				return isDelivered
			},
		})
	}
	return Open(Options{Identity: self, FS: fileSystem, StoreDirectory: directory, Clock: clock.System, Logger: logger, OpenStore: openStore})
}

func newFixture(t *testing.T) *fixture {
	nodes := identitytest.NewFleet(t)
	f := &fixture{disk: vfs.NewMemory(), base: nodes.EnrollNode("base", fleet.RoleBase)}
	f.station, f.relay = nodes.EnrollNode("station", fleet.RoleStation), nodes.EnrollNode("relay", fleet.RoleRelay)
	requireSuccess(t, stationstore.Initialize(f.disk, "/station"), relaystore.Initialize(f.disk, "/relay"),
		vfs.WriteFileAtomic(f.disk, "/input", make([]byte, 5000), 0o600))
	sender, senderErr := openNode(f.disk, f.station)
	receiver, receiverErr := openNode(f.disk, f.relay)
	requireSuccess(t, senderErr, receiverErr)
	requireSuccess(t, f.mergeAndFlush(receiver))
	source, sink := sender.Store.(*stationstore.Station), receiver.Store.(piece.Sink)
	for index := range f.ids {
		result, err := source.Accept(t.Context(), stationstore.Request{SourcePath: "/input", Path: fmt.Sprint(index)})
		requireSuccess(t, err)
		fileManifest, err := source.GetManifest(result.ID)
		requireSuccess(t, err)
		writer, err := sink.PrepareFile(fileManifest)(piece.Range{})
		requireSuccess(t, err)
		requireSuccess(t, readFirstPiece(sender, result.ID, writer), sink.Commit())
		f.ids[index] = result.ID
	}
	requireSuccess(t, sender.Close(), receiver.Close())
	return f
}

func readFirstPiece(n *Node, id manifest.FileID, writer piece.Writer) error {
	return n.Store.(piece.Source).ReadPieces(id, []piece.Range{{}}, func(piece.Range) piece.Writer { return writer })
}

func copyTree(from, to vfs.FS, directory string) error {
	entries, err := from.ReadDir(directory)
	err = errors.Join(err, to.Mkdir(directory, 0o700))
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); entry.IsDir() {
			err = errors.Join(err, copyTree(from, to, path))
		} else {
			content, readErr := vfs.ReadFile(from, path)
			err = errors.Join(err, readErr, vfs.WriteFileAtomic(to, path, content, 0o600))
		}
	}
	return err
}

// signFacts returns the fact that settles each file, by the file's index.
func (f *fixture) signFacts() []*custody.Record {
	return []*custody.Record{
		ackedFile:   custody.NewFact(f.base.ID, &custody.Ack{Files: custody.NewIDSet(f.ids[ackedFile])}, f.base),
		expiredFile: custody.NewFact(f.station.ID, &custody.Expiry{Files: custody.NewIDSet(f.ids[expiredFile])}, f.station),
	}
}

func (f *fixture) mergeFacts(n *Node, facts ...*custody.Record) error {
	certificates := []*custody.Record{archive.NewCertificateRecord(&f.base.Certificate), archive.NewCertificateRecord(&f.station.Certificate)}
	_, err := n.MergeRecords(slices.Concat(certificates, facts)...)
	return err
}

func (f *fixture) mergeAndFlush(n *Node, facts ...*custody.Record) error {
	return errors.Join(f.mergeFacts(n, facts...), n.Flush())
}

// checkStore returns an error unless the first minSettledCount files are settled and removed, and the
// pending file is intact.
func (f *fixture) checkStore(n *Node, minSettledCount int) error {
	for index, id := range f.ids {
		var isSettled, isScheduled bool
		n.WithState(func(s *State) {
			isSettled, isScheduled = s.Ledger.Settled().Contains(id), s.Scheduler.FindFile(id) != nil
		})
		err := readFirstPiece(n, id, piece.DiscardWriter{})
		isRemoved, isKept := isSettled && !isScheduled && errors.Is(err, piece.ErrNotFound), !isSettled && isScheduled && err == nil
		if index < minSettledCount && !isRemoved || index == pendingFile && !isKept {
			return errors.Join(fmt.Errorf("file %d: settled %t, scheduled %t, readable %t", index, isSettled, isScheduled, err == nil), err)
		}
	}
	return nil
}

func runOnStationAndRelay(t *testing.T, test func(t *testing.T, f *fixture, self *identity.Identity)) {
	f := newFixture(t)
	for _, self := range []*identity.Identity{f.station, f.relay} {
		t.Run(self.Name, func(t *testing.T) { test(t, f, self) })
	}
}

func TestFaultsDuringAcksAndExpiries(t *testing.T) {
	runOnStationAndRelay(t, func(t *testing.T, f *fixture, self *identity.Identity) {
		facts := f.signFacts()
		withNode := func(use func(*Node) error) func(vfs.FS) error {
			return func(fileSystem vfs.FS) error {
				n, err := openNode(fileSystem, self)
				if err != nil {
					return err
				}
				return errors.Join(use(n), n.Close())
			}
		}
		vfstest.Run(t, func() vfstest.Trial {
			flushedCount := 0
			return vfstest.Trial{
				Prepare: func(fileSystem vfs.FS) error { return copyTree(f.disk, fileSystem, "/"+self.Name) },
				Run: withNode(func(n *Node) (err error) {
					for index, fact := range facts {
						if err = f.mergeAndFlush(n, fact); err == nil {
							flushedCount = index + 1
						}
					}
					return err
				}),
				Recover: withNode((*Node).Flush),
				Check: withNode(func(n *Node) error {
					return errors.Join(n.Flush(), f.checkStore(n, flushedCount), f.mergeAndFlush(n, facts...), f.checkStore(n, len(facts)))
				}),
			}
		})
	})
}

func waitUntil(t *testing.T, n *Node, description string, isMet func(*State) bool) {
	t.Helper()
	timeout := time.After(time.Minute)
	for {
		var changed <-chan struct{}
		n.WithState(func(s *State) {
			if !isMet(s) {
				changed = s.Changed()
			}
		})
		if changed == nil {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func TestFullDiskFreesSettledFilesAndSavesTheFactsLater(t *testing.T) {
	runOnStationAndRelay(t, func(t *testing.T, f *fixture, self *identity.Identity) {
		var isFull atomic.Bool
		n, err := openNode(vfs.Inject(f.disk, func(op vfs.Op, _ string) error {
			if isFull.Load() && op.NeedsSpace() {
				return syscall.ENOSPC
			}
			return nil
		}), self)
		requireSuccess(t, err)
		isFull.Store(true)
		requireSuccess(t, f.mergeFacts(n, f.signFacts()...))
		ctx, cancel := context.WithCancel(t.Context())
		closed := make(chan error)
		go func() {
			n.Run(ctx, func() bool { return false })
			closed <- n.Close()
		}()
		defer func() { cancel(); requireSuccess(t, <-closed) }()

		waitUntil(t, n, "the flush fails", func(s *State) bool { return s.IsFlushed() && vfs.IsNoSpace(s.ListErrors()[OperationFlush]) })
		requireSuccess(t, f.checkStore(n, pendingFile))
		isFull.Store(false)
		waitUntil(t, n, "the flush succeeds", func(s *State) bool { return s.ListErrors()[OperationFlush] == nil })
		restarted, err := openNode(f.disk.Crash(nil), self)
		requireSuccess(t, err)
		requireSuccess(t, restarted.Flush(), f.checkStore(restarted, pendingFile), restarted.Close())
	})
}

func TestReceiveErrorOfAFullDiskEndsWhenTheDiskHasSpace(t *testing.T) {
	runOnStationAndRelay(t, func(t *testing.T, f *fixture, self *identity.Identity) {
		space, err := f.disk.GetSpace("/")
		requireSuccess(t, err)
		f.disk.SetCapacity(space.TotalBytes - space.FreeBytes + 20_000)
		n, err := openNode(f.disk, self)
		requireSuccess(t, err)
		defer func() { requireSuccess(t, n.Close()) }()
		n.ReportResult(OperationReceive, syscall.ENOSPC)
		for _, isFull := range []bool{true, false} {
			n.maintainStore(t.Context(), true)
			n.WithState(func(s *State) { err = s.ListErrors()[OperationReceive] })
			if vfs.IsNoSpace(err) != isFull {
				t.Errorf("the receive error is %v with isFull = %t", err, isFull)
			}
			f.disk.SetCapacity(space.TotalBytes)
		}
	})
}

func TestRelayAcceptsAnUnsettledFileAndRemovesItAgain(t *testing.T) {
	f := newFixture(t)
	station, stationErr := openNode(f.disk, f.station)
	relay, relayErr := openNode(f.disk, f.relay)
	requireSuccess(t, stationErr, relayErr)
	defer func() { requireSuccess(t, station.Close(), relay.Close()) }()
	id := f.ids[ackedFile]
	files := custody.NewIDSet(id)
	requireSuccess(t, f.mergeAndFlush(relay, custody.NewFact(f.station.ID, &custody.Expiry{Files: files}, f.station)), f.checkStore(relay, 1))
	relay.WithState(func(s *State) { s.Ledger.PurgeAuthor(f.station.ID, func(*custody.Record) bool { return true }) })
	requireSuccess(t, relay.Flush())

	fileManifest, err := station.Store.(*stationstore.Station).GetManifest(id)
	requireSuccess(t, err)
	sink := relay.Store.(piece.Sink)
	writer, err := sink.PrepareFile(fileManifest)(piece.Range{})
	requireSuccess(t, err)
	requireSuccess(t, readFirstPiece(station, id, writer), sink.Commit(), readFirstPiece(relay, id, piece.DiscardWriter{}))
	requireSuccess(t, f.mergeAndFlush(relay, custody.NewFact(f.base.ID, &custody.Ack{Files: files}, f.base)), f.checkStore(relay, 1))
}
