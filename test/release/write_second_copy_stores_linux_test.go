package release

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/cli/clitest"
)

// TestWriteSecondCopyStores stops a fleet of 0.3.0 or later in mid-flight and archives it under its version.
func TestWriteSecondCopyStores(t *testing.T) {
	requireReleasedBinary(t)
	f := openDeltaFleet(t)
	clitest.MustRun(t, "init", "fleet", filepath.Join(f.directory, "fleet"))
	for _, name := range []string{"logs", "open"} {
		requireSuccess(t, os.Mkdir(filepath.Join(f.directory, name), 0o755))
	}
	startNewNode(t, f.base, "base", baseSettings)
	startNewNode(t, f.station, "station", formatWatch("logs", logsSettleTime)+formatWatch("open", "1s"))
	for _, relay := range []*clitest.Node{f.truck, f.drone, f.van} {
		startNewNode(t, relay, "relay", "")
	}
	f.deliverUnarchivedFiles()

	f.sendFile(cutFile)
	f.sendFile(unackedFile, "--priority", "urgent")
	f.truck.Visit(f.station)
	recordContact(t, f.truck, f.base, 1) // unackedFile
	f.growLog(growingLog.truncateTo(carriedLogBytes))
	for _, file := range []pinnedFile{extendedFile, usableReference, carriedVersion} {
		f.sendFile(file)
	}
	f.truck.Visit(f.station)
	f.growLog(growingLog)
	f.sendFile(queuedFile)

	f.pushFile(f.station, carriedPush)
	f.pushSettings(f.station, stationQuota)
	f.van.Visit(f.base)
	f.pushFile(f.station, queuedPush)
	for _, node := range []*clitest.Node{f.base, f.station, f.truck, f.drone, f.van} {
		t.Logf("%s%s", node.MustRun("status"), node.MustRun("files"))
		node.Kill()
	}
	archiveDirectory(t, f.directory, getStoresArchive(getBinaryVersion(t)))
}

// deliverUnarchivedFiles delivers three files whose hook succeeds, and then files and increments whose hook fails.
func (f deltaFleet) deliverUnarchivedFiles() {
	f.enableHook()
	archivedFiles := []pinnedFile{announcedFile, originalFile, extendedFile.truncateTo(50_000)}
	for _, file := range archivedFiles {
		f.sendFile(file)
	}
	f.makeRoundTrip(f.truck)
	f.waitForHooks(archivedFiles...)
	requireSuccess(f.t, os.Remove(filepath.Join(f.base.Directory, "hook-enabled")))

	for _, file := range []pinnedFile{unarchivedFile, unarchivedSamples, firstVersion, displacedFile} {
		f.sendFile(file)
	}
	f.makeRoundTrip(f.truck)
	for sizeBytes, end := 40_000, time.Now().Add(growthDetectionTime); time.Now().Before(end); sizeBytes += 100 {
		f.growLog(growingLog.truncateTo(sizeBytes))
		time.Sleep(time.Second)
	}
	f.sendFile(secondVersion)
	f.sendFile(displacingFile)
	f.pushFile(f.station, appliedPush)
	f.makeRoundTrip(f.truck)
	clitest.WaitUntil(f.t, "the station has applied the push", func() bool { return os.Remove(getInboxPath(f.station, appliedPush)) == nil })
}
