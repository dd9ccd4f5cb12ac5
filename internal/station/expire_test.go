package station_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

func TestBaseLearnsTheNamesOfAnInterruptedExpiry(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	base, station := nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
	file := station.Send("event", 100, api.SendOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := station.ExpireFiles(ctx, []string{file.ID}); err != nil {
		t.Fatal(err)
	}
	station.Connect(base)
	roletest.WaitUntil(t, "the base lists the expired file", func() bool {
		return len(base.QueryFiles(api.FileQuery{Pattern: "event", State: fleet.FileExpired})) == 1
	})
}

// A full disk can take the history's record of an expiry, and refuse the ledger's.
func TestStationRestoresAnExpiryThatOnlyItsHistoryHas(t *testing.T) {
	for name, expectedState := range map[string]fleet.FileState{"the relay returns first": fleet.FileExpired, "the ack overtakes it": fleet.FileDelivered} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := roletest.NewFleet(t)
				base, station := nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
				relay := nodes.StartNode("relay", fleet.RoleRelay, 1e6)
				file := station.Send("event", 100, api.SendOptions{})
				relay.Visit(base, station)
				if _, err := station.ExpireFiles(t.Context(), []string{file.ID}); err != nil {
					t.Fatal(err)
				}
				station.RestartWith(func(*config.Config) {
					children, _ := station.Disk.ReadDir("/node/store")
					for _, child := range children {
						if strings.HasPrefix(child.Name(), "gossip") {
							station.RemoveTree("/node/store/" + child.Name())
						}
					}
				})
				expectedCount := 0
				if expectedState == fleet.FileDelivered {
					relay.Visit(base)
					expectedCount = 1
				}
				relay.Visit(station, base, station)
				if status := role.GetStoreStatus(station); station.GetFile("event").State != expectedState || status.DeliveredFiles != expectedCount {
					t.Errorf("the file is %s with %d delivered files, expected %s and %d", station.GetFile("event").State, status.DeliveredFiles, expectedState, expectedCount)
				}
			})
		})
	}
}
