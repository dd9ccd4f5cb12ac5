package station_test

import (
	"testing"
	"time"

	"courier/internal/config"
	"courier/internal/knownbug"
)

func TestRestoredStationRefusesAnExpiryThatAnOverdueRelaysDeltaNeeds(t *testing.T) {
	knownbug.Expect(t, "D4", "expired the predecessors")
	r := newProtectedRoute(t)
	holder, messenger := r.relays[0], r.relays[1]
	predecessors := []string{r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)}
	holder.Visit(r.station)
	r.station.RestartWith(func(*config.Config) { r.copyStationTree("/node/store", "/backup") })
	r.acceptEdit(0, 100)
	holder.Visit(r.station)
	r.restoreStation(false)
	for range 4 {
		r.clock.Advance(5 * 24 * time.Hour)
		messenger.Visit(r.station)
	}
	if _, err := r.station.ExpireFiles(t.Context(), predecessors); err == nil {
		t.Error("the station has expired the predecessors of a delta on an overdue relay")
	}
}
