package emulator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/evaluation/scenario"
)

// lookaheadSeconds is how far a node may run ahead of the slowest one. Any value gives the same
// results; a larger one finds more parallel work, and wastes more after the last ack.
const lookaheadSeconds = 6 * scenario.Hour

// errFinished stops the nodes and contact groups of a run whose files are all acked.
var errFinished = errors.New("the emulation has finished")

// timeline paces the nodes' clocks in a run without a speed. It is safe for concurrent use.
type timeline struct {
	workers  *semaphore.Weighted
	finished chan struct{}
	finish   func()
	// onWatermark is told that nothing more will happen before a time, and returns whether the run is over.
	onWatermark func(seconds float64) bool

	mutex     sync.Mutex
	positions []float64       // by node: the time before which it will record no more events
	waiters   []chan struct{} // by node: closed when its position comes within the lookahead
	watermark float64         // the lowest position
}

func newTimeline(nodeCount int, onWatermark func(float64) bool) *timeline {
	t := &timeline{
		workers:     semaphore.NewWeighted(int64(countWorkers())),
		finished:    make(chan struct{}),
		onWatermark: onWatermark,
		positions:   make([]float64, nodeCount),
		waiters:     make([]chan struct{}, nodeCount),
	}
	t.finish = sync.OnceFunc(func() { close(t.finished) })
	return t
}

// setPosition promises that the node records no more events before seconds. The returned channel
// is closed once that time is within the lookahead.
func (t *timeline) setPosition(nodeIndex int, seconds float64) <-chan struct{} {
	t.mutex.Lock()
	allowed := make(chan struct{})
	t.positions[nodeIndex], t.waiters[nodeIndex] = seconds, allowed
	watermark := slices.Min(t.positions)
	hasAdvanced := watermark > t.watermark
	t.watermark = watermark
	for index, waiter := range t.waiters {
		if waiter != nil && t.positions[index] <= watermark+lookaheadSeconds {
			close(waiter)
			t.waiters[index] = nil
		}
	}
	t.mutex.Unlock()

	if hasAdvanced && t.onWatermark(watermark) {
		t.finish()
	}
	return allowed
}

// waitUntil blocks until a node that is in no contact group may advance to seconds.
func (t *timeline) waitUntil(ctx context.Context, nodeIndex int, seconds float64) error {
	return t.waitForSignal(ctx, t.setPosition(nodeIndex, seconds))
}

// waitForSignal blocks until signal is closed. It returns [errFinished] if the run is over.
func (t *timeline) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
	case <-t.finished:
	case <-ctx.Done():
	}
	return t.checkRunning(ctx)
}

// checkRunning returns [errFinished] if the run is over.
func (t *timeline) checkRunning(ctx context.Context) error {
	select {
	case <-t.finished:
		return errFinished
	default:
		return context.Cause(ctx)
	}
}

// runWork calls work, which must not wait for another node, once a worker is free.
func (t *timeline) runWork(ctx context.Context, work func() error) error {
	if err := t.workers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.workers.Release(1)
	return work()
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
