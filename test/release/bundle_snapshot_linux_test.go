package release

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/format/compression/jpeg/jpegtest"
)

const expiredMemberPath = "queued/79.txt"

// TestWriteBundleSnapshot stops a fleet that has bundles in every state.
func TestWriteBundleSnapshot(t *testing.T) {
	f := enrollSnapshotFleet(t)
	archived := f.sendSmallFiles("archived")
	f.makeRoundTrip(f.truck)
	clitest.WaitUntil(t, "the hook has run", func() bool { return strings.Count(f.readHookLog(), "\n") == len(archived) })
	requireSuccess(t, os.Remove(filepath.Join(f.base.Directory, "hook-enabled")))

	f.sendSmallFiles("unacked")
	f.truck.Visit(f.station)
	f.truck.Visit(f.base)

	f.sendSmallFiles("carried", "--set")
	photoPath := filepath.Join(t.TempDir(), "photo.jpg")
	requireSuccess(t, os.WriteFile(photoPath, jpegtest.GeneratePhoto(rand.New(rand.NewPCG(1, 2)), 320, 240), 0o644))
	if photo := f.station.Send(photoPath)[0]; photo.SavedBytes < photo.SizeBytes/8 {
		t.Fatalf("%+v is not recoded", photo)
	}
	f.drone.Visit(f.station)
	if !slices.ContainsFunc(f.drone.ListFiles(), func(file api.File) bool { return file.OtherFileCount > 0 }) {
		t.Fatal("the drone has no bundle")
	}

	f.sendSmallFiles("queued")
	f.station.MustRun("expire", expiredMemberPath, "--yes")
	f.saveSnapshot("bundles")
}

func TestReleasedBundlesFinishDelivery(t *testing.T) {
	t.Parallel()
	f := extractFleetInPlace(t, getSnapshotPath("0.5.0", "bundles"))
	f.enableHook()
	relays := []*clitest.Node{f.van.Start(), f.truck.Start(), f.drone.Start()}
	nodes := append([]*clitest.Node{f.base.Start(), f.station.Start()}, relays...)
	f.visitUntil("every file is delivered and acked", relays, func() bool { return !slices.ContainsFunc(nodes, hasWorkLeft) })

	files := f.listSnapshotFiles("")
	waitForSnapshotFiles(t, f.base, files)
	f.checkEvents(files)
	clitest.WaitUntil(t, "the hook has run for each file", func() bool { return strings.Count(f.readHookLog(), "\n") >= len(files) })
	for _, file := range files {
		if count := strings.Count(f.readHookLog(), string(file.Path)+" "+file.SHA256); count != 1 {
			t.Errorf("the hook ran %d times for %s, expected once", count, file.Path)
		}
	}
	if _, err := os.Stat(f.base.GetDeliveredPath("station", expiredMemberPath)); err == nil {
		t.Errorf("%s is delivered, expected it to stay expired", expiredMemberPath)
	}
	f.base.MustRun("verify")
}

func TestReleasedBundlesDeliverWithoutTheStation(t *testing.T) {
	t.Parallel()
	f := extractFleetInPlace(t, getSnapshotPath("0.5.0", "bundles"))
	f.enableHook()
	f.drone.Start().Connect(f.base.Start())
	waitForSnapshotFiles(t, f.base, slices.Concat(f.listSnapshotFiles("carried/"), f.listSnapshotFiles("photo.jpg")))
}
