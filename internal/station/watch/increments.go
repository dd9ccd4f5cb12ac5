package watch

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/storage/concurrency"
)

// During a contact, increments follow each other at three quarters of the settle time, within these limits.
// Without one they would gain nothing, and each costs a manifest.
const (
	minIncrementInterval = 2 * time.Second
	maxIncrementInterval = config.MaxIncrementInterval
)

// incrementRequests lets callers share the next round of increments.
type incrementRequests struct {
	signal concurrency.Signal

	mutex     sync.Mutex
	done      chan struct{} // closed after the next round; nil while nobody waits
	startedAt time.Duration // of the last round
}

// FlushIncrements makes the station store what the growing files have gained. It returns when that is done or
// ctx ends, and the work continues in either case.
func (w *Watcher) FlushIncrements(ctx context.Context) {
	requests := &w.increments
	requests.mutex.Lock()
	if requests.done == nil {
		requests.done = make(chan struct{})
	}
	done := requests.done
	requests.mutex.Unlock()
	requests.signal.Notify()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (w *Watcher) isIncrementDue() bool {
	w.increments.mutex.Lock()
	elapsed := w.getTime() - w.increments.startedAt
	w.increments.mutex.Unlock()
	return elapsed >= min(max(w.options.GetSettleTime()*3/4, minIncrementInterval), maxIncrementInterval) && w.options.IsConnected()
}

// runIncrements stores increments on request and during contacts, until ctx ends.
func (w *Watcher) runIncrements(ctx context.Context) {
	requests := &w.increments
	for ticks := time.Tick(minIncrementInterval / 2); ; {
		select {
		case <-ctx.Done():
			return
		case <-requests.signal:
		case <-ticks:
			if !w.isIncrementDue() {
				continue
			}
		}
		requests.mutex.Lock()
		done := requests.done
		requests.done, requests.startedAt = nil, w.getTime()
		requests.mutex.Unlock()
		w.storeIncrements(ctx)
		if done != nil {
			close(done)
		}
	}
}

func (w *Watcher) storeIncrements(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxWorkerCount)
	for _, relativePath := range w.listGrowingFiles() {
		group.Go(func() error { return w.options.Station.AcceptIncrement(ctx, w.newRequest(relativePath)) })
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		w.options.Logger.Warn("a growing file waits for its next increment or version", "error", err)
	}
}

// hasIncrements is false for a new or overwritten file within its first minute or settle time, in which it is
// probably just being copied. The caller holds w.mutex.
func (w *Watcher) hasIncrements(tracked *trackedFile) bool {
	// A database that is too busy for a version still gets its rows to the base in this way.
	if isTorn := tracked.state == fleet.FileFailed && tracked.tornCount > 0; tracked.state != fleet.FileChanging && !isTorn {
		return false
	}
	isGrowing := tracked.isGrowing() && max(tracked.waitingSince, tracked.overwrittenAt) <= w.getTime()-min(w.options.GetSettleTime(), time.Minute)
	return isGrowing || tracked.appendCount > 0 && !tracked.isFrame()
}

func (w *Watcher) listGrowingFiles() (relativePaths []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, tracked := range w.files {
		if w.hasIncrements(tracked) {
			relativePaths = append(relativePaths, tracked.relativePath)
		}
	}
	return relativePaths
}
