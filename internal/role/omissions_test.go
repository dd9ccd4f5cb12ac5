package role_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

// newCompleteFleet returns a fleet whose first day is complete at the base. Its clock is at noon of the second day.
func newCompleteFleet(t *testing.T) *recorderFleet {
	f := newRecorderFleet(t, config.Watch{})
	f.station.Send("photo", 1000, api.SendOptions{})
	f.scanRepeatedly(1, "")
	f.Clock.Advance(24 * time.Hour)
	f.truck.Visit(f.station, f.base, f.station)
	f.waitForDay(f.base, 1, api.DayComplete)
	return f
}

// getDay returns the day that began ageDays before the present one.
func (f *recorderFleet) getDay(observer *roletest.Node, ageDays int) api.Day {
	since := f.Clock.Now().Truncate(24*time.Hour).AddDate(0, 0, -ageDays)
	days, err := role.ListDays(f.t.Context(), observer.Service, api.FileQuery{})
	f.requireSuccess(err)
	for _, day := range days {
		if day.Date == api.FormatDate(since) {
			return day
		}
	}
	return api.Day{}
}

func (f *recorderFleet) expectDay(observer *roletest.Node, ageDays int, expected api.DayState) {
	f.t.Helper()
	if day := f.getDay(observer, ageDays); day.State != expected {
		f.t.Fatalf("day of age %d = %+v, expected %s", ageDays, day, expected)
	}
}

// waitForDay carries gossip, which a station publishes once a second.
func (f *recorderFleet) waitForDay(observer *roletest.Node, ageDays int, expected api.DayState) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); f.getDay(observer, ageDays).State != expected && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		f.messenger.Visit(f.station, f.base)
	}
	f.expectDay(observer, ageDays, expected)
}

// expectLastingGap checks that the present day stays incomplete at both ends, across restarts, and that the next is complete.
func (f *recorderFleet) expectLastingGap() {
	f.t.Helper()
	f.station.Restart()
	f.scanRepeatedly(1, "")
	f.Clock.Advance(48 * time.Hour)
	f.waitForDay(f.base, 1, api.DayComplete)
	f.base.Restart()
	for _, observer := range []*roletest.Node{f.base, f.station} {
		f.expectDay(observer, 2, api.DayIncomplete)
		f.expectDay(observer, 1, api.DayComplete)
	}
}

// writeOversizeFile makes the station too small for path, and appends to that.
func (f *recorderFleet) writeOversizeFile(path string) {
	if _, err := f.station.Disk.Stat(path); err != nil {
		f.station.RestartWith(func(settings *config.Config) { settings.Quota = 100_000 })
	}
	content, _ := vfs.ReadFile(f.station.Disk, path)
	added := make([]byte, 200_000)
	_, _ = rand.NewChaCha8([32]byte{byte(len(content) >> 16)}).Read(added) // It cannot fail.
	file, err := f.station.Disk.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	f.requireSuccess(err)
	_, err = file.WriteAt(added, int64(len(content)))
	f.requireSuccess(err, file.Close(), f.station.Disk.Chtimes(path, f.Clock.Now()))
}

func (f *recorderFleet) sendRefusedFile(sourcePath, path string) {
	_, err := f.station.AcceptFile(f.t.Context(), api.Source{SourcePath: api.Path(sourcePath), Path: api.Path(path)}, api.SendOptions{Priority: "normal"}, func(int64) {})
	if !errors.Is(err, api.ErrQuotaExceeded) {
		f.t.Fatalf("AcceptFile(%q) = %v, expected %v", path, err, api.ErrQuotaExceeded)
	}
}

func TestFutureReportCoversNoDayAfterARestart(t *testing.T) {
	f := newCompleteFleet(t)
	f.Clock.Advance(72 * time.Hour)
	f.messenger.Visit(f.station)
	f.station.GetCore().Node.WithState(func(state *node.State) {
		state.Ledger.Publish(&custody.Profile{Role: fleet.RoleStation, Time: fleet.ConvertTime(f.Clock.Now())})
	})
	f.messenger.Visit(f.station)
	f.Clock.Advance(-72 * time.Hour)
	f.messenger.Visit(f.base)
	f.base.Restart()
	f.Clock.Advance(96 * time.Hour)
	f.expectDay(f.base, 5, api.DayComplete)
	f.expectDay(f.base, 3, api.DayUnknown)
}

func TestSettlingFileOfClosedDayIsReported(t *testing.T) {
	f := newCompleteFleet(t)
	f.scanRepeatedly(1, "late")
	f.requireSuccess(f.station.Disk.Chtimes("/sds/late", f.Clock.Now().Add(-24*time.Hour)))
	f.scanRepeatedly(1, "")
	f.waitForDay(f.base, 1, api.DayIncomplete)
}

func TestUnreadableSubdirectoryEndsTheCoverage(t *testing.T) {
	f := newCompleteFleet(t)
	f.station.InjectFaults(func(_ vfs.Op, path string) error {
		if path == "/sds/log" {
			return syscall.EIO
		}
		return nil
	})
	f.scanRepeatedly(1, "")
	f.Clock.Advance(24 * time.Hour)
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.station, 1, api.DayUnknown)
	f.expectDay(f.base, 1, api.DayUnknown)
	f.expectDay(f.base, 2, api.DayComplete)
}

func TestDeletedRefusedFileKeepsItsDayIncomplete(t *testing.T) {
	f := newCompleteFleet(t)
	f.writeOversizeFile("/sds/event")
	f.scanRepeatedly(4, "")
	f.requireSuccess(f.station.Disk.Remove("/sds/event"))
	f.scanRepeatedly(1, "")
	f.expectLastingGap()
}

func TestOutdatedRefusalKeepsItsDayIncomplete(t *testing.T) {
	f := newCompleteFleet(t)
	f.writeOversizeFile("/event")
	f.sendRefusedFile("/event", "event")
	f.Clock.Advance(31 * 24 * time.Hour)
	f.waitForDay(f.base, 1, api.DayComplete)
	f.expectDay(f.base, 31, api.DayIncomplete)
	f.expectDay(f.station, 31, api.DayIncomplete)
}

func TestRefusedGrowingFileCountsOnEachDay(t *testing.T) {
	f := newCompleteFleet(t)
	for range 2 {
		f.writeOversizeFile("/sds/weather")
		f.scanRepeatedly(8, "")
		f.Clock.Advance(24 * time.Hour)
	}
	f.messenger.Visit(f.station, f.base)
	f.expectDay(f.station, 2, api.DayIncomplete)
	f.expectDay(f.base, 2, api.DayIncomplete)
}

func TestRefusalEndsWhenAWatcherAcceptsItsFile(t *testing.T) {
	f := newCompleteFleet(t)
	f.writeOversizeFile("/sds/event")
	f.sendRefusedFile("/sds/event", "sds/event")
	f.station.RestartWith(func(settings *config.Config) { settings.Quota = 1 << 30 })
	f.scanRepeatedly(4, "")
	roletest.WaitUntil(t, "the refusal has ended", func() bool { return len(f.station.QueryFiles(api.FileQuery{State: fleet.FileRefused})) == 0 })
}

func TestFileExpiredWithTheFleetKeyKeepsItsDayIncomplete(t *testing.T) {
	f := newCompleteFleet(t)
	f.station.Send("delivered", 1000, api.SendOptions{})
	f.truck.Visit(f.station, f.base)
	id, err := manifest.ParseFileID(f.station.Send("expired", 1000, api.SendOptions{}).ID)
	f.requireSuccess(err)
	f.Clock.Advance(24 * time.Hour)
	f.messenger.Visit(f.station, f.base)
	_, err = f.base.GetCore().Node.MergeRecords(custody.NewFact(fleet.Authority, &custody.Expiry{Files: custody.NewIDSet(id)}, f.GetFleetKey()))
	f.requireSuccess(err)
	f.expectDay(f.base, 1, api.DayIncomplete)
}

func TestLostStoreKeepsItsDaysFromBeingComplete(t *testing.T) {
	f := newCompleteFleet(t)
	f.station.Send("unreported", 1000, api.SendOptions{})
	f.station.ReplaceStationStore()
	f.scanRepeatedly(1, "")
	f.Clock.Advance(48 * time.Hour)
	f.waitForDay(f.base, 1, api.DayComplete)
	f.expectDay(f.base, 2, api.DayUnknown)
	f.expectDay(f.base, 3, api.DayComplete)
}

func TestExpiriesBeyondTheListKeepTheirDayIncomplete(t *testing.T) {
	f := newCompleteFleet(t)
	for _, count := range []int{1, catalogue.MaxExceptionsPerList} {
		var ids []string
		for index := range count {
			ids = append(ids, f.station.Send(strconv.Itoa(count+index), 10, api.SendOptions{}).ID)
		}
		_, err := f.station.ExpireFiles(t.Context(), ids)
		f.requireSuccess(err)
		f.Clock.Advance(48 * time.Hour)
	}
	f.waitForDay(f.base, 1, api.DayComplete)
	f.expectDay(f.base, 4, api.DayIncomplete)
	f.expectDay(f.base, 3, api.DayComplete)
}

func TestFileThatGrewUntilItsAcceptanceCountsOnEachDay(t *testing.T) {
	f := newCompleteFleet(t)
	f.writeOversizeFile("/sds/weather")
	f.scanRepeatedly(8, "")
	f.Clock.Advance(24 * time.Hour)
	f.writeOversizeFile("/sds/weather")
	f.scanRepeatedly(8, "")
	f.expectDay(f.station, 1, api.DayIncomplete)
	f.station.RestartWith(func(settings *config.Config) { settings.Quota = 1 << 30 })
	f.scanRepeatedly(8, "")
	f.expectDay(f.station, 1, api.DayIncomplete)
}

func TestStationCountsAnUnfinishedVersion(t *testing.T) {
	f := newCompleteFleet(t)
	f.scanRepeatedly(1, "day")
	writer, err := f.station.Disk.OpenFile("/sds/day", os.O_RDWR, 0o600)
	f.requireSuccess(err)
	defer writer.Close()
	f.scanRepeatedly(4, "")
	f.Clock.Advance(24 * time.Hour)
	roletest.WaitUntil(t, "the station has the ack", func() bool {
		f.truck.Visit(f.station, f.base)
		return f.station.GetFile("sds/day").State == fleet.FileDelivered
	})
	f.expectDay(f.station, 1, api.DayIncomplete)
}

func TestFileLostWhileItsHookFailsIsListed(t *testing.T) {
	f := newCompleteFleet(t)
	f.base.RestartWith(func(settings *config.Config) { settings.DeliveryHook = []string{"false"} })
	f.station.Send("lost", 1000, api.SendOptions{})
	f.Clock.Advance(24 * time.Hour)
	f.truck.Visit(f.station, f.base)
	f.waitForDay(f.base, 1, api.DayComplete)
	f.requireSuccess(f.base.Disk.Remove(string(f.base.GetFile("lost").Destination)))
	f.waitForDay(f.base, 1, api.DayIncomplete)
	roletest.WaitUntil(t, "the list says that the file is missing", func() bool { return strings.HasPrefix(f.base.GetFile("lost").Reason, "missing") })
}
