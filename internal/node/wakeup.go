package node

import "time"

// Every change wakes every contact, although few concern it. With many contacts, the changes of an interval share a wakeup.
const (
	minPacedContactCount = 16
	// wakeupIntervalPerContact bounds the wakeups of all contacts together to 5,000 a second.
	wakeupIntervalPerContact = 200 * time.Microsecond
)

// wakeupPacer is guarded by the node's mutex.
type wakeupPacer struct {
	channel     chan struct{} // nil while nobody waits
	isScheduled bool
	closedAt    time.Time
	// withState is [Node.WithState].
	withState func(func(*State))
}

// NextWakeup returns a channel that is closed after the next change of the state: at once, or with many contacts
// after a delay that is proportional to their number.
func (s *State) NextWakeup() <-chan struct{} {
	if s.wakeups.channel == nil {
		s.wakeups.channel = make(chan struct{})
	}
	return s.wakeups.channel
}

func (s *State) scheduleWakeup() {
	p := &s.wakeups
	if p.channel == nil || p.isScheduled {
		return
	}
	wakeContacts := func(*State) {
		close(p.channel)
		p.channel, p.isScheduled, p.closedAt = nil, false, time.Now()
	}
	contactCount := s.Scheduler.CountContacts()
	if delay := time.Duration(contactCount)*wakeupIntervalPerContact - time.Since(p.closedAt); contactCount >= minPacedContactCount && delay > 0 {
		p.isScheduled = true
		time.AfterFunc(delay, func() { p.withState(wakeContacts) })
	} else {
		wakeContacts(s)
	}
}
