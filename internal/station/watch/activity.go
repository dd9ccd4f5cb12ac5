package watch

import (
	"math"
	"time"

	"courier/internal/fleet"
)

const (
	// maxContactScanTime is the duration of a scan from which a contact does not start or await one.
	maxContactScanTime = time.Second
	// maxSettleWait limits how long after a scan the next awaited file may become stable. It joins the batches in
	// which a burst becomes due, one for each scan.
	maxSettleWait = maxScanInterval
)

// Activity tells a contact whether waiting gains files.
type Activity struct {
	// IsAccepting reports that files which the station lacks are being accepted, or are due.
	IsAccepting bool
	// ExpectsFiles reports that files from before the start of the latest contact may be about to become due.
	// Later files do not count, because an instrument that keeps writing would hold the peer for ever.
	ExpectsFiles bool
	// NewFileCount is the number of versions that the watcher has added.
	NewFileCount uint64
}

// activityState is guarded by Watcher.mutex.
type activityState struct {
	// queuedCount and runningCount count the tasks of files with isAwaited.
	queuedCount, runningCount int
	// isScanning reports a scan that will queue such tasks, or may have taken their files from the queues.
	isScanning   bool
	newFileCount uint64
	// contactScanNumber is the first scan after contactStartedAt, the start of the latest contact. It ended at contactCutoff.
	contactScanNumber               uint32
	contactStartedAt, contactCutoff time.Duration
	expectsFiles                    bool
	// scanDuration is the shorter of the last two periodic scans.
	scanDuration time.Duration
	// isLarge reports a tree that had an index at the start, until scanDuration is known.
	isLarge bool
	// reported is the activity at the last call of [Options.NotifyActivity], without its count.
	reported Activity
}

// settlingFiles is what a scan has found of the new files that are not due yet. An empty file counts as one byte.
type settlingFiles struct {
	// nextBytes is the size of those from before the latest contact that settle within maxSettleWait.
	// laterBytes is the size of those that have appeared since the start of that contact.
	nextBytes, laterBytes int64
}

// isWorthWaiting is false at an instrument that writes at a constant rate, where a later departure leaves as much behind.
// The factor allows for scans of unequal intervals.
func (f settlingFiles) isWorthWaiting() bool { return f.nextBytes > 2*f.laterBytes }

// GetActivity takes constant time.
func (w *Watcher) GetActivity() Activity {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.activity.describe()
}

func (a *activityState) describe() Activity {
	return Activity{a.queuedCount+a.runningCount > 0 || a.isScanning, a.expectsFiles, a.newFileCount}
}

// NoteContactStart requests a scan, so that the contact waits for the files that the directory has now.
func (w *Watcher) NoteContactStart() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if a := &w.activity; a.scanDuration < maxContactScanTime && !a.isLarge && w.directoryErr == nil {
		a.contactScanNumber, a.contactStartedAt, a.contactCutoff = w.scanNumber+1, w.getTime(), math.MaxInt64
		a.expectsFiles, a.reported.ExpectsFiles = true, true
		w.scanRequest.Notify()
	}
}

// reportActivity calls [Options.NotifyActivity] if a flag of the activity has changed. The caller must not hold w.mutex.
func (w *Watcher) reportActivity() {
	w.mutex.Lock()
	current, previous := w.activity.describe(), w.activity.reported
	current.NewFileCount = 0
	w.activity.reported = current
	w.mutex.Unlock()
	if current != previous && w.options.NotifyActivity != nil {
		w.options.NotifyActivity()
	}
}

// noteActivity follows the choice of tracked.action. Files that were refused or have failed hold no contact, nor do
// those that only need a comparison. The caller holds w.mutex.
func (s *scan) noteActivity(tracked *trackedFile, now time.Duration) {
	isNew := tracked.isWaiting() && tracked.state == fleet.FileChanging && tracked.novelty != noveltyLikelyAccepted
	tracked.isAwaited = isNew && (tracked.action == actionAccept || tracked.action == actionSnapshot)
	s.activity.isScanning = s.activity.isScanning || tracked.isAwaited
	// A log is probably between two writes.
	isLog := s.hasIncrements(tracked) || tracked.needsPrefixComparison || tracked.extendsVersion
	isSettling := isNew && !tracked.isAwaited && tracked.tornCount == 0 && !isLog
	isClockRunning := now > s.activity.contactStartedAt // The emulator's clock stands still until the contact is done.
	switch {
	case !isSettling || !isClockRunning:
	case tracked.changedAt > s.activity.contactCutoff:
		s.settling.laterBytes += tracked.sizeBytes + 1
	case s.isStable(tracked, now+maxSettleWait):
		s.settling.nextBytes += tracked.sizeBytes + 1
	}
}

// finishActivity ends a scan. The caller holds w.mutex.
func (s *scan) finishActivity() {
	a := &s.activity
	if s.scanNumber == a.contactScanNumber {
		a.contactCutoff = s.getTime()
	}
	a.isScanning = false
	a.expectsFiles = a.contactScanNumber > 0 && (s.settling.isWorthWaiting() || s.scanNumber < a.contactScanNumber)
}
