package station_test

import (
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

func TestIncrementOfALostStoreIsFreedAfterItsPredecessorExpires(t *testing.T) {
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

func TestReplacementOfALostStoreIsNotPendingAfterItsVersionExpires(t *testing.T) {
	r := newProtectedRoute(t)
	first, id := r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)
	relay := r.relays[0]
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.expireFile(api.File{ID: first})
	r.getStationService().ReviewDeltas(t.Context())
	r.setQuota(relay, 100_000) // The relay carries the catalogue and only a part of the replacement.
	relay.Visit(r.station, r.base)
	r.station.RestartWith(func(settings *config.Config) { settings.Watches = nil })
	r.station.ReplaceStationStore()
	relay.Visit(r.station)
	_, err := r.getStationService().ExpireFiles(t.Context(), []string{first, id})
	r.requireNoError(err)
	for range 4 {
		relay.Visit(r.station, r.base)
		r.clock.Advance(10 * 24 * time.Hour)
		r.getStationService().ReviewDeltas(t.Context())
	}
	relay.Visit(r.station, r.base)
	for _, file := range r.base.QueryFiles(api.FileQuery{}) {
		if file.ID == id && file.State != fleet.FileExpired {
			t.Fatalf("the base still lists the expired version %s as %s: %s", id, file.State, file.Reason)
		}
	}
	if usedBytes := relay.Monitor.GetStatus().UsedBytes; usedBytes != 0 {
		t.Errorf("UsedBytes = %d at the relay, expected 0", usedBytes)
	}
}

func TestIncompleteIncrementOfALostStoreIsFreedOnceEveryNodeHasAnswered(t *testing.T) {
	r := newRoute(t)
	relay := r.relays[0]
	r.growFile("day", 200_000)
	r.visitStation(r.relays[1])
	r.setQuota(relay, 100_000)
	r.growFile("day", 20_000)
	r.visitStation(relay) // It has room only for the second increment.
	r.requireNoError(r.station.Disk.Remove(watchedDirectory + "day"))
	r.station.ReplaceStationStore()
	makeRoundTrips := func() {
		for range 7 {
			relay.Visit(r.station, r.base)
			r.getStationService().ReviewDeltas(t.Context())
		}
	}
	makeRoundTrips()
	if relay.Monitor.GetStatus().UsedBytes == 0 {
		t.Fatal("the second increment was freed while a relay had the first")
	}
	r.base.MarkRelay(r.relays[1], custody.RelayLost)
	roletest.WaitUntil(t, "the relay frees the second increment", func() bool {
		makeRoundTrips()
		return relay.Monitor.GetStatus().UsedBytes == 0
	})
}

func TestOrphanedIncrementDoesNotKeepALostFileRecoverable(t *testing.T) {
	r := newRoute(t)
	relay := r.relays[0]
	r.growFile("day", 200_000)
	r.visitStation(r.relays[1])
	r.setQuota(relay, 100_000)
	r.growFile("day", 20_000)
	r.station.Send("event", 500_000, api.SendOptions{})
	r.visitStation(relay) // It has room only for the second increment.
	r.requireNoError(r.station.Disk.Remove(watchedDirectory + "day"))
	r.station.ReplaceStationStore()
	r.station.MarkRelay(r.relays[1], custody.RelayLost)
	roletest.WaitUntil(t, "the sent file is unrecoverable", func() (isUnrecoverable bool) {
		relay.Visit(r.station, r.base)
		r.getStationService().ReviewDeltas(t.Context())
		r.requireNoError(r.getStationService().ListRecoverability(t.Context(), api.Empty{}, func(result api.Recoverability) error {
			isUnrecoverable = result.IsUnrecoverable
			return nil
		}))
		return isUnrecoverable
	})
}
