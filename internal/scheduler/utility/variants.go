package utility

import (
	"math"

	"courier/internal/scheduler"
	"courier/internal/scheduler/booking"
)

// NewPrimaryFirst is a design for comparison. It routes one primary copy by its expected cost, queues
// included, and spends only the link time that this leaves on redundancy.
func NewPrimaryFirst(s *scheduler.Scheduler) scheduler.Policy {
	return &policy{scheduler: s, market: market{parameters: defaults}, isPrimaryFirst: true}
}

// NewHalves is a design for comparison, in which a station gives a relay at most half of a new file.
func NewHalves(s *scheduler.Scheduler) scheduler.Policy {
	return &policy{scheduler: s, market: market{parameters: defaults}, isHalving: true}
}

// computePrimaryGain returns by how much the peer's mean cost is below that of the primary copy of l.
func (m *market) computePrimaryGain(l *load) float32 {
	gain := min(m.collectQuotes(l), float32(len(m.samples))*m.costs.ComputeCost(l.urgency, booking.Never))
	for _, s := range m.samples {
		gain -= m.costs.ChooseRoute(l.urgency, &s.prompt[m.peer]).Cost
	}
	return gain / float32(len(m.samples))
}

// rankPrimaryFirst lifts a transfer that moves the primary copy above all redundancy.
func (p *planner) rankPrimaryFirst(l *load, gain float32) float32 {
	const primaryGain = 1 << 14
	if !p.isPrimaryFirst {
		return gain
	}
	if p.market.computePrimaryGain(l) > p.market.linkPrice {
		return primaryGain * (1 + float32(math.Log1p(float64(max(gain, 0)))))
	}
	return min(gain, primaryGain-1)
}

// limitToHalf applies [NewHalves].
func (p *planner) limitToHalf(proposal *scheduler.Proposal) {
	f := proposal.File
	if p.isHalving && p.isStation() && !p.isLivePath && proposal.Class == scheduler.ClassGain &&
		convertToHours(p.contact.Now()-f.AcceptedAt) < p.market.scaleHours {
		proposal.Count = min(proposal.Count, (int(f.K)+1)/2-p.contact.GetPeerIndexes(f).Len())
	}
}
