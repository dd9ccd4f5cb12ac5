package tips

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const tipFormat statefile.Format = "courier tip 1"

// GrowingFile is the source of a tip that is still being written.
type GrowingFile struct {
	Inode     uint64
	SizeBytes int64
}

// Cache keeps each tip in a file, and the growing files that this run has seen in memory. It is safe for concurrent
// use, but the calls for one name must not overlap.
type Cache struct {
	fileSystem vfs.FS
	directory  string
	now        func() time.Time

	mutex         sync.Mutex
	growingByName map[string]GrowingFile
	nameByInode   map[uint64]string
	growingBytes  int64
}

// NewCache returns the cache in directory, which it creates on demand.
func NewCache(fileSystem vfs.FS, directory string, now func() time.Time) *Cache {
	return &Cache{fileSystem: fileSystem, directory: directory, now: now, growingByName: map[string]GrowingFile{}, nameByInode: map[uint64]string{}}
}

// GetName returns the name of the tip of path.
func GetName(path string) string {
	digest := sha256.Sum256([]byte(path))
	return hex.EncodeToString(digest[:8])
}

func (c *Cache) getPath(name string) string { return filepath.Join(c.directory, name) }

// ReadTip returns nil if the file is missing or damaged, or if the base may have dropped the content.
func (c *Cache) ReadTip(name string) *Tip {
	body, err := tipFormat.Read(c.fileSystem, c.getPath(name))
	if err != nil {
		return nil
	}
	t, err := decodeTip(body)
	if err != nil || c.now().Sub(t.StoredAt).Abs() >= manifest.BasisLease {
		return nil
	}
	return t
}

// WriteTip does not fsync. After a power loss the checksum rejects a torn file, and the station or the base
// rejects an old one.
func (c *Cache) WriteTip(name string, t *Tip) error {
	path := c.getPath(name)
	file, err := c.fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fs.ErrNotExist) && vfs.MkdirAllSynced(c.fileSystem, c.directory, 0o700) == nil {
		file, err = c.fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(tipFormat.Encode(appendTip(nil, t)), 0)
	return errors.Join(err, file.Close(), c.fileSystem.Chtimes(path, t.StoredAt))
}

// ReplaceTip makes t, whose source has inode, the successor of old under name. old may be nil. The tip of another source
// that had the path stays under a name of its own, because that source may have been renamed.
func (c *Cache) ReplaceTip(name string, old, t *Tip, inode uint64) (err error) {
	if old != nil && old.Inode != 0 && old.Basis != t.Basis && old.Inode != inode {
		err = c.fileSystem.Rename(c.getPath(name), c.getPath(old.Basis.String()))
		c.SetGrowing(old.Basis.String(), GrowingFile{Inode: old.Inode})
	}
	c.SetGrowing(name, GrowingFile{t.Inode, t.SizeBytes})
	return errors.Join(err, c.WriteTip(name, t))
}

// RemoveTip ignores an error, because an old tip is rejected; see [Cache.WriteTip].
func (c *Cache) RemoveTip(name string) {
	_ = c.fileSystem.Remove(c.getPath(name))
	c.SetGrowing(name, GrowingFile{})
}

// RemoveExpired ignores errors, because the next call tries again.
func (c *Cache) RemoveExpired() {
	entries, _ := c.fileSystem.ReadDir(c.directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && c.now().Sub(info.ModTime()).Abs() >= manifest.BasisLease && c.fileSystem.Remove(c.getPath(entry.Name())) == nil {
			c.SetGrowing(entry.Name(), GrowingFile{})
		}
	}
}

// SetGrowing removes the entry if file.Inode is zero.
func (c *Cache) SetGrowing(name string, file GrowingFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	old := c.growingByName[name]
	c.growingBytes -= old.SizeBytes
	delete(c.growingByName, name)
	if c.nameByInode[old.Inode] == name {
		delete(c.nameByInode, old.Inode)
	}
	if file.Inode != 0 {
		c.growingBytes += file.SizeBytes
		c.growingByName[name] = file
		c.nameByInode[file.Inode] = name
	}
}

// GetGrowing returns the growing file of the tip name, or the zero value.
func (c *Cache) GetGrowing(name string) GrowingFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.growingByName[name]
}

// GetGrowingBytes returns the total size of the growing files.
func (c *Cache) GetGrowingBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.growingBytes
}

// FindName returns the name of the tip of the growing file with inode, or "".
func (c *Cache) FindName(inode uint64) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nameByInode[inode]
}
