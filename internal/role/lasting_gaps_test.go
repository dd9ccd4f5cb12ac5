package role_test

import (
	"os"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

func TestRefusalOutlastsItsWatch(t *testing.T) {
	f := newRefusingFleet(t)
	f.station.RestartWith(func(settings *config.Config) { settings.Watches = nil })
	f.station.Restart()
	f.Clock.Advance(24 * time.Hour)
	f.waitForDay(f.base, 1, api.DayComplete)
	f.expectDay(f.base, 2, api.DayIncomplete)
	f.expectDay(f.station, 2, api.DayIncomplete)

	f.station.RestartWith(func(settings *config.Config) {
		settings.Quota, settings.Watches = 1<<30, []config.Watch{{Directory: "/sds", Prefix: "renamed"}}
	})
	f.scanRepeatedly(4, "")
	f.truck.Visit(f.station, f.base, f.station)
	f.expectDay(f.station, 2, api.DayComplete)

	f.scanRepeatedly(1, "log/event")
	f.scanRepeatedly(4, "")
	f.expectDay(f.station, 2, api.DayComplete)
	f.station.Restart()
	f.scanRepeatedly(1, "")
	f.expectDay(f.station, 2, api.DayComplete)
}

func TestRefusalOfARemovedWatchEndsWithTheDeliveryOfItsGrownFile(t *testing.T) {
	knownbug.Expect(t, "J2", "refused and then lost")
	f := newRefusingFleet(t)
	f.Clock.Advance(24 * time.Hour)
	f.station.RestartWith(func(settings *config.Config) {
		settings.Quota, settings.Watches = 1<<30, []config.Watch{{Directory: "/sds", Prefix: "renamed"}}
	})
	f.scanRepeatedly(1, "log/event")
	f.scanRepeatedly(4, "")
	f.truck.Visit(f.station, f.base, f.station)
	f.expectDay(f.station, 2, api.DayComplete)
}

// mergeProfileWithoutCoverage gives the base the report of a station of release 0.3.0.
func (f *recorderFleet) mergeProfileWithoutCoverage(id fleet.NodeID) {
	f.base.GetCore().Node.WithState(func(state *node.State) {
		released := custody.NewLedger(id, 1, nil)
		released.Publish(&custody.Profile{Role: fleet.RoleStation, Time: fleet.ConvertTime(f.Clock.Now())})
		for record := range released.Records() {
			state.Ledger.Merge(record)
		}
	})
}

func TestProfileWithoutCoverageCompletesNoDay(t *testing.T) {
	f := newCompleteFleet(t)
	f.mergeProfileWithoutCoverage(fleet.ComputeNodeID("south"))
	f.expectDay(f.base, 1, api.DayUnknown)
}

func TestRenamedFileCompletesItsUnfinishedVersion(t *testing.T) {
	for firstByte, expected := range []api.DayState{api.DayComplete, api.DayIncomplete} { // The unfinished version has only zeros.
		t.Run(string(expected), func(t *testing.T) {
			if expected == api.DayComplete {
				knownbug.Expect(t, "J6", "delivered only unfinished")
			}
			f := newCompleteFleet(t)
			f.scanRepeatedly(1, "active")
			writer, err := f.station.Disk.OpenFile("/sds/active", os.O_RDWR, 0o600)
			f.requireSuccess(err)
			f.scanRepeatedly(4, "")
			f.truck.Visit(f.station, f.base, f.station)
			_, err = writer.WriteAt([]byte{byte(firstByte)}, 0)
			f.requireSuccess(err, writer.Close(), f.station.Disk.Rename("/sds/active", "/sds/closed"))
			f.scanRepeatedly(1, "closed")
			f.scanRepeatedly(4, "")
			f.station.Restart()
			f.Clock.Advance(24 * time.Hour)
			f.scanRepeatedly(1, "")
			f.truck.Visit(f.station, f.base, f.station)
			f.expectDay(f.station, 1, expected)
			f.waitForDay(f.base, 1, expected)
		})
	}
}

func TestNewStoreSendsAnUrgentWatchedFileAsUrgent(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{Priority: "urgent"})
	f.scanRepeatedly(1, "event")
	f.station.ReplaceStationStore()
	f.scanRepeatedly(4, "")
	roletest.WaitUntil(t, "the file is delivered", func() bool {
		f.truck.Visit(f.station, f.base)
		return len(f.base.QueryFiles(api.FileQuery{State: fleet.FileDelivered})) > 0
	})
	if priority := f.base.GetFile("sds/event").Priority; priority != "urgent" {
		t.Errorf("priority = %q, expected urgent", priority)
	}
}
