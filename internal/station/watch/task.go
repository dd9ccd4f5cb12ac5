package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	stationstore "courier/internal/station/store"
)

const (
	// maxWorkerCount is the number of files of one queue that can share a group commit.
	maxWorkerCount    = 64
	failureRetryDelay = time.Minute
)

// task is the acceptance or the removal of one file.
type task struct {
	stationstore.Request
	tracked   *trackedFile
	latest    *stationstore.File // the newest accepted version of the path, or nil
	isRemoval bool
}

type workQueue struct {
	tasks       []task
	workerCount int
}

// startTasks replaces the queued tasks. When space is short, it goes to the higher priority and then
// to the oldest file, which its producer would purge first. The caller holds w.mutex.
func (w *Watcher) startTasks(ctx context.Context, tasks []task) {
	slices.SortFunc(tasks, func(a, b task) int { // PriorityNormal is less than PriorityBulk.
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), a.Expected.ModTime().Compare(b.Expected.ModTime()))
	})
	w.queue.tasks, w.urgentQueue.tasks = nil, nil
	for _, t := range tasks {
		queue := &w.queue
		if t.Priority == manifest.PriorityUrgent {
			queue = &w.urgentQueue
		}
		queue.tasks = append(queue.tasks, t)
		if queue.workerCount < maxWorkerCount {
			queue.workerCount++
			w.workers.Go(func() { w.drainQueue(ctx, queue) })
		}
	}
}

func (w *Watcher) drainQueue(ctx context.Context, queue *workQueue) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(queue.tasks) > 0 && ctx.Err() == nil {
		t := queue.tasks[0]
		queue.tasks = queue.tasks[1:]
		if t.tracked.isBusy {
			continue
		}
		t.tracked.isBusy = true
		w.mutex.Unlock()
		isAppend, err := w.runTask(ctx, t)
		w.mutex.Lock()
		t.tracked.isBusy = false
		if ctx.Err() == nil {
			w.recordResult(t.tracked, isAppend, err)
		}
	}
	queue.workerCount--
}

// runTask reports whether it accepted a version that extends the previous one.
func (w *Watcher) runTask(ctx context.Context, t task) (isAppend bool, err error) {
	if t.isRemoval || t.latest != nil && t.Expected.Size() > t.latest.SizeBytes {
		hasPrefix, err := stationstore.MatchPrefix(ctx, w.options.FS, t.Request, t.latest)
		if err != nil {
			return false, err
		}
		if t.isRemoval && hasPrefix {
			return false, w.removeSource(t)
		}
		isAppend = hasPrefix
	}
	result, err := w.options.Station.Accept(ctx, t.Request)
	if err == nil {
		w.options.Logger.Debug("accepted a watched file", "path", t.Path, "file_id", result.ID, "size_bytes", result.SizeBytes)
	}
	return isAppend, err
}

// removeSource deletes a file whose content was just found equal to t.latest, unless another file
// has taken its name meanwhile.
func (w *Watcher) removeSource(t task) error {
	info, err := w.options.FS.Lstat(t.SourcePath)
	if err != nil {
		return err
	}
	if !t.latest.MatchesAttributes(info) {
		return stationstore.ErrChanged
	}
	if err := w.options.FS.Remove(t.SourcePath); err != nil {
		return fmt.Errorf("accepted as %s, but remove_when=%q failed: %w", t.latest.ID, w.options.RemoveWhen, err)
	}
	w.options.Logger.Info("removed a watched file", "source_path", t.SourcePath, "file_id", t.latest.ID)
	return nil
}

// recordResult updates tracked after a task. The caller holds w.mutex.
func (w *Watcher) recordResult(tracked *trackedFile, isAppend bool, err error) {
	switch {
	case err == nil && isAppend:
		tracked.State, tracked.appendCount = "", tracked.appendCount+1
	case err == nil:
		tracked.State, tracked.appendCount = "", 0
	case errors.Is(err, stationstore.ErrChanged):
		tracked.State, tracked.Reason = StateChanging, ""
	case errors.Is(err, piece.ErrQuotaExceeded):
		tracked.State, tracked.Reason = StateRefused, err.Error()
	default:
		if tracked.State != StateFailed && !errors.Is(err, fs.ErrNotExist) {
			w.options.Logger.Warn("cannot process a watched file", "path", tracked.Path, "error", err)
		}
		tracked.State, tracked.Reason = StateFailed, err.Error()
		tracked.retryAt = w.options.Clock.Uptime() + failureRetryDelay
	}
}
