package control

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/storage/vfs"
)

var origin = time.Unix(1_700_000_000, 0)

// openPair returns the emulator's and the daemon's mapping of one control file.
func openPair(t *testing.T) (emulator, daemon *Page) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "control")
	emulator, err := Create(path, origin)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { emulator.Close() })
	if daemon, err = Open(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { daemon.Close() })
	return emulator, daemon
}

func TestWallClockStepLeavesUptimeAlone(t *testing.T) {
	emulator, daemon := openPair(t)
	emulator.SetTime(time.Hour)
	source := daemon.NewClock()
	emulator.SetTime(3 * time.Hour)
	emulator.StepWallClock(-5 * time.Hour)
	if now, expected := source.Now(), origin.Add(-2*time.Hour); !now.Equal(expected) {
		t.Errorf("Now() = %v, expected %v", now, expected)
	}
	if uptime := source.Uptime(); uptime != 2*time.Hour {
		t.Errorf("Uptime() = %v, expected 2h", uptime)
	}
}

func TestFullDiskRefusesAllocationButAllowsRemoval(t *testing.T) {
	emulator, daemon := openPair(t)
	fileSystem, path := daemon.WrapFS(vfs.OS), filepath.Join(t.TempDir(), "directory")
	if err := fileSystem.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	emulator.SetDiskFull(true)
	if err := fileSystem.Remove(path); err != nil {
		t.Errorf("Remove() on a full disk = %v, expected nil", err)
	}
	if err := fileSystem.Mkdir(path, 0o700); !vfs.IsNoSpace(err) {
		t.Errorf("Mkdir() on a full disk = %v, expected ENOSPC", err)
	}
}

func TestOpenRefusesOtherFiles(t *testing.T) {
	for name, sizeBytes := range map[string]int{"wrong size": 3, "wrong version": fileSizeBytes} {
		path := filepath.Join(t.TempDir(), "control")
		if err := os.WriteFile(path, make([]byte, sizeBytes), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path); err == nil {
			t.Errorf("Open() with the %s = nil, expected an error", name)
		}
	}
}
