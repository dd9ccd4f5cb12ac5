package store

import (
	"errors"

	"courier/internal/storage/history"
)

// loadLocations reads which files are no longer where their history entries put them.
func (s *Store) loadLocations() error {
	return errors.Join(s.displaced.openFile(s.newIDSetFile(displacedFileName)), s.pruned.openFile(s.newIDSetFile(prunedFileName)))
}

// HasFile reports whether the base wrote a file for entry and has not pruned it.
func (s *Store) HasFile(entry *history.Entry) bool {
	return entry.Outcome != history.Duplicate && !s.pruned.Load().Contains(entry.ID)
}

func (s *Store) getCurrentPath(entry *history.Entry) treePath {
	if entry.IsSuperseded || s.displaced.Load().Contains(entry.ID) {
		return s.layout.versionPath(entry)
	}
	return s.layout.deliveryPath(entry)
}

// LocateFile returns the path of a delivered file, unless another program has moved it.
// It is empty unless [Store.HasFile].
func (s *Store) LocateFile(entry *history.Entry) string {
	if !s.HasFile(entry) {
		return ""
	}
	return s.getCurrentPath(entry).String()
}

// LocateRelative is [Store.LocateFile] relative to the output directory, or to the versions
// directory if isVersion.
func (s *Store) LocateRelative(entry *history.Entry) (path string, isVersion bool) {
	current := s.getCurrentPath(entry)
	return current.relative, current.root != s.layout.OutputDirectory
}

// GetStagingDirectory returns the directory of the undelivered files, which is on the output disk.
func (s *Store) GetStagingDirectory() string { return s.layout.stagingDirectory() }
