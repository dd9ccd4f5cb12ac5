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

// replanIfOvertaken returns the planned transfer to the scheduler if another file may now precede it: an urgent one, or any
// new one while later copies wait for the acceptances.
func (c *Contact) replanIfOvertaken(s *node.State) {
	next := c.sender.next
	if next == nil || next.isUrgent {
		return
	}
	if next.urgentCount != s.Scheduler.CountUrgentArrivals() || s.Scheduler.Turns().IsSuspended() && !next.transfer.IsPrimary {
		for _, offer := range c.sender.listUnoffered() {
			c.plan.WithdrawTransfer(offer.transfer)
			c.turn.unofferedBytes.Add(-countOfferedBytes(offer.transfer))
		}
		c.sender.next, c.sender.planned = nil, nil
	}
}

// preemptIfDue aborts the requests that have kept an urgent offer waiting.
func (s *sender) preemptIfDue(now time.Time) {
	for index, offer := range slices.Backward(s.offers[:s.answeredCount]) {
		if offer.request != nil && offer.isUrgent && now.Sub(offer.offeredAt) >= maxUrgentWait {
			s.preemptBefore(index)
			return
		}
	}
}

// preemptIfSlow does so at once for the urgent offer at index, if the payload ahead of it exceeds two flight
// windows, which take at least maxUrgentWait.
func (s *sender) preemptIfSlow(index int, window *flightWindow) {
	if window == nil || !s.offers[index].isUrgent {
		return
	}
	var aheadBytes int64
	for _, offer := range s.offers[:index] {
		if request := offer.request; request != nil {
			aheadBytes += countRangeBytes(request.header, request.ranges[request.finishedCount.Load():])
		}
	}
	if aheadBytes > 2*window.getSizeBytes() {
		s.preemptBefore(index)
	}
}

// preemptForArrival does so for the newest offer without waiting for its answer, so that the link is empty by then.
// It acts once for each new urgent file, because a declined offer is repeated after every abort.
func (s *sender) preemptForArrival(window *flightWindow) {
	if index := len(s.offers) - 1; s.offers[index].isUrgent && s.offers[index].urgentCount != s.preemptedUrgentCount {
		s.preemptedUrgentCount = s.offers[index].urgentCount
		s.preemptIfSlow(index, window)
	}
}

// preemptBefore aborts the requests that precede the urgent offer at index. The peer keeps their blocks and
// fragments, and its confirmation makes this side plan the rest again.
func (s *sender) preemptBefore(index int) {
	for _, offer := range s.offers[:index] {
		if offer.request != nil && !offer.isUrgent && !offer.precedesUrgent {
			offer.request.isPreempted.Store(true)
		}
	}
}
