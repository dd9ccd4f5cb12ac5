package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/knownbug"
)

func TestLaterMarkOfAnEarlierReleaseApplies(t *testing.T) {
	knownbug.Expect(t, "D10", "expected lost")
	f := newTestFleet(t, "first")
	relay, ledger := f.addRelay().getID(), f.base.Ledger()
	ledger.MarkRelay(relay, custody.RelayActive, f.now+60, 0)
	ledger.Merge(custody.NewFact(f.station.getID(), &custody.Mark{Relay: relay, State: custody.RelayLost, Sequence: 1, Time: f.now + 120}, nil))
	if state := ledger.GetMark(relay).State; state != custody.RelayLost {
		t.Errorf("mark = %s, expected lost", state)
	}
}
