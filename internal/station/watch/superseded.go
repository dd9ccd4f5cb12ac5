package watch

import (
	"context"
	"io/fs"

	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// getVersion returns the version with which a watched file is compared, or nil.
func (w *Watcher) getVersion(relativePath string) (*stationstore.File, error) {
	if id, isSuperseded := w.superseded.Load(relativePath); isSuperseded {
		return w.options.Station.GetFile(id.(manifest.FileID))
	}
	return w.options.Station.GetLatest(w.getDeliveredPath(relativePath))
}

// findVersion returns the newest version of the path. If that was sent from another file, and the watched file is
// still its own last version, it returns that one instead, so that the unchanged file does not take the path back.
func (t *task) findVersion(ctx context.Context, request stationstore.Request, info fs.FileInfo) (*stationstore.File, error) {
	t.superseded.Delete(t.file.relativePath)
	latest, err := t.options.Station.GetLatest(request.Path)
	if err != nil || latest == nil || latest.Origin == "" || latest.GetSourcePath() == request.SourcePath {
		return latest, err
	}
	if isEqual, err := t.matchVersion(ctx, request, info, latest); isEqual || err != nil {
		return latest, err
	}
	if other, err := t.source.Stat(latest.GetSourcePath()); err == nil && vfs.IsSameFile(other, info) {
		return latest, nil
	}
	own, err := t.options.Station.GetLatestFromSource(ctx, request.Path, request.SourcePath)
	if err != nil || own == nil {
		return latest, err
	}
	if isEqual, err := t.matchVersion(ctx, request, info, own); !isEqual || err != nil {
		return latest, err
	}
	t.superseded.Store(t.file.relativePath, own.ID)
	return own, nil
}

func (t *task) matchVersion(ctx context.Context, request stationstore.Request, info fs.FileInfo, version *stationstore.File) (bool, error) {
	if version == nil || !version.MatchesAttributes(info) {
		return false, nil
	}
	return stationstore.MatchPrefix(ctx, t.source, request, version)
}
