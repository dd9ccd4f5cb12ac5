package store

import (
	"cmp"
	"slices"

	"courier/internal/storage/history"
)

// isNewer reports whether a was accepted after b, another version of its path. Version numbers
// depend on the clock once a station has lost its store, so they decide only between runs whose
// order is unknown.
func (s *Store) isNewer(a, b *history.Entry) bool {
	if a.ID.Epoch == b.ID.Epoch {
		return a.ID.Sequence > b.ID.Sequence
	}
	return cmp.Or(s.options.CompareRuns(a.ID.Station, a.ID.Epoch, b.ID.Epoch), cmp.Compare(a.Version, b.Version)) > 0
}

// isNewerThanCopies reports whether entry is newer than occupant and its duplicates. A duplicate is a
// version too, which a file that was accepted between the two must not replace.
func (s *Store) isNewerThanCopies(entry, occupant *history.Entry) (bool, error) {
	copies, err := s.history.ListCopies(occupant.ContentKey())
	if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(copies, func(other *history.Entry) bool { return !s.isNewer(entry, other) }), nil
}
