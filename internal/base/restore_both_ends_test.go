package base_test

import (
	"errors"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/scheduler/bundling"
	"courier/internal/storage/vfs"
)

func failUpload(map[string]string) error { return errors.New("the uplink is down") }

func TestDuplicateOfAnUnarchivedFileIsImportedAsADuplicate(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.base.SetDeliveryHook(failUpload)
		x.sendText("event", "1")
		x.slow.Visit(x.station, x.base)
		restore := x.backUpNode(x.base)
		x.station.ReplaceStationStore()
		id := x.sendText("event", "1")
		x.slow.Visit(x.station, x.base, x.station)
		x.expectDuplicate(id)
		restore("delivered")
		x.answerRequests()
		x.expectDuplicate(id)
	})
}

func TestOnlyAnUnchangedWatchedFileNeedsNoOperatorAfterBothRestores(t *testing.T) {
	for name, test := range map[string]struct{ isDelivered, isRemoved bool }{
		"pending hook": {isDelivered: true}, "pending file": {}, "pending hook of a removed file": {true, true}, "removed file": {isRemoved: true},
	} {
		t.Run(name, func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				x.requireSuccess(x.station.Disk.Mkdir("/watched", 0o700), vfs.WriteFileAtomic(x.station.Disk, "/watched/event", []byte("1"), 0o600))
				x.station.RestartWith(func(settings *config.Config) { settings.Watches = []config.Watch{{Directory: "/watched", Prefix: "."}} })
				x.scanWatches()
				x.base.SetDeliveryHook(failUpload)
				if test.isDelivered {
					x.slow.Visit(x.station, x.base, x.station)
				}
				restoreBase, restoreStation := x.backUpNode(x.base), x.backUpNode(x.station)
				if test.isDelivered { // Its ack has no row.
					x.sendText("forgotten", "2")
					x.slow.Visit(x.station, x.base)
				}
				if test.isRemoved {
					x.requireSuccess(x.station.Disk.Remove("/watched/event"))
				}
				restoreBase("delivered")
				restoreStation()
				for range 2 {
					x.slow.Visit(x.base, x.station, x.base)
					x.scanWatches()
					x.answerRequests()
					x.confirmBase(api.Confirmation{})
				}
				x.expectWarning("version_unconfirmed", test.isRemoved)
				x.base.Restart()
				x.answerRequests()
				x.expectWarning("version_unconfirmed", test.isRemoved)
				if !test.isRemoved {
					x.expectOutput("event", "1")
				}
			})
		})
	}
}

func TestMemberOfARunWithoutAContactNeedsNoOperatorAtARestoredBase(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.backUpNode(x.base)()
		x.answerRequests()
		policy := bundling.NewPolicy()
		policy.MaxSingleCount = 0
		x.station.SetBundlingPolicy(policy)
		x.station.Restart()
		x.sendText("event", "1")
		x.station.Restart()
		x.answerRequests()
		x.expectOutput("event", "1")
	})
}

// The lost store has cleared the file, and its export has not left it.
func TestClearedWatchedFileNeedsNoOperatorAfterBothRestores(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.requireSuccess(x.station.Disk.Mkdir("/watched", 0o700), vfs.WriteFileAtomic(x.station.Disk, "/watched/event", []byte("1"), 0o600))
		x.station.RestartWith(func(settings *config.Config) { settings.Watches = []config.Watch{{Directory: "/watched", Prefix: "."}} })
		x.scanWatches()
		time.Sleep(time.Minute) // The idle station saves its unoffered files.
		x.station.Restart()
		x.backUpNode(x.base)()
		x.carryRequests()
		x.backUpNode(x.station)()
		for range 2 {
			x.scanWatches()
			x.answerRequests()
		}
		x.expectWarning("version_unconfirmed", false)
		x.expectOutput("event", "1")
	})
}
