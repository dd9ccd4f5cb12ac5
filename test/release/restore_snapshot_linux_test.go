package release

import (
	"os"
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

// TestWriteRestoreSnapshot stops a fleet in which the truck carries the station's rows to a restored base.
func TestWriteRestoreSnapshot(t *testing.T) {
	f := enrollSnapshotFleet(t)
	backup := filepath.Join(t.TempDir(), "backup")
	f.base.Stop()
	requireSuccess(t, os.CopyFS(backup, os.DirFS(f.base.Directory)))
	f.base.Start()
	f.sendSmallFiles("forgotten")
	f.sendFile(secondVersion)
	f.makeRoundTrip(f.truck)

	f.base.Destroy()
	requireSuccess(t, os.CopyFS(f.base.Directory, os.DirFS(backup)))
	f.truck.Visit(f.base.Start())
	f.sendFile(carriedVersion)
	f.truck.Visit(f.station)
	f.saveSnapshot("restore")
}

func TestReleasedRowsReachARestoredBaseWithoutTheStation(t *testing.T) {
	t.Parallel()
	f := extractFleetInPlace(t, getSnapshotPath("0.5.0", "restore"))
	f.truck.Start().Connect(f.base.Start())
	files := f.listSnapshotFiles("")
	clitest.WaitUntil(t, "the history has every version", func() bool {
		return len(f.base.ListFiles("--state", string(fleet.FileDelivered))) == len(files)
	})
	f.checkDelivered(carriedVersion)
	hashes := map[string]string{}
	for _, file := range f.base.ListFiles() {
		hashes[file.ID] = file.SHA256
	}
	for _, file := range files {
		if hashes[file.ID] != file.SHA256 {
			t.Errorf("the base lists %s with the hash %q, expected %q", file.Path, hashes[file.ID], file.SHA256)
		}
	}
}
