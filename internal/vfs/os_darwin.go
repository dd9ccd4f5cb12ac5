package vfs

import "golang.org/x/sys/unix"

func renameNoReplace(oldPath, newPath string) error {
	return unix.RenamexNp(oldPath, newPath, unix.RENAME_EXCL)
}

// getBlockBytes returns the unit of the block counts in stat.
func getBlockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }
