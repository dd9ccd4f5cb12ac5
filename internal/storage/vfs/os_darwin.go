package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

var unreadableErrnos = []unix.Errno{unix.EIO, unix.EBADMSG}

func renameNoReplace(oldEntry, newEntry entry) error {
	return unix.RenameatxNp(oldEntry.directory, oldEntry.name, newEntry.directory, newEntry.name, unix.RENAME_EXCL)
}

// getBlockBytes returns the unit of the block counts in stat.
func getBlockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }

func isFAT(_ string, stat *unix.Statfs_t) bool {
	name := unix.ByteSliceToString(stat.Fstypename[:])
	return name == "msdos" || name == "exfat"
}

func isMemoryBacked(stat *unix.Statfs_t) bool {
	return unix.ByteSliceToString(stat.Fstypename[:]) == "tmpfs"
}

func (f *osFile) PunchHole(_, _ int64) error {
	return wrapPathError(OpPunchHole, f.Name(), errors.ErrUnsupported)
}

func (f *osFile) Preallocate(_, _ int64) {}

// StartWriteback does nothing, because macOS has no sync_file_range.
func (f *osFile) StartWriteback(_, _ int64) error { return nil }

// DropCache invalidates a mapping of the file, because macOS has no posix_fadvise.
func (f *osFile) DropCache() error {
	sizeBytes, err := f.Size()
	if err != nil || sizeBytes == 0 {
		return err
	}
	mapping, err := unix.Mmap(int(f.Fd()), 0, int(sizeBytes), unix.PROT_READ, unix.MAP_SHARED)
	if err == nil {
		err = errors.Join(unix.Msync(mapping, unix.MS_INVALIDATE), unix.Munmap(mapping))
	}
	return wrapPathError(OpRead, f.Name(), err)
}

// reopenDirect returns nil, because macOS has no O_DIRECT.
func (f *osFile) reopenDirect() *os.File { return nil }
