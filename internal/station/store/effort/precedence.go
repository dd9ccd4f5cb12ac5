package effort

import "time"

const (
	// An acceptance is starved if, in two consecutive samples, it lacks memory or its writes are in progress for minWriteShare of the time.
	minWriteShare = 0.5
	// It then keeps its precedence for precedenceDuration, because alone it may wait less.
	precedenceDuration = 10 * time.Second
)

// Load is a sample of a station's acceptances.
type Load struct {
	IsAccepting bool
	// WriteTime is the total time for which writes to the spool have been in progress.
	WriteTime time.Duration
	// LacksCoderMemory is [compression.Codec.IsShortOfMemory].
	LacksCoderMemory bool
}

// Precedence decides when a station's later copies leave the disk and the memory to its acceptances. Beside a parity pass, a write
// gets a tenth of the disk and compression one core, so that first copies would run out. The zero value is ready.
type Precedence struct {
	sampledAt, endsAt time.Time
	previous          Load
	wasStarved        bool
}

// Update takes a sample about once a second, and reports whether the acceptances have precedence.
func (p *Precedence) Update(now time.Time, load Load) bool {
	isWriting := float64(load.WriteTime-p.previous.WriteTime) > minWriteShare*float64(now.Sub(p.sampledAt))
	isStarved := load.IsAccepting && (isWriting || load.LacksCoderMemory)
	switch {
	case isStarved && p.wasStarved:
		p.endsAt = now.Add(precedenceDuration)
	case !load.IsAccepting && !p.previous.IsAccepting: // One sample may fall between two files.
		p.endsAt = time.Time{}
	}
	p.sampledAt, p.previous, p.wasStarved = now, load, isStarved
	return now.Before(p.endsAt)
}
