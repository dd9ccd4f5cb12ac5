package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// SyncFileSystem makes every write to the operating system's file system that contains the directory path durable.
// On FUSE it covers only the tree at path, because the kernel does not pass syncfs to the server.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Statfs_t
	if err := errors.Join(unix.Syncfs(int(file.Fd())), unix.Fstatfs(int(file.Fd()), &stat)); err != nil {
		return wrapPathError(OpSyncFileSystem, path, err)
	}
	if stat.Type != unix.FUSE_SUPER_MAGIC {
		return nil
	}
	return filepath.WalkDir(path+"/", syncEntry) // The slash makes it follow a symbolic link at path.
}

// syncEntry skips an entry that this user cannot read, such as lost+found, or that has been removed.
func syncEntry(path string, entry fs.DirEntry, err error) error {
	if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
		var file *os.File
		if file, err = os.Open(path); err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
