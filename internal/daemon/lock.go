package daemon

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/storage/vfs"
)

const (
	lockFileName      = "daemon.lock"
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// lockNodeDirectory waits briefly for the lock. A daemon that is killed while it starts a hook leaves
// its locks with the forked child, until that child calls exec.
func lockNodeDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	deadline := time.Now().Add(lockTimeout)
	for {
		lock, err := fileSystem.Lock(filepath.Join(directory, lockFileName))
		if !errors.Is(err, vfs.ErrLocked) || time.Now().After(deadline) {
			return lock, err
		}
		time.Sleep(lockRetryInterval)
	}
}

// HasRun reports whether a daemon may have run in directory.
func HasRun(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Lstat(filepath.Join(directory, lockFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// LockExistingNode keeps a daemon from running in directory until the result is closed. It does nothing
// if none has ever run there, because the node's user could not open a lock file that root has created.
func LockExistingNode(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if !HasRun(fileSystem, directory) {
		return io.NopCloser(nil), nil
	}
	return lockNodeDirectory(fileSystem, directory)
}

// LockWorkDirectory keeps a copy of the base, whose node directory has its own lock, from using the same work
// directory until unlock is called. It locks directories, which needs neither space nor a file that the node's
// user owns. It skips those that are missing or on a file system without such locks.
func LockWorkDirectory(nodeDirectory string, settings config.Config) (unlock func(), err error) {
	var directories []*os.File
	unlock = func() {
		for _, directory := range directories {
			_ = directory.Close()
		}
	}
	deadline := time.Now().Add(lockTimeout)
	for _, path := range base.BuildLayout(nodeDirectory, settings).ListWorkStateDirectories() {
		directory, err := os.Open(path)
		if err != nil {
			continue
		}
		directories = append(directories, directory)
		for errors.Is(syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
			if time.Now().After(deadline) {
				unlock()
				return nil, fmt.Errorf("another base uses the work directory %q: %w", filepath.Dir(path), vfs.ErrLocked)
			}
			time.Sleep(lockRetryInterval)
		}
	}
	return unlock, nil
}
