package station

import (
	"cmp"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/station/watch"
)

// watchRefreshInterval limits how often the base learns of sizes and times that have merely advanced.
const watchRefreshInterval = 10 * time.Minute

// addWatchStatus adds the watched directories and their warnings.
func (s *Service) addWatchStatus(status *api.Status) {
	var unreadable []error
	var missed, idle []api.Watch
	var missedPath string
	failedCount := 0
	for _, watcher := range s.watchers {
		summary := watcher.GetSummary()
		counts := summary.FileCounts
		described := api.Watch{
			Directory: api.Path(summary.Directory), ChangingFiles: counts[fleet.FileChanging], RefusedFiles: counts[fleet.FileRefused],
			FailedFiles: counts[fleet.FileFailed], IgnoredFiles: counts[fleet.FileIgnored], MissedFiles: summary.MissedCount,
			UnacceptedFiles: summary.UnacceptedCount, UnacceptedBytes: summary.UnacceptedBytes,
		}
		status.Watches = append(status.Watches, described)
		status.Instruments = append(status.Instruments,
			api.Instrument{Station: s.Identity.Name, Prefix: summary.Prefix, NewestFileAt: summary.NewDataAt.UTC()})
		if described.RefusedFiles > 0 && (status.RefusedFiles == 0 || summary.OldestRefused.Before(status.OldestRefusedAt)) {
			status.OldestRefusedAt = summary.OldestRefused.UTC()
		}
		status.RefusedFiles += described.RefusedFiles
		failedCount += described.FailedFiles
		if summary.Err != nil {
			unreadable = append(unreadable, summary.Err)
		}
		if summary.MissedPath != "" {
			missed, missedPath = append(missed, described), cmp.Or(missedPath, summary.MissedPath)
		}
		if summary.IsIdle {
			idle = append(idle, described)
		}
	}
	if failedCount > 0 {
		status.AddWarning("watch_failed", "cannot process %s; see 'courier files --state failed'", display.FormatCount(failedCount, "watched file"))
	}
	if len(unreadable) > 0 {
		status.AddWarning("watch_unreadable", "cannot read %d of the watched directories: %v; check that the disk is mounted", len(unreadable), unreadable[0])
	}
	if len(missed) > 0 {
		status.AddWarning("watch_missed", "%s in %s got overwritten or purged before acceptance, most recently %q; lower settle_time or free space",
			display.FormatCount(missed[0].MissedFiles, "file"), missed[0].Directory.Quote(), missedPath)
	}
	if len(idle) > 0 {
		status.AddWarning("watch_idle", "no new data within max_idle_time in %d of the watched directories, such as %s; check the instrument",
			len(idle), idle[0].Directory.Quote())
	}
}

// watchReport is the last result of listWatchEntries. The mutex of [exceptionReport] guards it.
type watchReport struct {
	entries     []catalogue.Entry
	refreshedAt time.Duration // an uptime
}

// listWatchEntries returns what the base should know of the watched directories.
func (s *Service) listWatchEntries() []catalogue.Entry {
	var entries []catalogue.Entry
	station := manifest.FileID{Station: s.Identity.ID}
	for _, watcher := range s.watchers {
		summary := watcher.GetSummary()
		entries = append(entries, catalogue.Entry{ID: station, Path: summary.Prefix, ModTime: summary.NewDataAt, State: catalogue.StateDirectory})
		for _, file := range watcher.ListExceptions(catalogue.MaxExceptionsPerList) {
			entries = append(entries, newWatchEntry(station, file))
		}
	}
	// A record that is too large loses its last entries, so the directories come first.
	slices.SortFunc(entries, compareWatchEntries)
	report, now := &s.publisher.watches, s.Clock.Uptime()
	if slices.CompareFunc(entries, report.entries, compareWatchEntries) != 0 || now-report.refreshedAt >= watchRefreshInterval {
		report.entries, report.refreshedAt = entries, now
	}
	return report.entries
}

// compareWatchEntries ignores sizes and times.
func compareWatchEntries(a, b catalogue.Entry) int {
	return cmp.Or(catalogue.CompareStates(b.State, a.State), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Reason, b.Reason))
}

// newWatchEntry omits the reason of a refusal, which changes with every freed byte.
func newWatchEntry(station manifest.FileID, file watch.File) catalogue.Entry {
	modTime := max(fleet.ConvertTime(file.ModTime), 0)
	entry := catalogue.Entry{ID: station, Path: file.Path, SizeBytes: file.SizeBytes, ModTime: modTime, AcceptedAt: modTime}
	if file.UnacceptedSince != 0 {
		entry.AcceptedAt = min(modTime, file.UnacceptedSince)
	}
	switch file.State {
	case fleet.FileChanging:
		entry.State, entry.AcceptedAt = fleet.FileChanging, file.UnacceptedSince
	case fleet.FileFailed:
		entry.State, entry.Reason = fleet.FileFailed, file.Reason
	default:
		entry.State = fleet.FileRefused
	}
	return entry
}
