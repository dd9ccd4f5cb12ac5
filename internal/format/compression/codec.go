package compression

import (
	"runtime"
	"sync"

	"courier/internal/storage/concurrency"
)

const (
	// maxCoderCount coders outrun any field radio. Each takes 5 to 30 MiB.
	maxCoderCount = 4
	// maxIdleCallCount calls of [Codec.Maintain] without a chunk free the coders.
	maxIdleCallCount = 3
)

// Codec bounds the cores and the memory of concurrent encodings and decodings. It is safe for concurrent use.
type Codec struct {
	coderSlots concurrency.Semaphore
	chunkSlots concurrency.Semaphore // a chunk takes 1 or 2 MiB

	mutex         sync.Mutex
	idleCoders    []*chunkCoder
	idleCallCount int
}

// NewCodec returns a codec that holds no memory yet.
func NewCodec() *Codec {
	coderCount := min(runtime.GOMAXPROCS(0), maxCoderCount)
	return &Codec{coderSlots: concurrency.NewSemaphore(coderCount), chunkSlots: concurrency.NewSemaphore(8 + 3*coderCount)}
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
	err = operation(coder)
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
