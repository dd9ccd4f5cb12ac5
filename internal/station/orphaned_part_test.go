package station_test

import (
	"slices"
	"testing"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/knownbug"
	"courier/internal/node"
)

func TestIncrementOfALostStoreIsFreedAfterItsPredecessorExpires(t *testing.T) {
	knownbug.Expect(t, "D8", "the relay still has payloads")
	r := newRoute(t)
	relay := r.relays[0]
	listPayloads := func() (ids []manifest.FileID) {
		relay.GetCore().Node.WithState(func(state *node.State) {
			for file := range state.Scheduler.Files() {
				ids = append(ids, file.ID)
			}
		})
		slices.SortFunc(ids, manifest.FileID.Compare)
		return ids
	}
	for range 2 {
		r.growFile("day", 200_000)
		r.visitStation(relay)
	}
	increments := listPayloads()
	if len(increments) < 2 {
		t.Fatalf("got increments %v, expected at least 2", increments)
	}
	r.requireNoError(r.station.Disk.Remove(watchedDirectory + "day"))
	r.station.ReplaceStationStore()
	relay.Visit(r.station)
	_, err := r.getStationService().ExpireFiles(t.Context(), []string{increments[0].String()})
	r.requireNoError(err)
	for range 2 * len(increments) {
		relay.Visit(r.station, r.base)
		r.clock.Advance(10 * 24 * time.Hour)
		r.getStationService().ReviewDeltas(t.Context())
	}
	relay.Visit(r.station, r.base)
	if ids := listPayloads(); len(ids) > 0 {
		t.Fatalf("the relay still has payloads %v after the expiry of %s", ids, increments[0])
	}
}
