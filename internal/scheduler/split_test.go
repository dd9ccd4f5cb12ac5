package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
)

// runWithSmallRelays runs test with three relays of 8 MiB, in a fleet whose station knows that they reach the
// base and in a new fleet. Each has its own limit on the rounds.
func runWithSmallRelays(t *testing.T, knownRoundCount, newRoundCount int, test func(f *testFleet, relays []*testNode, roundCount int)) {
	for name, fleet := range map[string]struct{ earlierRoundCount, roundCount int }{
		"known routes": {2, knownRoundCount},
		"new fleet":    {0, newRoundCount},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
				relays := []*testNode{f.addSmallRelay(8), f.addSmallRelay(8), f.addSmallRelay(8)}
				for range fleet.earlierRoundCount {
					f.runTrips(relays)
				}
				test(f, relays, fleet.roundCount)
			})
		})
	}
}

func (f *testFleet) runTrips(relays []*testNode) {
	for _, relay := range relays {
		f.runTrip(relay)
	}
}

func TestFileLargerThanOneRelayIsDelivered(t *testing.T) {
	runWithSmallRelays(t, 1, 3, func(f *testFleet, relays []*testNode, roundCount int) {
		f.requireDelivery(roundCount, func() { f.runTrips(relays) }, f.acceptFile(16, manifest.PriorityNormal))
	})
}

func TestFilesLargerThanEveryRelayDoNotBlockEachOther(t *testing.T) {
	runWithSmallRelays(t, 4, 5, func(f *testFleet, relays []*testNode, roundCount int) {
		f.requireDelivery(roundCount, func() {
			for _, relay := range relays {
				f.runContact(f.station, relay, unlimited)
			}
			for _, relay := range relays {
				f.runContact(relay, f.base, unlimited)
			}
		}, f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal))
	})
}

// Until a third relay arrives, the station cannot tell this fleet from the new fleet above. To deliver the large
// file there in one round, it would have to give these two relays 9 pieces, which leaves room for only 5 others.
func TestOversizeFileLeavesTheOnlyRelaysUsable(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		relays := []*testNode{f.addSmallRelay(8), f.addSmallRelay(8)}
		f.acceptFile(16, manifest.PriorityNormal)
		f.runTrips(relays)
		f.requireDelivery(1, func() { f.runTrips(relays) }, f.acceptFile(6, manifest.PriorityNormal))
	})
}
