package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/scenario"
)

func addMembers(s *scenario.Scenario) *scenario.Scenario {
	for number := 2; number <= 3; number++ {
		s.Group.OtherMembers = append(s.Group.OtherMembers, scenario.Node{Name: fmt.Sprint("base-", number), Role: scenario.RoleBase, DiskBytes: 1e9})
	}
	return s
}

func TestDemoSurvivesTheLossOfAMember(t *testing.T) {
	t.Parallel()
	source, output := t.TempDir(), t.TempDir()
	for index := range 12 {
		clitest.WriteRandomFile(t, filepath.Join(source, fmt.Sprint("trace-", index)), 200e3)
	}
	stdout := clitest.MustRun(t, "demo", source, "--base-members", "3", "--output-directory", output)
	for _, expected := range []string{"of the base group, destroyed", "FAILOVER", "Delivered 12 of 12 files"} {
		if !strings.Contains(stdout, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, stdout)
		}
	}
	for _, member := range []string{"kessock-2", "kessock-3"} {
		clitest.CompareTrees(t, filepath.Join(output, "nodes", member, "delivered/govan"), source)
	}
}

func TestEmulatedGroupDeliversThroughAFaultOfEachMember(t *testing.T) {
	t.Parallel()
	s := addMembers(newShuttleScenario(200, slices.Repeat([]int64{50e3}, 40)...))
	for index := range s.Contacts {
		s.Contacts[index].EndSeconds += 350
	}
	for index := range s.Files {
		s.Files[index].TimeSeconds = float64(index) * 600
	}
	s.Group.Faults = []scenario.Fault{
		{TimeSeconds: 2600, Node: 0, Kind: scenario.FaultCrash, DurationSeconds: 3000},
		{TimeSeconds: 9800, Node: 1, Kind: scenario.FaultPause, DurationSeconds: 3000},
		{TimeSeconds: 16000, Node: 2, Kind: scenario.FaultDiskFull, DurationSeconds: 3000},
	}
	if result := emulateScenario(t, s, len(s.Files), "--speed", fmt.Sprint(shareSpeed)); result.FaultCount != len(s.Group.Faults) {
		t.Errorf("fault_count = %d, expected %d", result.FaultCount, len(s.Group.Faults))
	}
}

func TestSharesOfAGroupNeedItsEnrollment(t *testing.T) {
	t.Parallel()
	r := newShareRun(t, addMembers(newShuttleScenario(1, 1000)), "--days", "0.02")
	if result := clitest.Run(t, append(r.listArguments(0), "--output-directory", t.TempDir())...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "--enroll-group") {
		t.Errorf("a share without an enrolled group returned %+v, expected a hint", result)
	}
	clitest.MustRun(t, append(r.listArguments(0), "--enroll-group")...)
	var commands []*exec.Cmd
	for index := range shareCount {
		commands = append(commands, r.startShare(index))
	}
	for _, command := range commands {
		if err := command.Wait(); err != nil {
			t.Fatalf("a share failed with %v: %s", err, command.Stderr)
		}
	}
	if result := r.mergeParts(); result.ExitCode != 0 || !strings.Contains(result.Stdout, "| 3 with a base |") {
		t.Errorf("merge-parts returned %+v, expected success and three machines with a base", result)
	}
}
