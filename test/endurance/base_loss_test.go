package endurance

import (
	"fmt"
	"os/exec"
	"strings"
	"time"

	"courier/internal/cli/clitest"
)

// recoverInterval is how often the operator repeats "courier recover".
const recoverInterval = 6 * time.Hour

// restoreBase destroys the base, and restores a backup from before or during the outage of its uplink.
func (d *deployment) restoreBase() {
	takeBackup := func() {
		d.base.MustRun("backup", d.getPath("backup"))
		d.logEvent("the operator takes a backup")
	}
	if d.incidentRandom.IntN(2) == 0 {
		takeBackup()
		d.runFor(drawHours(d.incidentRandom, 12, 36))
		d.accumulateBacklog()
	} else {
		d.accumulateBacklog()
		takeBackup()
		d.runFor(drawHours(d.incidentRandom, 0, 24))
	}
	backlog := d.destroyBase()
	d.requireSuccess(exec.Command("cp", "-a", d.getPath("backup"), d.base.Directory).Run())
	d.recoverBase(backlog, "--approve", "new-store")
}

// replaceBase destroys the base, of which the operator has neither a backup nor the settings.
func (d *deployment) replaceBase() {
	d.accumulateBacklog()
	d.recoverBase(d.destroyBase(), "--fleet", d.getPath("fleet"), "--name", "base", "--approve", "new-key")
}

func (d *deployment) accumulateBacklog() {
	d.setUplink(false)
	d.logEvent("the uplink fails")
	d.runFor(drawHours(d.incidentRandom, 30, 54))
}

// destroyBase installs a new computer in its place, and returns the files that the base had not uploaded.
func (d *deployment) destroyBase() []*recording {
	d.base.Kill()
	backlog, destroyed := d.listUploadBacklog(), d.base
	sourceCount := 0
	for _, r := range backlog {
		if r.hasSource {
			sourceCount++
		}
	}
	d.logEvent("the base's disk is destroyed with an upload backlog of %d files, of which %d have no source", len(backlog), len(backlog)-sourceCount)
	if len(backlog) == 0 {
		d.Fatal("the base has no upload backlog")
	}
	destroyed.Destroy()
	d.base = d.installComputer("base", "base")
	d.base.installedBinary = destroyed.installedBinary
	d.setUplink(true)
	return backlog
}

// recoverBase follows the runbook. flags are those for the stopped node.
func (d *deployment) recoverBase(backlog []*recording, flags ...string) {
	if result := d.runRecover(flags...); result.ExitCode != 0 {
		d.Fatalf("recover exits with %d at the stopped base, expected 0", result.ExitCode)
	}
	startedAt := d.now
	d.waitForBaseSettings()
	d.runUntil("recover is done", func() string {
		if d.now.Sub(startedAt)%recoverInterval != 0 {
			return "the operator is absent"
		}
		approvedSteps := "resume,resend,accept-history"
		if hasRelease(d.getStatus(d.station).Version, "0.4.0") {
			approvedSteps += ",accept-versions" // That release sends no rows.
		}
		for _, relay := range d.relays {
			if !relay.lastBaseVisitAt.After(startedAt) {
				approvedSteps = "resend" // The explanations of the others ask the operator to wait for that relay.
			}
		}
		if result := d.runRecover("--approve", approvedSteps); result.ExitCode != 0 {
			return result.Stdout + result.Stderr
		}
		return ""
	})
	for _, r := range backlog {
		if !d.isAvailable(r) {
			d.reportViolation("recover is done, but neither the base nor the remote has %s of %s", r.path, r.getDate())
		}
	}
	d.runUntil("the remote has the lost backlog", func() string {
		for _, r := range backlog {
			if !d.isUploaded(r) {
				return fmt.Sprintf("it lacks %s of %s", r.path, r.getDate())
			}
		}
		return ""
	})
}

func (d *deployment) runRecover(flags ...string) clitest.Result {
	result := d.base.Run(append([]string{"recover"}, flags...)...)
	d.logEvent("courier recover %s\n%s%s", strings.Join(flags, " "), result.Stdout, result.Stderr)
	if strings.Contains(result.Stdout, "no station can send") {
		d.reportViolation("recover reports a permanent loss, although the station has a copy of every unarchived file")
	}
	return result
}
