package role_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestUnreadableFileIsNotUnrecoverable(t *testing.T) {
	f := &lostStoreFleet{t: t, Fleet: roletest.NewFleet(t)}
	f.base, f.station = f.StartNode("base", fleet.RoleBase, 1<<30), f.StartNode("north", fleet.RoleStation, 1<<30)
	f.holder = f.StartNode("holder", fleet.RoleRelay, 1<<30)
	f.holder.Visit(f.base, f.station)
	f.station.Send("trace", 3_000_000, api.SendOptions{})
	var isFailing atomic.Bool
	f.station.InjectFaults(func(_ vfs.Op, path string) error {
		if isFailing.Load() && strings.Contains(path, "/spool/") {
			return syscall.EIO
		}
		return nil
	})
	isFailing.Store(true)
	for range 4 {
		f.holder.Visit(f.station, f.base, f.station)
		f.expectUnrecoverable(false)
	}
}
