package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

func TestOpenContactRenewsTheProfile(t *testing.T) {
	f := newTestFleet(t, "first")
	f.openLink(f.addRelay(), f.base)
	f.base.Publish(f.now + 3600)
	if profile := f.base.Ledger().GetProfile(f.base.getID()); profile.Time != f.now+3600 {
		t.Errorf("profile time = %d, expected %d", profile.Time, f.now+3600)
	}
	f.base.quotaBytes /= 2
	f.base.reportUsage()
	f.base.Publish(f.now + 3600)
	if profile := f.base.Ledger().GetProfile(f.base.getID()); profile.Usage.QuotaBytes != f.base.quotaBytes {
		t.Errorf("profile quota = %d, expected %d", profile.Usage.QuotaBytes, f.base.quotaBytes)
	}
}

func TestRelayBehindALostRelayCannotProtect(t *testing.T) {
	f := newTestFleet(t, "first")
	gateway, drone := f.addKnownRelay(), f.addRelay()
	f.runContact(drone, gateway, unlimited)
	f.runContact(f.station, drone, unlimited)
	for _, state := range []custody.RelayState{custody.RelayActive, custody.RelayLost, custody.RelayRetired, custody.RelayActive} {
		f.station.Ledger().MarkRelay(gateway.getID(), state, f.now, 0)
		if canProtect := f.station.CanProtect(drone.getID()); canProtect != (state == custody.RelayActive) {
			t.Errorf("CanProtect = %t behind a relay that is %s", canProtect, state)
		}
	}
}

func TestRelayStaysOverdueAfterAClockReset(t *testing.T) {
	f := newTestFleet(t, "first")
	relay := f.addKnownRelay()
	f.runContact(f.station, relay, unlimited)
	if f.station.SetTime(3600); !f.station.IsOverdue(relay.getID()) {
		t.Error("IsOverdue = false in 1970 for a report of unknown age, expected true")
	}
}

func TestLaterMarkOverridesMoreEarlierMarks(t *testing.T) {
	f := newTestFleet(t, "first")
	relay := f.addRelay().getID()
	f.base.Ledger().MarkRelay(relay, custody.RelayAway, f.now, 0)
	f.base.Ledger().MarkRelay(relay, custody.RelayActive, f.now, 0)
	f.station.Ledger().MarkRelay(relay, custody.RelayLost, f.now+60, 0)
	f.runContact(f.station, f.base, unlimited)
	if state := f.base.Ledger().GetMark(relay).State; state != custody.RelayLost {
		t.Errorf("mark = %s, expected lost", state)
	}
}

func TestFileCrossesSmallerRelaysAfterItsStationIsReplaced(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		truck, header := f.addRelay(), f.acceptFile(16, manifest.PriorityNormal)
		f.runContact(f.station, truck, unlimited)
		drones := []*testNode{f.addRelay(), f.addRelay()}
		for range 20 {
			f.now += 5 * 24 * 3600
			f.station.Ledger().Publish(&custody.RestoredRuns{RestoredAt: f.now})
			f.station.Ledger().Publish(&custody.Claims{Time: f.now})
			for record := range f.station.Ledger().Records() {
				truck.Ledger().Merge(record)
			}
			for _, drone := range drones {
				drone.quotaBytes = 12 * megabyte
				f.runContact(drone, f.base, unlimited)
				f.runContact(truck, drone, 4)
			}
		}
		if !f.isDelivered(header) {
			t.Errorf("the base has the indexes %v, expected a delivery", f.base.getIndexes(header))
		}
	})
}

func TestFileCrossesSmallerRelaysWithoutItsStation(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		truck, header := f.addRelay(), f.acceptFile(16, manifest.PriorityNormal)
		f.runContact(f.station, truck, unlimited)
		drones := []*testNode{f.addRelay(), f.addRelay()}
		for range 20 {
			f.now += 5 * 24 * 3600
			for _, drone := range drones {
				drone.quotaBytes = 12 * megabyte
				f.runContact(drone, f.base, unlimited)
				f.runContact(truck, drone, 4)
			}
		}
		if !f.isDelivered(header) {
			t.Errorf("the base has the indexes %v, expected a delivery", f.base.getIndexes(header))
		}
	})
}

func TestStationClockAheadKeepsTheRouteOfASplit(t *testing.T) {
	f := newTestFleet(t, "first")
	const leadSeconds fleet.Time = 100 * 24 * 3600
	for range 2 {
		drone, truck := f.addRelay(), f.addRelay()
		drone.quotaBytes, truck.quotaBytes = 12*megabyte, 12*megabyte
		f.runContact(truck, f.base, unlimited)
		f.runContact(drone, truck, unlimited)
		f.now += leadSeconds
		f.runContact(f.station, drone, unlimited)
		f.now -= leadSeconds
	}
	file := f.station.FindFile(f.acceptFile(16, manifest.PriorityNormal).ID)
	if obstacle := f.station.FindObstacle(file, f.now+leadSeconds); obstacle == scheduler.ObstacleRelaysTooSmall {
		t.Error("FindObstacle = ObstacleRelaysTooSmall, expected a route over four relays")
	}
}
