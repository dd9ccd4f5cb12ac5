package store

import (
	"iter"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
)

const (
	// maxRunBytes is large enough to amortize a disk request and a thread's wake-up.
	maxRunBytes = 2 << 20
	// One ReadPieces call prepares at most this much while it sends a run.
	maxRunsAhead  = 8
	maxBytesAhead = 3 * maxRunBytes
)

// A blockRun is blocks that follow each other in the order of [manifest.Header.BlockOffset] and are all
// data or all parity. One goroutine reads, encrypts and hashes them.
type blockRun struct {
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

// runReader returns the plaintext of a run as a part of scratch, which is like a result of
// acquireScratch(run.plainBytes). It is safe for concurrent use.
type runReader func(scratch []byte, run *blockRun) ([]byte, error)

// splitRuns groups the blocks of ranges. Those of the first parity piece stay single, because each costs
// the encoding of a stripe.
func splitRuns(header manifest.Header, ranges []piece.Range) iter.Seq[*blockRun] {
	return func(yield func(*blockRun) bool) {
		var run *blockRun
		for i, r := range ranges {
			limitBytes := maxRunBytes
			if header.StripeCount() > 1 && r.Index >= header.K && (i == 0 || ranges[i-1].Index < header.K) {
				limitBytes = 0
			}
			for stripe := r.FirstStripe; stripe < header.StripeCount(); stripe++ {
				offset := header.BlockOffset(r.Index, stripe)
				if run != nil && (offset != run.offset+int64(run.plainBytes) || r.Index == header.K && stripe == 0 ||
					run.plainBytes+header.BlockSize(stripe) > limitBytes) {
					if !yield(run) {
						return
					}
					run = nil
				}
				if run == nil {
					run = &blockRun{offset: offset}
				}
				run.blocks = append(run.blocks, sealedBlock{index: r.Index, stripe: stripe})
				run.plainBytes += header.BlockSize(stripe)
			}
		}
		if run != nil {
			yield(run)
		}
	}
}

// sealBlocks reads the plaintext to the end of one buffer and encrypts it towards the start. Each block
// thus overwrites the plaintext of its predecessor, which is still in the core's cache.
func (run *blockRun) sealBlocks(header manifest.Header, readRun runReader, cipher *piece.Cipher) {
	leadBytes := buffer.AlignUp(header.BlockSize(0) + len(run.blocks)*manifest.SealOverheadBytes)
	run.memory = acquireScratch(leadBytes + run.plainBytes)
	var plaintext []byte
	if plaintext, run.err = readRun(run.memory[leadBytes:], run); run.err != nil {
		return
	}
	free := run.memory
	for i := range run.blocks {
		b := &run.blocks[i]
		b.sealed = cipher.Seal(free[:0], b.index, b.stripe, plaintext[:header.BlockSize(b.stripe)])
		b.hash = piece.HashBlock(b.sealed)
		plaintext, free = plaintext[header.BlockSize(b.stripe):], free[len(b.sealed):]
	}
}

// sealRanges iterates over the blocks of ranges in order, while later ones are prepared on other
// cores. A block is valid until the iteration continues. One that comes with an error has no content.
func sealRanges(header manifest.Header, ranges []piece.Range, readRun runReader, cipher *piece.Cipher) iter.Seq2[sealedBlock, error] {
	return func(yield func(sealedBlock, error) bool) {
		var queue []*blockRun
		// A request that still waits for its turn on the link holds less memory.
		queuedBytes, limitBytes, isStopped := 0, maxRunBytes, false
		yieldOldestRun := func() {
			run := queue[0]
			run.sealing.Wait()
			for _, b := range run.blocks {
				isStopped = isStopped || !yield(b, run.err)
			}
			buffer.Release(run.memory)
			queue, queuedBytes, limitBytes = slices.Delete(queue, 0, 1), queuedBytes-run.plainBytes, maxBytesAhead
		}
		for run := range splitRuns(header, ranges) {
			run.sealing.Go(func() { run.sealBlocks(header, readRun, cipher) })
			queue, queuedBytes = append(queue, run), queuedBytes+run.plainBytes
			for len(queue) > maxRunsAhead || queuedBytes > limitBytes {
				yieldOldestRun()
			}
			if isStopped {
				break
			}
		}
		for len(queue) > 0 {
			yieldOldestRun()
		}
	}
}
