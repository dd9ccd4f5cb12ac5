package vfs

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

// RangeLocker has the POSIX advisory locks with which other programs coordinate their access to a file.
type RangeLocker interface {
	// IsRangeWriteLocked reports whether another process has a write lock on a byte of the range. It takes no lock,
	// and returns false on a file system without locks.
	IsRangeWriteLocked(offset, length int64) bool
	// LockRangeShared takes a read lock, which lasts until this process closes any descriptor of the file.
	// It does not wait: if another process has a write lock, the error wraps [ErrLocked].
	LockRangeShared(offset, length int64) error
}

func (f *osFile) IsRangeWriteLocked(offset, length int64) bool {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Whence: io.SeekStart, Start: offset, Len: length}
	return unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

func (f *osFile) LockRangeShared(offset, length int64) error {
	err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Whence: io.SeekStart, Start: offset, Len: length})
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		err = ErrLocked
	}
	return wrapPathError(OpLock, f.Name(), err)
}

// NoRangeLocks implements [RangeLocker] for a file that no other process can reach.
type NoRangeLocks struct{}

// IsRangeWriteLocked implements [RangeLocker].
func (NoRangeLocks) IsRangeWriteLocked(_, _ int64) bool { return false }

// LockRangeShared implements [RangeLocker].
func (NoRangeLocks) LockRangeShared(_, _ int64) error { return nil }
