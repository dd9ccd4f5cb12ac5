package scheduler_test

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

func TestRelaysThatEachVisitOnceCarryOversizeFiles(t *testing.T) {
	for name, test := range map[string]struct {
		intervalDays fleet.Time
		startsAtBase bool
	}{
		"daily, one way":         {1, false},
		"daily, from the base":   {1, true},
		"monthly, one way":       {30, false},
		"monthly, from the base": {30, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
				f.requireDelivery(12, func() {
					relay := f.addSmallRelay(8)
					if test.startsAtBase {
						f.runContact(relay, f.base, 0)
					}
					l := f.openLink(f.station, relay)
					l.exchangeGossip() // the station answers the new profile with its claims
					l.transferPieces(unlimited)
					l.endContact()
					f.runContact(relay, f.base, unlimited)
					f.now += test.intervalDays * 24 * hour
				}, f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal))
			})
		})
	}
}
