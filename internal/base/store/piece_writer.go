package store

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/base/store/staging"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
)

// An offerWriter collects the blocks of all pieces of one offer into runs.
type offerWriter struct {
	store    *Store
	cipher   *piece.Cipher
	writeErr atomic.Pointer[error] // of a run, for the next WriteBlock to return

	mutex  sync.Mutex      // Commit flushes the run of a writer that is in use
	run    *blockRun       // being filled, or nil
	stored <-chan struct{} // closed once the flushed runs are stored
	// isSequential reports that the offer began the file, and has brought its first flushedBytes in order.
	isSequential bool
	flushedBytes int64
}

// openRun returns a run that has room for a block at the block's position. It requires mutex.
func (o *offerWriter) openRun(file *stagedFile, p *staging.Piece, stripe int) *blockRun {
	target, offset, _ := file.LocateBlock(p, stripe)
	if run := o.run; run != nil && run.target == target && run.offset+int64(len(run.content)) == offset &&
		len(run.content)+file.BlockSize(stripe) <= cap(run.content) {
		return run
	}
	o.flushRun()
	if p.Index >= file.K || offset != o.flushedBytes {
		o.isSequential = false
	}
	pieceCount := int64(1)
	if o.isSequential {
		pieceCount = int64(file.K - p.Index)
	}
	content := buffer.Acquire(int(min(pieceCount*file.PlainPieceBytes()-file.PlainOffset(stripe), maxRunBytes)))
	o.run = &blockRun{file: file, target: target, offset: offset, content: content[:0], isSequential: o.isSequential}
	o.store.mutex.Lock()
	defer o.store.mutex.Unlock()
	o.store.unflushed[o] = true
	return o.run
}

// flushRun starts to store the open run, if there is one. It requires mutex.
func (o *offerWriter) flushRun() {
	if o.run == nil {
		return
	}
	o.flushedBytes += int64(len(o.run.content))
	o.stored = o.store.startRun(o.run, o.stored, func(err error) { o.writeErr.Store(&err) })
	o.run = nil
	o.store.mutex.Lock()
	defer o.store.mutex.Unlock()
	delete(o.store.unflushed, o)
}

// flushWriters starts to store every block that has been received.
func (s *Store) flushWriters() {
	s.mutex.Lock()
	writers := slices.Collect(maps.Keys(s.unflushed))
	s.mutex.Unlock()
	// Behind a busy disk, each flush waits for the whole queue of runs.
	concurrency.RunEach(maxRunCount, writers, func(o *offerWriter) error {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.flushRun()
		return nil
	})
}

// A pieceWriter authenticates blocks on the caller's goroutine, which has them in its core's cache.
type pieceWriter struct {
	*offerWriter
	file       *stagedFile
	piece      *staging.Piece
	nextStripe int
}

func (w *pieceWriter) WriteBlock(sealed []byte) error {
	if err := w.writeErr.Swap(nil); err != nil {
		return *err
	}
	stripe := w.nextStripe
	if stripe >= w.file.StripeCount() || len(sealed) != w.file.SealedBlockSize(stripe) {
		return fmt.Errorf("receive file %s: %w: unexpected block of %d bytes at stripe %d", w.file.ID, piece.ErrCorrupt, len(sealed), stripe)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	run := w.openRun(w.file, w.piece, stripe)
	content, err := w.cipher.Open(run.content[len(run.content):], w.piece.Index, stripe, sealed)
	if err != nil {
		return fmt.Errorf("receive file %s: %w", w.file.ID, err)
	}
	_, _, sizeBytes := w.file.LocateBlock(w.piece, stripe)
	run.content = run.content[:len(run.content)+sizeBytes]
	run.blocks = append(run.blocks, runBlock{w.piece, stripe, piece.ComputeChecksum(content[:sizeBytes])})
	w.nextStripe++
	return nil
}

// Finish ignores the signature, because every block was authenticated with the file key.
func (w *pieceWriter) Finish([]byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endPiece()
	if isContinued := w.isSequential && w.piece.Index+1 < w.file.K; !isContinued {
		w.flushRun()
	}
	return nil
}

// Abort returns when the prefix can be resumed. The prefix may have replaced a damaged block and so
// completed the file.
func (w *pieceWriter) Abort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endPiece()
	w.flushRun()
	<-w.stored
}

func (w *pieceWriter) endPiece() {
	if w.run == nil {
		w.run = &blockRun{file: w.file, endedPieces: []*staging.Piece{w.piece}}
		w.flushRun()
	} else {
		w.run.endedPieces = append(w.run.endedPieces, w.piece)
	}
}
