package station_test

import (
	"testing"
	"testing/synctest"

	"courier/internal/api"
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
