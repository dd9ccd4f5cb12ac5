package store

import (
	"context"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// ListDayTotals sums the settled files by day.
func (s *Station) ListDayTotals() []history.DayTotal { return s.history.ListDayTotals() }

// ListSettled visits the settled files that match filter, except those in pending, an earlier result of
// [Station.ListPending]. It holds no lock during visit, and stops at visit's first error.
func (s *Station) ListSettled(ctx context.Context, filter history.Filter, pending []*File, visit func(*File) error) error {
	isPending := make(map[manifest.FileID]bool, len(pending))
	for _, file := range pending {
		isPending[file.ID] = true
	}
	return s.history.Scan(ctx, filter, func(entry *history.Entry) error {
		if isPending[entry.ID] {
			return nil
		}
		return visit(s.describeSettled(entry))
	})
}
