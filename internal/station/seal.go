package station

import (
	"iter"
	"sync"

	"courier/internal/buffer"
	"courier/internal/manifest"
	"courier/internal/piece"
)

const (
	// maxRunBytes is large enough to amortize a disk request and a thread's wake-up.
	maxRunBytes = 2 << 20
	// maxRunsAhead limits the runs that one ReadPieces call prepares while it sends another.
	maxRunsAhead = 3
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

// splitRuns groups the blocks of ranges. A parity block can cost the read of a stripe, so runs of them
// start short and the link gets its first block early.
func splitRuns(header manifest.Header, ranges []piece.Range) iter.Seq[*blockRun] {
	return func(yield func(*blockRun) bool) {
		var run *blockRun
		earlierBytes := 0
		for _, r := range ranges {
			for stripe := r.FirstStripe; stripe < header.StripeCount(); stripe++ {
				offset, limitBytes := header.BlockOffset(r.Index, stripe), maxRunBytes
				if r.Index >= header.K && header.StripeCount() > 1 {
					limitBytes = earlierBytes
				}
				if run != nil && (offset != run.offset+int64(run.plainBytes) || r.Index == header.K && stripe == 0 ||
					run.plainBytes+header.BlockSize(stripe) > limitBytes) {
					if !yield(run) {
						return
					}
					run, earlierBytes = nil, min(earlierBytes+run.plainBytes, maxRunBytes)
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
		isStopped := false
		drainQueue := func(maxLength int) {
			for ; len(queue) > maxLength; queue = queue[1:] {
				queue[0].sealing.Wait()
				for _, b := range queue[0].blocks {
					isStopped = isStopped || !yield(b, queue[0].err)
				}
				buffer.Release(queue[0].memory)
			}
		}
		runCount := 0
		for run := range splitRuns(header, ranges) {
			run.sealing.Go(func() { run.sealBlocks(header, readRun, cipher) })
			queue = append(queue, run)
			// A request that waits for its turn on the link holds only two runs.
			if drainQueue(min(max(runCount, 1), maxRunsAhead)); isStopped {
				break
			}
			runCount++
		}
		drainQueue(0)
	}
}
