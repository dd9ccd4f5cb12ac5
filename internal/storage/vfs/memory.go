package vfs

import (
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	defaultCapacityBytes = 1 << 50
	maxNameBytes         = 255
	maxSymlinkDepth      = 40
)

// Memory is an in-memory file system for tests that tracks which changes are durable.
// Relative paths start at its root. Permission bits are stored but not enforced.
type Memory struct {
	mutex         sync.Mutex
	root          *inode
	pendingNames  []nameOperation   // not yet durable, oldest first
	lastOpened    map[string]*inode // by the path that OpenFile was given
	capacityBytes int64
	usedBytes     int64
}

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{root: newInode(fs.ModeDir | 0o755), lastOpened: map[string]*inode{}, capacityBytes: defaultCapacityBytes}
}

// SetCapacity limits the total size of all files. A write beyond the limit stores the bytes that
// fit and fails with ENOSPC. A removed file counts until it is closed.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// A directoryEntry is a name in a directory, which may not exist yet.
type directoryEntry struct {
	directory *inode
	name      string
}

// resolvePath returns the entry that path names and its inode, which is nil if only the last
// component is missing.
func (m *Memory) resolvePath(path string, followsSymlink bool, symlinkDepth int) (directoryEntry, *inode, error) {
	path = filepath.Join("/", path)
	if path == "/" {
		return directoryEntry{}, m.root, nil
	}
	_, directory, err := m.resolvePath(filepath.Dir(path), true, symlinkDepth)
	entry := directoryEntry{directory, filepath.Base(path)}
	switch {
	case err != nil:
		return entry, nil, err
	case directory == nil:
		return entry, nil, syscall.ENOENT
	case !directory.mode.IsDir():
		return entry, nil, syscall.ENOTDIR
	case len(entry.name) > maxNameBytes:
		return entry, nil, syscall.ENAMETOOLONG
	case symlinkDepth > maxSymlinkDepth:
		return entry, nil, syscall.ELOOP
	}
	node := directory.children[entry.name]
	if node == nil || node.mode&fs.ModeSymlink == 0 || !followsSymlink {
		return entry, node, nil
	}
	target := node.symlinkTarget
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(path), target)
	}
	return m.resolvePath(target, true, symlinkDepth+1)
}

// accessEntry calls access under the lock with the result of resolvePath.
func (m *Memory) accessEntry(op Op, path string, followsSymlink bool, access func(directoryEntry, *inode) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry, node, err := m.resolvePath(path, followsSymlink, 0)
	if err == nil {
		err = access(entry, node)
	}
	return wrapPathError(op, path, err)
}

// accessInode is accessEntry for a path that must exist.
func (m *Memory) accessInode(op Op, path string, followsSymlink bool, access func(*inode)) error {
	return m.accessEntry(op, path, followsSymlink, func(_ directoryEntry, node *inode) error {
		if node == nil {
			return syscall.ENOENT
		}
		access(node)
		return nil
	})
}

func (m *Memory) createInode(op Op, path string, created *inode) error {
	return m.accessEntry(op, path, false, func(entry directoryEntry, node *inode) error {
		if node != nil {
			return syscall.EEXIST
		}
		m.changeNames(nameOperation{entry: created})
		return nil
	})
}

// OpenFile implements [FS].
func (m *Memory) OpenFile(path string, flag int, mode fs.FileMode) (file File, err error) {
	err = m.accessEntry(OpOpen, path, flag&os.O_EXCL == 0, func(entry directoryEntry, node *inode) error {
		switch {
		case node == nil && flag&os.O_CREATE == 0:
			return syscall.ENOENT
		case node == nil:
			node = newInode(mode.Perm())
			m.changeNames(nameOperation{entry: node})
		case flag&os.O_EXCL != 0:
			return syscall.EEXIST
		case node.mode.IsDir():
			return syscall.EISDIR
		case flag&os.O_TRUNC != 0:
			m.resizeFile(node, 0)
		}
		node.referenceCount++
		if flag&syscall.O_ACCMODE != os.O_RDONLY {
			node.openedWriterCount++
		}
		m.lastOpened[path] = node
		file = &memoryFile{memory: m, node: node, path: path, accessMode: flag & syscall.O_ACCMODE}
		return nil
	})
	return file, err
}

// Mkdir implements [FS].
func (m *Memory) Mkdir(path string, mode fs.FileMode) error {
	return m.createInode(OpMkdir, path, newInode(fs.ModeDir|mode.Perm()))
}

// Symlink creates path as a symbolic link to target.
func (m *Memory) Symlink(target, path string) error {
	link := newInode(fs.ModeSymlink | fs.ModePerm)
	link.symlinkTarget = target
	return m.createInode(OpCreate, path, link)
}

// moveInode gives the inode at oldPath the name newPath. Validate receives both inodes and returns
// what oldPath names afterwards.
func (m *Memory) moveInode(oldPath, newPath string, validate func(source, target *inode) (*inode, error)) error {
	return m.accessEntry(OpRename, oldPath, false, func(oldEntry directoryEntry, source *inode) error {
		newEntry, target, err := m.resolvePath(newPath, false, 0)
		if err != nil {
			return err
		}
		if source == nil {
			return syscall.ENOENT
		}
		remaining, err := validate(source, target)
		if err == nil && source != target {
			m.changeNames(nameOperation{oldEntry: remaining, newEntry: source})
		}
		return err
	})
}

// Rename implements [FS].
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.moveInode(oldPath, newPath, func(source, target *inode) (*inode, error) {
		switch {
		case target != nil && target.mode.IsDir():
			return nil, syscall.EEXIST
		case target != nil && source.mode.IsDir():
			return nil, syscall.ENOTDIR
		}
		return nil, nil
	})
}

// RenameNoReplace implements [FS].
func (m *Memory) RenameNoReplace(oldPath, newPath string) error {
	return m.moveInode(oldPath, newPath, func(_, target *inode) (*inode, error) {
		if target != nil {
			return nil, syscall.EEXIST
		}
		return nil, nil
	})
}

// Confine implements [FS]. Memory has no symbolic links.
func (m *Memory) Confine(string) Tree { return m }

// Link implements [FS].
func (m *Memory) Link(oldPath, newPath string) error {
	return m.moveInode(oldPath, newPath, func(source, target *inode) (*inode, error) {
		switch {
		case target != nil:
			return nil, syscall.EEXIST
		case source.mode.IsDir():
			return nil, syscall.EPERM
		}
		return source, nil
	})
}

// Remove implements [FS].
func (m *Memory) Remove(path string) error {
	return m.accessEntry(OpRemove, path, false, func(entry directoryEntry, node *inode) error {
		switch {
		case node == nil:
			return syscall.ENOENT
		case len(node.children) > 0:
			return syscall.ENOTEMPTY
		}
		m.changeNames(nameOperation{entry: nil})
		return nil
	})
}

// ReadDir implements [FS].
func (m *Memory) ReadDir(path string) (entries []fs.DirEntry, err error) {
	err = m.accessEntry(OpReadDir, path, true, func(_ directoryEntry, node *inode) error {
		switch {
		case node == nil:
			return syscall.ENOENT
		case !node.mode.IsDir():
			return syscall.ENOTDIR
		}
		for _, name := range slices.Sorted(maps.Keys(node.children)) {
			entries = append(entries, fs.FileInfoToDirEntry(node.children[name].getInfo(name)))
		}
		return nil
	})
	return entries, err
}

// Stat implements [FS].
func (m *Memory) Stat(path string) (fs.FileInfo, error) { return m.statPath(path, true) }

// Lstat implements [FS].
func (m *Memory) Lstat(path string) (fs.FileInfo, error) { return m.statPath(path, false) }

func (m *Memory) statPath(path string, followsSymlink bool) (info fs.FileInfo, err error) {
	err = m.accessInode(OpStat, path, followsSymlink, func(node *inode) { info = node.getInfo(path) })
	return info, err
}

// Chtimes implements [FS].
func (m *Memory) Chtimes(path string, modTime time.Time) error {
	return m.accessInode(OpChtimes, path, true, func(node *inode) { node.modTime = modTime })
}

// Chmod implements [FS].
func (m *Memory) Chmod(path string, mode fs.FileMode) error {
	return m.accessInode(OpChmod, path, true, func(node *inode) { node.mode = node.mode.Type() | mode.Perm() })
}

// SyncDirectory implements [FS].
func (m *Memory) SyncDirectory(path string) error {
	return m.accessInode(OpSyncDirectory, path, true, func(node *inode) {
		node.syncContents()
		m.syncNames(func(entry directoryEntry) bool { return entry.directory == node })
	})
}

// SyncFileSystem makes every file and name durable.
func (m *Memory) SyncFileSystem(path string) error {
	return m.accessInode(OpSyncFileSystem, path, true, func(*inode) {
		m.root.syncTree()
		m.syncNames(func(directoryEntry) bool { return true })
	})
}

// GetSpace implements [FS].
func (m *Memory) GetSpace(path string) (space Space, err error) {
	err = m.accessInode(OpGetSpace, path, true, func(*inode) {
		space = Space{TotalBytes: m.capacityBytes, FreeBytes: m.getFreeBytes()}
	})
	return space, err
}

func (m *Memory) getFreeBytes() int64 { return max(0, m.capacityBytes-m.usedBytes) }

// Lock implements [FS].
func (m *Memory) Lock(path string) (io.Closer, error) {
	opened, err := m.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	file := opened.(*memoryFile)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if holder := file.node.lockHolder; holder != nil && !holder.isClosed {
		m.releaseInode(file.node)
		return nil, wrapPathError(OpLock, path, ErrLocked)
	}
	file.node.lockHolder = file
	return file, nil
}
