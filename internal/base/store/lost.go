package store

import (
	"context"
	"errors"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// SelectLost returns the files of unarchived whose content the base lacks, as far as attributes show. A file
// that the hook is moving, or has moved since unarchived was read, is not lost. If a disk is not mounted, it
// returns the files together with an error wrapping [fs.ErrNotExist].
func (s *Store) SelectLost(ctx context.Context, unarchived custody.IDSet) (custody.IDSet, error) {
	var presentIDs []manifest.FileID
	for id := range unarchived.All() {
		entry, err := s.history.GetEntry(id)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return custody.IDSet{}, err
		} else if entry == nil {
			continue
		}
		hasCopy, err := s.hasCopy(entry)
		if !hasCopy { // A newer version may have moved the file after its entry was read.
			s.deliveryMutex.Lock()
			hasCopy, err = s.hasCopy(entry)
			s.deliveryMutex.Unlock()
		}
		if err != nil {
			return custody.IDSet{}, err
		} else if hasCopy {
			presentIDs = append(presentIDs, id, entry.GetPosition())
		}
	}
	mountErr := s.layout.checkMounted(s.fs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return unarchived.Subtract(custody.NewIDSet(presentIDs...)).Subtract(s.uploaded), mountErr
}

// ListNotified returns the files whose hook is not pending.
func (s *Store) ListNotified() custody.IDSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.notified
}

// SelectSkipped returns the unarchived files that no pending run of the hook can archive. It reads no disk.
func (s *Store) SelectSkipped(listUnarchived func() custody.IDSet) custody.IDSet {
	s.mutex.Lock()
	notified, pending := s.notified, s.delivered.Subtract(s.notified)
	s.mutex.Unlock()
	if !pending.IsEmpty() { // A duplicate is archived with its original.
		return custody.IDSet{}
	}
	unarchived := listUnarchived() // The notifier reports a file as archived before it updates s.notified.
	return unarchived.Intersect(notified)
}

// hasCopy reports whether the base or the running hook has a file with the path and the content of entry.
func (s *Store) hasCopy(entry *history.Entry) (bool, error) {
	copies, err := s.history.ListCopies(entry.ContentKey())
	for _, other := range copies {
		isIntact, _ := s.hasContent(s.LocateFile(other), other, false) // An unreadable file is of no use.
		if isIntact || s.isUploading(other.ID) || s.hasUploadCopy(other.ID) {
			return true, nil
		}
	}
	return false, err
}

func (s *Store) isUploading(id manifest.FileID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pin != nil && s.pin.isUploading && s.pin.entry.ID == id
}
