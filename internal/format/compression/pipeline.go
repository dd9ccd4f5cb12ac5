package compression

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"courier/internal/format/compression/jpeg"
	"courier/internal/storage/buffer"
)

// A chunk is one step of a pipeline. Its content and body come from acquireBytes.
type chunk struct {
	index        int64
	contentBytes int
	content      []byte
	body         []byte      // nil if the chunk is stored
	scans        []jpeg.Scan // those to recode
	roundTripErr error
}

// acquireBytes is [buffer.Acquire], except for a length that costs less to allocate than to recycle.
func acquireBytes(length int) []byte {
	if length < buffer.AlignmentBytes {
		return make([]byte, length)
	}
	return buffer.Acquire(length)
}

func releaseBytes(data []byte) {
	if cap(data) >= buffer.AlignmentBytes {
		buffer.Release(data)
	}
}

type stage func(*chunk) error

func countChunks(contentBytes int64) int64 { return (contentBytes + ChunkBytes - 1) / ChunkBytes }

func getChunkBytes(index, contentBytes int64) int {
	return int(min(contentBytes-index*ChunkBytes, ChunkBytes))
}

// runPipeline passes every chunk through read, transform and each of writes. Only transform sees chunks
// concurrently or out of order; different stages overlap. After an error, no stage of writes sees a later chunk.
func (codec *Codec) runPipeline(ctx context.Context, contentBytes int64, read, transform stage, writes ...stage) error {
	if countChunks(contentBytes) == 1 {
		return codec.runSingleChunk(ctx, int(contentBytes), append([]stage{read, transform}, writes...))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	runStage := func(s stage, c *chunk) {
		if ctx.Err() != nil {
			return
		}
		if err := s(c); err != nil {
			cancel(err)
		}
	}

	var running sync.WaitGroup
	ownSlots := semaphore.NewWeighted(int64(codec.CountCoders()*3/2 + len(writes) + 1))
	// A chunk sends one value to its successor after each stage of writes.
	previousTurns := make(chan struct{})
	close(previousTurns)
	for index := int64(0); index < countChunks(contentBytes) && ownSlots.Acquire(ctx, 1) == nil; index++ {
		c := &chunk{index: index, contentBytes: getChunkBytes(index, contentBytes)}
		codec.acquireChunk(c.contentBytes)
		runStage(read, c)
		turns, nextTurns := previousTurns, make(chan struct{}, len(writes))
		previousTurns = nextTurns
		running.Go(func() {
			runStage(transform, c)
			for _, write := range writes {
				<-turns
				runStage(write, c)
				nextTurns <- struct{}{}
			}
			codec.releaseChunk(c)
			ownSlots.Release(1)
		})
	}
	running.Wait()
	return context.Cause(ctx)
}

// runSingleChunk is runPipeline on the caller's goroutine. Starting another takes longer than encoding a small file.
func (codec *Codec) runSingleChunk(ctx context.Context, contentBytes int, stages []stage) error {
	codec.acquireChunk(contentBytes)
	c := &chunk{contentBytes: contentBytes}
	defer codec.releaseChunk(c)
	for _, s := range stages {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if err := s(c); err != nil {
			return err
		}
	}
	return nil
}
