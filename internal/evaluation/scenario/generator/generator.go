// Package generator creates scenarios from a description of a fleet and its workload.
//
// Relays shuttle along routes between a station, intermediate sites and the base. Each station has its
// own copy of the intermediate sites. The output depends only on the description and the seed, and the
// order of random draws is part of that contract: it keeps the reference scenarios unchanged.
package generator

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

const (
	baseName, stationName = "kessock", "govan"
	baseSite, stationSite = "base", "station"
	baseIndex             = 0

	// Relays start this many days before time 0, so that the fleet is dispersed by then.
	minWarmUpDays, maxWarmUpDays = 10, 17
)

type generator struct {
	*Description
	random     *random
	scenario   scenario.Scenario
	endSeconds float64

	storms   map[string][]interval // by vehicle kind
	visits   [][]visit             // by region, the index of a station among the stations
	silences map[int]interval      // by relay: when it is lost or away
}

// Generate returns the scenario that d and seed determine.
func Generate(d *Description, seed uint32) *scenario.Scenario {
	g := &generator{
		Description: d,
		random:      newRandom(seed),
		endSeconds:  float64(d.OfferedDays+d.DrainDays) * scenario.Day,
		visits:      make([][]visit, d.StationCount),
		silences:    map[int]interval{},
	}
	g.addNode(baseName, scenario.RoleBase, "", int64(d.BaseBytes))
	g.generateStorms()
	for region := range d.StationCount {
		g.generateRelays(region, true) // first, because they also visit the next region
	}
	for region := range d.StationCount {
		name := stationName
		if region > 0 {
			name = fmt.Sprintf("%s-%d", stationName, region+1)
		}
		station := g.addNode(name, scenario.RoleStation, "", int64(d.StationBytes))
		g.generateRelays(region, false)
		g.generateContacts(station, g.visits[region])
		g.generateFiles(station)
	}
	g.sortContacts()
	g.applyDropout()
	g.removeImpossibleContacts()
	g.scenario.Sort()
	return &g.scenario
}

func (g *generator) addNode(name string, role scenario.Role, kind string, diskBytes int64) int {
	g.scenario.Nodes = append(g.scenario.Nodes, scenario.Node{Name: name, Role: role, Kind: kind, DiskBytes: diskBytes})
	return len(g.scenario.Nodes) - 1
}

func (g *generator) generateRelays(region int, isShared bool) {
	for _, group := range g.Groups {
		if group.IsShared != isShared {
			continue
		}
		var convoyVisits []visit
		for member := range group.Count {
			startSeconds := -g.random.drawUniform(minWarmUpDays, maxWarmUpDays) * scenario.Day
			if group.ConvoySize > 1 && member%group.ConvoySize == 0 {
				convoyVisits = g.generateVisits(group, region, interval{startSeconds, g.endSeconds})
			}
			for startSeconds < g.endSeconds {
				startSeconds = g.generateRelay(group, region, startSeconds, convoyVisits) + g.ReplacementDays*scenario.Day
			}
		}
	}
}

// generateRelay adds a relay that follows convoyVisits, or travels alone if that is nil, and returns
// the time at which it is lost.
func (g *generator) generateRelay(group Group, region int, startSeconds float64, convoyVisits []visit) float64 {
	name := fmt.Sprintf("%s-%03d", group.Kind, len(g.scenario.Nodes))
	relay := g.addNode(name, scenario.RoleRelay, group.Kind, int64(cmp.Or(group.DiskBytes, g.RelayBytes)))
	lossSeconds := max(startSeconds, 0) + g.random.drawExponential(g.WeeklyLoss/(7*scenario.Day))
	life := interval{startSeconds, min(lossSeconds, g.endSeconds)}

	visits := slices.DeleteFunc(slices.Clone(convoyVisits), func(v visit) bool { return !life.contains(v.start) })
	if convoyVisits == nil {
		visits = g.generateVisits(group, region, life)
	}
	for _, v := range visits {
		v.relay = relay
		g.visits[v.region] = append(g.visits[v.region], v)
	}
	if lossSeconds < g.endSeconds {
		g.destroyRelay(relay, lossSeconds)
	}
	return lossSeconds
}

func (g *generator) destroyRelay(relay int, seconds float64) {
	g.silences[relay] = interval{seconds, math.Inf(1)}
	g.scenario.Faults = append(g.scenario.Faults, scenario.Fault{TimeSeconds: math.Ceil(seconds), Node: relay, Kind: scenario.FaultDestroy})
}

// Find returns the generator of a preset, or of the description at a path that ends in ".toml".
func Find(source string) (func(seed uint32) *scenario.Scenario, error) {
	description, err := LoadDescription(source)
	if err != nil {
		return nil, err
	}
	return func(seed uint32) *scenario.Scenario { return Generate(description, seed) }, nil
}
