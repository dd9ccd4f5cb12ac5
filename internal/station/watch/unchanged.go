package watch

import (
	"strings"

	stationstore "courier/internal/station/store"
	"courier/internal/station/store/snapshot"
)

// IsUnchanged reports whether version is the newest of its path, and the watched file still has its attributes. If the stamp
// of such a file has changed, the watcher accepts it again.
func (w *Watcher) IsUnchanged(version *stationstore.File) bool {
	sourcePath := version.GetSourcePath()
	relativePath, isInside := strings.CutPrefix(sourcePath, strings.TrimSuffix(w.getSourcePath("."), "/")+"/")
	if !isInside || version.Path != w.getDeliveredPath(relativePath) {
		return false
	}
	info, err := w.source.Lstat(sourcePath)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	if !version.MatchesAttributes(info) { // The snapshot of a database with a log has another size.
		sidecars := snapshot.GetState(w.source, sourcePath)
		if sidecars.IsSelfContained() || !version.ModTime.Equal(sidecars.AdjustInfo(info).ModTime()) {
			return false
		}
	}
	latest, err := w.options.Station.GetLatest(version.Path)
	return err == nil && latest != nil && latest.ID == version.ID
}
