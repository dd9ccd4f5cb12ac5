package archive

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

const (
	reserveHeader    = "courier reserve 1\n"
	reserveSlotBytes = 32 << 10
	// Both slots get the same content, one after the other, so that a torn write loses no earlier record.
	reserveSlotCount = 2
)

// A Reserve keeps the acks and expiries for which the [Archive] has no disk space. Its file is allocated in
// advance and overwritten in place. Each record has a signature, so the file needs no checksum. It is not safe for
// concurrent use.
type Reserve struct {
	fileSystem  vfs.FS
	path        string
	isAllocated bool
	slot        []byte // the durable content of every slot, or nil if that is unknown
}

// OpenReserve merges the intact records of the reserve in directory into ledger. It writes nothing.
func OpenReserve(fileSystem vfs.FS, directory string, ledger *custody.Ledger, keyring *identity.Keyring) *Reserve {
	r := &Reserve{fileSystem: fileSystem, path: filepath.Join(directory, "reserve")}
	content, _ := vfs.ReadFile(fileSystem, r.path) // Peers have the records, and SaveRecords replaces the file.
	if len(content) != reserveSlotCount*reserveSlotBytes {
		return r
	}
	r.isAllocated = !r.isCopyOnWrite()
	first, second := content[:reserveSlotBytes], content[reserveSlotBytes:]
	if r.isAllocated && bytes.Equal(first, second) {
		r.slot = first
	}
	for _, slot := range [][]byte{first, second} {
		records, hasHeader := bytes.CutPrefix(slot, []byte(reserveHeader))
		for d := wire.NewDecoder(records); hasHeader; {
			record, err := custody.DecodeRecord(d.ReadBytes())
			if err != nil {
				break
			}
			if VerifyRecord(record, keyring) == nil {
				ledger.Merge(record)
			}
		}
	}
	return r
}

// isCopyOnWrite reports a file of an earlier release that needs free space for an overwrite, and must be replaced.
func (r *Reserve) isCopyOnWrite() bool {
	file, err := r.fileSystem.OpenFile(r.path, os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return vfs.IsCopyOnWrite(file)
}

// ListReserved returns the records of ledger that a [Reserve] keeps, after the certificates of their authors. Those of
// other stations come last, because they may not fit and free nothing here.
func ListReserved(ledger *custody.Ledger) (records []*custody.Record) {
	isListed := map[fleet.NodeID]bool{}
	for _, isOtherStation := range []bool{false, true} {
		var facts []*custody.Record
		isAuthor := map[fleet.NodeID]bool{}
		for _, kind := range []custody.Kind{custody.KindArchival, custody.KindAck, custody.KindExpiry} {
			for _, record := range ledger.Facts() {
				if record.Body.Kind() == kind && ledger.ConcernsOtherStation(record) == isOtherStation {
					facts, isAuthor[record.Author] = append(facts, record), true
				}
			}
		}
		for _, record := range ledger.Facts() {
			if certificate, ok := record.Body.(*custody.Certificate); ok && isAuthor[certificate.Node] && !isListed[certificate.Node] {
				records = append(records, record)
			}
		}
		records, isListed = append(records, facts...), isAuthor
	}
	return records
}

// SaveRecords durably replaces the content with as many of records as fit. Only the first call for a file
// needs disk space, and a call that changes nothing does no I/O.
func (r *Reserve) SaveRecords(records []*custody.Record) error {
	encoded := []byte(reserveHeader)
	for _, record := range records {
		encoded = wire.AppendBytes(encoded, record.Encode())
	}
	encoded = append(encoded, 0) // an empty record, which ends the list
	encoded = encoded[:min(len(encoded), reserveSlotBytes)]
	if bytes.HasPrefix(r.slot, encoded) {
		return nil
	}
	slot := make([]byte, reserveSlotBytes)
	copy(slot, encoded)
	r.slot = nil
	if err := r.writeSlots(slot); err != nil {
		return err
	}
	r.slot, r.isAllocated = slot, true
	return nil
}

func (r *Reserve) writeSlots(slot []byte) error {
	if !r.isAllocated {
		return vfs.FillFileAtomic(r.fileSystem, r.path, 0o600, func(file vfs.File) error {
			vfs.DisableCopyOnWrite(file)
			_, err := file.WriteAt(bytes.Repeat(slot, reserveSlotCount), 0)
			return err
		})
	}
	file, err := r.fileSystem.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for index := int64(0); index < reserveSlotCount && err == nil; index++ {
		_, err = file.WriteAt(slot, index*reserveSlotBytes)
		err = cmp.Or(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}
