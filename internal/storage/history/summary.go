package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

const secondsPerDay = 24 * 60 * 60

// Total sums entries.
type Total struct {
	FileCount  int
	SizeBytes  int64
	SavedBytes int64
}

func (t *Total) add(other Total) {
	t.FileCount += other.FileCount
	t.SizeBytes += other.SizeBytes
	t.SavedBytes += other.SavedBytes
}

// DayGroup is the entries of one station, day and outcome.
type DayGroup struct {
	Station fleet.NodeID
	// Day is the acceptance time in whole days since 1970.
	Day     int
	Outcome Outcome
}

// GetStart returns the first instant of the group's day.
func (g DayGroup) GetStart() time.Time { return time.Unix(int64(g.Day)*secondsPerDay, 0).UTC() }

// DayTotal sums a group.
type DayTotal struct {
	DayGroup
	Total
}

// A summary is all that memory holds about old entries.
type summary struct {
	ids       custody.IDSet
	totals    [revised + 1]Total
	dayTotals map[DayGroup]Total
	segments  []segment
	rowCount  int
	// unfinished has the offsets of the results of [History.ListUnfinished], by their path.
	unfinished map[PathKey][]int64
}

// A segment is segmentRows consecutive entries.
type segment struct {
	startOffset            int64
	oldestTime, newestTime fleet.Time // of acceptance
}

// An anchor is a record of a replica.
type anchor struct {
	offset int64
	id     manifest.FileID
}

// addEntry updates everything but s.ids and s.unfinished.
func (s *summary) addEntry(entry *Entry, offset int64) {
	if s.rowCount%segmentRows == 0 {
		s.segments = append(s.segments, segment{offset, entry.AcceptedAt, entry.AcceptedAt})
	}
	last := &s.segments[len(s.segments)-1]
	last.oldestTime = min(last.oldestTime, entry.AcceptedAt)
	last.newestTime = max(last.newestTime, entry.AcceptedAt)
	group := DayGroup{entry.ID.Station, int(entry.AcceptedAt / secondsPerDay), entry.Outcome}
	if entry.IsRevision {
		group.Outcome = revised
	}
	s.addTotal(group, Total{1, entry.SizeBytes, entry.SavedBytes})
}

func (s *summary) addTotal(group DayGroup, total Total) {
	s.rowCount += total.FileCount
	s.totals[group.Outcome].add(total)
	total.add(s.dayTotals[group])
	s.dayTotals[group] = total
}

func (s *summary) setUnfinished(k PathKey, offsets []int64) {
	if len(offsets) == 0 {
		delete(s.unfinished, k)
	} else {
		s.unfinished[k] = offsets
	}
}

func newSummary() summary {
	return summary{dayTotals: map[DayGroup]Total{}, unfinished: map[PathKey][]int64{}}
}

func (s summary) clone() summary {
	s.dayTotals = maps.Clone(s.dayTotals)
	s.segments = slices.Clone(s.segments)
	s.unfinished = maps.Clone(s.unfinished)
	return s
}

func (s *summary) listDayTotals() []DayTotal {
	totals := make([]DayTotal, 0, len(s.dayTotals))
	for group, total := range s.dayTotals {
		totals = append(totals, DayTotal{group, total})
	}
	slices.SortFunc(totals, func(a, b DayTotal) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Station, b.Station), cmp.Compare(a.Outcome, b.Outcome))
	})
	return totals
}

func appendSummary(b []byte, s *summary) []byte {
	b = wire.AppendList(custody.AppendIDSet(b, s.ids), s.listDayTotals(), func(b []byte, t DayTotal) []byte {
		b = append(wire.AppendVarint(wire.AppendUint32(b, t.Station), int64(t.Day)), byte(t.Outcome))
		return wire.AppendSize(wire.AppendSize(wire.AppendUvarint(b, t.FileCount), t.SizeBytes), t.SavedBytes)
	})
	b = wire.AppendList(b, slices.SortedFunc(maps.Keys(s.unfinished), comparePaths), func(b []byte, path PathKey) []byte {
		return wire.AppendList(wire.AppendBytes(wire.AppendUint32(b, path.Station), path.Path), s.unfinished[path], wire.AppendSize)
	})
	return wire.AppendList(b, s.segments, func(b []byte, s segment) []byte {
		return wire.AppendVarint(wire.AppendVarint(wire.AppendSize(b, s.startOffset), s.oldestTime), s.newestTime)
	})
}

func readSummary(d *wire.Decoder) summary {
	s := newSummary()
	s.ids = custody.ReadIDSet(d)
	for range d.ReadCount() {
		group := DayGroup{fleet.NodeID(d.ReadUint32()), int(d.ReadVarint()), Outcome(d.ReadBounded(uint64(revised)))}
		s.addTotal(group, Total{d.ReadInt(), d.ReadSize(), d.ReadSize()})
	}
	for range d.ReadCount() {
		path := PathKey{fleet.NodeID(d.ReadUint32()), d.ReadString()}
		s.unfinished[path] = wire.ReadList(d, (*wire.Decoder).ReadSize)
	}
	s.segments = wire.ReadList(d, func(d *wire.Decoder) segment {
		return segment{d.ReadSize(), fleet.Time(d.ReadVarint()), fleet.Time(d.ReadVarint())}
	})
	if len(s.segments) != (s.rowCount+segmentRows-1)/segmentRows {
		d.Failf("%d segments for %d entries", len(s.segments), s.rowCount)
	}
	return s
}

func appendAnchor(b []byte, a anchor) []byte {
	return manifest.AppendFileID(wire.AppendSize(b, a.offset), a.id)
}

func readAnchor(d *wire.Decoder) anchor { return anchor{d.ReadSize(), manifest.ReadFileID(d)} }
