package watch

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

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
	synctest.Test(t, testHungFileSystem) // In real time, an operation that does not hang can exceed the timeout too.
}

func testHungFileSystem(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) { // In real time, ctx can end before the first scan starts.
		f := newFixture(t, "")
		defer f.hangOperation(vfs.OpStat)()
		f.source.timeout = 24 * time.Hour
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		start := time.Now()
		f.Run(ctx)
		if timeoutCount, elapsed := f.source.timeoutCount.Load(), time.Since(start); timeoutCount == 0 || elapsed > time.Minute {
			t.Errorf("Run abandoned %d operations and took %s, expected at least one within a minute", timeoutCount, elapsed)
		}
	})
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
