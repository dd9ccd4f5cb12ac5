package mirror

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"courier/internal/storage/vfs"
)

const maxDurableDirectoryCount = 1 << 16

// durableDirectories has the inodes of directories whose names this process has synced. A directory that merely exists may
// be from a deposed leader, a killed process or another program, and a power loss would take its files with it.
type durableDirectories struct {
	mutex  sync.Mutex
	inodes map[name]uint64
}

// forget precedes the creation of a directory, which may get the inode of its predecessor.
func (d *durableDirectories) forget(n name) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.inodes, n)
}

func (d *durableDirectories) contains(n name, inode uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	known, isKnown := d.inodes[n]
	return isKnown && known == inode
}

func (d *durableDirectories) add(inodes map[name]uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inodes == nil || len(d.inodes) >= maxDurableDirectoryCount {
		d.inodes = map[name]uint64{}
	}
	maps.Copy(d.inodes, inodes)
}

// syncAncestors makes the existing ancestors of names durable. It precedes a rename to any of them.
func (m *Mirror) syncAncestors(names ...name) error {
	isVisited, unsynced, parents := map[name]bool{}, map[name]uint64{}, map[string]bool{}
	for _, n := range names {
		for ; !n.isRoot() && !isVisited[n.getParent()]; n = n.getParent() {
			ancestor := n.getParent()
			if isVisited[ancestor] = true; ancestor.isRoot() && m.layout.findArea(ancestor).IsRequired {
				break
			}
			path := m.layout.locate(ancestor)
			if info, err := m.fs.Lstat(path); err == nil && !m.directories.contains(ancestor, vfs.GetStamp(info).Inode) {
				unsynced[ancestor], parents[filepath.Dir(path)] = vfs.GetStamp(info).Inode, true
			}
		}
	}
	err := syncDirectories(m.fs, slices.Collect(maps.Keys(parents)))
	if err == nil && len(unsynced) > 0 {
		m.directories.add(unsynced)
	}
	return err
}
