package base_test

import (
	"testing"
	"time"
)

func TestRestoredBaseRunsTheHookForAnUnrecordedDelivery(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		uplink := x.startUplink(false)
		restore := x.backUpNode(x.base)
		uplink.setOutage(true)
		x.sendText("forgotten", "1")
		x.slow.Visit(x.station, x.base, x.station)
		restore("delivered")
		uplink.setOutage(false)
		for range 6 {
			x.slow.Visit(x.base, x.station)
			time.Sleep(2 * time.Minute)
		}
		if content := uplink.getContent("forgotten"); content != "1" {
			t.Errorf("the uplink has %q, expected the forgotten delivery", content)
		}
	})
}
