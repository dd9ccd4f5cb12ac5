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
	opened map[*custody.Record]openedRecord
}

type openedRecord struct {
	entries []Entry
	deltas  []*Entry // those that have a reference or replace a version
}

// ListEntries returns the files that match filter, in the order of acceptance, from the result of
// [custody.Ledger.ListCatalogueRecords]. Apart from StateUnavailable, each ID occurs once. An
// entry may have been settled since the station described it.
func (r *Reader) ListEntries(records []*custody.Record, filter history.Filter) []Entry {
	lostIDs := r.ListLostIDs(records)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	opened := make(map[*custody.Record]openedRecord, len(records))
	for _, record := range records {
		opened[record] = r.openRecord(record)
	}
	r.opened = opened

	var matches []Entry
	for _, record := range opened {
		matches = slices.Grow(matches, len(record.entries))
		for _, entry := range record.entries {
			if entry.State == fleet.FileSourceLost || !entry.matchesFilter(filter) {
				continue
			}
			if entry.State == fleet.FileAccepted && lostIDs[cmp.Or(entry.Replaces, entry.ID)] {
				entry.State = fleet.FileSourceLost
			}
			matches = append(matches, entry)
		}
	}
	slices.SortFunc(matches, func(a, b Entry) int {
		if order := cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID)); order != 0 {
			return order
		}
		return cmp.Or(CompareStates(b.State, a.State), strings.Compare(a.Path, b.Path))
	})
	return slices.CompactFunc(matches, func(a, b Entry) bool {
		return a.ID == b.ID && a.HasID() && b.HasID() && (a.State == StateUnavailable) == (b.State == StateUnavailable)
	})
}

// ListLostIDs returns the files that their stations report as lost. The catalogue may lack their names.
func (r *Reader) ListLostIDs(records []*custody.Record) map[manifest.FileID]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lostIDs := map[manifest.FileID]bool{}
	for _, record := range records {
		if record.Body.Kind() != custody.KindExceptions {
			continue
		}
		for _, entry := range r.openRecord(record).entries {
			if entry.State == fleet.FileSourceLost {
				lostIDs[entry.ID] = true
			}
		}
	}
	return lostIDs
}

// ListDeltas returns the selected entries that have a reference or replace a version. Its cost does not depend on
// the number of other entries.
func (r *Reader) ListDeltas(records []*custody.Record, isSelected func(*Entry) bool) (deltas []Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		for _, entry := range r.openRecord(record).deltas {
			if isSelected(entry) {
				deltas = append(deltas, *entry)
			}
		}
	}
	return deltas
}

// openRecord skips a record that cannot be opened, so that one station cannot hide the others. It requires r.mutex.
func (r *Reader) openRecord(record *custody.Record) openedRecord {
	if opened, isOpen := r.opened[record]; isOpen {
		return opened
	}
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
	opened := openedRecord{entries: entries}
	for index, entry := range entries {
		if entry.HasReference || entry.Replaces != (manifest.FileID{}) {
			opened.deltas = append(opened.deltas, &entries[index])
		}
	}
	if r.opened == nil {
		r.opened = map[*custody.Record]openedRecord{}
	}
	r.opened[record] = opened
	return opened
}

// matchesFilter lets an entry that stands for an open period match every later time too.
func (e *Entry) matchesFilter(filter history.Filter) bool {
	if isUnreadable := e.State == fleet.FileFailed && e.ModTime == 0; isUnreadable || e.State == fleet.FileChanging || !e.HasID() && e.State != StateDirectory && e.AcceptedAt < e.ModTime {
		filter.Since = time.Time{}
	}
	return filter.Matches(cmp.Or(e.Replaces, e.ID), e.AcceptedAt, e.Path)
}

// SelectEntries returns a copy of those results of [Reader.ListEntries] that match filter.
func SelectEntries(entries []Entry, filter history.Filter) (matches []Entry) {
	for index := range entries {
		if entries[index].matchesFilter(filter) {
			matches = append(matches, entries[index])
		}
	}
	return matches
}
