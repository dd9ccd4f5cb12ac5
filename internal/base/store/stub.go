package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A stub is what a successful run of the hook has left in place of its file. It moves as that file would.

func (l Layout) stubsDirectory() string { return l.joinWorkPath("stubs") }

// buildStubMarkerPath returns the empty file that records a stub with the attributes info, which survive a copy of the tree.
func (l Layout) buildStubMarkerPath(id manifest.FileID, info fs.FileInfo) string {
	return filepath.Join(l.stubsDirectory(), fmt.Sprintf("%s_%d_%d", id, info.Size(), info.ModTime().UnixNano()))
}

// recordStub ignores a file to which a program has appended. It does not fail the run, which cannot be repeated.
func (s *Store) recordStub(file Notification) {
	info, err := s.fs.Lstat(file.Destination)
	if err != nil || file.SizeBytes > 0 && s.startsWith(file.Destination, file.Entry) {
		return
	}
	if err := cmp.Or(vfs.MkdirAllSynced(s.fs, s.layout.stubsDirectory(), 0o700), vfs.WriteFileAtomic(s.fs, s.layout.buildStubMarkerPath(file.ID, info), nil, 0o600)); err != nil {
		s.options.Logger.Warn("the stub of the delivery hook counts as an edited file", "file", file.ID, "error", err)
	}
}

// isStub reports whether location has the unchanged stub of entry, which may be nil.
func (s *Store) isStub(entry *history.Entry, location string) bool {
	if entry == nil {
		return false
	}
	info, err := s.fs.Lstat(location)
	if err == nil {
		_, err = s.fs.Lstat(s.layout.buildStubMarkerPath(entry.ID, info))
	}
	return err == nil
}
