package vfs

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// SyncFileSystem writes back every file system, because macOS has no syncfs, and flushes the disk that contains path.
func SyncFileSystem(path string) error { return cmp.Or(unix.Sync(), OS.SyncDirectory(path)) }
