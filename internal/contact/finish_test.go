package contact_test

import (
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestAnotherContactBringsTheRestOfACutFileWhileTheBaseCommits(t *testing.T) {
	t.Parallel()
	f := roletest.NewFleet(t)
	base, station := f.StartNode("base", fleet.RoleBase, 100*megabyte), f.StartNode("station", fleet.RoleStation, 100*megabyte)
	relay := f.StartNode("relay", fleet.RoleRelay, 100*megabyte)
	station.Send("survey", 4*megabyte, api.SendOptions{})
	relay.Visit(station)
	resumed := make(chan struct{})
	base.InjectFaults(func(op vfs.Op, path string) error {
		if op == vfs.OpSync && strings.HasSuffix(path, ".part") {
			<-resumed
		}
		return nil
	})

	cut := connectNodes(t, relay, base, megabyte)
	roletest.WaitUntil(t, "the base has a part of the file", func() bool { return cut.sides[1].GetStatus().ReceivedPayloadBytes > megabyte/2 })
	go cut.cutLink() // It waits for the commit.
	next := connectNodes(t, station, base, 100*megabyte)
	defer close(resumed)
	roletest.WaitUntil(t, "the station sends pieces", func() bool { return next.sides[1].GetStatus().ReceivedPayloadBytes > 0 })
}
