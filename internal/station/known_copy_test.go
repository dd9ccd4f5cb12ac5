package station_test

import (
	"errors"
	"testing"

	"courier/internal/knownbug"
)

func TestAbandonedGrowingFileHasASecondCopy(t *testing.T) {
	knownbug.Expect(t, "A6", "the spool is empty")
	r := newRoute(t)
	r.base.SetDeliveryHook(func(map[string]string) error { return errors.New("the uplink is down") })
	r.growFile("day", 50_000)
	r.deliverAll()
	r.expectAtBase(growingDirectory+"day", r.readSource("day"))
	r.requireNoError(r.station.Disk.Remove(watchedDirectory + "day"))
	r.station.Restart()
	r.requireNoError(r.station.GetCore().Node.Flush())
	spools, err := r.station.Disk.ReadDir("/node/store/station/spool")
	r.requireNoError(err)
	if len(spools) == 0 {
		t.Error("the spool is empty, expected a copy of the unarchived increments")
	}
}
