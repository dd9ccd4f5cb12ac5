package watch

import (
	"io/fs"
	"path"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

// archiveCopyTime is the time after a restore in which an operator may copy an archive back.
const archiveCopyTime = 24 * time.Hour

// minGrowthTime is how long before its last change a file counts on a day in any case.
const minGrowthTime = time.Hour

// observation is what a scan has found out about a regular file.
type observation struct {
	info        fs.FileInfo
	stamp       vfs.Stamp
	fingerprint fingerprint
	// mainFingerprint differs from fingerprint for a database that is not self-contained.
	mainFingerprint fingerprint
	sidecars        snapshot.State
	latest          *stationstore.File // the newest version of the path, or nil
	isAccepted      bool
	sample          sample
	change          change
	createdAt       fleet.Time // 0 if it is unknown or was not needed
}

// scanFile updates the state of a regular file, and adds it to s.due if it needs work.
func (s *scan) scanFile(relativePath string, info fs.FileInfo, parent directory) (err error) {
	o := observation{info: info, stamp: vfs.GetStamp(info)}
	o.fingerprint = computeFingerprint(relativePath, o.stamp, parent.isFAT)
	if o.mainFingerprint = o.fingerprint; parent.sidecarOwners[path.Base(relativePath)] {
		o.includeSidecars(snapshot.GetState(s.source, s.getSourcePath(relativePath)))
	}
	if parent.isMemoryBacked && !parent.usesIndex {
		s.seenMemoryBytes += info.Size()
	}
	tracked, verified := s.claimFile(relativePath, o.fingerprint, o.stamp)
	if tracked == nil {
		return nil
	}
	var isSuperseded bool // The station restores the lost copy of such a version by itself.
	// No worker can have accepted such a file since the question about its batch.
	isUntouched := verified.digest == 0 && tracked.pattern == patternUnknown && (tracked.fingerprint == 0 || tracked.fingerprint == o.fingerprint)
	if !isUntouched || !s.isNewPath(parent.batch, path.Base(relativePath)) {
		o.latest, isSuperseded, err = s.getVersion(relativePath, o.fingerprint)
	}
	o.isAccepted = o.latest != nil && (o.latest.State != fleet.FileSourceLost || isSuperseded) && shortenDigest(o.latest.SHA256) == verified.digest
	if s.followsGap && o.latest == nil && tracked.createdAt == 0 {
		o.createdAt = s.getBirthTime(relativePath, info)
		if o.createdAt == 0 && s.scanNumber == 1 && !s.savedWallTime.IsZero() { // It may have grown for the whole downtime.
			o.createdAt = fleet.ConvertTime(s.savedWallTime)
		}
	}
	isKnown := tracked.fingerprint != 0
	if !o.isAccepted && o.fingerprint != tracked.fingerprint && (isKnown || s.sampleCount < maxSamplesPerScan) {
		s.sampleCount++
		o.sample, o.change = s.sampleFile(tracked, o.stamp)
		s.endTruncatedChain(relativePath, &o, o.stamp.SizeBytes < tracked.sizeBytes)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracked.isBusy, tracked.isFAT, tracked.isMemoryBacked = false, parent.isFAT, parent.isMemoryBacked && !parent.usesIndex
	if err != nil {
		return err
	}
	now := s.getTime()
	s.updateTimers(tracked, &o, now)
	s.updateAttributes(tracked, &o)
	tracked.volumeID = parent.volumeID
	if verified.digest != 0 { // The verification may be one of an earlier release.
		s.annotateVolume(o.fingerprint, verified.digest, tracked.volumeID)
	}
	isInGracePeriod := o.isAccepted && s.isInGracePeriod(o.fingerprint, o.latest)
	isRemovable := o.isAccepted && s.isRemovable(o.latest) && !isInGracePeriod
	tracked.action = s.chooseAction(tracked, isRemovable, now)
	s.noteActivity(tracked, now)
	if tracked.action != actionNone {
		s.due = append(s.due, tracked)
	} else if !isRemovable && !tracked.needsTracking() && !tracked.isMemoryBacked {
		s.forgetFile(tracked)
		verified.isFinal = s.isFinal(o.latest) && !isInGracePeriod && !parent.isMemoryBacked
		s.verified[o.fingerprint] = verified
	}
	return nil
}

func (s *scan) endTruncatedChain(relativePath string, o *observation, hasShrunk bool) {
	if !hasShrunk && !o.sidecars.IsSelfContained() { // The increments of a database can be longer than its main file.
		return
	}
	if err := s.options.Station.EndTruncatedChain(s.ctx, s.newRequest(relativePath), o.stamp, hasShrunk); err != nil && s.ctx.Err() == nil {
		s.options.Logger.Warn("cannot record the truncation of a growing file", "path", s.getSourcePath(relativePath), "error", err)
	}
}

// isFinal reports whether no later state of version can require work. An ack overrides an expiry, and then
// permits a removal or calls for a finished version.
func (w *Watcher) isFinal(version *stationstore.File) bool {
	return version.State == fleet.FileDelivered && w.options.RemoveWhen != config.RemoveWhenArchived ||
		version.State == fleet.FileExpired && !w.removesFiles() && !version.IsUnfinished
}

// claimFile marks a file as busy, so that no worker changes it. It returns nil if the file is busy already
// or needs nothing more.
func (s *scan) claimFile(relativePath string, current fingerprint, stamp vfs.Stamp) (*trackedFile, verification) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	verified, isVerified := s.verified[current]
	if isVerified {
		verified.lastScan = s.scanNumber
		s.verified[current] = verified
	}
	if len(s.annotations) > 0 {
		for _, key := range []fingerprint{current, computeIdentity(relativePath, stamp)} {
			if noted, isNoted := s.annotations[key]; isNoted {
				noted.lastScan = s.scanNumber
				s.annotations[key] = noted
			}
		}
	}
	if verified.isFinal {
		return nil, verified
	}
	tracked := s.trackPath(relativePath)
	if tracked.isBusy {
		return nil, verified
	}
	tracked.isBusy = true
	return tracked, verified
}

// updateTimers applies an observation to tracked.timers and tracked.state. The caller holds w.mutex.
func (s *scan) updateTimers(tracked *trackedFile, o *observation, now time.Duration) {
	before, wasTracked := tracked.timers, tracked.needsTracking()
	// After a restart the fingerprint may be known, but not that of the main file.
	if o.fingerprint == tracked.fingerprint && o.fingerprint != o.mainFingerprint && tracked.database == nil {
		tracked.database = &databaseState{mainFingerprint: o.mainFingerprint}
	}
	if o.fingerprint != tracked.fingerprint && tracked.observeDatabase(o) {
		tracked.fingerprint = o.fingerprint
	} else if o.fingerprint != tracked.fingerprint {
		s.recordChange(tracked, o, now)
	}
	switch {
	case !o.isAccepted && !tracked.isWaiting():
		tracked.phase, tracked.waitingSince = phaseWaiting, now
	case o.isAccepted && o.latest.IsUnfinished && o.latest.State != fleet.FileExpired:
		tracked.phase = phaseUnfinished
	case o.isAccepted && tracked.isWaiting():
		tracked.phase = phaseFinished
	}
	if tracked.isWaiting() && tracked.state == "" {
		tracked.state, tracked.reason = fleet.FileChanging, ""
	} else if before.isWaiting() && !tracked.isWaiting() {
		tracked.state, tracked.reason = "", ""
	}
	if now-tracked.changedAt >= s.options.GetMaxDelay() {
		tracked.appendCount, tracked.pattern = 0, patternUnknown
	}

	// A file that changes at every scan is saved when it starts to wait, when it pauses, and after a gap.
	isStillChanging := before.isWaiting() && before.fingerprint != o.fingerprint && before.isFrame() == tracked.isFrame() && tracked.phase != phaseWaitingAfterGap
	tracked.isSaved = tracked.isSaved && tracked.timers == before
	if !tracked.isSaved && !isStillChanging && (wasTracked || tracked.needsTracking()) {
		s.saveTimers(tracked)
	}
}

// recordChange starts the settle time of a new fingerprint. The caller holds w.mutex.
func (s *scan) recordChange(tracked *trackedFile, o *observation, now time.Duration) {
	if o.change == changeOverwritten {
		tracked.overwrittenAt, tracked.comparedDigest, tracked.extendsVersion = now, 0, false
		if tracked.isWaiting() {
			s.overwritten = append(s.overwritten, *tracked)
		}
	}
	tracked.pattern = tracked.computeNextPattern(o.change)
	// A gap counts only once after max_delay, because every run may be shorter than two scans.
	followsGap := (tracked.changedAt < s.startedAt || s.isStable(tracked, now)) && tracked.changedAt < tracked.waitingSince+s.options.GetMaxDelay()
	if tracked.isWaiting() && followsGap {
		tracked.phase = phaseWaitingAfterGap
	} else if tracked.isWaiting() {
		tracked.phase = phaseWaiting
	}
	hasSettled := o.isAccepted && tracked.fingerprint == 0 // A watcher forgets only the files that have.
	tracked.fingerprint, tracked.changedAt, tracked.sample = o.fingerprint, now, o.sample
	tracked.predatesState, tracked.isDatabaseBusy = s.isStateLost, false
	if hasSettled {
		tracked.changedAt -= s.options.GetSettleTime()
	}
	if o.isAccepted {
		return
	}
	s.changeCount++
	if o.latest == nil || !o.latest.MatchesAttributes(o.info) {
		s.totals.newDataAt = now
	}
	if tracked.tornCount == 0 && tracked.state != fleet.FileRefused {
		tracked.state, tracked.retryAt = "", 0
	}
}

// updateAttributes requires w.mutex.
func (s *scan) updateAttributes(tracked *trackedFile, o *observation) {
	tracked.sizeBytes, tracked.modTime, tracked.inode = o.stamp.SizeBytes, o.info.ModTime().UTC(), o.stamp.Inode
	tracked.hasSidecars = !o.sidecars.IsSelfContained()
	if o.createdAt > 0 {
		createdAt := max(o.createdAt, s.convertTime(0)) // The instrument's clock may have been unset.
		if createdAt < min(fleet.ConvertTime(tracked.modTime.Add(-minGrowthTime)), s.convertTime(tracked.waitingSince)) {
			tracked.createdAt = createdAt
		}
	}
	isLikelyAccepted := o.latest != nil && o.latest.State != fleet.FileSourceLost && o.latest.MatchesAttributes(o.info)
	tracked.unacceptedBytes, tracked.needsPrefixComparison = tracked.sizeBytes, false
	if o.latest != nil {
		tracked.latestAcceptedAt = o.latest.AcceptedAt
		mayExtend := tracked.sizeBytes > o.latest.SizeBytes && !tracked.isFrame()
		isCompared := tracked.comparedDigest == shortenDigest(o.latest.SHA256)
		tracked.needsPrefixComparison = mayExtend && !isCompared
		if isLikelyAccepted || mayExtend && isCompared && tracked.extendsVersion {
			tracked.unacceptedBytes -= o.latest.SizeBytes
		}
	}
	// With remove_when, what is left was probably never sent.
	// The change time keeps the new files of a camera without a clock from counting as old.
	predatesStore := !s.removesFiles() && o.stamp.ModTime.Before(s.restoredAt) && o.stamp.ChangeTime.Before(s.restoredAt.Add(archiveCopyTime)) &&
		(o.latest == nil || o.latest.IsSettled() && o.latest.AcceptedAt.UTC().Before(s.restoredAt))
	tracked.priority, tracked.lossTolerance = applyRules(s.rules, tracked.relativePath)
	switch {
	case predatesStore:
		tracked.novelty, tracked.priority = noveltyPredatesStore, manifest.PriorityBulk
	case o.latest != nil && o.latest.State == fleet.FileSourceLost && o.latest.MatchesAttributes(o.info): // A higher priority would need a second ID.
		tracked.novelty, tracked.priority = noveltyNew, o.latest.Priority
	case isLikelyAccepted:
		tracked.novelty = noveltyLikelyAccepted
	default:
		tracked.novelty = noveltyNew
	}
}
