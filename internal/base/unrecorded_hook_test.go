package base_test

import (
	"fmt"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/storage/vfs"
)

func TestRestoredBaseRunsTheHookForAnUnrecordedDelivery(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("isMoved=", isMoved), func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				const path = restoreOutputDirectory + "forgotten"
				uplink := x.startUplink(false)
				restore := x.backUpNode(x.base)
				uplink.setOutage(true)
				x.sendText("forgotten", "1")
				x.sendText("taken", "2")
				x.slow.Visit(x.station, x.base, x.station)
				original, err := x.base.Disk.Stat(path)
				x.requireSuccess(err, x.base.Disk.Remove(restoreOutputDirectory+"taken"))
				restore("delivered")
				uplink.setOutage(false)
				for range 6 {
					x.slow.Visit(x.base, x.station)
					time.Sleep(2 * time.Minute)
					if isMoved && len(x.station.QueryFiles(api.FileQuery{Pattern: "forgotten"})) > 1 { // The resend is on its way.
						x.requireSuccess(vfs.RemoveIfExists(x.base.Disk, path))
						x.base.Restart()
					}
				}
				if content := uplink.getContent("forgotten"); content != "1" {
					t.Errorf("the uplink has %q, expected the forgotten delivery", content)
				}
				if count := x.base.GetCore().Node.ListUnarchived().Len(); count != 1 {
					t.Errorf("%d files are unarchived, expected only the one that was taken before the restore", count)
				}
				if info, err := x.base.Disk.Stat(path); (err != nil) != isMoved || err == nil && !vfs.IsSameFile(info, original) {
					t.Errorf("the file was delivered again, or removed (error %v)", err)
				}
				x.expectOutput("taken", "")
			})
		})
	}
}
