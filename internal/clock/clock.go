// Package clock is the daemon's source of time, which the emulator replaces with scenario time.
//
// Only ranking and reporting read a [Source]. I/O timeouts use the time package directly.
package clock

import "time"

// Source reads a node's two clocks. It is safe for concurrent use.
type Source interface {
	// Now returns the wall clock, which may be wrong and may step in either direction.
	Now() time.Time
	// Uptime returns the time since the process started. It never decreases.
	Uptime() time.Duration
}

// Accelerated is a source that runs Speed times as fast as the computer's clock.
type Accelerated struct {
	Source
	Speed float64
}

// GetSpeed returns how many seconds of source pass in one second of the computer.
func GetSpeed(source Source) float64 {
	if accelerated, isAccelerated := source.(Accelerated); isAccelerated {
		return accelerated.Speed
	}
	return 1
}

// System reads the operating system's clocks.
var System Source = systemSource{start: time.Now()}

type systemSource struct{ start time.Time }

func (systemSource) Now() time.Time { return time.Now() }

func (s systemSource) Uptime() time.Duration { return time.Since(s.start) }
