package watch

import (
	"os"
	"testing"
	"time"
)

func TestFileThatGrewDuringADowntimeCountsFromItsCreation(t *testing.T) {
	f := newFixture(t, "")
	createdAt := time.Now()
	f.restartWatcher(createdAt.Add(-time.Hour).Sub(f.Now()))
	f.advanceMinutes(0)
	f.restartWatcher(72 * time.Hour)
	path := f.writeFile("week", "data")
	info, err := os.Stat(path)
	if requireNoError(t, err); f.getBirthTime("week", info) == 0 {
		t.Skip("the temporary directory has no birth times")
	}
	f.advanceMinutes(0)
	if since := f.ListFiles()[0].UnacceptedSince.UTC(); since.Sub(createdAt).Abs() > time.Minute {
		t.Errorf("UnacceptedSince = %s, expected %s", since, createdAt)
	}
}
