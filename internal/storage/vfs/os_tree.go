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
type osTree struct {
	root string
	// parents, unless it is nil, keeps the descriptor of each directory, or AT_FDCWD for one outside root.
	parents map[string]int
}

func (osFS) Confine(root string) Tree { return osTree{root: root} }

// ShareParents calls use with a view of tree that resolves each parent directory only once, and is not safe for concurrent
// use. A directory that is moved meanwhile takes the later operations with it, so use must be brief.
func ShareParents(tree Tree, use func(Tree)) {
	if injected, isInjected := tree.(*injectedTree); isInjected {
		ShareParents(injected.inner, func(inner Tree) { use(&injectedTree{inner, injected.hook}) })
		return
	}
	shared, isOS := tree.(osTree)
	if !isOS {
		use(tree)
		return
	}
	shared.parents = map[string]int{}
	use(shared)
	for _, descriptor := range shared.parents {
		closeParent(descriptor)
	}
}

// entry is the pair of arguments by which renameat and similar system calls name a file.
type entry struct {
	directory int
	name      string
}

// resolvePath calls operation with the entry of path, and closes its descriptor afterwards.
func (t osTree) resolvePath(path string, operation func(entry) error) (err error) {
	parentPath, name := filepath.Split(path)
	parent, isKnown := t.parents[parentPath]
	if !isKnown {
		if parent, name, err = t.openParent(path); err != nil {
			return err
		} else if t.parents != nil && path == filepath.Clean(path) && name != "." {
			t.parents[parentPath] = parent
		} else {
			defer closeParent(parent)
		}
	}
	if parent == unix.AT_FDCWD {
		name = path
	}
	return retryInterrupted(func() error { return operation(entry{parent, name}) })
}

// openParent returns AT_FDCWD for a path outside the root.
func (t osTree) openParent(path string) (directory int, name string, _ error) {
	relative, err := filepath.Rel(t.root, path)
	if t.root == "" || err != nil || !filepath.IsLocal(relative) {
		return unix.AT_FDCWD, path, nil
	}
	names := strings.Split(relative, string(filepath.Separator))
	directory, err = openDirectory(entry{unix.AT_FDCWD, t.root}, 0)
	for ; err == nil && len(names) > 1; names = names[1:] {
		parent := directory
		directory, err = openDirectory(entry{parent, names[0]}, unix.O_NOFOLLOW)
		closeParent(parent)
	}
	return directory, names[0], err
}

func closeParent(descriptor int) {
	if descriptor != unix.AT_FDCWD {
		_ = unix.Close(descriptor) // Nothing was written through it.
	}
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
