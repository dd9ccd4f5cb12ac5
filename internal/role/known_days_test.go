package role_test

import (
	"os"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/role/roletest"
)

func TestClockThatIsSlightlyAheadClosesNoDay(t *testing.T) {
	knownbug.Expect(t, "J3", "State:complete")
	f := newCompleteFleet(t)
	f.Clock.Advance(14 * time.Hour)
	f.scanRepeatedly(1, "")
	f.messenger.Visit(f.station)
	f.Clock.Advance(-14 * time.Hour)
	f.station.Send("evening", 1000, api.SendOptions{})
	f.Clock.Advance(24 * time.Hour)
	f.messenger.Visit(f.base)
	f.expectDay(f.base, 1, api.DayUnknown)
}

func TestRefusalOutlastsAnUndetectedRestore(t *testing.T) {
	knownbug.Expect(t, "J2", "State:complete")
	f := newRefusingFleet(t)
	f.requireSuccess(f.station.Disk.Remove("/sds/log/event"))
	f.scanRepeatedly(2, "")                      // The first scan skips the file if a retry of its acceptance is running.
	f.station.RestartWith(func(*config.Config) { // A disk image from before the refusal lacks its date.
		f.requireSuccess(f.station.Disk.Remove("/node/store/station/missing-days"))
	})
	f.Clock.Advance(24 * time.Hour)
	f.waitForDay(f.base, 1, api.DayComplete)
	f.expectDay(f.base, 2, api.DayIncomplete)
}

func TestRefusalOfALostStoreEndsWithTheDeliveryOfItsGrownFile(t *testing.T) {
	knownbug.Expect(t, "J2", "1 file of north not accepted")
	f := newRefusingFleet(t)
	f.station.ReplaceStationStore()
	f.Clock.Advance(time.Minute)
	f.writeOversizeFile("/sds/log/event")
	f.station.RestartWith(func(settings *config.Config) { settings.Quota = 1 << 30 })
	f.scanRepeatedly(4, "")
	roletest.WaitUntil(t, "the file is delivered", func() bool {
		f.truck.Visit(f.station, f.base)
		return len(f.base.QueryFiles(api.FileQuery{Pattern: "sds/log/event", State: fleet.FileDelivered})) > 0
	})
	f.Clock.Advance(24 * time.Hour)
	f.scanRepeatedly(1, "")
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.base, 2, api.DayComplete)
}

func TestFileThatGrewDuringADowntimeCountsOnEachDayWithoutBirthTimes(t *testing.T) {
	f := newCompleteFleet(t)
	f.station.RestartWith(func(*config.Config) {
		for _, content := range []string{"a", "ab", "abc"} {
			f.Clock.Advance(24 * time.Hour)
			file, err := f.station.Disk.OpenFile("/sds/week", os.O_RDWR|os.O_CREATE, 0o600)
			f.requireSuccess(err)
			_, err = file.WriteAt([]byte(content), 0)
			f.requireSuccess(err, file.Close(), f.station.Disk.Chtimes("/sds/week", f.Clock.Now()))
		}
	})
	f.scanRepeatedly(1, "")
	f.expectDay(f.station, 2, api.DayIncomplete)
}

func TestRenameDuringADowntimeCompletesAnUnfinishedVersion(t *testing.T) {
	knownbug.Expect(t, "J6", "delivered only unfinished")
	f := newCompleteFleet(t)
	f.scanRepeatedly(1, "active")
	writer, err := f.station.Disk.OpenFile("/sds/active", os.O_RDWR, 0o600)
	f.requireSuccess(err)
	f.scanRepeatedly(4, "")
	f.station.RestartWith(func(*config.Config) {
		f.requireSuccess(writer.Close(), f.station.Disk.Rename("/sds/active", "/sds/closed"))
	})
	f.scanRepeatedly(4, "")
	f.Clock.Advance(24 * time.Hour)
	f.scanRepeatedly(1, "")
	f.truck.Visit(f.station, f.base, f.station)
	f.expectDay(f.station, 1, api.DayComplete)
}
