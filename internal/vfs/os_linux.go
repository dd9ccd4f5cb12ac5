package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncFileSystem(file *os.File) error {
	return wrapPathError(OpSyncFileSystem, file.Name(), unix.Syncfs(int(file.Fd())))
}

func renameNoReplace(oldPath, newPath string) error {
	return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
}

// getBlockBytes returns the unit of the block counts in stat.
func getBlockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Frsize) }

func (f *osFile) PunchHole(offset, length int64) error {
	err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	return wrapPathError(OpPunchHole, f.Name(), err)
}
