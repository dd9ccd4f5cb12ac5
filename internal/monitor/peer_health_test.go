package monitor_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestStationIsBlockedAtARelayWithAFailedDisk(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	var hasFailed atomic.Bool
	c.relay.InjectFaults(func(op vfs.Op, _ string) error {
		if hasFailed.Load() && op == vfs.OpWrite {
			return syscall.EIO
		}
		return nil
	})
	c.relay.Visit(c.base)
	c.station.Send("data", megabyte, api.SendOptions{})
	hasFailed.Store(true)
	defer hasFailed.Store(false)
	defer c.relay.Connect(c.station)()
	if departure := c.station.Monitor.GetStatus().Departure; departure.State != api.DepartureBlocked || departure.ReasonCode != api.ReasonRelayFault {
		t.Errorf("departure = %+v, expected blocked by relay_fault", departure)
	}
}

func TestContactIsNotDoneWhileThePeerRebuildsItsIndex(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	defer c.relay.Connect(c.base)()
	waitForState := func(expected api.DepartureState) {
		roletest.WaitUntil(t, "the base is "+string(expected), func() bool { return c.base.Monitor.GetStatus().Departure.State == expected })
	}
	c.relay.GetCore().Node.WithState(func(s *node.State) {
		s.Ledger.Publish(&custody.Health{SoftwareVersion: "test", WarningCodes: []string{"index_rebuilding"}})
	})
	waitForState(api.DepartureTransferring)
	c.relay.Monitor.PublishHealth()
	waitForState(api.DepartureDone)
}
