package watch

import (
	"cmp"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
)

const (
	// minClockYear separates a clock that was set from one that started at its default.
	minClockYear = 2025
	// A step of the wall clock below remove_after divided by this is ignored.
	minStepDivisor = 16
)

// clockSteps detects the forward steps of the wall clock within one run. It is guarded by Watcher.mutex.
type clockSteps struct {
	// bootTime is the wall clock less the uptime, and changes only with a step.
	bootTime time.Time
	// The wall clock read the times from firstTime to lastTime before it stepped by totalStep.
	firstTime, lastTime time.Time
	totalStep           time.Duration
}

// observeClock takes simultaneous readings of both clocks.
func (c *clockSteps) observeClock(now time.Time, uptime, minStep time.Duration) {
	bootTime := now.Round(0).Add(-uptime) // Round strips the monotonic reading.
	switch step := bootTime.Sub(c.bootTime); {
	case c.bootTime.IsZero() || step < -minStep:
		*c = clockSteps{bootTime: bootTime, firstTime: bootTime}
	case step > minStep:
		c.lastTime, c.totalStep, c.bootTime = c.bootTime.Add(uptime), bootTime.Sub(c.firstTime), bootTime
	}
}

// correctTime returns the corrected value of a time that the wall clock read before it was set, or else 0.
func (c *clockSteps) correctTime(reading, now time.Time) fleet.Time {
	switch {
	case c.totalStep > 0 && !reading.Before(c.firstTime.Add(-time.Second)) && !reading.After(c.lastTime):
		return min(fleet.ConvertTime(reading.Add(c.totalStep)), fleet.ConvertTime(now))
	case reading.Year() < minClockYear && now.Year() >= minClockYear:
		return fleet.ConvertTime(now)
	default:
		return 0
	}
}

// observeClock returns the wall clock. It requires w.mutex.
func (w *Watcher) observeClock() time.Time {
	now := w.options.Clock.Now()
	if w.options.RemoveAfter != nil {
		w.clockSteps.observeClock(now, w.options.Clock.Uptime(), max(w.options.RemoveAfter.Duration/minStepDivisor, time.Second))
	}
	return now
}

// isInGracePeriod reports whether remove_after delays a removal that remove_when permits. The clock can
// only keep a file: it never permits a removal. It requires w.mutex.
func (w *Watcher) isInGracePeriod(key fingerprint, version *stationstore.File) bool {
	if w.options.RemoveAfter == nil || w.options.RemoveAfter.Duration == 0 || !w.isRemovable(version) {
		return false
	}
	start := version.AcceptedAt
	switch w.options.RemoveWhen {
	case config.RemoveWhenDelivered:
		start = version.SettledAt
	case config.RemoveWhenArchived:
		start = max(version.SettledAt, w.options.GetArchivedAt(version.ID))
	}
	now, noted := w.observeClock(), w.annotations[key]
	if now.Year() >= minClockYear && noted.graceStart > fleet.ConvertTime(now.Add(w.options.RemoveAfter.Duration/minStepDivisor)) {
		noted.graceStart = 0 // The step was the error.
	}
	if noted.graceStart == 0 || noted.graceStart.UTC().Year() < minClockYear && now.Year() >= minClockYear {
		noted.graceStart = w.clockSteps.correctTime(cmp.Or(noted.graceStart, start).UTC(), now)
		w.saveAnnotation(key, noted)
	}
	return now.Sub(max(start, noted.graceStart).UTC()) < w.options.RemoveAfter.Duration
}
