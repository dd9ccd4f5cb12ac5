package utility

import (
	"math"
)

// backlogWeight is the cost of the latency of a backlog that yields to newer files, relative to a new file's. A lower
// weight lets spare copies of the new files slow the drain. See journal/newest-first.md.
const backlogWeight = 0.5

// applyBacklogOrders changes the ages of the cohorts whose stations send the newest files first. A file that has not left
// its station counts as new, so that it gains no more than a later one.
func (s *snapshot) applyBacklogOrders() {
	s.hasNewestFirst = false
	for i := range s.cohorts {
		if c := &s.cohorts[i]; c.isNewestFirst {
			c.waitedHours, s.hasNewestFirst = c.ageHours, true
			if c.isBacklog || c.holderCount == 0 && len(c.members) == 1 {
				c.ageHours = 0
			}
		}
	}
}

// roundGain drops the last bits of gain, so that the rounding errors of equal gains do not reorder their cohorts.
func roundGain(gain float32) float32 {
	const droppedBitCount = 10
	return math.Float32frombits(math.Float32bits(gain) >> droppedBitCount << droppedBitCount)
}
