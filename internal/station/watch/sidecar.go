package watch

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
	"courier/internal/station/store/snapshot"
)

// An SQLite database and its sidecars count as one file. A commit to the write-ahead log changes its fingerprint.

var errNeedsSidecar = errors.New("its -wal or -journal file is part of it; SQLite merges that when a program opens and closes the database")

// databaseState belongs to a tracked file that has not always been self-contained.
type databaseState struct {
	// mainFingerprint is that of the main file alone.
	mainFingerprint fingerprint
	// hasCheckpoint reports a change of the main file since the last version. Until the next version, commits to the log
	// do not restart the settle time, so a logger that never pauses gets a version for each checkpoint.
	hasCheckpoint bool
}

// isSidecar also reports a log or a journal that has outlasted an accepted database, which it would damage at the base.
func (w *Watcher) isSidecar(relativePath string) bool {
	databasePath, hasSuffix := snapshot.CutSidecarSuffix(relativePath)
	if !hasSuffix {
		return false
	}
	if _, err := w.source.Lstat(w.getSourcePath(databasePath)); !errors.Is(err, fs.ErrNotExist) {
		return snapshot.IsDatabase(w.source, w.getSourcePath(databasePath))
	}
	latest, _ := w.options.Station.GetLatest(w.getDeliveredPath(databasePath)) // The scan of any file reports the error.
	return latest != nil && snapshot.HasPages(w.source, w.getSourcePath(relativePath))
}

// includeSidecars adds the sidecars of a database to an observation of its main file.
func (o *observation) includeSidecars(state snapshot.State) {
	o.sidecars, o.info = state, state.AdjustInfo(o.info)
	if !state.IsSelfContained() {
		o.fingerprint ^= computeFingerprint("", state.LogStamp, true)
	}
}

// observeDatabase precedes the use of a new fingerprint, and reports whether it leaves the settle time running.
// The caller holds w.mutex.
func (tracked *trackedFile) observeDatabase(o *observation) (keepsSettleTime bool) {
	previous := tracked.database
	if previous == nil && o.fingerprint == o.mainFingerprint {
		return false
	}
	// A commit is no overwrite that loses data. A database with a log does not count as growing either: it gets a
	// version for each checkpoint, and increments in between would make it travel whole.
	isEdit := o.change == changeOverwritten && tracked.inode == o.stamp.Inode && o.stamp.SizeBytes >= tracked.sizeBytes
	if isEdit || o.change == changeAppended && o.sidecars.LogStamp.SizeBytes > 0 {
		o.change = changeUnknown
	}
	isMainChanged := o.mainFingerprint != tracked.getMainFingerprint()
	hadCheckpoint := previous != nil && previous.hasCheckpoint && tracked.isWaiting()
	tracked.database = &databaseState{o.mainFingerprint, isMainChanged || hadCheckpoint}
	return hadCheckpoint && !isMainChanged
}

func (tracked *trackedFile) getMainFingerprint() fingerprint {
	return cmp.Or(tracked.database, &databaseState{mainFingerprint: tracked.fingerprint}).mainFingerprint
}

// getSidecars returns the present state of the sidecars if the last scan has found any.
func (t *task) getSidecars() snapshot.State {
	if !t.file.hasSidecars {
		return snapshot.State{}
	}
	return snapshot.GetState(t.source, t.getSourcePath(t.file.relativePath))
}

// resumeClearingSidecars is for a file that equals version, whose acceptance may have been interrupted before
// [stationstore.ClearSidecars]. A version of release 0.4.0 still needs a sidecar that remove_when has deleted.
func (t *task) resumeClearingSidecars(ctx context.Context, request stationstore.Request, version *stationstore.File) error {
	if !t.file.isWaiting() || t.removesFiles() || version.State == fleet.FileExpired || !snapshot.IsDatabase(t.source, request.SourcePath) {
		return nil
	}
	return stationstore.ClearSidecars(ctx, t.options.Station, request, version)
}
