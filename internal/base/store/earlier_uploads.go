package store

import (
	"cmp"
	"path/filepath"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Up to release 0.2.0, one set had both the files whose hook had succeeded and those that predated the hook.

// loadMovedBeforeUpgrade uses only the output disk, so that the loss of that disk empties the set.
func (s *Store) loadMovedBeforeUpgrade() error {
	return s.movedBeforeUpgrade.openFile(idSetFile{s.fs, []string{filepath.Join(s.layout.logDirectory(), "moved-before-upgrade")}})
}

// recordMovedBeforeUpgrade runs once. If it fails, the absent files of notified count as lost.
func (s *Store) recordMovedBeforeUpgrade(notified custody.IDSet) {
	if notified = notified.Subtract(*s.onEarlierDisk.Load()); notified.IsEmpty() {
		return
	}
	var absentIDs []manifest.FileID
	err := s.history.Scan(s.lifetime, history.Filter{}, func(entry *history.Entry) error {
		if notified.Contains(entry.ID) && s.HasFile(entry) && s.isAbsent(s.LocateFile(entry)) {
			absentIDs = append(absentIDs, entry.ID)
		}
		return nil
	})
	if err = cmp.Or(err, s.layout.checkMounted(s.fs)); err == nil && len(absentIDs) > 0 {
		err = s.movedBeforeUpgrade.addIDs(custody.NewIDSet(absentIDs...))
	}
	if err != nil {
		s.options.Logger.Warn("cannot record the files that had left the base before its upgrade", "error", err)
	}
}

// MayBeUploadedByEarlierRelease reports whether id was absent and needed no hook when a base that has never been
// restored was upgraded from a release that ran a hook and recorded no uploads.
func (s *Store) MayBeUploadedByEarlierRelease(id manifest.FileID) bool {
	return s.movedBeforeUpgrade.Load().Contains(id) && !s.options.Restore.WasRestored()
}
