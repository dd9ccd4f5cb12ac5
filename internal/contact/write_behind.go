package contact

import (
	"sync"
	"sync/atomic"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
)

const (
	// A range is written on a second goroutine if it has minWriteBehindBytes and the node has minWriteBehindCores. With
	// less, the wake-ups cost more than the overlap gains. See journal/long-runs.md.
	minWriteBehindBytes = 1 << 20
	minWriteBehindCores = 3
	maxWriteBehindCount = 4
)

// A writeBehind lets a store copy one block while later ones are hashed, and the reading goroutine receives the next. It
// reports an error of WriteBlock at a later call.
type writeBehind struct {
	store   piece.Writer
	hashing piece.HashingWriter // store, or nil
	// retainBytes is [inbound.retainBytes].
	retainBytes func([]byte) []byte
	blocks      chan *queuedBlock
	worker      sync.WaitGroup
	err         atomic.Pointer[error]
}

type queuedBlock struct {
	sealed []byte
	hash   [32]byte
	hasher sync.WaitGroup
}

// addWriteBehind returns the writer to use for the range r of store.
func addWriteBehind(store piece.Writer, header manifest.Header, r piece.Range, retainBytes func([]byte) []byte) piece.Writer {
	if countRangeBytes(header, []piece.Range{r}) < minWriteBehindBytes || concurrency.CountCores() < minWriteBehindCores {
		return store
	}
	return startWriteBehind(store, retainBytes)
}

func startWriteBehind(store piece.Writer, retainBytes func([]byte) []byte) *writeBehind {
	w := &writeBehind{store: store, retainBytes: retainBytes, blocks: make(chan *queuedBlock, maxWriteBehindCount)}
	w.hashing, _ = store.(piece.HashingWriter)
	w.worker.Go(func() {
		for block := range w.blocks {
			if block.hasher.Wait(); w.getError() == nil {
				w.err.Store(new(w.storeBlock(block)))
			}
			buffer.Release(block.sealed)
		}
	})
	return w
}

func (w *writeBehind) storeBlock(block *queuedBlock) error {
	if w.hashing != nil {
		return w.hashing.WriteHashedBlock(block.sealed, block.hash)
	}
	return w.store.WriteBlock(block.sealed)
}

func (w *writeBehind) getError() error {
	if err := w.err.Load(); err != nil {
		return *err
	}
	return nil
}

// WriteBlock implements [piece.Writer].
func (w *writeBehind) WriteBlock(sealed []byte) error {
	block := &queuedBlock{sealed: w.retainBytes(sealed)}
	if w.hashing != nil {
		block.hasher.Go(func() { block.hash = piece.HashBlock(block.sealed) })
	}
	w.blocks <- block
	return w.getError()
}

// Finish implements [piece.Writer].
func (w *writeBehind) Finish(signature []byte) error {
	w.waitForBlocks()
	if err := w.getError(); err != nil {
		w.store.Abort()
		return err
	}
	return w.store.Finish(signature)
}

// Abort implements [piece.Writer].
func (w *writeBehind) Abort() {
	w.waitForBlocks()
	w.store.Abort()
}

func (w *writeBehind) waitForBlocks() {
	close(w.blocks)
	w.worker.Wait()
}
