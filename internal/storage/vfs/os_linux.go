package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// unreadableErrnos includes EBADMSG and EUCLEAN, which ext4 and XFS define as EFSBADCRC and
// EFSCORRUPTED and return for damaged metadata.
var unreadableErrnos = []unix.Errno{unix.EIO, unix.EBADMSG, unix.EUCLEAN}

func renameNoReplace(oldEntry, newEntry entry) error {
	return unix.Renameat2(oldEntry.directory, oldEntry.name, newEntry.directory, newEntry.name, unix.RENAME_NOREPLACE)
}

// getBlockBytes returns the unit of the block counts in stat.
func getBlockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Frsize) }

// isFAT takes any FUSE driver of a block device for one of FAT's, because the kernel does not name it.
// That includes exfat-fuse and ntfs-3g.
func isFAT(path string, stat *unix.Statfs_t) bool {
	if stat.Type == unix.FUSE_SUPER_MAGIC {
		info, err := os.Stat(path)
		return err == nil && unix.Major(info.Sys().(*syscall.Stat_t).Dev) != 0 // 0 is for mounts without a device
	}
	return stat.Type == unix.MSDOS_SUPER_MAGIC || stat.Type == unix.EXFAT_SUPER_MAGIC
}

func isMemoryBacked(stat *unix.Statfs_t) bool {
	kind := uint32(stat.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC || kind == unix.HUGETLBFS_MAGIC
}

// useDescriptor makes a system call during which a concurrent Close cannot free the descriptor's
// number for another file, as it can after [os.File.Fd].
func (f *osFile) useDescriptor(call func(descriptor int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = conn.Control(func(descriptor uintptr) {
		callErr = retryInterrupted(func() error { return call(int(descriptor)) })
	})
	return cmp.Or(err, callErr)
}

func (f *osFile) PunchHole(offset, length int64) error {
	err := f.useDescriptor(func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	return wrapPathError(OpPunchHole, f.Name(), err)
}

func (f *osFile) Preallocate(offset, length int64) {
	// A full disk fails the later write too, and some file systems have no fallocate.
	_ = f.useDescriptor(func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// StartWriteback does not wait, so it leaves any write error for fsync to report.
func (f *osFile) StartWriteback(offset, length int64) error {
	err := f.useDescriptor(func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil // WSL 1 and some sandboxes lack the system call
	}
	return wrapPathError(OpWrite, f.Name(), err)
}

func (f *osFile) DropCache() error {
	err := f.useDescriptor(func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
	return wrapPathError(OpRead, f.Name(), err)
}

// reopenDirect returns a second descriptor with O_DIRECT, or nil. The file may have been renamed.
func (f *osFile) reopenDirect() *os.File {
	descriptor, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", f.Fd()), f.accessMode|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	// Cached reads now fetch only edges and checksums, and read-ahead would read the payload twice.
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM)
	return os.NewFile(uintptr(descriptor), f.Name())
}
