package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// systemd does not restart a unit that it has stopped because of such a dependency.
func TestUnitHasNoDependencyThatStopsItForGood(t *testing.T) {
	unit, err := os.ReadFile("../packaging/courier.service")
	if line := regexp.MustCompile(`(?m)^(Requires|Requisite|BindsTo|PartOf|Condition|Assert).*`).Find(unit); err != nil || line != nil {
		t.Errorf("the unit has %q (error %v), expected no hard dependency", line, err)
	}
}

func TestUnitMountsTheNearestListedDisk(t *testing.T) {
	if _, err := exec.LookPath("systemd-escape"); err != nil {
		t.Skip(err)
	}
	const systemctl = `#!/bin/sh
case "$*" in
show*mnt.mount | show*"mnt-data\x20disk.mount") echo loaded ;;
show*) echo not-found ;;
*) printf '%s' "$*" ;;
esac
`
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "systemctl"), []byte(systemctl), 0o700); err != nil {
		t.Fatal(err)
	}
	link := filepath.Join(directory, "link") // The node's user can replace its node directory with one.
	requireSuccess(t, os.Symlink("/mnt/node", link))
	for nodeDirectory, expected := range map[string]string{"/mnt/data disk/courier/node": `start -- mnt-data\x20disk.mount`, "/srv/node": "", link: ""} {
		command := exec.Command("../packaging/mount-node-disk", nodeDirectory)
		command.Env = []string{"PATH=" + directory + ":" + os.Getenv("PATH")}
		if output, err := command.CombinedOutput(); err != nil || string(output) != expected {
			t.Errorf("for %q the script ran systemctl %q (error %v), expected %q", nodeDirectory, output, err, expected)
		}
	}
}

// The settings of a unit also apply to its root step, whose prefix is "+".
func TestRootStepInheritsNothingFromTheNodesUser(t *testing.T) {
	unit, err := os.ReadFile("../packaging/courier.service")
	pattern := regexp.MustCompile(`(?m)^(Environment|ExecSearchPath|WorkingDirectory|Exec\w+=\S*[+!]\S*/var/).*`)
	if line := pattern.Find(unit); err != nil || line != nil {
		t.Errorf("the unit has %q (error %v), expected no setting that selects the programs of the root step", line, err)
	}
}
