package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// A version is displaced if a later file has an ancestor or a descendant of its path. The base then moves it to the
// versions directory, so the same file is a new version when it returns.

// directoryCounts has, for each directory with a source below it, the number of its sources and of such subdirectories.
type directoryCounts map[string]int

// countPath adds a source with path if sign is 1, and subtracts one if sign is -1.
func (c directoryCounts) countPath(path string, sign int) {
	for directory := range history.IterateAncestors(path) {
		previous := c[directory]
		if previous+sign == 0 {
			delete(c, directory)
			continue
		}
		c[directory] += sign
		if previous != 0 {
			return
		}
	}
}

// listDisplacing returns files that have displaced file. An expired one counts, because it may have been delivered.
func (s *Station) listDisplacing(file *File) ([]*File, error) {
	rivals, err := s.listRivals(file.Path)
	return slices.DeleteFunc(rivals, func(rival *File) bool { return !s.wasAcceptedAfter(rival, file) }), err
}

// listRivals returns the newest files at the ancestors of path and below it.
func (s *Station) listRivals(path string) ([]*File, error) {
	members, err := s.backlog.ListConflicting(path) // The order is that of GetFile.
	if err != nil {
		return nil, err
	}
	rivals := append(describeMembers(members), s.listPendingRivals(path)...)
	entries, err := s.history.ListRivals(history.PathKey{Station: s.options.Self, Path: path})
	if errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports it.
		err = nil
	}
	for _, entry := range entries {
		rivals = append(rivals, &File{Entry: *entry})
	}
	return rivals, err
}

func (s *Station) listPendingRivals(path string) (rivals []*File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ancestor := range history.IterateAncestors(path) {
		if rival := s.newestSources[ancestor].describeState(); rival != nil {
			rivals = append(rivals, rival)
		}
	}
	if s.directoryCounts[path] == 0 {
		return rivals
	}
	prefix := path + "/"
	for otherPath, src := range s.newestSources {
		if strings.HasPrefix(otherPath, prefix) && src.isUnsettled() {
			rivals = append(rivals, src.describeState())
		}
	}
	return rivals
}

// resolvePosition is [history.Entry.GetPosition], but also follows a resend of a resend to their original.
func (s *Station) resolvePosition(file *File) manifest.FileID {
	if file.IsResend() {
		if ids := s.ListOriginals(file.ResendOf); len(ids) > 0 {
			return ids[len(ids)-1]
		}
	}
	return file.GetPosition()
}

// wasAcceptedAfter compares positions, because version numbers order only the versions of one path.
func (s *Station) wasAcceptedAfter(a, b *File) bool {
	x, y := s.resolvePosition(a), s.resolvePosition(b)
	var order int
	switch {
	case x.Epoch == y.Epoch:
		return x.Sequence > y.Sequence
	case x.Epoch == s.epoch || y.Epoch == s.epoch:
		return x.Epoch == s.epoch
	case s.options.CompareRuns != nil:
		order = s.options.CompareRuns(x.Epoch, y.Epoch)
	}
	return cmp.Or(order, cmp.Compare(a.AcceptedAt, b.AcceptedAt)) > 0
}

// GetLatestUnlessReplaced is [Station.GetLatest], but returns nil if the source of that version has since given way to
// a directory, or one of its directories to a file. A displacement by any other source does not count: both sources may
// still exist, and their watchers would then accept them in turn for ever.
func (s *Station) GetLatestUnlessReplaced(path string) (*File, error) {
	latest, err := s.GetLatest(path)
	if latest == nil || latest.State == fleet.FileExpired {
		return latest, err
	}
	displacing, err := s.listDisplacing(latest)
	if slices.ContainsFunc(displacing, func(other *File) bool {
		own, others := latest.GetSourcePath(), other.GetSourcePath()
		return strings.HasPrefix(own, others+"/") || strings.HasPrefix(others, own+"/")
	}) {
		return nil, err
	}
	return latest, err
}
