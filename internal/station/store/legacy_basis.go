package store

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// Release 0.2.0 kept the bytes that its versions refer to in plain files, outside the spool.
const legacyBasisDirectoryName = "basis"

func (s *Station) loadLegacyBasisPaths() error {
	directory := filepath.Join(s.options.Directory, legacyBasisDirectoryName)
	entries, err := s.options.FS.ReadDir(directory)
	s.legacyBasisPaths = map[manifest.FileID]string{}
	for _, entry := range entries {
		idText, _, _ := strings.Cut(entry.Name(), ".")
		id, _ := manifest.ParseFileID(idText) // no version refers to the zero ID
		s.legacyBasisPaths[id] = filepath.Join(directory, entry.Name())
	}
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return nil
	}
	return err
}

// findLegacyBasis returns the path of the basis of src, or "". The caller holds s.mutex.
func (s *Station) findLegacyBasis(src *source) string {
	if !src.secret.Delta.HasReference() {
		return ""
	}
	return s.legacyBasisPaths[src.secret.Delta.Basis]
}

// removeLegacyBasisFiles removes those that no unsettled version refers to.
func (s *Station) removeLegacyBasisFiles() (err error) {
	s.mutex.Lock()
	unused := maps.Clone(s.legacyBasisPaths)
	for _, src := range s.deltas.sources {
		if len(unused) == 0 {
			break
		}
		if src.isListed() && src.secret.Delta.HasReference() {
			delete(unused, src.secret.Delta.Basis)
		}
	}
	maps.DeleteFunc(s.legacyBasisPaths, func(id manifest.FileID, _ string) bool { return unused[id] != "" })
	s.mutex.Unlock()
	for _, path := range unused {
		err = errors.Join(err, vfs.RemoveIfExists(s.options.FS, path))
	}
	return err
}
