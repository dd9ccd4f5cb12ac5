package release

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// listFinished returns the base's deliveries without unfinished versions, and without the inquiry that it
// has answered by writing nothing.
func (f deltaFleet) listFinished() []api.File {
	return slices.DeleteFunc(f.base.ListFiles("--state", "delivered"), func(file api.File) bool {
		return file.Unfinished || string(file.Path) == knownInquiry.path && file.Destination == ""
	})
}

func hasWorkLeft(node *clitest.Node) bool {
	status := node.GetStatus()
	return status.PendingFiles != 0 || status.PieceCount != 0 || len(status.Pushes) != 0
}

func TestReleasedDeltasAndPushesFinishDelivery(t *testing.T) {
	t.Parallel()
	f := extractDeltaFleet(t)
	f.station.Configure(func(c *config.Config) { c.Watches[0].SettleTime = c.Watches[1].SettleTime }) // growingLog now settles
	relays := []*clitest.Node{f.van.Start(), f.truck.Start(), f.drone.Start()}
	stops := []*clitest.Node{f.base.Start(), f.station.Start(), f.ridge.Start()}
	f.van.Visit(f.ridge)
	f.waitForQuota(f.ridge, ridgeQuota)

	acceptedFiles := []pinnedFile{extendedFile, refilledFile, unrefilledFile, usableReference, unusableReference, samplesFile, finishedLog}
	stationFiles := slices.Concat(acceptedFiles, []pinnedFile{growingLog, unfinishedLog})
	allFiles := slices.Concat(stationFiles, []pinnedFile{knownInquiry, unknownInquiry})
	const firstVersionCount = 5
	expectedCount, acceptedListing := firstVersionCount+len(allFiles), f.station.ListFiles()
	clitest.WaitUntil(t, "every file and push is delivered and acked", func() bool {
		for _, stop := range stops {
			for _, relay := range relays {
				relay.Visit(stop)
			}
		}
		return len(f.listFinished()) >= expectedCount && !slices.ContainsFunc(slices.Concat(stops, relays), hasWorkLeft)
	})

	f.checkDelivered(stationFiles...)
	for _, file := range []pinnedFile{knownInquiry, unknownInquiry} {
		file.checkCopy(t, f.base.GetDeliveredPath("ridge", file.path))
	}
	f.base.MustRun("verify", "--ignore-missing") // an uplink has moved one file
	if listing := f.listFinished(); len(listing) != expectedCount {
		t.Errorf("the base delivered %d finished versions, expected %d: %+v", len(listing), expectedCount, listing)
	}
	deliveredListing := f.station.ListFiles("--state", "delivered")
	for _, file := range acceptedFiles {
		if id, expectedID := findListing(t, deliveredListing, file).ID, findListing(t, acceptedListing, file).ID; id != expectedID {
			t.Errorf("the station lists %s as delivered with the ID %s, expected %s", file.path, id, expectedID)
		}
	}
	for _, file := range allFiles {
		line := file.path + " " + file.getSHA256()
		clitest.WaitUntil(t, "the hook has run for "+file.path, func() bool { return strings.Contains(f.readHookLog(), line) })
	}
	f.checkPushes()
}

func (f deltaFleet) checkPushes() {
	for _, file := range []pinnedFile{carriedPush, queuedPush} {
		file.checkCopy(f.t, getInboxPath(f.station, file))
	}
	if _, err := os.Stat(getInboxPath(f.station, appliedPush)); !errors.Is(err, fs.ErrNotExist) {
		f.t.Errorf("%s is in the inbox again (error %v), expected its push to be applied once", appliedPush.path, err)
	}
	for node, expectedQuota := range map[*clitest.Node]int64{f.station: stationQuota, f.ridge: ridgeQuota, f.van: vanQuota} {
		if settings, err := config.Load(node.Directory); int64(settings.Quota) != expectedQuota {
			f.t.Errorf("courier.toml of %s has the quota %d (error %v), expected %d", node.Name, settings.Quota, err, expectedQuota)
		}
	}
}

func TestReleasedDeltasAreDeliveredWithoutTheStation(t *testing.T) {
	t.Parallel()
	f := extractDeltaFleet(t)
	f.truck.Start().Connect(f.base.Start())
	expectedFiles := []pinnedFile{extendedFile, refilledFile, usableReference, samplesFile, finishedLog, unfinishedLog}
	for _, file := range expectedFiles {
		clitest.WaitUntil(t, file.path+" is delivered", func() bool { return strings.Contains(f.readHookLog(), file.path+" "+file.getSHA256()) })
	}
	f.checkDelivered(expectedFiles...)

	// The increments move from growing/ to versions/ once the archive is a week old.
	clitest.WaitUntil(t, "the base shows the increments of "+growingLog.path, func() bool {
		paths, err := filepath.Glob(filepath.Join(f.base.Directory, "versions", "station", "*"))
		requireSuccess(t, err)
		return slices.ContainsFunc(append(paths, filepath.Join(f.base.Directory, "growing", "station", growingLog.path)), func(path string) bool {
			content, _ := os.ReadFile(path) // an absent file does not match
			return bytes.Equal(content, growingLog.truncateTo(carriedLogBytes).getContent())
		})
	})
}
