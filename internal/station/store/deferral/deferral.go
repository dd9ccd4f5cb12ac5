// Package deferral tracks the files that a station's history has as expired, and whose expiry its ledger lacks.
package deferral

import (
	"context"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/station/store/lookup"
	"courier/internal/storage/history"
)

// A Tracker is safe for concurrent use.
type Tracker struct {
	hasExpiry, isDelivered func(manifest.FileID) bool

	mutex sync.Mutex
	ids   []manifest.FileID
}

// NewTracker takes the lookups of the ledger's expiries and acks. It calls them with its own lock held.
func NewTracker(hasExpiry, isDelivered func(manifest.FileID) bool) *Tracker {
	return &Tracker{hasExpiry: hasExpiry, isDelivered: isDelivered}
}

// NoteEntry takes each entry that the history gains.
func (t *Tracker) NoteEntry(entry *history.Entry) {
	if entry.Outcome == history.Expired && !t.hasExpiry(entry.ID) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.ids = append(t.ids, entry.ID)
	}
}

// LoadEntries makes [Tracker.ListOvertaken] cover the earlier runs. It reads the days of the history that have expiries.
func (t *Tracker) LoadEntries(ctx context.Context, files *lookup.Finder) {
	_ = files.ListExpired(ctx, func(file *lookup.File) error { // The store's maintenance reports damage.
		t.NoteEntry(&file.Entry)
		return nil
	})
}

// ListOvertaken returns the files that were delivered while their expiry was deferred, until that is published.
func (t *Tracker) ListOvertaken() []manifest.FileID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ids = slices.DeleteFunc(t.ids, t.hasExpiry)
	return slices.DeleteFunc(slices.Clone(t.ids), func(id manifest.FileID) bool { return !t.isDelivered(id) })
}
