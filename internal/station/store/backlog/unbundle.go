package backlog

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
)

// Unbundle hands the batches with a member among ids to the store, as far as they have at most maxCount members in all.
// It needs no disk space. A bundle goes on while it has other pending members, because the base delivers each ID once.
func (b *Backlog) Unbundle(ids custody.IDSet, maxCount int) error {
	return b.unbundleSelected(ids, maxCount, func(*batch) bool { return true })
}

// UnbundleSparse is [Backlog.Unbundle] for the batches in which the settled members take at least minGainBytes and half of
// the spool file, so that the store compacts them.
func (b *Backlog) UnbundleSparse(ids custody.IDSet, maxCount int, minGainBytes int64) error {
	return b.unbundleSelected(ids, maxCount, func(other *batch) bool {
		return other.pending.FileCount > 0 && other.PayloadBytes-other.pending.SizeBytes >= max(other.pending.SizeBytes, minGainBytes)
	})
}

// UnbundleUrgent is [Backlog.Unbundle] for the pending urgent members that are not held.
func (b *Backlog) UnbundleUrgent(maxCount int) error {
	return b.unbundleSelected(b.GetPendingIDs().Subtract(b.GetHeldIDs()), maxCount, func(other *batch) bool {
		return other.Class.Priority == manifest.PriorityUrgent
	})
}

func (b *Backlog) unbundleSelected(ids custody.IDSet, maxCount int, isSelected func(*batch) bool) error {
	if len(b.listBatches(ids)) == 0 { // The usual case does not wait for a bundle to close.
		return nil
	}
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	return b.unbundleBatches(slices.DeleteFunc(b.listBatches(ids), func(other *batch) bool {
		if !isSelected(other) || other.Count > maxCount {
			return true
		}
		maxCount -= other.Count
		return false
	}))
}

// unbundleBatches accepts duplicates. It requires b.changeMutex.
func (b *Backlog) unbundleBatches(batches []*batch) (err error) {
	var taken []*batch
	isTaken := map[*batch]bool{}
	for _, current := range batches {
		var entries []directory.Entry
		if entries, err = b.listEntries(run{current, 0, current.Count}); err != nil {
			break
		}
		if len(entries) == current.Count && !isTaken[current] {
			described := directory.Directory{PayloadBytes: current.PayloadBytes, Entries: entries}
			b.options.Store.TakeOver(current.SpoolName, described, Totals{}.subtract(current.getTotals()))
			taken, isTaken[current] = append(taken, current), true
		}
	}
	b.removeBatches(taken)
	pending := b.GetPendingIDs()
	for _, current := range taken {
		for _, closed := range slices.Clone(current.carriers) {
			if closed.Members.Intersect(pending).IsEmpty() {
				b.retireBundle(closed)
			}
		}
	}
	return err
}
