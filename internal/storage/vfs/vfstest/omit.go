package vfstest

import (
	"io/fs"

	"courier/internal/storage/vfs"
)

// OmitSyncs returns a view of fileSystem in which each [vfs.OpSync] and [vfs.OpSyncDirectory] that
// isOmitted selects succeeds without effect. It shows that a test fails without that fsync.
func OmitSyncs(fileSystem vfs.FS, isOmitted func(op vfs.Op, path string) bool) vfs.FS {
	return &omittingFS{fileSystem, isOmitted}
}

type omittingFS struct {
	vfs.FS
	isOmitted func(op vfs.Op, path string) bool
}

func (o *omittingFS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := o.FS.OpenFile(path, flag, mode)
	if err == nil && o.isOmitted(vfs.OpSync, path) {
		file = unsyncedFile{file}
	}
	return file, err
}

func (o *omittingFS) SyncDirectory(path string) error {
	if o.isOmitted(vfs.OpSyncDirectory, path) {
		return nil
	}
	return o.FS.SyncDirectory(path)
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }
