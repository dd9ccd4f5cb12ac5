package config

import (
	"path/filepath"
	"slices"
)

// IsStoreSubdirectory reports whether a node creates a directory of this name in its store.
func IsStoreSubdirectory(name string) bool {
	return slices.ContainsFunc(storeDirectories["store"], func(pattern string) bool {
		isMatch, _ := filepath.Match(pattern, name) // The patterns are valid.
		return isMatch
	})
}
