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

// timers is the part of a trackedFile that survives a restart. Its times are of [Watcher.getTime].
type timers struct {
	fingerprint  fingerprint
	changedAt    time.Duration // when the fingerprint was first seen
	waitingSince time.Duration // when the file first differed from its accepted version
	isWaiting    bool
	// appendCount counts the consecutive versions that only extended the previous one. Each doubles
	// the settle time, which thus outgrows the pauses of a writer that flushes periodically.
	appendCount uint8
	// isOverwritten reports that a content was replaced before it was stable. Later ones do not wait.
	isOverwritten bool
	// isUnfinished reports that the file was not finished when it was accepted. It is compared again
	// once it is, because writes through a memory mapping need not change the stamp.
	isUnfinished bool
}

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
	// latestAcceptedAt is the time of the path's newest version, or 0.
	latestAcceptedAt fleet.Time
	retryAt          time.Duration
	// overwrittenAt is when the file was last overwritten, or 0.
	overwrittenAt time.Duration
	sample        sample
	lastScan      uint32
	// tornCount counts the consecutive copies after max_delay that an overwrite has spoiled.
	tornCount uint8
	priority  manifest.Priority
	action    action
	// isLikelyAccepted reports that the newest version has the file's size and modification time.
	isLikelyAccepted bool
	// isGrowing reports that the last change that could be classified was an append.
	isGrowing bool
	// isSnapshotDeferred reports that the last change fell into a gap between scans, so the file may have been
	// finished long ago. A snapshot would then deliver the final content twice, so the next scan decides.
	isSnapshotDeferred bool
	// isArchived reports that the file predates the station's store, so an earlier store may have sent it.
	isArchived bool
	isFAT      bool
	isSaved    bool // the state file has the present timers
	isBusy     bool // a worker or the scan is accessing the file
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
)

// isStable reports whether a file has stopped changing. The caller holds w.mutex.
func (w *Watcher) isStable(tracked *trackedFile, now time.Duration) bool {
	quietTime := now - tracked.changedAt
	return quietTime >= w.options.GetSettleTime()<<min(tracked.appendCount, maxSettleDoublings)
}

// isFrameComplete reports whether a file that is overwritten within its settle time is between two writes.
func (tracked *trackedFile) isFrameComplete(now time.Duration) bool {
	return tracked.isOverwritten && (tracked.sample.isClosed || now > tracked.changedAt)
}

// chooseAction returns what is due for a file. The caller holds w.mutex.
func (w *Watcher) chooseAction(tracked *trackedFile, isRemovable bool, now time.Duration) action {
	isStable := w.isStable(tracked, now)
	exceedsMaxDelay := tracked.isWaiting && now-tracked.waitingSince >= w.options.GetMaxDelay()
	switch {
	case now < tracked.retryAt && (tracked.tornCount == 0 || !isStable):
		return actionNone
	case tracked.isWaiting && (isStable || tracked.isFrameComplete(now)):
		return actionAccept
	case exceedsMaxDelay && !tracked.isSnapshotDeferred:
		return actionSnapshot
	case exceedsMaxDelay && now-tracked.changedAt >= w.getScanInterval():
		return actionAccept
	case tracked.isWaiting || !isStable:
		return actionNone
	case tracked.isUnfinished:
		return actionAccept
	case isRemovable:
		return actionRemove
	default:
		return actionNone
	}
}

// needsTracking reports whether an accepted file has more state than its verification.
func (tracked *trackedFile) needsTracking() bool {
	return tracked.isWaiting || tracked.isUnfinished || tracked.isOverwritten || tracked.appendCount > 0
}
