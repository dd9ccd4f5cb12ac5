package store

import (
	"context"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// noteUnpublishedExpiry requires s.mutex.
func (s *Station) noteUnpublishedExpiry(entry *history.Entry) {
	if entry.Outcome == history.Expired && !s.options.HasExpiry(entry.ID) {
		s.unpublishedExpiries = append(s.unpublishedExpiries, entry.ID)
	}
}

// LoadUnpublishedExpiries makes [Station.ListOvertakenDeferrals] cover the earlier runs. It reads the days of the history that have expiries.
func (s *Station) LoadUnpublishedExpiries(ctx context.Context) {
	_ = s.history.Scan(ctx, expiryFilter, func(entry *history.Entry) error { // Maintain reports damage.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.noteUnpublishedExpiry(entry)
		return nil
	})
}

// ListOvertakenDeferrals returns the files that were delivered while their expiry was deferred, until that is published.
func (s *Station) ListOvertakenDeferrals() []manifest.FileID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unpublishedExpiries = slices.DeleteFunc(s.unpublishedExpiries, s.options.HasExpiry)
	return slices.DeleteFunc(slices.Clone(s.unpublishedExpiries), func(id manifest.FileID) bool { return !s.options.IsDelivered(id) })
}
