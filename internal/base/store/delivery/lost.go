package delivery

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
func (r *Registry) SelectLost(ctx context.Context, unarchived custody.IDSet) (custody.IDSet, error) {
	var presentIDs []manifest.FileID
	for id := range unarchived.All() {
		entry, err := r.history.GetEntry(id)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return custody.IDSet{}, err
		} else if entry == nil {
			continue
		}
		hasCopy, err := r.hasCopy(entry)
		if !hasCopy { // A newer version may have moved the file after its entry was read.
			r.treeMutex.Lock()
			hasCopy, err = r.hasCopy(entry)
			r.treeMutex.Unlock()
		}
		if err != nil {
			return custody.IDSet{}, err
		} else if hasCopy {
			presentIDs = append(presentIDs, id, entry.GetPosition())
		}
	}
	mountErr := r.layout.CheckMounted(r.fs)
	return unarchived.Subtract(custody.NewIDSet(presentIDs...)).Subtract(r.ListUploaded()), mountErr
}

// SelectSkipped returns the unarchived files that no pending run of the hook can archive. It reads no disk.
func (r *Registry) SelectSkipped(listUnarchived func() custody.IDSet) custody.IDSet {
	r.mutex.Lock()
	notified, pending := r.hook.notified, r.delivered.Subtract(r.hook.notified)
	r.mutex.Unlock()
	if !pending.IsEmpty() { // A duplicate is archived with its original.
		return custody.IDSet{}
	}
	unarchived := listUnarchived() // The notifier reports a file as archived before it updates r.hook.notified.
	return unarchived.Intersect(notified)
}

// hasCopy reports whether the base or the running hook has a file with the path and the content of entry.
func (r *Registry) hasCopy(entry *history.Entry) (bool, error) {
	copies, err := r.history.ListCopies(entry.ContentKey())
	for _, other := range copies {
		isIntact, _ := r.tree.HasContent(r.LocateFile(other), other, false) // An unreadable file is of no use.
		if isIntact || r.isUploading(other.ID) || r.HasUploadCopy(other.ID) {
			return true, nil
		}
	}
	return false, err
}

func (r *Registry) isUploading(id manifest.FileID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := r.findPin(id)
	return p != nil && p.isUploading
}
