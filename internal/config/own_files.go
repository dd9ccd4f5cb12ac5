package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"courier/internal/storage/vfs"
)

// storeDirectories are the directories of a station's store. Each may be a link to another disk.
var storeDirectories = []string{"store", "store/station", "store/station/spool"}

// OwnDirectories identifies the directories that have a node's keys and its store. The zero value has none.
type OwnDirectories struct {
	node   fs.FileInfo
	stores []fs.FileInfo
}

// FindOwnDirectories omits the parts of the store that do not exist.
func FindOwnDirectories(fileSystem vfs.FS, nodeDirectory string) (own OwnDirectories, err error) {
	if own.node, err = fileSystem.Stat(nodeDirectory); err != nil {
		return OwnDirectories{}, err
	}
	for _, name := range storeDirectories {
		if info, err := fileSystem.Stat(filepath.Join(nodeDirectory, name)); err == nil {
			own.stores = append(own.stores, info)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return own, err
		}
	}
	return own, nil
}

// Contains reports whether info is one of the directories.
func (o OwnDirectories) Contains(info fs.FileInfo) bool {
	for _, store := range o.stores {
		if vfs.IsSameFile(store, info) {
			return true
		}
	}
	return o.node != nil && vfs.IsSameFile(o.node, info)
}

// CheckSource returns an error if directory is the node directory or is within the store. Other subdirectories of
// the node directory are valid sources.
func (o OwnDirectories) CheckSource(fileSystem vfs.FS, directory string) error {
	info, err := fileSystem.Stat(directory)
	isOwn := err == nil && o.Contains(info)
	for _, store := range o.stores {
		if err == nil && !isOwn {
			isOwn, err = vfs.IsWithinDirectory(fileSystem, directory, store)
		}
	}
	if isOwn {
		return fmt.Errorf("%s has the node's own keys or store: choose a directory that has only data", directory)
	}
	return err
}
