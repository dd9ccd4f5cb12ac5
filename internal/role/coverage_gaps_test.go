package role_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

// newRefusingFleet returns a fleet whose base knows that /sds/log/event was refused on the day of age 1.
func newRefusingFleet(t *testing.T) *recorderFleet {
	f := newCompleteFleet(t)
	f.writeOversizeFile("/sds/log/event")
	f.scanRepeatedly(4, "")
	f.Clock.Advance(24 * time.Hour)
	f.scanRepeatedly(1, "")
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.base, 1, api.DayIncomplete)
	return f
}

func (f *recorderFleet) failPaths(prefix string, err error) {
	f.station.InjectFaults(func(_ vfs.Op, path string) error {
		if strings.HasPrefix(path, prefix) {
			return err
		}
		return nil
	})
}

func TestRefusedFileInUnreadableSubdirectoryKeepsItsDayIncomplete(t *testing.T) {
	f := newRefusingFleet(t)
	f.failPaths("/sds/log", syscall.EIO)
	for ageDays := 2; ageDays <= 3; ageDays++ {
		f.Clock.Advance(24 * time.Hour)
		f.scanRepeatedly(1, "")
		f.messenger.Visit(f.station, f.base)
		f.expectDay(f.base, ageDays, api.DayIncomplete)
		f.expectDay(f.station, ageDays, api.DayIncomplete)
		f.station.Restart()
	}
}

func TestBaseKeepsTheGapsThatALaterReportDoesNotCover(t *testing.T) {
	f := newCompleteFleet(t)
	f.scanRepeatedly(1, "log/late")
	f.requireSuccess(f.station.Disk.Chtimes("/sds/log/late", f.Clock.Now().Add(-24*time.Hour)))
	f.scanRepeatedly(1, "")
	f.waitForDay(f.base, 1, api.DayIncomplete)
	f.failPaths("/sds/log", syscall.EIO)
	f.station.Restart()
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.base, 1, api.DayIncomplete)
}

func TestCoverageEndsAtTheStartOfTheLastScan(t *testing.T) {
	f := newCompleteFleet(t)
	f.requireSuccess(vfs.WriteFileAtomic(f.station.Disk, "/sds/unseen", []byte("data"), 0o600), f.station.Disk.Chtimes("/sds/unseen", f.Clock.Now()))
	f.Clock.Advance(24 * time.Hour)
	f.messenger.Visit(f.station, f.base)
	if day := f.getDay(f.base, 1); day.State == api.DayComplete {
		t.Errorf("day = %+v, expected another state", day)
	}
}

func TestRefusalOfALostStoreEndsWithTheDeliveryOfItsFile(t *testing.T) {
	f := newRefusingFleet(t)
	f.station.ReplaceStationStore()
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.base, 1, api.DayIncomplete)
	f.base.Restart()
	f.station.RestartWith(func(settings *config.Config) { settings.Quota = 1 << 30 })
	f.scanRepeatedly(4, "")
	roletest.WaitUntil(t, "the file is delivered", func() bool {
		f.truck.Visit(f.station, f.base)
		return len(f.base.QueryFiles(api.FileQuery{Pattern: "sds/log/event", State: fleet.FileDelivered})) > 0
	})
	f.waitForDay(f.base, 1, api.DayComplete)
}

func TestRefusalOfALostStoreOutlastsAnotherFileWithItsName(t *testing.T) {
	f := newRefusingFleet(t)
	f.station.ReplaceStationStore()
	f.requireSuccess(vfs.WriteFileAtomic(f.station.Disk, "/sds/log/event", make([]byte, 300_000), 0o600), f.station.Disk.Chtimes("/sds/log/event", f.Clock.Now()))
	f.station.RestartWith(func(settings *config.Config) { settings.Quota = 1 << 30 })
	f.scanRepeatedly(4, "")
	roletest.WaitUntil(t, "the other file is delivered", func() bool {
		f.truck.Visit(f.station, f.base)
		return len(f.base.QueryFiles(api.FileQuery{Pattern: "sds/log/event", State: fleet.FileDelivered})) > 0
	})
	f.Clock.Advance(24 * time.Hour)
	f.scanRepeatedly(1, "")
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.base, 2, api.DayIncomplete)
}
