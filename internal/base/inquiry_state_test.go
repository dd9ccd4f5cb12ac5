package base_test

import (
	"errors"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/station"
	"courier/internal/storage/vfs"
)

func TestBaseListsAnInquiryAsReconciling(t *testing.T) {
	nodes := roletest.NewFleet(t)
	home, origin := nodes.StartNode("base", fleet.RoleBase, 1<<30), nodes.StartNode("station", fleet.RoleStation, 1<<30)
	truck, messenger := nodes.StartNode("truck", fleet.RoleRelay, 1<<30), nodes.StartNode("messenger", fleet.RoleRelay, 1<<30)
	disk := origin.Disk
	if err := errors.Join(disk.Mkdir("/sds", 0o700), vfs.WriteFileAtomic(disk, "/sds/old", make([]byte, 100_000), 0o600),
		disk.Chtimes("/sds/old", nodes.Clock.Now().Add(-24*time.Hour))); err != nil {
		t.Fatal(err)
	}
	origin.ReplaceStationStore()
	origin.RestartWith(func(settings *config.Config) { settings.Watches = []config.Watch{{Directory: "/sds"}} })
	origin.MarkRelay(messenger, custody.RelayRetired)
	roletest.WaitUntil(t, "the station has an inquiry", func() bool {
		nodes.Clock.Advance(40 * time.Second)
		_, err := origin.Service.(*station.Service).ScanWatches(t.Context(), api.Empty{})
		return err == nil && len(origin.QueryFiles(api.FileQuery{State: fleet.FileReconciling})) == 1
	})
	for index, relay := range []*roletest.Node{messenger, truck} { // They bring the catalogue, and then the inquiry.
		relay.Visit(origin, home)
		if state := home.GetFile("sds/old").State; state != fleet.FileReconciling {
			t.Errorf("after relay %d the base lists the file as %s, expected %s", index, state, fleet.FileReconciling)
		}
	}
}
