package station_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
)

func TestChainTravelsWholeAfterTheBaseIsRolledBack(t *testing.T) {
	r := newProtectedRoute(t)
	r.acceptEdit(0, 200_000)
	r.acceptEdit(0, 100)
	r.relays[0].Visit(r.station)
	r.installAtBase("0.2.0")
	r.relays[1].Visit(r.base) // Not later, because this base only reports the old release, and would deliver the originals.
	for range 3 {
		r.relays[1].Visit(r.station)
		r.getStationService().ReviewDeltas(t.Context())
	}
	if expired := r.station.QueryFiles(api.FileQuery{State: fleet.FileExpired}); len(expired) != 2 {
		t.Fatalf("expired files = %+v, expected the delta and its predecessor", expired)
	}
	r.deliverAll()
	for _, file := range r.station.QueryFiles(api.FileQuery{}) {
		r.expectFinished(string(file.Path))
	}
	clear(r.payloadBytes)
	r.growFile("log", 100_000)
	r.visitStation(r.relays[0])
	r.expectPayloadBytes(0)
}
