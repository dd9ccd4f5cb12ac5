package contact_test

import (
	"strings"
	"sync"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestRelayIsUnloadedUntilTheBaseHasDeliveredAndAcked(t *testing.T) {
	t.Parallel()
	f := roletest.NewFleet(t)
	base, station := f.StartNode("base", fleet.RoleBase, 100*megabyte), f.StartNode("station", fleet.RoleStation, 100*megabyte)
	relay := f.StartNode("relay", fleet.RoleRelay, 100*megabyte)
	station.Send("survey", megabyte, api.SendOptions{})
	relay.Visit(station)
	resumed := make(chan struct{})
	base.InjectFaults(func(op vfs.Op, path string) error {
		if op == vfs.OpRename && strings.HasSuffix(path, "survey") {
			<-resumed
		}
		return nil
	})

	pair := connectNodes(t, relay, base, 100*megabyte)
	resumeDelivery := sync.OnceFunc(func() { close(resumed) })
	defer resumeDelivery()
	roletest.WaitUntil(t, "the relay is unloaded", func() bool { return pair.sides[0].GetStatus().IsUnloaded })
	status, receivedBytes := pair.sides[0].GetStatus(), pair.sides[1].GetStatus().ReceivedPayloadBytes
	if usedBytes := relay.Monitor.GetStatus().UsedBytes; status.IsDone || receivedBytes < megabyte || usedBytes < megabyte {
		t.Errorf("status = %+v with %d bytes at the base and %d on the relay, expected the file on both and no done", status, receivedBytes, usedBytes)
	}
	resumeDelivery()
	roletest.WaitUntil(t, "the contact is done and no longer unloaded", func() bool {
		status := pair.sides[0].GetStatus()
		return status.IsDone && !status.IsUnloaded
	})
}
