package history

import (
	"cmp"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/storage/database"
)

// The functions of this file let a scan for a few entries skip the rest of the log.

// contentsWindowBytes is the part of the log whose rows of contents one transaction reads.
const contentsWindowBytes = 4 << 20

// listExpiryDays returns, in ascending order, the days of acceptance that have an [Expired] entry.
func (s *summary) listExpiryDays() (days []int) {
	for day, totals := range s.dayTotals {
		if slices.ContainsFunc(totals, func(total DayTotal) bool { return total.Outcome == Expired }) {
			days = append(days, day)
		}
	}
	slices.Sort(days)
	return days
}

// overlapsDays requires days in ascending order.
func (s *segment) overlapsDays(days []int) bool {
	index, _ := slices.BinarySearch(days, int(s.oldestTime/secondsPerDay))
	return index < len(days) && fleet.Time(days[index]) <= s.newestTime/secondsPerDay
}

// lacksExpiry reports whether s certainly has no [Expired] entry. It reads a whole segment only once for that.
func (x *index) lacksExpiry(s offsetRange) bool {
	if !s.isWhole {
		return false
	}
	if result, isKnown := x.lacksExpiryBySegment.Load(s.number); isKnown {
		return result.(bool)
	}
	hasExpiry := false
	err := x.log.ScanRange(s.start, s.end, func(_ int64, record []byte) error {
		entry, err := DecodeEntry(record)
		hasExpiry = hasExpiry || entry.Outcome == Expired
		return err
	})
	if err == nil {
		x.lacksExpiryBySegment.Store(s.number, !hasExpiry)
	}
	return err == nil && !hasExpiry
}

// selectCandidates applies [Filter.IDs] or [Filter.OmitsSoleVersions] to segments. After an error it omits nothing, and
// the scan reports any damage that concerns it.
func (h *History) selectCandidates(x *index, segments []offsetRange, filter *Filter, logEnd int64) []offsetRange {
	var offsets []int64
	var err error
	switch {
	case len(segments) < 2:
		return segments
	case filter.IDs != nil:
		offsets, err = h.locateIDs(x, *filter.IDs)
	case filter.OmitsSoleVersions:
		offsets, err = h.locateRepeatedPaths(x, logEnd)
	default:
		return segments
	}
	if err != nil {
		return segments
	}
	slices.Sort(offsets)
	for index := range segments {
		first, _ := slices.BinarySearch(offsets, segments[index].start)
		end, _ := slices.BinarySearch(offsets, segments[index].end)
		segments[index].candidates = offsets[first:end]
	}
	return slices.DeleteFunc(segments, func(s offsetRange) bool { return len(s.candidates) == 0 })
}

// isCandidate reports whether the scan of s must examine the entry at offset.
func (s *offsetRange) isCandidate(offset int64) bool {
	_, isFound := slices.BinarySearch(s.candidates, offset)
	return isFound || s.candidates == nil
}

func (h *History) locateIDs(x *index, ids custody.IDSet) (offsets []int64, _ error) {
	for id := range ids.Intersect(h.CollectIDs()).All() {
		h.mutex.RLock() // for one lookup at a time, so that appends continue
		found, err := x.findOffsets(getIDKey(id))
		h.mutex.RUnlock()
		if err != nil {
			return nil, err
		}
		offsets = append(offsets, found...)
	}
	return offsets, nil
}

// locateRepeatedPaths returns the offsets of all entries before logEnd that share their path with another, and of some others.
func (h *History) locateRepeatedPaths(x *index, logEnd int64) (offsets []int64, err error) {
	// An entry moves from x.recent to the table, so reading them in that order misses none.
	var recentPaths []PathKey
	h.mutex.RLock()
	for _, generation := range x.recent {
		recentPaths = slices.AppendSeq(recentPaths, maps.Keys(generation.byPath))
		for _, version := range generation.byID {
			offsets = append(offsets, version.offset, version.revisionOffset)
		}
	}
	h.mutex.RUnlock()
	for paths := range slices.Chunk(recentPaths, 256) {
		err = cmp.Or(err, x.table.transact(func(tx *database.Tx) error {
			for _, path := range paths {
				offsets = append(offsets, tx.QueryInt("SELECT first_position FROM paths WHERE station = ? AND path = ?", path.Station, path.Path))
			}
			return nil
		}))
	}
	for start := int64(0); start < logEnd && err == nil; start += contentsWindowBytes {
		err = x.table.transact(func(tx *database.Tx) error {
			for row := range tx.Query("SELECT first_position, position FROM contents WHERE first_position >= ? AND first_position < ?", start, start+contentsWindowBytes) {
				offsets = append(offsets, row.GetInt(0), row.GetInt(1))
			}
			return nil
		})
	}
	return offsets, err
}
