package station_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
)

// Such a file is accepted as bulk, whereas its watch has a higher priority.
func TestRepairOfAFileThatPredatesTheStoreKeepsItsID(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 30_000)
	r.clock.Advance(max(time.Since(r.clock.Now()), 0) + time.Minute) // The change times of the disk are real.
	r.station.ReplaceStationStore()
	r.settleFiles()
	accepted := r.station.QueryFiles(api.FileQuery{})
	if len(accepted) != 1 || accepted[0].Priority != "bulk" {
		t.Fatalf("the station lists %+v, expected one bulk file", accepted)
	}
	r.station.RestartWith(func(*config.Config) { r.station.RemoveTree(r.findLargestStoredFile()) })
	r.settleFiles()
	if files := r.station.QueryFiles(api.FileQuery{}); len(files) != 1 || files[0].ID != accepted[0].ID || files[0].State != fleet.FileAccepted {
		t.Errorf("the station lists %+v, expected only %s as accepted", files, accepted[0].ID)
	}
}
