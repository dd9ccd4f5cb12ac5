package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestRelayLeavesRoomForWhatPeerLoadsAtStation(t *testing.T) {
	for name, test := range map[string]struct{ baseVisitCount, expectedCount int }{
		"peer comes from the station": {0, 1},
		"peer comes from the base":    {2, 0},
		"peer has left the route":     {4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "utility")
			feeder, carrier := f.addRelay(), f.addRelay()
			carrier.quotaBytes = 3 * megabyte / 2
			f.acceptFile(1, manifest.PriorityNormal)
			for range 8 { // cut contacts, which show a capacity of one megabyte
				f.runContact(carrier, f.base, 0)
				f.now += hour / 4
				f.runContact(f.station, carrier, 0)
				f.now += hour / 4
			}
			for range test.baseVisitCount {
				f.runContact(carrier, f.base, 0)
				f.now += hour / 4
			}
			for range 8 {
				f.runContact(f.station, feeder, 0)
				f.now += hour / 16
			}
			f.runContact(f.station, feeder, unlimited)
			if sent := f.runContact(feeder, carrier, unlimited); len(sent) != test.expectedCount {
				t.Errorf("sent %d files, expected %d", len(sent), test.expectedCount)
			}
		})
	}
}
