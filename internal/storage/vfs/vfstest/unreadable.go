package vfstest

import (
	"io/fs"
	"sync/atomic"
	"syscall"

	"courier/internal/storage/vfs"
)

// AddUnreadableByte returns a view of fileSystem in which every read of the byte at offset in the file
// at path fails with EIO, as after a flipped bit on Btrfs, until a rename replaces that file.
func AddUnreadableByte(fileSystem vfs.FS, path string, offset int64) vfs.FS {
	return &unreadableFS{FS: fileSystem, path: path, offset: offset}
}

type unreadableFS struct {
	vfs.FS
	path       string
	offset     int64
	isReplaced atomic.Bool
}

func (u *unreadableFS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := u.FS.OpenFile(path, flag, mode)
	if err != nil || path != u.path || u.isReplaced.Load() {
		return file, err
	}
	return unreadableFile{file, u}, nil
}

func (u *unreadableFS) Rename(oldPath, newPath string) error {
	if newPath == u.path {
		u.isReplaced.Store(true)
	}
	return u.FS.Rename(oldPath, newPath)
}

type unreadableFile struct {
	vfs.File
	fault *unreadableFS
}

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset <= f.fault.offset && f.fault.offset < offset+int64(len(data)) {
		return 0, &fs.PathError{Op: string(vfs.OpRead), Path: f.fault.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(data, offset)
}
