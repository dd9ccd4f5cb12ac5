package backlog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/station/spool"
)

// seekBytes is the scrub budget that opening a file costs.
const seekBytes = 256 << 10

// scrubProgress is guarded by Backlog.changeMutex.
type scrubProgress struct {
	startedAt time.Time
	queue     []manifest.FileID // the first member of each batch
}

// Scrub verifies, and thereby repairs, spool files of about budgetBytes. A pass starts at most once in interval. It
// unbundles a batch that is beyond repair, and returns its members.
func (b *Backlog) Scrub(ctx context.Context, budgetBytes int64, interval time.Duration) (damaged custody.IDSet, _ error) {
	for budgetBytes > 0 && ctx.Err() == nil {
		next := b.takeNextScrub(interval)
		if next == nil {
			break
		}
		budgetBytes -= next.PayloadBytes + seekBytes
		if err := b.scrubBatch(next); err != nil && !slices.Contains(b.listBatches(next.getIDs()), next) {
			continue // It has left the backlog, or has been merged.
		} else if isSpoolAtFault(err) {
			return next.getIDs(), b.Unbundle(next.getIDs(), next.Count)
		} else if err != nil {
			return damaged, err
		}
	}
	return damaged, nil
}

func (b *Backlog) takeNextScrub(interval time.Duration) (next *batch) {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	progress := &b.scrub
	if now := b.options.Now(); len(progress.queue) == 0 && len(b.batches) > 0 && now.Sub(progress.startedAt).Abs() >= interval {
		progress.startedAt = now
		// The order is random, so a station that restarts before a pass ends still covers every file.
		for _, index := range rand.Perm(len(b.batches)) {
			progress.queue = append(progress.queue, b.batches[index].First)
		}
	}
	for ; next == nil && len(progress.queue) > 0; progress.queue = progress.queue[1:] {
		next = b.findBatch(progress.queue[0])
	}
	return next
}

func (b *Backlog) scrubBatch(current *batch) error {
	reader, err := b.options.Spools.OpenFile(current.SpoolName)
	if err != nil {
		return err
	}
	defer reader.Close()
	// The leading directory is part of the range.
	for offset, end := int64(0), current.Offset+current.PayloadBytes; offset < end && err == nil; offset += spool.SegmentDataBytes {
		err = reader.ScrubContent(offset, int(min(end-offset, spool.SegmentDataBytes)))
	}
	return err
}
