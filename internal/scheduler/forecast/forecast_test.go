package forecast

import (
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	station, base, depot, firstVehicle fleet.NodeID = 1, 2, 3, 10
	startTime                          fleet.Time   = 20_000 * hoursPerDay * secondsPerHour
	windowBytes                                     = 1e9
)

// history has the visits of each node.
type history map[fleet.NodeID][]custody.Visit

func getRole(id fleet.NodeID) fleet.Role {
	switch id {
	case station:
		return fleet.RoleStation
	case base:
		return fleet.RoleBase
	}
	return fleet.RoleRelay
}

func convertHours(hours float64) fleet.Time { return startTime + fleet.Time(hours*secondsPerHour) }

func (h history) addContact(hours float64, a, b fleet.NodeID) {
	for _, pair := range [][2]fleet.NodeID{{a, b}, {b, a}} {
		visit := custody.Visit{Peer: pair[1], PeerRole: getRole(pair[1]), Start: convertHours(hours), DurationSeconds: 60, LinkBytes: windowBytes, IsCut: true}
		h[pair[0]] = append(h[pair[0]], visit)
	}
}

type authoredHint struct {
	author fleet.NodeID
	hint   custody.Hint
}

// loadModel returns the model of a node that has just heard from every fixed node.
func (h history) loadModel(nowHours float64, hints ...authoredHint) *Model {
	ledger, now := custody.NewLedger(999, 1, nil), convertHours(nowHours)
	for id, visits := range h {
		visits = slices.DeleteFunc(slices.Clone(visits), func(v custody.Visit) bool { return v.Start > now })
		slices.SortStableFunc(visits, func(a, b custody.Visit) int { return int(a.Start - b.Start) })
		profile := &custody.Profile{Role: getRole(id), Time: now, Visits: visits[max(len(visits)-custody.MaxVisitCount, 0):]}
		if id >= firstVehicle {
			profile.Time = visits[len(visits)-1].End()
		}
		author := custody.NewLedger(id, 1, nil)
		author.Watch(func(_, added *custody.Record) { ledger.Merge(added) })
		author.Publish(profile)
		for _, other := range hints {
			if other.author == id {
				author.Publish(other.hint)
			}
		}
	}
	newPolicy := func(*scheduler.Scheduler) scheduler.Policy { return nil }
	m := new(Model)
	m.Fit(scheduler.New(scheduler.Config{Self: 999, NewPolicy: newPolicy}, ledger), now, scheduler.Peer{ID: station, Role: fleet.RoleStation})
	return m
}

func (h history) fitModel(nowHours float64, hints ...authoredHint) *Model {
	m := h.loadModel(nowHours, hints...)
	m.fitAnalogs()
	return m
}

// measureShare returns the share of samples in which the next contact of a with b is within an hour of
// expectedHours. If b is 0, any other vehicle counts.
func measureShare(m *Model, a, b fleet.NodeID, expectedHours float32) (share float64) {
	const sampleCount = 200
	random := rand.New(rand.NewPCG(1, 0))
	for range sampleCount {
		contacts := m.sampleContacts(random, 72, [2]int32{})
		position := slices.IndexFunc(contacts, func(c contact) bool {
			first, second := m.Nodes[c.nodes[0]].ID, m.Nodes[c.nodes[1]].ID
			return first == a && second == b || b == 0 && second >= firstVehicle && (first == a || second == a)
		})
		if position >= 0 && abs(contacts[position].hours-expectedHours) <= 1 && abs(contacts[position].bytes/windowBytes-1) < 0.01 {
			share += 1.0 / sampleCount
		}
	}
	return share
}

// newShuttles has 12 vehicles leave the station in turn, one an hour. They pass the depot after 2 and 10
// hours, and the base after 5. The first leaves at every multiple of 12 hours, unless isSkipped says otherwise.
func newShuttles(isSkipped func(vehicle fleet.NodeID, hours float64) bool) history {
	h := history{}
	for hour := range 200 {
		vehicle := firstVehicle + fleet.NodeID(hour%12)
		for offsetHours, peer := range [...]fleet.NodeID{0: station, 2: depot, 5: base, 10: depot} {
			if hours := float64(hour + offsetHours); peer != 0 && !isSkipped(vehicle, hours) {
				h.addContact(hours, vehicle, peer)
			}
		}
	}
	return h
}

func skipNothing(fleet.NodeID, float64) bool { return false }

func TestReplayKnowsTheDirectionAtADepot(t *testing.T) {
	for nowHours, expectedHours := range map[float64]float32{120.1: 5, 122.1: 3, 130.1: 7} {
		m := newShuttles(skipNothing).fitModel(nowHours)
		if share := measureShare(m, firstVehicle, base, expectedHours); share < 0.9 {
			t.Errorf("at %g h, %.2f of the samples reach the base after %g h, expected at least 0.9", nowHours, share, expectedHours)
		}
		if node, _ := m.FindNode(depot); !m.Nodes[node].IsFixed || m.Nodes[node].HopCount != 2 {
			t.Errorf("the depot has IsFixed %t and HopCount %d, expected true and 2", m.Nodes[node].IsFixed, m.Nodes[node].HopCount)
		}
	}
}

func TestOverdueVehicleLosesItsFuture(t *testing.T) {
	h := newShuttles(func(vehicle fleet.NodeID, hours float64) bool { return vehicle == firstVehicle && hours > 120 })
	m, random, arrivalCount := h.fitModel(170), rand.New(rand.NewPCG(1, 0)), 0
	vehicle, _ := m.FindNode(firstVehicle)
	for range 100 {
		for _, c := range m.sampleContacts(random, 24, [2]int32{}) {
			if c.hours < 0 {
				t.Fatalf("a sample has a contact at %g h, which the fixed nodes' reports contradict", c.hours)
			}
			if c.nodes == [2]int32{vehicle, m.Base} {
				arrivalCount++
				break
			}
		}
	}
	if arrivalCount == 0 || arrivalCount > 35 {
		t.Errorf("a vehicle that is 45 h overdue arrives within a day in %d of 100 samples, expected 1 to 35", arrivalCount)
	}
}

func TestEncountersArePairedAcrossGroups(t *testing.T) {
	h := history{}
	for hour := range 150 { // the groups have different periods, so the pairs change
		feeder, carrier := firstVehicle+fleet.NodeID(hour%7), firstVehicle+10+fleet.NodeID(hour%9)
		h.addContact(float64(hour), feeder, station)
		h.addContact(float64(hour+3), feeder, carrier)
		h.addContact(float64(hour+7), carrier, base)
	}
	if share := measureShare(h.fitModel(140.1), firstVehicle, 0, 3); share < 0.8 {
		t.Errorf("%.2f of the samples have the feeder's encounter after 3 h, expected at least 0.8", share)
	}
}

func TestNewVehicleMayGoToTheBase(t *testing.T) {
	h := history{}
	h.addContact(0, firstVehicle, station)
	for hour := range 10 { // a local loop
		h.addContact(float64(3*hour), firstVehicle+1, station)
	}
	m, random, arrivalCounts := h.fitModel(28), rand.New(rand.NewPCG(1, 0)), map[fleet.NodeID]int{}
	for range 100 {
		for _, c := range m.sampleContacts(random, 12, [2]int32{}) {
			if c.nodes[1] == m.Base {
				arrivalCounts[m.Nodes[c.nodes[0]].ID]++
			}
		}
	}
	if arrivalCounts[firstVehicle] < 80 || arrivalCounts[firstVehicle+1] > 10 {
		t.Errorf("arrivals in 100 samples are %v, expected at least 80 of the vehicle that left and at most 10 of the local one", arrivalCounts)
	}
}

func TestNightsPassQuicklyInActiveHours(t *testing.T) {
	cycle := &newShuttles(func(_ fleet.NodeID, hours float64) bool { return int(hours)%hoursPerDay >= 12 }).fitModel(120).cycle
	if dayHours := cycle.convertToActive(12); dayHours < 20 {
		t.Errorf("the 12 hours of daylight are %g of 24 active hours, expected at least 20", dayHours)
	}
	for hours := float32(-50); hours < 50; hours += 0.7 {
		if restored := cycle.convertFromActive(cycle.convertToActive(hours)); abs(restored-hours) > 0.01 {
			t.Errorf("%g h converts back to %g h", hours, restored)
		}
	}
}
