package watch

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	stationstore "courier/internal/station/store"
)

func TestLossOfAGrowingFileIsReportedUnlessItWasTemporary(t *testing.T) {
	for name, test := range map[string]struct {
		appendInterval time.Duration
		change         func(path string) error
		expectedCount  int
	}{
		"deleted":   {time.Hour, os.Remove, 1},
		"truncated": {time.Hour, func(path string) error { return os.Truncate(path, 0) }, 1},
		"temporary": {time.Minute, os.Remove, 0},
		"renamed":   {time.Hour, func(path string) error { return os.Rename(path, path+".1") }, 0},
		"edited":    {time.Hour, func(path string) error { return os.WriteFile(path, []byte(strings.Repeat("b", 24)), 0o600) }, 0},
		"copied": {time.Hour, func(path string) error {
			return errors.Join(os.WriteFile(path+".1", []byte(strings.Repeat("a", 24)), 0o600), os.Remove(path))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			missedCount, path := 0, ""
			f.options.ReportMissed = func(File) { missedCount++ }
			for index := range 3 {
				f.uptime += test.appendInterval
				path = f.writeFile("log", strings.Repeat("a", 8*(index+1)))
				f.advanceMinutes(0)
			}
			f.requireAccepted()
			requireNoError(t, test.change(path))
			f.advanceMinutes(2)
			if missedCount != test.expectedCount {
				t.Errorf("missedCount = %d, expected %d", missedCount, test.expectedCount)
			}
		})
	}
}

func TestDeletionOfABusyDatabaseIsReported(t *testing.T) {
	f := newFixture(t, "")
	missedCount := 0
	f.acceptErr, f.options.ReportMissed = stationstore.ErrDatabaseBusy, func(File) { missedCount++ }
	path := f.writeFile("db", "1")
	f.advanceMinutes(10)
	requireNoError(t, os.Remove(path))
	f.advanceMinutes(2)
	if missedCount != 1 {
		t.Errorf("missedCount = %d, expected 1", missedCount)
	}
}

func TestDeletionOfADueFileBeforeItsAcceptanceIsReported(t *testing.T) {
	f := newFixture(t, "")
	missedCount := 0
	f.options.ReportMissed = func(File) { missedCount++ }
	path := f.writeFile("frame", "1")
	f.advanceMinutes(0)
	f.queue.maxWorkerCount = 0 // as behind a backlog
	f.scanAfter(time.Minute)
	requireNoError(t, os.Remove(path))
	f.advanceMinutes(1)
	if missedCount != 1 {
		t.Errorf("missedCount = %d, expected 1", missedCount)
	}
}
