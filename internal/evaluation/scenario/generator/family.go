package generator

import (
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

// Every fleet of a family has this workload, shared among its stations.
const (
	familyOfferedDays = 21
	familyEndSeconds  = 35 * scenario.Day
	familyBytesPerDay = 400e9
	familyFilesPerDay = 1000
)

// Family is a distribution of fleets whose structure, not only its timing, is drawn from the seed.
type Family struct {
	Name, Summary string
	// complicationProbability is the chance of each of the [complications].
	complicationProbability float64
	// A fleet is drawn again unless it stays within these.
	maxRoundTripDays, minRateFactor float64
}

// Families are the families that [Find] accepts by name.
var Families = []Family{
	{"random", "a fleet with random sites, depots, routes, dispatch, disks, weather and losses", 0, 9, 0.15},
	{"random-wide", "random, with up to 8 complications such as 5-day ack lags, radio gaps and several stations", 0.3, 13, 0.03},
}

// complications are the properties that only the wide family has.
type complications struct {
	hasSmallFeeders, hasSilentReturn, hasTrailEncounters, hasRadioGaps bool
	staysConnected, lacksKinds, hasBursts, hasSeveralStations          bool
}

// Generate returns the fleet of seed, with link rates at which the workload takes 30 to 70% of its capacity.
func (family Family) Generate(seed uint32) *scenario.Scenario {
	r := newRandom(family.Name, seed)
	drawFlag := func() bool { return r.drawEvent(family.complicationProbability) }
	drawn := complications{drawFlag(), drawFlag(), drawFlag(), drawFlag(), drawFlag(), drawFlag(), drawFlag(), drawFlag()}
	for attempt := 0; ; attempt++ {
		f := drawFleet(r.deriveStream(attempt), drawn)
		s := f.buildScenario()
		if family.calibrateRates(s, f.stationShares, f.random.drawUniform(0.3, 0.7)) {
			s.Files = f.drawFiles(r.deriveStream("files"))
			s.Sort()
			return s
		}
	}
}

// buildScenario returns the nodes, contacts and faults of f. The stations come first, then the base.
func (f *randomFleet) buildScenario() *scenario.Scenario {
	s := &scenario.Scenario{}
	for index := range f.stationShares {
		s.Nodes = append(s.Nodes, scenario.Node{Name: getStationSite(index), Role: scenario.RoleStation, DiskBytes: 16e12})
	}
	s.Nodes = append(s.Nodes, scenario.Node{Name: baseSite, Role: scenario.RoleBase, DiskBytes: 100e12})
	s.Nodes = append(s.Nodes, f.depots...)
	fixedNodes := map[string]int{}
	for index, node := range s.Nodes {
		fixedNodes[node.Name] = index
	}
	for _, v := range f.vehicles {
		v.node = len(s.Nodes)
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("relay-", v.node), Role: scenario.RoleRelay, Kind: v.kind.name, DiskBytes: v.diskBytes})
		if math.IsInf(v.outage.end, 1) {
			s.Faults = append(s.Faults, scenario.Fault{TimeSeconds: math.Ceil(v.outage.start), Node: v.node, Kind: scenario.FaultDestroy})
		}
	}
	for index := range s.Nodes {
		if f.lacksKinds {
			s.Nodes[index].Kind = ""
		}
	}
	s.Contacts = f.listContacts(fixedNodes)
	s.Sort()
	s.Contacts = removeOverlaps(s.Contacts)
	return s
}

func getStationSite(index int) string {
	if index == 0 {
		return stationSite
	}
	return fmt.Sprint(stationSite, "-", index+1)
}

// drawFiles offers a steady stream, and a drawn share of the files in two batches a day.
func (f *randomFleet) drawFiles(r *random) []scenario.File {
	const (
		offeredSeconds = familyOfferedDays * scenario.Day
		// Each burst has nearly a day's bytes.
		burstCount, burstFileShare = 3, 0.12
	)
	batchShare, batchStarts := drawChoice(r, 0, 0.3, 0.6), make([]float64, 2*familyOfferedDays)
	for i := range batchStarts {
		batchStarts[i] = r.drawUniform(0, offeredSeconds-scenario.Hour)
	}
	var files []scenario.File
	for station, share := range f.stationShares {
		sizes := r.drawSizes(int(share*familyFilesPerDay*familyOfferedDays), 1.6, share*familyBytesPerDay*familyOfferedDays, 1e6, 4e9)
		for index, sizeBytes := range sizes {
			seconds, priority := r.drawUniform(0, offeredSeconds), scenario.PriorityNormal
			if f.hasBursts && r.drawEvent(burstFileShare) {
				seconds = drawChoice(r, batchStarts[:burstCount]...) + r.drawUniform(0, scenario.Hour)
			} else if r.drawEvent(batchShare) {
				seconds = drawChoice(r, batchStarts...) + r.drawUniform(0, scenario.Hour)
			}
			if r.drawEvent(0.005) {
				priority = scenario.PriorityUrgent
			}
			files = append(files, scenario.File{
				TimeSeconds: math.Floor(seconds), Station: station, Path: fmt.Sprintf("day-%02d/%06d.dat", int(seconds/scenario.Day), index),
				SizeBytes: int64(sizeBytes), Content: scenario.ContentRandom, Priority: priority, LossTolerance: scenario.DefaultLossTolerance,
			})
		}
	}
	return slices.Clip(files)
}
