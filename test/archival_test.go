package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// archivalTest has a base whose hook copies to remoteDirectory, and fails until that exists.
type archivalTest struct {
	restoreTest
	remoteDirectory string
}

func newArchivalTest(t *testing.T, configureStation func(*config.Config)) archivalTest {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	x := archivalTest{restoreTest{T: t, fleet: testFleet}, filepath.Join(t.TempDir(), "remote")}
	x.base = testFleet.Base.Configure(func(settings *config.Config) {
		settings.DeliveryHook = []string{"sh", "-c", `test ! -e "$COURIER_DESTINATION" || cp "$COURIER_DESTINATION" "$0/$COURIER_PATH"`, x.remoteDirectory}
	}).Start()
	x.station = testFleet.AddNode("station", "station").Configure(configureStation).Start()
	x.truck = startRelays(testFleet, 1)[0]
	return x
}

func (x archivalTest) runRoundTripsUntil(description string, isMet func() bool) {
	clitest.WaitUntil(x, description, func() bool {
		x.runRoundTrip()
		return isMet()
	})
}

func TestLossOfTheBasesDiskWithAnUploadBacklogLosesNothing(t *testing.T) {
	x := newArchivalTest(t, func(*config.Config) {})
	backup := filepath.Join(t.TempDir(), "backup")
	large, err := os.ReadFile(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "large"), 100_000))
	requireSuccess(t, err)
	versions := [][2]string{{"recorded", "1"}, {"table", "old"}, {"table", "new"}, {"log", string(large)}, {"log", string(large) + "tail"}}
	for index, version := range versions {
		source, _ := x.sendText(version[0], version[1])
		requireSuccess(t, os.Remove(source))
		if index == 0 {
			x.runRoundTrip()
			x.base.MustRun("backup", backup)
		}
	}
	x.runRoundTrip()
	for _, node := range []*clitest.Node{x.base, x.station} {
		if status := node.GetStatus(); status.UnarchivedFiles != len(versions) || status.PendingFiles != 0 {
			t.Fatalf("%s has %d unarchived and %d pending files, expected %d and 0", node.Name, status.UnarchivedFiles, status.PendingFiles, len(versions))
		}
	}
	requireExit(t, x.base.Run("backup", backup), 1, "exists")
	x.station.Kill()
	x.station.Start()

	x.base.Destroy()
	requireSuccess(t, os.CopyFS(x.base.Directory, os.DirFS(backup)))
	x.base.MustRun("init", "store")
	x.expectOutput(x.base, nil)
	requireSuccess(t, os.Mkdir(x.remoteDirectory, 0o700))
	x.truck.Visit(x.base.Start())
	x.base.MustRun("request", "resend", "--unarchived")
	x.truck.Visit(x.base)
	x.runRoundTripsUntil("every file is archived", func() bool {
		return !slices.ContainsFunc(x.station.ListFiles(), func(file api.File) bool { return file.ArchivedAt.IsZero() })
	})
	for pattern, expected := range map[string]string{"recorded": "1", "table": "new", "*-table": "old", "log": versions[4][1], "*-log": versions[3][1]} {
		paths, err := filepath.Glob(filepath.Join(x.remoteDirectory, pattern))
		if len(paths) != 1 {
			t.Fatalf("%s matches %q (error %v), expected one upload", pattern, paths, err)
		}
		if content, err := os.ReadFile(paths[0]); string(content) != expected {
			t.Errorf("%s has %.20q (error %v), expected %.20q", paths[0], content, err, expected)
		}
	}
	if open := x.base.MustRun("request", "list"); open != "" {
		t.Errorf("open requests are %s, expected none", open)
	}
}

func TestFullStationDropsItsOldestUnarchivedCopies(t *testing.T) {
	x := newArchivalTest(t, func(settings *config.Config) { settings.Quota = 1_000_000 })
	for index := range 5 {
		source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), fmt.Sprint(index)), 300_000)
		x.station.Send(source)
		requireSuccess(t, os.Remove(source))
		x.runRoundTrip()
	}
	if !hasWarningCode(x.station, "not_archived") {
		t.Error("the station has dropped copies without the warning not_archived")
	}
	x.base.Stop() // This hook would report success for a file that is removed while it starts.
	requireSuccess(t, os.RemoveAll(x.base.GetDeliveredPath("station", "")))
	requireSuccess(t, os.Mkdir(x.remoteDirectory, 0o700))
	x.base.Start() // The hook is retried at once after a start.
	clitest.WaitUntil(t, "the base warns backlog_lost", func() bool { return hasWarningCode(x.base, "backlog_lost") })
	x.base.MustRun("request", "resend", "--unarchived")
	x.runRoundTripsUntil("the kept copies are archived", func() bool {
		paths, _ := filepath.Glob(filepath.Join(x.remoteDirectory, "[234]")) // The pattern is valid.
		return len(paths) == 3 && x.station.GetStatus().UnarchivedFiles == 2
	})
}

func TestSourceAndCopyStayUntilTheFileIsArchived(t *testing.T) {
	directory := t.TempDir()
	source := clitest.WriteRandomFile(t, filepath.Join(directory, "frame"), 1000)
	x := newArchivalTest(t, func(settings *config.Config) {
		settings.Watches = []config.Watch{{Directory: directory, Prefix: ".", RemoveWhen: config.RemoveWhenArchived, SettleTime: &config.Duration{Duration: 100 * time.Millisecond}}}
	})
	countCopies := func() int {
		sources, _ := filepath.Glob(source) // Both patterns are valid.
		spools, _ := filepath.Glob(filepath.Join(x.station.Directory, "store/station/spool/*.spool"))
		return len(sources) + len(spools)
	}
	x.runRoundTripsUntil("the file is delivered", func() bool { return x.station.GetStatus().DeliveredFiles == 1 })
	time.Sleep(time.Second) // several scans
	if file := x.base.ListFiles()[0]; countCopies() != 2 || !file.AwaitsArchive || !file.ArchivedAt.IsZero() {
		t.Fatalf("the station has %d copies and the base lists %+v, expected 2 copies of an unarchived file", countCopies(), file)
	}
	requireSuccess(t, os.Mkdir(x.remoteDirectory, 0o700))
	x.runRoundTripsUntil("the station has no copy", func() bool { return countCopies() == 0 })

	archivedAt := x.base.ListFiles()[0].ArchivedAt
	x.base.Stop()
	time.Sleep(time.Second) // so that the next statement has another time
	x.base.Configure(func(settings *config.Config) { settings.DeliveryHook = nil }).Start()
	x.runRoundTrip()
	if file := x.base.ListFiles()[0]; archivedAt.IsZero() || !file.ArchivedAt.Equal(archivedAt) || !hasWarningCode(x.station, "not_archived") {
		t.Errorf("without a hook, archived_at is %v and the station has the warnings %v, expected %v and not_archived", file.ArchivedAt, x.station.GetStatus().Warnings, archivedAt)
	}
}

func TestBaseWithoutHookFreesNoKeptCopy(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", isReplaced), func(t *testing.T) {
			p := startProcedure(t)
			restartWithHook := func(arguments ...string) {
				p.base.Stop()
				p.base.Configure(func(settings *config.Config) { settings.DeliveryHook = arguments }).Start()
			}
			restartWithHook("false")
			p.sendFile("backlog", 1000)
			makeRoundTrip(p.relay, p.station, p.base)
			source, upload := filepath.Join(p.sourceDirectory, "backlog"), filepath.Join(t.TempDir(), "upload")
			expected, err := os.ReadFile(source)
			requireSuccess(t, err)
			requireSuccess(t, os.Remove(source))
			if isReplaced {
				p.replaceBaseComputer("delivered", "staging", "versions", "delivery-log", "courier.toml")
				p.relay.Visit(p.base)
			}
			restartWithHook()
			makeRoundTrip(p.relay, p.station, p.base)
			if status := p.station.GetStatus(); status.UnarchivedFiles != 1 || !hasWarningCode(p.station, "not_archived") {
				t.Fatalf("the station has %d unarchived files and the warnings %v, expected 1 and not_archived", status.UnarchivedFiles, status.Warnings)
			}
			p.station.Stop()
			p.station.Start()
			if isReplaced {
				clitest.WaitUntil(t, "the base without a hook has the resend", func() bool {
					p.base.Run("recover", "--approve", "resume,resend") // It exits with 1 until the resend is archived.
					makeRoundTrip(p.relay, p.station, p.base)
					return p.station.GetStatus().UnarchivedFiles == 2
				})
				p.runRecover(p.base, 1, "(?s)delivery_hook is not set.*next +set delivery_hook")
			}
			restartWithHook("sh", "-c", `cp "$COURIER_DESTINATION" "$0"`, upload)
			clitest.WaitUntil(t, "the backlog is archived", func() bool {
				makeRoundTrip(p.relay, p.station, p.base)
				return p.station.GetStatus().UnarchivedFiles == 0
			})
			p.finishBaseRecovery()
			if content, err := os.ReadFile(upload); !slices.Equal(content, expected) {
				t.Errorf("the upload has %d bytes (error %v), expected the %d of the source", len(content), err, len(expected))
			}
		})
	}
}
