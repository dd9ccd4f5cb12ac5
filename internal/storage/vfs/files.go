package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// TemporarySuffix ends the name of a file that is being written and will be renamed. A crash can
// leave one behind; the next replacement of the same path reuses it.
const TemporarySuffix = ".tmp"

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem FS, path string) (data []byte, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, sizeBytes))
}

// WriteFileAtomic durably replaces the file at path with data. After a crash or an error, path has
// either its old or its new contents. Calls for the same path must not overlap.
func WriteFileAtomic(fileSystem FS, path string, data []byte, mode fs.FileMode) error {
	return FillFileAtomic(fileSystem, path, mode, func(file File) error {
		_, err := file.WriteAt(data, 0)
		return err
	})
}

// FillFileAtomic is [WriteFileAtomic] for contents that write produces.
func FillFileAtomic(fileSystem FS, path string, mode fs.FileMode, write func(File) error) error {
	file, err := ReplaceFile(fileSystem, path, mode, write)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fileSystem.SyncDirectory(filepath.Dir(path)))
}

// ReplaceFile fills a temporary file with write, syncs it, renames it to path and returns it open
// for reading and writing. The replacement is durable once the caller has synced the directory.
// After an error, path is unchanged.
func ReplaceFile(fileSystem FS, path string, mode fs.FileMode, write func(File) error) (File, error) {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return nil, err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), fileSystem.Remove(temporaryPath))
	}
	return file, nil
}

// MkdirAllSynced creates the directory at path with any missing ancestors, and makes their names
// durable. It also syncs the name of the deepest directory that already exists, which an
// interrupted or concurrent call may have created without syncing it.
func MkdirAllSynced(fileSystem FS, path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	info, err := fileSystem.Stat(path)
	switch {
	case err == nil && !info.IsDir():
		return wrapPathError(OpMkdir, path, syscall.ENOTDIR)
	case err == nil:
		// An unreadable parent, or one on a read-only file system, got no name from this function.
		err := fileSystem.SyncDirectory(parent)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil
		}
		return err
	case !errors.Is(err, fs.ErrNotExist) || parent == path:
		return err
	}
	if err := MkdirAllSynced(fileSystem, parent, mode); err != nil {
		return err
	}
	if err := fileSystem.Mkdir(path, mode); err != nil {
		// A concurrent call may have created it. A dangling symbolic link is still an error.
		if info, statErr := fileSystem.Stat(path); statErr != nil || !info.IsDir() {
			return err
		}
	}
	return fileSystem.SyncDirectory(parent)
}

// RemoveIfExists removes path, and succeeds if it does not exist.
func RemoveIfExists(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
