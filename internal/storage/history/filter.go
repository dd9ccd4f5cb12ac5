package history

import (
	"time"

	"courier/internal/custody"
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
	// IsMarker makes a scan omit the entries without an [Entry.DataSet].
	IsMarker bool
	// IsExpired makes a scan omit the entries that are not [Expired].
	IsExpired bool
	// IDs, unless nil, makes a scan omit the entries of other files.
	IDs *custody.IDSet
	// OmitsSoleVersions lets a scan omit the entries that are the only one of their path.
	OmitsSoleVersions bool
	// Cursor, unless nil, lets one scan continue where another has ended.
	Cursor *Cursor
}

// A Cursor is the progress of scans in one direction. The zero value is at their start.
type Cursor struct {
	// Position is the offset in the first replica from which a scan continues, or 0. A scan that starts with the newest entry
	// leaves it 0 once it has reached the oldest.
	Position int64
	// Deadline, unless zero, ends such a scan early. It first reads a few segments in any case.
	Deadline time.Time
	// HasSkippedPending reports that Deadline has ended the search among the pending files, which precedes the scan.
	HasSkippedPending bool
}

// minSearchedCount is the number of pending files that a search examines in any case.
const minSearchedCount = 50_000

// EndsSearch reports whether a search that has examined fileCount pending files must skip the rest, and records that. c may be nil.
func (c *Cursor) EndsSearch(fileCount int) bool {
	if c == nil || fileCount < minSearchedCount || c.Deadline.IsZero() || time.Now().Before(c.Deadline) {
		return false
	}
	c.HasSkippedPending = true
	return true
}

// Matches reports whether f selects a file.
func (f *Filter) Matches(id manifest.FileID, acceptedAt fleet.Time, path string) bool {
	return f.matchesHeader(id, acceptedAt) && (!f.Pattern.hasGlob() || f.Pattern.mayMatch(id.Station, []byte(path))) && f.Pattern.matchesFile(id, path)
}

// matchesEntry tests the fields that only a scan applies, and [Filter.Matches] does not.
func (f *Filter) matchesEntry(entry *Entry) bool {
	return (!f.IsMarker || entry.DataSet != "") && (!f.IsExpired || entry.Outcome == Expired) && (f.IDs == nil || f.IDs.Contains(entry.ID))
}

func (f *Filter) matchesHeader(id manifest.FileID, acceptedAt fleet.Time) bool {
	return (f.Station == 0 || f.Station == id.Station) && f.OverlapsPeriod(acceptedAt, acceptedAt)
}

// OverlapsPeriod reports whether f may select a file that was accepted between oldest and newest.
func (f *Filter) OverlapsPeriod(oldest, newest fleet.Time) bool {
	return (f.Since.IsZero() || !newest.UTC().Before(f.Since)) && (f.Until.IsZero() || oldest.UTC().Before(f.Until))
}
