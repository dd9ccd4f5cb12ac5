package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/base/uploader/uploadertest"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/knownbug"
)

// repeatRoundTrips returns once the marker is in the output directory and no file is pending.
func repeatRoundTrips(t *testing.T, relay, station, base *clitest.Node) {
	t.Helper()
	clitest.WaitUntil(t, "the marker is delivered", func() bool {
		makeRoundTrip(relay, station, base)
		_, err := os.Stat(base.GetDeliveredPath("station", "run/COMPLETE"))
		return err == nil && station.GetStatus().PendingFiles == 0
	})
}

func TestMarkerWaitsForAMemberWithAPathConflict(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	foreignPath := base.GetDeliveredPath("station", "run/1.dat")
	clitest.WriteRandomFile(t, foreignPath, 7)
	station.Send("--set", writeMembers(t, 2))
	makeRoundTrip(relay, station, base)
	base.Kill()
	makeRoundTrip(relay, station, base.Start())
	requireMarker(t, base, "station", false)
	requireProgress(t, base, "1 of 2 members delivered; run/1.dat is in versions/ after a path conflict")

	requireSuccess(t, os.Remove(foreignPath))
	base.MustRun("request", "resend", "run/1.dat")
	repeatRoundTrips(t, relay, station, base)
	requireProgress(t, base, "2 of 2 members delivered")
}

// The marker is generated, so it has no source. The second request names the resends of the first.
func TestResentMarkerWaitsForTheResentMembers(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	directory := writeMembers(t, 2)
	station.Send("--set", directory)
	repeatRoundTrips(t, relay, station, base)
	memberPath, asidePath := filepath.Join(directory, "1.dat"), filepath.Join(t.TempDir(), "aside")
	for round := range 2 {
		requireSuccess(t, os.RemoveAll(base.GetDeliveredPath("station", "run")))
		requireSuccess(t, os.Rename(memberPath, asidePath))
		base.MustRun("request", "resend", "run")
		clitest.WaitUntil(t, "the station has accepted the resend of the marker", func() bool {
			makeRoundTrip(relay, station, base)
			return len(station.ListFiles("--sets")) == round+2
		})
		makeRoundTrip(relay, station, base)
		requireMarker(t, base, "station", false)
		requireSuccess(t, os.Rename(asidePath, memberPath))
		station.Kill() // It retries the request at its start.
		repeatRoundTrips(t, relay, station.Start(), base)
	}
}

func TestMarkerIsUploadedAfterTheVersionThatHasSupersededAMember(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	gatePath, logPath := filepath.Join(t.TempDir(), "gate"), filepath.Join(t.TempDir(), "log")
	// The gate has the size of the largest file that the hook takes.
	script := `[ "$COURIER_SIZE_BYTES" -le "$(wc -c <"$0")" ] && echo "$COURIER_PATH" >>"$1"`
	base.Kill()
	base.Configure(func(settings *config.Config) { settings.DeliveryHook = []string{"sh", "-c", script, gatePath, logPath} }).Start()
	directory := writeMembers(t, 1)
	station.Send("--set", directory)
	makeRoundTrip(relay, station, base)
	clitest.WriteRandomFile(t, filepath.Join(directory, "0.dat"), 5000)
	station.Send(directory)
	makeRoundTrip(relay, station, base)
	waitForUpload := func(path string) (paths []string) {
		clitest.WaitUntil(t, "the hook has taken "+path, func() bool {
			content, _ := os.ReadFile(logPath) // It is absent at first.
			paths = strings.Fields(string(content))
			return strings.Contains(string(content), path)
		})
		return paths
	}
	clitest.WriteRandomFile(t, gatePath, 1000)
	waitForUpload("-0.dat")
	station.Send(filepath.Join(writeMembers(t, 1), "0.dat"))
	makeRoundTrip(relay, station, base)
	waitForUpload("\n0.dat")
	clitest.WriteRandomFile(t, gatePath, 5000)
	waitForUpload("run/0.dat")
	if paths := waitForUpload("run/COMPLETE"); slices.Index(paths, "run/COMPLETE") < slices.Index(paths, "run/0.dat") {
		t.Errorf("the hook has taken %q, expected run/COMPLETE after run/0.dat", paths)
	}
}

func TestHookWarningEndsWhileAMarkerWaitsForALostMember(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	gatePath := filepath.Join(t.TempDir(), "gate")
	base.Kill()
	base.Configure(func(settings *config.Config) { settings.DeliveryHook = []string{"test", "-e", gatePath} }).Start()
	station.Send("--set", writeMembers(t, 2))
	makeRoundTrip(relay, station, base)
	hasWarning := func() bool { return strings.Contains(base.MustRun("status"), "delivery_hook_failed") }
	clitest.WaitUntil(t, "the base warns of its hook", hasWarning)
	requireSuccess(t, os.Remove(base.GetDeliveredPath("station", "run/1.dat")))
	clitest.WriteRandomFile(t, gatePath, 1)
	clitest.WaitUntil(t, "the warning has ended", func() bool { return !hasWarning() })
}

func TestOvertakenMarkerAnnouncesOnlyACompleteSet(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	directory := writeMembers(t, 1)
	station.Send(directory)
	makeRoundTrip(relay, station, base)
	complete := station.Send("--set", directory)[1]
	clitest.WriteRandomFile(t, filepath.Join(directory, "0.dat"), 200)
	incomplete := station.Send("--set", directory)
	station.MustRun("expire", incomplete[0].ID, "--yes")
	clitest.WriteRandomFile(t, filepath.Join(directory, "0.dat"), 300)
	newest := station.Send("--set", "--priority", "urgent", directory)[1]
	station.MustRun("connect", "--min-priority", "urgent", base.GetStatus().ListenAddress)
	clitest.WaitUntil(t, "the newest marker is delivered", func() bool { return len(base.ListFiles("--sets", "--state", string(fleet.FileDelivered))) == 1 })
	repeatRoundTrips(t, relay, station, base)
	var completedIDs []string
	clitest.WaitUntil(t, "the feed has the three markers", func() bool {
		output := base.MustRun("events")
		completedIDs = nil
		for line := range strings.Lines(output) {
			if fields := strings.Fields(line); fields[2] == "set_completed" {
				completedIDs = append(completedIDs, fields[3])
			}
		}
		return strings.Count(output, "run/COMPLETE") == 3+len(completedIDs)
	})
	if expected := []string{newest.ID, complete.ID}; !slices.Equal(completedIDs, expected) {
		t.Errorf("the completed sets are %q, expected %q", completedIDs, expected)
	}
}

func TestFirstMarkerLeavesWhenASecondSetReplacesAMember(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "marker-beside-mixed-members", "expected it to exist: false")
	station, relay, base := startChain(t)
	directory := writeMembers(t, 2)
	station.Send("--set", directory)
	repeatRoundTrips(t, relay, station, base)
	clitest.WriteRandomFile(t, filepath.Join(directory, "0.dat"), 5000)
	clitest.WriteRandomFile(t, filepath.Join(directory, "1.dat"), 5000)
	station.MustRun("expire", station.Send("--set", directory)[1].ID, "--yes")
	makeRoundTrip(relay, station, base)
	requireMarker(t, base, "station", false)
}

func TestMarkerIsNotUploadedWithoutAMemberWhoseNameTheServerRefuses(t *testing.T) {
	t.Parallel()
	server := uploadertest.StartMinIO(t)
	remote, testFleet := server.NewRemote(t, server.Address), clitest.NewFleet(t)
	base := testFleet.Base.Configure(func(settings *config.Config) { settings.Upload = &remote.Settings }).Start()
	station, directory := testFleet.AddNode("station", "station").Start(), writeMembers(t, 1)
	clitest.WriteRandomFile(t, filepath.Join(directory, strings.Repeat(strings.Repeat("d", 200)+"/", 5), "long"), 1)
	station.Send("--set", directory)
	station.Visit(base)
	clitest.WaitUntil(t, "both members are archived", func() bool { return base.GetStatus().UnarchivedFiles <= 1 })
	base.Kill()
	base.Start()
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "later"), 1))
	station.Visit(base)
	clitest.WaitUntil(t, "the later file is archived", func() bool { return base.GetStatus().UnarchivedFiles <= 1 })
	if _, exists := remote.ReadFiles()["files/station/run/COMPLETE"]; exists {
		t.Fatal("the remote has the marker, expected none while a member is only in versions/late")
	}
	requireProgress(t, base, "/long is in versions/ after a path conflict")

	station.Send("--again", "--root", filepath.Dir(directory), clitest.WriteRandomFile(t, filepath.Join(directory, "COMPLETE"), 1))
	station.Visit(base)
	clitest.WaitUntil(t, "both markers are archived", func() bool { return base.GetStatus().UnarchivedFiles == 0 })
}
