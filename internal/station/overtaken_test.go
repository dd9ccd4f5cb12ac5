package station_test

import (
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

func TestStatusCountsADeliveryWhoseExpiryWasNeverPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		base, source := nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
		relay := nodes.StartNode("relay", fleet.RoleRelay, 1e6)
		file := source.Send("event", 100, api.SendOptions{})
		relay.Visit(base, source)
		if err := source.Service.(*station.Service).ExpireOnlyInHistory(file.ID); err != nil {
			t.Fatal(err)
		}
		relay.Visit(base, source)
		for range 2 {
			time.Sleep(2 * time.Second)
			if status := role.GetStoreStatus(source); status.DeliveredFiles != 1 || status.ExpiredFiles != 0 {
				t.Errorf("%d files are delivered and %d expired, expected 1 and 0", status.DeliveredFiles, status.ExpiredFiles)
			}
			source.Restart()
		}
	})
}
