package custody

import (
	"math"
	"math/rand/v2"
	"testing"

	"courier/internal/fleet"
)

func TestMarksMergeInAnyOrder(t *testing.T) {
	const relay = 9
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var records []*Record
		for range 6 {
			mark := &Mark{relay, RelayState(random.IntN(4)), fleet.Time(random.IntN(2)), 1 + random.Uint64N(2), fleet.Time(random.IntN(2))}
			records = append(records, NewFact(fleet.NodeID(1+random.IntN(2)), mark, nil))
		}
		ledgers := []*Ledger{NewLedger(3, 1, nil), NewLedger(4, 1, nil)}
		for _, ledger := range ledgers {
			for _, index := range random.Perm(len(records)) {
				ledger.Merge(records[index])
			}
		}
		if first, second := ledgers[0].GetMark(relay), ledgers[1].GetMark(relay); first != second {
			t.Fatalf("seed %d: marks %+v and %+v differ", seed, first, second)
		}
	}
}

func TestPurgeWithdrawsMarksOfRevokedStation(t *testing.T) {
	const base, station, relay = 1, 2, 9
	ledger := NewLedger(base, 1, nil)
	ledger.MarkRelay(relay, RelayRetired, 100, 0)
	ledger.Merge(NewFact(station, &Mark{Relay: relay, State: RelayLost, Sequence: math.MaxInt64, Time: math.MaxInt64}, nil))
	if state := ledger.GetMark(relay).State; state != RelayLost {
		t.Fatalf("state before the purge = %s, expected lost", state)
	}
	ledger.PurgeAuthor(station, func(*Record) bool { return true })
	if state := ledger.GetMark(relay).State; state != RelayRetired {
		t.Errorf("state after the purge = %s, expected retired", state)
	}
}
