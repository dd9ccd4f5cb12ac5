package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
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
	readBinary := func(node *clitest.Node) string {
		content, _ := os.ReadFile(filepath.Join(node.Directory, "inbox", "courier-linux-arm64"))
		return string(content)
	}
	waitForSecondStage := func(expected api.PushState) {
		clitest.WaitUntil(t, "the second stage is "+string(expected), func() bool {
			p.truck.Visit(p.base)
			history := p.base.GetStatus().PushHistory
			return slices.Equal(history[len(history)-1].Results, []api.PushResult{{Node: "volcano", State: expected}})
		})
	}
	p.truck.Visit(p.base)
	p.runPush("push", "--to", "truck-1,volcano", p.writeSource("courier-linux-arm64", "the truck has no hook to try it"))
	waitForSecondStage(api.PushAbandoned)

	// With --first, this hook accepts a good binary without the 30 s of a trial.
	const hook = `inbox_hook = ['sh', '-c', 'grep -q good "$COURIER_DESTINATION" || touch "$COURIER_NEW_BINARY"']`
	p.runPush("config", "push", "--to", "truck", p.writeSource("patch.toml", hook))
	p.truck.Visit(p.base)
	p.waitForOutcome(p.truck, "files 1, config 3")

	p.runPush("push", "--to", "all", "--first", "truck-1", p.writeSource("courier-linux-arm64", "good"))
	p.base.Kill()
	p.base.Start()
	waitForSecondStage(api.PushPending)
	p.runPush("push", "--to", "all", p.writeSource("courier-linux-arm64", "faulty"))
	later, drone := p.AddNode("truck-2", "relay", "--kind", "truck").Start(), p.AddNode("drone-1", "relay", "--kind", "drone").Start()
	p.truck.Visit(p.base)
	p.waitForOutcome(p.truck, "files 6, config 3, push 6 failed")
	waitForSecondStage(api.PushAbandoned)

	p.waitForOutcome(later, "config 3")
	later.Visit(p.base)
	p.waitForOutcome(later, "files 5, config 3")
	p.runRoundTrip()
	if station, relay := readBinary(p.station), readBinary(later); station != "good" || relay != "good" {
		t.Errorf("the station has the binary %q and the later relay %q, expected the good one", station, relay)
	}
	if settings, err := config.Load(drone.Directory); err != nil || len(settings.InboxHook) > 0 {
		t.Errorf("the drone has the hook %q (error %v), expected only trucks to get it", settings.InboxHook, err)
	}
}

func TestReplacementWithItsOwnSettingsGetsNoEarlierOnes(t *testing.T) {
	p := startPushFleet(t)
	p.runPush("config", "push", "--to", "volcano", p.writeSource("patch.toml", "quota = '5GB'"))
	for directory, expected := range map[string]bool{t.TempDir(): true, filepath.Dir(p.writeSource(config.FileName, "quota = '9GB'")): false} {
		clitest.MustRun(t, "init", "node", directory, "--fleet", p.Directory, "--name", "volcano", "--role", "station", "--replace")
		if _, err := os.Stat(filepath.Join(directory, "desired")); (err == nil) != expected {
			t.Errorf("Stat of the stored pushes = %v, expected them to exist: %t", err, expected)
		}
	}
}
