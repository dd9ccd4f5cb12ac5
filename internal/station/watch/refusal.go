package watch

import (
	"context"
	"path"
	"path/filepath"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/station/store/snapshot"
)

// isRefused reports whether the station has tried and failed to accept content that the base lacks, for any reason.
func (tracked *trackedFile) isRefused() bool {
	if tracked.state == fleet.FileFailed {
		return tracked.isWaiting() && tracked.novelty == noveltyNew && !tracked.modTime.IsZero() && tracked.tornCount == 0
	}
	return tracked.state == fleet.FileRefused && tracked.novelty != noveltyPredatesStore
}

// isOverdue reports whether a waiting file that is not refused was due, has had a torn copy, or has grown for
// minGrowthTime. Any other may be temporary.
func (tracked *trackedFile) isOverdue() bool {
	if !tracked.isWaiting() || tracked.isRefused() || tracked.state == fleet.FileIgnored || tracked.novelty != noveltyNew || tracked.sizeBytes == 0 {
		return false
	}
	hasGrown := (tracked.pattern == patternLog || tracked.database != nil) && tracked.changedAt-tracked.waitingSince >= minGrowthTime
	_, mayBeSidecar := snapshot.CutSidecarSuffix(tracked.relativePath) // An encrypted database is not recognized.
	return (hasGrown || tracked.isAwaited || tracked.tornCount > 0) && !mayBeSidecar
}

// saveRefusals queues each refusal that has begun or ended, and that of a growing file once a minute. It requires w.mutex.
func (w *Watcher) saveRefusals() {
	for _, tracked := range w.files {
		var minute int64
		if tracked.isRefused() {
			minute = max(tracked.modTime.Unix()/int64(time.Minute/time.Second), 1)
		}
		if minute != tracked.savedRefusalMinute {
			tracked.savedRefusalMinute = minute
			w.queueRecord(encodeRefusal(tracked))
		}
	}
}

// writeRefusals passes each saved refusal to writeRecord. It requires w.mutex.
func (w *Watcher) writeRefusals(writeRecord func([]byte)) {
	for _, tracked := range w.files {
		if tracked.savedRefusalMinute != 0 {
			writeRecord(encodeRefusal(tracked))
		}
	}
}

func encodeRefusal(tracked *trackedFile) []byte {
	b := wire.AppendVarint(wire.AppendBytes([]byte{recordRefusal}, tracked.relativePath), tracked.savedRefusalMinute)
	if tracked.savedRefusalMinute == 0 {
		return b
	}
	b = wire.AppendBytes(wire.AppendBool(b, tracked.state == fleet.FileFailed), tracked.reason)
	b = wire.AppendUvarint(wire.AppendTime(wire.AppendSize(b, tracked.sizeBytes), tracked.modTime), tracked.inode)
	b = wire.AppendBool(wire.AppendVarint(b, tracked.latestAcceptedAt), tracked.sample.isValid)
	for _, checksum := range tracked.sample.checksums {
		b = wire.AppendUint32(b, checksum)
	}
	return b
}

// applyRefusal reads what encodeRefusal has written after the first byte.
func (w *Watcher) applyRefusal(d *wire.Decoder) {
	tracked := w.files[d.ReadString()]
	if tracked == nil {
		tracked = &trackedFile{}
	}
	if tracked.savedRefusalMinute = d.ReadVarint(); tracked.savedRefusalMinute == 0 {
		*tracked = trackedFile{timers: tracked.timers, relativePath: tracked.relativePath, isSaved: tracked.isSaved}
		return
	}
	tracked.state = fleet.FileRefused
	if isFailed := d.ReadBool(); isFailed {
		tracked.state = fleet.FileFailed
	}
	tracked.reason, tracked.sizeBytes, tracked.modTime, tracked.inode = d.ReadString(), d.ReadSize(), d.ReadTime(), d.ReadUvarint()
	tracked.latestAcceptedAt, tracked.sample.isValid = fleet.Time(d.ReadVarint()), d.ReadBool()
	for index := range tracked.sample.checksums {
		tracked.sample.checksums[index] = d.ReadUint32()
	}
}

// getAncestorState returns the state of the directory above a file that the scan has skipped, or "". The caller holds w.mutex.
func (s *scan) getAncestorState(tracked *trackedFile) fleet.FileState {
	if s.directoryErr != nil {
		return fleet.FileFailed
	}
	for parent := path.Dir(tracked.relativePath); parent != "." && parent != "/"; parent = path.Dir(parent) {
		if skipped := s.files[parent]; skipped != nil && skipped.lastScan == s.scanNumber && skipped.modTime.IsZero() {
			return skipped.state
		}
	}
	return ""
}

// wasAccepted reports whether the newest version of its path is content, whose refusal can outlast a crash.
func (w *Watcher) wasAccepted(content *trackedFile) bool {
	latest, err := w.options.Station.GetLatest(w.getDeliveredPath(content.relativePath))
	return err == nil && latest != nil && latest.State != fleet.FileSourceLost && latest.AcceptedAt != content.latestAcceptedAt &&
		latest.SizeBytes == content.sizeBytes && latest.ModTime.Equal(content.modTime)
}

// Refusal is a refused file in the state of a watch.
type Refusal struct {
	File
	SourcePath string
	// LatestAcceptedAt is the time of the path's newest version at the refusal, or 0.
	LatestAcceptedAt fleet.Time
}

// LoadRefusals reads the state of a watch that has no watcher. It needs the options Watch, StateDirectory, FS, Clock and Logger.
func LoadRefusals(options Options) (refusals []Refusal) {
	w := &Watcher{options: options}
	w.loadState()
	w.closeLog()
	w.timeOffset = w.savedAt + options.Clock.Now().Sub(w.savedWallTime) - options.Clock.Uptime() // maxDowntime would move the dates.
	for _, tracked := range w.files {
		if tracked.savedRefusalMinute != 0 {
			refusals = append(refusals, Refusal{w.describeFile(tracked), w.getSourcePath(tracked.relativePath), tracked.latestAcceptedAt})
		}
	}
	return refusals
}

// ConvertSourcePath returns the path under which the watcher would deliver sourcePath, which is absolute.
func (w *Watcher) ConvertSourcePath(sourcePath string) (deliveredPath string, isWatched bool) {
	relativePath, err := filepath.Rel(w.options.Directory, sourcePath)
	return w.getDeliveredPath(relativePath), err == nil && filepath.IsLocal(relativePath)
}

// runRefusalSaves saves new refusals without waiting for the next scan, until ctx ends.
func (w *Watcher) runRefusalSaves(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.saveRequest:
		}
		w.scanMutex.Lock()
		start := time.Now()
		w.syncState()
		w.scanMutex.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(min(scanPauseFactor*time.Since(start), maxScanInterval)):
		}
	}
}
