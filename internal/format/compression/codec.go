package compression

import (
	"sync"

	"courier/internal/storage/concurrency"
)

const (
	// A coder takes 5 to 30 MiB, and its chunks 6 MiB. Each needs memoryBytesPerCoder of the computer, except for the first two.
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
	coderSlots concurrency.Semaphore
	chunkSlots concurrency.Semaphore // a chunk takes 1 or 2 MiB
	meter      decodingMeter

	mutex         sync.Mutex
	idleCoders    []*chunkCoder
	idleCallCount int
}

// NewCodec returns a codec with one coder for each core, as far as the computer's memory allows. It holds no memory yet.
func NewCodec() *Codec {
	coderCount := min(concurrency.CountCores(), max(int(concurrency.GetMemoryBytes()/memoryBytesPerCoder), minCoderCount))
	return &Codec{coderPool: &coderPool{coderSlots: concurrency.NewSemaphore(coderCount), chunkSlots: concurrency.NewSemaphore(8 + 3*coderCount)}}
}

// CountCoders returns how many chunks the codec works on at once.
func (codec *Codec) CountCoders() int { return cap(codec.coderSlots) }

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
	if codec.idleCallCount >= maxIdleCallCount {
		codec.idleCoders = nil
	}
}

// useCoder waits for a coder and calls operation with it.
func (codec *Codec) useCoder(operation func(*chunkCoder) error) (err error) {
	codec.coderSlots.Acquire()
	defer codec.coderSlots.Release()
	coder := codec.takeIdleCoder()
	if coder == nil {
		if coder, err = newChunkCoder(); err != nil {
			return err
		}
	}
	if coder.isLight = codec.isLight; codec.isBackground {
		concurrency.RunAtLowPriority(func() { err = operation(coder) })
	} else {
		err = operation(coder)
	}
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	codec.idleCoders = append(codec.idleCoders, coder)
	codec.idleCallCount = 0
	return err
}

func (codec *Codec) takeIdleCoder() (coder *chunkCoder) {
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	if last := len(codec.idleCoders) - 1; last >= 0 {
		coder = codec.idleCoders[last]
		codec.idleCoders = codec.idleCoders[:last]
	}
	return coder
}
