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

func (f *osFile) PunchHole(_, _ int64) error {
	return wrapPathError(OpPunchHole, f.Name(), errors.ErrUnsupported)
}

// StartWriteback does nothing, because macOS has no sync_file_range.
func (f *osFile) StartWriteback(_, _ int64) error { return nil }

// reopenDirect returns nil, because macOS has no O_DIRECT.
func (f *osFile) reopenDirect() *os.File { return nil }
