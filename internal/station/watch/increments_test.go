package watch

import (
	"os"
	"slices"
	"testing"
	"time"
)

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

func TestScanJustAfterAnotherDoesNotTakeARotatedLogForPaused(t *testing.T) {
	f := newFixture(t, "settle_time = '40s'")
	log, err := os.OpenFile(f.writeFile("log", "the old content"), os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(t, err)
	defer log.Close()
	scanAfter := func(pause time.Duration) {
		f.uptime += pause
		f.advanceMinutes(0)
	}
	scanAfter(0)
	requireNoError(t, log.Truncate(0))
	for range 6 {
		_, err := log.WriteString("a line")
		requireNoError(t, err)
		scanAfter(f.getScanInterval())
	}
	scanAfter(100 * time.Millisecond)
	if f.requireAccepted(); len(f.listGrowingFiles()) != 1 {
		t.Errorf("growing files = %q, expected the log", f.listGrowingFiles())
	}
	scanAfter(f.getScanInterval())
	f.requireAccepted(6 * len("a line"))
}
