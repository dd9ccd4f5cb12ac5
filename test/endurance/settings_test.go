package endurance

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// linesOutsideTheFile matches the comments of "config show", and the settings that flags override.
var linesOutsideTheFile = regexp.MustCompile(`(?m)^(#|listen =|discovery =).*\n`)

var quotasByKind = map[string]config.Size{"drone": 2e9, "truck": 5e9}

// pushInitialSettings sets every node up from the base. Nobody edits or copies a courier.toml.
func (d *deployment) pushInitialSettings() {
	hookPath, err := filepath.Abs("../../packaging/uplink/rclone-hook.sh")
	d.requireSuccess(err)
	d.getStatus(d.base)
	// The interval is in real time.
	d.pushSettings("base", "delivery_hook = ['env', 'RCLONE_CONFIG=%s', '%s', 'move', '%s']\ngrowing_upload_interval = '2s'", os.DevNull, hookPath, d.getPath("uplink"))
	d.waitForBaseSettings()
	d.pushSettings("all", "inbox_hook = ['../upgrade-hook.sh']")
	for _, kind := range []string{"drone", "truck"} {
		d.pushSettings(kind, "quota = %d", quotasByKind[kind])
	}
	var watches string
	for _, name := range []string{"sds", "camera"} {
		d.requireSuccess(os.MkdirAll(d.getPath("sources", name), 0o755))
		// The instruments write once an emulated hour.
		watches += fmt.Sprintf("[[watch]]\ndirectory = '%s'\nsettle_time = '90m'\nremove_when = 'archived'\nmax_idle_time = '0s'\n", d.getPath("sources", name))
	}
	d.pushSettings(stationName, "%s", watches)
	d.runUntil("every node has applied its settings", func() string {
		for _, push := range d.getStatus(d.base).PushHistory {
			if obstacle := d.findOtherResult(push, api.PushApplied); obstacle != "" {
				return obstacle
			}
		}
		return ""
	})
	d.waitForReadBack()
}

func (d *deployment) pushSettings(selector, format string, arguments ...any) {
	d.requireSuccess(os.WriteFile(d.getPath("patch.toml"), fmt.Appendf(nil, format, arguments...), 0o600))
	d.base.MustRun("config", "push", "--fleet", d.getPath("fleet"), "--to", selector, d.getPath("patch.toml"))
}

// waitForBaseSettings does not advance the clock, because the base needs no contact to apply its own pushes.
func (d *deployment) waitForBaseSettings() {
	clitest.WaitUntil(d, "the base has its delivery hook", func() bool {
		settings, err := config.Load(d.base.Directory)
		return d.getStatus(d.base).Applied.TrialSequence == 0 && err == nil && len(settings.DeliveryHook) > 0
	})
}

// findOtherResult describes a recipient at which push is not in expectedState, or returns "".
func (d *deployment) findOtherResult(push api.Push, expectedState api.PushState) string {
	for _, result := range push.Results {
		if result.State != expectedState {
			return fmt.Sprintf("push %d has the result %+v, expected %s", push.Sequence, result, expectedState)
		}
	}
	return ""
}

// waitForReadBack compares what the base shows of each node with the node's own status and courier.toml.
func (d *deployment) waitForReadBack() {
	d.runUntil("the base shows the version and the settings of every node", func() string {
		for _, c := range append([]*computer{d.station}, d.relays...) {
			version := d.getStatus(c).Version
			if shown := d.getMember(c.Name).Version; shown != version {
				return fmt.Sprintf("%s is shown with version %q, expected %q", c.Name, shown, version)
			}
			settings, err := config.Load(c.Directory)
			d.requireSuccess(err)
			if c.role == "relay" && settings.Quota != quotasByKind[c.kind] {
				return fmt.Sprintf("%s has the quota %d, expected %d", c.Name, settings.Quota, quotasByKind[c.kind])
			}
			expected, err := config.FormatChanges(settings)
			d.requireSuccess(err)
			shown := linesOutsideTheFile.ReplaceAllString(d.base.Run("config", "show", c.Name).Stdout, "")
			if shown != expected {
				return fmt.Sprintf("%s is shown with the settings %q, expected %q", c.Name, shown, expected)
			}
		}
		return ""
	})
}

func (d *deployment) fetchLog() {
	logAtRequest := d.station.ReadLog()
	lastLine := logAtRequest[strings.LastIndex(strings.TrimSpace(logAtRequest), "\n")+1:]
	d.base.MustRun("log", "--request", "--fleet", d.getPath("fleet"), stationName)
	d.runUntil("the station's log has arrived", func() string { return d.base.Run("log", stationName).Stderr })
	if fetched := d.base.MustRun("log", stationName); !strings.Contains(fetched, lastLine) || !strings.Contains(d.station.ReadLog(), fetched) {
		d.reportViolation("the fetched log is not a part of the station's log that includes %q:\n%s", lastLine, fetched)
	}
}

// replaceRelay destroys a relay that carries pieces. Its replacement has the first binary and no settings.
func (d *deployment) replaceRelay() {
	index := d.incidentRandom.IntN(len(d.relays) - 1) // The last one is releaseRelayName.
	lost := d.relays[index]
	d.runUntil(lost.Name+" is destroyed with its pieces", func() string {
		if !lost.isBoundForBase || d.getStatus(lost).PieceCount == 0 {
			return "it carries nothing to the base"
		}
		return ""
	})
	expectedVersion := d.getStatus(lost).Version
	lost.Destroy()
	if d.incidentRandom.IntN(2) == 0 {
		d.relays[index] = d.enrollComputer(lost.Name, "relay", "--replace")
	} else {
		d.base.MustRun("revoke", lost.Name, "--fleet", d.getPath("fleet"))
		d.relays[index] = d.enrollComputer(lost.kind+"-9", "relay")
	}
	replacement := d.relays[index]
	d.runUntil(fmt.Sprintf("the replacement %s has kept version %s", replacement.Name, expectedVersion), func() string {
		if status := d.getStatus(replacement); status.Version != expectedVersion || status.Applied.TrialSequence != 0 {
			return fmt.Sprintf("it runs %s with %q", status.Version, status.Applied.Describe())
		}
		return ""
	})
	d.waitForReadBack()
}
