package test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/scenario"
)

const (
	shareCount = 4
	// shareSpeed makes a contact of a shuttle scenario last at least 0.1 s.
	shareSpeed = 1000
)

// shareRun plays a scenario as several processes, each on its own loopback host.
type shareRun struct {
	t                            *testing.T
	scenario                     *scenario.Scenario
	directory, scenarioDirectory string
	hosts                        []string
	flags                        []string
}

func newShareRun(t *testing.T, s *scenario.Scenario, flags ...string) *shareRun {
	r := &shareRun{t: t, scenario: s, directory: t.TempDir(), scenarioDirectory: saveEmulatedScenario(t, s)}
	var machines []string
	for index := range shareCount {
		host, _, _ := net.SplitHostPort(clitest.NewListenAddress())
		r.hosts, machines = append(r.hosts, host), append(machines, fmt.Sprintf("%s:%d", host, 12000+10*index))
	}
	fleet := filepath.Join(r.directory, "fleet")
	clitest.MustRun(t, "init", "fleet", fleet)
	r.flags = append(flags, "--machines", strings.Join(machines, ","), "--fleet", fleet, "--keep-delivered=false",
		"--speed", fmt.Sprint(shareSpeed), "--start", time.Now().Add(time.Second).Format(time.RFC3339Nano))
	return r
}

func (r *shareRun) getPartPath(index int) string {
	return filepath.Join(r.directory, fmt.Sprint(index, ".part"))
}

func (r *shareRun) listArguments(index int) []string {
	return slices.Concat([]string{
		"emulate", r.scenarioDirectory, "--output-directory", filepath.Join(r.directory, fmt.Sprint(index)),
		"--index", fmt.Sprint(index), "--listen", r.hosts[index], "--part", r.getPartPath(index),
	}, r.flags)
}

func (r *shareRun) startShare(index int) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), clitest.GetBinary(r.t), r.listArguments(index)...)
	command.Stderr = new(bytes.Buffer)
	requireSuccess(r.t, command.Start())
	r.t.Cleanup(func() { _ = command.Wait() })
	return command
}

// readPart returns an empty part if there is none yet. It reads a copy, because opening the original could truncate
// a write in progress.
func (r *shareRun) readPart(index int) *part.Part {
	if content, err := os.ReadFile(r.getPartPath(index)); err == nil {
		path := filepath.Join(r.directory, "copy")
		requireSuccess(r.t, os.WriteFile(path, content, 0o600))
		read, err := part.Read(path, r.scenario)
		requireSuccess(r.t, err)
		return read
	}
	return new(part.Part)
}

func (r *shareRun) countEvents(index int, isCounted func(audit.Event) bool) int {
	return len(slices.DeleteFunc(r.readPart(index).Events, func(event audit.Event) bool { return !isCounted(event) }))
}

func (r *shareRun) mergeParts(flags ...string) clitest.Result {
	paths, err := filepath.Glob(filepath.Join(r.directory, "*.part"))
	requireSuccess(r.t, err)
	return clitest.Run(r.t, slices.Concat([]string{"merge-parts", r.scenarioDirectory}, paths, flags)...)
}

// The schedule is far longer than an idle host needs, so that the outcome does not depend on the load. The test
// therefore interrupts the shares once they are done.
func TestSharesDeliverAndResumeAfterBeingKilled(t *testing.T) {
	t.Parallel()
	const baseMachine, stationMachine = 0, 1
	s := newShuttleScenario(200, 0, 1, 200e3, 300e3, 1000, 2000)
	s.Faults = []scenario.Fault{
		{TimeSeconds: 1200, Node: shuttleRelay + 1, Kind: scenario.FaultDestroy},
		{TimeSeconds: 1300, Node: shuttleStation, Kind: scenario.FaultCrash, DurationSeconds: 100},
	}
	for index := range s.Contacts {
		s.Contacts[index].EndSeconds += 350
	}
	s.Files[4].TimeSeconds, s.Files[5].TimeSeconds = 6000, 6000
	content := filepath.Dir(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "sample"), 70e3))
	r := newShareRun(t, s, "--content", content)
	var commands []*exec.Cmd
	for index := range shareCount {
		commands = append(commands, r.startShare(index))
	}
	clitest.WaitUntil(t, "a file is delivered", func() bool {
		return r.countEvents(baseMachine, func(event audit.Event) bool { return event.Delivered != nil }) > 0
	})
	for index, command := range commands {
		clitest.WaitUntil(t, "the share has a part", func() bool { return len(r.readPart(index).Launches) > 0 })
		requireSuccess(t, command.Process.Kill())
		_ = command.Wait()
		nodes := filepath.Join(r.directory, fmt.Sprint(index), "nodes")
		clitest.WaitUntil(t, "its daemons have exited", func() bool { return listProcessStates(t, nodes) == "" })
		commands[index] = r.startShare(index)
	}
	for index := range commands {
		clitest.WaitUntil(t, "the share has resumed", func() bool { return len(r.readPart(index).Launches) > 1 })
	}
	clitest.WaitUntil(t, "every file is acked, and every fault is recorded", func() bool {
		faultCount := 0
		for index := range commands {
			faultCount += r.countEvents(index, func(event audit.Event) bool { return event.Fault != nil })
		}
		return faultCount >= len(s.Faults) && r.countEvents(stationMachine, func(event audit.Event) bool {
			return event.Status != nil && event.Status.DeliveredFiles == len(s.Files)
		}) > 0
	})
	for _, command := range commands {
		requireSuccess(t, command.Process.Signal(os.Interrupt))
	}
	for _, command := range commands {
		_ = command.Wait()
	}

	result := clitest.DecodeLines[emulator.Result](t, r.mergeParts("--json").Stdout)[0]
	others := slices.DeleteFunc(result.Violations, func(violation string) bool { return strings.Contains(violation, "stopped early: interrupt") })
	if result.DeliveredFiles != len(s.Files) || result.FaultCount != len(s.Faults) || len(others) > 0 {
		t.Errorf("%d files were delivered with %d faults and the violations %q, expected %d, %d and none",
			result.DeliveredFiles, result.FaultCount, others, len(s.Files), len(s.Faults))
	}
	if count := result.Table.Machines[baseMachine].RestartCount; count != 1 || result.Table.Simulated == nil {
		t.Errorf("restart_count = %d and simulated = %v, expected 1 and a result", count, result.Table.Simulated)
	}
	if remaining := clitest.SummarizeTree(t, filepath.Join(r.directory, "0/nodes/base/delivered")); len(remaining) > 0 {
		t.Errorf("the base still has %v, expected no delivered file", remaining)
	}
}

func TestSharesEndWithTheScenarioAndMergeNeedsThemAll(t *testing.T) {
	t.Parallel()
	r := newShareRun(t, newShuttleScenario(1, 1000), "--days", "0.02")
	var commands []*exec.Cmd
	for index := range shareCount {
		commands = append(commands, r.startShare(index))
	}
	for _, command := range commands {
		if err := command.Wait(); err != nil {
			t.Fatalf("a share failed with %v: %s", err, command.Stderr)
		}
	}
	if result := r.mergeParts(); result.ExitCode != 0 || !strings.Contains(result.Stdout, "| accept | 1 |") {
		t.Errorf("merge-parts returned %+v, expected success and a table", result)
	}
	if result := clitest.Run(t, append(r.listArguments(0), "--seed", "2")...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "seed is 1, expected 2") {
		t.Errorf("resuming with another seed returned %+v, expected a refusal", result)
	}
	requireSuccess(t, os.Remove(r.getPartPath(2)))
	if result := r.mergeParts(); result.ExitCode != 1 || !strings.Contains(result.Stderr, "machine 2 is missing") {
		t.Errorf("merge-parts without a part returned %+v, expected a violation", result)
	}
}
