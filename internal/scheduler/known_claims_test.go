package scheduler_test

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/knownbug"
)

func TestClaimsOfADeadStationExpireIfItsLastVisitorIsLost(t *testing.T) {
	knownbug.Expect(t, "E10", "are not stranded")
	f := newTestFleet(t, "first")
	relay, visitor := f.addKnownRelay(), f.addKnownRelay()
	relay.quotaBytes, visitor.quotaBytes = 10*megabyte, megabyte/2
	header := f.acceptFutureFile(8)
	relay.AddPieces(header, f.station.getIndexes(header).TakeLowest(2))
	leadSeconds := map[*testNode]fleet.Time{f.station: clockLeadSeconds, relay: clockLeadSeconds, visitor: clockLeadSeconds}
	f.runSkewedContact(relay, f.station, leadSeconds)
	f.runSkewedContact(visitor, f.station, leadSeconds)
	f.runSkewedContact(visitor, relay, leadSeconds)
	for range 40 {
		f.now += 24 * hour
		f.runContact(relay, f.base, 0)
	}
	if !relay.Ledger().GetStranded(relay.getID()).Files.Contains(header.ID) {
		t.Error("the pieces are not stranded 40 days after the last visit to their station")
	}
}
