package store

import (
	"cmp"
	"slices"

	"courier/internal/storage/history"
)

// isNewer reports whether a was accepted after b, another version of its path. Version numbers
// depend on the clock once a station has lost its store, so they decide only between runs whose
// order is unknown.
// A resend has the position of the file that it repeats, and follows other copies of its content.
func (s *Store) isNewer(a, b *history.Entry) bool {
	x, y := a.GetPosition(), b.GetPosition()
	if a.SHA256 == b.SHA256 {
		x, y = a.ID, b.ID
	}
	if x.Epoch == y.Epoch {
		return x.Sequence > y.Sequence
	}
	return cmp.Or(s.options.CompareRuns(x.Station, x.Epoch, y.Epoch), cmp.Compare(a.Version, b.Version)) > 0
}

// isRepeatedResend reports whether entry answers a request that was already fulfilled, which a restored
// station cannot know.
func (s *Store) isRepeatedResend(entry *history.Entry) (bool, error) {
	if entry.GetPosition() == entry.ID {
		return false, nil
	}
	copies, err := s.history.ListCopies(entry.ContentKey())
	return slices.ContainsFunc(copies, func(other *history.Entry) bool { return other.ResendOf == entry.ResendOf }), err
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
