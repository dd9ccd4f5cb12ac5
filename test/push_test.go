package test

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// pushFleet is a running chain of a base, a truck and a station.
type pushFleet struct {
	*testing.T
	*clitest.Fleet
	base, truck, station *clitest.Node
}

func startPushFleet(t *testing.T, stationHook ...string) pushFleet {
	t.Parallel()
	f := clitest.NewFleet(t)
	return pushFleet{
		t, f, f.Base.Start(), f.AddNode("truck-1", "relay", "--kind", "truck").Start(),
		f.AddNode("volcano", "station").Configure(func(c *config.Config) { c.InboxHook = stationHook }).Start(),
	}
}

func (p pushFleet) runPush(arguments ...string) api.Push {
	p.Helper()
	return clitest.DecodeLines[api.Push](p.T, p.base.MustRun(append(arguments, "--json", "--fleet", p.Directory)...))[0]
}

func (p pushFleet) writeSource(name, content string) string {
	path := filepath.Join(p.TempDir(), name)
	requireSuccess(p.T, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// runRoundTrip takes the truck from the base to the station and back.
func (p pushFleet) runRoundTrip() {
	for _, peer := range []*clitest.Node{p.base, p.station, p.base} {
		p.truck.Visit(peer)
	}
}

func (p pushFleet) getAppliedAtBase(node *clitest.Node) api.PushOutcome {
	members := p.base.GetStatus().Fleet
	return members[slices.IndexFunc(members, func(m api.Member) bool { return m.Name == node.Name })].Applied
}

func (p pushFleet) waitForOutcome(node *clitest.Node, expected string) {
	p.Helper()
	clitest.WaitUntil(p.T, node.Name+" reports "+expected, func() bool {
		status, err := api.NewClient(node.Directory).GetStatus(p.Context())
		node.Address = status.ListenAddress // a restart selects another free port
		return err == nil && strings.HasPrefix(status.Applied.Describe(), expected)
	})
}

func TestPushReachesOnlyItsRecipientAndExactlyOnce(t *testing.T) {
	p := startPushFleet(t, "sh", "-c", `echo "$COURIER_PATH" >>hook.log`)
	source := filepath.Join(t.TempDir(), "firmware")
	clitest.WriteRandomFile(t, filepath.Join(source, "v2", "image é.bin"), 700_000)
	clitest.WriteRandomFile(t, filepath.Join(source, "empty"), 0)
	push := p.runPush("push", "--to", "Volcano", source)
	p.truck.Visit(p.base)
	p.truck.Kill()
	p.truck.Start().Visit(p.station)

	inbox, hookLog := filepath.Join(p.station.Directory, "inbox"), filepath.Join(p.station.Directory, "hook.log")
	clitest.CompareTrees(t, filepath.Join(inbox, "firmware"), source)
	const expectedLog = "firmware/empty\nfirmware/v2/image é.bin\n"
	clitest.WaitUntil(t, "the hook has run", func() bool {
		log, _ := os.ReadFile(hookLog)
		return string(log) == expectedLog
	})
	if _, err := os.Stat(filepath.Join(p.truck.Directory, "inbox")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the truck has an inbox (error %v), expected it only to carry the push", err)
	}

	// The truck still has the pieces, and the station forgets all but push.state.
	p.station.Stop()
	requireSuccess(t, errors.Join(os.RemoveAll(inbox), os.RemoveAll(filepath.Join(p.station.Directory, "store"))))
	p.station.MustRun("init", "store")
	p.truck.Visit(p.station.Start())
	if _, err := os.Stat(inbox); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the inbox exists again (error %v), expected no second delivery", err)
	}

	p.truck.Visit(p.base)
	if applied, pending := p.getAppliedAtBase(p.station), p.truck.GetStatus().Pushes; applied.FilesSequence != 1 || len(pending) > 0 {
		t.Errorf("the base shows %+v and the truck has %v, expected push 1 to be applied and settled", applied, pending)
	}
	p.waitForDeletedPieces(p.truck)
	p.base.MustRun("expire", "--fleet", p.Directory, push.ID) // The base retains it for a replay.
	p.waitForDeletedPieces(p.base)
}

func (p pushFleet) waitForDeletedPieces(node *clitest.Node) {
	p.Helper()
	clitest.WaitUntil(p.T, node.Name+" has deleted the pieces", func() bool {
		packs, err := os.ReadDir(filepath.Join(node.Directory, "store", "push", "packs"))
		return err == nil && len(packs) == 0
	})
}

func TestExpiredPushIsNotDelivered(t *testing.T) {
	p := startPushFleet(t)
	expired := p.runPush("push", "--to", "station", p.writeSource("wrong", "1"))
	p.truck.Visit(p.base)
	p.base.MustRun("expire", "--fleet", p.Directory, expired.ID)
	p.runPush("push", "--to", "all", p.writeSource("right", "2"))
	p.runRoundTrip()
	for _, node := range []*clitest.Node{p.truck, p.station} {
		if entries, err := os.ReadDir(filepath.Join(node.Directory, "inbox")); len(entries) != 1 || entries[0].Name() != "right" {
			t.Errorf("the inbox of %s has %v (error %v), expected only the second push", node.Name, entries, err)
		}
	}
}

func TestPushedSettingsAreKeptOnlyIfTheyWork(t *testing.T) {
	p := startPushFleet(t)
	for _, step := range []struct{ patch, expected string }{
		{"\ufeffquota = '5GB'\r\n", "config 1"},
		{"[[watch]]\ndirectory = 'absent'\n", "config 1, push 2 failed (the setting watch[0].directory"},
	} {
		p.runPush("config", "push", "--to", "volcano", p.writeSource("patch.toml", step.patch))
		p.truck.Visit(p.base)
		p.truck.Visit(p.station)
		p.waitForOutcome(p.station, step.expected)
		p.runRoundTrip()
		if output := p.base.MustRun("status", "--fleet"); !strings.Contains(output, step.expected) {
			t.Errorf("after the patch %q, status --fleet prints\n%s\nexpected %q", step.patch, output, step.expected)
		}
		if settings, err := config.Load(p.station.Directory); settings.Quota != 5e9 || len(settings.Watches) > 0 {
			t.Errorf("after the patch %q, courier.toml has %+v (error %v), expected only the first quota to change", step.patch, settings, err)
		}
	}
}

func TestInvalidPushesAreRefused(t *testing.T) {
	p := startPushFleet(t)
	file, otherFleet := p.writeSource("file", "qouta = '1TB'"), clitest.NewFleet(t)
	for expected, arguments := range map[string][]string{
		"no recipient":          {"push", file},
		`role "drone"`:          {"push", "--to", "drone", file},
		"no such file":          {"push", "--to", "all", file, file + "-absent"},
		"contain no file":       {"push", "--to", "all", t.TempDir()},
		`1: unknown key "qouta`: {"config", "push", "--to", "all", file},
		"sets no key":           {"config", "push", "--to", "all", p.writeSource("empty", "# nothing\n")},
		"not that of this base": {"push", "--to", "base", "--fleet", otherFleet.Directory, file},
	} {
		if !slices.Contains(arguments, "--fleet") {
			arguments = append(arguments, "--fleet", p.Directory)
		}
		if result := p.base.Run(arguments...); result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
			t.Errorf("courier %v gave %+v, expected an error with %q", arguments, result, expected)
		}
	}
	if pending := p.base.GetStatus().Pushes; len(pending) > 0 {
		t.Errorf("the base has the pushes %v, expected none", pending)
	}
}

// checkFleetUpgrade runs the runbook's section with a hook that records the binary, and starts a trial only at the relay.
func checkFleetUpgrade(p *procedure) {
	p.variables["HOOK"] = filepath.Join(p.sourceDirectory, "hook")
	hook := "#!/bin/sh\ncp \"$COURIER_DESTINATION\" upgraded\n[ ! -e is-relay ] || install upgraded \"$COURIER_NEW_BINARY\"\n"
	binaryPath := p.writeSource("dist/courier-linux-"+runtime.GOARCH, 0)
	requireSuccess(p.T, os.WriteFile(p.variables["HOOK"], []byte(hook), 0o700))
	requireSuccess(p.T, os.WriteFile(filepath.Join(p.relay.Directory, "is-relay"), nil, 0o600))
	requireSuccess(p.T, os.WriteFile(binaryPath, []byte("#!/bin/sh\nexec '"+clitest.GetBinary(p.T)+"' \"$@\"\n"), 0o600))
	// The relay has not reported to the base yet.
	requireExit(p.T, p.base.Run("push", "--fleet", p.fleet.Directory, "--to", "all", binaryPath), 1, "--first NODE")
	p.relay.Visit(p.base)
	p.runBlock(p.base, p.takeBlock())

	var holdReason string
	clitest.WaitUntil(p, "the base has decided the second stage", func() bool {
		p.relay.Run("connect", p.base.Address) // It fails while the relay restarts.
		time.Sleep(time.Second)
		p.relay.Run("disconnect", p.base.Address)
		result := p.base.GetStatus().PushHistory[2].Results[0]
		holdReason = cmp.Or(result.HoldReason, holdReason)
		return result.State != api.PushHeld
	})
	p.requireMatch(holdReason, "awaits push 2 at truck-07, which has not reported a contact with the new binary")
	p.relay.Visit(p.base)
	p.relay.Visit(p.station)
	clitest.WaitUntil(p, "the station has run the hook", func() bool {
		_, err := os.Stat(filepath.Join(p.station.Directory, "upgraded"))
		return err == nil
	})
	p.station.Address = p.station.GetStatus().ListenAddress
	p.relay.Visit(p.station)
	p.relay.Visit(p.base)
	p.requireMatch(p.runBlock(p.base, p.takeBlock()), `volcano.*files 3, config 1.*\ntruck-07.*files 2, config 1`)
}
