package endurance

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/daemon/version"
)

// The releases that the operator pushes have the length of [version.Release].
var (
	nextRelease = "8" + version.Release[1:]
	// A node that runs undiscoverableRelease gets no contact.
	undiscoverableRelease = "7" + version.Release[1:]
)

func hasRelease(nodeVersion, release string) bool { return strings.HasPrefix(nodeVersion, release) }

// writeProgram returns the path of a file with content, under the name that the upgrade hook selects.
func (d *deployment) writeProgram(directoryName string, content []byte) string {
	path := d.getPath(directoryName, "courier-linux-"+runtime.GOARCH)
	d.requireSuccess(os.Mkdir(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o755))
	return path
}

// writeRelease returns the path of a copy of the tested binary that reports release as its version.
func (d *deployment) writeRelease(release string) string {
	content, err := os.ReadFile(clitest.GetBinary(d))
	d.requireSuccess(err)
	return d.writeProgram(release, bytes.ReplaceAll(content, []byte(version.Release), []byte(release)))
}

// waitForTrials stops the clock until each trial has ended or needs a contact. The restart and the 30 s for which
// a binary must run are in real time, and would otherwise exceed the trial's emulated deadline.
func (d *deployment) waitForTrials() {
	for _, c := range d.listComputers() {
		clitest.WaitUntil(d, "the trial at "+c.Name+" has ended or needs a contact", func() bool {
			status := d.getStatus(c)
			return status.Applied.TrialSequence == 0 || status.Totals.ReceivedControlBytes == 0
		})
	}
}

// pushBinary returns the two stages of the push.
func (d *deployment) pushBinary(path string) (first, second api.Push) {
	stages := clitest.DecodeLines[api.Push](d, d.base.MustRun("push", "--json", "--fleet", d.getPath("fleet"), "--to", "all", path))
	if len(stages) != 2 || len(stages[0].AwaitedNodes) != 1 {
		d.Fatalf("the upgrade has the stages %+v, expected one relay and then the other nodes", stages)
	}
	return stages[0], stages[1]
}

func (d *deployment) waitForResult(push api.Push, expectedState api.PushState) {
	d.runUntil(fmt.Sprintf("push %d is %s at %v", push.Sequence, expectedState, push.AwaitedNodes), func() string {
		history := d.getStatus(d.base).PushHistory
		index := slices.IndexFunc(history, func(other api.Push) bool { return other.ID == push.ID })
		if index < 0 {
			return "the base does not list it"
		}
		return d.findOtherResult(history[index], expectedState)
	})
}

// pushFaultyUpgrade pushes a script that records its arguments, and then fails in the way that the seed selects.
func (d *deployment) pushFaultyUpgrade() {
	binary := d.writeRelease(undiscoverableRelease)
	faults := []struct{ description, command string }{
		{"fails its dry run", "exit 2"},
		{"passes its dry run and then crashes at every start", "case $* in *--dry-run*) ;; *) exit 2 ;; esac"},
		{"runs but finds no peer", ""},
	}
	fault := faults[*seed%uint64(len(faults))]
	script := fmt.Appendf(nil, "#!/bin/sh\necho \"$*\" >>'%s'\n%s\nexec '%s' \"$@\"\n", d.getPath("faulty-starts"), fault.command, binary)
	d.logEvent("the operator pushes a binary that %s", fault.description)
	first, second := d.pushBinary(d.writeProgram("faulty", script))
	relay := d.relays[slices.IndexFunc(d.relays, func(c *computer) bool { return c.Name == first.AwaitedNodes[0] })]
	d.faultyBinaryUser = relay
	expectedVersion := d.getStatus(relay).Version // The push has not left the base.
	d.waitForResult(first, api.PushFailed)
	d.waitForResult(second, api.PushAbandoned)
	before := d.getStatus(relay).Totals
	d.runUntil(relay.Name+" carries files again", func() string {
		status := d.getStatus(relay)
		if status.Totals.ReceivedControlBytes < before.ReceivedControlBytes { // A crash has reset the counters.
			before = api.Traffic{}
		}
		hasCarried := status.Totals.SentPayloadBytes > before.SentPayloadBytes && status.Totals.ReceivedPayloadBytes > before.ReceivedPayloadBytes
		if !hasCarried || status.Version != expectedVersion {
			return fmt.Sprintf("it runs %s with the traffic %+v", status.Version, status.Totals)
		}
		return ""
	})
}

// checkFaultyBinaryUsers requires that the faulty binary, if it was pushed, has run at exactly one node.
func (d *deployment) checkFaultyBinaryUsers() {
	if d.faultyBinaryUser == nil {
		return
	}
	starts, err := os.ReadFile(d.getPath("faulty-starts"))
	d.requireSuccess(err)
	for arguments := range strings.Lines(string(starts)) {
		if !strings.Contains(arguments, d.faultyBinaryUser.Directory) {
			d.reportViolation("the faulty binary ran with %q, expected it only at %s", arguments, d.faultyBinaryUser.Name)
		}
	}
}

// pushUpgrade follows the runbook, which upgrades the base with its package first.
func (d *deployment) pushUpgrade() {
	d.base.Stop()
	d.base.installedBinary = d.writeRelease(nextRelease)
	d.getStatus(d.base)
	first, second := d.pushBinary(d.base.installedBinary)
	d.waitForResult(first, api.PushApplied)
	d.waitForResult(second, api.PushApplied)
	for _, c := range d.listComputers() {
		if actual := d.getStatus(c).Version; !hasRelease(actual, nextRelease) {
			d.reportViolation("%s runs version %s after the upgrade, expected %s", c.Name, actual, nextRelease)
		}
	}
	d.waitForReadBack()
}
