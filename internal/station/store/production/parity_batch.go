package production

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"courier/internal/format/piece"
)

// A parityBatch produces the parity of consecutive ranges of a request. Its filler computes the pieces at the speed of the
// disk, so that a slow link holds none of the memory of a pass. It is not safe for concurrent use.
type parityBatch struct {
	source *sourceReader
	set    *paritySet
	// pieces has one element for each remaining range. It is empty if there was no room for the first.
	pieces []*parityPiece

	filler         sync.WaitGroup
	stopFiller     context.CancelFunc
	hasFillerEnded bool // guarded by parityCache.mutex
}

// startParityBatch starts with the parity range ranges[0], and takes as many of the next as the cache has room for.
func (r *sourceReader) startParityBatch(ctx context.Context, ranges []piece.Range) *parityBatch {
	var indexes []uint8
	for _, parityRange := range ranges {
		if parityRange.Index < r.K {
			break
		}
		indexes = append(indexes, parityRange.Index)
	}
	cache, b := &r.producer.cache, &parityBatch{source: r}
	b.set, b.pieces = cache.acquirePieces(r.Header, indexes, r.producer.options.MeasureCacheRoom())
	ctx, b.stopFiller = context.WithCancel(ctx)
	pieces, ranges := b.pieces, slices.Clone(ranges)
	if len(pieces) > 0 {
		cache.markStarted(pieces[0])
	}
	b.set.fillerCount.Add(1)
	b.filler.Go(func() {
		defer b.set.fillerCount.Add(-1)
		var err error // After an error, readBlocks computes its block directly, which reports it.
		for i := 0; i < len(pieces) && err == nil; i++ {
			for isDone := false; !isDone && err == nil; {
				isDone, err = r.fillStripes(ctx, b.set, pieces[i:], ranges[i].FirstStripe, maxPassStripeCount)
			}
		}
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		b.hasFillerEnded = true
		cache.changed.Broadcast()
	})
	return b
}

// waitForBlocks returns how many blocks of the current piece from stripe on are stored. That is 0 only if the first never
// will be.
func (b *parityBatch) waitForBlocks(stripe, maxCount int) int {
	if len(b.pieces) == 0 {
		return 0
	}
	cache, p := &b.source.producer.cache, b.pieces[0]
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for !p.isFilled[stripe] && !p.hasFailed && !b.hasFillerEnded {
		cache.changed.Wait()
	}
	return countLeading(p.isFilled[stripe:min(stripe+maxCount, len(p.isFilled))], true)
}

// readBlocks fills destination with the blocks of the current piece, whose index is index, from firstStripe on. isStored
// reports that waitForBlocks has counted them. It computes those that are missing or damaged.
func (b *parityBatch) readBlocks(ctx context.Context, destination []byte, index uint8, firstStripe, blockCount int, isStored bool) error {
	r := b.source
	if isStored && b.pieces[0].path != "" {
		isStored = b.readFile(ctx, destination, r.PlainOffset(firstStripe)) == nil
	}
	for stripe := firstStripe; stripe < firstStripe+blockCount; stripe++ {
		block := destination[r.PlainOffset(stripe)-r.PlainOffset(firstStripe):][:r.BlockSize(stripe)]
		if isStored && b.pieces[0].path == "" {
			copy(block, b.pieces[0].blocks[stripe])
		}
		if isStored && piece.ComputeChecksum(block) == b.pieces[0].checksums[stripe] {
			continue
		}
		if err := r.computeBlock(ctx, block, index, stripe); err != nil {
			return err
		}
	}
	return nil
}

func (b *parityBatch) readFile(ctx context.Context, destination []byte, offset int64) error {
	producer, p := b.source.producer, b.pieces[0]
	file, err := producer.options.FS.OpenFile(p.path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	if p.isPrefilled {
		err = producer.disk.runRead(ctx, len(destination), func() error {
			_, err := file.ReadBulkAt(destination, offset)
			return err
		})
	} else {
		_, err = file.ReadAt(destination, offset)
	}
	return errors.Join(err, file.Close())
}

// finishPiece moves to the next range, and reports whether the batch has it.
func (b *parityBatch) finishPiece() (hasNext bool) {
	if len(b.pieces) <= 1 {
		return false
	}
	b.source.producer.cache.releasePieces(b.set, b.pieces[0])
	b.pieces = b.pieces[1:]
	b.source.producer.cache.markStarted(b.pieces[0])
	return true
}

// close accepts a nil batch.
func (b *parityBatch) close() {
	if b != nil {
		b.stopFiller()
		b.filler.Wait()
		b.source.producer.cache.releasePieces(b.set, b.pieces...)
	}
}
