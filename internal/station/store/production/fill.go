package production

import (
	"cmp"
	"context"
	"os"
	"slices"

	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// fillStripes runs one pass over the first missing stripes of own[0] from firstStripe on, at most maxStripeCount. The pass
// also fills the rest of own, and other pieces of the set. isDone reports that own[0] needs no further pass.
func (r *sourceReader) fillStripes(ctx context.Context, set *paritySet, own []*parityPiece, firstStripe, maxStripeCount int) (isDone bool, err error) {
	select {
	case set.passSlot <- struct{}{}:
		defer set.passSlot.Release()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	cache := &r.producer.cache
	firstStripe, missingCount := cache.findMissingStripes(own[0], firstStripe)
	if missingCount == 0 {
		return true, nil
	}
	if set.fillerCount.Load() > 1 { // The others may need other stripes.
		maxStripeCount = min(maxStripeCount, maxWindowStripeCount)
	}
	stripeCount, release, err := r.producer.passes.reservePass(ctx, r.Header, min(missingCount, maxStripeCount))
	if err != nil {
		return false, err
	}
	defer release()
	pieces := cache.acquirePassPieces(set, own, firstStripe)
	defer cache.releasePieces(set, pieces...)
	outputs := cache.openOutputs(pieces)
	defer cache.closeOutputs(outputs, r.PlainOffset(firstStripe), r.PlainOffset(firstStripe+stripeCount))
	// The oldest contact has the next turn and is the first to be cut, so its pass goes on while others wait.
	passContext, stopPass := context.WithCancel(context.WithoutCancel(ctx))
	defer stopPass()
	stopIfAbandoned := func() {
		if ctx.Err() != nil && set.fillerCount.Load() <= 1 {
			stopPass()
		}
	}
	defer context.AfterFunc(ctx, stopIfAbandoned)()
	err = r.runPass(passContext, firstStripe, firstStripe+stripeCount, func(stripe int, dataBlocks [][]byte) error {
		stopIfAbandoned()
		for batch := range slices.Chunk(cache.selectMissing(outputs, stripe), maxRowCount) {
			if err := r.storeRows(batch, stripe, dataBlocks); err != nil {
				return err
			}
		}
		return nil
	})
	return false, cmp.Or(err, ctx.Err())
}

// A pieceOutput is a piece during a pass.
type pieceOutput struct {
	*parityPiece
	file vfs.File // nil if the piece is in memory
}

// storeRows computes one block of each of outputs, which are in the order of their indexes.
func (r *sourceReader) storeRows(outputs []pieceOutput, stripe int, dataBlocks [][]byte) error {
	var indexes piece.IndexSet
	rows := make([][]byte, len(outputs))
	for i, output := range outputs {
		indexes.Add(output.index)
		rows[i] = buffer.Acquire(r.BlockSize(stripe))
	}
	if err := r.producer.passes.encoders.computeRows(dataBlocks, indexes, rows); err != nil {
		return err
	}
	writeErrors := make([]error, len(outputs))
	for i, output := range outputs {
		output.checksums[stripe] = piece.ComputeChecksum(rows[i])
		if output.file == nil {
			output.blocks[stripe] = rows[i]
			continue
		}
		// The page cache joins the blocks of each piece into long writes.
		_, writeErrors[i] = output.file.WriteAt(rows[i], r.PlainOffset(stripe))
		buffer.Release(rows[i])
	}

	cache := &r.producer.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for i, output := range outputs {
		output.isFilled[stripe], output.hasFailed = writeErrors[i] == nil, output.hasFailed || writeErrors[i] != nil
	}
	cache.changed.Broadcast()
	return nil
}

// findMissingStripes returns the first run of stripes from firstStripe on that a pass should add to p.
func (c *parityCache) findMissingStripes(p *parityPiece, firstStripe int) (missingStripe, stripeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missingStripe = firstStripe + countLeading(p.isFilled[firstStripe:], true)
	if p.hasFailed {
		return missingStripe, 0
	}
	return missingStripe, countLeading(p.isFilled[missingStripe:], false)
}

func countLeading(flags []bool, value bool) int {
	if index := slices.Index(flags, !value); index >= 0 {
		return index
	}
	return len(flags)
}

func (c *parityCache) selectMissing(outputs []pieceOutput, stripe int) []pieceOutput {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(outputs), func(output pieceOutput) bool { return output.isFilled[stripe] || output.hasFailed })
}

func (c *parityCache) openOutputs(pieces []*parityPiece) (outputs []pieceOutput) {
	for _, p := range pieces {
		output := pieceOutput{parityPiece: p}
		var err error
		if p.path != "" {
			output.file, err = c.fileSystem.OpenFile(p.path, os.O_WRONLY|os.O_CREATE, 0o600)
		}
		if err == nil {
			outputs = append(outputs, output)
			continue
		}
		c.logError(err)
		c.mutex.Lock()
		p.hasFailed = true
		c.changed.Broadcast()
		c.mutex.Unlock()
	}
	return outputs
}

// closeOutputs follows a pass that has written from startOffset to endOffset.
func (c *parityCache) closeOutputs(outputs []pieceOutput, startOffset, endOffset int64) {
	for _, output := range outputs {
		if output.isPrefilled {
			c.logError(output.file.StartWriteback(startOffset, endOffset-startOffset))
		}
		if output.file != nil {
			c.logError(output.file.Close())
		}
	}
}
