package backlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/station/spool"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
	"courier/internal/storage/buffer"
)

// Files that arrive one at a time make one batch each, which costs 12 KiB of disk and about 250 bytes of memory. A long
// backlog therefore merges such batches while their members wait. The new spool file is durable before the old ones go, and
// a start that finds both lets the members travel alone from the newer one.

const (
	// A batch with fewer members and bytes than these is sparse.
	maxSparseCount = 32
	maxSparseBytes = 512 << 10
	// Adjacent sparse batches merge once they have mergedBytes.
	mergedBytes = 2 << 20
	// mergeRetryInterval follows a failure, which is usually a full disk.
	mergeRetryInterval = time.Minute
)

// MergeBatches merges some sparse batches that have mergedCount members or mergedBytes, if the backlog has at least
// minBatchCount batches. It reports whether it has.
func (b *Backlog) MergeBatches(minBatchCount, mergedCount int) (hasMerged bool) {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	now := b.options.Now()
	if now.Sub(b.mergeFailedAt).Abs() < mergeRetryInterval {
		return false
	}
	batches := b.listMergeable(minBatchCount, mergedCount)
	if len(batches) == 0 {
		return false
	}
	if err := b.mergeBatches(batches); err != nil {
		b.options.Logger.Warn("cannot merge small spool files", "error", err)
		b.mergeFailedAt = now
		return false
	}
	return true
}

// listMergeable returns the first sparse batches that are enough for a merge. No bundle has a member of theirs, because it
// names its spool files. It requires b.changeMutex.
func (b *Backlog) listMergeable(minBatchCount, mergedCount int) (batches []*batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) < minBatchCount {
		return nil
	}
	var retired custody.IDSetBuilder
	for _, closed := range b.bundles {
		if !closed.isOffered {
			retired.AddSet(closed.Members)
		}
	}
	excluded := retired.Build()
	for _, waiting := range b.waiting {
		var count int
		var sizeBytes int64
		for r := range b.iterateRuns(waiting.Subtract(excluded)) {
			if last := len(batches) - 1; count > 0 && r.First != batches[last].GetID(batches[last].Count) {
				count = 0
			}
			if count == 0 {
				batches, sizeBytes = nil, 0
			}
			if r.count < r.Count || r.Count >= maxSparseCount || r.PayloadBytes >= maxSparseBytes {
				continue // The next batch is not adjacent.
			}
			batches, count, sizeBytes = append(batches, r.batch), count+r.Count, sizeBytes+r.PayloadBytes
			if count >= mergedCount || sizeBytes >= mergedBytes {
				return batches
			}
		}
	}
	return nil
}

// mergeBatches requires b.changeMutex.
func (b *Backlog) mergeBatches(batches []*batch) error {
	var merged []directory.Entry
	var payloads []byte
	for _, old := range batches {
		entries, err := b.listEntries(run{old, 0, old.Count})
		if err != nil || len(entries) != old.Count {
			return errors.Join(fmt.Errorf("read the rows of %s", old.SpoolName), err)
		}
		scratch := buffer.Acquire(int(old.PayloadBytes) + spool.ReadSlackBytes)
		data, err := b.readFile(old.SpoolName, scratch, old.Offset, int(old.PayloadBytes))
		payloads = append(payloads, data...)
		if buffer.Release(scratch); isSpoolAtFault(err) { // The store can tell which of its files are intact.
			return errors.Join(err, b.unbundleBatches([]*batch{old}))
		} else if err != nil {
			return err
		}
		merged = append(merged, entries...)
	}
	name, _, err := directory.WriteBatch(b.options.Spools, SpoolSuffix, merged, payloads)
	if err != nil {
		return err
	}
	summary, _ := versions.SummarizeBatch(name, merged)
	summary.Number = batches[0].Number
	if err := b.replaceBatches(batches, newBatch(summary), merged); err != nil {
		return errors.Join(err, b.options.Spools.RemoveFile(name))
	}
	for _, old := range batches {
		err = errors.Join(err, b.options.Spools.RemoveFile(old.SpoolName))
	}
	return err
}

// replaceBatches changes the table and the memory in one step. The next use of a damaged table rebuilds it.
func (b *Backlog) replaceBatches(batches []*batch, merged *batch, entries []directory.Entry) error {
	b.tableMutex.Lock()
	defer b.tableMutex.Unlock()
	summaries := make([]*versions.Batch, len(batches))
	for index, old := range batches {
		summaries[index] = &old.Batch
	}
	if b.table == nil {
		return errors.New("the version table is closed")
	} else if err := b.table.InsertBatch(&merged.Batch, entries, summaries...); err != nil {
		return err
	}
	for _, old := range batches {
		old.mergedInto = merged
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first := b.findIndex(merged.First)
	b.batches = slices.Replace(b.batches, first, first+len(batches), merged)
	return nil
}

// locateRows returns where the table has the rows of r, whose batch may have been merged since it was listed. It requires
// b.tableMutex.
func (r run) locateRows() run {
	for r.mergedInto != nil {
		r = run{r.mergedInto, r.firstIndex + int(r.First.Sequence-r.mergedInto.First.Sequence), r.count}
	}
	return r
}
