package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

func (r *randomFleet) enableReplacements() {
	r.stalls = map[*testNode]map[manifest.FileID]scheduler.Stall{}
	for _, station := range r.stations {
		r.stalls[station] = map[manifest.FileID]scheduler.Stall{}
	}
}

// replaceStalledPayloads does what package station does with the result of UpdateStalls, and updates pending.
func (r *randomFleet) replaceStalledPayloads(pending []manifest.Header) {
	if r.stalls == nil {
		return
	}
	for _, station := range r.stations {
		for _, id := range station.UpdateStalls(r.stalls[station], r.now) {
			old := station.FindFile(id).Header
			replacement := old
			replacement.ID.Sequence = r.fileCount
			r.fileCount++
			r.replacementCount++
			station.AddSource(replacement)
			station.Ledger().Expire(custody.NewIDSet(id))
			for _, headers := range [][]manifest.Header{r.headers, pending} {
				if index := slices.Index(headers, old); index >= 0 {
					headers[index] = replacement
				}
			}
		}
	}
}

func (r *randomFleet) requireDeliveryByReplacement() {
	r.t.Helper()
	r.enableReplacements()
	if stuck := r.listStuckFiles(); len(stuck) > 0 {
		r.t.Errorf("%d files are stuck after %d replacements, expected 0%s", len(stuck), r.replacementCount, r.describeState())
	}
}

func TestReplacementEndsTwoStationDeadlock(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		r := newDeadlockedFleet(f, 4)
		complete := r.headers[1]
		r.requireDeliveryByReplacement()
		if r.replacementCount != 1 || !r.isDelivered(complete) {
			t.Errorf("replacementCount = %d, expected only the replacement of the incomplete file", r.replacementCount)
		}
	})
}

func TestReplacementEndsDeadlocksFromLongerSearches(t *testing.T) {
	for _, seed := range []uint64{79, 11099, 22147} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			newFaultedFleet(t, fleetShape{2, 2, false}, seed, progressPolicyNames[seed%3]).requireDeliveryByReplacement()
		})
	}
}

func TestOldestFileYieldsToProtectedFiles(t *testing.T) {
	r := newFaultedFleet(t, fleetShape{1, 3, false}, 50008, "first")
	r.now += 30 * 24 * hour
	r.requireDeliveryByReplacement()
}

func TestBlackoutEndsNoStallTimeout(t *testing.T) {
	r := newDeadlockedFleet(newTestFleet(t, "first"), 4)
	r.listStuckFiles()
	r.enableReplacements()
	for range 4 {
		r.runRound()
		r.replaceStalledPayloads(nil)
		r.now += 100 * 24 * hour
		r.replaceStalledPayloads(nil)
	}
	if stallCount := len(r.stalls[r.stations[0]]); r.replacementCount != 0 || stallCount != 1 {
		t.Errorf("replacementCount = %d with %d stalls after 4 rounds, expected 0 and 1", r.replacementCount, stallCount)
	}
}

func TestOnlyUnprotectedBlockerIsReplaced(t *testing.T) {
	for holderCount, expectedCount := range map[int]int{manifest.DefaultLossTolerance: 1, manifest.DefaultLossTolerance + 1: 0} {
		r := newDeadlockedFleet(newTestFleet(t, "first"), 4)
		for len(r.stages[0]) < holderCount {
			feeder := r.addSmallRelay(8)
			feeder.quotaBytes += megabyte / 2
			feeder.AddPieces(r.headers[1], piece.NewIndexRange(0, 8))
			r.stages[0] = append(r.stages[0], feeder)
		}
		stalls := map[manifest.FileID]scheduler.Stall{}
		var timedOut []manifest.FileID
		for range 40 {
			r.now += 24 * hour
			r.runRound()
			timedOut = r.stations[1].UpdateStalls(stalls, r.now)
		}
		if len(timedOut) != expectedCount {
			t.Errorf("UpdateStalls() = %v with %d holders, expected %d payloads%s", timedOut, holderCount, expectedCount, r.describeState())
		}
	}
}

func TestReplacementFreesStrandedPiecesOfAnIntactFile(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		relay := f.addSmallRelay(12)
		r := &randomFleet{testFleet: f, random: rand.New(rand.NewPCG(0, 0)), stations: []*testNode{f.station}, stages: [][]*testNode{{relay}}}
		r.runRound()
		r.runRound()
		// These pieces remain of a split whose other relay is lost.
		relay.AddPieces(f.acceptFile(16, manifest.PriorityNormal), piece.NewIndexRange(0, 10))
		blocked := f.acceptFile(8, manifest.PriorityNormal)
		r.enableReplacements()
		for range 40 {
			r.now += 24 * hour
			r.runRound()
			r.replaceStalledPayloads(nil)
		}
		if !f.isDelivered(blocked) || r.replacementCount != 1 {
			t.Errorf("isDelivered = %t after %d replacements, expected true and 1%s", f.isDelivered(blocked), r.replacementCount, r.describeState())
		}
	})
}

func TestFileIsReplacedAfterItsRelayWasLostOnItsFirstTrip(t *testing.T) {
	f := newTestFleet(t, "first")
	older, newer := f.station, f.addNode(fleet.RoleStation)
	lostFeeder, carrier := f.addSmallRelay(10), f.addSmallRelay(10)
	r := &randomFleet{testFleet: f, random: rand.New(rand.NewPCG(0, 0)), stations: []*testNode{older, newer}, stages: [][]*testNode{nil, {carrier}}}
	for range manifest.DefaultLossTolerance + 1 {
		r.stages[0] = append(r.stages[0], f.addSmallRelay(10))
	}
	for range 6 {
		r.runRound()
	}
	r.runLink([2]*testNode{lostFeeder, carrier}, unlimited)
	r.headers = append(r.headers, f.acceptFile(8, manifest.PriorityNormal))
	r.runLink([2]*testNode{older, lostFeeder}, unlimited)
	r.runLink([2]*testNode{lostFeeder, carrier}, 4)
	f.station = newer
	r.headers = append(r.headers, f.acceptFile(8, manifest.PriorityNormal))
	for _, feeder := range r.stages[0] { // The newer file is protected.
		feeder.AddPieces(r.headers[1], piece.NewIndexRange(0, 8))
	}
	r.now += 14 * 24 * hour
	r.requireDeliveryByReplacement()
}
