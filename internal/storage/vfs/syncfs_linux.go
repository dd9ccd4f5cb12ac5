package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncFileSystem makes every write to the operating system's file system that contains path durable.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = unix.Syncfs(int(file.Fd())); err != nil {
		err = wrapPathError(OpSyncFileSystem, path, err)
	}
	return errors.Join(err, file.Close())
}
