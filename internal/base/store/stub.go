package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A stub is what a successful run of the hook has left in place of its file. It moves as that file would.

func (l Layout) stubsDirectory() string { return l.joinWorkPath("stubs") }

// listStubMarkerPaths returns the empty files that record a stub with the attributes info, which survive a copy of the tree.
// One is on the output disk, and one in the store, which a backup copies.
func (l Layout) listStubMarkerPaths(id manifest.FileID, info fs.FileInfo) []string {
	name := fmt.Sprintf("%s_%d_%d", id, info.Size(), info.ModTime().UnixNano())
	return []string{filepath.Join(l.stubsDirectory(), name), filepath.Join(l.IndexDirectory, "stubs", name)}
}

// recordStub ignores a file to which a program has appended. It does not fail the run, which cannot be repeated.
func (s *Store) recordStub(file Notification) {
	info, err := s.fs.Lstat(file.Destination)
	if err != nil || file.SizeBytes > 0 && s.startsWith(file.Destination, file.Entry) {
		return
	}
	for _, path := range s.layout.listStubMarkerPaths(file.ID, info) {
		if err := cmp.Or(vfs.MkdirAllSynced(s.fs, filepath.Dir(path), 0o700), vfs.WriteFileAtomic(s.fs, path, nil, 0o600)); err != nil {
			s.options.Logger.Warn("the stub of the delivery hook may count as an edited file", "file", file.ID, "error", err)
		}
	}
}

// isStub reports whether location has the unchanged stub of entry, which may be nil.
func (s *Store) isStub(entry *history.Entry, location string) bool {
	if entry == nil {
		return false
	}
	info, err := s.fs.Lstat(location)
	return err == nil && slices.ContainsFunc(s.layout.listStubMarkerPaths(entry.ID, info), func(path string) bool {
		_, err := s.fs.Lstat(path)
		return err == nil
	})
}
