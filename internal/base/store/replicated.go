package store

import (
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// This file has what the store does differently on the leader of a base group. Staging and its journal stay on one
// machine, so the intent of a delivery is committed with its rename instead.

// minCopyAheadBytes is the size from which the copy of a file to the other members would hold up its batch.
const minCopyAheadBytes = 8 << 20

func (s *Store) newStaging() delivery.Staging {
	if replicated, isGroup := s.fs.(vfs.Replicated); isGroup {
		return groupDeliverer{deliverer{s}, replicated}
	}
	return deliverer{s}
}

// computeBatchPause is shorter in a group, whose batches mostly wait for the other members. Those idle during a pause.
func (s *Store) computeBatchPause(batchTime time.Duration) time.Duration {
	if _, isGroup := s.fs.(vfs.Replicated); isGroup {
		return batchTime / 4
	}
	return batchPauseFactor * batchTime
}

type groupDeliverer struct {
	deliverer
	replicated vfs.Replicated
}

func (s groupDeliverer) LogIntents(batch []*delivery.Delivery) {
	for _, d := range batch {
		description := vfs.RenameDescription{SHA256: d.Entry.SHA256}
		d.Err = appendIntentRecord(func(record []byte) (int64, error) {
			description.Intent = record
			return 0, nil
		}, d)
		if d.Entry.Outcome == history.Delivered && !d.IsUnrelated {
			if latest, _ := s.history.GetLatest(d.Entry.PathKey()); latest != nil { // After an error, a member sets its occupant aside.
				description.OccupantPath, description.OccupantBytes = s.layout.GetVersionPath(latest).String(), latest.SizeBytes
			}
		}
		s.replicated.DescribeRename(d.SourcePath, description)
	}
}

// clearGroupIntents requires the history to have every rename, and the tree to be locked.
func (s *Store) clearGroupIntents() {
	if replicated, isGroup := s.fs.(vfs.Replicated); isGroup {
		replicated.ClearIntents()
	}
}

// replayGroupIntents adds the intents of the renames that an earlier leader has committed.
func (s *Store) replayGroupIntents(intents map[manifest.FileID]intent) error {
	replicated, isGroup := s.fs.(vfs.Replicated)
	if !isGroup {
		return nil
	}
	records, err := replicated.ListIntents()
	for _, record := range records {
		if err == nil {
			err = s.replayRecord(record, intents)
		}
	}
	return err
}

// copyAhead gives a large verified file to a majority of the group.
func (s *Store) copyAhead(file *stagedFile) error {
	replicated, isGroup := s.fs.(vfs.Replicated)
	if !isGroup || file.isDuplicate || file.secret.IsBundle() {
		return nil
	}
	s.mutex.Lock()
	entry, err := s.describeFile(file)
	s.mutex.Unlock()
	path := file.getDeliverable().Path
	verified, statErr := s.fs.Lstat(path)
	if err != nil || statErr != nil || verified.Size() < minCopyAheadBytes || verified.Size() != entry.SizeBytes {
		return nil // The delivery reports any error.
	}
	if err := replicated.CopyAhead(path, entry.SHA256); err != nil {
		return err
	}
	// A majority has checked the hash, and only the new link has changed the stamp since.
	if linked, err := s.fs.Lstat(path); err == nil && vfs.GetStamp(verified) == file.verifiedStamp && linked.ModTime().Equal(verified.ModTime()) {
		file.verifiedStamp = vfs.GetStamp(linked)
	}
	return nil
}
