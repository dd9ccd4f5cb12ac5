package release

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/cli/clitest"
)

const (
	// With this settle time, the files in logs/ travel as increments and get no version.
	logsSettleTime = "1h"
	// growthDetectionTime exceeds the minute after which 0.2.0 sends increments of a file.
	growthDetectionTime = 75 * time.Second
)

func formatWatch(directory, settleTime string) string {
	return fmt.Sprintf("[[watch]]\ndirectory = \"../%s\"\nsettle_time = %q\n", directory, settleTime)
}

// TestWriteDeltaStores stops a fleet of 0.2.0 in mid-flight and archives it.
func TestWriteDeltaStores(t *testing.T) {
	requireReleasedBinary(t)
	f := openDeltaFleet(t)
	clitest.MustRun(t, "init", "fleet", filepath.Join(f.directory, "fleet"))
	for _, name := range []string{"logs", "open", "archive"} {
		requireSuccess(t, os.Mkdir(filepath.Join(f.directory, name), 0o755))
	}
	startNewNode(t, f.base, "base", baseSettings)
	startNewNode(t, f.station, "station", formatWatch("logs", logsSettleTime)+formatWatch("open", "1s"))
	startNewNode(t, f.ridge, "station", formatWatch("archive", "1s"))
	for _, relay := range []*clitest.Node{f.truck, f.drone, f.van} {
		startNewNode(t, relay, "relay", "")
	}
	f.enableHook()
	f.deliverFirstVersions()
	f.sendInquiries()
	f.sendDeltas()
	f.pushFile(f.station, carriedPush)
	f.pushSettings(f.ridge, ridgeQuota)
	f.pushSettings(f.van, vanQuota)
	f.van.Visit(f.base)
	clitest.WaitUntil(t, "the van has staged its settings", func() bool { return strings.Contains(f.van.MustRun("status"), "trying config") })
	f.van.Kill()
	f.pushFile(f.station, queuedPush)
	for _, node := range []*clitest.Node{f.base, f.station, f.ridge, f.truck, f.drone} {
		t.Logf("%s%s%s", node.MustRun("status"), node.MustRun("files", "--json"), node.Run("files", "--state", "partial").Stdout)
		node.Kill()
	}
	archiveDirectory(t, f.directory, deltaStoresArchive)
}

func (f deltaFleet) pushFile(recipient *clitest.Node, file pinnedFile) {
	f.base.MustRun("push", "--fleet", filepath.Join(f.directory, "fleet"), "--to", recipient.Name, file.writeSource(f.t, f.t.TempDir()))
}

func (f deltaFleet) pushSettings(recipient *clitest.Node, quotaBytes int64) {
	path := filepath.Join(f.t.TempDir(), "patch.toml")
	requireSuccess(f.t, os.WriteFile(path, fmt.Appendf(nil, "quota = %d\n", quotaBytes), 0o644))
	f.base.MustRun("config", "push", "--fleet", filepath.Join(f.directory, "fleet"), "--to", recipient.Name, path)
}

// deliverFirstVersions delivers what later deltas refer to, and removes three of those files as an uplink would.
func (f deltaFleet) deliverFirstVersions() {
	movedFiles := []pinnedFile{refilledFile, unrefilledFile, {"moved.txt", 1, 50_000}}
	for _, file := range append(movedFiles, extendedFile, pinnedFile{"original.txt", 1, 50_000}) {
		f.sendFile(file.truncateTo(50_000))
	}
	knownInquiry.writeSource(f.t, f.directory)
	f.waitForFiles(f.ridge, "accepted", knownInquiry)
	f.pushSettings(f.station, stationQuota)
	f.truck.Visit(f.base)
	f.truck.Visit(f.station)
	f.waitForQuota(f.station, stationQuota)
	for _, stop := range []*clitest.Node{f.station, f.ridge, f.base, f.station, f.ridge} {
		f.truck.Visit(stop)
	}
	for _, file := range movedFiles {
		requireSuccess(f.t, os.Remove(f.base.GetDeliveredPath("station", file.path)))
	}
}

// sendInquiries replaces the disk of the station ridge.
func (f deltaFleet) sendInquiries() {
	f.ridge.Stop()
	unknownInquiry.writeSource(f.t, f.directory)
	requireSuccess(f.t, os.RemoveAll(filepath.Join(f.ridge.Directory, "store")))
	f.ridge.MustRun("init", "store")
	f.drone.Visit(f.base)
	f.drone.Visit(f.ridge.Start())
	f.waitForFiles(f.ridge, "reconciling", knownInquiry, unknownInquiry)
	f.drone.Visit(f.ridge)
}

func (f deltaFleet) sendDeltas() {
	t := f.t
	for sizeBytes, end := 40_000, time.Now().Add(growthDetectionTime); time.Now().Before(end); sizeBytes += 100 {
		f.growLog(growingLog.truncateTo(sizeBytes))
		f.growLog(finishedLog.truncateTo(sizeBytes))
		time.Sleep(time.Second)
	}
	f.sendFile(refilledFile)
	f.pushFile(f.station, appliedPush)
	f.truck.Visit(f.station)
	f.truck.Visit(f.base)

	f.growLog(growingLog.truncateTo(60_000))
	f.sendFile(unrefilledFile)
	f.van.Visit(f.station)

	f.growLog(growingLog.truncateTo(carriedLogBytes))
	f.station.Send("--root", f.directory, f.growLog(finishedLog))
	for _, file := range []pinnedFile{extendedFile, usableReference, samplesFile} {
		f.sendFile(file)
	}
	writer, err := os.Create(filepath.Join(f.directory, unfinishedLog.path))
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, writer.Close()) })
	f.growLog(unfinishedLog)
	f.waitForFiles(f.station, "accepted", unfinishedLog)
	f.truck.Connect(f.station)
	f.waitForFiles(f.station, "partial", refilledFile)
	f.truck.Visit(f.station)
	requireSuccess(t, os.Remove(getInboxPath(f.station, appliedPush)))

	f.growLog(growingLog)
	recordContact(t, f.station, f.drone, 0)
	f.sendFile(unusableReference)
}

// growLog extends the watched source to the content of file, without truncating it, and returns its path.
func (f deltaFleet) growLog(file pinnedFile) string {
	path := filepath.Join(f.directory, file.path)
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	requireSuccess(f.t, err)
	_, err = writer.Write(file.getContent())
	requireSuccess(f.t, err)
	requireSuccess(f.t, writer.Close())
	requireSuccess(f.t, os.Chtimes(path, file.getModTime(), file.getModTime()))
	return path
}

func (f deltaFleet) waitForFiles(node *clitest.Node, state string, files ...pinnedFile) {
	f.t.Helper()
	for _, file := range files {
		clitest.WaitUntil(f.t, node.Name+" lists "+file.path+" as "+state, func() bool {
			return node.Run("files", "--json", "--state", state, file.path).Stdout != ""
		})
	}
}
