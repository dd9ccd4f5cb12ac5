package compression

import (
	"context"
	"slices"
	"sync"

	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
)

const (
	// A coder takes coderBytes once it has used every method. It works on chunksPerCoder chunks, of which each takes its
	// content and usually a shorter body.
	coderBytes     = 30 << 20
	chunksPerCoder = 3
	chunkSlotBytes = ChunkBytes * 3 / 2
	minChunkCount  = 8
	// Without a budget, each coder needs memoryBytesPerCoder of the computer, except for the first two.
	memoryBytesPerCoder = 400 << 20
	minCoderCount       = 2
	// maxIdleCallCount calls of [Codec.Maintain] without a chunk free the coders.
	maxIdleCallCount = 3
)

// Codec bounds the cores and the memory of concurrent encodings and decodings. It is safe for concurrent use.
type Codec struct {
	*coderPool
	isBackground, isLight bool
}

type coderPool struct {
	memory     Memory
	coderSlots concurrency.Semaphore
	chunkSlots concurrency.Semaphore
	meter      decodingMeter

	mutex         sync.Mutex
	coderReturned sync.Cond
	idleCoders    []*chunkCoder
	idleCallCount int
	waiterCount   int // calls of takeCoder that the memory budget has refused
}

// Memory is a codec's part of a budget.
type Memory struct{ coders, chunks *buffer.Account }

// OpenMemory opens the next accounts of budget, which together take up to maxBytes.
func OpenMemory(budget *buffer.Budget, maxBytes int64) Memory {
	coderCount := max((maxBytes-minChunkCount*chunkSlotBytes)/(coderBytes+chunksPerCoder*chunkSlotBytes), 1)
	return Memory{
		coders: budget.OpenAccount(coderBytes, coderCount*coderBytes),
		chunks: budget.OpenAccount(minChunkCount*chunkSlotBytes, maxBytes-coderCount*coderBytes),
	}
}

// NewCodec returns a codec with one coder for each core, as far as the computer's memory allows. It holds no memory yet.
func NewCodec() *Codec {
	return newCodec(Memory{}, max(int(concurrency.GetMemoryBytes()/memoryBytesPerCoder), minCoderCount))
}

// NewBoundedCodec is [NewCodec] within memory. It works with fewer coders while other accounts need the room.
func NewBoundedCodec(memory Memory) *Codec {
	return newCodec(memory, int(memory.coders.GetMaxBytes()/coderBytes))
}

func newCodec(memory Memory, maxCoderCount int) *Codec {
	coderCount := min(concurrency.CountCores(), maxCoderCount)
	pool := &coderPool{
		memory: memory, coderSlots: concurrency.NewSemaphore(coderCount), chunkSlots: concurrency.NewSemaphore(minChunkCount + chunksPerCoder*coderCount),
	}
	pool.coderReturned.L = &pool.mutex
	memory.coders.SetIdleReleaser(func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.releaseIdleCoders()
	})
	return &Codec{coderPool: pool}
}

// CountCoders returns how many chunks the codec works on at once.
func (codec *Codec) CountCoders() int { return cap(codec.coderSlots) }

// IsShortOfMemory reports whether a chunk has a core, but waits because other accounts hold the memory for its coder.
func (codec *Codec) IsShortOfMemory() bool {
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	return codec.waiterCount > 0
}

// WithLowPriority returns a codec that shares the coders of this one, and leaves the cores to all other work.
func (codec *Codec) WithLowPriority() *Codec { return &Codec{codec.coderPool, true, codec.isLight} }

// WithLightModel returns a codec that shares the coders of this one, and recodes JPEG scans with the light model if isLight.
func (codec *Codec) WithLightModel(isLight bool) *Codec {
	return &Codec{codec.coderPool, codec.isBackground, isLight}
}

// Maintain frees the memory of an idle codec. Call it about once a second.
func (codec *Codec) Maintain() {
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	codec.idleCallCount++
	if codec.idleCallCount >= maxIdleCallCount || codec.memory.coders.ShouldShrink() {
		codec.releaseIdleCoders()
	}
}

// releaseIdleCoders requires pool.mutex.
func (pool *coderPool) releaseIdleCoders() {
	pool.memory.coders.Release(int64(len(pool.idleCoders)) * coderBytes)
	pool.idleCoders = nil
	pool.coderReturned.Broadcast()
}

// useCoder waits for a coder and calls operation with it.
func (codec *Codec) useCoder(operation func(*chunkCoder) error) (err error) {
	codec.coderSlots.Acquire()
	defer codec.coderSlots.Release()
	coder := codec.takeCoder()
	defer func() { codec.returnCoder(coder) }()
	if coder == nil {
		if coder, err = newChunkCoder(); err != nil {
			coder = nil
			return err
		}
	}
	if coder.isLight = codec.isLight; codec.isBackground {
		concurrency.RunAtLowPriority(func() { err = operation(coder) })
		return err
	}
	return operation(coder)
}

// takeCoder returns an idle coder, or nil with the memory for a new one.
func (codec *Codec) takeCoder() *chunkCoder {
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	for len(codec.idleCoders) == 0 {
		if codec.memory.coders.TryAcquire(coderBytes) {
			return nil
		}
		codec.waiterCount++
		codec.coderReturned.Wait()
		codec.waiterCount--
	}
	last := len(codec.idleCoders) - 1
	coder := codec.idleCoders[last]
	codec.idleCoders = slices.Delete(codec.idleCoders, last, last+1)
	return coder
}

func (codec *Codec) returnCoder(coder *chunkCoder) {
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	if codec.idleCallCount = 0; coder == nil || codec.memory.coders.ShouldShrink() {
		codec.memory.coders.Release(coderBytes)
	} else {
		codec.idleCoders = append(codec.idleCoders, coder)
	}
	codec.coderReturned.Signal()
}

// acquireChunk waits until another chunk may be in memory.
func (codec *Codec) acquireChunk(contentBytes int) {
	codec.chunkSlots.Acquire()
	_ = codec.memory.chunks.Acquire(context.Background(), int64(contentBytes)*3/2) // It fails only if its context ends.
}

func (codec *Codec) releaseChunk(c *chunk) {
	releaseBytes(c.content)
	releaseBytes(c.body)
	codec.memory.chunks.Release(int64(c.contentBytes) * 3 / 2)
	codec.chunkSlots.Release()
}
