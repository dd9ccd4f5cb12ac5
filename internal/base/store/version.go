package store

import (
	"cmp"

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
