package watch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

func TestFileIsAcceptedOnceAfterItsSettleTime(t *testing.T) {
	f := newFixture(t, `settle_time = "3m"`)
	for _, content := range []string{"1", "12"} {
		f.writeFile("a", content)
		f.advanceMinutes(2)
		f.requireAccepted()
		f.requireStates(map[string]fleet.FileState{"a": fleet.FileChanging})
	}
	f.advanceMinutes(1)
	f.requireAccepted(2)

	f.latest["a"].State = fleet.FileSourceLost
	f.advanceMinutes(10)
	f.requireAccepted(2, 2)
	f.latest["a"].State = fleet.FileExpired
	f.advanceMinutes(10)
	f.requireAccepted(2, 2)
	f.requireStates(nil)
}

func TestReusedNameGivesAVersionEachTime(t *testing.T) {
	f := newFixture(t, "")
	for _, content := range []string{"a", "bb", "ccc", "ddd", "e"} {
		f.writeFile("snapshot.jpg", content)
		f.advanceMinutes(1)
		f.latest["snapshot.jpg"].State = fleet.FileDelivered
		f.advanceMinutes(0)
	}
	f.requireAccepted(1, 2, 3, 3, 1)
}

func TestDayFileIsNotSentAfterEveryFlush(t *testing.T) {
	f := newFixture(t, "")
	for flush := range 288 {
		f.writeFile("MN.VLC..LHN.D.2008.304", strings.Repeat("x", flush+1))
		f.advanceMinutes(5)
	}
	f.advanceMinutes(3)
	f.requireAccepted(1, 2, 3, 4, 288)
}

func TestFileThatNeverSettlesIsAcceptedAfterMaxDelay(t *testing.T) {
	f := newFixture(t, "settle_time = '2m'\nmax_delay = '10m'")
	for minute := range 25 {
		f.writeFile("log", strings.Repeat("x", minute+1))
		f.advanceMinutes(1)
	}
	f.requireAccepted(10, 20)
}

func TestFileFinishedBetweenDistantScansIsAcceptedAsFinished(t *testing.T) {
	f := newFixture(t, "settle_time = '2m'\nmax_delay = '10m'")
	f.writeFile("log", "x")
	f.advanceMinutes(0)
	f.writeFile("log", "xx")
	f.uptime += time.Hour
	f.advanceMinutes(3)
	f.requireAccepted(2)
	if f.requests["log"].IsUnfinished {
		t.Error("IsUnfinished = true, expected false: a finished version would deliver the same content again")
	}
}

func TestDistantScansDeferASnapshotOnlyOnce(t *testing.T) {
	f := newFixture(t, "settle_time = '2m'\nmax_delay = '10m'")
	for index := range 3 {
		f.writeFile("log", strings.Repeat("x", index+1))
		f.advanceMinutes(0)
		f.uptime += time.Hour
	}
	f.requireAccepted(3)
}

func TestIgnoredFilesAreListed(t *testing.T) {
	f := newFixture(t, `ignore = ["scratch/**"]`)
	for _, path := range []string{"a\xff:b", ".hidden", "x/upload.filepart", "scratch/a", "node/key"} {
		f.writeFile(path, "1")
	}
	getPath := func(name string) string { return filepath.Join(f.options.Directory, name) }
	nodeInfo, err := os.Stat(getPath("node"))
	requireNoError(t, errors.Join(err, os.Symlink("node", getPath("link")), syscall.Mkfifo(getPath("fifo"), 0o600)))
	f.options.ExcludedDirectories = []fs.FileInfo{nodeInfo}
	f.advanceMinutes(2)
	f.requireAccepted(1)
	f.requireStates(map[string]fleet.FileState{".hidden": fleet.FileIgnored, "x/upload.filepart": fleet.FileIgnored,
		"scratch": fleet.FileIgnored, "node": fleet.FileIgnored, "link": fleet.FileIgnored, "fifo": fleet.FileIgnored})

	f = newFixture(t, `no_default_ignore = true`)
	f.writeFile(".hidden", "1")
	f.advanceMinutes(1)
	f.requireAccepted(1)
}

func TestFirstMatchingRuleSetsEachOption(t *testing.T) {
	f := newFixture(t, `priority = "bulk"
rule = [{pattern = "events", priority = "urgent"}, {pattern = "*.mseed", priority = "normal", loss_tolerance = 0}]`)
	for path, expected := range map[string]stationstore.Request{
		"events/a.mseed": {Priority: manifest.PriorityUrgent},
		"day/a.mseed":    {Priority: manifest.PriorityNormal},
		"a.jpg":          {Priority: manifest.PriorityBulk, LossTolerance: 2},
	} {
		f.writeFile(path, "1")
		f.advanceMinutes(1)
		if actual := f.requests[path]; actual.Path != path || actual.Priority != expected.Priority || actual.LossTolerance != expected.LossTolerance {
			t.Errorf("request for %s = %+v, expected %s with tolerance %d", path, actual, expected.Priority, expected.LossTolerance)
		}
	}
}

func TestRefusedAndFailedFilesAreRetried(t *testing.T) {
	for state, err := range map[fleet.FileState]error{fleet.FileRefused: piece.ErrQuotaExceeded, fleet.FileFailed: syscall.EIO, fleet.FileChanging: stationstore.ErrChanged} {
		f := newFixture(t, `remove_when = "accepted"`)
		f.writeFile("a", "123")
		f.acceptErr = err
		f.advanceMinutes(3)
		f.requireStates(map[string]fleet.FileState{"a": state})
		f.acceptErr = nil
		f.advanceMinutes(1)
		f.requireAccepted(3)
		f.requireStates(nil)
	}
}

func TestOnlyAnUnchangedFileIsRemoved(t *testing.T) {
	for _, test := range []struct {
		removeWhen        string
		state             fleet.FileState
		isRewritten       bool // with the same size and modification time
		isRemovalExpected bool
	}{
		{"", fleet.FileDelivered, false, false},
		{"accepted", fleet.FileAccepted, false, true},
		{"accepted", fleet.FileExpired, false, false},
		{"delivered", fleet.FileAccepted, false, false},
		{"delivered", fleet.FileDelivered, false, true},
		{"delivered", fleet.FileDelivered, true, false},
	} {
		requireLeases(t)
		f := newFixture(t, "remove_when = '"+test.removeWhen+"'")
		path := f.writeFile("a", "old")
		f.advanceMinutes(1)
		file := f.latest["a"]
		file.State = test.state
		if test.isRewritten {
			requireNoError(t, errors.Join(os.WriteFile(path, []byte("new"), 0), os.Chtimes(path, file.ModTime, file.ModTime)))
		}
		f.advanceMinutes(3)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != test.isRemovalExpected || (f.latest["a"] != file) != test.isRewritten {
			t.Errorf("%+v: Stat error %v, accepted sizes %v", test, err, f.acceptedSizes)
		}
	}
}

func TestMissingDirectoryIsReportedAndNotCreated(t *testing.T) {
	f := newFixture(t, "")
	requireNoError(t, os.Remove(f.options.Directory))
	f.advanceMinutes(1)
	if err := f.GetSummary().Err; !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("summary error = %v, expected %v", err, fs.ErrNotExist)
	}
	f.writeFile("a", "1")
	f.advanceMinutes(1)
	requireNoError(t, f.GetSummary().Err)
	f.requireAccepted(1)
}

func TestNewContentWithTheSameSizeAndTimeIsSent(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		for _, isRestarted := range []bool{false, true} {
			f := newFixture(t, "")
			path := f.writeFile("a", "old")
			f.advanceMinutes(1)
			f.latest["a"].State = fleet.FileDelivered
			f.advanceMinutes(1)
			f.forgeFile(path, "new", isRenamed)
			if isRestarted {
				f.restartWatcher(0)
			}
			f.advanceMinutes(2)
			f.requireAccepted(3, 3)
		}
	}
}

func TestUnchangedFileIsReadAgainOnlyWithoutTheStateFile(t *testing.T) {
	f := newFixture(t, "")
	path := f.writeFile("a", "old")
	f.advanceMinutes(2)
	f.latest["a"].State = fleet.FileExpired
	var isRead atomic.Bool
	f.options.FS = vfs.Inject(vfs.OS, func(op vfs.Op, accessedPath string) error {
		isRead.CompareAndSwap(false, op == vfs.OpRead && accessedPath == path)
		return nil
	})
	for _, isStateLost := range []bool{false, true} {
		if isStateLost {
			requireNoError(t, os.WriteFile(f.getStatePath(), []byte("damaged"), 0))
		}
		f.restartWatcher(0)
		f.advanceMinutes(2)
		f.requireAccepted(3)
		f.requireStates(nil)
		if isRead.Load() != isStateLost {
			t.Errorf("file read = %t with state lost = %t", isRead.Load(), isStateLost)
		}
	}
}

func TestWaitingTimeSurvivesPowerCuts(t *testing.T) {
	for name, test := range map[string]struct {
		wallClockStep time.Duration
		bootCount     int
	}{
		"real-time clock":           {24 * time.Hour, 2},
		"clock that resets at boot": {-time.Minute, 9},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "settle_time = '3m'\nmax_delay = '8m'")
			f.writeFile("photo", "1")
			for boot := range test.bootCount {
				f.writeFile("log", strings.Repeat("x", boot+1))
				f.advanceMinutes(1)
				f.restartWatcher(test.wallClockStep)
			}
			if f.latest["photo"] == nil || f.latest["log"] == nil {
				t.Errorf("accepted %v in %d boots, expected photo and log", f.latest, test.bootCount)
			}
		})
	}
}

func generateContent(seed byte, sizeBytes int) string {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return string(content)
}

func TestOverwrittenFramesArriveOrAreCounted(t *testing.T) {
	const frameCount = 8
	for _, sizeStep := range []int{0, 100, -100} {
		f := newFixture(t, "settle_time = '2m'")
		for frame := range frameCount {
			f.writeFile("snapshot.jpg", generateContent(byte(frame), 20_000+frame*sizeStep))
			f.advanceMinutes(1)
		}
		f.restartWatcher(0)
		if summary := f.GetSummary(); len(f.acceptedSizes) != frameCount-1 || summary.MissedCount != 1 || summary.MissedPath != "snapshot.jpg" {
			t.Errorf("size step %d: %d of %d frames accepted, summary %+v; expected only the first to be missed",
				sizeStep, len(f.acceptedSizes), frameCount, summary)
		}
	}
}

func TestFileInProgressIsNotTakenForAFrame(t *testing.T) {
	content := generateContent(0, 40_000)
	for name, getContent := range map[string]func(step int) string{
		"appended":         func(step int) string { return content[:step*10_000] },
		"header rewritten": func(step int) string { return fmt.Sprint(step) + content[:step*1000] },
		"preallocated":     func(step int) string { return content[:step*10_000] + strings.Repeat("\x00", 40_000-step*10_000) },
	} {
		f := newFixture(t, "settle_time = '2m'")
		for step := range 5 {
			f.writeFile("a", getContent(step))
			f.advanceMinutes(1)
		}
		if missedCount := f.GetSummary().MissedCount; missedCount > 0 || len(f.acceptedSizes) > 0 {
			t.Errorf("%s: %d missed, accepted sizes %v; expected none", name, missedCount, f.acceptedSizes)
		}
	}
}

func TestPurgedFileIsMissedAndRotatedFileIsNot(t *testing.T) {
	f := newFixture(t, "")
	f.acceptErr = piece.ErrQuotaExceeded
	purgedPath, rotatedPath := f.writeFile("purged", "1"), f.writeFile("log", "first day")
	f.advanceMinutes(1)
	requireNoError(t, os.Rename(rotatedPath, rotatedPath+".1"))
	f.writeFile("log", "next")
	requireNoError(t, os.Remove(purgedPath))
	f.advanceMinutes(1)
	if summary := f.GetSummary(); summary.MissedCount != 1 || summary.MissedPath != "purged" {
		t.Errorf("summary = %+v, expected only the purged file to be missed", summary)
	}
}

func TestSpoiledCopiesBackOffAndAreReported(t *testing.T) {
	f := newFixture(t, "settle_time = '2m'\nmax_delay = '2m'")
	f.acceptErr = stationstore.ErrChanged
	for minute := range 60 {
		f.writeFile("a", strings.Repeat("x", minute+1))
		f.advanceMinutes(1)
	}
	f.requireStates(map[string]fleet.FileState{"a": fleet.FileFailed})
	if f.attemptCount > 5 {
		t.Errorf("%d copies in an hour, expected at most 5", f.attemptCount)
	}
	f.acceptErr = nil
	f.advanceMinutes(2)
	f.requireAccepted(60)
}

func TestUnreachableDataIsAnException(t *testing.T) {
	for name, hideData := range map[string]func(f *fixture) error{
		"link to a directory": func(f *fixture) error { return os.Symlink(f.t.TempDir(), f.getSourcePath("2027")) },
		"dangling link":       func(f *fixture) error { return os.Symlink("../missing", f.getSourcePath("2027")) },
		"never mounted":       func(*fixture) error { return nil },
		"unmounted": func(f *fixture) error {
			f.writeFile("a", "1")
			f.advanceMinutes(1)
			f.restartWatcher(0)
			return errors.Join(os.Rename(f.options.Directory, f.options.Directory+"-disk"), os.Mkdir(f.options.Directory, 0o700))
		},
	} {
		f := newFixture(t, "")
		requireNoError(t, hideData(f))
		f.advanceMinutes(1)
		if exceptions := f.ListExceptions(10); len(exceptions) != 1 || exceptions[0].State != fleet.FileFailed {
			t.Errorf("%s: exceptions = %+v, expected one failure", name, exceptions)
		}
	}
}

func TestEmptiedDirectoryIsHealthy(t *testing.T) {
	f := newFixture(t, "")
	path := f.writeFile("a", "1")
	f.advanceMinutes(1)
	requireNoError(t, os.Remove(path))
	f.advanceMinutes(5)
	requireNoError(t, f.GetSummary().Err)
}

func TestHungFileSystemIsReportedAndRecovers(t *testing.T) {
	for _, hungOp := range []vfs.Op{vfs.OpStat, vfs.OpReadDir, vfs.OpOpen, vfs.OpRead} {
		f := newFixture(t, "")
		f.writeFile("a", "1")
		resume := f.hangOperation(hungOp)
		f.source.timeout = 20 * time.Millisecond
		f.advanceMinutes(1)
		if exceptions := f.ListExceptions(10); len(exceptions) == 0 || !strings.Contains(exceptions[0].Reason, errNoResponse.Error()) {
			t.Errorf("hung %s: exceptions = %+v, expected %q", hungOp, exceptions, errNoResponse)
		}
		resume()
		f.source.timeout = operationTimeout
		for len(f.acceptedSizes) == 0 { // the abandoned calls return concurrently
			f.advanceMinutes(1)
		}
	}
}

func TestRunReturnsWhileTheFileSystemHangs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "")
	defer f.hangOperation(vfs.OpStat)()
	f.source.timeout = 24 * time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	f.Run(ctx)
	if f.source.timeoutCount.Load() == 0 {
		t.Error("no operation was abandoned")
	}
}

func TestGrownFileIsUnacceptedAndIdleDirectoryIsReported(t *testing.T) {
	f := newFixture(t, "max_idle_time = '10m'")
	f.writeFile("a", "123")
	f.advanceMinutes(1)
	f.writeFile("a", "12345")
	f.advanceMinutes(0)
	if summary, exceptions := f.GetSummary(), f.ListExceptions(10); summary.UnacceptedBytes != 2 || len(exceptions) != 1 {
		t.Errorf("summary %+v and exceptions %+v, expected 2 unaccepted bytes in one file", summary, exceptions)
	}
	for _, isIdle := range []bool{false, true} {
		f.advanceMinutes(6)
		f.restartWatcher(0)
		f.advanceMinutes(0)
		if summary := f.GetSummary(); summary.IsIdle != isIdle || summary.UnacceptedBytes != 0 {
			t.Errorf("summary = %+v, expected IsIdle = %t and no unaccepted bytes", summary, isIdle)
		}
	}
}

func TestArchiveOfAReplacedStoreWaitsBehindNewData(t *testing.T) {
	f := newFixture(t, "priority = 'urgent'")
	f.wallOffset = time.Since(f.Now())
	f.writeFile("old", "1")
	f.uptime += time.Minute
	f.restoredAt = f.Now()
	f.writeFile("new", "1")
	f.advanceMinutes(1)
	if old, recent := f.requests["old"].Priority, f.requests["new"].Priority; old != manifest.PriorityBulk || recent != manifest.PriorityUrgent {
		t.Errorf("priorities = %s for the old file and %s for the new, expected bulk and urgent", old, recent)
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMemoryPerFileIsBounded(t *testing.T) {
	const fileCount, maxWaitingBytes, maxAcceptedBytes = 2000, 400, 80
	f := newFixture(t, "")
	for index := range fileCount {
		f.writeFile(fmt.Sprintf("2027/%02d/XX.STA..HHZ.D.2027.%04d", index%50, index), "")
	}
	for _, test := range []struct {
		acceptErr error
		maxBytes  int64
	}{{piece.ErrQuotaExceeded, maxWaitingBytes}, {nil, maxAcceptedBytes}} {
		f.acceptErr = test.acceptErr
		f.advanceMinutes(2)
		heapBytes := measureLiveHeap()
		f.options.StateDirectory = t.TempDir()
		f.restartWatcher(0)
		if bytesPerFile := (heapBytes - measureLiveHeap()) / fileCount; bytesPerFile > test.maxBytes {
			t.Errorf("%d bytes per file with accept error %v, expected at most %d", bytesPerFile, test.acceptErr, test.maxBytes)
		}
	}
}

func TestOnlyAFileThatKeepsGrowingHasIncrements(t *testing.T) {
	f := newFixture(t, "settle_time = '3m'")
	for minute := range 4 {
		f.writeFile("day", generateContent(0, 10_000*(minute+1)))
		f.writeFile("frame", generateContent(byte(minute), 10_000+minute))
		f.advanceMinutes(1)
	}
	for step := range 2 {
		f.writeFile("upload", generateContent(0, 10_000*(step+1)))
		f.advanceMinutes(0)
	}
	if f.storeIncrements(t.Context()); len(f.incrementPaths) != 1 || f.incrementPaths[0] != "day" {
		t.Errorf("increments of %q, expected only day", f.incrementPaths)
	}
}

func TestRestoredStationSendsARewrittenFileThoughItKnowsTheContent(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("untouched", "123")
	path := f.writeFile("reverted", "old")
	f.advanceMinutes(2)
	f.restoredAt = f.Now()
	f.forgeFile(path, "old", true)
	f.restartWatcher(0)
	f.advanceMinutes(3)
	f.requireAccepted(3, 3, 3)
}

func BenchmarkScanOfDeliveredFiles(b *testing.B) {
	const fileCount = 2000
	f := newFixture(b, "")
	for index := range fileCount {
		f.writeFile(fmt.Sprintf("2027/XX/STA/HHZ.D/XX.STA..HHZ.D.2027.%04d", index), "")
	}
	f.advanceMinutes(1)
	for _, file := range f.latest {
		file.State = fleet.FileDelivered
	}
	measureCPU := func() int64 {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := measureCPU()
	for b.Loop() {
		f.scanTree(b.Context())
	}
	b.ReportMetric(float64(measureCPU()-start)/float64(b.N*fileCount), "cpu-ns/file")
}

func TestFileFinishedDuringAnOutageIsAcceptedOnce(t *testing.T) {
	for name, wallClockSteps := range map[string][]time.Duration{
		"one start":               {48 * time.Hour},
		"a power cut after it":    {48 * time.Hour, 0},
		"just short of max_delay": {9 * time.Minute},
	} {
		f := newFixture(t, "settle_time = '2m'\nmax_delay = '10m'")
		f.writeFile("log", "x")
		f.advanceMinutes(0)
		f.writeFile("log", "xx")
		for _, step := range wallClockSteps {
			f.restartWatcher(step)
			f.advanceMinutes(0)
		}
		f.advanceMinutes(5)
		if len(f.acceptedSizes) != 1 || f.latest["log"].IsUnfinished {
			t.Errorf("%s: accepted sizes = %v, expected one finished version", name, f.acceptedSizes)
		}
	}
}

func TestFileThatChangesBetweenAllRunsIsAccepted(t *testing.T) {
	f := newFixture(t, "settle_time = '2m'\nmax_delay = '10m'")
	for index := range 3 {
		f.writeFile("log", strings.Repeat("x", index+1))
		f.advanceMinutes(0)
		f.restartWatcher(time.Hour)
	}
	f.requireAccepted(3)
}

func TestAckAfterAnExpiryIsFollowedByTheFinishedVersion(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("a", "1")
	f.advanceMinutes(1)
	f.latest["a"].State, f.latest["a"].IsUnfinished = fleet.FileExpired, true
	f.advanceMinutes(2)
	f.requireAccepted(1)
	f.latest["a"].State = fleet.FileDelivered
	f.advanceMinutes(2)
	f.requireAccepted(1, 1)
}

func TestSlowScanDoesNotPostponeTheNext(t *testing.T) {
	for name, test := range map[string]struct {
		slowScanCount int
		maxPause      time.Duration
	}{
		"one slow scan":      {1, 10 * time.Second},
		"every scan is slow": {100, 5 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			const delay = 25 * time.Second
			f := newFixture(t, "")
			scanEnds := make(chan time.Time, 1000)
			f.source.FS = vfs.Inject(vfs.OS, func(op vfs.Op, _ string) error {
				if op == vfs.OpReadDir {
					if len(scanEnds) < test.slowScanCount {
						time.Sleep(delay)
					}
					scanEnds <- time.Now()
				}
				return nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 4*delay+3*test.maxPause+time.Second)
			defer cancel()
			f.Run(ctx)
			if len(scanEnds) < 4 {
				t.Errorf("%s: %d scans, expected 4 with pauses of at most %s", name, len(scanEnds), test.maxPause)
			}
			time.Sleep(delay) // an abandoned call returns
		})
	}
}

func TestScanThatWaitsForTheDiskIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "")
		f.writeFile("a", "1")
		f.options.FS = vfs.Inject(vfs.OS, func(op vfs.Op, path string) error {
			if op == vfs.OpSync && path == f.getStatePath() && f.scanNumber == 2 {
				time.Sleep(time.Hour)
			}
			return nil
		})
		f.advanceMinutes(0)
		f.writeFile("b", "1")
		go f.advanceMinutes(0)
		for _, isErrorExpected := range []bool{true, false} {
			time.Sleep(40 * time.Minute)
			if err := f.GetSummary().Err; (err != nil) != isErrorExpected {
				t.Errorf("summary error = %v, expected an error: %t", err, isErrorExpected)
			}
		}
	})
}

func TestOpenLogHasIncrementsAfterARewrite(t *testing.T) {
	for name, test := range map[string]struct {
		rewriteLog          func(f *fixture, content string)
		expectedMissedCount int
	}{
		"copied and truncated": {func(f *fixture, content string) { f.writeFile("log.1", content); f.writeFile("log", "") }, 0},
		"truncated":            {func(f *fixture, _ string) { f.writeFile("other", generateContent(9, 90_000)); f.writeFile("log", "") }, 1},
		"sorted in place":      {func(f *fixture, content string) { f.writeFile("log", content[5000:]+content[:5000]) }, 1},
	} {
		f := newFixture(t, "settle_time = '3m'")
		log, err := os.OpenFile(f.writeFile("log", ""), os.O_WRONLY|os.O_APPEND, 0)
		requireNoError(t, err)
		appendRecords := func() (records string) {
			for minute := range 3 {
				record := generateContent(byte(minute), 10_000)
				_, err := log.WriteString(record)
				requireNoError(t, err)
				records += record
				f.uptime += time.Minute
				f.advanceMinutes(0)
			}
			return records
		}
		test.rewriteLog(f, appendRecords())
		appendRecords()
		f.storeIncrements(t.Context())
		if missedCount := f.GetSummary().MissedCount; !slices.Equal(f.incrementPaths, []string{"log"}) || missedCount != test.expectedMissedCount {
			t.Errorf("%s: increments of %q and %d missed files, expected log and %d", name, f.incrementPaths, missedCount, test.expectedMissedCount)
		}
		requireNoError(t, log.Close())
	}
}
