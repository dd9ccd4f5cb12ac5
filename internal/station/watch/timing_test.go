package watch

import (
	"strings"
	"testing"
	"time"

	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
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
