package daemon

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"time"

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

// LockExistingNode keeps a daemon from running in directory until the result is closed. It does nothing
// if none has ever run there, because the node's user could not open a lock file that root has created.
func LockExistingNode(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if _, err := fileSystem.Lstat(filepath.Join(directory, lockFileName)); errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	}
	return lockNodeDirectory(fileSystem, directory)
}
