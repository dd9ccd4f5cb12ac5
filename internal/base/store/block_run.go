package store

import (
	"context"
	"fmt"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// maxRunBytes is large enough to amortize a disk request and a thread's wake-up.
	maxRunBytes = 4 << 20
	// maxQueuedBytes and maxRunCount bound the runs that wait for the disk.
	maxQueuedBytes = 48 << 20
	maxRunCount    = 128
)

// A blockRun is authenticated blocks that are adjacent in a payload, and so share one write.
type blockRun struct {
	file    *stagedFile
	target  *staging.Payload
	offset  int64
	content []byte // from package buffer
	blocks  []runBlock
	// endedPieces have a writer that has no block after this run.
	endedPieces []*staging.Piece
	// isSequential reports that the offer has brought all of the file up to this run.
	isSequential bool
}

type runBlock struct {
	piece    *staging.Piece
	stripe   int
	checksum uint32
}

// startRun stores a run in the background, and blocks while too many are queued. The result is closed
// once the run is stored and previous, the result for the offer's previous run or nil, is closed.
func (s *Store) startRun(run *blockRun, previous <-chan struct{}, reportError func(error)) <-chan struct{} {
	stored := make(chan struct{})
	_ = s.queueMemory.Acquire(context.Background(), int64(cap(run.content))) // fails only if its context ends
	s.runs.StartTask(func() {
		defer close(stored)
		if err := s.storeRun(run); err != nil {
			reportError(err)
			s.writeErr.CompareAndSwap(nil, &err)
		}
		buffer.Release(run.content)
		s.queueMemory.Release(int64(cap(run.content)))
		if previous != nil {
			<-previous
		}
		if len(run.endedPieces) > 0 {
			s.closePieces(run)
		}
	})
	return stored
}

// storeRun writes the blocks of a run, unless the file is already on its way to delivery. If that
// delivery fails, the piece has not been reported and is pulled again.
func (s *Store) storeRun(run *blockRun) error {
	file := run.file
	s.mutex.Lock()
	isRequired := len(run.blocks) > 0 && s.beginAccess(file)
	syncFailureCount := file.syncFailureCount
	s.mutex.Unlock()
	if !isRequired {
		return nil
	}
	err := run.target.Write(func(target vfs.File) error { return s.writeRun(run, target) })

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endAccess(file)
	s.markUncommitted(file)
	switch {
	case !file.state.hasBlocks():
	case err != nil:
		return fmt.Errorf("stage file %s: %w", file.ID, err)
	case file.syncFailureCount == syncFailureCount:
		if file.unsyncedBytes == 0 {
			file.unsyncedSince = time.Now()
		}
		file.unsyncedBytes += int64(len(run.content))
		for _, b := range run.blocks {
			s.setBlock(file, b.piece, b.stripe, staging.Block{Checksum: b.checksum, State: staging.BlockWritten})
		}
		s.startEarlyExpansion(file)
	}
	return nil
}

// writeRun bypasses the page cache only for the content of a large file. Decoding or an expansion reads any other
// block again, and small files are written back in batches.
func (s *Store) writeRun(run *blockRun, target vfs.File) error {
	if !run.isSequential || run.file.isEncoded() || run.file.isSmall() {
		_, err := target.WriteAt(run.content, run.offset)
		return err
	}
	return s.disk.TakeTurn(func() error {
		_, err := target.WriteBulkAt(run.content, run.offset)
		return err
	})
}

func (s *Store) closePieces(run *blockRun) {
	var settlement delivery.Settlement
	if run.file.K == 1 && !run.file.secret.IsBundle() { // Thousands of these would otherwise wait for the node under mutex.
		settlement = s.deliveries.ReadSettlement()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range run.endedPieces {
		if p.WriterCount--; p.Blocks[len(p.Blocks)-1].State != staging.BlockMissing {
			run.file.pieceEndTime = time.Now()
		}
		s.incomingBytes -= run.file.PlainPieceBytes()
	}
	s.markUncommitted(run.file)
	s.startAssemblyAt(run.file, &settlement)
}
