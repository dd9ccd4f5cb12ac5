package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func TestUpgradeKeepsOnlyABinaryThatWorks(t *testing.T) {
	script, err := filepath.Abs("../packaging/upgrade-hook.sh")
	requireSuccess(t, err)
	p := startPushFleet(t, script)
	p.station.Send(p.writeSource("backlog", "content"))
	startLog := filepath.Join(t.TempDir(), "starts")
	// The stand-ins for a release pass the dry run, and then run command.
	wrapBinary := func(command string) string {
		return fmt.Sprintf("#!/bin/sh\ncase $* in *--dry-run*) ;; *) %s ;; esac\nexec '%s' \"$@\"\n", command, clitest.GetBinary(t))
	}
	pushBinary := func(content string) {
		p.runPush("push", "--to", "volcano", p.writeSource("courier-linux-"+runtime.GOARCH, content))
		p.truck.Visit(p.base)
		p.truck.Connect(p.station)
	}
	waitForStarts := func(expected string) {
		clitest.WaitUntil(t, "the log of starts is "+expected, func() bool {
			starts, _ := os.ReadFile(startLog)
			return string(starts) == expected
		})
	}
	for index, content := range []string{"", "#!/bin/sh\n"} {
		pushBinary(content)
		p.waitForOutcome(p.station, fmt.Sprintf("files %d, push %[1]d failed (the node failed the dry run", index+1))
	}

	pushBinary(wrapBinary("printf F >>" + startLog + "; exit 2"))
	waitForStarts("F")
	for range 5 {
		requireExit(t, p.station.Run("run", "--listen", clitest.NewListenAddress(), "--no-discovery"), 2, "")
	}
	p.waitForOutcome(p.station.Start(), "files 3, push 3 failed (the node kept stopping")

	pushBinary(wrapBinary("printf W >>" + startLog))
	waitForStarts("FFFFFFW")
	p.station.Kill()
	p.waitForOutcome(p.station.Start(), "files 4, trying push 4")
	waitForStarts("FFFFFFWW")
	p.runRoundTrip()
	var states []api.PushState
	for _, push := range p.base.GetStatus().PushHistory[:3] {
		states = append(states, push.Results[0].State)
	}
	if expected := slices.Repeat([]api.PushState{api.PushFailed}, 3); !slices.Equal(states, expected) {
		t.Errorf("the base has the results %v, expected %v", states, expected)
	}
}

func TestEachPushKeepsItsResult(t *testing.T) {
	p := startPushFleet(t)
	p.runPush("config", "push", "--to", "base", p.writeSource("patch.toml", "work_directory = '/dev/null/work'"))
	p.runPush("push", "--to", "base", p.writeSource("queued", "1"))
	p.waitForOutcome(p.base, "files 2, push 1 failed (the node could not start")
	if settings, err := config.Load(p.base.Directory); err != nil || settings.WorkDirectory != "" {
		t.Errorf("courier.toml has %+v (error %v), expected it to be unchanged", settings, err)
	}
	p.runPush("push", "--to", "base", p.writeSource("later", "2"))
	p.waitForOutcome(p.base, "files 3")
	output := p.base.MustRun("status", "--fleet")
	if pattern := `\n1 .* failed +base: the node could not start.*\n2 .* applied +base\n3 .* applied +base\n`; !regexp.MustCompile(pattern).MatchString(output) {
		t.Errorf("status --fleet prints\n%s\nexpected a match for %q", output, pattern)
	}
}

func TestNodeServesDespiteAHookThatStopsIt(t *testing.T) {
	p := startPushFleet(t, "sh", "-c", "until rm trigger; do sleep 0.1; done; kill $PPID; sleep 60")
	p.runPush("push", "--to", "volcano", p.writeSource("schedule", "1"))
	p.runRoundTrip()
	for range 3 {
		requireSuccess(t, os.WriteFile(filepath.Join(p.station.Directory, "trigger"), nil, 0o600))
		clitest.WaitUntil(t, "the hook has stopped the station", func() bool { return p.station.Run("status").ExitCode != 0 })
		p.station.Kill()
		p.station.Start()
	}
	clitest.WaitUntil(t, "the station reports the hook", func() bool {
		return slices.Contains(api.ListWarningCodes(p.station.GetStatus().Warnings), "inbox_hook_failed")
	})
}

func TestInstalledBinaryServesIfTheAcceptedOneKeepsFailing(t *testing.T) {
	t.Parallel()
	base := clitest.NewFleet(t).Base.Start()
	directory := filepath.Join(base.Directory, "bin", base.GetStatus().Version)
	base.Stop()
	requireSuccess(t, os.MkdirAll(directory, 0o700))
	// A child writes the file, because a concurrent fork of this process would make its execution fail with ETXTBSY.
	requireSuccess(t, exec.Command("sh", "-c", `printf '#!/bin/sh\nexit 7\n' >"$0" && chmod +x "$0"`, filepath.Join(directory, "courier")).Run())
	for range 10 {
		requireExit(t, base.Run("run", "--listen", clitest.NewListenAddress(), "--no-discovery"), 7, "")
	}
	base.Start()
}
