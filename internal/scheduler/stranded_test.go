package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestPiecesAreStrandedOnlyOnceTheirSourceIsLost(t *testing.T) {
	f := newTestFleet(t, "first")
	relay, lost := f.addSmallRelay(20), f.acceptFile(16, manifest.PriorityNormal)
	f.runContact(f.station, relay, 15)
	f.now += hour
	f.acceptFile(8, manifest.PriorityNormal)
	f.runContact(f.station, relay, 0)
	if stranded := relay.FindStranded(f.now); stranded.SizeBytes != 0 {
		t.Errorf("FindStranded() = %+v while the station has the source, expected nothing", stranded)
	}
	f.station.RemoveSource(lost.ID)
	f.runContact(f.station, relay, 0)
	if stranded := relay.FindStranded(f.now); stranded.Largest != lost.ID || stranded.SizeBytes < 15*megabyte {
		t.Errorf("FindStranded() = %+v, expected the 15 pieces of %s", stranded, lost.ID)
	}
}
