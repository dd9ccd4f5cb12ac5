package release

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

// A snapshot of a fleet has its directories, and what its release printed just before the nodes were killed.
const (
	stationListingName = "station-files.jsonl"
	baseEventsName     = "base-events.jsonl"
)

func getSnapshotPath(version, name string) string {
	return "testdata/" + version + "/" + name + ".tar.gz"
}

func getBinaryVersion(t *testing.T) string {
	release, _, _ := strings.Cut(strings.Fields(clitest.MustRun(t, "--version"))[2], "+")
	return release
}

// enrollSnapshotFleet starts a base with a hook, a station and three relays that have all met.
func enrollSnapshotFleet(t *testing.T) deltaFleet {
	requireReleasedBinary(t)
	f := openDeltaFleet(t)
	clitest.MustRun(t, "init", "fleet", filepath.Join(f.directory, "fleet"))
	startNewNode(t, f.base, "base", baseSettings)
	startNewNode(t, f.station, "station", "")
	f.enableHook()
	for _, relay := range f.listRelays() {
		startNewNode(t, relay, "relay", "")
		f.makeRoundTrip(relay)
	}
	return f
}

func (f deltaFleet) listRelays() []*clitest.Node { return []*clitest.Node{f.truck, f.drone, f.van} }

func (f deltaFleet) makeRoundTrip(relay *clitest.Node) {
	for _, stop := range []*clitest.Node{f.station, f.base, f.station} {
		relay.Visit(stop)
	}
}

// sendSmallFiles sends so many files below directory that the last ones are members of a bundle.
func (f deltaFleet) sendSmallFiles(directory string, flags ...string) []api.File {
	root := f.t.TempDir()
	for index := range 80 {
		pinnedFile{fmt.Sprintf("%s/%d.txt", directory, index), 1, 10 * index}.writeSource(f.t, root)
	}
	return f.station.Send(append(flags, filepath.Join(root, directory))...)
}

// saveSnapshot kills the fleet and otherNodes, and archives them.
func (f deltaFleet) saveSnapshot(name string, otherNodes ...*clitest.Node) {
	for fileName, output := range map[string]string{
		stationListingName: f.station.MustRun("files", "--json"), baseEventsName: f.base.MustRun("events", "--json"),
	} {
		requireSuccess(f.t, os.WriteFile(filepath.Join(f.directory, fileName), []byte(output), 0o644))
	}
	for _, node := range slices.Concat([]*clitest.Node{f.base, f.station}, f.listRelays(), otherNodes) {
		node.Kill()
	}
	archiveDirectory(f.t, f.directory, getSnapshotPath(getBinaryVersion(f.t), name))
}

func readSnapshotLines[T any](f deltaFleet, name string) []T {
	output, err := os.ReadFile(filepath.Join(f.directory, name))
	requireSuccess(f.t, err)
	return clitest.DecodeLines[T](f.t, string(output))
}

// listSnapshotFiles returns the files below directory that the release's station had accepted and not expired.
func (f deltaFleet) listSnapshotFiles(directory string) []api.File {
	f.t.Helper()
	files := slices.DeleteFunc(readSnapshotLines[api.File](f, stationListingName), func(file api.File) bool {
		return file.State == fleet.FileExpired || !strings.HasPrefix(string(file.Path), directory)
	})
	if len(files) == 0 {
		f.t.Fatalf("the snapshot has no file below %q", directory)
	}
	return files
}

// waitForSnapshotFiles returns once the tree of base has each of files with its hash.
func waitForSnapshotFiles(t *testing.T, base *clitest.Node, files []api.File) {
	t.Helper()
	clitest.WaitUntil(t, fmt.Sprintf("%s has %d files of the snapshot", base.Name, len(files)), func() bool {
		return !slices.ContainsFunc(files, func(file api.File) bool {
			content, err := os.ReadFile(base.GetDeliveredPath("station", string(file.Path)))
			return err != nil || computeSHA256(content) != file.SHA256
		})
	})
}

// checkEvents requires that the feed starts with the release's events under their cursors, and has one delivery for each of files.
func (f deltaFleet) checkEvents(files []api.File) {
	f.t.Helper()
	var events []api.Event
	var deliveryCounts map[string]int
	clitest.WaitUntil(f.t, "each delivery has an event", func() bool {
		events, deliveryCounts = clitest.DecodeLines[api.Event](f.t, f.base.MustRun("events", "--json")), map[string]int{}
		for _, event := range events {
			if event.Type == "delivered" {
				deliveryCounts[event.ID]++
			}
		}
		return len(deliveryCounts) >= len(files)
	})
	for _, file := range files {
		if deliveryCounts[file.ID] != 1 {
			f.t.Errorf("%s has %d deliveries in the feed, expected 1", file.Path, deliveryCounts[file.ID])
		}
	}
	if len(deliveryCounts) != len(files) {
		f.t.Errorf("the feed has deliveries of %d files, expected %d", len(deliveryCounts), len(files))
	}
	released := readSnapshotLines[api.Event](f, baseEventsName)
	if len(events) < len(released) || !slices.EqualFunc(released, events[:len(released)], func(a, b api.Event) bool {
		return a.Cursor == b.Cursor && a.Type == b.Type && a.ID == b.ID && a.Path == b.Path
	}) {
		f.t.Errorf("the feed is %+v, expected it to start with %+v", events, released)
	}
}
