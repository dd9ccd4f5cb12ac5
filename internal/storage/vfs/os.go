package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	// [os.OpenFile] makes four more system calls to find out that the poller refuses a regular file.
	var descriptor int
	err := retryInterrupted(func() (err error) {
		descriptor, err = unix.Open(path, flag|unix.O_CLOEXEC, uint32(mode.Perm()))
		return err
	})
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return &osFile{File: os.NewFile(uintptr(descriptor), path), accessMode: flag & unix.O_ACCMODE}, nil
}

func (osFS) Rename(oldPath, newPath string) error      { return os.Rename(oldPath, newPath) }
func (osFS) Remove(path string) error                  { return os.Remove(path) }
func (osFS) Mkdir(path string, mode fs.FileMode) error { return os.Mkdir(path, mode) }
func (osFS) Chmod(path string, mode fs.FileMode) error { return os.Chmod(path, mode) }

func (osFS) Chtimes(path string, modTime time.Time) error {
	return wrapPathError(OpChtimes, path, retryInterrupted(func() error { return setTimes(path, modTime) }))
}

func (osFS) RenameNoReplace(oldPath, newPath string) error {
	return osTree{}.RenameNoReplace(oldPath, newPath)
}

func (osFS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

func (osFS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFS) GetSpace(path string) (Space, error) {
	var stat unix.Statfs_t
	if err := retryInterrupted(func() error { return unix.Statfs(path, &stat) }); err != nil {
		return Space{}, wrapPathError(OpGetSpace, path, err)
	}
	blockBytes := getBlockBytes(&stat)
	return Space{
		TotalBytes: int64(stat.Blocks * blockBytes), FreeBytes: int64(stat.Bavail * blockBytes),
		TotalInodes: stat.Files, FreeInodes: stat.Ffree, IsFAT: isFAT(path, &stat), IsMemoryBacked: isMemoryBacked(&stat),
	}, nil
}

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(wrapPathError(OpLock, path, err), file.Close())
	}
	return file, nil
}

// wrapPathError adds op and path to err. It returns nil if err is nil.
func wrapPathError(op Op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: path, Err: err}
}

// wrapLinkError adds the paths of a rename to err. It returns nil if err is nil.
func wrapLinkError(oldPath, newPath string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: string(OpRename), Old: oldPath, New: newPath, Err: err}
}
