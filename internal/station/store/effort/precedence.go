package effort

import "time"

const (
	// An acceptance is short of the disk if its writes are in progress for minWriteShare of two consecutive samples.
	minWriteShare = 0.5
	// It then keeps its precedence for precedenceDuration, because alone it may wait less.
	precedenceDuration = 10 * time.Second
)

// Precedence decides when a station's later copies leave the disk to its acceptances. A parity pass reads in long turns, beside
// which a write gets a tenth of the disk, and first copies would run out. The zero value is ready.
type Precedence struct {
	sampledAt, endsAt time.Time
	writeTime         time.Duration
	wasBusy           bool
	wasAccepting      bool
}

// Update takes a sample about once a second, and reports whether the acceptances have precedence. writeTime is the total time
// for which writes to the spool have been in progress.
func (p *Precedence) Update(now time.Time, writeTime time.Duration, isAccepting bool) bool {
	isBusy := isAccepting && float64(writeTime-p.writeTime) > minWriteShare*float64(now.Sub(p.sampledAt))
	switch {
	case isBusy && p.wasBusy:
		p.endsAt = now.Add(precedenceDuration)
	case !isAccepting && !p.wasAccepting: // One sample may fall between two files.
		p.endsAt = time.Time{}
	}
	p.sampledAt, p.writeTime, p.wasBusy, p.wasAccepting = now, writeTime, isBusy, isAccepting
	return now.Before(p.endsAt)
}
