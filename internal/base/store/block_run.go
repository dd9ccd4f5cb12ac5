package store

import (
	"context"
	"fmt"

	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// maxRunBytes is large enough to amortize a disk request and a thread's wake-up.
	maxRunBytes = 4 << 20
	// maxQueuedBytes bounds the memory of runs that wait for the disk. The limit per file keeps one
	// file that is being assembled from blocking the others.
	maxQueuedBytes       = 48 << 20
	maxQueuedRunsPerFile = 4
)

// A blockRun is authenticated blocks that are adjacent in a payload, and so share one write.
type blockRun struct {
	file    *stagedFile
	target  *payload
	offset  int64
	content []byte // from package buffer
	blocks  []runBlock
	// endedPieces have a writer that has no block after this run.
	endedPieces []*stagedPiece
	// arrivalHash is nil unless the run continues the file's content from its first byte.
	arrivalHash *arrivalHash
}

type runBlock struct {
	piece    *stagedPiece
	stripe   int
	checksum uint32
}

// An arrivalHash checks a file that one offer brings from its first byte to its last, so that the file
// need not be read back. It vouches only for what was passed to successful writes. It starts on a file
// without blocks, so a block that is discarded meanwhile needs another offer's write, which ends it.
type arrivalHash struct {
	*manifest.HashCheck
	writtenBytes int64 // guarded by Store.mutex
}

// runProgress orders the runs of one offer. Each channel is closed after those of the earlier runs.
type runProgress struct{ hashed, stored chan struct{} }

// startRun hashes and stores a run in the background, and then assembles the file if a piece has ended.
// It blocks while too many runs are queued. previous is nil for the first run of an offer.
func (s *Store) startRun(run *blockRun, previous *runProgress, reportError func(error)) *runProgress {
	progress := &runProgress{make(chan struct{}), make(chan struct{})}
	run.file.queueSlots.Acquire()
	_ = s.queueMemory.Acquire(context.Background(), int64(cap(run.content))) // fails only if its context ends
	s.tasks.startTask(func() {
		if previous != nil {
			<-previous.hashed
		}
		if run.arrivalHash != nil {
			run.arrivalHash.AddContent(run.content, run.offset)
		}
		close(progress.hashed)
		if err := s.storeRun(run); err != nil {
			reportError(err)
			s.backgroundErr.CompareAndSwap(nil, &err)
		}
		buffer.Release(run.content)
		s.queueMemory.Release(int64(cap(run.content)))
		run.file.queueSlots.Release()

		if previous != nil {
			<-previous.stored
		}
		s.closePieces(run)
		close(progress.stored)
		if len(run.endedPieces) == 0 {
			return
		}
		if err := s.assembleIfReady(run.file); err != nil {
			s.backgroundErr.CompareAndSwap(nil, &err)
		}
	})
	return progress
}

// storeRun writes the blocks of a run, unless the file no longer needs them.
func (s *Store) storeRun(run *blockRun) error {
	if len(run.blocks) == 0 {
		return nil
	}
	file := run.file
	file.ioMutex.RLock()
	defer file.ioMutex.RUnlock()
	s.mutex.Lock()
	isVerified, syncFailureCount := file.isVerified, file.syncFailureCount
	s.mutex.Unlock()
	if isVerified {
		return nil
	}
	err := run.target.write(run.writeContent)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.arrivalHash != run.arrivalHash {
		file.arrivalHash = nil
	}
	switch {
	case file.isDetached:
		return nil
	case err != nil:
		err = fmt.Errorf("stage file %s: %w", file.ID, err)
	case file.syncFailureCount == syncFailureCount:
		for _, b := range run.blocks {
			s.setBlock(file, b.piece, b.stripe, block{b.checksum, blockWritten})
		}
		if file.arrivalHash != nil {
			file.arrivalHash.writtenBytes += int64(len(run.content))
		}
		file.needsAssembly = true
	}
	s.markChanged(file)
	return err
}

// writeContent uses the page cache only for blocks that assembly will read back (journal/base-assembly.md).
func (run *blockRun) writeContent(file vfs.File) (err error) {
	if run.arrivalHash != nil {
		_, err = file.WriteBulkAt(run.content, run.offset)
	} else {
		_, err = file.WriteAt(run.content, run.offset)
	}
	return err
}

func (s *Store) closePieces(run *blockRun) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range run.endedPieces {
		p.writerCount--
		s.markChanged(run.file)
	}
}
