// Package overlay is a file system that shows another one, and keeps all changes to itself.
package overlay

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"courier/internal/storage/vfs"
)

// FS implements [vfs.FS] and only reads its lower file system. Nothing is durable, and a change is visible
// only under the path that was used for it, not through a symbolic link or a hard link of the lower one.
type FS struct {
	lower vfs.FS

	mutex sync.Mutex // also guards every inode
	root  *inode
	// scratch has the written pages of all files, in its first scratchBytes.
	scratch      vfs.File
	scratchBytes int64
}

// New returns an overlay of lower that stores written bytes in scratch.
func New(lower vfs.FS, scratch vfs.File) *FS {
	return &FS{lower: lower, scratch: scratch, root: newInode("/", fs.ModeDir|0o755)}
}

// inode is a file or a directory that has been accessed.
type inode struct {
	lowerPath string // empty if the overlay has created it
	mode      fs.FileMode
	modTime   time.Time
	isChanged bool
	// children overrides the entries of lowerPath. The value of a removed entry is nil.
	children map[string]*inode

	sizeBytes int64
	// lowerBytes is how much of lowerPath is still part of the file.
	lowerBytes int64
	// pageOffsets maps the index of each written page to its offset in FS.scratch.
	pageOffsets map[int64]int64
}

func newInode(lowerPath string, mode fs.FileMode) *inode {
	return &inode{lowerPath: lowerPath, mode: mode, modTime: time.Now(), children: map[string]*inode{}, pageOffsets: map[int64]int64{}}
}

// entry is a name in a directory. Its inode is nil if the name does not exist.
type entry struct {
	*inode
	directory *inode
	path      string // absolute
}

func (e entry) setInode(node *inode) { e.directory.children[filepath.Base(e.path)] = node }

// resolvePath fails only if the directory of path is missing or unreadable.
func (o *FS) resolvePath(path string) (entry, error) {
	path, err := filepath.Abs(path)
	if err != nil || path == "/" {
		return entry{o.root, o.root, path}, err
	}
	parent, err := o.resolvePath(filepath.Dir(path))
	switch {
	case err != nil:
		return entry{}, err
	case parent.inode == nil:
		return entry{}, syscall.ENOENT
	case !parent.mode.IsDir():
		return entry{}, syscall.ENOTDIR
	}
	node, isKnown := parent.children[filepath.Base(path)]
	found := entry{node, parent.inode, path}
	if isKnown || parent.lowerPath == "" {
		return found, nil
	}
	lowerPath := filepath.Join(parent.lowerPath, filepath.Base(path))
	info, err := o.lower.Stat(lowerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return found, nil
	} else if err != nil {
		return found, err
	}
	found.inode = newInode(lowerPath, info.Mode())
	found.modTime, found.sizeBytes, found.lowerBytes = info.ModTime(), info.Size(), info.Size()
	found.setInode(found.inode)
	return found, nil
}

// accessEntry calls access under the mutex with the entry of path.
func (o *FS) accessEntry(operation, path string, access func(entry) error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	found, err := o.resolvePath(path)
	if err == nil {
		err = access(found)
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return nil
}

// accessInode is accessEntry for a path that must exist.
func (o *FS) accessInode(operation, path string, access func(entry) error) error {
	return o.accessEntry(operation, path, func(found entry) error {
		if found.inode == nil {
			return syscall.ENOENT
		}
		return access(found)
	})
}

// OpenFile implements [vfs.FS].
func (o *FS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	opened := &file{overlay: o}
	err := o.accessEntry("open", path, func(found entry) (err error) {
		switch {
		case found.inode == nil && flag&os.O_CREATE == 0:
			return syscall.ENOENT
		case found.inode == nil:
			found.inode = newInode("", mode.Perm())
			found.setInode(found.inode)
		case flag&os.O_EXCL != 0:
			return syscall.EEXIST
		case found.mode.IsDir():
			return syscall.EISDIR
		}
		opened.entry = found
		if flag&os.O_TRUNC != 0 {
			return opened.resize(0)
		}
		if found.lowerBytes > 0 {
			opened.lower, err = o.lower.OpenFile(found.lowerPath, os.O_RDONLY, 0)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// linkInode gives the inode at oldPath the name newPath.
func (o *FS) linkInode(oldPath, newPath string, keepsOldName, mayReplace bool) error {
	return o.accessInode("rename", oldPath, func(source entry) error {
		target, err := o.resolvePath(newPath)
		switch {
		case err != nil:
			return err
		case target.inode != nil && (!mayReplace || target.mode.IsDir()):
			return syscall.EEXIST
		case target.inode != nil && source.mode.IsDir():
			return syscall.ENOTDIR
		case !keepsOldName && source.inode != target.inode:
			source.setInode(nil)
		}
		target.setInode(source.inode)
		return nil
	})
}

// Rename implements [vfs.FS].
func (o *FS) Rename(oldPath, newPath string) error { return o.linkInode(oldPath, newPath, false, true) }

// RenameNoReplace implements [vfs.FS].
func (o *FS) RenameNoReplace(oldPath, newPath string) error {
	return o.linkInode(oldPath, newPath, false, false)
}

// Link implements [vfs.FS].
func (o *FS) Link(oldPath, newPath string) error { return o.linkInode(oldPath, newPath, true, false) }

// Remove implements [vfs.FS].
func (o *FS) Remove(path string) error {
	return o.accessInode("remove", path, func(found entry) error {
		if found.mode.IsDir() {
			if entries, err := o.listEntries(found); err != nil || len(entries) > 0 {
				return syscall.ENOTEMPTY
			}
		}
		found.setInode(nil)
		return nil
	})
}

// Mkdir implements [vfs.FS].
func (o *FS) Mkdir(path string, mode fs.FileMode) error {
	return o.accessEntry("mkdir", path, func(found entry) error {
		if found.inode != nil {
			return syscall.EEXIST
		}
		found.setInode(newInode("", fs.ModeDir|mode.Perm()))
		return nil
	})
}

// ReadDir implements [vfs.FS].
func (o *FS) ReadDir(path string) (entries []fs.DirEntry, err error) {
	err = o.accessInode("readdir", path, func(found entry) (err error) {
		entries, err = o.listEntries(found)
		return err
	})
	return entries, err
}

func (o *FS) listEntries(directory entry) (entries []fs.DirEntry, err error) {
	if !directory.mode.IsDir() {
		return nil, syscall.ENOTDIR
	}
	entriesByName := map[string]fs.DirEntry{}
	if directory.lowerPath != "" {
		lowerEntries, err := o.lower.ReadDir(directory.lowerPath)
		if err != nil {
			return nil, err
		}
		for _, lowerEntry := range lowerEntries {
			entriesByName[lowerEntry.Name()] = lowerEntry
		}
	}
	for name, node := range directory.children {
		if child := (entry{node, directory.inode, filepath.Join(directory.path, name)}); node == nil {
			delete(entriesByName, name)
		} else if !child.equalsLower() {
			entriesByName[name] = fs.FileInfoToDirEntry(child.getInfo())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entriesByName)) {
		entries = append(entries, entriesByName[name])
	}
	return entries, nil
}

func (e entry) equalsLower() bool { return !e.isChanged && e.lowerPath == e.path }

// Stat implements [vfs.FS].
func (o *FS) Stat(path string) (fs.FileInfo, error) { return o.statPath(path, o.lower.Stat) }

// Lstat implements [vfs.FS].
func (o *FS) Lstat(path string) (fs.FileInfo, error) { return o.statPath(path, o.lower.Lstat) }

func (o *FS) statPath(path string, statLower func(string) (fs.FileInfo, error)) (info fs.FileInfo, err error) {
	err = o.accessInode("stat", path, func(found entry) (err error) {
		if info = found.getInfo(); found.equalsLower() {
			info, err = statLower(found.path)
		}
		return err
	})
	return info, err
}

// Chtimes implements [vfs.FS].
func (o *FS) Chtimes(path string, modTime time.Time) error {
	return o.accessInode("chtimes", path, func(found entry) error {
		found.modTime, found.isChanged = modTime, true
		return nil
	})
}

// Chmod implements [vfs.FS].
func (o *FS) Chmod(path string, mode fs.FileMode) error {
	return o.accessInode("chmod", path, func(found entry) error {
		found.mode, found.isChanged = found.mode.Type()|mode.Perm(), true
		return nil
	})
}

// SyncDirectory implements [vfs.FS].
func (o *FS) SyncDirectory(path string) error {
	return o.accessInode("sync", path, func(entry) error { return nil })
}

// GetSpace implements [vfs.FS] with the space of the nearest directory that the lower file system has.
func (o *FS) GetSpace(path string) (vfs.Space, error) {
	space, err := o.lower.GetSpace(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return o.GetSpace(parent)
	}
	return space, err
}

// Lock implements [vfs.FS]. It always succeeds, because no other process shares the overlay.
func (o *FS) Lock(path string) (io.Closer, error) {
	return o.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
}

// AcquireLease implements [vfs.FS]. It always fails.
func (*FS) AcquireLease(string) (vfs.Lease, error) { return nil, errors.ErrUnsupported }

// Confine implements [vfs.FS].
func (o *FS) Confine(string) vfs.Tree { return o }

// MonitorCloses implements [vfs.FS]. The monitor knows of no close.
func (*FS) MonitorCloses() vfs.CloseMonitor { return vfs.NewMemory().MonitorCloses() }
