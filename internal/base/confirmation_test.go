package base_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/node"
	"courier/internal/storage/vfs"
)

// A testUplink keeps what the delivery hook gets, by COURIER_PATH.
type testUplink struct {
	mutex    sync.Mutex
	isDown   bool
	contents map[string]string
}

func (x restoreFleet) startUplink(movesFiles bool) *testUplink {
	uplink := &testUplink{contents: map[string]string{}}
	x.base.SetDeliveryHook(func(variables map[string]string) error {
		uplink.mutex.Lock()
		defer uplink.mutex.Unlock()
		if uplink.isDown {
			return errors.New("exit status 1")
		} else if variables["COURIER_IS_MISSING"] == "true" {
			return nil
		}
		content, err := vfs.ReadFile(x.base.Disk, variables["COURIER_DESTINATION"])
		uplink.contents[variables["COURIER_PATH"]] = string(content)
		if err == nil && movesFiles {
			err = x.base.Disk.Remove(variables["COURIER_DESTINATION"])
		}
		return err
	})
	return uplink
}

func (u *testUplink) setOutage(isDown bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isDown = isDown
}

func (u *testUplink) getContent(path string) string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.contents[path]
}

func TestEmptiedStationConfirmsAVersionUnderAForgottenID(t *testing.T) {
	for _, movesFiles := range []bool{false, true} {
		t.Run(fmt.Sprint("movesFiles=", movesFiles), func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				uplink := x.startUplink(movesFiles)
				x.sendText("reverted", "A")
				x.slow.Visit(x.station, x.base)
				x.sendText("reverted", "B")
				x.slow.Visit(x.station, x.base)
				uplink.setOutage(true)
				x.sendText("reverted", "A")
				x.sendText("changed", "old")
				x.slow.Visit(x.station, x.base, x.station)
				restore := x.backUpNode(x.base)
				x.station.ReplaceStationStore()
				x.slow.Visit(x.station)
				x.sendText("reverted", "A")
				x.sendText("changed", "new")
				x.sendText("other", "1")
				x.slow.Visit(x.station, x.base, x.station)
				restore()
				uplink.setOutage(false)
				for range 6 {
					x.slow.Visit(x.base, x.station)
					time.Sleep(2 * time.Minute)
				}
				if content := uplink.getContent("reverted"); content != "A" {
					t.Errorf("the uplink ends with %q, expected the newest version A", content)
				}
				if content := uplink.getContent("changed") + uplink.getContent("other"); content != "" {
					t.Errorf("the uplink got %q as current, expected neither an outdated version nor a repeated delivery", content)
				}
				x.confirmBase(api.Confirmation{AcceptsVersions: true})
				x.slow.Visit(x.base)
				time.Sleep(2 * time.Minute)
				x.slow.Visit(x.base)
				var queries []custody.ResendQuery
				x.base.GetCore().Node.WithState(func(state *node.State) { queries = state.Ledger.ListResendQueries(x.station.GetCore().Identity.ID) })
				if len(queries) > 0 {
					t.Errorf("%d queries stay open without an unconfirmed file", len(queries))
				}
			})
		})
	}
}
