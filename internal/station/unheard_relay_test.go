package station_test

import (
	"strings"
	"testing"
	"time"

	"courier/internal/config"
)

// restoreStation replaces the store by the copy in /backup, and ends the watch.
func (r *route) restoreStation(losesSpool bool) {
	r.clock.Advance(time.Minute)
	r.station.RestartWith(func(settings *config.Config) {
		settings.Watches = nil
		r.station.RemoveTree("/node/store")
		r.copyStationTree("/backup", "/node/store")
		if losesSpool {
			r.station.RemoveTree("/node/store/station/spool")
			r.requireNoError(r.station.Disk.Mkdir("/node/store/station/spool", 0o700))
		}
	})
}

func TestRestoredStationKeepsAnIncrementUntilEveryRelayHasReported(t *testing.T) {
	r := newProtectedRoute(t)
	holder, messenger := r.relays[0], r.relays[1]
	for range 2 {
		r.growFile("day", 200_000)
		r.deliverAll()
	}
	messenger.Visit(r.station)
	r.growFile("day", 20_000)
	r.visitStation(holder)
	r.station.RestartWith(func(*config.Config) { r.copyStationTree("/node/store", "/backup") })
	r.writeRandom("day", 420_000, 150_000)
	r.settleFiles()
	holder.Visit(r.station)
	id, content := r.station.GetFile("day").ID, r.readSource("day")
	r.requireRelayedDelta(id)
	r.restoreStation(true)
	for range 3 {
		r.getStationService().ReviewDeltas(t.Context())
		messenger.Visit(r.station, r.base)
	}
	r.waitForDelivery(id, holder)
	r.expectAtBase(deliveredDirectory+"day", content)
}

func TestRestoredStationRefusesAnExpiryUntilEveryRelayHasReported(t *testing.T) {
	r := newProtectedRoute(t)
	holder, messenger := r.relays[0], r.relays[1]
	first := r.acceptEdit(0, 200_000)
	second := r.acceptEdit(0, 100)
	holder.Visit(r.station)
	r.station.RestartWith(func(*config.Config) { r.copyStationTree("/node/store", "/backup") })
	third := r.acceptEdit(0, 100)
	holder.Visit(r.station)
	r.requireRelayedDelta(third)
	r.restoreStation(false)
	messenger.Visit(r.station)
	if _, err := r.station.ExpireFiles(t.Context(), []string{first, second}); err == nil || !strings.Contains(err.Error(), "since the restore: first") {
		t.Fatalf("ExpireFiles = %v, expected a refusal that names the holder", err)
	}
	holder.Visit(r.station)
	_, err := r.station.ExpireFiles(t.Context(), []string{first, second, third})
	r.requireNoError(err)
}
