package store

import (
	"errors"
	"fmt"
	"iter"
	"maps"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/relay/pack"
	"courier/internal/storage/vfs"
)

// RemoveSettled implements [piece.Store]. It copies no payload, and needs no free space: on a full
// disk the index records the removal later.
func (s *Store) RemoveSettled(isSettled func(manifest.FileID) bool) error {
	return s.releaseExtents(s.forgetSettled(isSettled, func() iter.Seq[manifest.FileID] { return maps.Keys(s.index.files) }))
}

// RemoveNewlySettled is [Store.RemoveSettled] if the store has no settled file outside files. It takes time
// proportional to the smaller of files and the index.
func (s *Store) RemoveNewlySettled(files custody.IDSet, isSettled func(manifest.FileID) bool) error {
	return s.releaseExtents(s.forgetSettled(isSettled, func() iter.Seq[manifest.FileID] {
		if files.Len() > int64(len(s.index.files)) {
			return maps.Keys(s.index.files)
		}
		return files.All()
	}))
}

func (s *Store) releaseExtents(extents []pack.Extent) error {
	// The space is freed even if this sync fails. A crash can then leave index entries for
	// overwritten pieces, but only of settled files, and their checksums keep them from being sent.
	// reclaimSpace repeats the sync once there is room, and reports its error.
	_ = s.flushIndex()
	s.heap.Release(extents)
	if err := s.reclaimSpace(); err != nil {
		return fmt.Errorf("remove settled files: %w", err)
	}
	return nil
}

// forgetSettled removes settled files from the index, and returns the extents of their pieces. It
// calls iterateCandidates under the mutex.
func (s *Store) forgetSettled(isSettled func(manifest.FileID) bool, iterateCandidates func() iter.Seq[manifest.FileID]) (extents []pack.Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSettled = isSettled
	for id := range iterateCandidates() {
		if s.index.files[id] != nil && isSettled(id) {
			entry := s.index.getFile(id)
			extents = append(extents, s.index.removePieces(entry, entry.getIndexes())...)
		}
	}
	for id, prefix := range s.index.prefixes {
		if isSettled(id.File) && !prefix.isOpen {
			s.index.removePrefix(id)
			extents = append(extents, prefix.extents...)
		}
	}
	return extents
}

// reclaimSpace returns unused pack and index space to the file system. It does no I/O if there is
// none. A step that fails for lack of space is not an error: the next call repeats it.
func (s *Store) reclaimSpace() (err error) {
	for _, step := range []func() error{s.heap.Trim, s.flushIndex, s.compactIndex} {
		if stepErr := step(); !vfs.IsNoSpace(stepErr) {
			err = errors.Join(err, stepErr)
		}
	}
	return err
}

// compactIndex rewrites the log once half of it is obsolete, which bounds the start time.
func (s *Store) compactIndex() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshotBytes := s.index.getSnapshotBytes()
	if !s.index.log.IsCompactionDue(snapshotBytes) {
		return nil
	}
	if space, err := s.options.FS.GetSpace(s.options.Directory); err != nil || space.FreeBytes < snapshotBytes {
		return err
	}
	return s.index.log.Rewrite(s.index.writeSnapshot)
}
