package store

import "courier/internal/storage/history"

func (s *Store) getCurrentPath(entry *history.Entry) treePath {
	if entry.IsSuperseded || s.displaced.Load().Contains(entry.ID) {
		return s.layout.versionPath(entry)
	}
	return s.layout.deliveryPath(entry)
}

// LocateFile returns the path of a delivered file, unless another program has moved it.
// A duplicate has none.
func (s *Store) LocateFile(entry *history.Entry) string {
	if entry.Outcome == history.Duplicate {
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
