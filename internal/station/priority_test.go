package station_test

import (
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

func TestForecastEndsWhereBulkFilesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		station := roletest.NewFleet(t).StartNode("station", fleet.RoleStation, 1e6)
		station.Send("survey", 250_000, api.SendOptions{Priority: "bulk"})
		for range 2 {
			if days := *role.GetStoreStatus(station).DaysUntilFull; days != 2 {
				t.Errorf("DaysUntilFull = %g, expected 2", days)
			}
			station.Restart()
		}
	})
}

func TestNewStoreKeepsThePriorityOfAnUrgentWatch(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].Priority = "urgent" })
	r.writeRandom("quake", 0, 50_000)
	r.settleFiles()
	r.station.ReplaceStationStore()
	r.settleFiles()
	if file := r.station.GetFile("quake"); file.State != fleet.FileReconciling || file.Priority != "urgent" {
		t.Errorf("the file is %s with the priority %s, expected reconciling and urgent", file.State, file.Priority)
	}
}
