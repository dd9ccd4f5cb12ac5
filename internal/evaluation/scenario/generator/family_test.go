package generator

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario"
)

// complicationTests detect each complication in a scenario.
var complicationTests = map[string]func(*scenario.Scenario) bool{
	"several stations": func(s *scenario.Scenario) bool { return s.CountNodes(scenario.RoleStation) > 1 },
	"no kinds":         func(s *scenario.Scenario) bool { return s.Nodes[len(s.Nodes)-1].Kind == "" },
	"5-day ack lag":    func(s *scenario.Scenario) bool { return computeFloodingDelay(s, s.BaseIndex(), 0) > 5*scenario.Day },
	"small depot": func(s *scenario.Scenario) bool {
		return slices.ContainsFunc(s.Nodes, func(n scenario.Node) bool { return n.Kind == depotKind && n.DiskBytes <= 1e12 })
	},
	"parked and connected": func(s *scenario.Scenario) bool {
		return slices.ContainsFunc(s.Contacts, func(c scenario.Contact) bool { return c.EndSeconds-c.StartSeconds > maxWindowSeconds+1 })
	},
	"trail encounter or radio gap": func(s *scenario.Scenario) bool {
		return slices.ContainsFunc(s.Contacts, func(c scenario.Contact) bool { return c.EndSeconds-c.StartSeconds < 100 })
	},
	"burst": func(s *scenario.Scenario) bool {
		const burstFileCount = 800
		for index, file := range s.Files[burstFileCount:] {
			if file.TimeSeconds-s.Files[index].TimeSeconds < scenario.Hour {
				return true
			}
		}
		return false
	},
}

func TestOnlyTheWideFamilyHasComplications(t *testing.T) {
	const seedCount = 12
	counts := [2]map[string]int{{}, {}}
	for index, family := range Families {
		for seed := range uint32(seedCount) {
			s := family.Generate(seed)
			if ratio := float64(s.OfferedBytes()) / (familyBytesPerDay * familyOfferedDays); math.Abs(ratio-1) > 0.01 {
				t.Errorf("%s seed %d offers %.3f times the family's bytes", family.Name, seed, ratio)
			}
			for name, isPresent := range complicationTests {
				if isPresent(s) {
					counts[index][name]++
				}
			}
			if seed%4 == 0 {
				requireLoadable(t, s)
			}
			if seed == 1 && !reflect.DeepEqual(s, family.Generate(seed)) {
				t.Errorf("%s seed %d gives two different scenarios", family.Name, seed)
			}
		}
	}
	for name := range complicationTests {
		// A circuit's camps or coinciding batches can resemble a complication.
		if plain, wide := counts[0][name], counts[1][name]; plain > 1 || wide <= plain || wide == seedCount {
			t.Errorf("%s: in %d plain and %d wide fleets of %d, expected it in some wide fleets only", name, plain, wide, seedCount)
		}
	}
}

func TestRatesAreCalibratedToTheTightestStations(t *testing.T) {
	// Each station's link moves 1 TB at a factor of 1, and the base's 10 TB. The second station offers 6.3 TB.
	newScenario := func(diskBytes int64) *scenario.Scenario {
		return &scenario.Scenario{
			Nodes: []scenario.Node{{Role: scenario.RoleStation}, {Role: scenario.RoleStation}, {Role: scenario.RoleBase}, {Role: scenario.RoleRelay, DiskBytes: diskBytes}},
			Contacts: slices.Repeat([]scenario.Contact{
				newContact(interval{0, 1e4}, 0, 3, 100), newContact(interval{0, 1e4}, 1, 3, 100), newContact(interval{0, 1e4}, 2, 3, 1000),
			}, 8),
		}
	}
	s, shares := newScenario(2e12), []float64{0.25, 0.75}
	if !Families[0].calibrateRates(s, shares, 2.1) || s.Contacts[0].MbitPerSecond != 300 {
		t.Errorf("the calibrated rate is %g Mbit/s, expected 300", s.Contacts[0].MbitPerSecond)
	}
	if Families[0].calibrateRates(newScenario(1e11), shares, 2.1) {
		t.Error("a fleet whose disk carries 0.8 TB was accepted")
	}
}

func TestVehiclesMeetWhereTheirLegsCross(t *testing.T) {
	var legs []leg
	for trip := range 100 {
		start := 1e4 * float64(trip)
		legs = append(legs, leg{interval{start, start + 3000}, &randomVehicle{node: 1}, 0, 30}, leg{interval{start + 1000, start + 4000}, &randomVehicle{node: 2}, 30, 0})
	}
	contacts := newRandom(1).drawEncounters(legs)
	if len(contacts) == 0 || slices.ContainsFunc(contacts, func(c scenario.Contact) bool { return math.Mod(c.StartSeconds, 1e4) != 2000 }) {
		t.Errorf("the encounters are %v, expected some, each 2000 s into its trip", contacts)
	}
}
