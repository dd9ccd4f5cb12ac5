package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/database"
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
	ids    custody.IDSet
	totals [revised + 1]Total
	// dayTotals has the totals of each day, in the order of station and outcome.
	dayTotals map[int][]DayTotal
	segments  []segment
	rowCount  int
	// unfinished has the offsets of the results of [History.ListUnfinished], by their path.
	unfinished map[PathKey][]int64
}

// A segment is segmentRows consecutive entries.
type segment struct {
	startOffset            int64
	oldestTime, newestTime fleet.Time // of acceptance
	// stations has the bit of each entry's station, which it shares with others.
	stations  [32]byte
	hasMarker bool
}

func (s *segment) mayMatch(filter *Filter) bool {
	hasStation := filter.Station == 0 || s.stations[filter.Station/8%32]&(1<<(filter.Station%8)) != 0
	return hasStation && (s.hasMarker || !filter.IsMarker) && filter.OverlapsPeriod(s.oldestTime, s.newestTime)
}

// An anchor is a record of a replica.
type anchor struct {
	offset int64
	id     manifest.FileID
}

func getDayGroup(entry *Entry) DayGroup {
	group := DayGroup{entry.ID.Station, int(entry.AcceptedAt / secondsPerDay), entry.Outcome}
	if entry.IsRevision {
		group.Outcome = revised
	}
	return group
}

// addEntry updates everything but s.ids and s.unfinished.
func (s *summary) addEntry(entry *Entry, offset int64) {
	if s.rowCount%segmentRows == 0 {
		s.segments = append(s.segments, segment{startOffset: offset, oldestTime: entry.AcceptedAt, newestTime: entry.AcceptedAt})
	}
	last := &s.segments[len(s.segments)-1]
	last.oldestTime = min(last.oldestTime, entry.AcceptedAt)
	last.newestTime = max(last.newestTime, entry.AcceptedAt)
	last.stations[entry.ID.Station/8%32] |= 1 << (entry.ID.Station % 8)
	last.hasMarker = last.hasMarker || entry.DataSet != ""
	s.addTotal(getDayGroup(entry), Total{1, entry.SizeBytes, entry.SavedBytes})
}

// ensureTotal returns a pointer that is valid until the next call.
func (s *summary) ensureTotal(group DayGroup) *DayTotal {
	index, exists := slices.BinarySearchFunc(s.dayTotals[group.Day], group, func(total DayTotal, group DayGroup) int {
		return cmp.Or(cmp.Compare(total.Station, group.Station), cmp.Compare(total.Outcome, group.Outcome))
	})
	if !exists {
		s.dayTotals[group.Day] = slices.Insert(s.dayTotals[group.Day], index, DayTotal{DayGroup: group})
	}
	return &s.dayTotals[group.Day][index]
}

func (s *summary) addTotal(group DayGroup, total Total) {
	s.rowCount += total.FileCount
	s.totals[group.Outcome].add(total)
	s.ensureTotal(group).add(total)
}

func (s *summary) setUnfinished(k PathKey, offsets []int64) {
	if len(offsets) == 0 {
		delete(s.unfinished, k)
	} else {
		s.unfinished[k] = offsets
	}
}

func newSummary() summary {
	return summary{dayTotals: map[int][]DayTotal{}, unfinished: map[PathKey][]int64{}}
}

func (s *summary) listDayTotals() []DayTotal {
	var days [][]DayTotal
	for _, day := range slices.Sorted(maps.Keys(s.dayTotals)) {
		days = append(days, s.dayTotals[day])
	}
	return slices.Concat(days...)
}

// summaryRows are the rows of a summary that some entries have changed.
type summaryRows struct {
	ids            custody.IDSet // all those of the entries' stations
	totals         []DayTotal
	segments       []segment
	firstSegment   int
	isLastComplete bool // of segments
}

// selectRows returns the rows of the last entryCount entries, which are in groups.
func (s *summary) selectRows(groups map[DayGroup]bool, entryCount int) (rows summaryRows) {
	for group := range groups {
		rows.ids, rows.totals = rows.ids.Union(s.ids.SelectStation(group.Station)), append(rows.totals, *s.ensureTotal(group))
	}
	slices.SortFunc(rows.totals, func(a, b DayTotal) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Station, b.Station), cmp.Compare(a.Outcome, b.Outcome))
	})
	rows.firstSegment = (s.rowCount - entryCount) / segmentRows
	rows.segments, rows.isLastComplete = slices.Clone(s.segments[rows.firstSegment:]), s.rowCount%segmentRows == 0
	return rows
}

func (rows *summaryRows) write(tx *database.Tx) {
	for _, station := range rows.ids.ListStations() {
		tx.Exec("REPLACE INTO stations VALUES (?, ?)", station, custody.AppendIDSet(nil, rows.ids.SelectStation(station)))
	}
	for _, t := range rows.totals {
		tx.Exec("REPLACE INTO days VALUES (?, ?, ?, ?, ?, ?)", t.Day, t.Station, t.Outcome, t.FileCount, t.SizeBytes, t.SavedBytes)
	}
	for index, s := range rows.segments {
		tx.Exec("REPLACE INTO segments VALUES (?, ?, ?, ?, ?, ?)", rows.firstSegment+index, s.startOffset, s.oldestTime, s.newestTime, s.stations[:], s.hasMarker)
	}
}

// readRows reverses all calls of [summaryRows.write].
func (s *summary) readRows(tx *database.Tx) (err error) {
	var ids custody.IDSetBuilder
	for row := range tx.Query("SELECT ids FROM stations") {
		d := wire.NewDecoder(row.GetBytes(0))
		ids.AddSet(custody.ReadIDSet(d))
		err = cmp.Or(err, d.Finish())
	}
	s.ids = ids.Build()
	for row := range tx.Query("SELECT day, station, outcome, file_count, size_bytes, saved_bytes FROM days WHERE outcome BETWEEN 0 AND ?", revised) {
		group := DayGroup{fleet.NodeID(row.GetInt(1)), int(row.GetInt(0)), Outcome(row.GetInt(2))}
		s.addTotal(group, Total{int(row.GetInt(3)), row.GetInt(4), row.GetInt(5)})
	}
	for row := range tx.Query("SELECT position, oldest_time, newest_time, stations, has_marker FROM segments ORDER BY number") {
		read := segment{startOffset: row.GetInt(0), oldestTime: fleet.Time(row.GetInt(1)), newestTime: fleet.Time(row.GetInt(2)), hasMarker: row.GetBool(4)}
		copy(read.stations[:], row.GetBytes(3))
		s.segments = append(s.segments, read)
	}
	if len(s.segments) != (s.rowCount+segmentRows-1)/segmentRows {
		return fmt.Errorf("the version table has %d segments for %d entries", len(s.segments), s.rowCount)
	}
	return err
}

func appendUnfinished(b []byte, unfinished map[PathKey][]int64) []byte {
	return wire.AppendList(b, slices.SortedFunc(maps.Keys(unfinished), comparePaths), func(b []byte, path PathKey) []byte {
		return wire.AppendList(wire.AppendBytes(wire.AppendUint32(b, path.Station), path.Path), unfinished[path], wire.AppendSize)
	})
}

// readUnfinished reverses appendUnfinished into an empty summary.
func readUnfinished(d *wire.Decoder) summary {
	s := newSummary()
	for range d.ReadCount() {
		path := PathKey{fleet.NodeID(d.ReadUint32()), d.ReadString()}
		s.unfinished[path] = wire.ReadList(d, (*wire.Decoder).ReadSize)
	}
	return s
}

func appendAnchor(b []byte, a anchor) []byte {
	return manifest.AppendFileID(wire.AppendSize(b, a.offset), a.id)
}

func readAnchor(d *wire.Decoder) anchor { return anchor{d.ReadSize(), manifest.ReadFileID(d)} }
