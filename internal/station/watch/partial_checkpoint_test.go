package watch

import (
	"testing"
	"time"

	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
)

func TestSettledDatabaseWithAPartialCheckpointIsRetriedWithADelay(t *testing.T) {
	f := newFixture(t, "")
	f.acceptErr, f.options.IsConnected = stationstore.ErrPartialCheckpoint, func() bool { return false }
	f.writeFile("db", "1")
	f.advanceMinutes(0)
	for _, expected := range []fleet.FileState{fleet.FileChanging, fleet.FileChanging, fleet.FileFailed} {
		f.uptime += time.Hour
		for range maxTornCount { // Only the first of these scans may try.
			f.ScanNow(t.Context())
		}
		f.requireStates(map[string]fleet.FileState{"db": expected})
	}
}
