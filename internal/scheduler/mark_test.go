package scheduler_test

import (
	"testing"

	"courier/internal/custody"
)

func TestLaterMarkOfAnEarlierReleaseApplies(t *testing.T) {
	f := newTestFleet(t, "first")
	relay, ledger := f.addRelay().getID(), f.base.Ledger()
	ledger.MarkRelay(relay, custody.RelayActive, f.now+60, 0)
	ledger.Merge(custody.NewFact(f.station.getID(), &custody.Mark{Relay: relay, State: custody.RelayLost, Sequence: 1, Time: f.now + 120}, nil))
	if state := ledger.GetMark(relay).State; state != custody.RelayLost {
		t.Errorf("mark = %s, expected lost", state)
	}
}

func TestMarkOverridesAKnownMarkOfAnEarlierReleaseWithAClockAhead(t *testing.T) {
	f := newTestFleet(t, "first")
	relay, ledger := f.addRelay().getID(), f.base.Ledger()
	ledger.Merge(custody.NewFact(f.station.getID(), &custody.Mark{Relay: relay, State: custody.RelayAway, Sequence: 1, Time: f.now + 1000*hour}, nil))
	ledger.MarkRelay(relay, custody.RelayLost, f.now, 0)
	if state := ledger.GetMark(relay).State; state != custody.RelayLost {
		t.Errorf("mark = %s, expected lost", state)
	}
}
