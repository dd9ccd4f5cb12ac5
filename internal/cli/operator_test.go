package cli_test

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/cli"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/node/lineage"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func requireNoErrors(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// requireExitCode runs the space-separated commandLine, and returns its output.
func requireExitCode(t *testing.T, expectedCode int, commandLine string) string {
	t.Helper()
	var output bytes.Buffer
	if code := cli.Execute(t.Context(), strings.Fields(commandLine), &output, &output); code != expectedCode {
		t.Fatalf("%s exited with %d, expected %d:\n%s", commandLine, code, expectedCode, &output)
	}
	return output.String()
}

// enrollTestNode creates the directories "fleet" and "node" in the working directory. The node's name is its role.
func enrollTestNode(t *testing.T, role, settings string) {
	t.Helper()
	requireNoErrors(t, os.MkdirAll("node", 0o755), os.WriteFile("node/courier.toml", []byte(settings), 0o644))
	requireExitCode(t, 0, "init fleet fleet")
	requireExitCode(t, 0, "init node node --fleet fleet --name "+role+" --role "+role)
}

func recordRun(t *testing.T, directories ...string) {
	t.Helper()
	runs, err := lineage.Open(vfs.OS, directories, time.Now())
	requireNoErrors(t, err)
	_, err = runs.BeginRun()
	requireNoErrors(t, err)
}

func isStoreRestored(t *testing.T, directories ...string) bool {
	t.Helper()
	runs, err := lineage.Open(vfs.OS, directories, time.Now())
	requireNoErrors(t, err)
	return runs.GetState().IsCatchingUp
}

func openHistoryReplica(t *testing.T, path string) *history.History {
	t.Helper()
	replica, err := history.Open(history.Options{FS: vfs.OS, Paths: []string{path}, Logger: slog.New(slog.DiscardHandler), ReportLoss: func() error { return fs.ErrInvalid }})
	requireNoErrors(t, err)
	return replica
}

func getPermissions(t *testing.T, path string) fs.FileMode {
	t.Helper()
	info, err := os.Stat(path)
	requireNoErrors(t, err)
	return info.Mode().Perm()
}

const externalOutputSettings = `output_directory = "../disk/incoming"`

func TestBackupHasTheEntriesOfAnExternalDeliveryLog(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", externalOutputSettings)
	entry := history.Entry{Outcome: history.Delivered}
	entry.ID, entry.Path = manifest.FileID{Station: 1, Epoch: 1, Sequence: 1}, "trace"
	deliveryLog := openHistoryReplica(t, "disk/delivery-log/deliveries.log")
	requireNoErrors(t, deliveryLog.Append(entry), deliveryLog.Sync(), deliveryLog.Close(), os.WriteFile("node/store/base/index.log", []byte("damaged"), 0o600))
	requireExitCode(t, 0, "backup backup -d node")
	copied := openHistoryReplica(t, "backup/store/base/index.log")
	defer copied.Close()
	if isRestored := isStoreRestored(t, "backup/store/base"); !copied.Contains(entry.ID) || !isRestored {
		t.Errorf("the backup has the entry: %t, and counts as restored: %t; expected both", copied.Contains(entry.ID), isRestored)
	}
	requireNoErrors(t, os.Remove("disk/delivery-log/deliveries.log"))
	requireExitCode(t, 1, "backup damaged -d node")
}

func TestBackupRefusesTheStoreUnderAMountPoint(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", externalOutputSettings)
	recordRun(t, "disk/delivery-log")
	requireExitCode(t, 1, "backup backup -d node")
}

func TestBackupKeepsTheLinkToTheOutputDiskAndTheDirectoryMode(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoErrors(t, os.Mkdir("disk", 0o755), os.Mkdir("node", 0o700), os.Chmod("node", 0o750), os.Symlink("../disk", "node/archive"))
	enrollTestNode(t, "base", `output_directory = "archive/incoming"`)
	requireExitCode(t, 0, "backup backup -d node")
	if target, err := os.Readlink("backup/archive"); target != "../disk" || getPermissions(t, "backup") != 0o750 {
		t.Fatalf("the link has target %q (error %v) and the backup mode %o, expected ../disk and 750", target, err, getPermissions(t, "backup"))
	}
	requireExitCode(t, 0, "recover -d backup --salvage node --approve salvage")
}

func TestRecoverRestrictsTheModesOfABackupFromFAT(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", "")
	requireNoErrors(t, filepath.WalkDir("node", func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o777) }))
	requireExitCode(t, 0, "recover -d node")
	for path, expected := range map[string]fs.FileMode{"node": 0o755, "node/identity.pem": 0o600, "node/courier.toml": 0o600, "node/store": 0o700, "node/delivery-log": 0o755} {
		if mode := getPermissions(t, path); mode != expected {
			t.Errorf("%s has mode %o, expected %o", path, mode, expected)
		}
	}
}

func TestRecoverTakesAStoreOnFATForRestored(t *testing.T) {
	if os.Getenv("COURIER_TEST_FAT") == "" {
		t.Skip("COURIER_TEST_FAT names no directory on FAT or exFAT")
	}
	directory, err := os.MkdirTemp(os.Getenv("COURIER_TEST_FAT"), "") //nolint:usetesting // t.TempDir is on another file system.
	requireNoErrors(t, err)
	defer os.RemoveAll(directory)
	t.Chdir(directory)
	enrollTestNode(t, "station", "")
	recordRun(t, "node/store/station")
	requireNoErrors(t, os.CopyFS("copy", os.DirFS("node")))
	if requireExitCode(t, 0, "recover -d copy"); !isStoreRestored(t, "copy/store/station") {
		t.Error("the copy counts as the original, expected a restored store")
	}
}

func TestRecoverReplacesTheBackupOfAWatchedSubdirectory(t *testing.T) {
	for name, expectedContent := range map[string]string{"node.damaged": "new", "lost": ""} {
		t.Chdir(t.TempDir())
		enrollTestNode(t, "station", "[[watch]]\ndirectory = \"data\"\n")
		recordRun(t, "node/store/station")
		requireNoErrors(t, os.Mkdir("node/data", 0o755), os.WriteFile("node/data/file", []byte("old"), 0o644), os.CopyFS("backup", os.DirFS("node")),
			os.WriteFile("node/data/file", []byte("new"), 0o644), os.Rename("node", name), os.Rename("backup", "node"))
		requireExitCode(t, 1, "recover -d node")
		requireExitCode(t, 0, "recover -d node --approve salvage")
		requireExitCode(t, 0, "recover -d node")
		content, _ := os.ReadFile("node/data/file")
		keptPaths, _ := filepath.Glob("node/data.replaced-*/file")
		if string(content) != expectedContent || len(keptPaths) != 1 || !isStoreRestored(t, "node/store/station") {
			t.Errorf("%s: the source has %q and the backup's is at %v, expected %q, one path and a restored store", name, content, keptPaths, expectedContent)
		}
	}
}

func TestRecoverOffersAKeyOfTheNewFleet(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", "")
	requireNoErrors(t, os.MkdirAll("node/store/gossip", 0o700))
	requireExitCode(t, 0, "init fleet new-fleet")
	requireExitCode(t, 0, "init node moved --fleet new-fleet --name base --role base")
	requireExitCode(t, 1, "recover -d node --fleet new-fleet")
	requireExitCode(t, 0, "recover -d node --fleet new-fleet --approve new-key")
	self, err := identity.Load("node")
	moved, movedErr := identity.Load("moved")
	requireNoErrors(t, err, movedErr)
	if _, err := os.Stat("node/store/gossip"); err == nil || self.GetFleetFingerprint() != moved.GetFleetFingerprint() {
		t.Errorf("the node has fleet %s and Stat of its gossip returned %v, expected %s and an error", self.GetFleetFingerprint(), err, moved.GetFleetFingerprint())
	}
}

func TestRecoverCreatesTheTargetOfALinkedStore(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "station", "")
	requireNoErrors(t, os.RemoveAll("node/store"), os.Symlink("../disk/store", "node/store"))
	requireExitCode(t, 0, "recover -d node --approve new-store")
	if mode := getPermissions(t, "disk/store"); mode != 0o700 {
		t.Errorf("the store has mode %o, expected 700", mode)
	}
}

func TestLayoutThatCannotStartIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", "")
	documents := []string{`output_directory = "."`, `work_directory = "missing"`, `work_directory = "delivered/work"`}
	if _, err := os.Stat("/dev/shm"); err == nil && errors.Is(os.Rename("absent", "/dev/shm/absent"), syscall.EXDEV) {
		documents = append(documents, `output_directory = "/dev/shm"`+"\n"+`work_directory = "."`)
	}
	for _, document := range documents {
		requireNoErrors(t, os.WriteFile("node/courier.toml", []byte(document), 0o644))
		if output := requireExitCode(t, 1, "config check -d node"); !strings.Contains(output, "courier.toml:") {
			t.Errorf("config check of %q printed %q, expected a line number", document, output)
		}
		if output := requireExitCode(t, 1, "recover -d node"); strings.Contains(output, "replace-store") {
			t.Errorf("recover with %q printed %q, expected no step that replaces the store", document, output)
		}
	}
}

func TestConfigCheckLocatesUnquotedNumbers(t *testing.T) {
	t.Chdir(t.TempDir())
	enrollTestNode(t, "station", "")
	for key, document := range map[string]string{
		"quota": "\n\nquota = 2e12\npolicy = ''", "min_free_space": "\n\nmin_free_space = -1", "watch[0].settle_time": "[[watch]]\ndirectory = '..'\nsettle_time = 60",
	} {
		requireNoErrors(t, os.WriteFile("node/courier.toml", []byte(document), 0o644))
		if output := requireExitCode(t, 1, "config check -d node"); !strings.Contains(output, "courier.toml:3: "+key) {
			t.Errorf("config check printed %q, expected line 3 and %s", output, key)
		}
	}
}

func TestNumberedEnrollmentCanBeRepeatedAfterADiskError(t *testing.T) {
	t.Chdir(t.TempDir())
	const commandLine = "init node relays --fleet fleet --name truck --role relay --count "
	requireExitCode(t, 0, "init fleet fleet")
	requireNoErrors(t, os.MkdirAll("relays/truck-02", 0o755), os.WriteFile("relays/truck-02/store", nil, 0o644))
	requireExitCode(t, 1, commandLine+"2")
	if _, err := os.Stat("relays/truck-01/identity.pem"); err == nil {
		t.Error("the failed command has enrolled truck-01, expected no node")
	}
	requireNoErrors(t, os.Remove("relays/truck-02/store"))
	requireExitCode(t, 0, commandLine+"2")
	requireExitCode(t, 1, commandLine+"2")
	if output := requireExitCode(t, 0, commandLine+"3"); strings.Count(output, "enrolled relay") != 1 {
		t.Errorf("the command printed %q, expected one new relay", output)
	}
}
