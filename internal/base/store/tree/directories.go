package tree

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

type DirectorySet map[Path]bool

// IsNameConflict reports whether err means that a name is taken or that the file system rejects it.
func IsNameConflict(err error) bool {
	return slices.ContainsFunc(
		[]error{fs.ErrExist, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ},
		func(target error) bool { return errors.Is(err, target) })
}

// WalkDirectories calls visit for directory and its ancestors below the root, from the top, and
// adds them and the root to visited. It skips those that visited already has.
func WalkDirectories(directory Path, visited DirectorySet, visit func(path string) error) error {
	if !visited[directory] && !directory.IsRoot() {
		if err := WalkDirectories(directory.GetParent(), visited, visit); err != nil {
			return err
		}
		if err := visit(directory.String()); err != nil {
			return err
		}
	}
	visited[directory] = true
	return nil
}

// CheckDirectory rejects a symbolic link, through which a file could leave the tree.
func (t *Tree) CheckDirectory(path string) error {
	info, err := t.fs.Lstat(path)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "lstat", Path: path, Err: syscall.ENOTDIR}
	}
	return err
}

func (t *Tree) CreateDirectory(path string) error {
	if err := t.CheckDirectory(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	mode := t.fileMode | t.fileMode&0o444>>2 | 0o700
	if err := t.Confined.Mkdir(path, mode); err != nil {
		return err
	}
	info, err := t.fs.Lstat(path)
	if err != nil || info.Mode().Perm() == mode {
		return err
	}
	return IgnoreUnsupportedMode(t.Confined.Chmod(path, mode|info.Mode()&fs.ModeSetgid)) // reverses the umask
}

// CheckPathLength rejects a path that exceeds PATH_MAX. A rename relative to its directory would succeed, and
// neither the hook nor a verification could open the file.
func (t *Tree) CheckPathLength(path string) error {
	const minPathLimit = 1024 // that of macOS
	if len(path) >= minPathLimit {
		if _, err := t.fs.Lstat(path); errors.Is(err, syscall.ENAMETOOLONG) {
			return err
		}
	}
	return nil
}

// SyncDirectories ignores a directory that an uplink has moved or removed.
func (t *Tree) SyncDirectories(directories DirectorySet) error {
	return cmp.Or(concurrency.RunEach(vfs.MaxConcurrentSyncs, slices.Collect(maps.Keys(directories)), func(directory Path) error {
		err := t.fs.SyncDirectory(directory.String())
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return nil
		}
		return err
	})...)
}

// IgnoreUnsupportedMode drops the error of Chmod on a file system that has no modes.
func IgnoreUnsupportedMode(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
