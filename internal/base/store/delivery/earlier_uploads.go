package delivery

import (
	"cmp"

	"courier/internal/base/store/idfile"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Up to release 0.2.0, one set had both the files whose hook had succeeded and those that predated the hook.

// loadMovedBeforeUpgrade uses only the output disk, so that the loss of that disk empties the set.
func (r *Registry) loadMovedBeforeUpgrade() error {
	return r.movedBeforeUpgrade.OpenFile(idfile.Locate(r.fs, "moved-before-upgrade", r.layout.GetLogDirectory()))
}

// RecordMovedBeforeUpgrade runs once. If it fails, the absent files of notified count as lost.
func (r *Registry) RecordMovedBeforeUpgrade(notified custody.IDSet) {
	if notified = notified.Subtract(*r.onEarlierDisk.Load()); notified.IsEmpty() {
		return
	}
	var absentIDs []manifest.FileID
	err := r.history.Scan(r.lifetime, history.Filter{}, func(entry *history.Entry) error {
		if notified.Contains(entry.ID) && r.HasFile(entry) && r.tree.IsAbsent(r.LocateFile(entry)) {
			absentIDs = append(absentIDs, entry.ID)
		}
		return nil
	})
	if err = cmp.Or(err, r.layout.CheckMounted(r.fs)); err == nil && len(absentIDs) > 0 {
		err = r.movedBeforeUpgrade.AddIDs(custody.NewIDSet(absentIDs...))
	}
	if err != nil {
		r.options.Logger.Warn("cannot record the files that had left the base before its upgrade", "error", err)
	}
}

// MayBeUploadedByEarlierRelease reports whether id was absent and needed no hook when a base that has never been
// restored was upgraded from a release that ran a hook and recorded no uploads.
func (r *Registry) MayBeUploadedByEarlierRelease(id manifest.FileID) bool {
	return r.movedBeforeUpgrade.Load().Contains(id) && !r.options.Restore.WasRestored()
}
