package cli_test

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/knownbug"
	"courier/internal/node/lineage"
	"courier/internal/storage/vfs"
)

func TestEnrollmentSurvivesARestoreOfTheFleetDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", "")
	requireNoErrors(t, exec.CommandContext(t.Context(), "cp", "-a", "fleet", "backup").Run())
	requireExitCode(t, 0, "init node truck --fleet fleet --name truck --role relay")
	before, err := os.ReadFile("node/roster.pem")
	requireNoErrors(t, err)
	requireNoErrors(t, os.RemoveAll("fleet"), os.Rename("backup", "fleet"))
	requireExitCode(t, 0, "init node drone --fleet fleet --name drone --role relay")
	after, err := os.ReadFile("node/roster.pem")
	requireNoErrors(t, err)
	for line := range bytes.Lines(before) {
		if !bytes.Contains(after, line) {
			t.Fatal("the base's roster has lost the certificate of the truck")
		}
	}
}

func TestBackupAcceptsANewBaseWhoseStoreDiskWasFull(t *testing.T) {
	knownbug.Expect(t, "backup-incomplete-history", "never with the store")
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", externalOutputSettings)
	settings, err := config.Load("node")
	requireNoErrors(t, err)
	storeDirectory := base.BuildLayout("node", settings).IndexDirectory
	disk := vfs.Inject(vfs.OS, func(op vfs.Op, path string) error {
		if op == vfs.OpWrite && strings.HasPrefix(path, storeDirectory) {
			return syscall.ENOSPC
		}
		return nil
	})
	runs, err := lineage.Open(disk, []string{storeDirectory, "disk/delivery-log"}, time.Now())
	requireNoErrors(t, err)
	_, err = runs.BeginRun()
	requireNoErrors(t, err)
	requireExitCode(t, 0, "backup backup -d node")
}

func TestEnrollmentDoesNotFailTheRemovalOfTheBaseDirectory(t *testing.T) {
	knownbug.Expect(t, "F9", "directory not empty")
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", "")
	requireNoErrors(t, os.Remove("node/roster.pem")) // "rm -r" has begun.
	remaining, err := os.ReadDir("node")
	requireNoErrors(t, err)
	requireExitCode(t, 0, "init node truck --fleet fleet --name truck --role relay")
	for _, child := range remaining {
		requireNoErrors(t, os.RemoveAll("node/"+child.Name()))
	}
	requireNoErrors(t, os.Remove("node"))
}
