package emulator

import (
	"context"
	"math"
	"time"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/scenario"
)

const (
	// statusInterval is how often, in real time, a node's status is read during its contacts. It is also read after them.
	statusInterval = time.Second
	// A station collects offers for at most this long in real time, and during a contact for a tenth of it.
	maxBatchInterval = time.Second
)

// nodePlayer applies a node's offers and faults at their times, and reads its status. It never waits for another node.
type nodePlayer struct {
	*node
	share     *share
	noteAcked func() // is called when a station has nothing left to offer and no pending file

	polls      pollSchedule
	lastStatus audit.Status
}

// playSchedule returns when the contacts end, or when schedule does. Unlike ctx, that interrupts no request.
func (p *nodePlayer) playSchedule(ctx, schedule context.Context) error {
	s := p.share
	for {
		offerSeconds, faultSeconds, statusSeconds := p.getNextOfferSeconds(), p.faults.getNextSeconds(), p.polls.getNextSeconds()
		seconds := min(offerSeconds, faultSeconds, statusSeconds, s.plan.EndSeconds)
		if !s.waitUntil(schedule, seconds) {
			return context.Cause(ctx)
		}
		s.addLag(part.Lag{OfferSeconds: s.measureDelay(offerSeconds), FaultSeconds: s.measureDelay(faultSeconds)})
		p.nowSeconds = min(max(seconds, s.getSeconds()), s.plan.EndSeconds)
		err := p.applyDueActions(ctx)
		if err == nil && statusSeconds <= p.nowSeconds {
			err = p.pollStatus(ctx)
		}
		if err := p.recordFailure(ctx, err); err != nil || p.nowSeconds == s.plan.EndSeconds {
			return err
		}
	}
}

// getNextOfferSeconds returns when a station next offers or appends to files, or +Inf.
func (p *nodePlayer) getNextOfferSeconds() float64 {
	batchWindow := min(batchSeconds, maxBatchInterval.Seconds()*p.share.Speed)
	contactSeconds := math.Inf(1)
	if sessions := p.polls.sessions; len(sessions) > 0 {
		contactSeconds = sessions[0].startSeconds
	}
	alone := min(p.offers.getNextBatchSeconds(batchWindow), p.instrument.getNextSeconds(batchSeconds))
	inContact := min(p.offers.getNextBatchSeconds(batchWindow/10), p.instrument.getNextSeconds(scenario.IncrementSeconds))
	return min(alone, max(inContact, contactSeconds))
}

// pollStatus records the status if it has changed, and a relay's pieces if that is due.
func (p *nodePlayer) pollStatus(ctx context.Context) error {
	p.polls.notePoll(p.nowSeconds)
	if !p.isUp() {
		return nil
	}
	status, err := p.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	if counts := convertStatus(status); counts != p.lastStatus {
		p.lastStatus = counts
		p.recordStatus(status)
	}
	switch {
	case p.Role == scenario.RoleRelay && p.inventorySeconds+p.share.InventoryIntervalSeconds <= p.nowSeconds:
		return p.callDaemon(ctx, "list files", p.recordInventory)
	case p.Role == scenario.RoleStation && status.PendingFiles == 0 && math.IsInf(min(p.offers.getNextSeconds(), p.instrument.getNextSeconds(0)), 1):
		p.recordAcks(p.acks.listPending(), nil)
		p.noteAcked()
	}
	return nil
}

// pollSchedule has a time in each interval of a node's sessions, and one after each session.
type pollSchedule struct {
	sessions                     []*session // those that had not ended at lastSeconds
	intervalSeconds, lastSeconds float64
}

// getNextSeconds returns the time of the next poll, or +Inf.
func (p *pollSchedule) getNextSeconds() float64 {
	if len(p.sessions) == 0 {
		return math.Inf(1)
	}
	return max(p.lastSeconds+p.intervalSeconds, min(p.sessions[0].startSeconds+p.intervalSeconds, p.sessions[0].endSeconds))
}

func (p *pollSchedule) notePoll(seconds float64) {
	p.lastSeconds = seconds
	for len(p.sessions) > 0 && p.sessions[0].endSeconds <= seconds {
		p.sessions = p.sessions[1:]
	}
}

// recordFailure records err, unless it is nil, as a violation, and starts the daemon again, so that one node
// does not end a run of many machines. It returns an error if that is impossible.
func (n *node) recordFailure(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	n.recordEvent(audit.Event{Failure: &audit.Failure{Message: err.Error()}})
	if n.process != nil && n.process.lifetime.Err() != nil {
		n.killDaemon()
	}
	select {
	case <-time.After(time.Second): // A lasting cause would otherwise flood the history.
	case <-ctx.Done():
	}
	return n.enforceFaults(ctx)
}
