package daemon

import (
	"errors"
	"io"
	"path/filepath"
	"time"

	"courier/internal/storage/vfs"
)

const (
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// lockNodeDirectory waits briefly for the lock. A daemon that is killed while it starts a hook leaves
// its locks with the forked child, until that child calls exec.
func lockNodeDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	deadline := time.Now().Add(lockTimeout)
	for {
		lock, err := fileSystem.Lock(filepath.Join(directory, "daemon.lock"))
		if !errors.Is(err, vfs.ErrLocked) || time.Now().After(deadline) {
			return lock, err
		}
		time.Sleep(lockRetryInterval)
	}
}
