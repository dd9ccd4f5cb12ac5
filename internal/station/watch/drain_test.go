package watch

import (
	"context"
	"testing"
	"time"

	stationstore "courier/internal/station/store"
)

// blockedStation accepts a file only once released is closed.
type blockedStation struct {
	*fixture
	released chan struct{}
}

func (s blockedStation) Accept(ctx context.Context, request stationstore.Request) (stationstore.Result, error) {
	<-s.released
	return s.fixture.Accept(ctx, request)
}

func TestDrainWaitsForAFileThatPredatesTheStore(t *testing.T) {
	f := newFixture(t, "")
	station := blockedStation{f, make(chan struct{})}
	f.options.Station, f.restoredAt = station, time.Now()
	f.writeFile("a", "1")
	f.advanceMinutes(0)
	f.uptime += 10 * time.Minute
	f.scanTree(t.Context())
	if !f.hasWorkers() {
		t.Error("hasWorkers() = false, expected true during the acceptance")
	}
	close(station.released)
	f.workers.Wait()
	if !f.requests["a"].PredatesStore {
		t.Errorf("request = %+v, expected PredatesStore", f.requests["a"])
	}
}
