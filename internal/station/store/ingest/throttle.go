package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxThrottledBytes = 12 << 20
	// Beside its payload, an acceptance takes a stack, and its content or the blocks and buffers of a frozen file.
	stackBytes, frozenBytes = 16 << 10, 256 << 10
	// maxThrottleTime keeps a source that is slow or hangs from delaying the others for longer.
	maxThrottleTime = time.Second
)

// A Throttle limits the memory of the concurrent acceptances of one request or queue. It is safe for concurrent use.
type Throttle struct{ memory *semaphore.Weighted }

// NewThrottle returns a throttle without acceptances.
func NewThrottle() Throttle { return Throttle{semaphore.NewWeighted(maxThrottledBytes)} }

// RunAcceptance waits for its turn, and calls accept for a source of sizeBytes, which is negative if it is unknown.
func (t Throttle) RunAcceptance(ctx context.Context, sizeBytes int64, accept func() error) error {
	inputBytes := int64(frozenBytes)
	if sizeBytes >= 0 && sizeBytes <= MaxShortInputBytes {
		inputBytes = stackBytes + 2*sizeBytes
	}
	if err := t.memory.Acquire(ctx, inputBytes); err != nil {
		return err
	}
	release := sync.OnceFunc(func() { t.memory.Release(inputBytes) })
	defer release()
	defer time.AfterFunc(maxThrottleTime, release).Stop()
	return accept()
}
