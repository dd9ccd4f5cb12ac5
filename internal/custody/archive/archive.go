package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var archiveFormat = recordlog.Format{Name: "gossip", Version: 1}

const maxUnsyncedBytes = 2 << 20

// Archive keeps a ledger across restarts. It follows the ledger as a peer would, through a
// [custody.Summary]. Peers have copies of its records, so damage to it needs no repair. It is not
// safe for concurrent use.
type Archive struct {
	fileSystem vfs.FS
	path       string
	log        *recordlog.Log   // nil until the file exists
	saved      *custody.Summary // nil if the next save must replace the file
	liveBytes  int64
}

// Batch is a set of records to save.
type Batch struct {
	records    []*custody.Record
	isSnapshot bool
}

// OpenArchive merges the records saved in directory into ledger, and their certificates and
// revocations into keyring. It writes nothing.
func Open(fileSystem vfs.FS, directory string, ledger *custody.Ledger, keyring *identity.Keyring) (*Archive, error) {
	a := &Archive{fileSystem: fileSystem, path: filepath.Join(directory, "records.log")}
	saved := custody.NewSummary(fleet.Authority)
	log, recovery, err := recordlog.Open(fileSystem, a.path, archiveFormat, func(_ int64, encoded []byte) error {
		// Hints were verified before they were saved, and checking thousands again delays the start.
		record, err := custody.DecodeRecord(bytes.Clone(encoded))
		if err == nil && (!record.IsFact() || VerifyRecord(record, keyring) == nil) {
			ledger.Merge(record)
			saved.Add(record)
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	}
	isDamaged := recovery.DamagedBytes > 0 || vfs.IsUnreadable(err)
	if err != nil && !isDamaged {
		return nil, fmt.Errorf("open the gossip archive: %w", err)
	}
	a.log = log
	if isPurged := PurgeRevoked(ledger, keyring); !isPurged && !isDamaged {
		a.saved = saved
	}
	for record := range ledger.Records() {
		a.liveBytes += int64(record.SizeBytes())
	}
	return a, nil
}

// CollectChanges returns what the archive lacks of ledger. It does no I/O, so it can run under the
// ledger's lock. The result must be passed to [Archive.Save].
func (a *Archive) CollectChanges(ledger *custody.Ledger) Batch {
	isSnapshot := a.saved == nil || a.log.IsCompactionDue(a.liveBytes)
	if isSnapshot {
		a.saved = custody.NewSummary(fleet.Authority)
	}
	urgent, other := ledger.ListMissing(a.saved)
	if isSnapshot {
		urgent = append(ledger.ListFormerCatalogues(), urgent...)
		other = append(other, ledger.ListExpiredCatalogues()...)
	}
	return Batch{append(urgent, other...), isSnapshot}
}

// Save makes batch durable. After an error, the next batch includes its records.
func (a *Archive) Save(batch Batch) error {
	if err := a.writeBatch(batch); err != nil {
		a.saved = nil
		return fmt.Errorf("save the gossip archive: %w", err)
	}
	return nil
}

func (a *Archive) writeBatch(batch Batch) error {
	if err := a.ensureLog(); err != nil {
		return err
	}
	if batch.isSnapshot {
		if err := a.log.Rewrite(batch.appendRecords); err != nil {
			return err
		}
		a.liveBytes = a.log.Size()
	} else if err := batch.appendRecords(a.appendRecord); err != nil {
		return err
	}
	return a.log.Sync()
}

// appendRecord syncs a long batch in parts, because the log buffers what is not synced.
func (a *Archive) appendRecord(encoded []byte) (offset int64, err error) {
	if offset, err = a.log.Append(encoded); err == nil && offset/maxUnsyncedBytes != a.log.Size()/maxUnsyncedBytes {
		err = a.log.Sync()
	}
	return offset, err
}

func (b Batch) appendRecords(appendRecord recordlog.AppendFunc) error {
	for _, record := range b.records {
		if _, err := appendRecord(record.Encode()); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) ensureLog() error {
	if a.log != nil {
		return nil
	}
	if err := vfs.MkdirAllSynced(a.fileSystem, filepath.Dir(a.path), 0o700); err != nil {
		return err
	}
	if err := recordlog.Create(a.fileSystem, a.path, archiveFormat); err != nil {
		return err
	}
	log, _, err := recordlog.Open(a.fileSystem, a.path, archiveFormat, nil)
	a.log = log
	return err
}

// Close releases the file.
func (a *Archive) Close() error {
	if a.log == nil {
		return nil
	}
	return a.log.Close()
}
