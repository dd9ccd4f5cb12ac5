package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

func TestStandingPatternExpeditesFilesThatTheBaseHasNotHeardOf(t *testing.T) {
	r := startRoute(t, nil)
	const pattern = "eruption-*"
	for range 2 { // The base does not know the station yet, and a repetition adds nothing.
		r.base.MustRun("request", "expedite", "--standing", pattern)
	}
	r.base.Kill()
	open := clitest.DecodeLines[api.RequestedFile](t, r.base.Start().MustRun("request", "list", "--json"))
	if len(open) != 1 || !open[0].IsStanding || open[0].Path != pattern {
		t.Fatalf("open requests after a restart = %+v, expected the standing pattern", open)
	}
	messenger := r.fleet.AddNode("messenger", "relay").Start()
	messenger.Visit(r.station)
	r.station.MustRun("relay", "mark", "messenger", "retired")
	waitForRank := func(path string, expected bool) {
		t.Helper()
		clitest.WaitUntil(t, fmt.Sprintf("expedited is %t for %s", expected, path), func() bool {
			messenger.Visit(r.base)
			messenger.Visit(r.station)
			return r.station.ListFiles(path)[0].IsExpedited == expected
		})
	}
	r.station.Send(r.writeFile("eruption-1", 1000))
	waitForRank("eruption-1", true)
	for path, content := range readFiles(t, messenger.Directory, ".log") {
		if strings.Contains(content, "eruption") {
			t.Errorf("%s reveals the pattern", path)
		}
	}

	for _, name := range []string{"a", "b", "c", "d", "eruption-2", "f"} {
		r.station.Send(r.writeFile(name, 1_000_000))
	}
	clitest.WaitUntil(t, "the station has matched the file", func() bool { return r.station.ListFiles("eruption-2")[0].IsExpedited })
	drone := r.fleet.AddNode("drone", "relay", "--quota", "2.5MB").Start()
	drone.Visit(r.base)
	drone.Visit(r.station)
	if !slices.ContainsFunc(drone.ListFiles(), func(file api.File) bool { return file.IsExpedited && file.SizeBytes > 1000 }) {
		t.Errorf("the drone carries %+v, expected a large expedited file", drone.ListFiles())
	}
	drone.Visit(r.base)
	clitest.CompareTrees(t, r.base.GetDeliveredPath("ridge", "eruption-2"), filepath.Join(r.dataDirectory, "eruption-2"))

	r.station.Send(r.writeFile("eruption-3", 2000))
	waitForRank("eruption-3", true)
	messenger.Visit(r.base)
	if result := r.base.Run("request", "cancel", "eruption-3"); result.ExitCode != 1 {
		t.Errorf("cancel of a file that the pattern covers = %+v, expected exit code 1", result)
	}
	r.base.MustRun("request", "cancel", pattern)
	waitForRank("eruption-3", false)
	if open := r.base.MustRun("request", "list"); open != "" {
		t.Errorf("open requests after the cancel = %q, expected none", open)
	}
}
