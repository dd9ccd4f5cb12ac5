package watch

import (
	"crypto/sha256"
	"io"
	"io/fs"
	"maps"
	"math/bits"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// This file keeps the memory of a watcher independent of the size of its tree. journal/large-watches.md has the alternatives.
//   - Beyond maxVerifiedCount, verifications move to the index. A file in the index needs no lookup while its version is quiet.
//   - Beyond maxWaitingCount, a new file is deferred: it is only counted. Once it has settled, a scan offers it at once,
//     and waits for the workers instead of queueing more.
//   - Beyond maxWaitingCount refused files of a priority, a further one is deferred too, although it has settled.
//
// failures.go limits the files that are skipped or have failed, and parts.go and directory_reader.go the entries of one directory.

// limits are constant outside tests.
type limits struct {
	maxVerifiedCount, maxWaitingCount int
	// maxDueCount is the number of due files at which a scan waits for the workers.
	maxDueCount int
	// minBurstCount is the number of files below which concurrent tasks are as fast as a burst.
	minBurstCount int
	// minWorkTime is the least time for which one scan does that. It is also twice the time that it has spent on scanning.
	minWorkTime time.Duration
	// windowBytes limits the names that a [directoryReader] holds.
	maxPartLength, windowBytes int
}

var defaultLimits = limits{
	maxVerifiedCount: 1 << 16, maxWaitingCount: 1 << 15, maxDueCount: 1 << 13, minBurstCount: 32, minWorkTime: 10 * time.Second,
	maxPartLength: 1 << 15, windowBytes: maxWindowBytes,
}

const (
	queuePollInterval = 2 * time.Millisecond
	// minComparisonScanCount keeps the comparisons of small files to about a tenth of a scan's time.
	minComparisonScanCount = 16
	// The listings that wait for tasks hold the index entries of at most maxOpenPartCount full parts.
	maxOpenPartCount = 8
)

// A watermark dates the changes in a directory with deferred files. Any later change gets a later time from the file
// system, whatever its clock says. If that clock steps back, a file may be accepted early, and is accepted again when it changes.
type watermark struct {
	// No file whose times are up to settled has changed within the settle time.
	settled time.Time
	// newest is the latest time of a deferred file in the scan at seenAt.
	newest time.Time
	seenAt time.Duration
}

func getLastChange(stamp vfs.Stamp) time.Time {
	if stamp.ModTime.After(stamp.ChangeTime) { // FAT has no change time.
		return stamp.ModTime
	}
	return stamp.ChangeTime
}

// deferredTotal sums the deferred files of one scan.
type deferredTotal struct {
	fileCount int
	// unofferedCount of them have settled. failedCount of those have failed, and the others wait behind refusals.
	unofferedCount, failedCount int
	// ignoredCount and unreachableCount are the paths that skipLeaf has not tracked. They are not part of fileCount.
	ignoredCount, unreachableCount int
	sizeBytes                      int64
	oldestModTime                  time.Time
	// hasDueFiles reports files that the scan had no time for.
	hasDueFiles bool
}

// overflowState is guarded by Watcher.scanMutex, and deferred by Watcher.mutex.
type overflowState struct {
	limits
	watermarks map[directoryKey]watermark
	deferred   deferredTotal
	// parts has those of the last scan, except for the first of each directory.
	parts []directoryPart
	// unoffered has the settled files that the last scan of each directory has deferred because others were refused.
	unoffered map[directoryKey]*unofferedFiles
	// deferredPredateState is [trackedFile.predatesState] for the deferred files.
	deferredPredateState bool
	// walkTime is the duration of the last scan without lastWorkTime, its waits for the workers.
	walkTime, lastWorkTime time.Duration
	// comparisonScanCount is the number of scans that compare each indexed file on a memory-backed file system once.
	comparisonScanCount uint64
	// retryScanCount is the number of scans that try each failed file of the index once.
	retryScanCount uint64
}

// overflowScan is the part of a scan that this file maintains.
type overflowScan struct {
	isSpilling bool // verifications move to the index
	// waitingCount estimates the tracked files that wait for their first attempt.
	waitingCount int
	// refusedCounts has the tracked files that are refused, by priority.
	refusedCounts [manifest.PriorityBulk + 1]int
	// failedCount has the tracked files for which hasFailed is true, and skippedCounts those that a scan has skipped.
	failedCount   int
	skippedCounts map[fleet.FileState]int
	// running has the files whose tasks had not ended at the last call of runDueFiles.
	running       map[*trackedFile]bool
	nextUnoffered map[directoryKey]*unofferedFiles
	// members and settled are the results of [Station.ListQuietIDs].
	members, settled   custody.IDSet
	open               []*listing                // the listings that may have candidates
	openEntryCount     int                       // the sum of their entries
	partNames          map[directoryKey][]string // the result of collectPartNames
	nextParts          []directoryPart
	nextWatermarks     map[directoryKey]watermark
	total              deferredTotal
	workTime           time.Duration
	indexedMemoryBytes int64
}

// A listing is one part of a directory during a scan.
type listing struct {
	key          directoryKey
	part         directoryPart
	relativePath string
	volumeID     uint64
	entries      []indexEntry // from the index
	isSeen       []bool
	// candidates may enter the index once their tasks have ended, and added have.
	candidates []candidate
	added      []indexEntry
	mustWrite  bool
	// isComplete reports that every entry of the directory was read, and isEnded that no more will be.
	isComplete, isEnded bool
	watermark           watermark
	newestDeferred      time.Time
	// previousUnoffered has the counts of the previous scan. After a split, the second half shares them and ends their listing.
	previousUnoffered *unofferedFiles
	isSplit           bool
}

type candidate struct {
	relativePath string
	fingerprint  fingerprint
	stamp        vfs.Stamp
	// tracked, unless it is nil, has the result of the file's task even after the watcher has forgotten it.
	tracked *trackedFile
}

func (s *scan) startOverflow() {
	s.mutex.Lock()
	s.isSpilling = len(s.verified) > s.overflow.maxVerifiedCount
	s.skippedCounts = map[fleet.FileState]int{}
	for _, tracked := range s.files {
		if tracked.isWaiting() && tracked.state != fleet.FileRefused && tracked.state != fleet.FileFailed {
			s.waitingCount++
		} else if tracked.fingerprint == 0 {
			s.skippedCounts[tracked.state]++
		}
	}
	s.countRefusals()
	s.mutex.Unlock()
	s.nextUnoffered = map[directoryKey]*unofferedFiles{}
	s.nextWatermarks, s.partNames = map[directoryKey]watermark{}, s.collectPartNames()
	s.overflow.comparisonScanCount = max(s.overflow.comparisonScanCount, minComparisonScanCount)
	s.overflow.retryScanCount = max(uint64(1)<<bits.Len(uint(s.overflow.deferred.failedCount/s.overflow.maxDueCount)), minComparisonScanCount)
	if len(s.index.directories) > 0 {
		s.members, s.settled = s.options.Station.ListQuietIDs()
	}
}

// openListing starts the part of d from firstName on. firstHalf, unless it is nil, has had those names until now.
func (s *scan) openListing(d directory, firstName string, firstHalf *listing) *listing {
	l := &listing{key: computeDirectoryKey(d.relativePath), relativePath: d.relativePath, volumeID: d.volumeID}
	if l.part = (directoryPart{l.key, firstName}); firstName != "" {
		l.key, s.nextParts = computeDirectoryKey(d.relativePath+"\x00"+firstName), append(s.nextParts, l.part)
	}
	if firstHalf == nil {
		l.entries, l.watermark, l.previousUnoffered = s.readEntries(l.key), s.overflow.watermarks[l.key], s.overflow.unoffered[l.key]
	} else {
		l.entries, l.watermark, l.previousUnoffered = firstHalf.entries, firstHalf.watermark, firstHalf.previousUnoffered
		l.mustWrite, firstHalf.isSplit = len(l.entries) > 0, true
	}
	l.isSeen = make([]bool, len(l.entries))
	if !l.watermark.newest.IsZero() && s.getTime()-l.watermark.seenAt >= s.options.GetSettleTime() {
		l.watermark = watermark{settled: l.watermark.newest}
	}
	s.open, s.openEntryCount = append(s.open, l), s.openEntryCount+len(l.entries)
	return l
}

func (s *scan) endListing(l *listing) {
	if l.previousUnoffered != nil && !l.isSplit {
		l.previousUnoffered.isListed = l.isComplete
	}
	if l.isEnded = true; !l.newestDeferred.IsZero() {
		if l.watermark.newest.IsZero() {
			l.watermark.newest, l.watermark.seenAt = l.newestDeferred, s.getTime()
		}
		s.nextWatermarks[l.key] = l.watermark
	}
	mayWait := len(l.entries) == 0 || s.openEntryCount <= maxOpenPartCount*s.overflow.maxPartLength // A later scan moves the rest.
	if (len(l.candidates) == 0 || len(s.due) == 0 || !mayWait) && s.saveListing(l, mayWait) {
		s.open = slices.DeleteFunc(s.open, func(other *listing) bool { return other == l })
	}
}

// isQuiet reports whether a file with the content of the version id needs no work.
func (s *scan) isQuiet(id manifest.FileID) bool {
	return s.members.Contains(id) && s.options.RemoveWhen != config.RemoveWhenAccepted || s.settled.Contains(id) && !s.removesFiles()
}

// hasWorkTime reports whether the scan may take on more files that are due at once.
func (s *scan) hasWorkTime() bool {
	hasTime := s.workTime < max(s.overflow.minWorkTime, 2*s.overflow.walkTime)
	s.total.hasDueFiles = s.total.hasDueFiles || !hasTime
	return hasTime
}

// scanRegularFile is scanFile unless the file is quiet in the index, or is deferred.
func (s *scan) scanRegularFile(relativePath string, info fs.FileInfo, parent directory) error {
	if parent.sidecarOwners[path.Base(relativePath)] { // Its fingerprint depends on other files.
		return s.scanFile(relativePath, info, parent)
	}
	l, stamp := parent.listing, vfs.GetStamp(info)
	key := computeFingerprint(relativePath, stamp, parent.isFAT)
	position, isIndexed := slices.BinarySearchFunc(l.entries, indexEntry{fingerprint: key}, compareEntries)
	isRetry := isIndexed && l.entries[position].isFailure()
	if isRetry {
		l.previousUnoffered.markSeen(stamp)
		if !s.isRetryDue(key) || s.isBehindRefusals(relativePath) || !s.hasWorkTime() {
			l.isSeen[position] = true
			s.countFailure(l, stamp)
			return nil
		}
		isIndexed, l.mustWrite = false, true
	}
	if isIndexed && parent.isMemoryBacked && s.hasMappedWrite(relativePath, l.entries[position], info.Size()) {
		l.mustWrite = true // The next scan finds a new file.
		return nil
	} else if isIndexed {
		if l.isSeen[position] = true; s.isQuiet(l.entries[position].version) || !s.hasWorkTime() {
			return nil
		}
	}
	s.mutex.Lock()
	if s.indexFailure(l, relativePath, key, stamp) {
		s.mutex.Unlock()
		return nil
	}
	_, isVerified := s.verified[key]
	isNew := !isIndexed && !isVerified && s.files[relativePath] == nil
	if isIndexed && !isVerified {
		s.verified[key] = verification{digest: l.entries[position].digest, lastScan: s.scanNumber}
	}
	s.mutex.Unlock()

	isOverflow := isIndexed
	hasSettled := isRetry || !l.watermark.settled.IsZero() && !getLastChange(stamp).After(l.watermark.settled)
	if isNew && !isRetry {
		l.previousUnoffered.markSeen(stamp)
	}
	isBlocked := isNew && s.isBehindRefusals(relativePath)
	if isNew && (hasSettled || isBlocked || !s.hasRoomFor(relativePath)) { // A settled file that took free room would wait once more.
		if hasSettled && isBlocked {
			s.addUnoffered(l, stamp)
		}
		if !hasSettled || isBlocked || !s.hasWorkTime() {
			s.deferFile(l, stamp)
			return nil
		}
		s.trackSettledFile(relativePath, key)
		isOverflow, s.isSpilling = true, true
	} else if isNew {
		s.waitingCount++
	}
	parent.usesIndex = isIndexed || s.isSpilling
	err := s.scanFile(relativePath, info, parent)
	if isIndexed && !s.returnToIndex(relativePath, l.entries[position]) {
		l.isSeen[position], l.mustWrite = false, true
	} else if !isIndexed && s.isSpilling && !parent.isFAT {
		s.mutex.Lock()
		l.candidates = append(l.candidates, candidate{relativePath, key, stamp, s.files[relativePath]})
		s.mutex.Unlock()
	}
	if isOverflow && len(s.due) >= s.overflow.maxDueCount {
		s.runDueFiles()
	}
	return err
}

// hasMappedWrite compares an indexed file on a memory-backed file system with entry, if this scan is its turn.
func (s *scan) hasMappedWrite(relativePath string, entry indexEntry, sizeBytes int64) bool {
	s.indexedMemoryBytes += sizeBytes
	if (uint64(entry.fingerprint)+uint64(s.scanNumber))%s.overflow.comparisonScanCount != 0 {
		return false
	}
	hasher := sha256.New()
	err := s.source.RunWithTimeout(s.getSourcePath(relativePath), func(fileSystem vfs.FS) error {
		file, err := fileSystem.OpenFile(s.getSourcePath(relativePath), os.O_RDONLY|syscall.O_NONBLOCK, 0) // A FIFO may have taken the name.
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.CopyBuffer(hasher, io.NewSectionReader(file, 0, sizeBytes), make([]byte, min(sizeBytes+1, 64<<10)))
		return err
	})
	return err == nil && shortenDigest([sha256.Size]byte(hasher.Sum(nil))) != entry.digest
}

// hasRoomFor reports whether a new file is tracked. Urgent files have room of their own.
func (s *scan) hasRoomFor(relativePath string) bool {
	if s.waitingCount < s.overflow.maxWaitingCount {
		return true
	}
	priority, _ := applyRules(s.rules, relativePath)
	return priority == manifest.PriorityUrgent && s.waitingCount < 2*s.overflow.maxWaitingCount
}

func (s *scan) deferFile(l *listing, stamp vfs.Stamp) {
	if changedAt := getLastChange(stamp); l.newestDeferred.IsZero() || changedAt.After(l.newestDeferred) {
		l.newestDeferred = changedAt
	}
	s.total.addFile(stamp)
	s.changeCount++
}

func (t *deferredTotal) addFile(stamp vfs.Stamp) {
	if t.fileCount == 0 || stamp.ModTime.Before(t.oldestModTime) {
		t.oldestModTime = stamp.ModTime
	}
	t.fileCount++
	t.sizeBytes += stamp.SizeBytes
}

// trackSettledFile starts the timers of a file that has not changed within the settle time.
func (s *scan) trackSettledFile(relativePath string, key fingerprint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracked, since := s.trackPath(relativePath), s.getTime()-s.options.GetSettleTime()
	tracked.timers = timers{fingerprint: key, changedAt: since, waitingSince: since, phase: phaseWaiting}
	tracked.predatesState = s.overflow.deferredPredateState
	s.changeCount++
}

// returnToIndex forgets a verification that came from entry, and reports whether that is still all there is to know.
func (s *scan) returnToIndex(relativePath string, entry indexEntry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIndexable(relativePath, entry) {
		s.forgetVerification(entry.fingerprint)
		return true
	}
	if verified, isVerified := s.verified[entry.fingerprint]; isVerified {
		s.saveVerification(entry.fingerprint, verified)
	}
	return false
}

// isIndexable reports whether entry can stand for all that the watcher knows of a file. It requires w.mutex.
func (s *scan) isIndexable(relativePath string, entry indexEntry) bool {
	verified, isVerified := s.verified[entry.fingerprint]
	return isVerified && verified.digest == entry.digest && !verified.isVolatile && s.files[relativePath] == nil &&
		s.superseded[entry.fingerprint] == nil && s.annotations[entry.fingerprint].graceStart == 0
}

// forgetVerification leaves the state file's records to its next rewrite. It requires w.mutex.
func (s *scan) forgetVerification(key fingerprint) {
	delete(s.verified, key)
	delete(s.annotations, key)
}

// runDueFiles starts the tasks that are due so far, and waits until the workers have taken them all.
func (s *scan) runDueFiles() {
	start, due := time.Now(), s.due
	s.mutex.Lock()
	s.startTasks(s.ctx, append(due, s.listReturnedFiles()...))
	s.due = nil
	for s.ctx.Err() == nil && len(s.urgentQueue.files)+len(s.queue.files)+len(s.archiveQueue.files) > 0 && s.hasWorkTime() {
		s.mutex.Unlock()
		time.Sleep(queuePollInterval)
		s.workTime, start = s.workTime+time.Since(start), time.Now()
		s.mutex.Lock()
	}
	due, s.running = slices.AppendSeq(due, maps.Keys(s.running)), map[*trackedFile]bool{}
	for _, tracked := range due {
		switch {
		case s.files[tracked.relativePath] != tracked:
		case tracked.isBusy:
			s.running[tracked] = true
		case tracked.action != actionNone: // The end of the scan queues it again.
			s.due = append(s.due, tracked)
		case tracked.state == "" && !tracked.needsTracking() && !tracked.isMemoryBacked: // With remove_when it would stay until the next scan.
			delete(s.files, tracked.relativePath)
		}
	}
	s.countRefusals()
	s.mutex.Unlock()
	s.saveListings(true)
	s.syncState()
	s.workTime += time.Since(start)
}

// listReturnedFiles returns the files that a burst has left since the last call of runDueFiles. It requires w.mutex.
func (s *scan) listReturnedFiles() (files []*trackedFile) {
	for tracked := range s.running {
		if !tracked.isBusy && tracked.action != actionNone {
			files = append(files, tracked)
		}
	}
	return files
}

func (s *scan) saveListings(mayWait bool) {
	s.open = slices.DeleteFunc(s.open, func(l *listing) bool { return s.saveListing(l, mayWait) })
}

// saveListing moves the verifications and failures of the candidates to l. If mayWait is true, those with a task stay
// candidates. Once l has ended and has none, saveListing writes it if it has changed enough.
func (s *scan) saveListing(l *listing, mayWait bool) (isSaved bool) {
	l.candidates = slices.DeleteFunc(l.candidates, func(c candidate) bool { return !s.indexCandidate(l, c) || !mayWait })
	if !l.isEnded || len(l.candidates) > 0 {
		return false
	}
	s.writeListing(l)
	s.openEntryCount -= len(l.entries)
	return true
}

// indexCandidate moves c to l if it can, and reports whether it must wait for a task.
func (s *scan) indexCandidate(l *listing, c candidate) (hasTask bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tracked := s.files[c.relativePath]; tracked != nil {
		return !s.indexFailure(l, c.relativePath, c.fingerprint, c.stamp) && (tracked.isBusy || tracked.action != actionNone || s.running[tracked])
	}
	entry := indexEntry{fingerprint: c.fingerprint, digest: s.verified[c.fingerprint].digest}
	if c.tracked != nil && c.tracked.fingerprint == c.fingerprint {
		entry.version = c.tracked.newVersion
	}
	if entry.version == (manifest.FileID{}) {
		s.mutex.Unlock()
		latest, err := s.options.Station.GetLatest(s.getDeliveredPath(c.relativePath))
		s.mutex.Lock()
		if err != nil || latest == nil || latest.IsUnfinished || latest.State == fleet.FileSourceLost {
			return false
		}
		entry.digest, entry.version = shortenDigest(latest.SHA256), latest.ID
	}
	if s.isIndexable(c.relativePath, entry) {
		l.added = append(l.added, entry)
		s.forgetVerification(c.fingerprint)
	}
	return false
}

func (s *scan) writeListing(l *listing) {
	entries := l.added
	for position, entry := range l.entries {
		if l.isSeen[position] || !l.isComplete && !l.mustWrite {
			entries = append(entries, entry)
		}
	}
	// An obsolete entry does no harm for a while, so a directory whose oldest files are purged is not written by each scan.
	if obsoleteCount := len(l.entries) + len(l.added) - len(entries); len(l.added) == 0 && !l.mustWrite && obsoleteCount <= len(l.entries)/8 {
		return
	}
	if !s.writeEntries(l.key, l.part, l.volumeID, entries) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, entry := range l.added {
			if !entry.isFailure() {
				s.saveVerification(entry.fingerprint, verification{digest: entry.digest})
			}
		}
	}
}

// finishOverflow ends a scan that took duration. The caller must not hold w.mutex.
func (s *scan) finishOverflow(duration time.Duration) {
	s.saveListings(false)
	s.forgetUnseenDirectories()
	s.reportUnoffered()
	s.overflow.parts = s.nextParts
	s.overflow.watermarks, s.overflow.walkTime, s.overflow.lastWorkTime = s.nextWatermarks, duration-s.workTime, s.workTime
	// A power of two rarely changes, so that each file gets its turn.
	s.overflow.comparisonScanCount = 1 << bits.Len(uint(float64(s.indexedMemoryBytes)/memoryBytesPerSecond/s.getScanInterval().Seconds()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.overflow.deferredPredateState = s.total.fileCount > 0 && (s.isStateLost || s.overflow.deferredPredateState)
	if s.overflow.deferred = s.total; s.isSpilling { // A map does not shrink.
		s.verified, s.annotations = maps.Collect(maps.All(s.verified)), maps.Collect(maps.All(s.annotations))
	}
}

// choosePause returns the time until the next scan, which is ordinaryPause unless deferred files wait for it.
func (w *Watcher) choosePause(ordinaryPause time.Duration) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch deferred := w.overflow.deferred; {
	case deferred.hasDueFiles:
		return minScanInterval
	case deferred.fileCount > deferred.unofferedCount:
		return w.getScanInterval()
	}
	return ordinaryPause
}
