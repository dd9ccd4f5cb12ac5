package push

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

const secondsPerDay = 24 * 3600

func TestWaitTimerLimitsTheEffectOfClockSteps(t *testing.T) {
	const createdAt = 20_000 * secondsPerDay
	// Each reading has the clock's day, relative to createdAt, and the days of running time since the previous one.
	for name, test := range map[string]struct {
		readings     [][2]fleet.Time
		expectedDays fleet.Time
	}{
		"downtime":            {[][2]fleet.Time{{0, 0}, {3, 1}, {6, 0}}, 6},
		"reset to 1970":       {[][2]fleet.Time{{0, 0}, {-19_995, 5}, {-19_995, 5}}, 10},
		"corrected from 1970": {[][2]fleet.Time{{-20_000, 0}, {2, 1}}, 1},
		"set after each boot": {[][2]fleet.Time{{0, 0}, {-20_000, 1}, {2, 0}, {-20_000, 0}, {4, 0}}, 4},
		"step and correction": {[][2]fleet.Time{{0, 0}, {900, 0}, {0, 0}, {2, 0}}, 9},
	} {
		timer := waitTimer{Time: createdAt + test.readings[0][0]*secondsPerDay}
		for _, reading := range test.readings {
			timer.addTime(reading[1]*secondsPerDay, createdAt+reading[0]*secondsPerDay, createdAt)
		}
		if timer.ElapsedSeconds != test.expectedDays*secondsPerDay {
			t.Errorf("%s: ElapsedSeconds = %d, expected %d days", name, timer.ElapsedSeconds, test.expectedDays)
		}
	}
}

func TestWaitForAPushOutlastsRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		first, second := sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a"), sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")
		for dayCount := 0; dayCount <= 15; dayCount += 5 {
			s = openService(t, self, s.core.FS.(*vfs.Memory).Crash(nil))
			requireSuccess(t, s.receivePush(sealedPush{record: first.record}), s.receivePush(second))
			if isApplied := s.readInbox("b") != ""; isApplied != (dayCount == 15) {
				t.Fatalf("push 2 is applied after %d days: %t", dayCount, isApplied)
			}
			time.Sleep(5 * secondsPerDay * time.Second)
		}
	})
}

func TestLatePushWaitsForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 4 << 20
		authority, self, s := startRecipient(t)
		s.core.FS.(*vfs.Memory).SetCapacity(capacityBytes)
		late := sealPush(t, authority, self, bundle.KindFiles, 1, "large", strings.Repeat("0", capacityBytes))
		requireSuccess(t, s.receivePush(sealedPush{record: late.record}), s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")))
		time.Sleep(2 * orderTimeoutSeconds * time.Second)
		if err := s.receivePush(late); !vfs.IsNoSpace(err) {
			t.Errorf("the warning is %v and the failure is %q, expected the push to wait for space", err, s.state.get().Failure)
		}
	})
}

func TestClockCorrectionRenewsTheDeadlineOfATrialOnce(t *testing.T) {
	authority, self, s := startRecipient(t)
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "listen = ':1'")))
	for _, isFailureExpected := range []bool{false, true} {
		requireSuccess(t, s.state.updateTrial(func(t *trial) { t.Deadline = secondsPerDay }))
		if hasFailed, err := s.chargeTrial(s.state.get().Trial, new(s.core.Clock.Uptime()), true); hasFailed != isFailureExpected || err != nil {
			t.Fatalf("chargeTrial = %t, %v with a deadline in 1970, expected %t", hasFailed, err, isFailureExpected)
		}
	}
}
