package test

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
)

// COURIER_TEST_DISK names a directory on the file system to test, such as a mounted exFAT image.
func TestDiskCarriesFilesAndAcks(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	disk, err := os.MkdirTemp(cmp.Or(os.Getenv("COURIER_TEST_DISK"), t.TempDir()), "courier")
	requireSuccess(t, err)
	defer os.RemoveAll(disk)
	clitest.MustRun(t, "init", "node", disk, "--fleet", testFleet.Directory, "--name", "usb", "--role", "relay", "--kind", "disk")
	for _, name := range []string{"first", "second"} {
		source, id := sendRandomFile(t, station, name)
		station.MustRun("disk", "sync", disk)
		if output := base.MustRun("disk", "sync", disk); !strings.Contains(output, "carries 0 B") {
			t.Errorf("output = %q, expected an empty disk", output)
		}
		clitest.CompareTrees(t, base.GetDeliveredPath("station", name), source)
		station.MustRun("disk", "sync", disk)
		expectFileState(t, station, id, fleet.FileDelivered)
	}
	base.MustRun("revoke", "usb", "--fleet", testFleet.Directory)
	requireExit(t, base.Run("disk", "sync", disk), 1, "revoked")
}

func TestDiskSyncDistrustsTheDisk(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, disk := testFleet.Base.Start(), testFleet.AddNode("usb", "relay")
	requireExit(t, base.Run("disk", "sync", t.TempDir()), 1, "mount the disk")
	requireExit(t, base.Run("disk", "sync", base.Directory), 1, "expected a relay")
	requireExit(t, base.Run("disk", "sync", clitest.NewFleet(t).AddNode("usb", "relay").Directory), 1, "another fleet")

	markerPath := filepath.Join(t.TempDir(), "marker")
	disk.Configure(func(settings *config.Config) { settings.ContactHook = []string{"touch", markerPath} })
	base.MustRun("disk", "sync", disk.Directory)
	if _, err := os.Stat(markerPath); err == nil {
		t.Error("disk sync ran the hook in the disk's courier.toml")
	}
	requireSuccess(t, os.Symlink(t.TempDir(), filepath.Join(disk.Directory, "store", "link")))
	requireExit(t, base.Run("disk", "sync", disk.Directory), 1, "symbolic link")
}

func TestDiskSyncFailsAtABaseThatCannotDeliver(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station, disk := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start(), testFleet.AddNode("usb", "relay")
	sendRandomFile(t, station, "data")
	station.MustRun("disk", "sync", disk.Directory)
	requireSuccess(t, os.Rename(filepath.Join(base.Directory, "delivered"), filepath.Join(base.Directory, "unmounted")))
	requireExit(t, base.Run("disk", "sync", disk.Directory), 1, "base has a fault")
}
