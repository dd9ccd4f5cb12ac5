// Package vfs is the file system interface behind all of courier's disk I/O.
//
// [OS] is the real file system. [Memory] models what survives a power loss, and [Inject] fails
// chosen operations of either. Package vfstest combines the two.
//
// Callers may rely only on this durability model, which [Memory] enforces:
//   - A file's contents and size are durable after [File.Sync]. Until then any subset of the
//     written sectors may survive a power loss.
//   - A created, renamed or removed name is durable after [FS.SyncDirectory] of its directory.
//   - After a failed [File.Sync] the unsynced bytes may stay readable and yet never reach the
//     disk, even if a later Sync succeeds. They must be written again or abandoned.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"
)

// ErrLocked reports that [FS.Lock] found the lock already held.
var ErrLocked = errors.New("locked by another process")

// FS is a file system. Methods without a comment behave like their namesakes in package os.
// Implementations are safe for concurrent use.
type FS interface {
	// OpenFile accepts an access mode combined with os.O_CREATE, os.O_EXCL and os.O_TRUNC.
	OpenFile(path string, flag int, mode fs.FileMode) (File, error)
	Rename(oldPath, newPath string) error
	// RenameNoReplace is Rename, but fails with [fs.ErrExist] if newPath exists.
	RenameNoReplace(oldPath, newPath string) error
	// Link creates a hard link. It fails on file systems that have none, such as exFAT.
	Link(oldPath, newPath string) error
	Remove(path string) error
	Mkdir(path string, mode fs.FileMode) error
	ReadDir(path string) ([]fs.DirEntry, error)
	Stat(path string) (fs.FileInfo, error)
	Lstat(path string) (fs.FileInfo, error)
	// Chtimes sets the modification time of path, clamped to the range that the system can store.
	Chtimes(path string, modTime time.Time) error
	Chmod(path string, mode fs.FileMode) error
	// SyncDirectory makes the names in the directory at path durable.
	SyncDirectory(path string) error
	// GetSpace returns the capacity of the file system that contains path.
	GetSpace(path string) (Space, error)
	// Lock creates path if necessary and locks it until Close or the end of the process.
	// It does not wait: if the lock is held, the error wraps [ErrLocked].
	Lock(path string) (io.Closer, error)
	// AcquireLease returns a lease on the file at path. The error wraps [ErrHasWriter], or says why
	// there is no proof.
	AcquireLease(path string) (Lease, error)
	// MonitorCloses returns a monitor that has no file yet.
	MonitorCloses() CloseMonitor
	// Confine returns the operations that change a tree to which other programs can write.
	Confine(root string) Tree
}

// Tree has operations of [FS] that follow no symbolic link below a root directory, even one that
// appears during the call. They fail with ENOTDIR instead. Paths outside the root resolve as usual.
type Tree interface {
	Rename(oldPath, newPath string) error
	RenameNoReplace(oldPath, newPath string) error
	Link(oldPath, newPath string) error
	Mkdir(path string, mode fs.FileMode) error
	// Chmod and Remove require path to be a directory.
	Chmod(path string, mode fs.FileMode) error
	Remove(path string) error
}

// File is an open regular file. It has no cursor and is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	RangeLocker
	// ReadBulkAt is ReadAt for data that will not be read again soon. It bypasses the page cache,
	// and so has no read-ahead, if data has at least 128 KiB, comes from package buffer, and
	// offset is a multiple of [BulkAlignmentBytes].
	ReadBulkAt(data []byte, offset int64) (int, error)
	// WriteBulkAt is WriteAt for data that will not be read soon. Under the conditions of ReadBulkAt
	// it bypasses the page cache and waits for the disk. Otherwise it starts the writeback of a
	// large write, which shortens the next Sync. [BulkWriter] aligns sequential writes.
	WriteBulkAt(data []byte, offset int64) (int, error)
	// StartWriteback begins to write a range to the disk, which shortens the next Sync. It makes
	// nothing durable.
	StartWriteback(offset, length int64) error
	// Preallocate asks for adjacent disk blocks for a range that will be written, so that files which grow at the same
	// time do not interleave. It is a hint that changes neither size nor content. Truncate frees the blocks past the end.
	Preallocate(offset, length int64)
	// DropCache evicts the file's synced bytes from the page cache, so that the next read of each
	// comes from the device.
	DropCache() error
	Truncate(sizeBytes int64) error
	// PunchHole frees the disk blocks of a range, which then reads as zeros. On a file system
	// without sparse files the error wraps [errors.ErrUnsupported].
	PunchHole(offset, length int64) error
	// Sync makes the file's contents, size and attributes durable, but not its name.
	Sync() error
	Stat() (fs.FileInfo, error)
	Size() (int64, error)
}

// Space describes a file system.
type Space struct {
	TotalBytes int64
	FreeBytes  int64 // available to an unprivileged user
	// TotalInodes is 0 on a file system that has no fixed number of inodes.
	TotalInodes, FreeInodes uint64
	// IsFAT reports FAT, exFAT or a FUSE driver that may be either. There a power loss during a rename
	// between directories can remove both names.
	IsFAT bool
	// IsMemoryBacked reports tmpfs and the like, where a write through a mapping need not change any time of the file.
	IsMemoryBacked bool
}

// IsNoSpace reports whether err means that the disk, or the user's disk quota, is full.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsUnreadable reports whether err means that the disk or the file system is damaged, as opposed to
// a missing name, a denied access or a lack of resources.
func IsUnreadable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains(unreadableErrnos, errno)
}
