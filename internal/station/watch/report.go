package watch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"courier/internal/fleet"
)

// missedWarningTime is how long a missed file is reported. It exceeds the time that news takes to reach the base.
const missedWarningTime = 7 * 24 * time.Hour

// maxScanTime is the duration of a scan from which the counts of files are reported as outdated.
const maxScanTime = 10 * time.Minute

// File is a path in the watched directory that is not accepted in its present form.
type File struct {
	// Path is the name under which the file would be delivered.
	Path      string
	SizeBytes int64
	ModTime   time.Time
	State     fleet.FileState
	Reason    string
	// UnacceptedSince is the time of the path's newest version, or else when the file was first seen.
	UnacceptedSince fleet.Time
}

func (w *Watcher) describeFile(tracked *trackedFile) File {
	return File{
		Path: w.getDeliveredPath(tracked.relativePath), SizeBytes: tracked.sizeBytes, ModTime: tracked.modTime,
		State: tracked.state, Reason: tracked.reason, UnacceptedSince: cmp.Or(tracked.latestAcceptedAt, tracked.createdAt, w.convertTime(tracked.waitingSince)),
	}
}

// convertTime returns the wall time of a result of [Watcher.getTime].
func (w *Watcher) convertTime(event time.Duration) fleet.Time {
	return fleet.ConvertTime(w.options.Clock.Now().Add(event - w.getTime()))
}

// ListFiles returns the files that are not accepted, in the order of their paths.
func (w *Watcher) ListFiles() []File {
	var files []File
	w.mutex.Lock()
	for _, tracked := range w.files {
		if tracked.state != "" {
			files = append(files, w.describeFile(tracked))
		}
	}
	w.mutex.Unlock()
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return files
}

// ListExceptions returns the files that the base should know of, oldest first: up to maxCount each of the
// refused, the failed and the changing files. It omits a new file within its ordinary settle time.
func (w *Watcher) ListExceptions(maxCount int) []File {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var selected []*trackedFile
	lateSince := w.getTime() - 2*w.options.GetSettleTime()
	for _, tracked := range w.files {
		isGrowing := tracked.latestAcceptedAt != 0 || tracked.waitingSince < min(lateSince, tracked.changedAt)
		if tracked.state == fleet.FileRefused || tracked.state == fleet.FileFailed || tracked.state == fleet.FileChanging && isGrowing && tracked.novelty == noveltyNew {
			selected = append(selected, tracked)
		}
	}
	slices.SortFunc(selected, func(a, b *trackedFile) int {
		return cmp.Or(a.modTime.Compare(b.modTime), strings.Compare(a.relativePath, b.relativePath))
	})
	var files []File
	counts := map[fleet.FileState]int{}
	for _, tracked := range selected {
		counts[tracked.state]++
		if counts[tracked.state] <= maxCount {
			files = append(files, w.describeFile(tracked))
		}
	}
	if err := w.getScanError(); err != nil {
		files = append(files, File{Path: w.options.GetPrefix(), State: fleet.FileFailed, Reason: err.Error()})
	}
	return files
}

// HasScanned reports whether a scan has ended since the start.
func (w *Watcher) HasScanned() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.scanNumber > 1 || w.scanNumber == 1 && w.scanStartedAt.IsZero()
}

// GetScannedUntil returns the wall time at which the last finished scan began, or zero. No list has the deferred files,
// so the result precedes each of them.
func (w *Watcher) GetScannedUntil() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if deferred := w.overflow.deferred; deferred.fileCount > 0 && !deferred.oldestModTime.After(w.scannedUntil) {
		return fleet.ClampTime(deferred.oldestModTime).Add(-time.Second)
	}
	return w.scannedUntil
}

// RequestScan ends the pause before the next scan if the last one began before since.
func (w *Watcher) RequestScan(since time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.scanNumber > 0 && w.scanWallTime.Before(since) {
		w.scanRequest.Notify()
	}
}

// getScanError returns why files may have gone unnoticed. The caller holds w.mutex.
func (w *Watcher) getScanError() error {
	if !w.scanStartedAt.IsZero() && time.Since(w.scanStartedAt) > maxScanTime {
		return fmt.Errorf("the scan of %s has not ended in %s", w.options.Directory, maxScanTime)
	}
	return w.directoryErr
}

// Summary describes a watched directory.
type Summary struct {
	Directory, Prefix string
	// FileCounts counts the results of [Watcher.ListFiles], and the files beyond its limits.
	FileCounts map[fleet.FileState]int
	// UnacceptedCount files have UnacceptedBytes that exist only in the directory.
	UnacceptedCount int
	UnacceptedBytes int64
	// OldestRefused is the earliest modification time of a refused file.
	OldestRefused time.Time
	// NewDataAt is when a file last appeared or changed. IsIdle reports that max_idle_time has passed since.
	NewDataAt fleet.Time
	IsIdle    bool
	// MissedCount counts the contents that were seen, and were overwritten or purged before their acceptance.
	MissedCount int
	// MissedPath names the last of them, unless that was over a week ago.
	MissedPath string
	// Err is why the last scan could not read the directory itself, or that the present one does not end.
	Err error
}

// GetSummary returns the watcher's present state.
func (w *Watcher) GetSummary() Summary {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	summary := Summary{
		Directory: w.options.Directory, Prefix: w.options.GetPrefix(),
		NewDataAt: w.convertTime(w.totals.newDataAt), MissedCount: w.totals.missedCount, Err: w.getScanError(),
	}
	summary.IsIdle = w.options.GetMaxIdleTime() > 0 && w.getTime()-w.totals.newDataAt > w.options.GetMaxIdleTime()
	if w.getTime()-w.totals.missedAt < missedWarningTime {
		summary.MissedPath = w.totals.missedPath
	}
	counted, deferred := w.countFiles(), w.overflow.deferred
	summary.FileCounts, summary.OldestRefused = maps.Clone(counted.byState), counted.oldestRefused
	summary.UnacceptedCount, summary.UnacceptedBytes = counted.unacceptedCount+deferred.fileCount, counted.unacceptedBytes+deferred.sizeBytes
	for state, count := range map[fleet.FileState]int{
		fleet.FileChanging: deferred.fileCount - deferred.unofferedCount, fleet.FileRefused: deferred.unofferedCount - deferred.failedCount,
		fleet.FileFailed: deferred.failedCount + deferred.unreachableCount, fleet.FileIgnored: deferred.ignoredCount,
	} {
		if count > 0 {
			summary.FileCounts[state] += count
		}
	}
	return summary
}

const (
	// From minCachedFileCount tracked files on, counting them takes at most 1/countPauseFactor of the time.
	minCachedFileCount = 1 << 16
	countPauseFactor   = 100
)

// countedFiles sums the tracked files.
type countedFiles struct {
	byState         map[fleet.FileState]int
	unacceptedCount int
	unacceptedBytes int64
	oldestRefused   time.Time
	validUntil      time.Time
}

// countFiles requires w.mutex.
func (w *Watcher) countFiles() countedFiles {
	start := time.Now()
	if len(w.files) >= minCachedFileCount && start.Before(w.counted.validUntil) {
		return w.counted
	}
	counted := countedFiles{byState: map[fleet.FileState]int{}}
	for _, tracked := range w.files {
		if tracked.state != "" {
			counted.byState[tracked.state]++
		}
		if tracked.isWaiting() && tracked.unacceptedBytes > 0 {
			counted.unacceptedCount++
			counted.unacceptedBytes += tracked.unacceptedBytes
		}
		if tracked.state == fleet.FileRefused && (counted.oldestRefused.IsZero() || tracked.modTime.Before(counted.oldestRefused)) {
			counted.oldestRefused = fleet.ClampTime(tracked.modTime)
		}
	}
	counted.validUntil = start.Add(countPauseFactor * time.Since(start))
	w.counted = counted
	return counted
}
