package base_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/storage/vfs"
)

func TestTornSyncMarkerIsNoLossOfHistory(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		const logPath = "/node/delivery-log/deliveries.log"
		disk := x.base.Disk
		x.base.RestartWith(func(*config.Config) { x.copyTree(disk, "/node/store", "/backup") })
		x.station.Send("a", 100, api.SendOptions{})
		x.fast.Visit(x.station, x.base)
		x.base.RestartWith(func(*config.Config) {
			x.base.RemoveTree("/node/store")
			x.copyTree(disk, "/backup", "/node/store")
			log, err := vfs.ReadFile(disk, logPath)
			x.requireSuccess(err)
			x.requireSuccess(vfs.WriteFileAtomic(disk, logPath, log[:len(log)-2], 0o600))
		})
		x.expectWarning("history_lost", false)
	})
}
