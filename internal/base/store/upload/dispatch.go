package upload

import (
	"context"
	"fmt"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// slotState decides whether another run may start. It belongs to the notifier.
type slotState struct {
	running       custody.IDSet // the keys of Notifier.runs
	runningBytes  int64
	removingCount int
	hasOutage     bool
}

// dispatchRuns keeps up to [Hook.Concurrency] runs going and saves their results, until ctx ends.
func (n *Notifier) dispatchRuns(ctx context.Context) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	saveBackoff := concurrency.Backoff{Min: minNotificationRetry, Max: MaxNotificationRetry}
	saveDueAt := time.Now().Add(SaveInterval)
	save := func() {
		err := n.saveProgress()
		for err == nil && n.hasUnsavedRemoval { // No run starts before these results are durable.
			err = n.saveProgress()
		}
		if err != nil {
			n.lastErr, saveDueAt = err, time.Now().Add(saveBackoff.NextDelay())
			return
		}
		saveBackoff.Reset()
		saveDueAt = time.Now().Add(SaveInterval)
	}
	for ctx.Err() == nil {
		if n.hasUnsavedRemoval || !n.isSaved && !time.Now().Before(saveDueAt) {
			save()
		}
		n.removeObsoleteCopies()
		n.rescanSkipped()
		if n.startRuns(ctx); len(n.runs) == 0 {
			save()
			n.removeObsoleteCopies()
		}
		n.updateStatus()
		n.waitForEvent(ctx, saveDueAt)
	}
	for len(n.runs) > 0 {
		n.withoutLock(func() { <-n.runEnded })
	}
	save()
	n.removeObsoleteCopies()
	for _, monitor := range n.idleMonitors {
		monitor.Close()
	}
	if n.options.Direct != nil {
		n.options.Direct.Close()
	}
}

func (n *Notifier) waitForEvent(ctx context.Context, saveDueAt time.Time) {
	var retry, rescan, save <-chan time.Time
	if dueAt, hasFailures := n.retries.getDueTime(); hasFailures && n.hasFreeSlot(false) {
		retry = time.After(time.Until(dueAt))
	}
	if !n.listSkipped().IsEmpty() {
		rescan = time.After(time.Until(n.rescan.dueAt))
	}
	if !n.isSaved { // also during a long run, since another program may take the earlier files before a crash
		save = time.After(time.Until(saveDueAt))
	}
	n.withoutLock(func() {
		select {
		case <-ctx.Done():
		case <-n.deliveries.Events:
		case <-n.runEnded:
		case <-retry:
		case <-rescan:
		case <-save:
		}
	})
}

func (n *Notifier) listRunning() custody.IDSet { return n.running }

// startRuns fills the free slots with urgent files, then with due retries, and then with the other files.
func (n *Notifier) startRuns(ctx context.Context) {
	if !n.hasFreeSlot(true) {
		return
	}
	n.releaseMarkers()
	unattempted := n.findPending().Subtract(n.retries.files.Union(n.listRunning()).Union(n.markers.files))
	if urgent, err := n.history.SelectUrgent(unattempted.Subtract(n.queued)); err == nil { // Otherwise each run reports it.
		n.queued, n.urgent = unattempted, n.urgent.Intersect(unattempted).Union(urgent)
	}
	for n.hasFreeSlot(true) {
		if id, exists := takeFirst(&n.urgent); exists {
			n.startRun(ctx, id, 0)
			unattempted = unattempted.Subtract(custody.NewIDSet(id))
		} else if !n.hasFreeSlot(false) {
			return
		} else if retry, isDue := n.retries.takeDueFile(!unattempted.IsEmpty()); isDue {
			n.startRun(ctx, retry.id, retry.delay)
		} else if id, exists := takeNext(&unattempted, &n.pass); exists {
			n.startRun(ctx, id, 0)
		} else {
			return
		}
	}
}

// takeNext removes the next file of pass from both sets. A new pass has all of files, so that the deliveries of
// one station cannot keep another waiting for ever.
func takeNext(files, pass *custody.IDSet) (id manifest.FileID, exists bool) {
	if *pass = pass.Intersect(*files); pass.IsEmpty() {
		*pass = *files
	}
	id, exists = takeFirst(pass)
	*files = files.Subtract(custody.NewIDSet(id))
	return id, exists
}

func takeFirst(ids *custody.IDSet) (id manifest.FileID, exists bool) {
	for id := range ids.All() {
		*ids = ids.Subtract(custody.NewIDSet(id))
		return id, true
	}
	return id, false
}

// startRun lets the run wait for those of the same path, its ancestors and its descendants, which share a remote name.
func (n *Notifier) startRun(ctx context.Context, id manifest.FileID, retryDelay time.Duration) {
	r := &run{Notifier: n, id: id, retryDelay: retryDelay, ended: make(chan struct{}), monitor: &vfs.ChangeMonitor{}}
	var loadBytes int64
	if entry, _ := n.history.GetEntry(id); entry != nil { // The run reports an error.
		n.releaseMarkersOfPath(entry.PathKey())
		if isHeld, err := n.holdIfMarker(entry); err != nil {
			n.retries.recordFailure(id, retryDelay, 0)
			n.lastErr = fmt.Errorf("file %s: %w", id, err)
			return
		} else if isHeld {
			n.retries.forgetFile(id)
			return
		}
		r.path, loadBytes = entry.PathKey(), n.computeLoad(entry)
	}
	n.running, n.runningBytes = n.running.Union(custody.NewIDSet(id)), n.runningBytes+loadBytes
	if last := len(n.idleMonitors) - 1; last >= 0 {
		r.monitor, n.idleMonitors = n.idleMonitors[last], n.idleMonitors[:last]
	}
	var predecessors []*run
	for _, other := range n.runs {
		if other.path.Overlaps(r.path) {
			predecessors = append(predecessors, other)
		}
	}
	n.runs[id], n.queued = r, n.queued.Subtract(custody.NewIDSet(id))
	go func() {
		for _, other := range predecessors {
			<-other.ended
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if ctx.Err() == nil {
			r.attemptFile(ctx)
		}
		delete(n.runs, id)
		n.running, n.runningBytes = n.running.Subtract(custody.NewIDSet(id)), n.runningBytes-loadBytes
		n.idleMonitors = append(n.idleMonitors, r.monitor)
		close(r.ended)
		n.runEnded.Notify()
	}()
}
