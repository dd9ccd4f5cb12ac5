package production

import (
	"iter"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
)

const (
	// maxSpanBytes is large enough to amortize a disk request and a thread's wake-up.
	maxSpanBytes = 2 << 20
	// One ReadPieces call prepares at most this much while it sends a span.
	maxSpansAhead = 8
	maxBytesAhead = 3 * maxSpanBytes
)

// A blockSpan is blocks that follow each other in the order of [manifest.Header.BlockOffset] and are all
// data or all parity. One goroutine reads, encrypts and hashes them.
type blockSpan struct {
	blocks     []sealedBlock
	offset     int64
	plainBytes int

	sealing sync.WaitGroup // ends once err or the contents of blocks are set
	memory  []byte
	err     error
}

type sealedBlock struct {
	index  uint8
	stripe int
	sealed []byte
	hash   [32]byte
}

// spanReader returns the plaintext of a span as a part of scratch, which is like a result of
// acquireScratch(span.plainBytes). It is safe for concurrent use.
type spanReader func(scratch []byte, span *blockSpan) ([]byte, error)

// splitSpans groups the blocks of ranges. Those of the first parity piece stay single, because each costs
// the encoding of a stripe.
func splitSpans(header manifest.Header, ranges []piece.Range) iter.Seq[*blockSpan] {
	return func(yield func(*blockSpan) bool) {
		var span *blockSpan
		for i, r := range ranges {
			limitBytes := maxSpanBytes
			if header.StripeCount() > 1 && r.Index >= header.K && (i == 0 || ranges[i-1].Index < header.K) {
				limitBytes = 0
			}
			for stripe := r.FirstStripe; stripe < header.StripeCount(); stripe++ {
				offset := header.BlockOffset(r.Index, stripe)
				if span != nil && (offset != span.offset+int64(span.plainBytes) || r.Index == header.K && stripe == 0 ||
					span.plainBytes+header.BlockSize(stripe) > limitBytes) {
					if !yield(span) {
						return
					}
					span = nil
				}
				if span == nil {
					span = &blockSpan{offset: offset}
				}
				span.blocks = append(span.blocks, sealedBlock{index: r.Index, stripe: stripe})
				span.plainBytes += header.BlockSize(stripe)
			}
		}
		if span != nil {
			yield(span)
		}
	}
}

// sealBlocks reads the plaintext to the end of one buffer and encrypts it towards the start. Each block
// thus overwrites the plaintext of its predecessor, which is still in the core's cache.
func (span *blockSpan) sealBlocks(header manifest.Header, readSpan spanReader, cipher *piece.Cipher) {
	leadBytes := buffer.AlignUp(header.BlockSize(0) + len(span.blocks)*manifest.SealOverheadBytes)
	span.memory = acquireScratch(leadBytes + span.plainBytes)
	var plaintext []byte
	if plaintext, span.err = readSpan(span.memory[leadBytes:], span); span.err != nil {
		return
	}
	free := span.memory
	for i := range span.blocks {
		b := &span.blocks[i]
		b.sealed = cipher.Seal(free[:0], b.index, b.stripe, plaintext[:header.BlockSize(b.stripe)])
		b.hash = piece.HashBlock(b.sealed)
		plaintext, free = plaintext[header.BlockSize(b.stripe):], free[len(b.sealed):]
	}
}

// sealRanges iterates over the blocks of ranges in order, while later ones are prepared on other
// cores. A block is valid until the iteration continues. One that comes with an error has no content.
func sealRanges(header manifest.Header, ranges []piece.Range, readSpan spanReader, cipher *piece.Cipher) iter.Seq2[sealedBlock, error] {
	return func(yield func(sealedBlock, error) bool) {
		var queue []*blockSpan
		// A request that still waits for its turn on the link holds less memory.
		queuedBytes, limitBytes, isStopped := 0, maxSpanBytes, false
		yieldOldestSpan := func() {
			span := queue[0]
			span.sealing.Wait()
			for _, b := range span.blocks {
				isStopped = isStopped || !yield(b, span.err)
			}
			buffer.Release(span.memory)
			queue, queuedBytes, limitBytes = slices.Delete(queue, 0, 1), queuedBytes-span.plainBytes, maxBytesAhead
		}
		for span := range splitSpans(header, ranges) {
			span.sealing.Go(func() { span.sealBlocks(header, readSpan, cipher) })
			queue, queuedBytes = append(queue, span), queuedBytes+span.plainBytes
			for len(queue) > maxSpansAhead || queuedBytes > limitBytes {
				yieldOldestSpan()
			}
			if isStopped {
				break
			}
		}
		for len(queue) > 0 {
			yieldOldestSpan()
		}
	}
}
