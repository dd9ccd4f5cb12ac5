package release

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func getStoresArchive(version string) string { return "testdata/" + version + "/stores.tar.gz" }

// runWithSecondCopyStores runs test on the fleet of each release that has second copies.
func runWithSecondCopyStores(t *testing.T, test func(*testing.T, deltaFleet)) {
	t.Parallel()
	for _, version := range []string{"0.3.0", "0.4.0", "0.5.0"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			test(t, extractFleetInPlace(t, getStoresArchive(version)))
		})
	}
}

// The files that only the stores of 0.3.0 and later have, named by their state there.
var (
	unarchivedFile    = pinnedFile{"unarchived.txt", 1, 50_000} // its hook is pending, and the station has a second copy
	unarchivedSamples = pinnedFile{"unarchived.i32", 1, 40_000} // the same
	displacedFile     = pinnedFile{"run", 1, 300}
	displacingFile    = pinnedFile{"run/first.txt", 1, 300}
	originalFile      = pinnedFile{"original.txt", 1, 50_000} // archived; the basis of usableReference
)

// visitUntil makes every relay visit the base and the station until isMet returns true.
func (f deltaFleet) visitUntil(description string, relays []*clitest.Node, isMet func() bool) {
	f.t.Helper()
	clitest.WaitUntil(f.t, description, func() bool {
		for _, stop := range []*clitest.Node{f.base, f.station} {
			for _, relay := range relays {
				relay.Visit(stop)
			}
		}
		return isMet()
	})
}

// applyCarriedSettings returns once the station has restarted with the van's push, and updates its address.
func (f deltaFleet) applyCarriedSettings() {
	f.t.Helper()
	f.van.Visit(f.station)
	clitest.WaitUntil(f.t, "the station has the pushed quota", func() bool {
		status, err := api.NewClient(f.station.Directory).GetStatus(f.t.Context())
		f.station.Address = status.ListenAddress
		return err == nil && status.QuotaBytes <= stationQuota // Retained bytes lower it.
	})
}

func (f deltaFleet) waitForHooks(files ...pinnedFile) {
	f.t.Helper()
	for _, file := range files {
		clitest.WaitUntil(f.t, "the hook has run for "+file.path, func() bool { return strings.Contains(f.readHookLog(), file.path+" "+file.getSHA256()) })
	}
}

func TestStoresWithSecondCopiesFinishDelivery(t *testing.T) {
	runWithSecondCopyStores(t, checkDeliveryFinishes)
}

func checkDeliveryFinishes(t *testing.T, f deltaFleet) {
	f.station.Configure(func(c *config.Config) { c.Watches[0].SettleTime = c.Watches[1].SettleTime }) // growingLog now settles
	f.enableHook()
	relays := []*clitest.Node{f.van.Start(), f.truck.Start(), f.drone.Start()}
	nodes := append([]*clitest.Node{f.base.Start(), f.station.Start()}, relays...)
	acceptedListing := f.station.ListFiles()
	f.applyCarriedSettings()

	currentFiles := []pinnedFile{announcedFile, originalFile, unarchivedFile, unarchivedSamples, displacingFile,
		unackedFile, cutFile, extendedFile, usableReference, carriedVersion, queuedFile, growingLog}
	supersededFiles := []pinnedFile{firstVersion, secondVersion, displacedFile}
	expectedCount := len(currentFiles) + len(supersededFiles) + 1 // the first half of extendedFile
	f.visitUntil("every file and push is delivered and acked", relays, func() bool {
		return len(f.listFinished()) >= expectedCount && !slices.ContainsFunc(nodes, hasWorkLeft)
	})

	f.checkDelivered(currentFiles...)
	listing := f.listFinished()
	if len(listing) != expectedCount {
		t.Errorf("the base delivered %d finished versions, expected %d: %+v", len(listing), expectedCount, listing)
	}
	for _, file := range supersededFiles {
		file.checkCopy(t, string(findListing(t, listing, file).Destination))
	}
	for _, accepted := range acceptedListing {
		if !slices.ContainsFunc(listing, func(file api.File) bool { return file.ID == accepted.ID }) && accepted.SHA256 != "" && !accepted.Unfinished {
			t.Errorf("the base has not delivered %s under the ID %s: %+v", accepted.Path, accepted.ID, listing)
		}
	}
	f.waitForHooks(slices.Concat(currentFiles, supersededFiles)...)
	if count := strings.Count(f.readHookLog(), announcedFile.path); count != 1 {
		t.Errorf("the hook ran %d times for %s, expected only the release's run", count, announcedFile.path)
	}
	f.base.MustRun("verify")

	for _, file := range []pinnedFile{carriedPush, queuedPush} {
		file.checkCopy(t, getInboxPath(f.station, file))
	}
	if _, err := os.Stat(getInboxPath(f.station, appliedPush)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("%s is in the inbox again (error %v), expected its push to be applied once", appliedPush.path, err)
	}
}

func TestReleasedSecondCopiesReplaceLostFiles(t *testing.T) {
	if *conversionFault == "full-disk" {
		t.Skip("a station below min_free_space drops its second copies")
	}
	runWithSecondCopyStores(t, checkLostFilesAreReplaced)
}

func checkLostFilesAreReplaced(t *testing.T, f deltaFleet) {
	lostFiles := []pinnedFile{unarchivedFile, unarchivedSamples}
	f.base.Start()
	f.station.Start()
	f.van.Start()
	f.applyCarriedSettings()
	for _, file := range lostFiles {
		requireSuccess(t, os.Remove(f.base.GetDeliveredPath("station", file.path)))
		f.base.MustRun("request", "resend", findListing(t, f.base.ListFiles(), file).ID)
	}
	f.visitUntil("the second copies are delivered", []*clitest.Node{f.drone.Start()}, func() bool {
		return !slices.ContainsFunc(lostFiles, func(file pinnedFile) bool {
			_, err := os.Stat(f.base.GetDeliveredPath("station", file.path))
			return err != nil
		})
	})
	f.checkDelivered(lostFiles...)
}

func TestRelayStoresOfSecondCopyReleaseDeliverWithoutTheStation(t *testing.T) {
	runWithSecondCopyStores(t, checkDeliveryWithoutStation)
}

func checkDeliveryWithoutStation(_ *testing.T, f deltaFleet) {
	f.enableHook()
	f.truck.Start().Connect(f.base.Start())
	expectedFiles := []pinnedFile{cutFile, extendedFile, usableReference, carriedVersion}
	f.waitForHooks(expectedFiles...)
	f.checkDelivered(expectedFiles...)
}
