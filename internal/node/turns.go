package node

import (
	"time"

	"courier/internal/scheduler/turns"
)

// turnClock repeats the updates of the scheduler's turns while contacts compete.
type turnClock struct {
	startTime   time.Time
	isScheduled bool
}

// UpdateTurns assigns the turns of the contacts, and keeps doing so while they compete. s is the node's state.
func (n *Node) UpdateTurns(s *State) {
	if s.turnClock.startTime.IsZero() {
		s.turnClock.startTime = time.Now()
	}
	if !s.Scheduler.Turns().Update(time.Since(s.turnClock.startTime)) || s.turnClock.isScheduled {
		return
	}
	s.turnClock.isScheduled = true
	time.AfterFunc(turns.UpdateInterval, func() {
		n.WithState(func(s *State) {
			s.turnClock.isScheduled = false
			n.UpdateTurns(s)
		})
	})
}
