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
