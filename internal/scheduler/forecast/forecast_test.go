package forecast_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
	"courier/internal/scheduler/utility"
)

const (
	hour = 3600
	day  = 24 * hour
	// departure is when the relays last left the station, after 20 daily trips.
	departure = 20 * day

	stationID, baseID, truckID, feederID fleet.NodeID = 1, 2, 3, 4
)

func newStation(profiles map[fleet.NodeID]*custody.Profile) *scheduler.Scheduler {
	ledger := custody.NewLedger(stationID, 1, nil)
	for id, profile := range profiles {
		author := custody.NewLedger(id, 1, nil)
		author.Publish(profile)
		for record := range author.Records() {
			ledger.Merge(record)
		}
	}
	return scheduler.New(scheduler.Config{Self: stationID, Role: fleet.RoleStation, NewPolicy: utility.New}, ledger)
}

// listDailyProfiles has a truck that reaches the base 10 hours after the station, and a feeder that hands
// off to it on the way.
func listDailyProfiles(baseNews fleet.Time) map[fleet.NodeID]*custody.Profile {
	truck := &custody.Profile{Role: fleet.RoleRelay, VehicleKind: "truck", Time: departure}
	feeder := &custody.Profile{Role: fleet.RoleRelay, VehicleKind: "drone", Time: departure}
	addVisit := func(profile *custody.Profile, peer fleet.NodeID, role fleet.Role, start fleet.Time) {
		if start <= departure {
			profile.Visits = append(profile.Visits, custody.Visit{Peer: peer, PeerRole: role, Start: start, LinkBytes: 1000 * int64(role), IsCut: true})
		}
	}
	for start := fleet.Time(0); start <= departure; start += day {
		addVisit(truck, stationID, fleet.RoleStation, start)
		addVisit(truck, feederID, fleet.RoleRelay, start+3*hour)
		addVisit(truck, baseID, fleet.RoleBase, start+10*hour)
		addVisit(feeder, stationID, fleet.RoleStation, start)
		addVisit(feeder, truckID, fleet.RoleRelay, start+3*hour)
	}
	return map[fleet.NodeID]*custody.Profile{
		truckID: truck, feederID: feeder, baseID: {Role: fleet.RoleBase, Time: baseNews},
	}
}

func TestShareOfFirstWindowsInInterval(t *testing.T) {
	for name, test := range map[string]struct {
		relay               fleet.NodeID
		now, baseNews       fleet.Time
		lowHours, highHours float32
		minShare, maxShare  float64
	}{
		"direct trip":                  {truckID, departure, departure, 7, 13, 0.8, 1},
		"through a hand-off":           {feederID, departure, departure, 7, 13, 0.5, 1},
		"arrived without news":         {truckID, departure + 16*hour, departure, -9, -3, 0.8, 1},
		"news excludes a past arrival": {truckID, departure + 3*day, departure + 3*day, -1000, 0, 0, 0},
		"overdue is not dead":          {truckID, departure + 3*day, departure + 3*day, 0, 100, 0.25, 0.45},
	} {
		t.Run(name, func(t *testing.T) {
			futures := forecast.Fit(newStation(listDailyProfiles(test.baseNews)), test.now).SampleFutures(test.relay, test.now, 1000)
			futures = slices.DeleteFunc(futures, func(f forecast.Future) bool {
				return f[0].Hours < test.lowHours || f[0].Hours >= test.highHours
			})
			if share := float64(len(futures)) / 1000; share < test.minShare || share > test.maxShare {
				t.Errorf("share %.3f in [%g, %g) hours, expected %g to %g", share, test.lowHours, test.highHours, test.minShare, test.maxShare)
			}
		})
	}
}

func TestHandoffsShareTheirOnwardDelay(t *testing.T) {
	const sampleCount, maxDifferenceHours = 1000, 2
	profiles := listDailyProfiles(departure)
	for i := range profiles[truckID].Visits {
		if visit := &profiles[truckID].Visits[i]; visit.Peer == baseID {
			visit.Start += (visit.Start/day - 6) * hour
		}
	}
	model := forecast.Fit(newStation(profiles), departure)
	first, second := model.SampleFutures(feederID, departure, sampleCount), model.SampleFutures(feederID, departure, sampleCount)
	closeCount := 0
	for i := range first {
		if math.Abs(float64(first[i][0].Hours-second[i][0].Hours)) < maxDifferenceHours {
			closeCount++
		}
	}
	if closeCount < sampleCount/2 {
		t.Errorf("%d of %d pairs of samples are within %d hours, expected at least half", closeCount, sampleCount, maxDifferenceHours)
	}
}

func TestStayLastsUntilTheMorning(t *testing.T) {
	const stayHours, tripHours, openingHour, closingHour, sampleCount = 2, 1, 8, 18, 101
	random := rand.New(rand.NewPCG(1, 0))
	profiles := map[fleet.NodeID]*custody.Profile{baseID: {Role: fleet.RoleBase, Time: departure}}
	for id := feederID; id < feederID+10; id++ {
		profiles[id] = &custody.Profile{Role: fleet.RoleRelay, Time: departure}
		for now := fleet.Time(0); now < departure-2*day; {
			for _, visit := range []custody.Visit{{Peer: stationID, PeerRole: fleet.RoleStation}, {Peer: baseID, PeerRole: fleet.RoleBase}} {
				arrival := visit
				arrival.Start, visit.Start = now, now+stayHours*hour+fleet.Time(random.IntN(2*hour))
				if visit.Start%day > closingHour*hour {
					visit.Start += day - visit.Start%day + openingHour*hour + fleet.Time(random.IntN(hour))
				}
				profiles[id].Visits, now = append(profiles[id].Visits, arrival, visit), visit.Start+tripHours*hour
			}
		}
	}
	for name, test := range map[string]struct{ arrivalHour, expectedHours float32 }{
		"morning arrival": {10, 4},
		"evening arrival": {18, 15.5},
	} {
		t.Run(name, func(t *testing.T) {
			now := departure + fleet.Time(test.arrivalHour*hour)
			profiles[truckID] = &custody.Profile{Role: fleet.RoleRelay, Time: now, Visits: []custody.Visit{
				{Peer: baseID, PeerRole: fleet.RoleBase, Start: now - tripHours*hour}, {Peer: stationID, PeerRole: fleet.RoleStation, Start: now},
			}}
			futures := forecast.Fit(newStation(profiles), now).SampleFutures(truckID, now, sampleCount)
			slices.SortFunc(futures, func(a, b forecast.Future) int { return cmp.Compare(a[0].Hours, b[0].Hours) })
			if median := futures[sampleCount/2][0].Hours; math.Abs(float64(median-test.expectedHours)) > 2 {
				t.Errorf("median time to the base is %.1f hours, expected within 2 of %g", median, test.expectedHours)
			}
		})
	}
}

func TestModelLearnsTimeScaleAndCapacity(t *testing.T) {
	model := forecast.Fit(newStation(listDailyProfiles(departure)), departure)
	if hours := model.DelayHours(); hours < 8 || hours > 12 {
		t.Errorf("DelayHours() = %g, expected about 10", hours)
	}
	if bytes, expected := model.GetContactBytes("truck"), 1000*float32(fleet.RoleBase); bytes != expected {
		t.Errorf("GetContactBytes(truck) = %g, expected %g", bytes, expected)
	}
}

func TestArbitraryProfilesGiveValidFutures(t *testing.T) {
	extremes := []int64{math.MinInt64, -1, 0, hour, day, departure, math.MaxInt64}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawValue := func() int64 { return extremes[random.IntN(len(extremes))] }
		profiles := map[fleet.NodeID]*custody.Profile{baseID: {Role: fleet.RoleBase, Time: fleet.Time(drawValue())}}
		for id := truckID; id < 8; id++ {
			profiles[id] = &custody.Profile{Role: fleet.RoleRelay, Time: fleet.Time(drawValue())}
			for range random.IntN(20) {
				profiles[id].Visits = append(profiles[id].Visits, custody.Visit{
					Peer: fleet.NodeID(random.IntN(9)), PeerRole: fleet.Role(random.IntN(4)), Start: fleet.Time(drawValue()),
					DurationSeconds: random.IntN(day), LinkBytes: max(drawValue(), 0), IsCut: random.IntN(2) == 0,
				})
			}
		}
		model := forecast.Fit(newStation(profiles), departure)
		for id := range fleet.NodeID(9) {
			for _, f := range model.SampleFutures(id, departure, 10) {
				if isValid := f[0].Hours <= f[1].Hours && f[1].Hours <= f[2].Hours && f[0].Bytes >= 0; !isValid {
					t.Fatalf("seed %d: future %v of relay %d, expected ascending times", seed, f, id)
				}
			}
		}
	}
}
