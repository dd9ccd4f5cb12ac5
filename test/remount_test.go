package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// test/systemd checks the same script with real disks.
func TestDiskThatReturnsIsMountedAgain(t *testing.T) {
	directory := t.TempDir()
	for name, script := range map[string]string{
		"findmnt":        `if [ "$2" = --raw ]; then echo "/mnt/bound/a /srv bind"; elif [ "$1" = --fstab ]; then printf '%s\n' "$FSTAB"; else [ "$SOURCE" ] && echo "$SOURCE"; fi`,
		"systemd-escape": `echo "$4.mount"`,
		"systemctl":      `echo "$*"`,
		"umount":         `echo "umount $*"`,
	} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"+script), 0o700))
	}
	for name, test := range map[string]struct{ fstab, mountedSource, expected string }{
		"unmounted":           {`/mnt/data\x20disk nofail`, "", "start -- /mnt/data disk.mount\n"},
		"vanished device":     {"/mnt/data nofail", "/dev/absent", "umount --lazy -- /mnt/data\nstart -- /mnt/data.mount\n"},
		"other file system":   {"/mnt/data nofail", "tmpfs", ""},
		"bind mount":          {"/mnt/bound nofail", "", "start -- /mnt/bound.mount\nstart -- /srv.mount\n"},
		"root":                {"/ defaults", "/dev/absent", ""},
		"not mounted at boot": {"/mnt/data nofail,noauto", "", ""},
	} {
		command := exec.Command("../packaging/remount-disk", "/dev/returned")
		command.Env = []string{"PATH=" + directory, "FSTAB=" + test.fstab, "SOURCE=" + test.mountedSource}
		if output, err := command.CombinedOutput(); err != nil || string(output) != test.expected {
			t.Errorf("%s: the script ran %q (error %v), expected %q", name, output, err, test.expected)
		}
	}
}
