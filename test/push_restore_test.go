package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

// backUp copies the directories of a running node, and returns a function that restarts it from that copy.
func (p pushFleet) backUp(node *clitest.Node, directories ...string) (restore func()) {
	backups := map[string]string{}
	node.Stop()
	for _, directory := range directories {
		backups[directory] = p.TempDir()
		requireSuccess(p.T, os.CopyFS(backups[directory], os.DirFS(directory)))
	}
	node.Start()
	return func() {
		node.Stop()
		for directory, backup := range backups {
			requireSuccess(p.T, os.RemoveAll(directory))
			requireSuccess(p.T, os.CopyFS(directory, os.DirFS(backup)))
		}
		node.Start()
	}
}

func (p pushFleet) pushCalibration(content string) {
	p.runPush("push", "--to", "volcano", p.writeSource("calibration", content))
}

func (p pushFleet) requireCalibration(expected string) {
	p.Helper()
	if content, err := os.ReadFile(filepath.Join(p.station.Directory, "inbox", "calibration")); string(content) != expected {
		p.Fatalf("the inbox has %q (error %v), expected %q", content, err, expected)
	}
}

func TestPushOfARestoredBaseSupersedesThePushesThatItForgot(t *testing.T) {
	p := startPushFleet(t)
	restore := p.backUp(p.base, p.base.Directory, p.Directory)
	p.pushCalibration("first")
	p.pushCalibration("second")
	p.runRoundTrip()
	p.pushCalibration("still on the truck")
	p.truck.Visit(p.base)
	restore()
	p.pushCalibration("newest")
	p.runRoundTrip()
	p.requireCalibration("newest")
}

func TestRestoredNodeGetsTheNewestPushAgain(t *testing.T) {
	p := startPushFleet(t)
	parked := p.AddNode("parked", "relay").Start()
	restore := p.backUp(p.station, p.station.Directory)
	p.pushCalibration("superseded")
	parked.Visit(p.base)
	p.pushCalibration("newest")
	p.runRoundTrip()
	p.base.Stop()
	p.base.Start()
	for range 2 {
		p.waitForDeletedPieces(p.truck)
		restore()
		parked.Visit(p.station)
		p.runRoundTrip()
		p.runRoundTrip()
		p.requireCalibration("newest")
	}
	if status := p.base.GetStatus(); len(status.Pushes) > 0 {
		t.Errorf("the base has the pending pushes %v, expected the replay to have ended", status.Pushes)
	}
}

func TestPushDoesNotAwaitALostRelayAndReachesItIfItReturns(t *testing.T) {
	p := startPushFleet(t)
	drone := p.AddNode("drone", "relay").Start()
	drone.Visit(p.base)
	p.base.MustRun("relay", "mark", "drone", "lost")
	p.runPush("push", "--to", "relay", p.writeSource("firmware", "1"))
	for _, step := range []struct {
		visitor       *clitest.Node
		expectedState api.PushState
	}{{p.truck, api.PushAbandoned}, {drone, api.PushApplied}} {
		step.visitor.Visit(p.base)
		expected := []api.PushResult{{Node: "drone", State: step.expectedState}, {Node: "truck-1", State: api.PushApplied}}
		if status := p.base.GetStatus(); len(status.Pushes) > 0 || !slices.Equal(status.PushHistory[0].Results, expected) {
			t.Fatalf("the base has the pending pushes %v and the history %+v, expected only the results %v", status.Pushes, status.PushHistory, expected)
		}
		p.base.MustRun("relay", "mark", "drone", "active")
	}
}
