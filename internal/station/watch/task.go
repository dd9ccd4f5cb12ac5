package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	stationstore "courier/internal/station/store"
	"courier/internal/station/store/ingest"
	"courier/internal/storage/vfs"
)

const (
	// maxWorkerCount is the number of files of one queue that can share a group commit.
	maxWorkerCount        = 384
	maxArchiveWorkerCount = 4
	failureRetryDelay     = time.Minute
	// maxCopyPause limits the pause that the duration of a spoiled copy causes.
	maxCopyPause = time.Hour
	// maxTornCount is the number of spoiled copies from which a file is reported as failed.
	maxTornCount = 3
	// maxReasonCount limits the refused files that keep the text of their own error, and the failures that are logged for each scan.
	maxReasonCount = 1000
)

var errVanished = errors.New("the file has been removed since the scan")

type workQueue struct {
	files                       []queuedFile
	workerCount, maxWorkerCount int
	burstWorkerCount            int
	throttle                    ingest.Throttle
	// isSlow ends the bursts until the files are replaced.
	isSlow bool
}

func newWorkQueue(maxWorkerCount int) workQueue {
	return workQueue{maxWorkerCount: maxWorkerCount, throttle: ingest.NewThrottle()}
}

type queuedFile struct {
	*trackedFile
	// isCounted reports that the entry is part of [activityState.queuedCount].
	isCounted bool
	// needsTask reports that a burst has left the file.
	needsTask bool
}

func (f queuedFile) countAwaited() int {
	if f.isCounted {
		return 1
	}
	return 0
}

// startTasks replaces the queued files. When space is short, it goes to the higher priority and then
// to the oldest file, which its producer would purge first. The caller holds w.mutex.
func (w *Watcher) startTasks(ctx context.Context, due []*trackedFile) {
	slices.SortFunc(due, func(a, b *trackedFile) int { // PriorityNormal is less than PriorityBulk.
		return cmp.Or(w.rankMarker(a)-w.rankMarker(b), cmp.Compare(a.priority, b.priority), a.modTime.Compare(b.modTime))
	})
	queues := []*workQueue{&w.urgentQueue, &w.queue, &w.archiveQueue}
	for _, queue := range queues {
		queue.files, queue.isSlow = nil, false
	}
	w.reasonCount, w.activity.queuedCount = 0, 0
	for _, tracked := range due {
		queue, file := w.chooseQueue(tracked), queuedFile{trackedFile: tracked, isCounted: tracked.isAwaited}
		queue.files = append(queue.files, file)
		w.activity.queuedCount += file.countAwaited()
	}
	for _, queue := range queues {
		w.startWorkers(ctx, queue)
	}
}

// startWorkers starts a worker for each file or burst near the head of queue. It requires w.mutex.
func (w *Watcher) startWorkers(ctx context.Context, queue *workQueue) {
	count := min(len(queue.files), queue.maxWorkerCount-queue.workerCount)
	if w.startsWithBurst(queue) {
		count = min(count, maxBurstWorkerCount-queue.burstWorkerCount)
	}
	for range count {
		queue.workerCount++
		w.workers.Go(func() { w.drainQueue(ctx, queue) })
	}
}

func (w *Watcher) startsWithBurst(queue *workQueue) bool {
	return w.countBurstFiles(queue, w.overflow.minBurstCount) == w.overflow.minBurstCount
}

// takeFiles removes count files from the head of queue. It requires w.mutex.
func (w *Watcher) takeFiles(queue *workQueue, count int) []queuedFile {
	files := slices.Clone(queue.files[:count])
	clear(queue.files[:count])
	queue.files = queue.files[count:]
	for _, file := range files {
		w.activity.queuedCount -= file.countAwaited()
	}
	return files
}

// setBusy requires w.mutex.
func (w *Watcher) setBusy(file queuedFile, isBusy bool) {
	if file.isBusy = isBusy; isBusy {
		w.activity.runningCount += file.countAwaited()
	} else {
		w.activity.runningCount -= file.countAwaited()
	}
}

func (w *Watcher) chooseQueue(tracked *trackedFile) *workQueue {
	switch {
	case tracked.novelty == noveltyPredatesStore || tracked.isWaiting() && tracked.novelty == noveltyLikelyAccepted && !tracked.isFrame():
		return &w.archiveQueue
	case tracked.priority == manifest.PriorityUrgent:
		return &w.urgentQueue
	default:
		return &w.queue
	}
}

func (w *Watcher) drainQueue(ctx context.Context, queue *workQueue) {
	defer w.reportActivity()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(queue.files) > 0 && ctx.Err() == nil {
		if w.startsWithBurst(queue) {
			if queue.burstWorkerCount == maxBurstWorkerCount { // Each of them starts workers when it ends.
				break
			}
			w.runBurst(ctx, queue)
			continue
		}
		file := w.takeFiles(queue, 1)[0]
		tracked := file.trackedFile
		if tracked.isBusy || tracked.action == actionNone {
			continue
		}
		w.setBusy(file, true)
		w.startWorkers(ctx, queue)
		t := task{Watcher: w, file: *tracked, startedAt: w.getTime()}
		w.mutex.Unlock()
		err := queue.throttle.RunAcceptance(ctx, t.file.sizeBytes, func() error { return t.runAction(ctx) })
		w.mutex.Lock()
		w.setBusy(file, false)
		tracked.action = actionNone
		if t.compared != nil {
			t.recordComparison(tracked)
		}
		if t.file.action == actionComparePrefix {
			continue // The acceptance reports any error.
		}
		if err == nil {
			t.recordSuccess(tracked)
		} else if ctx.Err() == nil {
			t.recordFailure(tracked, err)
		}
	}
	queue.workerCount--
}

// task is one run of a file's action.
type task struct {
	*Watcher
	file      trackedFile // a copy
	startedAt time.Duration
	// hasSidecars reports a database whose versions differ from its main file. Only its fingerprint shows a change.
	hasSidecars bool

	// The results.
	version      *stationstore.File // has the file's content; nil if the task read nothing or removed the file
	compared     *stationstore.File // the version for which isAppend was determined, or nil
	isAppend     bool
	isNew        bool
	isUnfinished bool
}

func (w *Watcher) newRequest(relativePath string) stationstore.Request {
	request := stationstore.Request{FS: w.source, SourcePath: w.getSourcePath(relativePath), Path: w.getDeliveredPath(relativePath)}
	request.Priority, request.LossTolerance = applyRules(w.rules, relativePath)
	request.PrecedesRestore = w.options.PrecedesRestore
	return request
}

func (t *task) runAction(ctx context.Context) error {
	request := t.newRequest(t.file.relativePath)
	request.Priority, request.IsGrowing = t.file.priority, t.file.action == actionSnapshot
	request.PredatesStore = t.file.novelty == noveltyPredatesStore
	if t.file.action == actionComparePrefix {
		return t.comparePrefix(ctx, request)
	}
	info, err := t.source.Lstat(request.SourcePath)
	if errors.Is(err, fs.ErrNotExist) {
		return errVanished
	} else if err != nil {
		return err
	}
	if !request.IsGrowing && computeFingerprint(t.file.relativePath, vfs.GetStamp(info), t.file.isFAT) != t.file.getMainFingerprint() {
		return stationstore.ErrChanged
	}
	request.Expected = info
	t.hasSidecars = !t.getSidecars().IsSelfContained()
	if t.file.action == actionCompare {
		return t.compareContent(ctx, request)
	}
	var writerErr error
	if !request.IsGrowing && !t.isClosedFrame(request.Path) {
		writerErr = t.probeWriter(request.SourcePath)
	}
	t.isUnfinished = request.IsGrowing || errors.Is(writerErr, vfs.ErrHasWriter)
	if t.isUnfinished && !t.file.isWaiting() && t.startedAt-t.file.waitingSince < t.options.GetMaxDelay() {
		return nil
	}
	request.IsUnfinished = t.isUnfinished
	latest, isSuperseded, err := t.findVersion(ctx, request, info)
	if err != nil {
		return err
	}
	if t.file.action == actionRemove && !t.isUnfinished && latest != nil && !latest.IsUnfinished && (t.hasSidecars || latest.MatchesAttributes(info)) && t.isRemovable(latest) {
		return t.removeFile(ctx, latest, writerErr)
	}
	if isSuperseded && (t.isUnfinished || !latest.IsUnfinished) {
		t.version = latest
		return nil
	}
	return t.acceptContent(ctx, request, latest)
}

// isClosedFrame reports whether the close that the scan has seen makes a lease needless. After a writer was found,
// or for an empty file, it may be the close of a program that has truncated an open log.
func (t *task) isClosedFrame(path string) bool {
	if !t.file.sample.isClosed || t.file.sizeBytes == 0 || t.isStable(&t.file, t.startedAt) {
		return false
	}
	latest, err := t.options.Station.GetLatest(path)
	return err == nil && (latest == nil || !latest.IsUnfinished)
}

// acceptContent offers the file to the station, unless it equals latest, which may be nil.
func (t *task) acceptContent(ctx context.Context, request stationstore.Request, latest *stationstore.File) (err error) {
	info := request.Expected
	if latest != nil && !t.hasSidecars && (latest.State != fleet.FileSourceLost && latest.MatchesAttributes(info) || info.Size() > latest.SizeBytes) {
		if t.isAppend, err = stationstore.MatchPrefix(ctx, t.source, request, latest); err != nil {
			return err
		}
		t.compared = latest
	}
	isSame := t.isAppend && latest.MatchesAttributes(info) || t.hasSidecars && latest != nil && !t.file.isWaiting()
	isSame = isSame && (t.isUnfinished || !latest.IsUnfinished || latest.State == fleet.FileExpired)
	// Under a new stamp, the content of a version from before a restore may follow versions that the store has lost.
	isSame = isSame && (!t.file.isWaiting() || !request.PrecedesRestore(latest.GetPosition()))
	if isSame && t.file.isWaiting() && t.options.Station.HasLaterIncrement(latest) { // Only a new version ends the base's growing file.
		isSame = false
		request.PrecedesRestore = func(manifest.FileID) bool { return true }
	}
	if isSame && latest.State != fleet.FileExpired && t.getAcceptedDigest(t.file.fingerprint) == 0 { // A file that returns takes its path back.
		isDisplaced, err := t.options.Station.IsDisplaced(latest)
		if err != nil {
			return err
		}
		isSame = !isDisplaced
	}
	t.isAppend = t.isAppend && info.Size() > latest.SizeBytes
	if isSame {
		t.version = latest
		return t.resumeClearingSidecars(ctx, request, latest)
	}
	result, err := t.acceptVersion(ctx, request)
	if err == nil && result.IsDatabase {
		err = stationstore.ClearSidecars(ctx, t.options.Station, request, &result.File)
	}
	if err == nil {
		t.version, t.isNew = &result.File, true
		t.options.Logger.Debug("accepted a watched file", "path", request.Path, "file_id", result.ID, "size_bytes", result.SizeBytes)
	}
	return err
}

// comparePrefix sets t.compared and t.isAppend. A file that it cannot read counts as rewritten.
func (t *task) comparePrefix(ctx context.Context, request stationstore.Request) (err error) {
	if t.compared, err = t.options.Station.GetLatest(request.Path); t.compared == nil || err != nil {
		return err
	}
	request.IsGrowing = true
	t.isAppend, err = stationstore.MatchPrefix(ctx, t.source, request, t.compared)
	return err
}

// recordComparison requires w.mutex.
func (t *task) recordComparison(tracked *trackedFile) {
	tracked.comparedDigest, tracked.extendsVersion = shortenDigest(t.compared.SHA256), t.isAppend
	if tracked.sizeBytes > t.compared.SizeBytes {
		tracked.unacceptedBytes = tracked.sizeBytes
		if t.isAppend {
			tracked.unacceptedBytes -= t.compared.SizeBytes
		}
	}
}

// compareContent returns [stationstore.ErrChanged] unless the file still equals its version.
func (t *task) compareContent(ctx context.Context, request stationstore.Request) error {
	version, _, err := t.getVersion(t.file.relativePath, t.file.fingerprint)
	if err != nil || t.hasSidecars {
		return err
	}
	if isEqual, err := t.matchVersion(ctx, request, request.Expected, version); isEqual || err != nil {
		return err
	}
	return stationstore.ErrChanged
}

// removeFile takes the result of probeWriter. Where no lease is possible, it does not even rename the file.
func (t *task) removeFile(ctx context.Context, latest *stationstore.File, writerErr error) error {
	err := fmt.Errorf("%w: %w", errNoProof, writerErr)
	if t.hasSidecars {
		err = errNeedsSidecar
	} else if writerErr == nil {
		err = t.removeSource(ctx, t.file.relativePath, latest)
	}
	switch {
	case errors.Is(err, vfs.ErrHasWriter):
		t.isUnfinished = true
	case err != nil:
		return fmt.Errorf("accepted as %s, but remove_when=%q keeps it: %w", latest.ID, t.options.RemoveWhen, err)
	default:
		t.options.Logger.Info("removed a watched file", "source_path", t.getSourcePath(t.file.relativePath), "file_id", latest.ID)
	}
	return nil
}

// recordSuccess requires w.mutex.
func (t *task) recordSuccess(tracked *trackedFile) {
	before := tracked.timers
	tracked.state, tracked.reason = "", ""
	tracked.phase, tracked.comparedAt = phaseFinished, t.startedAt
	if t.isUnfinished {
		tracked.phase = phaseUnfinished
	}
	if t.version != nil {
		t.saveVerification(t.file.fingerprint, verification{digest: shortenDigest(t.version.SHA256), isVolatile: tracked.isFAT})
		t.annotateVolume(t.file.fingerprint, shortenDigest(t.version.SHA256), tracked.volumeID)
		tracked.waitingSince, tracked.tornCount, tracked.comparedDigest = t.startedAt, 0, 0
	}
	if tracked.newVersion = (manifest.FileID{}); t.isNew {
		if !t.isUnfinished {
			tracked.newVersion = t.version.ID
		}
		t.activity.newFileCount++
		t.totals.newDataAt = max(t.totals.newDataAt, tracked.changedAt)
		tracked.appendCount = 0
		if t.isAppend {
			tracked.appendCount = min(before.appendCount+1, maxSettleDoublings)
		}
	}
	mayRemove := t.removesFiles()
	if t.isUnfinished && mayRemove && t.startedAt-tracked.changedAt >= t.options.GetMaxDelay() {
		tracked.state, tracked.reason = fleet.FileFailed, fmt.Sprintf("accepted, but remove_when=%q keeps it: %v", t.options.RemoveWhen, vfs.ErrHasWriter)
	}
	if tracked.timers != before {
		t.saveTimers(tracked)
	}
	if !mayRemove && !tracked.needsTracking() && !tracked.isMemoryBacked {
		delete(t.files, tracked.relativePath)
	}
}

// recordFailure requires w.mutex.
func (t *task) recordFailure(tracked *trackedFile, err error) {
	tracked.tornCount, tracked.isDatabaseBusy = 0, errors.Is(err, stationstore.ErrDatabaseBusy)
	switch {
	case errors.Is(err, errVanished): // the next scan forgets it
	case errors.Is(err, stationstore.ErrChanged) && t.file.action == actionSnapshot, errors.Is(err, stationstore.ErrDatabaseBusy):
		tracked.tornCount = min(t.file.tornCount+1, maxSettleDoublings)
		pause := min(scanPauseFactor*(t.getTime()-t.startedAt), maxCopyPause)
		tracked.retryAt = t.getTime() + max(t.options.GetSettleTime()<<tracked.tornCount, pause)
		if tracked.tornCount >= maxTornCount {
			tracked.state, tracked.reason = fleet.FileFailed, err.Error()
		}
	case errors.Is(err, stationstore.ErrChanged):
		delete(t.verified, t.file.fingerprint) // a removal or a comparison may have found other content under the same stamp
		tracked.state, tracked.reason = fleet.FileChanging, ""
	case errors.Is(err, errIncompleteSet):
		tracked.state, tracked.reason = fleet.FileChanging, err.Error()
	case errors.Is(err, piece.ErrQuotaExceeded):
		tracked.state, tracked.reason = fleet.FileRefused, piece.ErrQuotaExceeded.Error()
		t.reasonCount++
		if t.reasonCount <= maxReasonCount {
			tracked.reason = err.Error()
		}
	default:
		if tracked.state != fleet.FileFailed && !errors.Is(err, fs.ErrNotExist) && t.warningCount < maxReasonCount {
			t.warningCount++
			t.options.Logger.Warn("cannot process a watched file", "path", t.getDeliveredPath(tracked.relativePath), "error", err)
		}
		tracked.state, tracked.reason = fleet.FileFailed, err.Error()
		tracked.retryAt = t.getTime() + failureRetryDelay
	}
	if tracked.isRefused() && tracked.savedRefusalMinute == 0 {
		t.saveRequest.Notify()
	}
}
