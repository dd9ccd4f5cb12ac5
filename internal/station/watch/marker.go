package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// errIncompleteSet keeps a marker waiting until the next scan.
var errIncompleteSet = errors.New("the marker of a data set waits")

func (w *Watcher) isMarker(relativePath string) bool {
	return w.options.SetMarker != "" && path.Base(relativePath) == w.options.SetMarker
}

// rankMarker orders the markers after all other files, and the deepest first, because each waits for those below it.
func (w *Watcher) rankMarker(tracked *trackedFile) int {
	if !w.isMarker(tracked.relativePath) {
		return 0
	}
	return 1 + manifest.MaxPathBytes - min(len(tracked.relativePath), manifest.MaxPathBytes)
}

// acceptVersion is [Station.Accept], except that a marker waits until every other file in its directory is accepted.
func (t *task) acceptVersion(ctx context.Context, request stationstore.Request) (_ stationstore.Result, err error) {
	if !t.isMarker(t.file.relativePath) {
		return t.options.Station.Accept(ctx, request)
	} else if request.IsUnfinished {
		return stationstore.Result{}, fmt.Errorf("%w for its writer", errIncompleteSet)
	}
	members := map[string]manifest.FileID{}
	if err := t.collectMembers(ctx, path.Dir(t.file.relativePath), members, time.Now().Add(maxScanInterval)); err != nil {
		return stationstore.Result{}, err
	}
	if t.removesFiles() { // This follows the walk, during which a source can be removed.
		removed, err := t.options.Station.ListUnannounced(ctx, request.Path)
		if err != nil {
			return stationstore.Result{}, err
		}
		maps.Copy(members, removed)
	}
	return t.options.Station.AcceptMarker(ctx, request, custody.NewIDSet(slices.Collect(maps.Values(members))...))
}

// collectMembers adds the version of each file below directory, by its delivered path. It waits for their tasks until deadline.
func (t *task) collectMembers(ctx context.Context, directory string, members map[string]manifest.FileID, deadline time.Time) (err error) {
	reader := t.newDirectoryReader(directory)
	for entry := range reader.iterateEntries() {
		relativePath := path.Join(directory, entry.Name())
		if err = cmp.Or(err, reader.err, ctx.Err()); err != nil {
			break
		} else if t.getIgnoreReason(relativePath) != "" || relativePath == t.file.relativePath || isAsideName(entry.Name()) {
			continue
		}
		switch tracked := t.waitForTask(ctx, relativePath, deadline); {
		case tracked.state == fleet.FileIgnored:
		case entry.IsDir() && tracked.state != fleet.FileFailed:
			err = t.collectMembers(ctx, relativePath, members, deadline)
		case entry.IsDir() || entry.Type().IsRegular():
			err = t.addMember(relativePath, &tracked, members)
		case tracked.state == fleet.FileFailed:
			err = fmt.Errorf("%w for %q, which has failed", errIncompleteSet, t.getDeliveredPath(relativePath))
		}
	}
	return cmp.Or(err, reader.err)
}

// waitForTask returns the state of a path once its acceptance is neither queued nor running. Most accepted files have none.
func (t *task) waitForTask(ctx context.Context, relativePath string, deadline time.Time) trackedFile {
	for {
		t.mutex.Lock()
		tracked := *cmp.Or(t.files[relativePath], &trackedFile{})
		t.mutex.Unlock()
		if tracked.action != actionAccept || ctx.Err() != nil || time.Now().After(deadline) {
			return tracked
		}
		time.Sleep(queuePollInterval)
	}
}

// addMember returns an error wrapping errIncompleteSet unless the station has the file's final content.
func (t *task) addMember(relativePath string, tracked *trackedFile, members map[string]manifest.FileID) error {
	deliveredPath := t.getDeliveredPath(relativePath)
	info, err := t.source.Lstat(t.getSourcePath(relativePath))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	version, isSuperseded, err := t.getVersion(relativePath, computeFingerprint(relativePath, vfs.GetStamp(info), t.file.isFAT))
	if isSuperseded && err == nil {
		version, err = t.options.Station.GetLatest(deliveredPath)
	}
	if err != nil {
		return err
	}
	if version == nil || version.IsUnfinished || tracked.isWaiting() || !isSuperseded && !tracked.hasSidecars && !version.MatchesAttributes(info) {
		return fmt.Errorf("%w for the acceptance of %q", errIncompleteSet, deliveredPath)
	}
	members[deliveredPath] = version.ID
	return nil
}
