package store

import (
	"errors"
	"io/fs"

	"courier/internal/storage/history"
)

// loadLocations reads which files are no longer where their history entries put them.
func (s *Store) loadLocations() error {
	return errors.Join(s.displaced.openFile(s.newIDSetFile(displacedFileName)), s.pruned.openFile(s.newIDSetFile(prunedFileName)),
		s.prunedAbsent.openFile(s.newIDSetFile(prunedAbsentFileName)), s.redundant.openFile(s.newIDSetFile(redundantFileName)),
		s.onEarlierDisk.openFile(s.newIDSetFile(earlierDiskFileName)), s.loadMovedBeforeUpgrade(), s.stubs.openReplicas(s.fs, s.layout))
}

// HasFile reports whether the base wrote a file for entry and has not pruned it.
func (s *Store) HasFile(entry *history.Entry) bool {
	if s.prunedAbsent.Load().Contains(entry.ID) && s.isAbsent(s.layout.versionPath(entry).String()) {
		return false
	}
	return entry.Outcome != history.Duplicate && !s.pruned.Load().Contains(entry.ID)
}

func (s *Store) isAbsent(path string) bool {
	_, err := s.fs.Lstat(path)
	return errors.Is(err, fs.ErrNotExist) || isNameConflict(err)
}

func (s *Store) getCurrentPath(entry *history.Entry) treePath {
	if entry.IsSuperseded || s.displaced.Load().Contains(entry.ID) {
		return s.layout.versionPath(entry)
	}
	return s.layout.deliveryPath(entry)
}

// findDelivered returns where entry's content is, and false if another content has taken its place.
// A file that another program has moved away counts as intact. The history of a restored base can lack
// the delivery that moved the file to the versions directory.
func (s *Store) findDelivered(entry *history.Entry) (location treePath, isIntact bool, err error) {
	expected := s.getCurrentPath(entry)
	isIntact = true
	for _, location := range []treePath{expected, s.layout.versionPath(entry)} {
		switch hasContent, err := s.hasContent(location.String(), entry, s.options.Restore.WasRestored()); {
		case errors.Is(err, fs.ErrNotExist) || isNameConflict(err):
		case err != nil || hasContent:
			return location, hasContent, err
		default:
			isIntact = false
		}
	}
	return expected, isIntact, nil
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
