package watch

import (
	"courier/internal/config"
	stationstore "courier/internal/station/store"
)

// isInGracePeriod reports whether remove_after delays a removal that remove_when permits. The clock can
// only keep a file: it never permits a removal.
func (w *Watcher) isInGracePeriod(version *stationstore.File) bool {
	if w.options.RemoveAfter == nil || w.options.RemoveAfter.Duration == 0 || !w.isRemovable(version) {
		return false
	}
	start := version.AcceptedAt
	switch w.options.RemoveWhen {
	case config.RemoveWhenDelivered:
		start = version.SettledAt
	case config.RemoveWhenArchived:
		start = max(version.SettledAt, w.options.GetArchivedAt(version.ID))
	}
	return w.options.Clock.Now().Sub(start.UTC()) < w.options.RemoveAfter.Duration
}
