package base_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/storage/vfs"
)

func TestReplicaFromABackupDoesNotVouchForADamagedOne(t *testing.T) {
	for name, damage := range map[string]func(log []byte) []byte{
		"intact":      nil,
		"zeroed":      func(log []byte) []byte { return make([]byte, len(log)) },
		"zeroed tail": func(log []byte) []byte { return append(log[:len(log)-60], make([]byte, 60)...) },
		"empty":       func([]byte) []byte { return nil },
	} {
		for restoredDirectory, survivingLog := range map[string]string{"store": "delivery-log/deliveries.log", "delivery-log": "store/base/index.log"} {
			t.Run(name+" "+survivingLog, func(t *testing.T) {
				runRestoreTest(t, func(x restoreFleet) {
					disk := x.base.Disk
					x.base.RestartWith(func(*config.Config) { x.copyTree(disk, "/node/"+restoredDirectory, "/backup") })
					x.station.Send("a", 100, api.SendOptions{})
					x.fast.Visit(x.station, x.base)
					x.base.RestartWith(func(*config.Config) {
						x.base.RemoveTree("/node/" + restoredDirectory)
						x.copyTree(disk, "/backup", "/node/"+restoredDirectory)
						if damage != nil {
							log, err := vfs.ReadFile(disk, "/node/"+survivingLog)
							x.requireSuccess(err, vfs.WriteFileAtomic(disk, "/node/"+survivingLog, damage(log), 0o600))
						}
					})
					x.expectWarning("history_lost", damage != nil)
				})
			})
		}
	}
}
