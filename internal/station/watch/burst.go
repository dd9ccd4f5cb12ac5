package watch

import (
	"context"
	"path"
	"slices"

	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// New short files that follow each other in a queue are offered as a burst. Those that it leaves return to the head of the
// queue, and get a task each. journal/bursts.md has the measurements.

// maxBurstWorkerCount lets some bursts of a queue be read while others wait for their commits.
const maxBurstWorkerCount = 4

// isBurstCandidate requires w.mutex.
func (w *Watcher) isBurstCandidate(file queuedFile) bool {
	isPlain := file.latestAcceptedAt == 0 && file.novelty == noveltyNew && !file.isFrame() && file.database == nil && !w.isMarker(file.relativePath)
	return isPlain && !file.needsTask && !file.isBusy && file.action == actionAccept && file.isWaiting() && file.state == fleet.FileChanging &&
		file.sizeBytes <= stationstore.MaxBurstFileBytes
}

// countBurstFiles returns the length of the burst at the head of queue, up to maxCount. It requires w.mutex.
func (w *Watcher) countBurstFiles(queue *workQueue, maxCount int) (count int) {
	var totalBytes int64
	for _, file := range queue.files[:min(len(queue.files), maxCount)] {
		totalBytes += file.sizeBytes
		if queue.isSlow || !w.isBurstCandidate(file) || totalBytes > stationstore.MaxBurstBytes ||
			file.priority != queue.files[0].priority || file.lossTolerance != queue.files[0].lossTolerance {
			break
		}
		count++
	}
	return count
}

// runBurst offers the burst at the head of queue. It requires w.mutex, and releases it meanwhile.
func (w *Watcher) runBurst(ctx context.Context, queue *workQueue) {
	queued := w.takeFiles(queue, w.countBurstFiles(queue, stationstore.MaxBurstCount))
	startedAt, files, fingerprints := w.getTime(), make([]stationstore.BurstFile, len(queued)), make([]fingerprint, len(queued))
	for index, file := range queued {
		w.setBusy(file, true)
		relativePath, key, isFAT := file.relativePath, file.fingerprint, file.isFAT
		fingerprints[index], files[index] = key, stationstore.BurstFile{Path: relativePath, SizeBytes: file.sizeBytes, IsExpected: func(stamp vfs.Stamp) bool {
			return computeFingerprint(relativePath, stamp, isFAT) == key
		}}
	}
	common := stationstore.Request{FS: w.source, Priority: queued[0].priority, LossTolerance: queued[0].lossTolerance}
	queue.burstWorkerCount++
	w.mutex.Unlock()
	for index := range files {
		files[index].SourcePath, files[index].Path = w.getSourcePath(files[index].Path), w.getDeliveredPath(files[index].Path)
	}
	isSlow := w.options.Station.AcceptBurst(ctx, common, files)
	w.mutex.Lock()
	queue.burstWorkerCount--
	queue.isSlow = queue.isSlow || isSlow
	var remaining []queuedFile
	t := task{Watcher: w, startedAt: startedAt, isNew: true}
	for index, file := range queued {
		if w.setBusy(file, false); files[index].Accepted == nil {
			w.activity.queuedCount += file.countAwaited()
			file.needsTask = true
			remaining = append(remaining, file)
			continue
		}
		file.action, t.file.fingerprint, t.version = actionNone, fingerprints[index], files[index].Accepted
		t.recordSuccess(file.trackedFile)
	}
	queue.files = slices.Insert(queue.files, 0, remaining...)
	w.startWorkers(ctx, queue)
}

// A pathBatch finds out at once which of some files in one directory have no version.
type pathBatch struct {
	directoryPath string // relative
	names         []string
	isNew         []bool // nil until the first question
}

// isNewPath reports whether the station had no version of the file with the base name at the first question about its batch.
func (s *scan) isNewPath(batch *pathBatch, name string) bool {
	if batch.isNew == nil {
		paths, directoryPath := make([]string, len(batch.names)), s.getDeliveredPath(batch.directoryPath)
		for index, name := range batch.names {
			paths[index] = path.Join(directoryPath, name)
		}
		var err error
		if batch.isNew, err = s.options.Station.SelectNewPaths(paths); err != nil { // The lookup of each path reports it.
			batch.isNew = make([]bool, len(paths))
		}
	}
	index, isFound := slices.BinarySearch(batch.names, name)
	return isFound && batch.isNew[index]
}
