package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"courier/internal/storage/vfs"
)

func (f *Fleet) getRevocationPath(name string, generation uint64) string {
	return filepath.Join(f.directory, registryDirectoryName, fmt.Sprintf("%s.revoked-%d", name, generation))
}

// RecordRevocation notes in the fleet directory that the keys of name up to generation are revoked.
func (f *Fleet) RecordRevocation(name string, generation uint64) error {
	var err error
	for ; generation > 0 && err == nil; generation-- {
		err = vfs.WriteFileAtomic(vfs.OS, f.getRevocationPath(name, generation), nil, 0o600)
	}
	return err
}

// HasRevocation reports whether [Fleet.RecordRevocation] covers the key of name with this generation.
func (f *Fleet) HasRevocation(name string, generation uint64) (bool, error) {
	_, err := os.Stat(f.getRevocationPath(name, generation))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
