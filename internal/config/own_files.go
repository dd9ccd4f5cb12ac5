package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"courier/internal/storage/vfs"
)

// storeDirectories are the directories of a station's store, with the patterns of the subdirectories that a node or
// recover creates in each. Each may be a link to a disk that has other data too.
var storeDirectories = map[string][]string{
	"store":               {"station", "relay", "base", "gossip", "push", "push-mirror", "logs", "contacts", "links", "group", "replaced-*"},
	"store/station":       {"spool", "tips", "basis"},
	"store/station/spool": nil,
}

// OwnDirectories identifies the directories that have a node's keys and its store. The zero value has none.
type OwnDirectories struct {
	node   fs.FileInfo
	stores []storeDirectory
}

type storeDirectory struct {
	info     fs.FileInfo
	path     string
	patterns []string
}

// FindOwnDirectories omits the parts of the store that do not exist.
func FindOwnDirectories(fileSystem vfs.FS, nodeDirectory string) (own OwnDirectories, err error) {
	if own.node, err = fileSystem.Stat(nodeDirectory); err != nil {
		return OwnDirectories{}, err
	}
	for name, patterns := range storeDirectories {
		path := filepath.Join(nodeDirectory, name)
		if info, err := fileSystem.Stat(path); err == nil {
			own.stores = append(own.stores, storeDirectory{info, path, patterns})
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return own, err
		}
	}
	return own, nil
}

// Contains reports whether info is one of the directories.
func (o OwnDirectories) Contains(info fs.FileInfo) bool {
	return o.findStore(info) != nil || o.node != nil && vfs.IsSameFile(o.node, info)
}

func (o OwnDirectories) findStore(info fs.FileInfo) *storeDirectory {
	for index, store := range o.stores {
		if vfs.IsSameFile(store.info, info) {
			return &o.stores[index]
		}
	}
	return nil
}

// CheckSource returns an error if directory is the node directory or a directory of the store, or is within a
// subdirectory that the node has created in the store. Other subdirectories of either are valid sources.
func (o OwnDirectories) CheckSource(fileSystem vfs.FS, directory string) error {
	isOwn, err := o.isOwnDirectory(fileSystem, directory)
	if isOwn {
		return fmt.Errorf("%s has the node's own keys or store: choose a directory that has only data", directory)
	}
	return err
}

// isOwnDirectory lets the nearest ancestor that is a directory of the store decide.
func (o OwnDirectories) isOwnDirectory(fileSystem vfs.FS, directory string) (bool, error) {
	child, err := fileSystem.Stat(directory)
	if err != nil || o.Contains(child) {
		return err == nil, err
	}
	for len(o.stores) > 0 {
		directory += "/.."
		parent, err := fileSystem.Stat(directory)
		if err != nil || vfs.IsSameFile(parent, child) {
			return false, err
		}
		if store := o.findStore(parent); store != nil {
			return store.ownsSubdirectory(fileSystem, child)
		}
		child = parent
	}
	return false, nil
}

func (s *storeDirectory) ownsSubdirectory(fileSystem vfs.FS, subdirectory fs.FileInfo) (bool, error) {
	entries, err := fileSystem.ReadDir(s.path)
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		isOwnName := slices.ContainsFunc(s.patterns, func(pattern string) bool {
			isMatch, _ := filepath.Match(pattern, entry.Name()) // The patterns are valid.
			return isMatch
		})
		if !isOwnName {
			return false
		}
		info, err := fileSystem.Stat(filepath.Join(s.path, entry.Name()))
		return err == nil && vfs.IsSameFile(info, subdirectory)
	}), err
}

// IsNodeEntry reports whether an entry with name can affect [IsNodeDirectory].
func IsNodeEntry(name string) bool {
	return name == "identity.pem" || name == FileName || name == "store"
}

// IsNodeDirectory reports whether entries are those of a node directory or of a copy of one, which has a private key.
func IsNodeDirectory(entries []fs.DirEntry) bool {
	hasEntry := func(name string) bool {
		return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == name })
	}
	return hasEntry("identity.pem") && (hasEntry(FileName) || hasEntry("store"))
}
