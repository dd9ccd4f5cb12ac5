package test

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
)

func TestOnlyTheBaseReadsSettingsAndLogs(t *testing.T) {
	const secret = "hunter2-of-the-station"
	p := startPushFleet(t, "sh", "-c", "echo "+secret+" >&2; exit 1")
	p.runPush("push", "--to", "volcano", p.writeSource("file", "1"))
	p.runRoundTrip()
	clitest.WaitUntil(t, "the hook has failed", func() bool { return strings.Contains(p.station.ReadLog(), secret) })
	p.station.Stop()
	p.station.Start()
	requireExit(t, p.base.Run("log", "volcano"), 1, "no log")
	p.base.MustRun("log", "--request", "--fleet", p.Directory, "volcano")
	p.runRoundTrip()
	p.runRoundTrip() // The station withdraws its log.
	for _, arguments := range [][]string{{"config", "show", "Volcano"}, {"log", "volcano"}} {
		if output := p.base.MustRun(arguments...); !strings.Contains(output, secret) {
			t.Errorf("courier %v prints %q, expected %q", arguments, output, secret)
		}
		requireExit(t, p.truck.Run(arguments...), 1, "needs the base")
	}
	for path := range clitest.SummarizeTree(t, p.truck.Directory) {
		if content, _ := os.ReadFile(filepath.Join(p.truck.Directory, path)); strings.Contains(string(content), secret) {
			t.Errorf("the truck's file %q has the secret", path)
		}
	}
	if status := p.base.MustRun("status", "--json"); strings.Contains(status, secret) {
		t.Errorf("the status, which the page shows, has the secret: %s", status)
	}

	patch := p.writeSource("patch.toml", "loss_tolerance = 5\n[[watch]]\ndirectory = '/camera'")
	const expected = "volcano:\n- loss_tolerance = 2\n+ loss_tolerance = 5\n+ [[watch]]\n+ directory = '/camera'\n"
	if output := p.base.MustRun("config", "push", "--dry-run", "--fleet", p.Directory, "--to", "volcano", patch); output != expected || len(p.base.GetStatus().Pushes) > 0 {
		t.Errorf("config push --dry-run prints %q, expected %q and no push", output, expected)
	}
}

func TestUpgradeGoesToOneRelayFirstAndReachesLaterRelays(t *testing.T) {
	p := startPushFleet(t)
	waitForSecondStage := func(expected api.PushState) {
		clitest.WaitUntil(t, "the second stage is "+string(expected), func() bool {
			p.truck.Visit(p.base)
			history := p.base.GetStatus().PushHistory
			return slices.Equal(history[len(history)-1].Results, []api.PushResult{{Node: "volcano", State: expected}})
		})
	}
	p.truck.Visit(p.base)
	p.runPush("push", "--to", "truck-1,volcano", p.writeSource("courier-linux-"+runtime.GOARCH, "the truck has no hook to try it"))
	waitForSecondStage(api.PushAbandoned)

	const hook = `inbox_hook = ['sh', '-c', 'grep -q good "$COURIER_DESTINATION" || touch "$COURIER_NEW_BINARY"']`
	p.runPush("config", "push", "--to", "truck", p.writeSource("patch.toml", hook))
	p.truck.Visit(p.base)
	p.waitForOutcome(p.truck, "files 1, config 3")

	program := p.writeSource("program", "good") // It is not an upgrade, so its first stage needs no trial of 30 s.
	requireSuccess(t, os.Chmod(program, 0o700))
	p.runPush("push", "--to", "all", "--first", "truck-1", program)
	p.base.Kill()
	p.base.Start()
	waitForSecondStage(api.PushPending)
	p.runPush("push", "--to", "all", p.writeSource("courier-linux-"+runtime.GOARCH, "faulty"))
	later, drone := p.AddNode("truck-2", "relay", "--kind", "truck").Start(), p.AddNode("drone-1", "relay", "--kind", "drone").Start()
	p.truck.Visit(p.base)
	p.waitForOutcome(p.truck, "files 6, config 3, push 6 failed")
	waitForSecondStage(api.PushAbandoned)

	p.waitForOutcome(later, "config 3")
	later.Visit(p.base)
	p.waitForOutcome(later, "files 5, config 3")
	clitest.WaitUntil(t, "the base shows the result of push 5 at the later relay", func() bool {
		later.Visit(p.base)
		return slices.Contains(p.base.GetStatus().PushHistory[4].Results, api.PushResult{Node: later.Name, State: api.PushApplied})
	})
	p.runRoundTrip()
	for _, node := range []*clitest.Node{p.station, later} {
		if entries, err := os.ReadDir(filepath.Join(node.Directory, "inbox")); len(entries) != 1 || entries[0].Name() != "program" {
			t.Errorf("the inbox of %s has %v (error %v), expected only the program", node.Name, entries, err)
		}
	}
	if settings, err := config.Load(drone.Directory); err != nil || len(settings.InboxHook) > 0 {
		t.Errorf("the drone has the hook %q (error %v), expected only trucks to get it", settings.InboxHook, err)
	}
}

func TestUpgradeAwaitsATrialAtTheNodeThatFirstNames(t *testing.T) {
	p := startPushFleet(t)
	p.runPush("push", "--to", "all", "--first", "truck-1", p.writeSource("courier-linux-"+runtime.GOARCH, "invalid"))
	const expected = "volcano: awaits push 1 at truck-1, which has not reported a result"
	if output := p.base.Run("status", "--fleet").Stdout; !strings.Contains(output, expected) {
		t.Errorf("status --fleet prints %q, expected %q", output, expected)
	}
	var state api.PushState
	clitest.WaitUntil(t, "the base has decided the second stage", func() bool {
		p.truck.Visit(p.base)
		state = p.base.GetStatus().PushHistory[1].Results[0].State
		return state != api.PushHeld
	})
	if state != api.PushAbandoned {
		t.Errorf("the second stage is %s, expected %s because truck-1 has no inbox_hook", state, api.PushAbandoned)
	}
}

func TestUpgradeSendsNoBinaryThatNoNodeTries(t *testing.T) {
	p := startPushFleet(t)
	p.truck.Visit(p.base)
	nativeName := "courier-linux-" + runtime.GOARCH
	arguments := []string{"push", "--fleet", p.Directory, "--to", "all", p.writeSource(nativeName, "1"), p.writeSource("courier-linux-s390x", "2")}
	requireExit(t, p.base.Run(append(arguments, p.writeSource("SHA256SUMS", "3"))...), 1, "takes only binaries")
	requireExit(t, p.base.Run(arguments...), 0, "courier-linux-s390x is not sent")
	p.truck.Visit(p.base)
	if entries, err := os.ReadDir(filepath.Join(p.truck.Directory, "inbox")); len(entries) != 1 || entries[0].Name() != nativeName {
		t.Errorf("the truck's inbox has %v (error %v), expected only %s", entries, err, nativeName)
	}
	pushes, err := desired.Store{FS: vfs.OS, Directory: p.Directory}.ListPushes()
	if len(pushes) != 1 || !pushes[0].IsSecondStage || !slices.Equal(pushes[0].Paths, []string{nativeName}) {
		t.Errorf("later nodes get %+v (error %v), expected a second stage with only %s", pushes, err, nativeName)
	}
}

func TestLaterRelayAwaitsTheTrialOfTheOnlyOneOfItsKind(t *testing.T) {
	p := startPushFleet(t)
	p.truck.Visit(p.base)
	p.runPush("push", "--to", "truck", p.writeSource("courier-linux-"+runtime.GOARCH, "untried"))
	if pushes, err := (desired.Store{FS: vfs.OS, Directory: p.Directory}).ListPushes(); len(pushes) != 1 || !pushes[0].IsSecondStage {
		t.Errorf("later nodes get %+v (error %v), expected one second stage", pushes, err)
	}
}

func TestNewKeyKeepsLocalSettings(t *testing.T) {
	p := startPushFleet(t)
	p.runPush("config", "push", "--to", "truck", p.writeSource("patch.toml", "loss_tolerance = 5"))
	// truck-2 has not started, so it still stores the push from its first enrollment.
	for _, node := range []*clitest.Node{p.truck, p.AddNode("truck-2", "relay", "--kind", "truck")} {
		if node == p.truck {
			node.Stop()
		}
		node.Configure(func(settings *config.Config) { settings.LossTolerance = 3 })
		requireSuccess(t, os.Remove(filepath.Join(node.Directory, "identity.pem")))
		node.MustRun("recover", "--fleet", p.Directory, "--name", node.Name, "--approve", "new-key")
		if pushes, err := (desired.Store{FS: vfs.OS, Directory: node.Directory}).ListPushes(); err != nil || len(pushes) > 0 {
			t.Errorf("%s would apply %+v (error %v), expected no push", node.Name, pushes, err)
		}
	}
}

func TestReplacementWithItsOwnSettingsGetsNoEarlierOnes(t *testing.T) {
	p := startPushFleet(t)
	p.runPush("config", "push", "--to", "volcano", p.writeSource("patch.toml", "quota = '5GB'"))
	for directory, expected := range map[string]bool{t.TempDir(): true, filepath.Dir(p.writeSource(config.FileName, "quota = '9GB'")): false} {
		for range 2 { // A retry finds the courier.toml of the first attempt.
			clitest.MustRun(t, "init", "node", directory, "--fleet", p.Directory, "--name", "volcano", "--role", "station", "--replace")
		}
		if pushes, err := (desired.Store{FS: vfs.OS, Directory: directory}).ListPushes(); err != nil || (len(pushes) > 0) != expected {
			t.Errorf("ListPushes = %+v, %v, expected a push: %t", pushes, err, expected)
		}
	}
}
