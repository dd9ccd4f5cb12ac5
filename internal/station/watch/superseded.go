package watch

import (
	"cmp"
	"context"
	"io/fs"
	"strings"
	"time"

	"courier/internal/fleet"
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
// stayed in place since its own acceptance, it returns that own version, so that the file does not take the path
// back. Equal content is no evidence of that: a file that returns to the directory is a revert.
func (t *task) findVersion(ctx context.Context, request stationstore.Request, info fs.FileInfo) (_ *stationstore.File, isSuperseded bool, _ error) {
	key, stamp := t.file.fingerprint, vfs.GetStamp(info)
	t.mutex.Lock()
	delete(t.superseded, key)
	t.mutex.Unlock()
	latest, err := t.options.Station.GetLatest(request.Path)
	if err != nil || request.IsGrowing || latest == nil || latest.Origin == "" || latest.GetSourcePath() == request.SourcePath {
		return latest, false, err
	}
	identity := computeIdentity(t.file.relativePath, stamp)
	digest := cmp.Or(t.getAcceptedDigest(key), t.getAcceptedDigest(identity))
	if !t.mayBeSuperseded(latest, info, digest) {
		return latest, false, nil
	}
	own, err := t.options.Station.FindVersion(ctx, request)
	if err != nil || shortenDigest(own.SHA256) != digest && (digest != 0 || own.ID == manifest.FileID{}) {
		return latest, false, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.superseded[key] = own
	t.saveAnnotation(identity, annotation{digest: shortenDigest(own.SHA256), volumeID: t.file.volumeID})
	return own, true, nil
}

// mayBeSuperseded takes the digest with which the file was accepted, or 0. Without a state, the change time shows
// that the file was in place when latest was sent.
func (t *task) mayBeSuperseded(latest *stationstore.File, info fs.FileInfo, digest uint64) bool {
	wasInPlace := digest != 0 || t.file.predatesState && !t.file.isFAT && fleet.ConvertTime(vfs.GetStamp(info).ChangeTime) <= latest.AcceptedAt
	if !wasInPlace || latest.MatchesAttributes(info) && (digest == 0 || digest == shortenDigest(latest.SHA256)) {
		return false
	}
	other, err := t.source.Stat(latest.GetSourcePath())
	return err != nil || !vfs.IsSameFile(other, info)
}

// computeIdentity returns a fingerprint without the change time, which chmod, chown and a new link set.
func computeIdentity(relativePath string, stamp vfs.Stamp) fingerprint {
	stamp.ChangeTime = time.Time{}
	return computeFingerprint(relativePath, stamp, false)
}

// PrepareSend precedes the acceptance of another source as deliveredPath. If the newest version of that path is a
// watched file, it durably records that the file is in place, so that only a change or a return reverts the send.
func (w *Watcher) PrepareSend(deliveredPath string) {
	relativePath, hasPrefix := strings.CutPrefix(deliveredPath, w.getDeliveredPath(".")+"/")
	if !hasPrefix && w.getDeliveredPath(".") != "." {
		return
	}
	latest, err := w.options.Station.GetLatest(deliveredPath)
	if err != nil || latest == nil || latest.Origin == "" || latest.GetSourcePath() != w.getSourcePath(relativePath) {
		return
	}
	info, err := w.source.Lstat(w.getSourcePath(relativePath))
	if err != nil || !latest.MatchesAttributes(info) {
		return
	}
	stamp := vfs.GetStamp(info)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	volumeID := w.annotations[computeFingerprint(relativePath, stamp, false)].volumeID
	w.saveAnnotation(computeIdentity(relativePath, stamp), annotation{digest: shortenDigest(latest.SHA256), volumeID: volumeID})
	if w.log != nil {
		_ = w.log.Sync() // The next scan retries and reports a failure.
	}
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
