package scheduler_test

import (
	"math"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

func TestRenewedReservationIsIgnoredAfterThreeIntervals(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		header, honest := f.acceptFile(4, manifest.PriorityNormal), f.addRelay()
		f.runContact(f.station, honest, unlimited)
		renewing, waiting := f.openLink(f.addRelay(), f.base), f.openLink(honest, f.base)
		for age := range 4 {
			reserved := renewing.receiving.Admit(scheduler.Offer{Header: header, Indexes: honest.getIndexes(header), Count: 4}, nil)
			if waiting.receiving.TakeRetry() {
				waiting.sending.UpdatePeer(scheduler.PeerState{})
			}
			if waiting.transferPieces(unlimited); f.isDelivered(header) != (age == 3) {
				t.Fatalf("after %d intervals: delivered = %t", age, f.isDelivered(header))
			}
			renewing.receiving.Release(header, reserved)
			waiting.receiving.AgeConflicts()
		}
	})
}

// A lying relay claims every file and a visit of the base every hour. The history is long enough for the
// policy to withhold the transfers that it expects to be useless.
func TestLyingRelayDelaysAChainByABoundedTime(t *testing.T) {
	const maxHours = 72
	for name, inventedChunkCount := range map[string]int{"false custody": 0, "and an invented backlog": 4} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "utility")
			feeder, carrier, lying := f.addRelay(), f.addKnownRelay(), f.addKnownRelay()
			runHour := func() {
				lying.BeginContact(f.now, scheduler.Peer{ID: f.base.getID(), Role: fleet.RoleBase}).End(f.now, 1<<40)
				f.now += hour / 2
				f.runContact(f.station, lying, unlimited)
				f.runContact(f.station, feeder, unlimited)
				f.runContact(feeder, carrier, unlimited)
				f.runContact(carrier, f.base, unlimited)
				f.now += hour / 2
			}
			for range 48 {
				runHour()
			}
			header := f.acceptFile(4, manifest.PriorityNormal)
			for index := range inventedChunkCount * custody.ChunkSize {
				invented := header
				invented.ID.Epoch, invented.ID.Sequence, invented.AcceptedAt, invented.SizeBytes = 9, uint32(index), 0, 1<<36
				lying.AddPieces(invented, piece.NewIndexRange(0, 4))
			}
			hourCount := 0
			for ; hourCount < maxHours && !f.isDelivered(header); hourCount++ {
				runHour()
			}
			if t.Logf("ran for %d hours", hourCount); !f.isDelivered(header) {
				t.Error("the file is not delivered")
			}
		})
	}
}

// FuzzPlanWithRelayHints gives all nodes two arbitrary hints of a relay that delivers nothing.
func FuzzPlanWithRelayHints(f *testing.F) {
	const author = 99
	for _, start := range []fleet.Time{math.MinInt64, 0, 1_799_990_000, math.MaxInt64} {
		var records [][]byte
		ledger := custody.NewLedger(author, 1, nil)
		ledger.Watch(func(_, added *custody.Record) { records = append(records, added.Encode()) })
		ledger.Publish(&custody.Profile{Role: fleet.RoleRelay, Time: start, Visits: []custody.Visit{
			{Peer: 1, PeerRole: fleet.RoleStation, Start: start, LinkBytes: 1, IsCut: true},
			{Peer: 3, PeerRole: fleet.RoleRelay, Start: start + 1, DurationSeconds: math.MaxInt32},
			{Peer: 2, PeerRole: fleet.RoleBase, Start: start - 1, LinkBytes: 1 << 56, IsCut: true},
		}})
		ledger.PublishHoldings(custody.Chunk{Station: 1, Epoch: 1}, []custody.Holding{
			{Indexes: piece.NewIndexRange(0, 256), ExtraCount: 255}, {Offset: 1, Indexes: piece.NewIndexSet(0)},
		})
		f.Add(records[0], records[1])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		nodes := newTestFleet(t, "utility")
		header, relay := nodes.acceptFile(4, manifest.PriorityNormal), nodes.addKnownRelay()
		for _, encoded := range [][]byte{first, second} {
			if record, err := custody.DecodeRecord(encoded); err == nil && record.Author == author && record.Body.IsAuthorized(author, fleet.RoleRelay) {
				nodes.station.Ledger().Merge(record)
			}
		}
		if nodes.runTrip(relay); !nodes.isDelivered(header) {
			t.Error("the honest relay did not deliver the unprotected file")
		}
	})
}
