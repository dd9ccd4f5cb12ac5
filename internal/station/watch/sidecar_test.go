package watch

import (
	"os"
	"strings"
	"testing"
	"time"

	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
)

const databaseHeader, logHeader = "SQLite format 3\x00", "\x37\x7f\x06\x82"

func TestOnlySidecarsOfADatabaseAreIgnored(t *testing.T) {
	f := newFixture(t, "")
	for path, content := range map[string]string{
		"db": databaseHeader, "db-wal": logHeader, "db-shm": "index", "db-journal": "",
		"notes": "text", "notes-journal": "text", "lone-wal": logHeader,
	} {
		f.writeFile(path, content)
	}
	f.advanceMinutes(2)
	f.requireStates(map[string]fleet.FileState{"db-wal": fleet.FileIgnored, "db-shm": fleet.FileIgnored, "db-journal": fleet.FileIgnored})
	if len(f.latest) != 4 {
		t.Errorf("%d paths were accepted, expected 4", len(f.latest))
	}
}

func TestLogThatOutlastsAnAcceptedDatabaseIsIgnored(t *testing.T) {
	f := newFixture(t, "")
	path := f.writeFile("db", databaseHeader)
	f.writeFile("db-wal", logHeader)
	f.advanceMinutes(2)
	requireNoError(t, os.Remove(path))
	f.advanceMinutes(2)
	f.requireStates(map[string]fleet.FileState{"db-wal": fleet.FileIgnored})
}

func TestDatabaseGetsAVersionAfterAPauseOrACheckpoint(t *testing.T) {
	f, commitCount := newFixture(t, ""), 0
	commitForMinutes := func(minuteCount int) {
		for range 3 * minuteCount {
			commitCount++
			f.writeFile("db-wal", logHeader+strings.Repeat("x", commitCount))
			f.scanAfter(20 * time.Second)
		}
	}
	f.writeFile("db", databaseHeader)
	commitForMinutes(10)
	f.requireAccepted(16)
	f.requireStates(map[string]fleet.FileState{"db": fleet.FileChanging, "db-wal": fleet.FileIgnored})
	f.writeFile("db", databaseHeader+"rows")
	commitForMinutes(10)
	f.requireAccepted(16, 20)
	f.advanceMinutes(2)
	f.requireAccepted(16, 20, 20)
	f.restartWatcher(0)
	f.advanceMinutes(5)
	f.requireAccepted(16, 20, 20)
	if missedCount := f.totals.missedCount; missedCount != 0 {
		t.Errorf("missedCount = %d, expected 0", missedCount)
	}
}

func TestDeliveredSidecarGetsAnEmptyVersionAfterItsDatabase(t *testing.T) {
	for content, expectedBytes := range map[string]int64{databaseHeader: 0, "a file in another format": 3} {
		f := newFixture(t, "")
		logPath := f.writeFile("db-wal", "log")
		f.advanceMinutes(2)
		requireNoError(t, os.Remove(logPath))
		f.writeFile("db", content)
		f.advanceMinutes(2)
		if actual := f.latest["db-wal"].SizeBytes; actual != expectedBytes || f.latest["db"] == nil {
			t.Errorf("after %q, db-wal has %d bytes, expected %d; db = %v", content, actual, expectedBytes, f.latest["db"])
		}
	}
}

func TestDatabaseThatIsTooBusyForAVersionKeepsItsIncrements(t *testing.T) {
	f := newFixture(t, "max_delay = '5m'")
	f.acceptErr = stationstore.ErrDatabaseBusy
	for rowCount := range 90 {
		f.writeFile("db", databaseHeader+strings.Repeat("x", rowCount))
		f.scanAfter(20 * time.Second)
	}
	f.requireStates(map[string]fleet.FileState{"db": fleet.FileFailed})
	if paths := f.listGrowingFiles(); len(paths) != 1 {
		t.Errorf("listGrowingFiles() = %q, expected the database", paths)
	}
}

func TestInterruptedClearingOfSidecarsIsResumed(t *testing.T) {
	for name, test := range map[string]struct {
		keys, content string
		expectedBytes int64
	}{
		"database":       {"", databaseHeader, 0},
		"not a database": {"", "a file in another format", 3},
		"remove_when":    {"remove_when = 'delivered'", databaseHeader, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.keys)
			logPath := f.writeFile("db-wal", "log")
			f.advanceMinutes(2)
			requireNoError(t, os.Remove(logPath))
			request := f.newRequest("db")
			info, err := os.Stat(f.writeFile("db", test.content))
			requireNoError(t, err)
			request.Expected = info
			_, err = f.Accept(t.Context(), request)
			requireNoError(t, err)
			f.advanceMinutes(2)
			if actual := f.latest["db-wal"].SizeBytes; actual != test.expectedBytes {
				t.Errorf("db-wal has %d bytes, expected %d", actual, test.expectedBytes)
			}
		})
	}
}

func TestSettledDatabaseThatIsBusyIsRetriedWithADelay(t *testing.T) {
	f := newFixture(t, "")
	f.acceptErr, f.options.IsConnected = stationstore.ErrDatabaseBusy, func() bool { return false }
	f.writeFile("db", "1")
	f.advanceMinutes(0)
	for _, expected := range []fleet.FileState{fleet.FileChanging, fleet.FileChanging, fleet.FileFailed} {
		f.uptime += time.Hour
		for range maxTornCount { // Only the first of these scans may try.
			f.ScanNow(t.Context())
		}
		f.requireStates(map[string]fleet.FileState{"db": expected})
	}
}
