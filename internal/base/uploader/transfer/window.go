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
	// A part that takes less than fastDuration enlarges a full window, and one that takes more than slowDuration halves it.
	fastDuration = 8 * time.Second
	slowDuration = 20 * time.Second
)

// A Window limits the bytes in flight to about 10 to 20 seconds of the link. That fills a link with a long round trip,
// and bounds both what an outage discards and what an urgent file competes with. It is safe for concurrent use.
type Window struct {
	mutex         sync.Mutex
	limitBytes    int64
	inFlightBytes int64
	sentBytes     int64
	reducedAt     time.Time
	queue         []*waiter
}

type waiter struct {
	sizeBytes int64
	admitted  chan struct{}
}

// NewWindow returns a window that knows nothing of its link.
func NewWindow() *Window { return &Window{limitBytes: initialWindowBytes} }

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
		startedAt := time.Now()
		return func(isSent bool) { w.release(sizeBytes, startedAt, isSent) }, nil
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

func (w *Window) release(sizeBytes int64, startedAt time.Time, isSent bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch duration := time.Since(startedAt); {
	case duration > slowDuration && startedAt.After(w.reducedAt):
		w.limitBytes, w.reducedAt = max(min(w.limitBytes, w.inFlightBytes)/2, minWindowBytes), time.Now()
	case duration < fastDuration && isSent && 2*w.inFlightBytes >= w.limitBytes:
		w.limitBytes = min(w.limitBytes+sizeBytes, maxWindowBytes)
	}
	if w.inFlightBytes -= sizeBytes; isSent {
		w.sentBytes += sizeBytes
	}
	w.admitWaiters()
}
