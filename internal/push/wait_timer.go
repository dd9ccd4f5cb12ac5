package push

import (
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
)

const (
	// maxClockStepSeconds is the most that one downtime or step of the clock adds to a wait.
	maxClockStepSeconds = orderTimeoutSeconds / 2
	// A wait is saved after a quarter of the uptime within these limits, so that short runs count too.
	minWaitSaveSeconds = 5
	maxWaitSaveSeconds = 3600
)

// The prefixes of the keys of savedState.WaitTimers.
const (
	waitForOrder = "order/"
	waitForSpace = "space/"
)

// waitTimer measures a wait across restarts, whatever the clock does.
type waitTimer struct {
	ElapsedSeconds fleet.Time `json:"elapsed_seconds"`
	// Time is the estimated time at ElapsedSeconds.
	Time fleet.Time `json:"time"`
	// uptimeSeconds is the uptime at ElapsedSeconds.
	uptimeSeconds fleet.Time
}

// addTime counts runningSeconds, and as downtime what the clock has gained beyond them. createdAt is the time of the push.
func (t *waitTimer) addTime(runningSeconds, now, createdAt fleet.Time) {
	t.ElapsedSeconds += runningSeconds
	t.Time += runningSeconds
	step := now - t.Time
	if isCorrection := t.Time < createdAt-maxClockStepSeconds && step > maxClockStepSeconds; step > 0 && !isCorrection {
		t.ElapsedSeconds += min(step, maxClockStepSeconds)
	}
	// A clock that has fallen below createdAt is wrong, and its correction must not count as downtime.
	if step > 0 || now >= createdAt {
		t.Time = now
	}
}

func (s *Service) getUptimeSeconds() fleet.Time {
	return fleet.Time(s.core.Clock.Uptime() / time.Second)
}

// advanceWait starts or continues the wait of one kind for push, and reports whether it has lasted for
// orderTimeoutSeconds. It requires applyMutex.
func (s *Service) advanceWait(kind string, push *custody.Push, now fleet.Time) (hasTimedOut bool) {
	key, uptimeSeconds := kind+push.ID.String(), s.getUptimeSeconds()
	saved, isSaved := s.state.get().WaitTimers[key]
	timer, isRunning := s.waitTimers[key]
	if !isRunning {
		timer = waitTimer{Time: now, uptimeSeconds: uptimeSeconds}
		if isSaved {
			timer.ElapsedSeconds, timer.Time = saved.ElapsedSeconds, saved.Time
		}
	}
	timer.addTime(uptimeSeconds-timer.uptimeSeconds, now, push.AcceptedAt)
	timer.uptimeSeconds = uptimeSeconds
	s.waitTimers[key] = timer
	if !isSaved || timer.ElapsedSeconds-saved.ElapsedSeconds >= min(max(uptimeSeconds/4, minWaitSaveSeconds), maxWaitSaveSeconds) {
		_ = s.state.update(func(state *savedState) { state.WaitTimers[key] = timer }) // The next call tries again.
	}
	return timer.ElapsedSeconds >= orderTimeoutSeconds
}
