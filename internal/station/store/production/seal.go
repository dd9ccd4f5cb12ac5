package production

import (
	"context"
	"iter"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
)

// A blockSpan is blocks that are read together. One goroutine encrypts and hashes them.
type blockSpan struct {
	blocks     []sealedBlock
	plainBytes int
	// plaintext is a part of memory, after enough room for one block and the overhead of all.
	plaintext, memory []byte
	err               error
	sealing           sync.WaitGroup
}

type sealedBlock struct {
	index  uint8
	stripe int
	sealed []byte
	hash   [32]byte
}

// acquireMemory returns scratch for readBytes, before which memory has room for the sealed blocks to start, and for carryBytes.
func (span *blockSpan) acquireMemory(header manifest.Header, carryBytes, readBytes int) (scratch []byte) {
	leadBytes := buffer.AlignUp(header.BlockSize(0) + len(span.blocks)*manifest.SealOverheadBytes + carryBytes)
	span.memory = acquireScratch(leadBytes + readBytes)
	return span.memory[leadBytes:]
}

// sealBlocks encrypts towards the start of the memory. Each block thus overwrites the plaintext of its predecessor, which
// is still in the core's cache.
func (span *blockSpan) sealBlocks(header manifest.Header, cipher *piece.Cipher) {
	plaintext, free := span.plaintext, span.memory
	for i := range span.blocks {
		b := &span.blocks[i]
		b.sealed = cipher.Seal(free[:0], b.index, b.stripe, plaintext[:header.BlockSize(b.stripe)])
		b.hash = piece.HashBlock(b.sealed)
		plaintext, free = plaintext[header.BlockSize(b.stripe):], free[len(b.sealed):]
	}
}

// A spanReader reads the plaintext of a request in order. It is not safe for concurrent use.
type spanReader struct {
	*sourceReader
	ranges []piece.Range // what no span has yet
	// carry is the start of the next data block. Reads end where the payload prefers, which is rarely between blocks.
	carry []byte
	turn  diskTurn
	batch *parityBatch // nil unless ranges starts with parity
}

// takeBlock moves the next block to span.
func (r *spanReader) takeBlock(span *blockSpan) {
	next := &r.ranges[0]
	span.blocks = append(span.blocks, sealedBlock{index: next.Index, stripe: next.FirstStripe})
	span.plainBytes += r.BlockSize(next.FirstStripe)
	if next.FirstStripe++; next.FirstStripe == r.StripeCount() {
		r.ranges = r.ranges[1:]
	}
}

// readDataSpan reads at most maxBytes of adjacent data blocks.
func (r *spanReader) readDataSpan(ctx context.Context, span *blockSpan, maxBytes int) error {
	first, adjacentCount := r.ranges[0], 1
	for int(first.Index)+adjacentCount < int(r.K) && adjacentCount < len(r.ranges) &&
		r.ranges[adjacentCount] == (piece.Range{Index: first.Index + uint8(adjacentCount)}) {
		adjacentCount++
	}
	offset, laterCount := r.BlockOffset(first.Index, first.FirstStripe)+int64(len(r.carry)), len(r.ranges)-adjacentCount
	maxBytes = int(min(int64(maxBytes), r.BlockOffset(first.Index+uint8(adjacentCount), 0)-offset))
	readBytes := r.chooseRunBytes(offset, r.BlockSize(first.FirstStripe)-len(r.carry), maxBytes)
	for len(r.ranges) > laterCount && span.plainBytes+r.BlockSize(r.ranges[0].FirstStripe) <= len(r.carry)+readBytes {
		r.takeBlock(span)
	}
	scratch := span.acquireMemory(r.Header, len(r.carry), readBytes)
	return r.turn.runRead(ctx, readBytes, func() error {
		data, err := r.readPadded(scratch, offset, readBytes)
		if err != nil {
			return err
		}
		dataStart := cap(span.memory) - cap(data)
		joined := span.memory[dataStart-len(r.carry) : dataStart+readBytes]
		copy(joined, r.carry)
		span.plaintext, r.carry = joined[:span.plainBytes], append(r.carry[:0], joined[span.plainBytes:]...)
		return nil
	})
}

// readParitySpan reads at most maxBytes of one parity piece. It waits only for the first block.
func (r *spanReader) readParitySpan(ctx context.Context, span *blockSpan, maxBytes int) error {
	r.turn.end()
	if r.batch == nil {
		r.batch = r.startParityBatch(ctx, r.ranges)
	}
	first, rangeCount := r.ranges[0], len(r.ranges)
	storedCount := r.batch.waitForBlocks(first.FirstStripe, max(maxBytes/int(r.BlockBytes), 1))
	for range max(storedCount, 1) {
		r.takeBlock(span)
	}
	span.plaintext = span.acquireMemory(r.Header, 0, span.plainBytes)
	err := r.batch.readBlocks(ctx, span.plaintext, first.Index, first.FirstStripe, len(span.blocks), storedCount > 0)
	if len(r.ranges) < rangeCount && !r.batch.finishPiece() {
		r.batch.close()
		r.batch = nil
	}
	return err
}

// readSpans sends the spans of the request while they are being sealed, up to the first one with an error. spans has room
// for all that account allows.
func (r *spanReader) readSpans(ctx context.Context, spans chan<- *blockSpan, account *spanAccount, cipher *piece.Cipher) {
	defer close(spans)
	defer func() { r.batch.close() }()
	defer r.turn.end()
	for len(r.ranges) > 0 {
		span, maxBytes := &blockSpan{}, account.reserveSpan(r.Header, r.turn.end)
		switch {
		case ctx.Err() != nil:
			r.takeBlock(span)
			span.err = ctx.Err()
		case r.ranges[0].Index < r.K:
			span.err = r.readDataSpan(ctx, span, maxBytes)
		default:
			span.err = r.readParitySpan(ctx, span, maxBytes)
		}
		account.resizeSpan(maxBytes, span.plainBytes)
		if span.err != nil {
			spans <- span
			return
		}
		span.sealing.Go(func() { span.sealBlocks(r.Header, cipher) })
		spans <- span
	}
}

// sealRanges iterates over the blocks of ranges in order, while later ones are read and sealed on other cores. A block is
// valid until the iteration continues. One that comes with an error has no content.
func (r *sourceReader) sealRanges(ctx context.Context, ranges []piece.Range, cipher *piece.Cipher) iter.Seq2[sealedBlock, error] {
	return func(yield func(sealedBlock, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		account, spans := r.producer.spans.openAccount(), make(chan *blockSpan, maxRequestSpanCount)
		defer account.close()
		reader := &spanReader{sourceReader: r, ranges: slices.Clone(ranges), turn: diskTurn{queue: &r.producer.disk}}
		go reader.readSpans(ctx, spans, account, cipher)
		isStopped := false
		for span := range spans {
			span.sealing.Wait()
			for i, b := range span.blocks {
				if isStopped = isStopped || !yield(b, span.err); isStopped {
					stop()
				} else if i == 0 {
					account.startSending()
				}
			}
			buffer.Release(span.memory)
			account.releaseSpan(span.plainBytes)
		}
	}
}
