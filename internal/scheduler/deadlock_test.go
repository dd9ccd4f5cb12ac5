package scheduler_test

import (
	"math/rand/v2"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// newDeadlockedFleet returns two stations with a file of 8 pieces each, and two relays of 10 MiB. The feeder
// holds the newer file, and the carrier holds carriedCount pieces of the older file from a feeder that is lost.
func newDeadlockedFleet(f *testFleet, carriedCount int) *randomFleet {
	r := &randomFleet{testFleet: f, random: rand.New(rand.NewPCG(0, 0)), stations: []*testNode{f.station, f.addNode(fleet.RoleStation)}}
	lostFeeder, feeder, carrier := f.addSmallRelay(10), f.addSmallRelay(10), f.addSmallRelay(10)
	r.stages = [][]*testNode{{lostFeeder, feeder}, {carrier}}
	for range 2 * (len(r.stages) + 1) { // every node receives every profile
		r.runRound()
	}
	for i, station := range r.stations {
		f.station = station
		r.headers = append(r.headers, f.acceptFile(8, manifest.PriorityNormal))
		r.runLink([2]*testNode{station, r.stages[0][i]}, unlimited)
	}
	r.runLink([2]*testNode{lostFeeder, carrier}, carriedCount)
	r.stages[0] = []*testNode{feeder}
	return r
}

func TestAdditionalRelayResolvesTwoStationDeadlock(t *testing.T) {
	for name, test := range map[string]struct {
		stageIndex     int
		quotaMegabytes int64
	}{"feeder": {0, 10}, "carrier": {1, 10}, "feeder smaller than a file": {0, 6}, "carrier smaller than a file": {1, 6}} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
				r := newDeadlockedFleet(f, 4)
				if stuck := r.listStuckFiles(); len(stuck) != 2 {
					t.Fatalf("%d files are stuck without an additional relay, expected 2%s", len(stuck), r.describeState())
				}
				r.stages[test.stageIndex] = append(r.stages[test.stageIndex], r.addSmallRelay(test.quotaMegabytes))
				if stuck := r.listStuckFiles(); len(stuck) != 0 {
					t.Errorf("%d files are stuck, expected 0%s", len(stuck), r.describeState())
				}
			})
		})
	}
}

func TestDeadlockEndsIfTheMissingPieceFitsTheFeeder(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		r := newDeadlockedFleet(f, 7)
		if stuck := r.listStuckFiles(); len(stuck) != 0 {
			t.Errorf("%d files are stuck, expected 0%s", len(stuck), r.describeState())
		}
	})
}
