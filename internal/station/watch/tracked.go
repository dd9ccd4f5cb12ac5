package watch

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// maxSettleDoublings limits the settle time of a growing file to 64 times the configured one.
const maxSettleDoublings = 6

// A fingerprint is a hash of a relative path and a stamp. It is part of the state file's format.
type fingerprint uint64

// computeFingerprint omits the inode on FAT, where each mount assigns new ones.
func computeFingerprint(relativePath string, stamp vfs.Stamp, isFAT bool) fingerprint {
	fields := wire.AppendSize(wire.AppendBytes(make([]byte, 0, 256), relativePath), stamp.SizeBytes)
	fields = wire.AppendTime(wire.AppendTime(fields, stamp.ModTime), stamp.ChangeTime)
	if !isFAT {
		fields = wire.AppendUvarint(fields, stamp.Inode)
	}
	return fingerprint(shortenDigest(sha256.Sum256(fields)))
}

func shortenDigest(digest [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// A verification records the content that a file had under one fingerprint. It is all that a watcher
// keeps of an accepted file.
type verification struct {
	digest   uint64 // the result of shortenDigest
	lastScan uint32
	// isFinal reports that the file needs nothing more, which saves a read of the history per scan.
	isFinal bool
	// isVolatile marks a file on FAT, which has no change time. It is compared again daily and after a start.
	isVolatile bool
}

// An annotation is what a verification cannot keep about the file that has one fingerprint. Most files have none.
type annotation struct {
	// digest is that of the last verification, if that is volatile or below a mount point. It shows that the file was accepted, not that it is unchanged.
	digest uint64
	// graceStart, if not 0, is the corrected start of remove_after, whose recorded start precedes a step of the clock.
	graceStart fleet.Time
	// volumeID is [directory.volumeID]. The annotation outlasts its file while that mount point is missing.
	volumeID uint64
	lastScan uint32
}

// phase is how far a file's present content is from needing nothing more. A scan that finds other content
// starts a waiting phase, and a successful task ends it.
type phase uint8

const (
	// phaseFinished is a file that had no writer when it was accepted.
	phaseFinished phase = iota
	// phaseUnfinished is a file that was accepted while it was being written. It is compared again once its
	// writer has gone, because writes through a memory mapping need not change the stamp.
	phaseUnfinished
	// phaseWaiting is a file that is not accepted, and whose last change has a known time.
	phaseWaiting
	// phaseWaitingAfterGap is a file that is not accepted, and last changed before or during a gap between
	// scans. It may have been finished long ago, so a snapshot could deliver its final content twice.
	phaseWaitingAfterGap
)

// pattern is how a file is being written.
type pattern uint8

const (
	patternUnknown pattern = iota
	// patternLog is a file that is appended to.
	patternLog
	// patternFrame is a file whose content was replaced before it was stable. Later contents do not wait.
	patternFrame
	// patternGrowingFrame is a frame that has been appended to: a slow upload, or an open log after its rotation.
	patternGrowingFrame
)

// novelty is how likely it is that the base lacks a waiting file's content.
type novelty uint8

const (
	noveltyNew novelty = iota
	// noveltyLikelyAccepted is a file with the size and the modification time of its newest version.
	noveltyLikelyAccepted
	// noveltyPredatesStore is a file that predates the station's store, so an earlier store may have sent it.
	noveltyPredatesStore
)

// timers is the part of a trackedFile that survives a restart. Its times are of [Watcher.getTime].
type timers struct {
	fingerprint  fingerprint
	changedAt    time.Duration // when the fingerprint was first seen
	waitingSince time.Duration // when the file first differed from its accepted version
	phase        phase
	pattern      pattern
	// appendCount counts the consecutive versions that only extended the previous one. Each doubles
	// the settle time, which thus outgrows the pauses of a writer that flushes periodically.
	appendCount uint8
}

func (t *timers) isWaiting() bool { return t.phase == phaseWaiting || t.phase == phaseWaitingAfterGap }
func (t *timers) isFrame() bool   { return t.pattern == patternFrame || t.pattern == patternGrowingFrame }
func (t *timers) isGrowing() bool { return t.pattern == patternLog || t.pattern == patternGrowingFrame }

// trackedFile is a path that may still need work. It is guarded by Watcher.mutex.
type trackedFile struct {
	timers
	relativePath string
	state        fleet.FileState // empty while the file is accepted and has no problem
	reason       string
	sizeBytes    int64
	modTime      time.Time
	inode        uint64
	// unacceptedBytes is what the file has gained since its newest version, or else its size.
	unacceptedBytes int64
	// comparedDigest identifies the version that was last compared with the start of the file, and extendsVersion is
	// the result. An overwrite resets both.
	comparedDigest uint64
	extendsVersion bool
	// needsPrefixComparison reports that unacceptedBytes is the whole size only because that comparison is missing.
	needsPrefixComparison bool
	// predatesState reports that the fingerprint was found under [state.isStateLost].
	predatesState bool
	// isMemoryBacked is [vfs.Space.IsMemoryBacked] for a file outside the index. It stays tracked, and was last read at comparedAt.
	isMemoryBacked bool
	isSaved        bool // the state file has the present timers
	isAwaited      bool // action counts for [Activity.IsAccepting]
	isBusy         bool // a worker or the scan is accessing the file
	// newVersion is zero unless the last task has accepted the finished file. It saves a lookup when the file moves to the index.
	newVersion manifest.FileID
	// latestAcceptedAt is the time of the path's newest version, or 0.
	latestAcceptedAt fleet.Time
	retryAt          time.Duration
	// database is nil unless hasSidecars has ever been true.
	database                  *databaseState
	overwrittenAt, comparedAt time.Duration
	sample                    sample
	lastScan                  uint32
	volumeID                  uint64 // [directory.volumeID]
	// createdAt is the birth time of a file without a version that may have grown between two distant scans, or 0.
	createdAt fleet.Time
	// savedRefusalMinute is the minute of modTime in the state file's refusal, or 0 if it has none.
	savedRefusalMinute int64
	// tornCount counts the consecutive copies after max_delay that an overwrite has spoiled.
	tornCount     uint8
	priority      manifest.Priority
	lossTolerance uint8
	novelty       novelty
	action        action
	isFAT         bool
	// isDatabaseBusy is the result of the last attempt on this fingerprint.
	isDatabaseBusy bool
	// hasSidecars reports a database that is not self-contained.
	hasSidecars bool
}

// computeNextPattern returns the file's pattern after a change that follows tracked.sample.
func (tracked *trackedFile) computeNextPattern(kind change) pattern {
	switch {
	case kind == changeUnknown:
		return tracked.pattern
	case kind == changeOverwritten && (tracked.isWaiting() || tracked.isFrame()):
		return patternFrame
	case kind == changeOverwritten:
		return patternUnknown
	case tracked.isFrame() && (tracked.sizeBytes == 0 || tracked.isWaiting() && !tracked.sample.isClosed):
		return patternGrowingFrame
	default:
		return patternLog
	}
}

// action is the work that is due for a file.
type action uint8

const (
	actionNone action = iota
	// actionAccept accepts a stable file, provided that its fingerprint is the same.
	actionAccept
	// actionSnapshot accepts a file that has been changing for max_delay.
	actionSnapshot
	actionRemove
	// actionCompare reads an accepted file whose stamp does not show every change.
	actionCompare
	// actionComparePrefix finds out whether a waiting file starts with its newest version.
	actionComparePrefix
)

// isStable reports whether a file has stopped changing. The caller holds w.mutex.
func (w *Watcher) isStable(tracked *trackedFile, now time.Duration) bool {
	quietTime := now - tracked.changedAt
	return quietTime >= w.options.GetSettleTime()<<min(tracked.appendCount, maxSettleDoublings)
}

// isFrameComplete reports whether a file that is overwritten within its settle time is between two writes.
// A contact can start a scan just after another, between which even a busy log has not grown.
func (w *Watcher) isFrameComplete(tracked *trackedFile, now time.Duration) bool {
	hasPaused := now > tracked.changedAt && (tracked.pattern == patternFrame || now-tracked.changedAt >= w.getScanInterval()/2)
	return tracked.isFrame() && (tracked.sample.isClosed || hasPaused)
}

// chooseAction returns what is due for a file. The caller holds w.mutex.
func (w *Watcher) chooseAction(tracked *trackedFile, isRemovable bool, now time.Duration) action {
	isStable := w.isStable(tracked, now)
	exceedsMaxDelay := tracked.isWaiting() && now-tracked.waitingSince >= w.options.GetMaxDelay()
	switch {
	case now < tracked.retryAt && (tracked.tornCount == 0 || !isStable || tracked.isDatabaseBusy):
		return actionNone
	case tracked.isWaiting() && (isStable || w.isFrameComplete(tracked, now)):
		return actionAccept
	case exceedsMaxDelay && tracked.phase == phaseWaiting:
		return actionSnapshot
	case exceedsMaxDelay && now-tracked.changedAt >= w.getScanInterval(): // the scan after a gap found no further change
		return actionAccept
	case tracked.isWaiting() && tracked.needsPrefixComparison:
		return actionComparePrefix
	case tracked.isWaiting() || !isStable:
		return actionNone
	case tracked.phase == phaseUnfinished:
		return actionAccept
	case isRemovable:
		return actionRemove
	case tracked.isMemoryBacked && now-tracked.comparedAt >= max(w.options.GetSettleTime(), time.Duration(w.memoryBytes/memoryBytesPerSecond)*time.Second):
		return actionCompare
	default:
		return actionNone
	}
}

// needsTracking reports whether an accepted file has more state than its verification.
func (tracked *trackedFile) needsTracking() bool {
	return tracked.phase != phaseFinished || tracked.isFrame() || tracked.appendCount > 0 || tracked.hasSidecars
}
