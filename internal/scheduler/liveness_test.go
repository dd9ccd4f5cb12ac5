package scheduler_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

func TestFileIsDeliveredWithoutHistory(t *testing.T) {
	for name, relayCount := range map[string]int{"directly": 0, "by one relay": 1, "by a chain": 4} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
				header, sender := f.acceptFile(16, manifest.PriorityBulk), f.station
				for range relayCount {
					relay := f.addRelay()
					f.runContact(sender, relay, unlimited)
					sender = relay
				}
				if f.runContact(sender, f.base, 16); !f.isDelivered(header) {
					t.Errorf("the base has indexes %v, expected a delivery", f.base.getIndexes(header))
				}
			})
		})
	}
}

func TestNewRelayGetsFileThatManySilentHoldersClaim(t *testing.T) {
	for name, historyDays := range map[string]int{"without history": 0, "with history": 10} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
				holders := make([]*testNode, 20) // more than 256 indexes
				for i := range holders {
					holders[i] = f.addKnownRelay()
				}
				for i := range 24 * historyDays {
					f.runTrip(holders[i%len(holders)])
					f.now += hour
				}
				header := f.acceptFile(16, manifest.PriorityNormal)
				for _, holder := range holders {
					f.runContact(f.station, holder, unlimited)
				}
				for range historyDays {
					f.now += 24 * hour
				}
				if f.runTrip(f.addRelay()); !f.isDelivered(header) {
					t.Errorf("the base has indexes %v, expected a delivery", f.base.getIndexes(header))
				}
			})
		})
	}
}

func TestFullFleetKeepsDelivering(t *testing.T) {
	for seed := range uint64(10) {
		runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
			random := rand.New(rand.NewPCG(seed, 0))
			f.base.quotaBytes = 70 * megabyte
			relays := make([]*testNode, 6)
			for i := range relays {
				relays[i] = f.addRelay()
				relays[i].quotaBytes = 40 * megabyte
			}
			var headers []manifest.Header
			for range 40 {
				headers = append(headers, f.acceptFile(uint8(2+random.IntN(15)), manifest.PriorityNormal))
			}
			for _, receiver := range append(relays, f.base) {
				l := f.openLink(f.station, receiver)
				for _, i := range random.Perm(len(headers)) {
					incompleteCount := 1 + random.IntN(int(headers[i].K)-1)
					admitted := l.receiving.Admit(scheduler.Offer{Header: headers[i], Indexes: f.station.getIndexes(headers[i]), Count: incompleteCount}, nil)
					l.storePieces(headers[i], admitted)
					l.receiving.Release(headers[i], admitted)
				}
				l.endContact()
			}
			for range 2 * len(headers) { // the other relays are lost
				f.runTrip(relays[0])
			}
			if undelivered := slices.DeleteFunc(headers, f.isDelivered); len(undelivered) > 0 {
				t.Errorf("seed %d: %d files are undelivered, expected 0", seed, len(undelivered))
			}
		})
	}
}

func TestOpenContactFollowsChanges(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		relay := f.addRelay()
		l := f.openLink(f.station, relay)
		l.transferPieces(unlimited)
		header := f.acceptFile(8, manifest.PriorityNormal)
		if l.transferPieces(unlimited); relay.getIndexes(header).Len() != 8 {
			t.Fatalf("after an acceptance the relay has %v, expected 8 indexes", relay.getIndexes(header))
		}
		relay.RemovePieces(header.ID, relay.getIndexes(header).TakeLowest(3))
		l.exchangeGossip()
		if l.transferPieces(unlimited); relay.getIndexes(header).Len() != 8 {
			t.Errorf("after a withdrawal the relay has %v, expected 8 indexes", relay.getIndexes(header))
		}
	})
}

func TestPrioritiesOrderTransfers(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		bulk, normal := f.acceptFile(4, manifest.PriorityBulk), f.acceptFile(4, manifest.PriorityNormal)
		expected := []manifest.Header{f.acceptFile(4, manifest.PriorityUrgent), normal, bulk}
		relay := f.addRelay()
		for _, sent := range [][]manifest.Header{f.runContact(f.station, relay, unlimited), f.runContact(relay, f.base, unlimited)} {
			if !slices.Equal(sent, expected) {
				t.Errorf("sent %v, expected %v", sent, expected)
			}
		}
	})
}

func TestOldBulkFileOvertakesNewNormalFiles(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		bulk := f.acceptFile(4, manifest.PriorityBulk)
		f.now += 40 * 24 * hour
		f.acceptFile(4, manifest.PriorityNormal)
		if sent := f.runContact(f.station, f.addRelay(), unlimited); sent[0] != bulk {
			t.Errorf("sent %v, expected the old file %v first", sent, bulk.ID)
		}
	})
}

func TestMarkedRelayGetsNothingUntilActive(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		f.acceptFile(4, manifest.PriorityNormal)
		relay := f.addRelay()
		l := f.openLink(f.station, relay)
		for _, state := range []custody.RelayState{custody.RelayLost, custody.RelayRetired, custody.RelayActive} {
			f.station.Ledger().MarkRelay(relay.getID(), state, f.now, 0)
			if sent := l.transferPieces(unlimited); (len(sent) > 0) != (state == custody.RelayActive) {
				t.Errorf("a relay marked %s received %d files", state, len(sent))
			}
		}
	})
}

func TestFileOfMarkedRelayIsRepairedFirst(t *testing.T) {
	for _, state := range []custody.RelayState{custody.RelayLost, custody.RelayAway} {
		runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
			f.acceptFile(4, manifest.PriorityNormal)
			f.runContact(f.station, f.addKnownRelay(), unlimited)
			exposed, marked := f.acceptFile(4, manifest.PriorityNormal), f.addKnownRelay()
			f.runContact(f.station, marked, 4)
			f.station.Ledger().MarkRelay(marked.getID(), state, f.now, f.now+500*hour)
			if sent := f.runContact(f.station, f.addKnownRelay(), 4); sent[0] != exposed {
				t.Errorf("with a holder marked %s, sent %v first, expected %v", state, sent[0].ID, exposed.ID)
			}
		})
	}
}
