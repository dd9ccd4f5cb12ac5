package watch

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"courier/internal/config"
	stationstore "courier/internal/station/store"
)

// maxSettleDoublings limits the settle time of a growing file to 64 times the configured one.
const maxSettleDoublings = 6

// trackedFile is a path that may still need work. Its State is empty while it is accepted and
// unchanged. It is guarded by Watcher.mutex. Its times are uptimes, because the wall clocks of both
// the station and the instrument may be wrong.
type trackedFile struct {
	File
	lastScan     int
	changedAt    time.Duration // when the present attributes were first seen
	waitingSince time.Duration // when it first differed from its accepted version
	retryAt      time.Duration
	// appendCount counts the consecutive versions that only extended the previous one. Each doubles
	// the settle time, which thus outgrows the pauses of a writer that flushes periodically.
	appendCount int
	isBusy      bool // a worker has it
}

// scanTree updates the tracked files from the disk, and starts the work that is due.
func (w *Watcher) scanTree(ctx context.Context) {
	w.scanNumber++
	tasks, err := w.scanDirectory(ctx, "", nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && w.directoryErr == nil {
		w.options.Logger.Error("cannot read the watched directory", "error", err)
	}
	w.directoryErr = err
	maps.DeleteFunc(w.files, func(_ string, tracked *trackedFile) bool { return tracked.lastScan != w.scanNumber })
	maps.DeleteFunc(w.finished, func(_ uint64, lastScan int) bool { return lastScan != w.scanNumber })
	w.startTasks(ctx, tasks)
}

// scanDirectory appends the tasks of a subtree. It follows no symbolic link below the root.
func (w *Watcher) scanDirectory(ctx context.Context, relativePath string, tasks []task) ([]task, error) {
	entries, err := w.options.FS.ReadDir(filepath.Join(w.options.Directory, relativePath))
	for _, entry := range entries {
		if ctx.Err() != nil {
			break
		}
		childPath := path.Join(relativePath, entry.Name())
		var childErr error
		if tasks, childErr = w.scanEntry(ctx, childPath, entry, tasks); childErr != nil && !errors.Is(childErr, fs.ErrNotExist) {
			w.markSkipped(childPath, StateFailed, childErr.Error())
		}
	}
	return tasks, err
}

func (w *Watcher) scanEntry(ctx context.Context, relativePath string, entry fs.DirEntry, tasks []task) ([]task, error) {
	info, err := entry.Info()
	if err != nil {
		return tasks, err
	}
	type attributes struct {
		path                          string
		sizeBytes, modTimeNanoseconds int64
	}
	key := maphash.Comparable(w.hashSeed, attributes{relativePath, info.Size(), info.ModTime().UnixNano()})
	if _, isFinished := w.finished[key]; isFinished {
		w.finished[key] = w.scanNumber
		return tasks, nil
	}
	if reason := w.findIgnoreReason(relativePath, info); reason != "" {
		w.markSkipped(relativePath, StateIgnored, reason)
		return tasks, nil
	}
	if info.IsDir() {
		return w.scanDirectory(ctx, relativePath, tasks)
	}

	// The lock keeps a worker from finishing between the lookup and the decision.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tracked := w.trackPath(relativePath)
	if tracked.isBusy {
		return tasks, nil
	}
	latest, err := w.options.Station.GetLatest(tracked.Path)
	if err != nil {
		return tasks, err
	}
	isAccepted := latest != nil && latest.State != stationstore.StateSourceLost && latest.MatchesAttributes(info)
	isRemoval := isAccepted && w.isRemovable(latest.State)
	if isDue := w.observeFile(tracked, info, isAccepted); isDue && (isRemoval || !isAccepted) {
		request := stationstore.Request{SourcePath: filepath.Join(w.options.Directory, relativePath), Path: tracked.Path, Expected: info}
		request.Priority, request.LossTolerance = applyRules(w.rules, relativePath)
		return append(tasks, task{request, tracked, latest, isRemoval}), nil
	}
	if isAccepted && !isRemoval {
		tracked.State = ""
		if latest.State != stationstore.StatePending && tracked.appendCount == 0 {
			w.finished[key] = w.scanNumber
			delete(w.files, relativePath)
		}
	}
	return tasks, nil
}

func (w *Watcher) findIgnoreReason(relativePath string, info fs.FileInfo) string {
	for _, r := range w.ignoreRules {
		if r.matchesPath(relativePath) {
			return fmt.Sprintf("matches the ignore pattern %q", r.Pattern)
		}
	}
	switch {
	case info.Mode()&fs.ModeSymlink != 0:
		return "symbolic link"
	case !info.IsDir() && !info.Mode().IsRegular():
		return "not a regular file"
	case slices.ContainsFunc(w.options.ExcludedDirectories, func(excluded fs.FileInfo) bool { return os.SameFile(excluded, info) }):
		return "the node's own directory"
	}
	return ""
}

func (w *Watcher) isRemovable(state stationstore.State) bool {
	return w.options.RemoveWhen == config.RemoveWhenAccepted && (state == stationstore.StatePending || state == stationstore.StateDelivered) ||
		w.options.RemoveWhen == config.RemoveWhenDelivered && state == stationstore.StateDelivered
}

// trackPath notes that the current scan saw a path. The caller holds w.mutex.
func (w *Watcher) trackPath(relativePath string) *trackedFile {
	tracked := w.files[relativePath]
	if tracked == nil {
		tracked = &trackedFile{File: File{Path: path.Join(w.options.GetPrefix(), relativePath)}}
		w.files[relativePath] = tracked
	}
	tracked.lastScan = w.scanNumber
	return tracked
}

func (w *Watcher) markSkipped(relativePath string, state State, reason string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tracked := w.trackPath(relativePath)
	tracked.State, tracked.Reason, tracked.waitingSince = state, reason, w.options.Clock.Uptime()
}

// observeFile records a file's attributes and reports whether it has waited long enough. The caller
// holds w.mutex.
func (w *Watcher) observeFile(tracked *trackedFile, info fs.FileInfo, isAccepted bool) (isDue bool) {
	now := w.options.Clock.Uptime()
	if tracked.State == "" {
		tracked.waitingSince = now
	}
	if info.Size() != tracked.SizeBytes || !info.ModTime().Equal(tracked.ModTime) {
		tracked.SizeBytes, tracked.ModTime, tracked.changedAt, tracked.retryAt = info.Size(), info.ModTime(), now, 0
		if !isAccepted && tracked.State != StateRefused {
			tracked.State, tracked.Reason = StateChanging, ""
		}
	}
	if now-tracked.changedAt >= w.options.GetMaxDelay() {
		tracked.appendCount = 0
	}
	isSettled := now-tracked.changedAt >= w.options.GetSettleTime()<<min(tracked.appendCount, maxSettleDoublings)
	return now >= tracked.retryAt && (isSettled || now-tracked.waitingSince >= w.options.GetMaxDelay())
}
