package station

import (
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/station/store"
)

// exemptReportDuration exceeds the longest pause between two scans of a watched directory.
const exemptReportDuration = 10 * time.Minute

// collectArchival implements [store.Options.GetArchival]. The base's profile can arrive without its statement.
func collectArchival(self *node.Node) (archival custody.Archival) {
	self.WithState(func(state *node.State) {
		if archival = state.Ledger.GetArchival(); !archival.IsRequired {
			for _, profile := range state.Ledger.Profiles() {
				archival.IsRequired = archival.IsRequired || profile.RequiresArchival()
			}
		}
	})
	return archival
}

// getArchivedAt implements [watch.Options.GetArchivedAt].
func (s *Service) getArchivedAt(id manifest.FileID) fleet.Time {
	archival := s.Node.GetArchival()
	archivedAt := s.Node.GetArchivedAt(archival, id)
	if archivedAt == 0 && archival.Exempt.Contains(id) {
		s.exemptReportEnd.Store(int64(s.Clock.Uptime() + exemptReportDuration))
	}
	return archivedAt
}

func (s *Service) addArchivalStatus(status *api.Status, statistics store.Statistics) {
	status.UnarchivedFiles = int(s.Node.ListUnarchived().SelectStation(s.Identity.ID).Len())
	awaitsArchive := slices.ContainsFunc(s.Config.Watches, func(watch config.Watch) bool { return watch.RemoveWhen == config.RemoveWhenArchived })
	switch {
	case statistics.DroppedCopyCount > 0:
		status.AddWarning("not_archived", "to make room, the station has dropped its copy of %s that the base has not archived; check the base's delivery_hook or [upload]",
			display.FormatCount(statistics.DroppedCopyCount, "file"))
	case status.UnarchivedFiles > 0 && !s.Node.GetArchival().HasHook:
		status.AddWarning("not_archived", "the base no longer has a delivery_hook or [upload], and has yet to archive %s; configure it again",
			display.FormatCount(status.UnarchivedFiles, "file"))
	case awaitsArchive && status.DeliveredFiles > 0 && !s.Node.GetArchival().HasHook:
		status.AddWarning("not_archived", `remove_when="archived" removes nothing: the base has no delivery_hook or [upload]`)
	case int64(s.Clock.Uptime()) < s.exemptReportEnd.Load():
		status.AddWarning("not_archived", `remove_when="archived" keeps files that were delivered before the base archived any; remove or resend them`)
	}
}
