package lookup

import (
	"context"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

var expiryFilter = history.Filter{IsExpired: true, SkipsVersionLookup: true}

// ListExpired visits the files that were expired, of which some may have been delivered nevertheless.
// It holds no lock during visit, and stops at visit's first error.
func (f *Finder) ListExpired(ctx context.Context, visit func(*File) error) error {
	return f.options.History.Scan(ctx, expiryFilter, func(entry *history.Entry) error { return visit(f.DescribeSettled(entry)) })
}

// ListExpiredExcept returns the expired files that known lacks. It does no I/O if known has the whole history.
func (f *Finder) ListExpiredExcept(known custody.IDSet) (ids []manifest.FileID, err error) {
	if f.options.History.GetTotal(history.Expired).FileCount == 0 || f.options.History.CollectIDs().Subtract(known).IsEmpty() {
		return nil, nil
	}
	err = f.options.History.Scan(context.Background(), expiryFilter, func(entry *history.Entry) error {
		if !known.Contains(entry.ID) {
			ids = append(ids, entry.ID)
		}
		return nil
	})
	return ids, err
}

// SelectDelivered returns the files among ids that the history has as delivered.
func (f *Finder) SelectDelivered(ids custody.IDSet) (custody.IDSet, error) {
	var deliveredIDs []manifest.FileID
	for id := range ids.All() {
		if entry, err := f.options.History.GetEntry(id); err != nil {
			return custody.IDSet{}, err
		} else if entry != nil && entry.Outcome == history.Delivered {
			deliveredIDs = append(deliveredIDs, id)
		}
	}
	return custody.NewIDSet(deliveredIDs...), nil
}
