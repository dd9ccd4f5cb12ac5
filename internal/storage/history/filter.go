package history

import (
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Filter selects files. A zero field matches every file.
type Filter struct {
	Pattern Pattern
	Station fleet.NodeID
	// Since (inclusive) and Until (exclusive) bound the acceptance time.
	Since, Until time.Time
	// IsNewestFirst reverses the order of a scan.
	IsNewestFirst bool
	// SkipsVersionLookup makes a scan leave [Entry.IsSuperseded] unset, which saves a lookup for each match.
	SkipsVersionLookup bool
}

// Matches reports whether f selects a file.
func (f *Filter) Matches(id manifest.FileID, acceptedAt fleet.Time, path string) bool {
	return f.matchesHeader(id, acceptedAt) && f.Pattern.matchesFile(id, path)
}

func (f *Filter) matchesHeader(id manifest.FileID, acceptedAt fleet.Time) bool {
	return (f.Station == 0 || f.Station == id.Station) && f.OverlapsPeriod(acceptedAt, acceptedAt)
}

// OverlapsPeriod reports whether f may select a file that was accepted between oldest and newest.
func (f *Filter) OverlapsPeriod(oldest, newest fleet.Time) bool {
	return (f.Since.IsZero() || !newest.UTC().Before(f.Since)) && (f.Until.IsZero() || oldest.UTC().Before(f.Until))
}
