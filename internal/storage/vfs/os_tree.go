package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// osTree applies each operation relative to an open descriptor of the parent directory, so that no
// other process can redirect it after the path was resolved. The zero value confines no path.
type osTree struct{ root string }

func (osFS) Confine(root string) Tree { return osTree{root} }

// entry is the pair of arguments by which renameat and similar system calls name a file.
type entry struct {
	directory int
	name      string
}

// resolvePath calls operation with the entry of path, and closes its descriptor afterwards.
func (t osTree) resolvePath(path string, operation func(entry) error) error {
	relative, err := filepath.Rel(t.root, path)
	if t.root == "" || err != nil || !filepath.IsLocal(relative) {
		return retryInterrupted(func() error { return operation(entry{unix.AT_FDCWD, path}) })
	}
	names := strings.Split(relative, string(filepath.Separator))
	directory, err := openDirectory(entry{unix.AT_FDCWD, t.root}, 0)
	for ; err == nil && len(names) > 1; names = names[1:] {
		parent := directory
		directory, err = openDirectory(entry{parent, names[0]}, unix.O_NOFOLLOW)
		_ = unix.Close(parent) // Nothing was written through it.
	}
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return retryInterrupted(func() error { return operation(entry{directory, names[0]}) })
}

func (t osTree) resolvePaths(oldPath, newPath string, operation func(oldEntry, newEntry entry) error) error {
	return t.resolvePath(oldPath, func(oldEntry entry) error {
		return t.resolvePath(newPath, func(newEntry entry) error { return operation(oldEntry, newEntry) })
	})
}

func openDirectory(e entry, flags int) (descriptor int, err error) {
	err = retryInterrupted(func() error {
		descriptor, err = unix.Openat(e.directory, e.name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC|flags, 0)
		return err
	})
	if errors.Is(err, unix.ELOOP) { // POSIX allows either error for a symbolic link.
		err = unix.ENOTDIR
	}
	return descriptor, err
}

// retryInterrupted repeats a system call that a signal has interrupted, as on FUSE and CIFS mounts.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func renameEntry(oldEntry, newEntry entry) error {
	return unix.Renameat(oldEntry.directory, oldEntry.name, newEntry.directory, newEntry.name)
}

func (t osTree) Rename(oldPath, newPath string) error {
	return wrapLinkError(oldPath, newPath, t.resolvePaths(oldPath, newPath, renameEntry))
}

func (t osTree) RenameNoReplace(oldPath, newPath string) error {
	return wrapLinkError(oldPath, newPath, t.resolvePaths(oldPath, newPath, func(oldEntry, newEntry entry) error {
		err := renameNoReplace(oldEntry, newEntry)
		if !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		// NFS and many FUSE file systems reject the flag. There the check is a separate step.
		switch err := unix.Fstatat(newEntry.directory, newEntry.name, &unix.Stat_t{}, unix.AT_SYMLINK_NOFOLLOW); {
		case errors.Is(err, fs.ErrNotExist):
			return renameEntry(oldEntry, newEntry)
		case err == nil:
			return unix.EEXIST
		default:
			return err
		}
	}))
}

func (t osTree) Link(oldPath, newPath string) error {
	return wrapPathError(OpLink, newPath, t.resolvePaths(oldPath, newPath, func(oldEntry, newEntry entry) error {
		return unix.Linkat(oldEntry.directory, oldEntry.name, newEntry.directory, newEntry.name, 0)
	}))
}

func (t osTree) Mkdir(path string, mode fs.FileMode) error {
	return wrapPathError(OpMkdir, path, t.resolvePath(path, func(e entry) error {
		return unix.Mkdirat(e.directory, e.name, uint32(mode.Perm()))
	}))
}

func (t osTree) Remove(path string) error {
	return wrapPathError(OpRemove, path, t.resolvePath(path, func(e entry) error {
		return unix.Unlinkat(e.directory, e.name, unix.AT_REMOVEDIR)
	}))
}

// Chmod opens the directory, because fchmodat always follows a symbolic link before Linux 6.6.
func (t osTree) Chmod(path string, mode fs.FileMode) error {
	return wrapPathError(OpChmod, path, t.resolvePath(path, func(e entry) error {
		descriptor, err := openDirectory(e, unix.O_NOFOLLOW)
		if err != nil {
			return err
		}
		directory := os.NewFile(uintptr(descriptor), path)
		return errors.Join(errors.Unwrap(directory.Chmod(mode)), directory.Close())
	}))
}
