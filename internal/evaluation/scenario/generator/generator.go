// Package generator creates scenarios, from a [Description] of a fleet or by drawing one from a [Family].
//
// Relays travel along routes between a station, intermediate sites and the base. The output depends only
// on the description or family, and on the seed.
package generator

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
)

const (
	baseName, stationName = "kessock", "govan"
	baseSite, stationSite = "base", "station"
	baseIndex             = 0
	depotKind             = fleet.KindDepot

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
	stops    []openStop
	silences map[int]interval // by relay: when it is lost or away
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
	if d.Network != nil {
		return g.generateNetwork()
	}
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
		fixedNodes := map[string]int{stationSite: station, baseSite: baseIndex}
		for _, depot := range d.Depots {
			fixedNodes[depot.Site] = g.addNode("at-"+depot.Site+getRegionSuffix(region), scenario.RoleRelay, depotKind, int64(cmp.Or(depot.DiskBytes, d.RelayBytes)))
		}
		g.generateContacts(fixedNodes, g.visits[region])
		g.announceTrips(fixedNodes, g.visits[region])
		g.generateFiles(station, g.random.deriveStream("files", region), 1)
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

// getRegionSuffix distinguishes the names of the relays of each station after the first.
func getRegionSuffix(region int) string {
	if region == 0 {
		return ""
	}
	return fmt.Sprint("-s", region+1)
}

// generateRelays identifies each vehicle's random stream by the kind and route of its group, and by its
// number in that group. Adding a vehicle or a group therefore changes no other vehicle's trips.
func (g *generator) generateRelays(region int, isShared bool) {
	groupCounts := map[string]int{}
	for groupIndex, group := range g.Groups {
		if group.IsShared != isShared {
			continue
		}
		class := fmt.Sprintln(region, isShared, group.Kind, group.Route)
		groupCounts[class]++
		var convoyVisits []visit
		for member := range group.Count {
			r := g.random.deriveStream(class, groupCounts[class], member)
			startSeconds := -r.drawUniform(minWarmUpDays, maxWarmUpDays) * scenario.Day
			if group.ConvoySize > 1 && member%group.ConvoySize == 0 {
				convoyVisits = g.generateVisits(r, group, region, interval{startSeconds, g.endSeconds})
			}
			for replacement := 0; startSeconds < g.endSeconds; replacement++ {
				name := fmt.Sprintf("%s-%d-%02d%s", group.Kind, groupIndex+1, member+1, getRegionSuffix(region))
				if replacement > 0 {
					name += fmt.Sprint("-r", replacement)
				}
				lossSeconds := g.generateRelay(r.deriveStream(replacement), name, group, region, startSeconds, convoyVisits)
				startSeconds = lossSeconds + g.ReplacementDays*scenario.Day
			}
		}
	}
}

// generateRelay adds a relay that follows convoyVisits, or travels alone if that is nil, and returns
// the time at which it is lost.
func (g *generator) generateRelay(r *random, name string, group Group, region int, startSeconds float64, convoyVisits []visit) float64 {
	relay := g.addNode(name, scenario.RoleRelay, group.Kind, int64(cmp.Or(group.DiskBytes, g.RelayBytes)))
	lossSeconds := max(startSeconds, 0) + r.drawExponential(7*scenario.Day/g.WeeklyLoss)
	life := interval{startSeconds, min(lossSeconds, g.endSeconds)}

	visits := slices.DeleteFunc(slices.Clone(convoyVisits), func(v visit) bool { return !life.contains(v.start) })
	if convoyVisits == nil {
		visits = g.generateVisits(r, group, region, life)
	}
	for index, v := range visits {
		v.relay, v.random = relay, r.deriveStream("visit", index)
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

// Find returns the generator of a family, of a preset, or of the description at a path that ends in ".toml".
func Find(source string) (func(seed uint32) *scenario.Scenario, error) {
	for _, family := range Families {
		if family.Name == source {
			return family.Generate, nil
		}
	}
	description, err := LoadDescription(source)
	if err != nil {
		return nil, err
	}
	return func(seed uint32) *scenario.Scenario { return Generate(description, seed) }, nil
}
