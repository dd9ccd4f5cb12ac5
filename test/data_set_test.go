package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
)

// writeMembers returns a directory "run" with the files 0.dat and so on.
func writeMembers(t *testing.T, count int) string {
	directory := filepath.Join(t.TempDir(), "run")
	for index := range count {
		clitest.WriteRandomFile(t, filepath.Join(directory, fmt.Sprintf("%d.dat", index)), int64(100+index))
	}
	return directory
}

func requireMarker(t *testing.T, base *clitest.Node, station string, isExpected bool) {
	t.Helper()
	if _, err := os.Stat(base.GetDeliveredPath(station, "run/COMPLETE")); (err == nil) != isExpected {
		t.Fatalf("Stat of the marker returned %v, expected it to exist: %v\n%s", err, isExpected, base.MustRun("files"))
	}
}

func requireProgress(t *testing.T, node *clitest.Node, expected string) {
	t.Helper()
	if output := node.MustRun("files", "--sets"); !strings.Contains(output, expected) {
		t.Errorf("files --sets at %s printed %q, expected %q", node.Name, output, expected)
	}
}

func TestMarkerWaitsForAnExpiredMemberUntilTheSetIsSentAgain(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	directory := writeMembers(t, 400) // The last ones travel in a bundle.
	marker := station.Send("--set", directory)[400]
	if repeated := station.Send("--set", directory)[400]; repeated.ID != marker.ID || marker.Set.MemberCount != 400 {
		t.Fatalf("the markers are %+v and %+v, expected one with 400 members", marker, repeated)
	}
	station.MustRun("expire", "run/399.dat", "--yes")
	station.Kill()
	makeRoundTrip(relay, station.Start(), base)
	base.Kill()
	base.Start()
	relay.Connect(base)
	relay.Wait(api.ConditionContactDone)
	if departure := relay.GetStatus().Departure; departure.State != api.DepartureDone {
		t.Errorf("departure = %+v, expected done", departure)
	}
	relay.Disconnect(base)
	requireMarker(t, base, "station", false)
	for _, node := range []*clitest.Node{station, base} {
		requireProgress(t, node, "399 of 400 members delivered; run/399.dat is expired")
		if files := node.ListFiles("--reason", "awaits_members"); len(files) != 1 {
			t.Errorf("%s lists %+v as awaits_members, expected the marker", node.Name, files)
		}
	}

	station.Send("--set", directory)
	makeRoundTrip(relay, station, base)
	requireMarker(t, base, "station", true)
	requireProgress(t, base, "400 of 400 members delivered")
	clitest.WaitUntil(t, "the first marker is settled too", func() bool {
		makeRoundTrip(relay, station, base)
		return station.GetStatus().PendingFiles == 0
	})
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "COMPLETE"), nil, 0o644))
	if trees := [2]int{len(clitest.SummarizeTree(t, base.GetDeliveredPath("station", "run"))), len(clitest.SummarizeTree(t, directory))}; trees[0] != trees[1] {
		t.Errorf("the base and the source have %v files, expected equal counts", trees)
	}
}

func TestMarkerFollowsTheResendOfAMember(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	station.Send("--set", writeMembers(t, 3))
	station.MustRun("expire", "run/1.dat", "--yes")
	makeRoundTrip(relay, station, base)
	requireMarker(t, base, "station", false)
	base.MustRun("request", "resend", "run/1.dat")
	clitest.WaitUntil(t, "the station has no pending file", func() bool {
		makeRoundTrip(relay, station, base)
		return station.GetStatus().PendingFiles == 0
	})
	requireMarker(t, base, "station", true)
	requireProgress(t, station, "3 of 3 members delivered")
}

func TestSecondSetReplacesTheMarkerOnlyAfterItsOwnMembers(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	directory := writeMembers(t, 2)
	markerPath := filepath.Join(directory, "COMPLETE")
	requireSuccess(t, os.WriteFile(markerPath, []byte("first"), 0o644))
	station.Send("--set", directory)
	makeRoundTrip(relay, station, base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "run"), directory)

	clitest.WriteRandomFile(t, filepath.Join(directory, "0.dat"), 5000)
	requireSuccess(t, os.WriteFile(markerPath, []byte("second"), 0o644))
	station.Send("--set", directory)
	station.MustRun("expire", "run/0.dat", "--yes")
	station.Send("--priority", "urgent", "--root", filepath.Dir(directory), markerPath) // Its second ID is a marker too.
	readMarker := func() string {
		makeRoundTrip(relay, station, base)
		content, err := os.ReadFile(base.GetDeliveredPath("station", "run/COMPLETE"))
		requireSuccess(t, err)
		return string(content)
	}
	if content := readMarker(); content != "first" {
		t.Errorf("the marker has %q, expected that of the first set", content)
	}
	station.Send("--again", "--root", filepath.Dir(directory), markerPath)
	if content := readMarker(); content != "second" {
		t.Errorf("after send --again the marker has %q, expected that of the second set", content)
	}
}

func TestSetWithAFailedFileGetsNoMarker(t *testing.T) {
	t.Parallel()
	station := clitest.NewFleet(t).AddNode("station", "station").Configure(func(settings *config.Config) { settings.Quota = 4 << 20 }).Start()
	directory := writeMembers(t, 2)
	clitest.WriteRandomFile(t, filepath.Join(directory, "large"), 5<<20)
	requireExit(t, station.Run("send", "--set", directory), 3, "the marker needs every member")
	if markers := station.ListFiles("--sets"); len(markers) > 0 {
		t.Errorf("the station has the markers %+v, expected none", markers)
	}
	requireExit(t, station.Run("send", "--set", directory, directory), 2, "one DIRECTORY")
	requireExit(t, station.Run("send", "--set", "--marker", "../x", directory), 2, "without a slash")
	requireExit(t, station.Run("send", "--marker", "x", directory), 2, "needs --set")
}

func TestUrgentWatchedMarkerWaitsForRemovedMembers(t *testing.T) {
	r := startRoute(t, &config.Watch{
		Prefix: ".", SetMarker: "COMPLETE", RemoveWhen: config.RemoveWhenAccepted,
		Rules: []config.WatchRule{{Pattern: "{COMPLETE,a}", Priority: "urgent"}},
	})
	r.writeFile("run/a", 1000)
	lastPath := r.writeFile("run/deep/b", 1000)
	clitest.WaitUntil(t, "the last member is accepted and removed", func() bool { _, err := os.Stat(lastPath); return err != nil })
	r.writeFile("run/COMPLETE", 0)
	r.waitForState(fleet.FileAccepted, 3)
	r.station.MustRun("connect", "--min-priority", "urgent", r.base.GetStatus().ListenAddress)
	clitest.WaitUntil(t, "the base has the marker and one member", func() bool {
		return strings.Contains(r.base.MustRun("files", "--sets"), "1 of 2 members delivered")
	})
	requireMarker(t, r.base, "ridge", false)
	r.runRoundTrip()
	requireMarker(t, r.base, "ridge", true)
	r.waitForState(fleet.FileDelivered, 3)
}

func TestRestoredBaseDeliversNoMarkerWithoutTheMembersThatItHasLost(t *testing.T) {
	for name, hook := range map[string][]string{"no hook": nil, "failing hook": {"false"}} {
		t.Run(name, func(t *testing.T) { checkMarkerAtRestoredBase(t, hook) })
	}
}

func checkMarkerAtRestoredBase(t *testing.T, hook []string) {
	x := newRestoreTest(t)
	x.base.Configure(func(settings *config.Config) { settings.DeliveryHook = hook })
	restore := x.backUpNode(x.base)
	directory := writeMembers(t, 2)
	x.station.Send(directory)
	x.runRoundTrip()
	restore()
	x.runRoundTrip()
	x.runRoundTrip()
	x.station.Send("--set", directory)
	x.runRoundTrip()
	x.runRoundTrip()
	requireMarker(t, x.base, "station", false)
	requireProgress(t, x.base, "0 of 2 members delivered")

	x.station.Send("--set", "--again", directory)
	x.runRoundTrip()
	requireMarker(t, x.base, "station", true)
}
