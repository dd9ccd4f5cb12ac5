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

func TestPurgeWithdrawsARepublishedMark(t *testing.T) {
	const base, station, relay = 1, 2, 9
	ledger := NewLedger(base, 1, nil)
	ledger.MarkRelay(relay, RelayActive, 100, 0)
	ledger.Merge(NewFact(station, &Mark{Relay: relay, State: RelayLost, Sequence: 1, Time: 200}, nil))
	if state := ledger.GetMark(relay).State; state != RelayLost {
		t.Fatalf("state before the purge = %s, expected lost", state)
	}
	ledger.PurgeAuthor(station, func(*Record) bool { return true })
	if state := ledger.GetMark(relay).State; state != RelayActive {
		t.Errorf("state after the purge = %s, expected active", state)
	}
}

func TestPurgeRestoresTheOriginalMarkAfterRestarts(t *testing.T) {
	const base, firstStation, secondStation, relay = 1, 2, 3, 9
	ledger, peer := NewLedger(base, 1, nil), NewLedger(relay, 1, nil)
	requireState := func(expected RelayState) {
		t.Helper()
		restarted := NewLedger(base, ledger.GetEpoch()+1, nil)
		for record := range ledger.Records() {
			restarted.Merge(record)
			peer.Merge(record)
		}
		if ledger = restarted; ledger.GetMark(relay).State != expected || peer.GetMark(relay).State != expected {
			t.Fatalf("states = %s and %s, expected %s", ledger.GetMark(relay).State, peer.GetMark(relay).State, expected)
		}
	}
	ledger.MarkRelay(relay, RelayActive, 100, 0)
	ledger.MarkRelay(relay, RelayRetired, 100, 0)
	ledger.Merge(NewFact(firstStation, &Mark{Relay: relay, State: RelayAway, Sequence: 1, Time: 200}, nil))
	ledger.Merge(NewFact(secondStation, &Mark{Relay: relay, State: RelayLost, Sequence: 1, Time: 300}, nil))
	requireState(RelayLost)
	ledger.Merge(NewFact(secondStation, &Mark{Relay: relay, State: RelayActive, Sequence: 302, Time: 400}, nil))
	requireState(RelayActive)
	ledger.PurgeAuthor(secondStation, func(*Record) bool { return true })
	peer.PurgeAuthor(secondStation, func(*Record) bool { return true })
	requireState(RelayAway)
	ledger.PurgeAuthor(firstStation, func(*Record) bool { return true })
	peer.PurgeAuthor(firstStation, func(*Record) bool { return true })
	requireState(RelayRetired)
}
