package contact_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/knownbug"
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

func TestUnloadedFileSurvivesACrashOfTheBase(t *testing.T) {
	knownbug.Expect(t, "unloaded-files-are-not-durable", "needs another visit")
	synctest.Test(t, func(t *testing.T) {
		f := roletest.NewFleet(t)
		base, station := f.StartNode("base", fleet.RoleBase, 100*megabyte), f.StartNode("station", fleet.RoleStation, 100*megabyte)
		relay := f.StartNode("relay", fleet.RoleRelay, 100*megabyte)
		station.Send("survey", megabyte, api.SendOptions{})
		relay.Visit(station)
		base.InjectFaults(func(op vfs.Op, path string) error {
			if op == vfs.OpRead && strings.HasSuffix(path, ".part") {
				time.Sleep(10 * time.Minute) // a long verification
			}
			return nil
		})
		pair := connectNodes(t, relay, base, 100*megabyte)
		roletest.WaitUntil(t, "the relay is unloaded", func() bool { return pair.sides[0].GetStatus().IsUnloaded })
		go pair.cutLink()
		time.Sleep(time.Minute)
		crashed := base.Disk.Crash(nil)
		base.Disk = crashed
		base.InjectFaults(func(vfs.Op, string) error { return nil })
		time.Sleep(time.Minute)
		if base.Monitor.GetStatus().DeliveredFiles != 1 {
			t.Error("the file needs another visit, expected its delivery from staging/")
		}
	})
}
