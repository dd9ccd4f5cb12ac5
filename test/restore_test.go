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

// restoreTest is a running base, a station and two relays that have all met.
type restoreTest struct {
	*testing.T
	fleet                       *clitest.Fleet
	base, station, truck, drone *clitest.Node
}

func newRestoreTest(t *testing.T) restoreTest {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base := testFleet.Base.Start()
	relays := startRelays(testFleet, 2)
	x := restoreTest{t, testFleet, base, testFleet.AddNode("station", "station").Start(), relays[0], relays[1]}
	for _, relay := range relays {
		makeRoundTrip(relay, x.station, x.base)
	}
	return x
}

// backUpNode copies the node's whole directory. The result restarts the node from that copy.
func (x restoreTest) backUpNode(node *clitest.Node) (restore func()) {
	backup := filepath.Join(x.TempDir(), "backup")
	node.Stop()
	requireSuccess(x.T, os.CopyFS(backup, os.DirFS(node.Directory)))
	node.Start()
	return func() {
		node.Destroy()
		requireSuccess(x.T, os.CopyFS(node.Directory, os.DirFS(backup)))
		node.Start()
	}
}

// sendText sends a new source file, and returns its path and its ID.
func (x restoreTest) sendText(name, text string) (sourcePath, id string) {
	sourcePath = filepath.Join(x.TempDir(), name)
	requireSuccess(x.T, os.WriteFile(sourcePath, []byte(text), 0o644))
	return sourcePath, x.station.Send(sourcePath)[0].ID
}

func (x restoreTest) runRoundTrip() { makeRoundTrip(x.truck, x.station, x.base) }

// expectOutput waits for the expected files of a base, and then requires that it has no other.
func (x restoreTest) expectOutput(base *clitest.Node, expected map[string]string) {
	x.Helper()
	for name, text := range expected {
		clitest.WaitUntil(x, fmt.Sprintf("%s holds %q", name, text), func() bool {
			content, _ := os.ReadFile(base.GetDeliveredPath("station", name))
			return string(content) == text
		})
	}
	if files := clitest.SummarizeTree(x, base.GetDeliveredPath("", "")); len(files) != len(expected) {
		x.Fatalf("the output has %q, expected %q", slices.Sorted(maps.Keys(files)), expected)
	}
}

func TestRestoredBaseHoldsBackOnlyWhatTheOriginalMayHaveDelivered(t *testing.T) {
	x := newRestoreTest(t)
	restore := x.backUpNode(x.base)
	x.sendText("delivered", "1")
	x.drone.Visit(x.station)
	x.truck.Visit(x.station)
	x.truck.Visit(x.base)
	x.sendText("in-flight", "2")
	x.drone.Visit(x.station)
	x.sendText("waiting", "3")
	x.station.Stop()
	x.station.Start()

	restore()
	x.drone.Visit(x.base)
	x.expectOutput(x.base, nil)
	x.base.Kill()
	x.base.Start()
	makeRoundTrip(x.drone, x.station, x.base)
	x.expectOutput(x.base, map[string]string{"waiting": "3"})
	x.station.Kill()
	x.station.Start()
	x.sendText("later", "4")
	x.runRoundTrip()
	x.expectOutput(x.base, map[string]string{"waiting": "3", "later": "4"})
	if !hasWarningCode(x.base, "history_lost") {
		t.Error("the base holds a file back without the warning history_lost")
	}

	x.base.MustRun("confirm")
	x.expectOutput(x.base, map[string]string{"in-flight": "2", "waiting": "3", "later": "4"})
}

func TestBaseThatIsRestoredTwiceNeedsNoOperatorForNewFiles(t *testing.T) {
	x := newRestoreTest(t)
	restore := x.backUpNode(x.base)
	for _, name := range []string{"first", "second"} {
		restore()
		x.truck.Visit(x.base)
		x.sendText(name, name)
		x.runRoundTrip()
		x.expectOutput(x.base, map[string]string{name: name})
		if hasWarningCode(x.base, "history_lost") {
			t.Errorf("after the %s restore: history_lost, although nothing is held back", name)
		}
	}
}

func TestExactlyOneOfTwoRunningBasesContinues(t *testing.T) {
	x := newRestoreTest(t)
	x.base.Stop()
	bases := []*clitest.Node{startCopy(t, x.base), x.base.Start()}
	for _, base := range slices.Repeat(bases, 2) {
		x.truck.Visit(base)
	}
	x.sendText("event", "1")
	x.truck.Visit(x.station)
	x.drone.Visit(x.station)
	x.truck.Visit(bases[0])
	x.drone.Visit(bases[1])
	if hasWarningCode(bases[0], "history_lost") {
		slices.Reverse(bases)
	}
	x.expectOutput(bases[0], map[string]string{"event": "1"})
	x.expectOutput(bases[1], nil)
	if !hasWarningCode(bases[1], "history_lost") {
		t.Error("neither base has the warning history_lost")
	}
}

func TestBaseNoticesARunOfAnotherMachineBeforeAnyAck(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	clone := startCopy(t, testFleet.Base) // has no lineage yet, and so starts as an original
	relay := testFleet.AddNode("truck", "relay").Start()
	relay.Visit(testFleet.Base.Start())
	for index := range 2 { // Its gossip generation outranks the other's.
		testFleet.AddNode(fmt.Sprint("drone-", index), "relay").Start().Visit(clone)
		clone.Stop()
		clone.Start()
	}
	for _, isExpected := range []bool{false, true} {
		if hasWarning := hasWarningCode(clone, "history_lost"); hasWarning != isExpected {
			t.Fatalf("history_lost: %t, expected %t", hasWarning, isExpected)
		}
		relay.Visit(clone)
	}
}

func TestBaseReportsAndFetchesDeliveriesThatItsHistoryLacks(t *testing.T) {
	x := newRestoreTest(t)
	restore := x.backUpNode(x.base)
	_, id := x.sendText("by-id", "1")
	x.sendText("by-pattern.jpg", "2")
	x.sendText("by-date", "3")
	x.sendText("day", "old")
	x.runRoundTrip()
	restore()
	clitest.WriteRandomFile(t, x.base.GetDeliveredPath("station", "day"), 3) // rescued from the old disk
	x.base.MustRun("confirm")
	x.sendText("day", "new")
	x.runRoundTrip()
	if !hasWarningCode(x.base, "version_unconfirmed") {
		t.Error("the station has not answered the takeover, and the warning version_unconfirmed is missing")
	}
	x.runRoundTrip()
	expected := map[string]string{"day": "new"}
	x.expectOutput(x.base, expected)
	if files := x.base.ListFiles("--state", "delivered"); len(files) != 5 || hasWarningCode(x.base, "history_incomplete") {
		t.Errorf("the base lists %+v, expected 5 files and no warning history_incomplete", files)
	}
	requireExit(t, x.base.Run("verify"), 1, "verification failed")

	for _, step := range [][3]string{{id, "by-id", "1"}, {"*.jpg", "by-pattern.jpg", "2"}, {"--since=1d", "by-date", "3"}} {
		x.base.MustRun("request", "resend", step[0])
		clitest.WaitUntil(t, step[1]+" is accepted again", func() bool {
			x.runRoundTrip()
			return len(x.station.ListFiles(step[1])) == 2
		})
		x.runRoundTrip()
		expected[step[1]] = step[2]
		x.expectOutput(x.base, expected)
	}
	if open := x.base.MustRun("request", "list"); open != "" {
		t.Errorf("open requests after the resends: %s", open)
	}
	requireExit(t, x.base.Run("verify"), 1, "verification failed for 1 file") // the old version of "day"
}

func TestRestoredStationDoesNotAnswerFromItsOldStore(t *testing.T) {
	x := newRestoreTest(t)
	reverted, _ := x.sendText("calibration", "good")
	x.runRoundTrip()
	expired, expiredID := x.sendText("expired", "needed after all")
	restore := x.backUpNode(x.station)
	x.station.MustRun("expire", expiredID)
	x.sendText("calibration", "mistake")
	x.runRoundTrip()

	restore()
	x.station.Send(reverted, expired)
	x.runRoundTrip()
	x.expectOutput(x.base, map[string]string{"calibration": "good", "expired": "needed after all"})
	if repeated := x.station.Send(reverted)[0]; !repeated.Duplicate {
		t.Errorf("a second send returned %+v, expected the ID of the first", repeated)
	}
}

func TestRestoredStationDoesNotClaimThatAllIsDelivered(t *testing.T) {
	x := newRestoreTest(t)
	restore := x.backUpNode(x.station)
	x.sendText("lost", "1")
	x.truck.Visit(x.station)
	restore()
	for range 2 { // before and after the catalogue returns
		requireExit(t, x.station.Run("wait", "--until", "delivered", "--timeout", "500ms"), 1, "timed out")
		x.truck.Visit(x.station)
	}
	x.runRoundTrip()
	x.station.Wait(api.ConditionDelivered)
}

func TestResendByARestoredStationKeepsTheNewerVersion(t *testing.T) {
	x := newRestoreTest(t)
	x.sendText("day", "old")
	x.runRoundTrip()
	restore := x.backUpNode(x.station)
	x.sendText("day", "new")
	x.truck.Visit(x.station)
	x.base.MustRun("request", "resend", "day")
	x.truck.Visit(x.base)
	restore()
	clitest.WaitUntil(t, "the old version arrives again", func() bool {
		x.runRoundTrip()
		return len(x.base.ListFiles("--state", "delivered")) == 3
	})
	x.expectOutput(x.base, map[string]string{"day": "new"})
}

func TestEmptiedStationSupersedesAVersionFromTheFutureThroughANewRelay(t *testing.T) {
	x := newRestoreTest(t)
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "frame"), 100)
	requireSuccess(t, os.Chtimes(source, time.Time{}, time.Now().AddDate(5, 0, 0)))
	x.station.Send(source)
	x.runRoundTrip()
	x.station.Kill()
	requireSuccess(t, os.RemoveAll(filepath.Join(x.station.Directory, "store")))
	x.station.MustRun("init", "store")
	x.station.Start()
	x.sendText("frame", "new")
	relay := x.fleet.AddNode("new", "relay").Start()
	relay.Visit(x.station)
	relay.Visit(x.base)
	x.expectOutput(x.base, map[string]string{"frame": "new"})
}

func TestResendIsRetriedWhenItsSourceReturns(t *testing.T) {
	x := newRestoreTest(t)
	source, _ := x.sendText("event", "1")
	x.runRoundTrip()
	requireSuccess(t, os.Remove(x.base.GetDeliveredPath("station", "event")))
	requireSuccess(t, os.Rename(source, source+".absent"))
	x.base.MustRun("request", "resend", "event")
	x.station.Connect(x.base)
	clitest.WaitUntil(t, "the resend fails", func() bool { return strings.Contains(x.station.ReadLog(), "cannot send a requested file again") })
	requireSuccess(t, os.Rename(source+".absent", source))
	x.expectOutput(x.base, map[string]string{"event": "1"})
}

func TestMarkEndsWithTheRelaysKey(t *testing.T) {
	x := newRestoreTest(t)
	x.base.MustRun("relay", "mark", x.drone.Name, "lost")
	x.runRoundTrip()
	x.drone.Destroy()
	x.sendText("event", "1")
	makeRoundTrip(x.fleet.AddNode(x.drone.Name, "relay", "--replace").Start(), x.station, x.base)
	x.expectOutput(x.base, map[string]string{"event": "1"})
}

func TestDeliveryThatOvertakesAnExpiryCountsAsDelivered(t *testing.T) {
	x := newRestoreTest(t)
	_, id := x.sendText("event", "1")
	x.truck.Visit(x.station)
	x.station.MustRun("expire", id)
	x.truck.Visit(x.base)
	x.truck.Visit(x.station)
	expectFileState(t, x.station, id, fleet.FileDelivered)
	if status := x.station.GetStatus(); status.DeliveredFiles != 1 || status.ExpiredFiles != 0 {
		t.Errorf("%d delivered and %d expired files, expected 1 and 0", status.DeliveredFiles, status.ExpiredFiles)
	}
}
