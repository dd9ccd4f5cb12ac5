package compression

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
)

// These limits apply to the whole process. A coder takes 5 to 30 MiB, and a chunk 1 or 2 MiB.
var (
	maxCoderCount = min(runtime.GOMAXPROCS(0), 4)
	coderSlots    = concurrency.NewSemaphore(maxCoderCount)
	chunkSlots    = concurrency.NewSemaphore(8 + 3*maxCoderCount)

	idleMutex  sync.Mutex
	idleCoders []*chunkCoder
)

// A chunk is one step of a pipeline. Its content and body come from package buffer.
type chunk struct {
	index        int64
	contentBytes int
	content      []byte
	body         []byte // nil if the chunk is stored
	roundTripErr error
}

type stage func(*chunk) error

func countChunks(contentBytes int64) int64 { return (contentBytes + ChunkBytes - 1) / ChunkBytes }

func getChunkBytes(index, contentBytes int64) int {
	return int(min(contentBytes-index*ChunkBytes, ChunkBytes))
}

// runPipeline passes every chunk through read, transform and each of writes. Only transform sees chunks
// concurrently or out of order; different stages overlap. After an error, no stage of writes sees a later chunk.
func runPipeline(ctx context.Context, contentBytes int64, read, transform stage, writes ...stage) error {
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
	ownSlots := semaphore.NewWeighted(int64(maxCoderCount + len(writes) + 1))
	// A chunk sends one value to its successor after each stage of writes.
	previousTurns := make(chan struct{})
	close(previousTurns)
	for index := int64(0); index < countChunks(contentBytes) && ownSlots.Acquire(ctx, 1) == nil; index++ {
		chunkSlots.Acquire()
		c := &chunk{index: index, contentBytes: getChunkBytes(index, contentBytes)}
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
			buffer.Release(c.content)
			buffer.Release(c.body)
			chunkSlots.Release()
			ownSlots.Release(1)
		})
	}
	running.Wait()
	return context.Cause(ctx)
}

// useCoder waits for a coder and calls operation with it.
func useCoder(operation func(*chunkCoder) error) error {
	coderSlots.Acquire()
	defer coderSlots.Release()
	coder, err := takeCoder()
	if err != nil {
		return err
	}
	err = operation(coder)
	idleMutex.Lock()
	defer idleMutex.Unlock()
	idleCoders = append(idleCoders, coder)
	return err
}

func takeCoder() (*chunkCoder, error) {
	idleMutex.Lock()
	defer idleMutex.Unlock()
	if len(idleCoders) == 0 {
		sections, err := newSectionCoder()
		return &chunkCoder{sectionCoder: sections}, err
	}
	coder := idleCoders[len(idleCoders)-1]
	idleCoders = idleCoders[:len(idleCoders)-1]
	return coder, nil
}

// DropIdleCoders lets the next garbage collection free the memory of the coders that are not in use.
func DropIdleCoders() {
	idleMutex.Lock()
	defer idleMutex.Unlock()
	idleCoders = nil
}
