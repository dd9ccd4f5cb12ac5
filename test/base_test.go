package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
)

// A baseTest is a running station that sends files from a directory of its own, and a stopped base.
type baseTest struct {
	*testing.T
	fleet           *clitest.Fleet
	station, base   *clitest.Node
	sourceDirectory string
}

func newBaseTest(t *testing.T) baseTest {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	return baseTest{t, testFleet, testFleet.AddNode("north", "station").Start(), testFleet.Base, t.TempDir()}
}

func (x baseTest) sendFile(path string, sizeBytes int64, flags ...string) api.File {
	x.Helper()
	return x.station.Send(append(flags, "--root", x.sourceDirectory, clitest.WriteRandomFile(x, filepath.Join(x.sourceDirectory, path), sizeBytes))...)[0]
}

func (x baseTest) requireSuccess(errs ...error) {
	x.Helper()
	for _, err := range errs {
		if err != nil {
			x.Fatal(err)
		}
	}
}

func (x baseTest) expectContent(path string, expected api.File) {
	x.Helper()
	if actual := clitest.SummarizeTree(x, path)["."]; actual.SHA256 != expected.SHA256 {
		x.Errorf("%s is %+v, expected SHA-256 %s", path, actual, expected.SHA256)
	}
}

func (x baseTest) expectResult(result clitest.Result, exitCode int, text string) {
	x.Helper()
	if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, text) {
		x.Errorf("result is %+v, expected exit code %d and %q", result, exitCode, text)
	}
}

func (x baseTest) waitForWarning(code string, isExpected bool) {
	x.Helper()
	clitest.WaitUntil(x, "the warning "+code+" changes", func() bool {
		return slices.ContainsFunc(x.base.GetStatus().Warnings, func(w api.Warning) bool { return w.Code == code }) == isExpected
	})
}

func TestBaseKeepsACleanTreeOnASeparateDisk(t *testing.T) {
	x, disk := newBaseTest(t), filepath.Join(t.TempDir(), "disk")
	x.base.Configure(func(c *config.Config) {
		c.OutputDirectory, c.WorkDirectory, c.FileMode.FileMode = disk+"/archive", disk+"/courier", 0o460
	})
	x.expectResult(x.base.Run("run", "--listen", "127.0.0.1:0", "--no-discovery"), 1, disk+"/archive")
	if _, err := os.Stat(disk); err == nil {
		t.Fatal("run created the missing output directory")
	}
	x.base.MustRun("init", "store")
	x.sendFile("sds/MN.VLC..LHN.D.2027.005", 900_000)
	x.sendFile("camera/12:00 caf\xe9.jpg", 0)
	x.station.Visit(x.base.Start())

	clitest.CompareTrees(t, disk+"/archive/north", x.sourceDirectory)
	for path, expectedMode := range map[string]os.FileMode{"sds": 0o770, "sds/MN.VLC..LHN.D.2027.005": 0o460} {
		if info, err := os.Stat(disk + "/archive/north/" + path); err != nil || info.Mode().Perm() != expectedMode {
			t.Errorf("Stat(%s) = %v, %v; expected mode %s", path, info, err, expectedMode)
		}
	}

	x.requireSuccess(os.Rename(disk+"/archive", disk+"/unmounted"))
	postponed := x.sendFile("postponed", 100)
	x.station.Connect(x.base)
	// The catalogue alone makes the file pending, and the warning needs no file.
	clitest.WaitUntil(t, "the base has tried to deliver the file", func() bool {
		return x.base.GetStatus().PendingFiles == 1 && strings.Contains(x.base.Run("files", "postponed").Stdout, "mount its disk")
	})
	x.waitForWarning("delivery_blocked", true)
	x.expectResult(x.base.Run("files", "postponed"), 0, "mount its disk")
	x.requireSuccess(os.Rename(disk+"/unmounted", disk+"/archive"))
	x.station.Wait(api.ConditionDelivered)
	x.expectContent(disk+"/archive/north/postponed", postponed)
}

func TestBaseOrdersVersionsAndDoesNotRedeliverMovedFiles(t *testing.T) {
	x := newBaseTest(t)
	slow, stale := x.fleet.AddNode("slow", "relay").Start(), x.fleet.AddNode("stale", "relay").Start()
	older := x.sendFile("day", 1000)
	slow.Visit(x.station)
	x.station.MustRun("expire", older.ID) // leaves the slow relay as its only holder
	newer := x.sendFile("day", 2000)
	stale.Visit(x.station)
	slow.Visit(x.base.Start())
	x.expectContent(x.base.GetDeliveredPath("north", "day"), older)
	x.station.Visit(x.base)
	x.expectContent(x.base.GetDeliveredPath("north", "day"), newer)
	x.expectContent(string(x.base.ListFiles(older.ID)[0].Destination), older)
	x.expectResult(x.base.Run("checksums", "--versions"), 0, older.SHA256+"  north/"+older.ID+"-day\n")
	x.expectResult(x.base.Run("verify"), 0, "2 intact")
	x.expectResult(x.base.Run("prune"), 0, "Found 1 superseded version ")
	x.expectResult(x.base.Run("prune", "--yes", "--until", "1d"), 0, "Deleted 0")
	x.expectResult(x.base.Run("prune", "--yes"), 0, older.ID)
	x.expectResult(x.base.Run("verify"), 0, "1 intact")

	x.requireSuccess(os.Remove(x.base.GetDeliveredPath("north", "day")))
	x.base.Kill()
	x.requireSuccess(os.RemoveAll(x.base.Directory + "/store"))
	x.base.MustRun("init", "store")
	stale.Visit(x.base.Start())
	if files := clitest.SummarizeTree(t, x.base.Directory+"/delivered"); len(files) != 0 || len(x.base.ListFiles("--state", "delivered")) != 2 {
		t.Errorf("after the loss of the index the output has %v, expected nothing, and both versions in the history", files)
	}
}

func TestBaseListsFilesAheadOfTheirData(t *testing.T) {
	x := newBaseTest(t)
	truck, drone := x.fleet.AddNode("truck", "relay").Start(), x.fleet.AddNode("drone", "relay", "--quota", "100kB").Start()
	truck.Visit(x.base.Start())
	x.sendFile("tuesday/carried", 1<<20, "--loss-tolerance", "0")
	truck.Visit(x.station)
	x.sendFile("tuesday/queued", 2<<20)
	x.sendFile("tuesday/small", 100)
	x.station.MustRun("expire", x.sendFile("tuesday/abandoned", 1<<20).ID)
	x.sendFile("wednesday/other", 1<<20)
	drone.Visit(x.station)
	drone.Visit(x.base)
	x.base.Stop()

	files := map[string]api.File{}
	for _, file := range x.base.Start().ListFiles("--station", "north", "--since", "1d", "tuesday") {
		files[filepath.Base(string(file.Path))] = file
	}
	for name, state := range map[string]fleet.FileState{"carried": "protected", "queued": "accepted", "small": "delivered", "abandoned": "expired"} {
		if files[name].State != state || len(files) != 4 {
			t.Fatalf("files are %+v, expected 4, with %s in state %s", files, name, state)
		}
	}
	if f := files["carried"]; f.RequiredPieces != 4 || f.DistinctPieces < 4 || len(f.Holders) != 1 || f.Holders[0].Name != "truck" || f.Holders[0].ReportedAt.IsZero() {
		t.Errorf("the carried file is %+v, expected 4 pieces on the truck and the time of that report", f)
	}
	if f := files["queued"]; f.RequiredPieces != 8 || f.DistinctPieces != 0 {
		t.Errorf("the queued file is %+v, expected 0 of 8 pieces", f)
	}
	x.expectResult(x.base.Run("files", "--state", "protected"), 0, " on truck ")
}

func TestBaseExportsAndVerifiesChecksums(t *testing.T) {
	x := newBaseTest(t)
	for _, path := range []string{"plain", "line\nbreak", `back\slash`, " *caf\xe9", "moved"} {
		x.sendFile(path, 1000)
	}
	x.station.Visit(x.base.Start())
	x.expectResult(x.base.Run("verify"), 0, "5 intact")
	x.expectResult(x.base.Run("verify", "no-such-path"), 1, "no file was verified")
	x.expectResult(x.station.Run("verify"), 1, "needs the base")
	t.Run("sha256sum", func(t *testing.T) {
		command := exec.Command("sha256sum", "--check", "--strict")
		if command.Err != nil {
			t.Skip(command.Err)
		}
		command.Dir, command.Stdin = x.base.Directory+"/delivered", strings.NewReader(clitest.MustRun(t, "checksums", "-d", x.base.Directory))
		if output, err := command.CombinedOutput(); err != nil || strings.Count(string(output), ": OK") != 5 {
			t.Errorf("sha256sum --check: %v\n%s", err, output)
		}
	})

	x.requireSuccess(os.Remove(x.base.GetDeliveredPath("north", "moved")))
	x.expectResult(x.base.Run("verify"), 1, "missing  "+x.base.GetDeliveredPath("north", "moved"))
	x.expectResult(x.base.Run("verify", "--ignore-missing"), 0, "4 intact")
	x.requireSuccess(os.WriteFile(x.base.GetDeliveredPath("north", "plain"), make([]byte, 1000), 0o644))
	x.expectResult(x.base.Run("verify", "--ignore-missing", "--json"), 1, `plain","result":"changed"`)
}

func TestDeliveryHookRunsAtLeastOnceAndDelaysNoAck(t *testing.T) {
	const script = `test -e enabled || exec sleep 600
cp "$COURIER_DESTINATION" copy && printf '%s|' "$COURIER_FILE_ID" "$COURIER_STATION" "$COURIER_PATH" "$COURIER_SHA256" "$COURIER_SIZE_BYTES" > event`
	x := newBaseTest(t)
	x.base.Configure(func(c *config.Config) {
		c.DeliveryHook = []string{"sh", "-c", script}
		x.requireSuccess(c.DeliveryHookTimeout.Set("200ms"))
	})
	file := x.sendFile("$(touch injected); a", 1000)
	x.station.Visit(x.base.Start())
	x.station.Wait(api.ConditionDelivered)
	x.waitForWarning("delivery_hook_failed", true)

	x.base.Stop()
	x.requireSuccess(os.WriteFile(x.base.Directory+"/enabled", nil, 0o644))
	x.base.Configure(func(c *config.Config) { c.DeliveryHookTimeout.Duration = clitest.Timeout }).Start()
	clitest.WaitUntil(t, "the hook has written the event", func() bool {
		event, _ := os.ReadFile(x.base.Directory + "/event")
		return string(event) == file.ID+"|north|$(touch injected); a|"+file.SHA256+"|1000|"
	})
	x.expectContent(x.base.Directory+"/copy", file)
}

func TestReplacedBaseDeliversOnlyNewFiles(t *testing.T) {
	x := newBaseTest(t)
	stale := x.fleet.AddNode("stale", "relay").Start()
	x.sendFile("before", 1000)
	stale.Visit(x.station)
	x.station.Visit(x.base.Start())
	x.base.Destroy()

	x.base = x.fleet.AddNode("base", "base", "--replace").Start()
	stale.Visit(x.base)
	x.waitForWarning("history_lost", true)
	x.expectResult(x.base.Run("files", "before"), 0, "courier confirm")
	if files := clitest.SummarizeTree(t, x.base.Directory+"/delivered"); len(files) != 0 {
		t.Errorf("%v were delivered a second time", files)
	}

	after := x.sendFile("after", 1000)
	x.station.Connect(x.base)
	x.station.Wait(api.ConditionDelivered)
	x.waitForWarning("history_lost", false)
	if files := clitest.SummarizeTree(t, x.base.Directory+"/delivered"); len(files) != 1 || files["north/after"].SHA256 != after.SHA256 {
		t.Errorf("the output has %v, expected only north/after", files)
	}
}
