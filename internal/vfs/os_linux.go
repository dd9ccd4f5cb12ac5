package vfs

import "golang.org/x/sys/unix"

func renameNoReplace(oldPath, newPath string) error {
	return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
}

// getBlockBytes returns the unit of the block counts in stat.
func getBlockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Frsize) }
