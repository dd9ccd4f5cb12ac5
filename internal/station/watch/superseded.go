package watch

import (
	"cmp"
	"context"
	"io/fs"

	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// getVersion returns the version with which a watched file is compared, or nil. isSuperseded reports that the path
// has a later version from another source.
func (w *Watcher) getVersion(relativePath string, key fingerprint) (version *stationstore.File, isSuperseded bool, err error) {
	w.mutex.Lock()
	version = w.superseded[key]
	w.mutex.Unlock()
	switch {
	case version == nil:
		version, err = w.options.Station.GetLatest(w.getDeliveredPath(relativePath))
		return version, false, err
	case version.ID != manifest.FileID{}:
		version, err = w.options.Station.GetFile(version.ID)
	}
	return version, true, err
}

// findVersion returns the newest version of the path. If that was sent from another file, and the watched file has
// kept its fingerprint since its own acceptance, it returns that own version, so that the file does not take the path
// back. Equal content is no evidence of that: a file that returns to the directory is a revert.
func (t *task) findVersion(ctx context.Context, request stationstore.Request, info fs.FileInfo) (_ *stationstore.File, isSuperseded bool, _ error) {
	key := t.file.fingerprint
	t.mutex.Lock()
	delete(t.superseded, key)
	t.mutex.Unlock()
	digest := t.getAcceptedDigest(key)
	latest, err := t.options.Station.GetLatest(request.Path)
	if err != nil || digest == 0 || request.IsGrowing || latest == nil || latest.Origin == "" || latest.GetSourcePath() == request.SourcePath ||
		shortenDigest(latest.SHA256) == digest && latest.MatchesAttributes(info) {
		return latest, false, err
	}
	if other, err := t.source.Stat(latest.GetSourcePath()); err == nil && vfs.IsSameFile(other, info) {
		return latest, false, nil
	}
	own, err := t.options.Station.FindVersion(ctx, request)
	if err != nil || shortenDigest(own.SHA256) != digest {
		return latest, false, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.superseded[key] = own
	return own, true, nil
}

// getAcceptedDigest returns the digest with which the file of key was accepted, or 0.
func (w *Watcher) getAcceptedDigest(key fingerprint) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.verified[key].digest, w.annotations[key].digest)
}

func (t *task) matchVersion(ctx context.Context, request stationstore.Request, info fs.FileInfo, version *stationstore.File) (bool, error) {
	if version == nil || !version.MatchesAttributes(info) {
		return false, nil
	}
	return stationstore.MatchPrefix(ctx, t.source, request, version)
}
