package station_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/knownbug"
)

func TestRelayedDeltaSurvivesTheLossOfTheStationAndTheBaseDisk(t *testing.T) {
	knownbug.Expect(t, "D7", "the delta is not delivered")
	r := newProtectedRoute(t)
	r.startChain()
	r.deliverAll()
	id := r.acceptEdit(0, 100)
	r.relays[0].Visit(r.station)
	r.requireRelayedDelta(id)
	r.removeBaseCopies()
	r.expectDeliveryWithoutStation(id)
}

func TestRelayedDeltaSurvivesAFleetExpiryAtAnUninformedBase(t *testing.T) {
	knownbug.Expect(t, "D4", "the delta is not delivered")
	r := newProtectedRoute(t)
	predecessor, err := manifest.ParseFileID(r.acceptEdit(0, 200_000))
	r.requireNoError(err)
	id := r.acceptEdit(0, 100)
	r.relays[0].Visit(r.station)
	r.requireRelayedDelta(id)
	// "expire --fleet" publishes this fact if its node lists no later version.
	expiry := custody.NewFact(fleet.Authority, &custody.Expiry{Files: custody.NewIDSet(predecessor)}, r.nodes.GetFleetKey())
	_, err = r.base.GetCore().Node.MergeRecords(expiry)
	r.requireNoError(err)
	r.expectDeliveryWithoutStation(id)
}

func (r *route) expectDeliveryWithoutStation(id string) {
	r.t.Helper()
	r.relays[0].Visit(r.base, r.base)
	if file := r.base.GetFile(id); file.State != fleet.FileDelivered {
		r.t.Errorf("the delta is not delivered: %+v", file)
	}
}
