package test

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	systemdunit "github.com/coreos/go-systemd/v22/unit"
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

// readKeyFile returns the values in a file of NetworkManager, whose syntax is that of a unit, by "SECTION.KEY".
func readKeyFile(t *testing.T, path string) map[string]string {
	options, err := systemdunit.DeserializeOptions(strings.NewReader(readText(t, path)))
	requireSuccess(t, err)
	values := map[string]string{}
	for _, option := range options {
		values[option.Section+"."+option.Name] = option.Value
	}
	return values
}

// NetworkManager tries the next profile only after the current one has timed out. test/systemd checks that
// behavior with NetworkManager itself, which needs a virtual machine.
func TestOnlyTheLastNetworkProfileWaitsForDHCPIndefinitely(t *testing.T) {
	const attemptCount, maxFailoverSeconds = 4, 20 * 60
	defaults := readKeyFile(t, "../packaging/NetworkManager.conf")
	if len(defaults) == 0 {
		t.Error("NetworkManager.conf has no key")
	}
	for key, value := range defaults {
		seconds, err := strconv.Atoi(value)
		if strings.HasSuffix(key, "-timeout") && (err != nil || seconds > maxFailoverSeconds/attemptCount) {
			t.Errorf("the default %s is %s, expected %d attempts to end within %d s", key, value, attemptCount, maxFailoverSeconds)
		}
		if section, _, _ := strings.Cut(key, "."); defaults[section+".match-device"] != "type:wifi" {
			t.Errorf("the default %s applies to %q, expected only Wi-Fi", key, defaults[section+".match-device"])
		}
	}
	infiniteTimeout := strconv.Itoa(math.MaxInt32)
	fallback := readKeyFile(t, "../packaging/fallback.nmconnection")
	for key, expected := range map[string]string{
		"connection.type": "ethernet", "connection.autoconnect-priority": "-999", // the lowest that NetworkManager accepts
		"ipv4.dhcp-timeout": infiniteTimeout, "ipv6.ra-timeout": infiniteTimeout,
	} {
		if fallback[key] != expected {
			t.Errorf("the fallback profile has %s = %q, expected %q", key, fallback[key], expected)
		}
	}
	// NetworkManager ignores a profile that other users can read.
	checkContains(t, readText(t, "../packaging/build.sh"), "-m 0600 packaging/fallback.nmconnection")
}
