package base

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
)

const (
	coverageFormat statefile.Format = "courier coverage 1"
	// coverageInterval bounds how long after its receipt a report is compared with the base's clock.
	coverageInterval = 10 * time.Second
)

// stationCoverage is what the base keeps of a station's reports. Each restart of the station withdraws them from gossip.
type stationCoverage struct {
	// futureProfileTime and futureUntil are the last times of a profile and of a coverage that were later than their receipt.
	futureProfileTime, futureUntil fleet.Time
	// hasCoverage is false until a report has a coverage, which those that release 0.3.0 or earlier wrote lack.
	hasCoverage bool
	// latest is the last coverage, with the highest Until so far. Its counts include the files that the exceptions
	// name, because those are withdrawn.
	latest catalogue.Coverage
	// lost has the last coverage of each store that the station has lost, with the time of that loss as RestoredAt.
	lost []catalogue.Coverage
	// unaccepted has the named files in the counts of latest and lost.
	unaccepted []unacceptedFile
}

// addCoverage ignores the Until of added if it exceeds limit, or did so at its receipt.
func (c *stationCoverage) addCoverage(added catalogue.Coverage, limit fleet.Time) {
	if added.Until > limit {
		c.futureUntil = added.Until
	} else if added.Until < c.futureUntil {
		c.futureUntil = 0
	}
	if added.Until == c.futureUntil {
		added.Until = 0
	}
	if c.hasCoverage && added.RestoredAt != c.latest.RestoredAt {
		c.latest.RestoredAt = added.RestoredAt
		c.lost = append(slices.Clip(c.lost), c.latest)
	} else { // added says nothing about the days after its Until.
		firstUncovered, firstOpen := api.FormatDate(added.Until.UTC()), api.FormatDate(c.latest.Until.UTC())
		kept := slices.DeleteFunc(slices.Clone(c.latest.Days), func(day catalogue.DayGap) bool { return day.Date < firstUncovered || day.Date >= firstOpen })
		added.Days = mergeDayGaps(added.Days, kept, func(a, b int) int { return max(a, b) })
	}
	added.Until = max(added.Until, c.latest.Until)
	c.hasCoverage, c.latest = true, added
}

// mergeDayGaps returns one gap for each date of a and b, in ascending order.
func mergeDayGaps(a, b []catalogue.DayGap, mergeCounts func(a, b int) int) (merged []catalogue.DayGap) {
	days := slices.Concat(a, b)
	slices.SortFunc(days, func(a, b catalogue.DayGap) int { return strings.Compare(a.Date, b.Date) })
	for _, day := range days {
		if last := len(merged) - 1; last >= 0 && merged[last].Date == day.Date {
			day.Undelivered, day.UnnamedCount = day.Undelivered.Union(merged[last].Undelivered), mergeCounts(day.UnnamedCount, merged[last].UnnamedCount)
			merged = merged[:last]
		}
		merged = append(merged, day)
	}
	return merged
}

// countUnaccepted counts, by date, the exceptions that name a file which station has not accepted.
func countUnaccepted(exceptions []catalogue.Entry, station fleet.NodeID) map[string]int {
	counts := map[string]int{}
	for index := range exceptions {
		if entry := &exceptions[index]; entry.ID.Station == station {
			for _, date := range role.ListUnacceptedDates(entry) {
				counts[date]++
			}
		}
	}
	return counts
}

// openCoverage returns the coverage in a record of exceptions, with the files that they name added to its counts.
func (s *Service) openCoverage(record *custody.Record) (coverage catalogue.Coverage, unaccepted []catalogue.Entry, exists bool) {
	coverage, exists = catalogue.OpenCoverage(record.Body.(*custody.Exceptions), s.Identity.BasePrivateKey)
	reader := catalogue.Reader{BaseKey: s.Identity.BasePrivateKey, Logger: s.Logger}
	unaccepted = slices.DeleteFunc(reader.ListEntries([]*custody.Record{record}, history.Filter{}), func(entry catalogue.Entry) bool {
		return role.ListUnacceptedDates(&entry) == nil
	})
	var named []catalogue.DayGap
	for date, count := range countUnaccepted(unaccepted, record.Author) {
		named = append(named, catalogue.DayGap{Date: date, UnnamedCount: count})
	}
	coverage.Days = mergeDayGaps(coverage.Days, named, func(a, b int) int { return a + b })
	return coverage, unaccepted, exists
}

type coverageTable struct {
	mutex     sync.Mutex
	byStation map[fleet.NodeID]stationCoverage
	opened    map[fleet.NodeID]*custody.Exceptions
	saved     []byte
}

func (s *Service) getCoveragePath() string {
	return filepath.Join(s.Directory, role.StoreDirectoryName, "coverage")
}

func (t *coverageTable) encodeStations() []byte {
	ids := slices.Sorted(maps.Keys(t.byStation))
	body := wire.AppendList(nil, ids, func(b []byte, id fleet.NodeID) []byte {
		c := t.byStation[id]
		b = wire.AppendBool(wire.AppendVarint(wire.AppendVarint(wire.AppendUint32(b, id), c.futureProfileTime), c.futureUntil), c.hasCoverage)
		return wire.AppendList(catalogue.AppendCoverage(b, c.latest), c.lost, catalogue.AppendCoverage)
	})
	for _, id := range ids {
		body = wire.AppendList(body, t.byStation[id].unaccepted, appendUnacceptedFile)
	}
	return body
}

func (s *Service) loadCoverage() {
	table := &s.coverage
	table.byStation, table.opened = map[fleet.NodeID]stationCoverage{}, map[fleet.NodeID]*custody.Exceptions{}
	body, err := coverageFormat.Read(s.FS, s.getCoveragePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("cannot read what the stations' earlier reports covered", "error", err)
	}
	d := wire.NewDecoder(body)
	for count := d.ReadCount(); count > 0 && d.Err() == nil; count-- {
		id := fleet.NodeID(d.ReadUint32())
		c := stationCoverage{fleet.Time(d.ReadVarint()), fleet.Time(d.ReadVarint()), d.ReadBool(), catalogue.ReadCoverage(d), wire.ReadList(d, catalogue.ReadCoverage), nil}
		if d.Err() == nil {
			table.byStation[id] = c
		}
	}
	for _, id := range slices.Sorted(maps.Keys(table.byStation)) {
		c := table.byStation[id]
		if c.unaccepted = wire.ReadList(d, readUnacceptedFile); d.Err() == nil {
			table.byStation[id] = c
		}
	}
	table.saved = table.encodeStations()
}

// pollCoverage records the reports even if nobody lists the days.
func (s *Service) pollCoverage(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(coverageInterval):
		}
		s.updateCoverage()
	}
}

// getCoverages returns the result of the last updateCoverage.
func (s *Service) getCoverages() map[fleet.NodeID]stationCoverage {
	s.coverage.mutex.Lock()
	defer s.coverage.mutex.Unlock()
	return maps.Clone(s.coverage.byStation)
}

// updateCoverage merges the reports in the ledger, and returns a copy of the table. After a failed save the next call tries again.
func (s *Service) updateCoverage() map[fleet.NodeID]stationCoverage {
	table := &s.coverage
	table.mutex.Lock()
	defer table.mutex.Unlock()
	limit, reports := fleet.ConvertTime(s.Clock.Now().Add(api.ClosingTime)), map[fleet.NodeID]*custody.Exceptions{}
	s.Node.WithState(func(state *node.State) {
		for id, profile := range state.Ledger.Profiles() {
			if c := table.byStation[id]; profile.Role == fleet.RoleStation && profile.Time > limit {
				c.futureProfileTime = profile.Time
				table.byStation[id] = c
			}
			if report, exists := state.Ledger.GetHint(id, custody.KindExceptions, custody.Chunk{Station: id}).(*custody.Exceptions); exists && report != table.opened[id] {
				reports[id], table.opened[id] = report, report
			}
		}
	})
	for id, report := range reports {
		c := table.byStation[id]
		if coverage, unaccepted, exists := s.openCoverage(&custody.Record{Author: id, Body: report}); exists {
			c.addCoverage(coverage, limit)
			if len(unaccepted) > 0 || coverage.Until >= c.latest.Until {
				c.setUnaccepted(unaccepted)
			}
		} else {
			c.hasCoverage = false // The station was rolled back.
		}
		table.byStation[id] = c
	}
	for id, c := range table.byStation {
		s.removeDeliveredRefusals(id, &c)
		table.byStation[id] = c
	}
	if body := table.encodeStations(); !bytes.Equal(body, table.saved) && coverageFormat.Write(s.FS, s.getCoveragePath(), body) == nil {
		table.saved = body
	}
	return maps.Clone(table.byStation)
}
