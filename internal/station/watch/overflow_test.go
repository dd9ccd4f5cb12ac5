package watch

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

const largeTreeFileCount = 200

var testLimits = limits{maxVerifiedCount: 20, maxWaitingCount: 10, maxDueCount: 8, minBurstCount: 3, minWorkTime: time.Minute, maxPartLength: 16, windowBytes: 200}

func getTreePath(index int) string { return fmt.Sprintf("day-%d/%03d", index/50, index) }

// newLargeFixture returns a watcher whose tree is far beyond its limits.
func newLargeFixture(t *testing.T, keys string) *fixture {
	requireDiskBackedDirectory(t)
	f := newFixture(t, "settle_time = '1m'\n"+keys)
	f.overflow.limits = testLimits
	for index := range largeTreeFileCount {
		f.writeFile(getTreePath(index), fmt.Sprint("content ", index))
	}
	return f
}

func (f *fixture) requireAcceptedCount(expectedCount int) {
	f.t.Helper()
	if len(f.acceptedSizes) != expectedCount {
		f.t.Fatalf("%d files were accepted, expected %d", len(f.acceptedSizes), expectedCount)
	}
}

func (f *fixture) requireBoundedMemory() {
	f.t.Helper()
	if len(f.files) > 2*testLimits.maxWaitingCount || len(f.verified) > testLimits.maxVerifiedCount {
		f.t.Fatalf("memory has %d tracked files and %d verifications, expected the limits %+v", len(f.files), len(f.verified), testLimits)
	}
}

func TestLargeTreeIsAcceptedOnceInBoundedMemory(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(0)
	f.requireAcceptedCount(0)
	f.requireBoundedMemory()
	if summary := f.GetSummary(); summary.UnacceptedCount != largeTreeFileCount || summary.FileCounts[fleet.FileChanging] != largeTreeFileCount {
		t.Errorf("summary = %+v, expected it to count the deferred files", summary)
	}
	if scannedUntil := f.GetScannedUntil(); !scannedUntil.Before(f.Now()) {
		t.Errorf("GetScannedUntil = %s, expected a time before the deferred files", scannedUntil)
	}
	f.advanceMinutes(2)
	f.requireAcceptedCount(largeTreeFileCount)
	f.requireBoundedMemory()
	if summary := f.GetSummary(); summary.UnacceptedCount != 0 || !f.GetScannedUntil().Equal(f.Now()) {
		t.Errorf("summary = %+v until %s, expected no unaccepted file until now", summary, f.GetScannedUntil())
	}

	f.restartWatcher(0)
	f.overflow.limits = testLimits
	f.latestCount.Store(0)
	f.advanceMinutes(0)
	if lookupCount := int(f.latestCount.Load()); lookupCount > 2*testLimits.maxVerifiedCount || len(f.ListFiles()) > 0 {
		t.Errorf("a scan after a restart made %d lookups and lists %v, expected the index to answer", lookupCount, f.ListFiles())
	}
	f.advanceMinutes(2)
	f.requireAcceptedCount(largeTreeFileCount)
}

func TestDeferredFileWaitsForItsSettleTime(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(0)
	time.Sleep(20 * time.Millisecond) // older kernels advance the change time once per tick
	changedPath := getTreePath(largeTreeFileCount - 1)
	f.uptime += time.Minute
	f.writeFile(changedPath, "still being written")
	f.advanceMinutes(0)
	if f.requireAcceptedCount(largeTreeFileCount - 1); f.latest[changedPath] != nil {
		t.Fatal("a deferred file was accepted just after a change")
	}
	f.advanceMinutes(2)
	f.requireAcceptedCount(largeTreeFileCount)
}

func TestIndexedFileIsAcceptedAgainIfItChangesOrItsCopyIsLost(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(3)
	f.forgeFile(filepath.Join(f.options.Directory, getTreePath(120)), "CONTENT 120", false)
	f.latest[getTreePath(121)].State = fleet.FileSourceLost
	delete(f.latest, getTreePath(122)) // as after the restore of an older store
	f.advanceMinutes(3)
	f.requireAcceptedCount(largeTreeFileCount + 3)
	f.requireBoundedMemory()
}

func TestIndexedFilesAreRemovedAfterTheirDelivery(t *testing.T) {
	requireLeases(t)
	f := newLargeFixture(t, "remove_when = 'delivered'")
	f.advanceMinutes(3)
	f.requireBoundedMemory()
	for index := 1; index < largeTreeFileCount; index++ {
		f.latest[getTreePath(index)].State = fleet.FileDelivered
	}
	f.advanceMinutes(2)
	if paths, err := filepath.Glob(filepath.Join(f.options.Directory, "*", "*")); len(paths) != 1 || filepath.Base(paths[0]) != "000" {
		t.Errorf("the tree has %v, %v, expected only the undelivered file", paths, err)
	}
	if f.requireAcceptedCount(largeTreeFileCount); len(f.index.directories) > 1 {
		t.Errorf("the index has %d directories, expected at most that of the undelivered file", len(f.index.directories))
	}
}

func TestEveryRefusedFileOfALargeTreeIsTracked(t *testing.T) {
	f := newLargeFixture(t, "")
	f.acceptErr = piece.ErrQuotaExceeded
	f.queue.maxWorkerCount = 2 // Each may have a file whose refusal the scan has yet to count, so this scales with the limits.
	f.advanceMinutes(2)
	requireNoError(t, os.Remove(filepath.Join(f.options.Directory, getTreePath(150))))
	f.advanceMinutes(1)
	if summary := f.GetSummary(); summary.FileCounts[fleet.FileRefused] != largeTreeFileCount-1 || summary.MissedCount != 1 {
		t.Errorf("summary = %+v, expected one missed file and the others refused", summary)
	}
	if len(f.files) > 3*testLimits.maxWaitingCount {
		t.Errorf("memory has %d tracked files, expected at most %d", len(f.files), 3*testLimits.maxWaitingCount)
	}
	f.acceptErr = nil
	f.advanceMinutes(2)
	f.requireAcceptedCount(largeTreeFileCount - 1)
}

func TestDamagedIndexCostsOnlyComparisons(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(3)
	f.closeIndex()
	requireNoError(t, os.WriteFile(f.getIndexPath(), make([]byte, 8192), 0o600))
	f.restartWatcher(0)
	f.overflow.limits = testLimits
	f.advanceMinutes(4)
	f.requireAcceptedCount(largeTreeFileCount)
	f.requireBoundedMemory()
	if summary := f.GetSummary(); summary.UnacceptedCount != 0 {
		t.Errorf("summary = %+v, expected every file to be verified again", summary)
	}
}

func TestScanWithoutWorkTimeLeavesDueFilesToTheNext(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(0)
	f.uptime += time.Minute
	f.overflow.minWorkTime, f.overflow.walkTime = 0, 0
	f.advanceMinutes(0)
	if f.requireAcceptedCount(testLimits.maxWaitingCount); f.choosePause(time.Hour) != minScanInterval {
		t.Errorf("the next scan follows in %s, expected %s", f.choosePause(time.Hour), minScanInterval)
	}
	f.overflow.limits = testLimits
	f.advanceMinutes(1)
	f.requireAcceptedCount(largeTreeFileCount)
}

func TestLargeTreeOnTmpfsIsIndexedAndStillCompared(t *testing.T) {
	f := newFixture(t, "settle_time = '1m'")
	f.useTmpfs()
	f.overflow.limits = testLimits
	for index := range largeTreeFileCount {
		f.writeFile(getTreePath(index), "1")
	}
	f.advanceMinutes(2 * minComparisonScanCount)
	f.requireAcceptedCount(largeTreeFileCount)
	f.requireBoundedMemory()
	changedPath := getTreePath(120)
	f.writeThroughMapping(filepath.Join(f.options.Directory, changedPath))
	f.advanceMinutes(minComparisonScanCount + 3)
	if f.requireAcceptedCount(largeTreeFileCount + 1); f.latest[changedPath].SHA256 != sha256.Sum256([]byte("2")) {
		t.Error("the newest version lacks the mapped write")
	}
	f.requireBoundedMemory()
}

func TestSettledDeferredFilesDoNotWaitAgainForFreeRoom(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(0)
	f.uptime += time.Minute
	f.overflow.maxWaitingCount = largeTreeFileCount // as after the tracked files have been accepted
	f.advanceMinutes(0)
	f.requireAcceptedCount(largeTreeFileCount)
}

func TestBurstsTakeOnlyTheFilesThatHaveSettled(t *testing.T) {
	f := newFixture(t, "settle_time = '1m'")
	for index := range largeTreeFileCount {
		f.writeFile(getTreePath(index), "1")
	}
	f.advanceMinutes(0)
	var changeOnce sync.Once
	f.isFailing = func(string) bool { // between the scan and the read of the last file
		changeOnce.Do(func() { f.writeFile(getTreePath(largeTreeFileCount-1), "2") })
		return false
	}
	f.uptime += time.Minute
	f.advanceMinutes(0)
	f.requireStates(map[string]fleet.FileState{getTreePath(largeTreeFileCount - 1): fleet.FileChanging})
	if burstFileCount, lookupCount := f.burstFileCount.Load(), f.latestCount.Load(); burstFileCount != largeTreeFileCount-1 || lookupCount > 0 {
		t.Errorf("bursts accepted %d files after %d lookups, expected %d after none", burstFileCount, lookupCount, largeTreeFileCount-1)
	}
	f.advanceMinutes(2)
	f.requireAcceptedCount(largeTreeFileCount)
}

func TestIgnoredFilesOfALargeTreeAreCounted(t *testing.T) {
	f := newLargeFixture(t, "ignore = ['0*', '1[0-8]?']")
	f.advanceMinutes(3)
	f.requireAcceptedCount(10)
	f.requireBoundedMemory()
	if count := f.GetSummary().FileCounts[fleet.FileIgnored]; count != largeTreeFileCount-10 {
		t.Errorf("%d files are ignored, expected %d", count, largeTreeFileCount-10)
	}
}

func TestFailedFilesOfALargeTreeAreCountedAndBlockNoOther(t *testing.T) {
	const failedCount = 180
	f := newLargeFixture(t, "")
	f.isFailing = func(path string) bool { return path < getTreePath(failedCount) }
	f.advanceMinutes(4)
	f.requireAcceptedCount(largeTreeFileCount - failedCount)
	requireNoError(t, os.Remove(filepath.Join(f.options.Directory, getTreePath(120))))
	for range 2 * minComparisonScanCount {
		f.advanceMinutes(1)
		if summary := f.GetSummary(); summary.UnacceptedCount != failedCount-1 || summary.MissedCount != 1 || len(f.files) > 4*testLimits.maxWaitingCount {
			t.Fatalf("summary = %+v with %d tracked files, expected one missed file, %d unaccepted ones and few tracked", summary, len(f.files), failedCount-1)
		}
	}
	if counts := f.GetSummary().FileCounts; counts[fleet.FileFailed] != failedCount-1 || !f.GetScannedUntil().Before(time.Unix(0, 0).Add(time.Hour)) {
		t.Errorf("counts = %v until %s, expected %d failed files and a time before them", counts, f.GetScannedUntil(), failedCount-1)
	}

	f.isFailing = func(path string) bool { return path < getTreePath(100) } // The others get their turns.
	f.advanceMinutes(4 * minComparisonScanCount)
	f.requireAcceptedCount(largeTreeFileCount - 100 - 1)
	f.isFailing = nil
	f.advanceMinutes(3)
	f.requireAcceptedCount(largeTreeFileCount - 1)
}

func TestContactDoesNotAwaitTheFirstScanOfAnIndexedTree(t *testing.T) {
	f := newLargeFixture(t, "")
	f.advanceMinutes(3)
	f.restartWatcher(0)
	if f.NoteContactStart(); f.GetActivity().ExpectsFiles {
		t.Error("a contact waits for the scan of a large tree")
	}
}
