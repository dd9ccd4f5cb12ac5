package store

import (
	"errors"
	"os"
	"slices"

	"courier/internal/base/store/basis"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A file in the versions directory is redundant if a newer delivery starts with its bytes.

const redundantFileName = "redundant"

// retirePrefixes removes what a delivery has made redundant: the path's growing file, an abandoned file of
// the same chain, and the superseded version.
func (s *Store) retirePrefixes(d *delivery) {
	prefixes := s.chains.noteDelivery(&d.entry)
	if d.mayDropSuperseded() && d.superseded.SHA256 != d.entry.SHA256 {
		prefixes = append(prefixes, d.superseded)
	}
	prefixes = slices.DeleteFunc(prefixes, func(old *history.Entry) bool { return !s.startsWith(s.LocateFile(&d.entry), old) })
	s.removeRedundantVersions(prefixes...)
}

func (d *delivery) mayDropSuperseded() bool {
	return d.superseded != nil && (d.file.secret.Delta.HasReference() || d.superseded.IsUnfinished)
}

// dropRepeatedVersions removes the superseded versions that files repeat. It precedes their ack.
func (s *Store) dropRepeatedVersions(files []*stagedFile) {
	var repeated []*history.Entry
	for _, file := range files {
		if d := file.delivery; d.mayDropSuperseded() && d.superseded.SHA256 == d.entry.SHA256 {
			repeated = append(repeated, d.superseded)
		}
	}
	s.removeRedundantVersions(repeated...)
}

// startsWith reports whether the file at path starts with the content of prefix.
func (s *Store) startsWith(path string, prefix *history.Entry) (isPrefix bool) {
	err := s.readRegularFile(path, func(content basis.Reader) error {
		digest, err := basis.HashExtents(content, manifest.Extent{End: prefix.SizeBytes})
		isPrefix = digest == prefix.SHA256
		return err
	})
	return err == nil && isPrefix
}

// readRegularFile takes anything but a regular file for a missing one.
func (s *Store) readRegularFile(path string, read func(basis.Reader) error) error {
	if info, err := s.fs.Lstat(path); isNameConflict(err) || err == nil && !info.Mode().IsRegular() {
		return os.ErrNotExist
	}
	file, err := s.fs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(basis.Reader{Context: s.lifetime, Source: file})
}

// removeRedundantVersions adds to s.redundant, and removes those for which the hook has run.
func (s *Store) removeRedundantVersions(added ...*history.Entry) {
	s.mutex.Lock()
	notified := s.notified
	s.mutex.Unlock()
	needsHook := s.options.Notify != nil || s.options.IsArchivalRequired // then the next hook must archive them
	isAwaited := func(entry *history.Entry) bool { return needsHook && !notified.Contains(entry.ID) }
	var err error
	if slices.ContainsFunc(added, isAwaited) {
		err = s.redundant.addEntries(added)
	}
	removed, earlier := slices.DeleteFunc(added, isAwaited), s.redundant.Load().Subtract(*s.pruned.Load())
	if needsHook {
		earlier = earlier.Intersect(notified)
	}
	for id := range earlier.All() {
		if entry, _ := s.history.GetEntry(id); entry != nil { // After an error the file stays.
			removed = append(removed, entry)
		}
	}
	removed = slices.DeleteFunc(removed, s.mayBeEdited)
	if err := errors.Join(err, s.removeVersions(removed, func(*history.Entry) error { return nil })); err != nil && len(added) > 0 {
		s.options.Logger.Warn("a prefix of a newer version stays in the versions directory", "error", err)
	}
}

// mayBeEdited reports whether the file of entry in the versions directory is unreadable or lacks its SHA-256.
// Such a file is not read again until the next start.
func (s *Store) mayBeEdited(entry *history.Entry) bool {
	if _, isKnown := s.maintenance.editedVersions.Load(entry.ID); isKnown {
		return true
	}
	if isIntact, err := s.hasContent(s.layout.versionPath(entry).String(), entry, true); isIntact || errors.Is(err, os.ErrNotExist) {
		return false
	}
	s.maintenance.editedVersions.Store(entry.ID, true)
	return true
}
