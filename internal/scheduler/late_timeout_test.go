package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const clockLeadSeconds = 72 * 365 * 24 * hour

func (f *testFleet) acceptFutureFile(k uint8) manifest.Header {
	f.now += clockLeadSeconds
	defer func() { f.now -= clockLeadSeconds }()
	return f.acceptFile(k, manifest.PriorityNormal)
}

func TestWaitForTheBaseQuotaEndsAfterAClockCorrection(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		f.requireDelivery(5, func() {
			f.runTrip(f.addSmallRelay(20))
			f.now += 7 * 24 * hour
		}, f.acceptFutureFile(16))
	})
}

func TestClaimsOfADeadStationWithAClockAheadExpire(t *testing.T) {
	for name, isStationDead := range map[string]bool{"dead": true, "working": false} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "first")
			relay := f.addKnownRelay()
			relay.quotaBytes = 10 * megabyte
			header := f.acceptFutureFile(8)
			relay.AddPieces(header, f.station.getIndexes(header).TakeLowest(2))
			for day := range 40 {
				if day == 0 || !isStationDead {
					f.runSkewedContact(relay, f.station, map[*testNode]fleet.Time{f.station: clockLeadSeconds, relay: clockLeadSeconds})
				}
				f.now += 24 * hour
				f.runContact(relay, f.base, 0)
			}
			if isStranded := relay.Ledger().GetStranded(relay.getID()).Files.Contains(header.ID); isStranded != isStationDead {
				t.Errorf("the pieces are stranded: %t, expected %t", isStranded, isStationDead)
			}
		})
	}
}

func TestActiveSplitIsDatedAgainAfterAClockCorrection(t *testing.T) {
	f := newTestFleet(t, "first")
	f.now += clockLeadSeconds
	relays := []*testNode{f.addSmallRelay(12), f.addSmallRelay(12)}
	for _, relay := range relays {
		f.runTrip(relay)
	}
	f.acceptFile(16, manifest.PriorityNormal)
	for _, stepSeconds := range []fleet.Time{hour, hour, -clockLeadSeconds} {
		f.now += stepSeconds
		for _, relay := range relays {
			f.runContact(f.station, relay, 0)
		}
	}
	if split := f.station.Ledger().GetClaims(f.station.getID()).Split; split.State != custody.SplitActive || split.Time > f.now {
		t.Errorf("split = %+v at %d, expected an active one that is not dated in the future", split, f.now)
	}
}
