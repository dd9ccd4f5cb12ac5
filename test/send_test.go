package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

func indexStatesByPath(files []api.File) map[api.Path]fleet.FileState {
	states := map[api.Path]fleet.FileState{}
	for _, file := range files {
		states[file.Path] = file.State
	}
	return states
}

func TestFullQuotaExitsWith3AndLosesNothing(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t, "--quota", "4MB")
	source := filepath.Join(t.TempDir(), "day")
	const fileCount = 4
	for index := range fileCount {
		clitest.WriteRandomFile(t, filepath.Join(source, fmt.Sprint(index)), 1_100_000)
	}

	result := station.Run("send", "--json", source)
	requireExit(t, result, 3, "quota exceeded")
	states := indexStatesByPath(clitest.DecodeLines[api.File](t, result.Stdout))
	station.Kill()
	makeRoundTrip(relay, station.Start(), base)

	delivered := clitest.SummarizeTree(t, base.GetDeliveredPath("station", ""))
	if len(states) != fileCount || len(delivered) == 0 {
		t.Fatalf("states %v and %d delivered files, expected %d results and a delivery", states, len(delivered), fileCount)
	}
	for path, state := range states {
		if _, isDelivered := delivered[string(path)]; isDelivered != (state == fleet.FileAccepted) {
			t.Errorf("%s was %s, but delivered = %t", path, state, isDelivered)
		}
	}

	station.Send(source)
	makeRoundTrip(relay, station, base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "day"), source)
	if files := station.ListFiles(); len(files) != fileCount {
		t.Errorf("the station lists %d files after the retry, expected %d", len(files), fileCount)
	}
}

func TestSendContinuesPastFailuresAndKeepsNameBytes(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	source := t.TempDir()
	expected := map[api.Path]fleet.FileState{"link": fleet.FileSkipped, "pipe": fleet.FileSkipped, "absent": fleet.FileFailed}
	for _, name := range []string{"MN.VLC..LHN", "caf\xe9", "caf\u00e9", "cafe\u0301", "line\nbreak\x1b[2J", `-a\b "c"`, strings.Repeat("n", 255)} {
		clitest.WriteRandomFile(t, filepath.Join(source, name), 100)
		expected[api.Path(name)] = fleet.FileAccepted
	}
	requireSuccess(t, os.Symlink(".", filepath.Join(source, "link")))
	requireSuccess(t, syscall.Mkfifo(filepath.Join(source, "pipe"), 0o600))

	result := station.Run("send", "--json", "--root", source, filepath.Join(source, "absent"), source)

	requireExit(t, result, 1, `skipped "link": symbolic link`)
	if states := indexStatesByPath(clitest.DecodeLines[api.File](t, result.Stdout)); !maps.Equal(states, expected) {
		t.Errorf("states = %q, expected %q", states, expected)
	}
	makeRoundTrip(relay, station, base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", ""), source)
	if table := base.MustRun("files"); strings.Contains(table, "\x1b") || !strings.Contains(table, `"line\nbreak\x1b[2J"`) {
		t.Errorf("files printed %q, expected escaped control characters", table)
	}
}

func TestRepeatedSendReturnsTheSameID(t *testing.T) {
	t.Parallel()
	station := clitest.NewFleet(t).AddNode("station", "station")
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "frame.jpg"), 1000)
	requireExit(t, station.Run("send", source), 1, "not running")
	requireExit(t, station.Run("wait", "--until", "ready", "--timeout", "1s"), 1, "timed out")
	requireExit(t, station.Start().Run("send", "--dry-run", source), 0, "would offer 1 file")
	if files := station.ListFiles(); len(files) != 0 {
		t.Fatalf("a dry run accepted %+v", files)
	}

	first := station.Send(source)[0]
	station.Kill()
	requireExit(t, station.Run("send", source), 1, "not running")
	second, third := station.Start().Send(source)[0], station.Send("--again", source)[0]

	if second.ID != first.ID || !second.Duplicate || third.ID == first.ID {
		t.Errorf("first %+v, repeated %+v, with --again %+v: expected a new ID only with --again", first, second, third)
	}
	if expected := clitest.SummarizeTree(t, source)["."].SHA256; first.SHA256 != expected {
		t.Errorf("sha256 = %s, expected %s", first.SHA256, expected)
	}
}

func TestExpiryFreesStationAndRelay(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	source := t.TempDir()
	clitest.WriteRandomFile(t, filepath.Join(source, "keep.mseed"), 1000)
	clitest.WriteRandomFile(t, filepath.Join(source, "fog.jpg"), 2_000_000)
	station.Send("--root", source, source)
	relay.Visit(station)

	requireExit(t, relay.Run("send", source), 1, "needs a station")
	requireExit(t, station.Run("expire", "*.png", "--yes"), 1, "no undelivered file matches")
	requireExit(t, station.Run("expire", "*"), 2, "nothing was expired")
	station.MustRun("expire", "*.jpg", "--yes")
	station.Kill()
	makeRoundTrip(relay, station.Start(), base)

	expected := map[api.Path]fleet.FileState{"keep.mseed": fleet.FileDelivered, "fog.jpg": fleet.FileExpired}
	if states := indexStatesByPath(station.ListFiles()); !maps.Equal(states, expected) {
		t.Errorf("states = %v, expected %v", states, expected)
	}
	if usedBytes := station.GetStatus().UsedBytes + relay.GetStatus().UsedBytes; usedBytes != 0 {
		t.Errorf("station and relay use %d bytes, expected 0", usedBytes)
	}
	for _, node := range []*clitest.Node{station, base} {
		if status := node.GetStatus(); status.DeliveredFiles != 1 || status.ExpiredFiles != 1 {
			t.Errorf("%s counts %d delivered and %d expired files, expected 1 of each", node.Name, status.DeliveredFiles, status.ExpiredFiles)
		}
	}
}
