package release

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

func computeSHA256(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func (f pinnedFile) getSHA256() string { return computeSHA256(f.getContent()) }

// findListing returns the only entry of file in listing.
func findListing(t *testing.T, listing []api.File, file pinnedFile) api.File {
	t.Helper()
	matches := slices.DeleteFunc(slices.Clone(listing), func(entry api.File) bool {
		return string(entry.Path) != file.path || entry.SHA256 != file.getSHA256()
	})
	if len(matches) != 1 {
		t.Fatalf("%+v is listed %d times, expected once: %+v", file, len(matches), listing)
	}
	return matches[0]
}

func TestReleasedStoresFinishDelivery(t *testing.T) {
	t.Parallel()
	f := extractFleet(t)
	f.enableHook()
	f.startBase()
	listing := f.station.Start().ListFiles()
	for file, expectedState := range map[pinnedFile]fleet.FileState{
		firstVersion: fleet.FileDelivered, watchedFile: fleet.FileDelivered, expiredFile: fleet.FileExpired,
		unackedFile: fleet.FileAccepted, cutFile: fleet.FileAccepted, queuedFile: fleet.FileAccepted,
	} {
		if state := findListing(t, listing, file).State; state != expectedState {
			t.Errorf("the station lists %+v as %s, expected %s", file, state, expectedState)
		}
	}
	if id, expectedID := f.sendFile(queuedFile), findListing(t, listing, queuedFile).ID; id != expectedID {
		t.Errorf("a repeated send returned %s, expected %s", id, expectedID)
	}
	newestVersion := pinnedFile{"settings.txt", 4, 900}
	f.sendFile(newestVersion)

	relays := []*clitest.Node{f.drone.Start(), f.van.Start(), f.truck.Start()}
	if usedBytes := f.drone.GetStatus().UsedBytes; usedBytes < 256<<10 {
		t.Errorf("the drone stores %d bytes, expected the first block of its cut piece", usedBytes)
	}
	for _, stop := range []*clitest.Node{f.station, f.base, f.station, f.base} {
		for _, relay := range relays {
			relay.Visit(stop)
		}
	}
	currentFiles := []pinnedFile{announcedFile, watchedFile, unackedFile, cutFile, queuedFile, emptyFile, newestVersion}
	supersededFiles := []pinnedFile{firstVersion, secondVersion, carriedVersion}
	f.checkDelivered(currentFiles...)
	listing = f.base.ListFiles("--state", "delivered")
	for _, file := range slices.Concat(currentFiles, supersededFiles) {
		file.checkCopy(t, string(findListing(t, listing, file).Destination))
	}
	if expectedCount := len(currentFiles) + len(supersededFiles); len(listing) != expectedCount {
		t.Errorf("the base delivered %d files, expected %d: %+v", len(listing), expectedCount, listing)
	}
	f.base.MustRun("verify")
	for _, node := range append(relays, f.station, f.base) {
		if status := node.GetStatus(); status.PendingFiles != 0 || status.PieceCount != 0 || status.DamagedPieces != 0 {
			t.Errorf("%s has %d pending files, %d pieces and %d damaged pieces, expected none", node.Name, status.PendingFiles, status.PieceCount, status.DamagedPieces)
		}
	}

	for _, file := range currentFiles {
		line := file.path + " " + file.getSHA256()
		clitest.WaitUntil(t, "the hook has run for "+file.path, func() bool { return strings.Contains(f.readHookLog(), line) })
	}
	if count := strings.Count(f.readHookLog(), announcedFile.path); count != 1 {
		t.Errorf("the hook ran %d times for %s, expected only the release's run", count, announcedFile.path)
	}
}

func TestReleasedRelayStoresDeliverWithoutTheStation(t *testing.T) {
	t.Parallel()
	f := extractFleet(t)
	f.startBase()
	f.van.Start().Visit(f.base)
	f.truck.Start().Visit(f.base)
	f.checkDelivered(carriedVersion, cutFile)
	if receivedBytes := f.base.GetStatus().Totals.ReceivedPayloadBytes; receivedBytes > 64<<10 {
		t.Errorf("the base received %d payload bytes, expected only %s and the last block of the cut piece", receivedBytes, carriedVersion.path)
	}
}

func TestReleasedStoresKeepTheRevocation(t *testing.T) {
	t.Parallel()
	f := extractFleet(t)
	f.stolen.Start()
	for _, node := range []*clitest.Node{f.base, f.station, f.truck} {
		if result := f.stolen.Run("connect", node.Start().Address); result.ExitCode != 1 || !strings.Contains(result.Stderr, "revoked") {
			t.Errorf("the revoked relay's connection to %s gave %+v, expected a refusal", node.Name, result)
		}
	}
}
