// Package retention tells a station which delivered files it must keep until the base has archived them.
package retention

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// FileName is an empty file. It exists once the base has had a delivery hook, which gossip can forget.
const FileName = "archival-required"

// Gate adds that file's memory to the base's statements. It is safe for concurrent use.
type Gate struct {
	fileSystem vfs.FS
	path       string

	isRequired, isSaved atomic.Bool
	saveMutex           sync.Mutex
}

// OpenGate reads the file in directory.
func OpenGate(fileSystem vfs.FS, directory string) *Gate {
	g := &Gate{fileSystem: fileSystem, path: filepath.Join(directory, FileName)}
	_, err := fileSystem.Stat(g.path)
	g.isRequired.Store(!errors.Is(err, fs.ErrNotExist))
	g.isSaved.Store(g.isRequired.Load())
	return g
}

// Save creates the file if that is due.
func (g *Gate) Save() error {
	g.saveMutex.Lock()
	defer g.saveMutex.Unlock()
	if !g.isRequired.Load() || g.isSaved.Load() {
		return nil
	}
	err := vfs.WriteFileAtomic(g.fileSystem, g.path, nil, 0o600)
	g.isSaved.Store(err == nil)
	return err
}

// RequireArchival records that the base has had a delivery hook.
func (g *Gate) RequireArchival() {
	g.isRequired.Store(true)
	_ = g.Save() // The next call retries and reports a failure.
}

// IsRequired reports whether the base is known to have had a delivery hook.
func (g *Gate) IsRequired() bool { return g.isRequired.Load() }

// CompleteStatement returns archival with IsRequired set if any statement has had it.
func (g *Gate) CompleteStatement(archival custody.Archival) custody.Archival {
	if archival.IsRequired {
		g.isRequired.Store(true)
	}
	archival.IsRequired = g.isRequired.Load()
	return archival
}

// IsReleased reports whether archival lets the station delete its copy of id.
func IsReleased(archival custody.Archival, id manifest.FileID) bool {
	return archival.Archived.Contains(id) || archival.Exempt.Contains(id)
}
