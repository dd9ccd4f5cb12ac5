// Package legacybasis finds the plain files in which release 0.2.0 kept the bytes that its pending versions refer to.
package legacybasis

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const directoryName = "basis"

// Files is those of one store. It is safe for concurrent use.
type Files struct {
	fileSystem vfs.FS
	mutex      sync.Mutex
	paths      map[manifest.FileID]string // by basis
}

// Open lists the files of the store in storeDirectory.
func Open(fileSystem vfs.FS, storeDirectory string) (*Files, error) {
	directory := filepath.Join(storeDirectory, directoryName)
	entries, err := fileSystem.ReadDir(directory)
	files := &Files{fileSystem: fileSystem, paths: map[manifest.FileID]string{}}
	for _, entry := range entries {
		idText, _, _ := strings.Cut(entry.Name(), ".")
		id, _ := manifest.ParseFileID(idText) // no version refers to the zero ID
		files.paths[id] = filepath.Join(directory, entry.Name())
	}
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		err = nil
	}
	return files, err
}

// FindPath returns the path of the basis of delta, which may be nil, or "".
func (f *Files) FindPath(delta *manifest.Delta) string {
	if !delta.HasReference() {
		return ""
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.paths[delta.Basis]
}

// RemoveUnused removes the files that are not among the result of listUsed, which it calls only if there are any.
func (f *Files) RemoveUnused(listUsed func() []manifest.FileID) (err error) {
	f.mutex.Lock()
	unused := maps.Clone(f.paths)
	f.mutex.Unlock()
	if len(unused) == 0 {
		return nil
	}
	for _, id := range listUsed() {
		delete(unused, id)
	}
	f.mutex.Lock()
	maps.DeleteFunc(f.paths, func(id manifest.FileID, _ string) bool { return unused[id] != "" })
	f.mutex.Unlock()
	for _, path := range unused {
		err = errors.Join(err, vfs.RemoveIfExists(f.fileSystem, path))
	}
	return err
}
