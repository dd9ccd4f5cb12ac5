package contact

import (
	"errors"
	"slices"
	"time"

	"courier/internal/node"
)

// maxUrgentWait is how long an urgent offer waits for the payload ahead of it before that is aborted.
// A fast link sends its window sooner, and aborts nothing.
const maxUrgentWait = time.Second

// errPreempted ends the reading of a request that gives way to an urgent one.
var errPreempted = errors.New("preempted by an urgent file")

// replanIfUrgent returns the planned transfer to the scheduler if an urgent file may now precede it.
func (c *Contact) replanIfUrgent(s *node.State) {
	if next := c.sender.next; next != nil && !next.isUrgent && next.urgentCount != s.Scheduler.CountUrgentArrivals() {
		c.plan.WithdrawTransfer(next.transfer)
		c.sender.next = nil
	}
}

// preemptIfDue aborts the requests that keep an urgent offer waiting. The peer keeps their blocks, and
// its confirmation makes this side plan the rest again.
func (s *sender) preemptIfDue(now time.Time) {
	isUrgentWaiting := false
	for _, offer := range slices.Backward(s.offers[:s.answeredCount]) {
		switch {
		case offer.request == nil:
		case offer.isUrgent:
			isUrgentWaiting = isUrgentWaiting || now.Sub(offer.offeredAt) >= maxUrgentWait
		case isUrgentWaiting && !offer.precedesUrgent:
			offer.request.isPreempted.Store(true)
		}
	}
}
