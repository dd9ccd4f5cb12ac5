package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"courier/internal/storage/vfs"
)

// SyncNodeDirectory makes a node directory that an operator has copied durable. Its store may be on another disk, or absent.
func SyncNodeDirectory(directory string) error {
	for _, path := range []string{directory, filepath.Join(directory, StoreDirectoryName)} {
		if err := vfs.SyncFileSystem(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("sync node directory %q: %w", directory, err)
		}
	}
	return nil
}
