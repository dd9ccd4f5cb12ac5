package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// ErrHasWriter reports that [FS.AcquireLease] found the file open for writing.
var ErrHasWriter = errors.New("a process has the file open for writing")

// A Lease is the kernel's proof that no process has a file open for writing. A process that then opens
// the file for writing breaks the lease, and waits until it is closed. With O_NONBLOCK its open fails instead.
type Lease interface {
	io.Closer
	Stat() (fs.FileInfo, error)
	// IsIntact reports whether no process has tried to open the file for writing since the lease began.
	IsIntact() bool
}

type osLease struct{ *os.File }

func (l osLease) Stat() (fs.FileInfo, error) { return statFile(l.File) }

// hasWriter reports whether a lease is refused with [ErrHasWriter].
func hasWriter(fileSystem FS, path string) bool {
	lease, err := fileSystem.AcquireLease(path)
	if err == nil {
		lease.Close()
	}
	return errors.Is(err, ErrHasWriter)
}

func (osFS) AcquireLease(path string) (Lease, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if errors.Is(err, syscall.EWOULDBLOCK) { // a file server holds a write lease for its client
		return nil, ErrHasWriter
	} else if err != nil {
		return nil, err
	}
	if err := setReadLease(file); err != nil {
		file.Close()
		return nil, err
	}
	return osLease{file}, nil
}
