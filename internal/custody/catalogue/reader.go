package catalogue

import (
	"cmp"
	"crypto/hpke"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Reader opens the catalogue at the base, and keeps what it has opened. It is safe for concurrent use.
type Reader struct {
	BaseKey hpke.PrivateKey
	Logger  *slog.Logger

	mutex  sync.Mutex
	opened map[*custody.Record][]Entry
}

// ListEntries returns the files that match filter, in the order of acceptance, from the result of
// [custody.Ledger.ListCatalogueRecords]. Apart from StateUnavailable, each ID occurs once. An
// entry may have been settled since the station described it.
func (r *Reader) ListEntries(records []*custody.Record, filter history.Filter) []Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lostIDs := map[manifest.FileID]bool{}
	opened := make(map[*custody.Record][]Entry, len(records))
	for _, record := range records {
		entries, isOpen := r.opened[record]
		if !isOpen {
			entries = r.openRecord(record)
		}
		opened[record] = entries
		for _, entry := range entries {
			if entry.State == fleet.FileSourceLost {
				lostIDs[entry.ID] = true
			}
		}
	}
	r.opened = opened

	var matches []Entry
	for _, entries := range opened {
		for _, entry := range entries {
			if entry.State == fleet.FileSourceLost || !entry.matchesFilter(filter) {
				continue
			}
			if entry.State == fleet.FileAccepted && lostIDs[entry.ID] {
				entry.State = fleet.FileSourceLost
			}
			matches = append(matches, entry)
		}
	}
	slices.SortFunc(matches, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID),
			CompareStates(b.State, a.State), strings.Compare(a.Path, b.Path))
	})
	return slices.CompactFunc(matches, func(a, b Entry) bool { return a.ID == b.ID && a.HasID() && b.HasID() })
}

// openRecord skips a record that cannot be opened, so that one station cannot hide the others.
func (r *Reader) openRecord(record *custody.Record) []Entry {
	var sealed []byte
	switch body := record.Body.(type) {
	case *custody.Catalogue:
		sealed = body.Sealed
	case *custody.Exceptions:
		sealed = body.Sealed
	}
	entries, err := openEntries(record.Author, sealed, r.BaseKey)
	if err != nil {
		r.Logger.Warn("cannot open a catalogue record", "station", record.Author, "error", err)
	}
	return entries
}

// matchesFilter lets an entry that stands for an open period match every later time too.
func (e *Entry) matchesFilter(filter history.Filter) bool {
	if isUnreadable := e.State == fleet.FileFailed && e.ModTime == 0; isUnreadable || e.State == fleet.FileChanging {
		filter.Since = time.Time{}
	}
	return filter.Matches(e.ID, e.AcceptedAt, e.Path)
}
