package test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// route is a running station, relay and base, and the directory of the station's instruments.
type route struct {
	t                    *testing.T
	fleet                *clitest.Fleet
	station, relay, base *clitest.Node
	dataDirectory        string
}

// startRoute makes the station watch the data directory with watch, unless that is nil.
func startRoute(t *testing.T, watch *config.Watch, stationFlags ...string) *route {
	t.Parallel()
	r := &route{t: t, fleet: clitest.NewFleet(t), dataDirectory: filepath.Join(t.TempDir(), "data")}
	r.base, r.relay = r.fleet.Base.Start(), r.fleet.AddNode("truck", "relay").Start()
	r.station = r.fleet.AddNode("ridge", "station", stationFlags...).Configure(func(settings *config.Config) {
		if watch != nil {
			watch.Directory, watch.SettleTime = r.dataDirectory, &config.Duration{Duration: 100 * time.Millisecond}
			settings.Watches = []config.Watch{*watch}
		}
	}).Start()
	return r
}

func (r *route) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// writeFile replaces a file atomically, so that no scan sees a part of it. A longer file of the
// same name starts with the content of a shorter one.
func (r *route) writeFile(name string, sizeBytes int64) string {
	path := filepath.Join(r.dataDirectory, name)
	r.requireNoError(os.Rename(clitest.WriteRandomFile(r.t, path+".part", sizeBytes), path))
	return path
}

func (r *route) runRoundTrip() {
	r.relay.Visit(r.station)
	r.relay.Visit(r.base)
	r.relay.Visit(r.station)
}

func (r *route) waitForState(state fleet.FileState, expectedCount int) []api.File {
	r.t.Helper()
	var files []api.File
	clitest.WaitUntil(r.t, "the station lists the "+string(state)+" files", func() bool {
		files = r.station.ListFiles("--state", string(state))
		return len(files) == expectedCount
	})
	return files
}

// requireStateAtBase lets a relay without room for pieces carry gossip until the base lists path in state.
func (r *route) requireStateAtBase(path string, state fleet.FileState) {
	r.t.Helper()
	messenger := r.fleet.AddNode("bike-"+string(state), "relay", "--quota", "1kB").Start()
	clitest.WaitUntil(r.t, "the base lists "+path+" as "+string(state), func() bool {
		messenger.Visit(r.station)
		messenger.Visit(r.base)
		return len(r.base.ListFiles("--state", string(state), path)) == 1
	})
	messenger.Stop()
}

func (r *route) hasWarning(code string) bool {
	return slices.ContainsFunc(r.station.GetStatus().Warnings, func(warning api.Warning) bool { return warning.Code == code })
}

func TestWatchedDayFileEndsWithItsFinalBytes(t *testing.T) {
	const dayFile = "2008/MN.VLC..LHN.D.2008.304"
	r := startRoute(t, &config.Watch{Rules: []config.WatchRule{{Pattern: "events", Priority: "urgent"}}})
	clitest.WaitUntil(t, "status reports the missing directory", func() bool { return r.hasWarning("watch_unreadable") })
	r.writeFile(dayFile, 1000)
	r.writeFile("events/12:00 été.mseed", 0)
	upload := r.writeFile("IMG_0001.JPG.filepart", 10)
	r.waitForState(fleet.FileAccepted, 2)
	r.waitForState(fleet.FileIgnored, 1)
	if files := r.station.ListFiles("events"); files[0].Priority != "urgent" {
		t.Errorf("files in events = %+v, expected priority urgent", files)
	}

	r.writeFile(dayFile, 2000)
	r.waitForState(fleet.FileAccepted, 3)
	r.runRoundTrip()
	r.station.Kill()
	r.writeFile(dayFile, 3000)
	r.station.Start()
	r.waitForState(fleet.FileDelivered, 3)
	r.waitForState(fleet.FileAccepted, 1)
	r.runRoundTrip()
	r.waitForState(fleet.FileDelivered, 4)
	r.requireNoError(os.Remove(upload))
	clitest.CompareTrees(t, r.base.GetDeliveredPath("ridge", "data"), r.dataDirectory)
}

func TestRefusedWatchedFileIsRetriedAndRemovedAfterDelivery(t *testing.T) {
	r := startRoute(t, &config.Watch{RemoveWhen: config.RemoveWhenDelivered}, "--quota", "1MB")
	first := r.writeFile("first", 600_000)
	r.waitForState(fleet.FileAccepted, 1)
	second := r.writeFile("second", 600_000)
	r.waitForState(fleet.FileRefused, 1)
	status := r.station.GetStatus()
	if status.RefusedFiles != 1 || status.OldestRefusedAt.IsZero() || status.DaysUntilFull == nil || int(*status.DaysUntilFull*100) != 63 {
		t.Errorf("backlog = %+v, expected 1 refused file, and 380 kB free at 600 kB a day", status.Backlog)
	}
	r.requireStateAtBase("data/second", fleet.FileRefused)
	_, err := os.Stat(first)
	r.requireNoError(err)

	r.runRoundTrip()
	r.waitForState(fleet.FileRefused, 0)
	r.relay.Visit(r.station)
	r.relay.Visit(r.base)
	clitest.CompareTrees(t, r.base.GetDeliveredPath("ridge", "data/second"), second)
	clitest.WaitUntil(t, "the acked source is removed", func() bool {
		_, err := os.Stat(first)
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestBaseExpeditesAFileThatItKnowsFromTheCatalogue(t *testing.T) {
	r := startRoute(t, nil)
	var ids []string
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		ids = append(ids, r.station.Send(r.writeFile(name, 1_000_000))[0].ID)
	}
	r.station.MustRun("expire", ids[0])
	r.requireStateAtBase("a", fleet.FileExpired)
	if files := r.base.ListFiles("d"); len(files) != 1 || files[0].ID != ids[3] || files[0].SizeBytes != 1_000_000 || files[0].DistinctPieces != 0 {
		t.Fatalf("the base lists %+v, expected file %s of 1 MB without pieces", files, ids[3])
	}
	r.base.MustRun("request", "expedite", "d")

	drone := r.fleet.AddNode("drone", "relay", "--quota", "1.5MB").Start()
	drone.Visit(r.base)
	drone.Visit(r.station)
	drone.Visit(r.base)
	clitest.CompareTrees(t, r.base.GetDeliveredPath("ridge", "d"), filepath.Join(r.dataDirectory, "d"))
}

func TestBaseRequestsFilesAgain(t *testing.T) {
	r := startRoute(t, nil)
	kept, changed := r.writeFile("kept", 5000), r.writeFile("changed", 5000)
	r.station.Send(r.dataDirectory)
	r.runRoundTrip()
	r.requireNoError(os.RemoveAll(r.base.GetDeliveredPath("ridge", "data")))
	r.writeFile("changed", 6000)

	if result := r.base.Run("request", "resend", "no-such-file"); result.ExitCode != 1 {
		t.Errorf("request without a match = %+v, expected exit code 1", result)
	}
	r.base.MustRun("request", "resend", "data")
	r.base.Kill()
	r.relay.Visit(r.base.Start())
	clitest.WaitUntil(t, "only the request for the changed file is open, with its reason", func() bool {
		r.runRoundTrip()
		open := clitest.DecodeLines[api.RequestedFile](t, r.base.MustRun("request", "list", "--json"))
		return len(open) == 1 && strings.Contains(open[0].Reason, changed)
	})
	clitest.CompareTrees(t, r.base.GetDeliveredPath("ridge", "data/kept"), kept)

	r.base.MustRun("request", "cancel", "*")
	if open, files := r.base.MustRun("request", "list"), r.station.ListFiles(); open != "" || len(files) != 3 {
		t.Errorf("open requests %q, station files %+v, expected none and 3", open, files)
	}
}

// emptyStation empties the station's store while a drone has the catalogue and too few pieces of a
// file. The station then starts startCount times, and each restart raises its generation.
func emptyStation(t *testing.T, startCount int) (r *route, drone *clitest.Node, id string) {
	r = startRoute(t, nil)
	id = r.station.Send(r.writeFile("survey.segy", 3_000_000))[0].ID
	drone = r.fleet.AddNode("drone", "relay").Start()
	runCutContact(t, r.station, drone, 1_000_000)
	if drone.GetStatus().PieceCount == 0 {
		t.Fatal("the relay took no piece, expected a part of the file")
	}
	r.station.Kill()
	r.requireNoError(os.RemoveAll(filepath.Join(r.station.Directory, daemon.StoreDirectoryName)))
	r.requireNoError(daemon.InitializeStore(vfs.OS, r.station.Directory, fleet.RoleStation, config.Default(), false))
	for range startCount - 1 {
		r.relay.Visit(r.station.Start())
		r.station.Stop()
	}
	r.station.Start()
	return r, drone, id
}

func TestEmptiedStationLearnsOfLostFilesFromTheBase(t *testing.T) {
	r, drone, id := emptyStation(t, 2)
	r.runRoundTrip()
	drone.Visit(r.base) // The station's new generation withdraws the catalogue before it can return.
	drone.Visit(r.station)
	if lost := r.station.ListFiles("--state", "source-lost"); len(lost) != 1 || lost[0].ID != id {
		t.Errorf("lost files = %+v, expected %s", lost, id)
	}
}

func TestEmptiedStationKeepsTheNamesOfLostFilesAcrossARestart(t *testing.T) {
	r, drone, id := emptyStation(t, 2)
	drone.Visit(r.station)
	r.runRoundTrip()
	if files := r.base.ListFiles("survey.segy"); len(files) != 1 || files[0].ID != id {
		t.Errorf("the base lists %+v, expected %s", files, id)
	}
}

func TestEmptiedStationListsItsLostFiles(t *testing.T) {
	r, drone, id := emptyStation(t, 1)
	drone.Visit(r.station)

	if lost := r.waitForState(fleet.FileSourceLost, 1); lost[0].ID != id {
		t.Errorf("lost files = %+v, expected %s", lost, id)
	}
	r.requireStateAtBase("survey.segy", fleet.FileSourceLost)
	if !r.hasWarning("source_lost") {
		t.Error("the station's status has no source_lost warning")
	}
	r.station.MustRun("expire", id)
	drone.Visit(r.station)
	if status := drone.GetStatus(); status.PendingFiles != 0 {
		t.Errorf("the relay has %d pending files after the expiry, expected 0", status.PendingFiles)
	}
}
