package endurance

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

const (
	stationName = "volcano"
	// releaseRelayName starts with -release-binary by default.
	releaseRelayName = "truck-4"
)

// computer is a node, and the files of courier's package in the parent of its node directory.
type computer struct {
	*clitest.Node
	role, kind      string
	installedBinary string

	// The remaining fields are set for a relay.
	arrivesAt       time.Time
	isBoundForBase  bool
	lastBaseVisitAt time.Time
}

func (d *deployment) enrollFleet() {
	clitest.MustRun(d, "init", "fleet", d.getPath("fleet"))
	d.base = d.enrollComputer("base", "base")
	d.station = d.enrollComputer(stationName, "station")
	for _, name := range []string{"drone-1", "drone-2", "truck-1", "truck-2", "truck-3", releaseRelayName} {
		d.relays = append(d.relays, d.enrollComputer(name, "relay"))
	}
	d.superviseDaemons()
}

// installComputer returns a computer that has no node directory yet. A relay's name starts with its kind.
func (d *deployment) installComputer(name, role string) *computer {
	directory, err := os.MkdirTemp(d.directory, name+"-")
	d.requireSuccess(err)
	c := &computer{Node: clitest.OpenNode(d, name, filepath.Join(directory, "node")), role: role, installedBinary: clitest.GetBinary(d)}
	if *releaseBinary != "" && regexp.MustCompile(*releasePattern).MatchString(name) {
		c.installedBinary = *releaseBinary
	}
	hookPath, err := filepath.Abs("../../packaging/upgrade-hook.sh")
	d.requireSuccess(err, os.Symlink(hookPath, filepath.Join(directory, "upgrade-hook.sh")))
	if role == "relay" {
		c.kind, _, _ = strings.Cut(name, "-")
		c.isBoundForBase = true
		c.arrivesAt = d.now.Add(drawHours(d.contactRandom, 1, maxLegHours))
	}
	d.Cleanup(func() { d.requireSuccess(os.WriteFile(filepath.Join(directory, "log"), []byte(c.ReadLog()), 0o600)) })
	return c
}

func (d *deployment) enrollComputer(name, role string, initFlags ...string) *computer {
	c := d.installComputer(name, role)
	arguments := []string{"init", "node", c.Directory, "--fleet", d.getPath("fleet"), "--name", name, "--role", role, "--kind", c.kind}
	clitest.MustRun(d, append(arguments, initFlags...)...)
	return c
}

func (d *deployment) listComputers() []*computer {
	return append([]*computer{d.base, d.station}, d.relays...)
}

// crashFieldNode kills the station or a relay about once a day.
func (d *deployment) crashFieldNode() {
	if fieldComputers := d.listComputers()[1:]; d.contactRandom.IntN(24) == 0 {
		fieldComputers[d.contactRandom.IntN(len(fieldComputers))].Kill()
		d.counts["daemons killed"]++
	}
}

// superviseDaemons starts each daemon that is not running, as systemd does, and samples the memory of the others.
func (d *deployment) superviseDaemons() {
	for _, c := range d.listComputers() {
		if !c.IsRunning() {
			c.LaunchWithControl(c.installedBinary, d.getPath("clock"))
		} else if peakBytes, err := c.ReadPeakResidentBytes(); err == nil {
			d.peakRSSBytesByRole[c.role] = max(d.peakRSSBytesByRole[c.role], peakBytes)
		}
	}
}

// runUntilSuccess returns the output of an idempotent command. It retries, because a push restarts its recipient.
func (d *deployment) runUntilSuccess(c *computer, arguments ...string) string {
	d.Helper()
	var result clitest.Result
	clitest.WaitUntil(d, fmt.Sprintf("%q succeeds at %s", arguments, c.Name), func() bool {
		d.superviseDaemons()
		result = c.Run(arguments...)
		return result.ExitCode == 0
	})
	return result.Stdout
}

func (d *deployment) getStatus(c *computer) api.Status {
	d.Helper()
	return clitest.DecodeLines[api.Status](d, d.runUntilSuccess(c, "status", "--json"))[0]
}

// getMember returns what the base knows about the named node.
func (d *deployment) getMember(name string) api.Member {
	members := d.getStatus(d.base).Fleet
	if index := slices.IndexFunc(members, func(member api.Member) bool { return member.Name == name }); index >= 0 {
		return members[index]
	}
	return api.Member{}
}
