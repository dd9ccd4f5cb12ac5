package station_test

import (
	"context"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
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
