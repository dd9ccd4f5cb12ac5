package backlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
	"courier/internal/storage/history"
)

// settleBatchCount is the number of batches that are settled between two syncs of the history, and under one lock.
const settleBatchCount = 64

// Settlement is what the ledger says about the station's IDs.
type Settlement struct {
	// Settled has the IDs with an ack or an expiry, and Delivered those with an ack.
	Settled, Delivered custody.IDSet
}

// Settle moves the settled members to the history, and removes the settled bundles. It works on a full disk, and its cost
// follows the members that it settles. It returns those among them that have expired.
func (b *Backlog) Settle(settlement Settlement) (expired custody.IDSet, err error) {
	ids := b.GetPendingIDs().Intersect(settlement.Settled)
	for batches := range slices.Chunk(b.listBatches(ids), settleBatchCount) {
		if err := b.settleMembers(collectIDs(batches).Intersect(ids), settlement.Delivered); err != nil {
			return custody.IDSet{}, err
		}
		if len(batches) == settleBatchCount { // The history holds its new entries in memory. It reports an error again later.
			_, _ = b.options.History.Sync(), b.options.History.Maintain()
		}
	}
	expired = ids.Subtract(settlement.Delivered)

	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	for _, closed := range b.listClosed() {
		if !settlement.Settled.Contains(closed.ID) {
			if !ids.IsEmpty() && (!closed.Members.Intersect(expired).IsEmpty() || closed.Members.Intersect(b.GetPendingIDs()).IsEmpty()) {
				b.retireBundle(closed)
			}
			continue
		}
		b.retireBundle(closed)
		// A member that the base cannot decode would fail in every bundle, and alone it delays nothing else.
		if settlement.Delivered.Contains(manifest.MarkUnusable(closed.ID)) {
			if unbundleErr := b.unbundleBatches(b.listBatches(closed.Members.Intersect(b.GetWaitingIDs()))); unbundleErr != nil {
				err = errors.Join(err, unbundleErr)
				continue
			}
		}
		err = errors.Join(err, b.removeBundle(closed))
	}
	return expired, err
}

// settleMembers lists the batches of ids under the lock, because they may have been merged or unbundled meanwhile.
func (b *Backlog) settleMembers(ids, delivered custody.IDSet) error {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	settledAt := fleet.ConvertTime(b.options.Now())
	for _, current := range b.listBatches(ids) {
		settled := current.getIDs().Intersect(ids).Intersect(b.GetPendingIDs())
		if settled.IsEmpty() {
			continue
		}
		entries, err := b.listEntries(run{current, 0, current.Count})
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(member directory.Entry) bool { return !settled.Contains(member.ID) })
		// A file enters the history before it leaves the backlog, so a retried send always finds it.
		for index := range entries {
			entry := history.NewEntry(entries[index].Header, entries[index].Secret)
			entry.Origin = entries[index].Origin
			if entry.SettledAt, entry.Outcome = settledAt, history.Expired; delivered.Contains(entry.ID) {
				entry.Outcome = history.Delivered
			}
			if err := b.options.History.Append(entry); err != nil {
				return fmt.Errorf("record settled file %s: %w", entry.ID, err)
			}
		}
		b.mutex.Lock()
		before := current.getTotals()
		for index := range entries {
			current.subtractPending(&entries[index])
		}
		if b.removePending(settled); current.pending.FileCount == 0 {
			b.kept = b.kept.Union(current.getIDs())
		}
		change := current.getTotals().subtract(before)
		b.mutex.Unlock()
		b.options.Store.AddTotals(change)
	}
	return nil
}

func (b *batch) subtractPending(member *directory.Entry) {
	b.pending.FileCount--
	b.pending.SizeBytes -= member.SizeBytes
	b.pending.SavedBytes -= versions.CountSavedBytes(member)
}

// GetKeptIDs returns the members of the batches that have no pending one.
func (b *Backlog) GetKeptIDs() custody.IDSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.kept
}

// RemoveReleased deletes the spool files whose members are all settled and among released, unless an offered bundle needs them.
func (b *Backlog) RemoveReleased(released custody.IDSet) error {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	released = released.Intersect(b.GetKeptIDs())
	_, err := b.removeSpools(slices.DeleteFunc(b.listBatches(released), func(kept *batch) bool {
		return len(kept.carriers) > 0 || !released.ContainsRange(kept.First, kept.Count)
	}))
	return err
}

// removeSpools returns the batches that it has removed. It requires b.changeMutex.
func (b *Backlog) removeSpools(batches []*batch) (removed []*batch, err error) {
	if len(batches) == 0 {
		return nil, nil
	}
	// The history or the table must be durable, or a crash would leave no record of the IDs. If neither can be written,
	// the disk is full, and the files go as far as the table's last sync has covered them.
	isRecorded := b.options.History.Sync() == nil || b.syncTable() == nil
	for _, current := range batches {
		if !isRecorded && current.Number > b.syncedNumber {
			continue
		}
		if removeErr := b.options.Spools.RemoveFile(current.SpoolName); removeErr != nil {
			err = fmt.Errorf("free the space of settled files: %w", removeErr)
			continue
		}
		removed = append(removed, current)
		b.options.Store.AddTotals(Totals{}.subtract(current.getTotals()))
	}
	b.removeBatches(removed)
	return removed, err
}

// Drop is the result of [Backlog.DropCopies].
type Drop struct {
	Files        custody.IDSet
	PayloadBytes int64
	BatchCount   int
}

// DropCopies deletes the oldest batches of kept copies until they have missingBytes. It skips those that were accepted after
// until, and those with a member for which isRequested is true.
func (b *Backlog) DropCopies(missingBytes int64, until fleet.Time, isRequested func(manifest.FileID) bool) (drop Drop, err error) {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	batches := b.listBatches(b.GetKeptIDs())
	slices.SortFunc(batches, func(x, y *batch) int {
		return cmp.Or(cmp.Compare(x.Accepted.Start, y.Accepted.Start), cmp.Compare(x.Number, y.Number))
	})
	var selected []*batch
	for _, kept := range batches {
		if missingBytes <= 0 || kept.Accepted.Start > until {
			break
		}
		if len(kept.carriers) == 0 && !slices.ContainsFunc(slices.Collect(kept.getIDs().All()), isRequested) {
			selected, missingBytes = append(selected, kept), missingBytes-kept.PayloadBytes
		}
	}
	selected, err = b.removeSpools(selected)
	for _, dropped := range selected {
		drop.PayloadBytes += dropped.PayloadBytes
	}
	drop.Files, drop.BatchCount = collectIDs(selected), len(selected)
	return drop, err
}
