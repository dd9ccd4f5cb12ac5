package watch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
)

// The state file is a cache. Without it, waiting times restart and accepted files are read once more.
// docs/formats/station.md describes it.
var stateFormat = recordlog.Format{Name: "watch state", Version: 1}

// The first byte of each record.
const (
	recordTotals byte = iota + 1
	recordVerification
	recordTimers
	recordVolume
	recordAnnotation
	recordRefusal
)

const (
	// maxDowntime limits the effect of a wrong wall clock at a start.
	maxDowntime = 30 * 24 * time.Hour
	// maxUnsavedTime is the waiting time that a power cut can cost a station without a real-time clock.
	maxUnsavedTime = 10 * time.Minute
	// minObsoleteRecords keeps a small state file from being rewritten often.
	minObsoleteRecords = 4096
)

// totals describes a directory as a whole. Its times are of [Watcher.getTime].
type totals struct {
	newDataAt   time.Duration
	missedCount int
	missedAt    time.Duration
	missedPath  string
}

// state is what a watcher knows about its directory, and the file that keeps it across restarts.
type state struct {
	files       map[string]*trackedFile // by relative path
	verified    map[fingerprint]verification
	annotations map[fingerprint]annotation
	volumes     map[string]volume // by relative path
	totals      totals
	// peakFileCount is the greatest length of files since it was allocated.
	peakFileCount int
	volatileSince time.Duration

	// isStateLost reports that the file was missing or damaged, and that no scan has read the directory since.
	isStateLost bool
	// timeOffset and startedAt are constant after loadState.
	timeOffset, startedAt time.Duration
	savedAt               time.Duration
	savedMissedCount      int
	savedWallTime         time.Time // that of savedAt at loadState

	log         *recordlog.Log // nil until the file is rewritten
	recordCount int
	hasUnsynced bool
	syncErr     error
}

// getTime returns for how long the directory has been watched, downtime included. Within a run it follows
// the uptime, because the wall clocks of both the station and the instrument may be wrong.
func (w *Watcher) getTime() time.Duration { return w.timeOffset + w.options.Clock.Uptime() }

func (w *Watcher) getStatePath() string {
	name := fmt.Sprintf("watch-%016x.log", shortenDigest(sha256.Sum256([]byte(w.options.GetPrefix()))))
	return filepath.Join(w.options.StateDirectory, name)
}

func (w *Watcher) loadState() {
	w.files, w.verified, w.volumes = map[string]*trackedFile{}, map[fingerprint]verification{}, map[string]volume{}
	w.annotations = map[fingerprint]annotation{}
	var err error
	var recovery recordlog.Recovery
	w.log, recovery, err = recordlog.Open(w.options.FS, w.getStatePath(), stateFormat, func(_ int64, record []byte) error {
		w.recordCount++
		return w.applyRecord(record)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.options.Logger.Warn("cannot read the state of a watched directory; its files are compared again", "error", err)
	}
	w.isStateLost = err != nil || recovery.DamagedBytes > 0
	w.timeOffset = w.startedAt - w.options.Clock.Uptime()
	w.volatileSince, w.hasUnsynced = w.startedAt, w.log == nil // The idle time starts at the first run.
}

func (w *Watcher) applyRecord(record []byte) error {
	d := wire.NewDecoder(record)
	readDuration := func() time.Duration { return time.Duration(d.ReadVarint()) }
	switch kind := d.ReadUint8(); kind {
	case recordTotals:
		w.savedAt, w.savedWallTime = readDuration(), d.ReadTime()
		// A restart counts as one scan at least, so time advances without a clock and however short the runs are.
		w.startedAt = w.savedAt + min(max(w.options.Clock.Now().Sub(w.savedWallTime), w.getScanInterval()), maxDowntime)
		w.totals = totals{newDataAt: readDuration(), missedCount: d.ReadInt(), missedAt: readDuration(), missedPath: d.ReadString()}
		w.savedMissedCount = w.totals.missedCount
	case recordVerification:
		key := fingerprint(d.ReadUint64())
		w.verified[key] = verification{digest: d.ReadUint64()}
	case recordTimers:
		tracked := w.trackPath(d.ReadString())
		tracked.timers, tracked.isSaved = readTimers(d), true
		if !tracked.needsTracking() {
			delete(w.files, tracked.relativePath)
		}
	case recordVolume:
		relativePath := d.ReadString()
		w.volumes[relativePath] = volume{inode: d.ReadUvarint(), isMountPoint: d.ReadBool()}
	case recordAnnotation:
		key := fingerprint(d.ReadUint64())
		noted := annotation{digest: d.ReadUint64(), graceStart: fleet.Time(d.ReadVarint())}
		if d.Len() > 0 {
			noted.volumeID = d.ReadUint64()
		}
		w.annotations[key] = noted
	case recordRefusal:
		w.applyRefusal(d)
	default:
		d.Failf("unknown record kind %d", kind)
	}
	return d.Finish()
}

func (w *Watcher) encodeTotals() []byte {
	b := wire.AppendTime(wire.AppendVarint([]byte{recordTotals}, w.getTime()), w.options.Clock.Now())
	b = wire.AppendUvarint(wire.AppendVarint(b, w.totals.newDataAt), w.totals.missedCount)
	return wire.AppendBytes(wire.AppendVarint(b, w.totals.missedAt), w.totals.missedPath)
}

func encodeVerification(key fingerprint, v verification) []byte {
	return wire.AppendUint64(wire.AppendUint64([]byte{recordVerification}, key), v.digest)
}

func encodeAnnotation(key fingerprint, a annotation) []byte {
	b := wire.AppendVarint(wire.AppendUint64(wire.AppendUint64([]byte{recordAnnotation}, key), a.digest), a.graceStart)
	if a.volumeID != 0 {
		b = wire.AppendUint64(b, a.volumeID)
	}
	return b
}

func encodeTimers(tracked *trackedFile) []byte {
	b := wire.AppendUint64(wire.AppendBytes([]byte{recordTimers}, tracked.relativePath), tracked.fingerprint)
	b = wire.AppendVarint(wire.AppendVarint(b, tracked.changedAt), tracked.waitingSince)
	b = append(wire.AppendBool(b, tracked.isWaiting()), tracked.appendCount)
	return wire.AppendBool(wire.AppendBool(b, tracked.isFrame()), tracked.phase == phaseUnfinished)
}

// readTimers reads what encodeTimers has written after the path.
func readTimers(d *wire.Decoder) timers {
	t := timers{fingerprint: fingerprint(d.ReadUint64()), changedAt: time.Duration(d.ReadVarint()), waitingSince: time.Duration(d.ReadVarint())}
	if isWaiting := d.ReadBool(); isWaiting {
		t.phase = phaseWaitingAfterGap
	}
	t.appendCount = d.ReadUint8()
	if isFrame := d.ReadBool(); isFrame {
		t.pattern = patternFrame
	}
	if isUnfinished := d.ReadBool(); isUnfinished && !t.isWaiting() {
		t.phase = phaseUnfinished
	}
	return t
}

func encodeVolume(relativePath string, v volume) []byte {
	return wire.AppendBool(wire.AppendUvarint(wire.AppendBytes([]byte{recordVolume}, relativePath), v.inode), v.isMountPoint)
}

// queueRecord, and each function that calls it, requires w.mutex.
func (w *Watcher) queueRecord(record []byte) {
	w.hasUnsynced = true
	if w.log != nil {
		_, _ = w.log.Append(record) // it fails only for 16 MiB
		w.recordCount++
	}
}

func (w *Watcher) saveTimers(tracked *trackedFile) {
	tracked.isSaved = true
	w.queueRecord(encodeTimers(tracked))
}

func (w *Watcher) forgetFile(tracked *trackedFile) {
	if tracked.needsTracking() {
		tracked.timers = timers{}
		w.saveTimers(tracked)
	}
	delete(w.files, tracked.relativePath)
}

func (w *Watcher) saveVerification(key fingerprint, v verification) {
	v.lastScan = w.scanNumber
	w.verified[key] = v
	if v.isVolatile {
		w.saveAnnotation(key, annotation{digest: v.digest, graceStart: w.annotations[key].graceStart, volumeID: w.annotations[key].volumeID})
	} else {
		w.queueRecord(encodeVerification(key, v))
	}
}

// annotateVolume does nothing for a file that is not below a mount point.
func (w *Watcher) annotateVolume(key fingerprint, digest, volumeID uint64) {
	if volumeID != 0 {
		w.saveAnnotation(key, annotation{digest: digest, graceStart: w.annotations[key].graceStart, volumeID: volumeID})
	}
}

// saveAnnotation does nothing if key has the values of a already.
func (w *Watcher) saveAnnotation(key fingerprint, a annotation) {
	if old := w.annotations[key]; old.digest != a.digest || old.graceStart != a.graceStart || old.volumeID != a.volumeID {
		a.lastScan = w.scanNumber
		w.annotations[key] = a
		w.queueRecord(encodeAnnotation(key, a))
	}
}

func (w *Watcher) saveVolume(relativePath string, v volume) {
	w.volumes[relativePath] = v
	w.queueRecord(encodeVolume(relativePath, v))
}

// syncState makes the queued records durable. While a file waits it also saves the time, less often as
// the run goes on. With no file waiting it writes nothing. It requires w.scanMutex.
func (w *Watcher) syncState() {
	if w.options.SaveReports != nil {
		w.options.SaveReports()
	}
	indexErr := w.syncIndex()
	w.mutex.Lock()
	w.saveRefusals()
	now := w.getTime()
	isTimeDue := now-w.savedAt >= min((now-w.startedAt)/4, maxUnsavedTime) && w.hasWaitingFile()
	if !w.hasUnsynced && !isTimeDue && w.savedMissedCount == w.totals.missedCount && w.syncErr == nil {
		w.mutex.Unlock()
		return
	}
	w.queueRecord(w.encodeTotals())
	w.savedAt, w.savedMissedCount, w.hasUnsynced = now, w.totals.missedCount, false
	var err error
	if w.log == nil || w.syncErr != nil || w.recordCount > 2*(len(w.files)+len(w.verified)+len(w.annotations))+minObsoleteRecords {
		err = w.rewriteState()
	}
	w.mutex.Unlock()
	if err == nil {
		err = w.log.Sync()
	}
	if err = errors.Join(err, indexErr); err != nil && w.syncErr == nil {
		w.options.Logger.Warn("cannot save the state of a watched directory", "error", err)
	}
	w.syncErr = err
}

// hasWaitingFile requires w.mutex.
func (w *Watcher) hasWaitingFile() bool {
	for _, tracked := range w.files {
		if tracked.state == fleet.FileChanging {
			return true
		}
	}
	return false
}

// rewriteState requires w.mutex.
func (w *Watcher) rewriteState() error {
	w.closeLog()
	err := recordlog.Write(w.options.FS, w.getStatePath(), stateFormat, func(appendRecord recordlog.AppendFunc) (err error) {
		w.recordCount = 0
		writeRecord := func(record []byte) {
			if err == nil {
				_, err = appendRecord(record)
				w.recordCount++
			}
		}
		writeRecord(w.encodeTotals())
		for key, v := range w.verified {
			if !v.isVolatile {
				writeRecord(encodeVerification(key, v))
			}
		}
		for key, a := range w.annotations {
			writeRecord(encodeAnnotation(key, a))
		}
		for _, tracked := range w.files {
			if tracked.needsTracking() {
				writeRecord(encodeTimers(tracked))
			}
		}
		for relativePath, v := range w.volumes {
			writeRecord(encodeVolume(relativePath, v))
		}
		w.writeRefusals(writeRecord)
		return err
	})
	if err == nil {
		w.log, _, err = recordlog.Open(w.options.FS, w.getStatePath(), stateFormat, nil)
	}
	return err
}

// closeState waits for the last workers and saves their results and the time.
func (w *Watcher) closeState() {
	w.scanMutex.Lock()
	defer w.scanMutex.Unlock()
	w.workers.Wait()
	w.mutex.Lock()
	w.hasUnsynced = true
	w.mutex.Unlock()
	w.syncState()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closeLog()
	w.closeIndex()
	w.closes.Close()
}

func (w *Watcher) closeLog() {
	if w.log != nil {
		w.log.Close()
		w.log = nil
	}
}
