package simulation

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"courier/internal/storage/vfs"
)

// walkFiles calls visit for everything under root but directories. A missing root has no files.
func walkFiles(disk vfs.FS, root string, visit func(path string, info fs.FileInfo)) {
	entries, _ := disk.ReadDir(root)
	for _, entry := range entries {
		if path := root + "/" + entry.Name(); entry.IsDir() {
			walkFiles(disk, path, visit)
		} else if info, err := entry.Info(); err == nil {
			visit(path, info)
		}
	}
}

func (t *trial) removeTree(disk vfs.FS, path string) {
	entries, _ := disk.ReadDir(path) // It fails unless path is a directory.
	for _, entry := range entries {
		t.removeTree(disk, filepath.Join(path, entry.Name()))
	}
	t.requireSuccess(vfs.RemoveIfExists(disk, path))
}

// copyTree copies as "cp -a" does, and makes the copy durable.
func (t *trial) copyTree(source, target vfs.FS, path string) {
	info, err := source.Stat(path)
	if err != nil {
		return
	}
	if !info.IsDir() {
		content, err := vfs.ReadFile(source, path)
		t.requireSuccess(err, writeDurably(target, path, content, info.ModTime()))
		return
	}
	entries, err := source.ReadDir(path)
	t.requireSuccess(err, vfs.MkdirAllSynced(target, path, 0o700))
	for _, entry := range entries {
		t.copyTree(source, target, filepath.Join(path, entry.Name()))
	}
}

// writeDurably makes a file appear atomically.
func writeDurably(disk vfs.FS, path string, content []byte, modTime time.Time) error {
	return vfs.FillFileAtomic(disk, path, 0o600, func(file vfs.File) error {
		if _, err := file.WriteAt(content, 0); err != nil {
			return err
		}
		return disk.Chtimes(path+vfs.TemporarySuffix, modTime)
	})
}

// useReservedSpace lets a program other than the node write to a full disk, until it calls the result.
func (m *machine) useReservedSpace() (release func()) {
	space, err := m.disk.GetSpace("/")
	m.trial.requireSuccess(err)
	m.disk.SetCapacity(math.MaxInt64 / 2)
	return func() { m.disk.SetCapacity(space.TotalBytes) }
}

func (m *machine) writeFile(path string, content []byte, modTime time.Time) {
	defer m.useReservedSpace()()
	m.trial.requireSuccess(vfs.MkdirAllSynced(m.disk, filepath.Dir(path), 0o700), writeDurably(m.disk, path, content, modTime))
}

// flipByte inverts one byte of a file that is not empty, and keeps its modification time.
func (m *machine) flipByte(path string) {
	info, statErr := m.disk.Stat(path)
	file, err := m.disk.OpenFile(path, os.O_RDWR, 0)
	if statErr != nil || err != nil {
		return // The node has just deleted it.
	}
	value, offset := []byte{0}, m.trial.random.Int64N(info.Size())
	m.trial.trace.addEvent("byte %d of %s on %s flips", offset, path, m.Name)
	if m.memberKey != nil {
		m.trial.group.flipCounts[path]++
	}
	_, readErr := file.ReadAt(value, offset)
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	m.trial.requireSuccess(readErr, err, m.disk.Chtimes(path, info.ModTime()), file.Sync(), file.Close())
}
