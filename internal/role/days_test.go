package role_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

func advanceToTimeOfDay(clock *roletest.Clock, timeOfDay time.Duration) {
	const day = 24 * time.Hour
	clock.Advance(clock.Now().Add(-timeOfDay).Truncate(day).Add(day + timeOfDay).Sub(clock.Now()))
}

func TestListsAgreeInEveryOrderAndGrouping(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	advanceToTimeOfDay(nodes.Clock, 12*time.Hour)
	nodes.Clock.Advance(48 * time.Hour) // The modification times stay at the real time, like those of an old archive.
	home, station := nodes.StartNode("base", fleet.RoleBase, 1<<30), nodes.StartNode("station", fleet.RoleStation, 1<<30)
	truck := nodes.StartNode("truck", fleet.RoleRelay, 1<<30)
	sendOnNextDay := func(path string) api.File {
		nodes.Clock.Advance(24 * time.Hour)
		return station.Send(path, 1000, api.SendOptions{})
	}
	first := sendOnNextDay("first")
	truck.Visit(station, home, station) // A history is in the order of delivery, which is arbitrary within one contact.
	second := sendOnNextDay("second")
	truck.Visit(station, home, station)
	station.MarkRelay(truck, custody.RelayRetired)
	expired, pending := sendOnNextDay("expired"), sendOnNextDay("pending")
	if _, err := station.ExpireFiles(t.Context(), []string{expired.ID}); err != nil {
		t.Fatal(err)
	}
	truck.Visit(station, home)
	expectedDays := []api.Day{
		{Date: first.AcceptedAt.Format(time.DateOnly), State: api.DayComplete, DeliveredFiles: 1, DeliveredBytes: 1000},
		{Date: second.AcceptedAt.Format(time.DateOnly), State: api.DayComplete, DeliveredFiles: 1, DeliveredBytes: 1000},
		{Date: expired.AcceptedAt.Format(time.DateOnly), State: api.DayIncomplete, ProblemFiles: 1},
		{Date: pending.AcceptedAt.Format(time.DateOnly), State: api.DayIncomplete, PendingFiles: 1, PendingBytes: 1000},
	}
	for name, observer := range map[string]*roletest.Node{"station": station, "base": home} {
		for _, query := range []api.FileQuery{{}, {Station: "station"}, {Pattern: "*"}} {
			days, err := role.ListDays(t.Context(), observer.Service, query)
			for index := range days {
				days[index].Reason = ""
			}
			if err != nil || !slices.Equal(days, expectedDays) {
				t.Errorf("%s: ListDays(%+v) = %+v, %v, expected %+v", name, query, days, err, expectedDays)
			}
		}
		for expected, query := range map[string]api.FileQuery{
			"first second expired pending": {},
			"pending expired second first": {IsNewestFirst: true},
			"expired":                      {ReasonCode: api.ReasonExpired},
			"pending":                      {ReasonCode: api.ReasonAtStation},
		} {
			var paths []string
			for _, file := range observer.QueryFiles(query) {
				paths = append(paths, string(file.Path))
			}
			if actual := strings.Join(paths, " "); actual != expected {
				t.Errorf("%s: ListFiles(%+v) = %q, expected %q", name, query, actual, expected)
			}
		}
	}
}

// recorderFleet has a station that watches the directory of a recorder. Its clock starts at noon.
type recorderFleet struct {
	*roletest.Fleet
	t                    *testing.T
	base, station, truck *roletest.Node
	// messenger carries gossip and no piece.
	messenger *roletest.Node
}

func newRecorderFleet(t *testing.T, watch config.Watch) *recorderFleet {
	t.Parallel()
	f := &recorderFleet{Fleet: roletest.NewFleet(t), t: t}
	advanceToTimeOfDay(f.Clock, 12*time.Hour)
	f.base, f.station = f.StartNode("base", fleet.RoleBase, 1<<30), f.StartNode("north", fleet.RoleStation, 1<<30)
	f.truck, f.messenger = f.StartNode("truck", fleet.RoleRelay, 1<<30), f.StartNode("messenger", fleet.RoleRelay, 1<<30)
	f.requireSuccess(f.station.Disk.Mkdir("/sds", 0o700))
	f.requireSuccess(f.station.Disk.Mkdir("/sds/log", 0o700)) // An empty directory looks like an unmounted disk.
	watch.Directory = "/sds"
	f.station.RestartWith(func(settings *config.Config) { settings.Watches = []config.Watch{watch} })
	f.station.MarkRelay(f.messenger, custody.RelayRetired)
	return f
}

func (f *recorderFleet) requireSuccess(errs ...error) {
	f.t.Helper()
	if err := errors.Join(errs...); err != nil {
		f.t.Fatal(err)
	}
}

// scanRepeatedly scans count times, 40 s apart. Before each scan it appends to the file name, unless that is empty.
func (f *recorderFleet) scanRepeatedly(count int, name string) {
	for range count {
		if name != "" {
			file, err := f.station.Disk.OpenFile("/sds/"+name, os.O_RDWR|os.O_CREATE, 0o600)
			info, statErr := f.station.Disk.Stat("/sds/" + name)
			f.requireSuccess(err, statErr)
			_, err = file.WriteAt(make([]byte, 100_000), info.Size())
			f.requireSuccess(err, file.Close(), f.station.Disk.Chtimes("/sds/"+name, f.Clock.Now()))
		}
		_, err := f.station.Service.(*station.Service).ScanWatches(f.t.Context(), api.Empty{})
		f.requireSuccess(err)
		f.Clock.Advance(40 * time.Second)
	}
}

// expectDays checks the pending files, the state and the reason of each day that observer lists.
func (f *recorderFleet) expectDays(observer *roletest.Node, query api.FileQuery, expected ...string) {
	f.t.Helper()
	days, err := role.ListDays(f.t.Context(), observer.Service, query)
	f.requireSuccess(err)
	var actual []string
	for _, day := range days {
		actual = append(actual, fmt.Sprintf("%d pending, %s: %s", day.PendingFiles, day.State, day.Reason))
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("ListDays(%+v) =\n%s\nexpected\n%s", query, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
	f.expectGridToAgree()
}

// expectGridToAgree compares the base's grid with its list of days for each station.
func (f *recorderFleet) expectGridToAgree() {
	f.t.Helper()
	grid, err := role.ReadDayGrid(f.t.Context(), f.base.Service)
	f.requireSuccess(err)
	for name, states := range grid.States {
		days, err := role.ListDays(f.t.Context(), f.base.Service, api.FileQuery{Station: name})
		f.requireSuccess(err)
		var expected []api.DayState
		for _, day := range slices.Backward(days) {
			if slices.Contains(grid.Dates, day.Date) {
				expected = append(expected, day.State)
			}
		}
		if len(states) == len(expected)+1 { // The list omits a first day that has only data of a lost file.
			expected = append(expected, api.DayIncomplete)
		}
		if !slices.Equal(states, expected) {
			f.t.Errorf("the grid of %s is %v, expected %v from %+v", name, states, expected, days)
		}
	}
}

const (
	completeDay = "0 pending, complete: every file is delivered"
	openDay     = "0 pending, unknown: files of this day can still be written"
)

func TestDayFileThatClosesAtMidnightKeepsItsDayIncomplete(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{})
	f.station.Send("photo", 1000, api.SendOptions{})
	f.truck.Visit(f.station, f.base, f.station)
	advanceToTimeOfDay(f.Clock, 5*time.Second)
	midnight := f.Clock.Now().Add(-5 * time.Second)
	f.scanRepeatedly(1, "HHZ.001")
	f.scanRepeatedly(3, "")
	f.Clock.Advance(6 * time.Hour)
	f.messenger.Visit(f.station, f.base)

	const reason = "incomplete: 1 file not delivered yet: sds/HHZ.001"
	for _, observer := range []*roletest.Node{f.base, f.station} {
		f.expectDays(observer, api.FileQuery{}, "1 pending, "+reason, "1 pending, "+reason)
		f.expectDays(observer, api.FileQuery{Until: midnight}, "1 pending, "+reason)
		f.expectDays(observer, api.FileQuery{Until: midnight, State: fleet.FileDelivered}, "0 pending, "+reason)
		f.expectDays(observer, api.FileQuery{Pattern: "photo"}, completeDay, openDay)
	}
	f.truck.Visit(f.station, f.base)
	f.expectDays(f.base, api.FileQuery{}, completeDay, openDay)
}

func TestDayWithOnlyAnUnfinishedFileIsIncomplete(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{MaxDelay: &config.Duration{Duration: 2 * time.Minute}})
	f.scanRepeatedly(5, "HHZ.001")
	roletest.WaitUntil(t, "the base knows that the file is changing", func() bool {
		f.truck.Visit(f.station, f.base)
		return len(f.base.QueryFiles(api.FileQuery{State: fleet.FileChanging})) == 1
	})
	f.expectDays(f.base, api.FileQuery{}, "1 pending, incomplete: 1 file still being written: sds/HHZ.001")

	f.station.RemoveTree("/sds/HHZ.001")
	f.scanRepeatedly(3, "")
	f.Clock.Advance(24 * time.Hour)
	roletest.WaitUntil(t, "the base knows that the file is gone", func() bool {
		f.truck.Visit(f.station, f.base)
		return len(f.base.QueryFiles(api.FileQuery{OmitsHistory: true})) == 0
	})
	for range 2 {
		f.expectDays(f.base, api.FileQuery{}, "0 pending, incomplete: 1 file delivered only unfinished: sds/HHZ.001", openDay)
		f.base.Restart()
	}
}

func TestDayIsIncompleteIfTheBaseLosesAnUnarchivedFile(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{})
	f.base.RestartWith(func(settings *config.Config) { settings.DeliveryHook = []string{"false"} })
	f.station.Send("photo", 1000, api.SendOptions{})
	f.Clock.Advance(24 * time.Hour)
	f.truck.Visit(f.station, f.base)
	f.expectDays(f.base, api.FileQuery{}, completeDay, openDay)
	f.base.RestartWith(func(*config.Config) { f.base.RemoveTree("/node/delivered/north") })
	f.expectDays(f.base, api.FileQuery{}, "0 pending, incomplete: 1 file missing at the base: photo", openDay)
}

func TestDaysOfASilentStationAreUnknown(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{})
	south := f.StartNode("south", fleet.RoleStation, 1<<30)
	for range 2 {
		south.Send(f.Clock.Now().Format(time.DateOnly), 1000, api.SendOptions{})
		f.truck.Visit(south, f.base)
		f.Clock.Advance(24 * time.Hour)
	}
	f.Clock.Advance(24 * time.Hour)
	f.scanRepeatedly(1, "HHZ.001")
	f.scanRepeatedly(3, "")
	f.truck.Visit(f.station, f.base)
	const silentDay = "0 pending, unknown: the last report of south is from 2 days ago"
	f.expectDays(f.base, api.FileQuery{}, completeDay, silentDay, silentDay, openDay)
	f.expectDays(f.base, api.FileQuery{Station: "north"}, openDay)
}

func TestDayIsUnknownIfAReportOvertakesTheCatalogue(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{})
	f.scanRepeatedly(1, "HHZ.001")
	f.scanRepeatedly(3, "")
	f.Clock.Advance(24 * time.Hour)
	f.messenger.Visit(f.station)
	var records []*custody.Record
	f.station.GetCore().Node.WithState(func(state *node.State) {
		records = slices.DeleteFunc(slices.Collect(state.Ledger.Records()), func(record *custody.Record) bool { return record.Body.Kind() == custody.KindCatalogue })
	})
	_, err := f.base.GetCore().Node.MergeRecords(records...)
	f.requireSuccess(err)
	f.expectDays(f.base, api.FileQuery{}, "0 pending, unknown: the catalogue still lacks 1 pending file of north", openDay)
}

func TestGrowingFileHasOneRowWithItsReadableBytes(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{})
	const location = "/node/growing/north/sds/HHZ.001"
	for _, sizeBytes := range []int64{400_000, 800_000} { // The station's report of the size is refreshed less often.
		f.scanRepeatedly(4, "HHZ.001")
		roletest.WaitUntil(t, "the base has all bytes so far", func() bool {
			disconnect := f.truck.Connect(f.station)
			_, err := f.station.Service.(*station.Service).ScanWatches(t.Context(), api.Empty{})
			f.requireSuccess(err)
			disconnect()
			if status := f.truck.Monitor.GetStatus(); status.PendingFiles != 0 || len(status.Waiting) != 0 {
				t.Fatalf("the relay counts increments as %d pending files, waiting for %+v", status.PendingFiles, status.Waiting)
			}
			f.truck.Visit(f.base)
			info, err := f.base.Disk.Stat(location)
			return err == nil && info.Size() == sizeBytes
		})
		file := f.base.GetFile(location)
		expected := api.Readable{SizeBytes: sizeBytes, Location: location, AsOf: f.Clock.Now().UTC()}
		if file.State != fleet.FileChanging || file.SizeBytes != sizeBytes || file.Readable == nil || *file.Readable != expected {
			t.Errorf("the file is %s with %d bytes and %+v readable, expected %+v", file.State, file.SizeBytes, file.Readable, expected)
		}
	}

	f.Clock.Advance(2 * time.Hour)
	f.scanRepeatedly(2, "")
	f.messenger.Visit(f.station, f.base)
	if file := f.base.GetFile("HHZ.001"); file.State != fleet.FileAccepted || file.Readable == nil {
		t.Errorf("the closed file is %s with %+v readable, expected an accepted file with readable bytes", file.State, file.Readable)
	}
	f.truck.Visit(f.station, f.base)
	if file := f.base.GetFile("HHZ.001"); file.State != fleet.FileDelivered || file.Readable != nil {
		t.Errorf("the file is %s with %+v readable, expected only a delivery", file.State, file.Readable)
	}
}
