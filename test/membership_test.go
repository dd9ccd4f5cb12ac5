package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

// sendRandomFile has station accept a new file of 600 kB.
func sendRandomFile(t *testing.T, station *clitest.Node, name string, sendFlags ...string) (sourcePath, id string) {
	t.Helper()
	sourcePath = clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), name), 600_000)
	return sourcePath, station.Send(append(sendFlags, sourcePath)...)[0].ID
}

func expectFileState(t *testing.T, node *clitest.Node, id string, expected fleet.FileState) {
	t.Helper()
	if file := node.ListFiles(id)[0]; file.State != expected {
		t.Fatalf("%s lists %+v, expected the state %s", node.Name, file, expected)
	}
}

func hasWarningCode(node *clitest.Node, code string) bool {
	return slices.ContainsFunc(node.GetStatus().Warnings, func(warning api.Warning) bool { return warning.Code == code })
}

func TestInitEnrollsSixtyRelaysOrNone(t *testing.T) {
	t.Parallel()
	testFleet, directory := clitest.NewFleet(t), t.TempDir()
	enrollTrucks := func(count, firstNumber string) clitest.Result {
		return clitest.Run(t, "init", "node", directory, "--fleet", testFleet.Directory, "--name", "truck", "--role", "relay", "--count", count, "--first-number", firstNumber)
	}
	requireExit(t, enrollTrucks("0", "1"), 2, "--count 0")
	requireExit(t, enrollTrucks("60", "1"), 0, "")
	requireExit(t, enrollTrucks("2", "0"), 1, `"truck-01" is already enrolled`)
	if entries, err := os.ReadDir(directory); len(entries) != 60 {
		t.Fatalf("%d node directories (%v), expected 60", len(entries), err)
	}
	clitest.OpenNode(t, "truck-60", filepath.Join(directory, "truck-60")).Start().Visit(testFleet.Base.Start())
}

func TestOnlyInitStoreRecreatesMissingStore(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	source, _ := sendRandomFile(t, station, "event")
	relay.Stop()
	requireSuccess(t, os.RemoveAll(filepath.Join(relay.Directory, "store")))
	requireExit(t, relay.Run("run", "--listen", "127.0.0.1:0", "--no-discovery"), 1, "courier recover")
	relay.MustRun("init", "store")
	relay.Start().Visit(station)
	relay.Stop()
	relay.MustRun("init", "store") // must keep the pieces
	relay.Start().Visit(base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event"), source)
}

func TestRevocationSpreadsEndsContactAndPurgesCustody(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	relays := startRelays(testFleet, 2)
	stolen, carrier := relays[0], relays[1]
	source, id := sendRandomFile(t, station, "event")
	isHolder := func() bool {
		return slices.ContainsFunc(station.ListFiles(id)[0].Holders, func(holder api.Holder) bool { return holder.Name == stolen.Name })
	}
	stolen.Connect(station)
	clitest.WaitUntil(t, "the relay holds pieces", isHolder)

	otherFleet := clitest.NewFleet(t)
	otherFleet.AddNode(stolen.Name, "relay")
	requireExit(t, base.Run("revoke", stolen.Name, "--fleet", otherFleet.Directory), 1, "invalid signature")
	requireExit(t, base.Run("revoke", "typo", "--fleet", testFleet.Directory), 1, "not enrolled")
	base.MustRun("revoke", stolen.Name, "--fleet", testFleet.Directory)
	base.Kill()
	carrier.Visit(base.Start())
	carrier.Visit(station)
	clitest.WaitUntil(t, "the stolen relay's contact ends", func() bool { return len(stolen.GetStatus().Contacts) == 0 })
	for range 2 {
		requireExit(t, stolen.Run("connect", station.Address), 1, "revoked")
		if isHolder() {
			t.Error("the revoked relay still counts as a holder")
		}
		station.Kill()
		station.Start()
	}
	if line := stolen.MustRun("status", "--brief"); !strings.HasPrefix(line, "fault") || !strings.Contains(line, "revoked") {
		t.Errorf("the revoked relay tells its driver %q, expected a fault with the cause", line)
	}

	replacement := testFleet.AddNode(stolen.Name, "relay", "--replace").Start()
	requireExit(t, base.Run("revoke", stolen.Name, "--fleet", testFleet.Directory), 2, "--generation 1")
	replacement.Visit(base)
	replacement.Visit(station)
	station.MustRun("revoke", stolen.Name, "--fleet", testFleet.Directory, "--generation", "1")
	if !isHolder() {
		t.Error("the replacement does not count as a holder")
	}
	carrier.Visit(base)
	replacement.Visit(base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event"), source)
}

func TestRevokedStationDeliversUpToCutOffAndFleetKeyExpiresTheRest(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	relay := startRelays(testFleet, 1)[0]
	_, firstID := sendRandomFile(t, station, "first")
	_, secondID := sendRandomFile(t, station, "second")
	_, forgedID := sendRandomFile(t, station, "forged")
	relay.Visit(station)
	requireExit(t, base.Run("revoke", "station", "--fleet", testFleet.Directory), 2, "--last-valid-file")
	for index, id := range []string{firstID, secondID} {
		base.MustRun("revoke", "station", "--fleet", testFleet.Directory, "--last-valid-file", id)
		relay.Visit(base)
		paths := slices.Sorted(maps.Keys(clitest.SummarizeTree(t, base.GetDeliveredPath("station", ""))))
		if expected := []string{"first", "second"}[:index+1]; !slices.Equal(paths, expected) {
			t.Fatalf("delivered %v with the cut-off %s, expected %v", paths, id, expected)
		}
	}
	requireExit(t, relay.Run("connect", station.Address), 1, "revoked")

	requireExit(t, relay.Run("expire", "--fleet", testFleet.Directory, forgedID+"0"), 1, "has not heard of")
	requireExit(t, relay.Run("expire", "--fleet", clitest.NewFleet(t).Directory, forgedID), 1, "invalid signature")
	relay.MustRun("expire", "--fleet", testFleet.Directory, forgedID)
	if status := relay.GetStatus(); status.UsedBytes != 0 {
		t.Errorf("the relay uses %d bytes after the expiry, expected 0", status.UsedBytes)
	}
}

func TestReplacedStationDeliversFilesOfBothKeys(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, old := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	relay := startRelays(testFleet, 1)[0]
	oldSource, oldID := sendRandomFile(t, old, "old")
	relay.Visit(old)
	if output := relay.MustRun("revoke", "station", "--fleet", testFleet.Directory, "--keep-known-files"); !strings.Contains(output, oldID) {
		t.Errorf("output = %q, expected the cut-off %s", output, oldID)
	}
	current := testFleet.AddNode("station", "station", "--replace").Start()
	newSource, _ := sendRandomFile(t, current, "new")
	makeRoundTrip(relay, current, base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "old"), oldSource)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "new"), newSource)
}

func TestMarksChangeProtectionAndRetiredRelayReportsSafeWipe(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	relay.Visit(base)
	source, id := sendRandomFile(t, station, "event", "--loss-tolerance", "0")
	relay.Visit(station)
	requireExit(t, station.Run("relay", "mark", "relay", "typo", "lost"), 1, `"typo"`)
	requireExit(t, station.Run("relay", "mark", "relay", "away"), 2, "--until")
	station.MustRun("relay", "mark", "relay", "away", "--until", "10d")
	expectFileState(t, station, id, fleet.FileProtected)
	station.MustRun("relay", "mark", "relay", "lost")
	station.Kill()
	expectFileState(t, station.Start(), id, fleet.FileAccepted)
	station.MustRun("relay", "mark", "relay", "active")
	expectFileState(t, station, id, fleet.FileProtected)

	station.MustRun("relay", "mark", "relay", "retired")
	sendRandomFile(t, station, "later")
	relay.Visit(station)
	if status := relay.GetStatus(); status.PendingFiles != 1 || !hasWarningCode(relay, "retired_not_empty") {
		t.Errorf("status = %+v, expected one file and the warning retired_not_empty", status)
	}
	relay.Visit(base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event"), source)
	if output := relay.MustRun("status"); !strings.Contains(output, "safe to wipe") {
		t.Errorf("status = %q, expected safe to wipe", output)
	}
}

func TestClonedRelaysAreReportedAndBothDeliver(t *testing.T) {
	t.Parallel()
	station, original, base := startChain(t)
	original.Stop()
	clone := startCopy(t, original)
	original.Start()
	for index := range 10 {
		name := fmt.Sprint("event-", index)
		source, _ := sendRandomFile(t, station, name)
		makeRoundTrip([]*clitest.Node{original, clone}[index%2], station, base)
		clitest.CompareTrees(t, base.GetDeliveredPath("station", name), source)
	}
	for _, node := range []*clitest.Node{station, base, original, clone} {
		if !hasWarningCode(node, "cloned_identity") {
			t.Errorf("%s has the warnings %+v, expected cloned_identity", node.Name, node.GetStatus().Warnings)
		}
	}
}

func TestConnectedClonesStopRepublishing(t *testing.T) {
	t.Parallel()
	station, original, base := startChain(t)
	original.Stop()
	clone := startCopy(t, original)
	source, _ := sendRandomFile(t, station, "event")
	original.Start().Connect(station)
	clone.Connect(base)
	station.Connect(base)
	station.Wait(api.ConditionDelivered)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event"), source)
	const maxHeartbeatBytes = 60 // less than one record
	clitest.WaitUntil(t, "the station receives only heartbeats", func() bool {
		before := station.GetStatus().Totals.ReceivedControlBytes
		time.Sleep(time.Second)
		receivedBytes := station.GetStatus().Totals.ReceivedControlBytes - before
		t.Logf("%d control bytes in 1 s", receivedBytes)
		return receivedBytes <= maxHeartbeatBytes
	})
}

func TestClonedBaseStopsAtTheFirstAckOfTheOriginal(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	clone, original, station := startCopy(t, testFleet.Base), testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	relays := startRelays(testFleet, 2)
	sendRandomFile(t, station, "first")
	makeRoundTrip(relays[0], station, original)
	sendRandomFile(t, station, "second")
	relays[0].Visit(station)
	relays[1].Visit(station)
	relays[0].Visit(original)
	for range 2 {
		relays[1].Visit(clone) // has the ack of the first file and all pieces of the second
		if files := clitest.SummarizeTree(t, clone.GetDeliveredPath("", "")); len(files) > 0 || !hasWarningCode(clone, "history_lost") {
			t.Fatalf("the clone delivered %v and has the warnings %+v, expected nothing and history_lost", files, clone.GetStatus().Warnings)
		}
		clone.Kill()
		clone.Start()
	}
	if hasWarningCode(original, "history_lost") {
		t.Error("the original has stopped, although only it has delivered files")
	}

	original.Stop() // The clone is now a restored backup.
	relays[0].Visit(clone)
	clone.MustRun("confirm")
	source, _ := sendRandomFile(t, station, "third")
	makeRoundTrip(relays[1], station, clone)
	clitest.CompareTrees(t, clone.GetDeliveredPath("station", ""), filepath.Dir(source))
}

func TestRunningBaseMarksARelayThatWasJustEnrolled(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base := testFleet.Base.Start()
	testFleet.AddNode("truck", "relay")
	base.MustRun("relay", "mark", "truck", "away", "--until", "3d")
}
