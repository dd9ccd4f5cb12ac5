package base

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/node"
	"courier/internal/role"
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
	// hasCoverage is false for a station of release 0.3.0 or earlier.
	hasCoverage bool
	// latest is the last coverage, with the highest Until so far.
	latest catalogue.Coverage
	// lost has the last coverage of each store that the station has lost, with the time of that loss as RestoredAt.
	lost []catalogue.Coverage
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
	}
	added.Until = max(added.Until, c.latest.Until)
	c.hasCoverage, c.latest = true, added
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
	return wire.AppendList(nil, slices.Sorted(maps.Keys(t.byStation)), func(b []byte, id fleet.NodeID) []byte {
		c := t.byStation[id]
		b = wire.AppendBool(wire.AppendVarint(wire.AppendVarint(wire.AppendUint32(b, id), c.futureProfileTime), c.futureUntil), c.hasCoverage)
		return wire.AppendList(catalogue.AppendCoverage(b, c.latest), c.lost, catalogue.AppendCoverage)
	})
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
		c := stationCoverage{fleet.Time(d.ReadVarint()), fleet.Time(d.ReadVarint()), d.ReadBool(), catalogue.ReadCoverage(d), wire.ReadList(d, catalogue.ReadCoverage)}
		if d.Err() == nil {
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
		if coverage, exists := catalogue.OpenCoverage(report, s.Identity.BasePrivateKey); exists {
			c.addCoverage(coverage, limit)
		} else {
			c.hasCoverage = false // The station was rolled back.
		}
		table.byStation[id] = c
	}
	if body := table.encodeStations(); !bytes.Equal(body, table.saved) && coverageFormat.Write(s.FS, s.getCoveragePath(), body) == nil {
		table.saved = body
	}
	return maps.Clone(table.byStation)
}
