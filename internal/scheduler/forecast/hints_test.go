package forecast

import (
	"math"
	"math/rand/v2"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// newIrregularShuttle returns 20 trips from the station to the base that take 2 to 21 hours, and then a last call at the
// station, at the returned time. It also returns the departure and the arrival of each trip.
func newIrregularShuttle() (h history, trips [][2]float64, lastHours float64) {
	h = history{}
	for trip := range 20 {
		arrivalHours := lastHours + float64(2+trip*7%20)
		h.addContact(lastHours, firstVehicle, station)
		h.addContact(arrivalHours, firstVehicle, base)
		trips, lastHours = append(trips, [2]float64{lastHours, arrivalHours}), arrivalHours+9
	}
	h.addContact(lastHours, firstVehicle, station)
	return h, trips, lastHours
}

func TestTripCountsAsFarAsEarlierOnesWereKept(t *testing.T) {
	for name, test := range map[string]struct {
		tripCount          int
		errorHours         float64
		minShare, maxShare float64
	}{
		"no announcement":   {0, 0, 0, 0.3},
		"first trip":        {1, 0, 0.6, 1},
		"reliable driver":   {16, 0, 0.9, 1},
		"unreliable driver": {16, 40, 0, 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			h, trips, nowHours := newIrregularShuttle()
			var hint custody.Trips
			for index, trip := range append(trips, [2]float64{nowHours, nowHours + 3 - test.errorHours}) {
				if index > len(trips)-test.tripCount {
					hint.Trips = append(hint.Trips, custody.Trip{Next: base, AnnouncedAt: convertHours(trip[0]), Arrival: convertHours(trip[1] + test.errorHours)})
				}
			}
			m := h.fitModel(nowHours+0.02, authoredHint{firstVehicle, &hint})
			if share := measureShare(m, firstVehicle, base, 3); share < test.minShare || share > test.maxShare+1e-6 {
				t.Errorf("%.2f of the futures reach the base in 3 h, expected %g to %g", share, test.minShare, test.maxShare)
			}
		})
	}
}

func TestPlanCountsAsFarAsItWasRight(t *testing.T) {
	for name, test := range map[string]struct {
		errorHours         float64
		minShare, maxShare float64
	}{
		"right plan":        {0, 0.9, 1},
		"slightly early":    {-0.3, 0.9, 1},
		"wrong plan":        {4.5, 0, 0.3},
		"plan of last year": {-365 * 24, 0, 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			h, trips, nowHours := newIrregularShuttle()
			plan := &custody.Plan{Start: convertHours(test.errorHours), Nodes: []fleet.NodeID{firstVehicle, station, base}}
			for _, trip := range append(trips, [2]float64{nowHours, nowHours + 3 - math.Mod(test.errorHours, 24)}, [2]float64{nowHours + 90, nowHours + 99}) {
				for i, hours := range trip {
					plan.Contacts = append(plan.Contacts, custody.PlannedContact{
						StartSeconds: int32(hours * secondsPerHour), DurationSeconds: 60, Ends: [2]uint16{0, uint16(1 + i)}, BytesPerSecond: 16_666_667,
					})
				}
			}
			m := h.fitModel(nowHours+0.02, authoredHint{base, plan})
			if share := measureShare(m, firstVehicle, base, 3); share < test.minShare || share > test.maxShare+1e-6 {
				t.Errorf("%.2f of the futures reach the base in 3 h, expected %g to %g", share, test.minShare, test.maxShare)
			}
		})
	}
}

func TestVehicleDeliversWhenItsGatewayHasWorkedOffItsQueue(t *testing.T) {
	const gigabytePerHour = 1e9 / 3600
	for name, test := range map[string]struct {
		uplink     custody.Uplink
		queueBytes float32
		// The probability of an arrival by each of the horizons 5, 10, 18 and 30 h, to within 0.25.
		expected [4]float32
	}{
		"idle":             {custody.Uplink{IsUp: true, BytesPerSecond: int64(math.Floor(gigabytePerHour))}, 0, [4]float32{1, 1, 1, 1}},
		"120 hours behind": {custody.Uplink{IsUp: true, BytesPerSecond: int64(math.Floor(gigabytePerHour))}, 120e9, [4]float32{0, 0, 0, 1}},
		"down for a day":   {custody.Uplink{ChangedAt: convertHours(216)}, 0, [4]float32{0.15, 0.3, 0.4, 0.55}},
	} {
		t.Run(name, func(t *testing.T) {
			h := history{base: nil}
			for hours := 0.0; hours <= 240; hours += 6 {
				h.addContact(hours, firstVehicle, station)
				h.addContact(hours+3, firstVehicle, depot)
			}
			m := h.loadModel(240.02, authoredHint{depot, &test.uplink})
			m.Nodes[m.indexes[depot]].Uplink.QueueBytes = test.queueBytes
			m.EstimateReach(rand.New(rand.NewPCG(1, 0)), 100, [2]int32{})
			for i, expected := range test.expected {
				if curve := m.Nodes[m.indexes[firstVehicle]].Reach.Direct.Probability; abs(curve[2+i]-expected) > 0.25 {
					t.Fatalf("the arrival curve is %v, expected %v from 5 h", curve, test.expected)
				}
			}
		})
	}
}

// A stolen relay can publish any trip, plan or uplink.
func TestArbitraryHintsGiveValidCurves(t *testing.T) {
	h, _, nowHours := newIrregularShuttle()
	h.addContact(nowHours-1, firstVehicle, depot)
	h.addContact(nowHours-2, firstVehicle, firstVehicle+1)
	now := convertHours(nowHours)
	times := []fleet.Time{math.MinInt64, -1, 0, startTime, now - 9000, now - 1, now, now + 9000, now + 1e8, math.MaxInt64 - 5}
	nodes := []fleet.NodeID{0, station, base, depot, firstVehicle, firstVehicle, firstVehicle + 1, 77}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawTime := func() fleet.Time { return times[random.IntN(len(times))] }
		trips, plan := &custody.Trips{}, &custody.Plan{Start: drawTime(), Nodes: nodes}
		var startSeconds int32
		for range random.IntN(custody.MaxTripCount) {
			trips.Trips = append(trips.Trips, custody.Trip{Next: nodes[random.IntN(len(nodes))], AnnouncedAt: drawTime(), Departure: drawTime(), Arrival: drawTime()})
			ends := random.Perm(len(nodes))
			startSeconds += random.Int32N(20_000)
			plan.Contacts = append(plan.Contacts, custody.PlannedContact{
				StartSeconds: startSeconds, DurationSeconds: random.Int32N(3) * 9000, Ends: [2]uint16{uint16(ends[0]), uint16(ends[1])}, BytesPerSecond: uint32(drawTime()),
			})
		}
		uplink := &custody.Uplink{BytesPerSecond: max(int64(drawTime()), 0), IsUp: seed%2 == 0, ChangedAt: drawTime()}
		m := h.loadModel(nowHours, authoredHint{firstVehicle, trips}, authoredHint{firstVehicle + 1, plan}, authoredHint{nodes[3+seed%4], uplink})
		m.EstimateReach(random, 5, [2]int32{})
		for _, n := range m.Nodes {
			for k := range Horizons {
				probability, bytes := n.Reach.Direct.Probability[k]+n.Reach.Indirect.Probability[k], n.Reach.Direct.Bytes[k]+n.Reach.Indirect.Bytes[k]
				if !(probability >= 0 && probability < 1.001 && bytes >= 0 && bytes < math.MaxFloat32) {
					t.Fatalf("seed %d: node %s has the reach %+v", seed, n.ID, n.Reach)
				}
				for _, visits := range n.Reach.Exits {
					exit := m.Exits[visits.Exit]
					probability, bytes := visits.Presence[k]*exit.Availability[k], visits.Bytes[k]+exit.Bytes[k]
					if !(probability >= 0 && probability < 1.001 && bytes >= 0 && bytes < math.MaxFloat32) {
						t.Fatalf("seed %d: node %s has the visits %+v of %+v", seed, n.ID, visits, exit)
					}
				}
			}
		}
	}
}
