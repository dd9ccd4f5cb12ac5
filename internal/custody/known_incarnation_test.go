package custody

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/knownbug"
)

// A restored station can reuse the generation of its lost run, with a lower epoch. It raises its generation only
// when it receives a hint of that run, and a peer has none left once the files of a catalogue are acked.
func TestRestoredStationSupersedesALostRunWhoseHintsAreObsolete(t *testing.T) {
	knownbug.Expect(t, "lost-run-hides-station-reports", "the relay has no profile")
	id := manifest.FileID{Station: firstTestStationID, Epoch: 6}
	lost, relay := NewLedger(id.Station, id.Epoch, nil), startNode(firstTestRelayID, 1, id.Station)
	lost.Publish(&Catalogue{First: id, Files: NewIDSet(id)})
	sendGossip(t, lost, relay, noLimit)
	relay.Merge(NewFact(testBaseID, &Ack{NewIDSet(id)}, nil))
	restored := startNode(id.Station, id.Epoch-1)
	for range 3 {
		runContact(t, restored, relay)
	}
	if relay.GetProfile(id.Station) == nil {
		t.Error("the relay has no profile of the restored station after 3 contacts")
	}
}
