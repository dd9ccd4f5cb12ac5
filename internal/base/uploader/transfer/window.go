package transfer

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	minWindowBytes     = 256 << 10
	initialWindowBytes = 16 << 20
	maxWindowBytes     = 512 << 20
	// The horizon is twice the shortest time of a large part, within these limits.
	minHorizon, maxHorizon = 4 * time.Second, 10 * time.Second
	minLargePartBytes      = 1 << 20
	// forgettingParts make the shortest time grow by a factor of about e, so that it follows a link that has become slower.
	forgettingParts = 200
)

// A Window limits the bytes in flight to what the link carries within a horizon. That fills a link with a long round trip,
// and bounds what an outage discards and what an urgent file competes with. More connections would only starve each other.
// It is safe for concurrent use.
type Window struct {
	mutex         sync.Mutex
	limitBytes    int64
	inFlightBytes int64
	sentBytes     int64
	horizon       time.Duration
	queue         []*waiter
}

type waiter struct {
	sizeBytes int64
	admitted  chan struct{}
}

// NewWindow returns a window that knows nothing of its link.
func NewWindow() *Window { return &Window{limitBytes: initialWindowBytes, horizon: maxHorizon} }

// GetLimit returns the present limit in bytes.
func (w *Window) GetLimit() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limitBytes
}

// CountSentBytes returns the size of all parts that have reached the remote.
func (w *Window) CountSentBytes() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.sentBytes
}

// reserve admits the parts in order while the window is not full, so the last may exceed it. An urgent one waits only
// while the window is full twice, and precedes the others.
func (w *Window) reserve(ctx context.Context, sizeBytes int64, isUrgent bool) (release func(isSent bool), err error) {
	self := &waiter{sizeBytes, make(chan struct{})}
	w.mutex.Lock()
	switch {
	case isUrgent && (w.inFlightBytes < 2*w.limitBytes+maxSinglePartBytes):
		w.inFlightBytes += sizeBytes
		close(self.admitted)
	case isUrgent:
		w.queue = slices.Insert(w.queue, 0, self)
	default:
		w.queue = append(w.queue, self)
		w.admitWaiters()
	}
	w.mutex.Unlock()
	select {
	case <-self.admitted:
		startedAt, earlierBytes := time.Now(), w.CountSentBytes()
		return func(isSent bool) { w.release(sizeBytes, isSent, time.Since(startedAt), earlierBytes) }, nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.queue, self); index >= 0 {
		w.queue = slices.Delete(w.queue, index, index+1)
	} else {
		w.inFlightBytes -= sizeBytes
		w.admitWaiters()
	}
	return nil, ctx.Err()
}

func (w *Window) admitWaiters() {
	for ; len(w.queue) > 0 && w.inFlightBytes < w.limitBytes; w.queue = w.queue[1:] {
		w.inFlightBytes += w.queue[0].sizeBytes
		close(w.queue[0].admitted)
	}
}

// release takes the bytes that have arrived during a part, which began after earlierBytes, for a sample of the link's rate.
// Only a slow part lowers the limit. Another may have had little company, and its sample is noisy.
func (w *Window) release(sizeBytes int64, isSent bool, duration time.Duration, earlierBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.admitWaiters()
	w.inFlightBytes -= sizeBytes
	if !isSent {
		if duration > w.horizon { // The link may fail sooner than it can carry the window.
			w.limitBytes = max(w.limitBytes/2, minWindowBytes)
		}
		return
	}
	if w.sentBytes += sizeBytes; sizeBytes >= minLargePartBytes {
		w.horizon = min(max(min(2*duration, w.horizon+w.horizon/forgettingParts), minHorizon), maxHorizon)
	}
	sampleBytes := int64(min(float64(w.sentBytes-earlierBytes)*w.horizon.Seconds()/max(duration.Seconds(), 1e-3), maxWindowBytes))
	if 2*duration > 3*w.horizon || sampleBytes > w.limitBytes {
		w.limitBytes = max(min(sampleBytes, w.limitBytes+2*sizeBytes), minWindowBytes) // A small part can coincide with the end of a large one.
	}
}
