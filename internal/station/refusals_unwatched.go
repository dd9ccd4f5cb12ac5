package station

import (
	"fmt"
	"maps"
	"slices"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/station/watch"
)

// loadUnwatchedRefusals reads the refusals of the watches that the settings no longer have, and records the present watches.
func (s *Service) loadUnwatchedRefusals() {
	var previous map[string]string
	s.withDays(func(days *dayTracker) { previous = days.DirectoryByPrefix })
	current := map[string]string{}
	for _, watcher := range s.watchers {
		summary := watcher.GetSummary()
		current[summary.Prefix] = summary.Directory
	}
	var unwatched []watch.Refusal
	for prefix, directory := range previous {
		if current[prefix] != "" {
			continue
		}
		refusals := slices.DeleteFunc(watch.LoadRefusals(watch.Options{
			Watch: config.Watch{Prefix: prefix, Directory: directory}, StateDirectory: role.LocateStore(s.Directory, fleet.RoleStation),
			FS: s.FS, Clock: s.Clock, Logger: s.Logger,
		}), s.hasAcceptedRefusal)
		if len(refusals) > 0 {
			current[prefix], unwatched = directory, append(unwatched, refusals...)
		}
	}
	s.withDays(func(days *dayTracker) {
		days.DirectoryByPrefix, days.unwatched = current, unwatched
		if len(unwatched) == 0 {
			clear(days.AcceptedRefusals)
		}
		days.isChanged = days.isChanged || !maps.Equal(current, previous)
	})
}

// hasAcceptedRefusal reports whether matchesLatestVersion is or has been true for r.
func (s *Service) hasAcceptedRefusal(r watch.Refusal) (isAccepted bool) {
	key := fmt.Sprintf("%x %d %d", r.Path, r.SizeBytes, r.ModTime.UnixNano())
	s.withDays(func(days *dayTracker) { isAccepted = days.AcceptedRefusals[key] })
	if isAccepted || !s.matchesLatestVersion(r) {
		return isAccepted
	}
	s.withDays(func(days *dayTracker) { days.AcceptedRefusals[key], days.isChanged = true, true })
	return true
}

// matchesLatestVersion reports whether the newest version has the time and size of r, under its path or that of a present watch.
func (s *Service) matchesLatestVersion(r watch.Refusal) bool {
	paths := []string{r.Path}
	for _, watcher := range s.watchers {
		if path, isWatched := watcher.ConvertSourcePath(r.SourcePath); isWatched {
			paths = append(paths, path)
		}
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		latest, err := s.store.GetLatest(path)
		return err == nil && latest != nil && latest.SizeBytes == r.SizeBytes && latest.ModTime.Equal(r.ModTime) &&
			(path != r.Path || latest.AcceptedAt != r.LatestAcceptedAt)
	})
}

// listUnwatchedRefusals returns the files that a removed watch had refused, and that are still not accepted.
func (s *Service) listUnwatchedRefusals() (files []watch.File) {
	var refusals []watch.Refusal
	s.withDays(func(days *dayTracker) { refusals = days.unwatched })
	for _, r := range refusals {
		if !s.hasAcceptedRefusal(r) {
			files = append(files, r.File)
		}
	}
	return files
}
