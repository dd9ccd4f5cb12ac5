package utility

import (
	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

// journal/gateways.md has the effect of these values.
const (
	// uplinkPlanHours is the link time for which a gateway plans.
	uplinkPlanHours = 1
	// shortQueueSeconds is the queue of an uplink that no vehicle can overtake.
	shortQueueSeconds = secondsPerHour
)

// computeUplinkArrival returns the probability that a link which can carry capacityBytes reaches the byte behind queuedBytes.
// It is steeper than that of a vehicle's visits, because the capacity is better known.
func computeUplinkArrival(capacityBytes, queuedBytes float32) float32 {
	if capacityBytes <= 0 {
		return 0
	}
	ratio := min(queuedBytes/capacityBytes, 1e6)
	return 1 / (1 + ratio*ratio)
}

// getOwnUplink returns the model of the contact's link if that is a gateway's uplink, and otherwise nil.
func (p *planner) getOwnUplink() *forecast.Uplink {
	if !p.contact.IsUplink() {
		return nil
	}
	return p.model.Nodes[p.valuation.self].Uplink
}

// isUplinkSooner reports whether this node is a gateway that will have delivered all its files before the peer could. It
// then offers the peer nothing, and needs no forecast.
func (p *planner) isUplinkSooner() bool {
	s := p.scheduler
	if !s.IsGateway() || p.contact.Peer().Role == fleet.RoleBase {
		return false
	}
	uplink := s.Ledger().GetUplink(s.Config().Self)
	switch {
	case uplink == nil || !uplink.IsUp:
		return false
	case uplink.BytesPerSecond == 0:
		// A fast link has no rate because it is never busy for long, and a slow one because its first slice is still open.
		return !s.HasUplinkBeenBusy(p.contact.Now())
	}
	return uplink.BytesPerSecond > s.FileBytes()/shortQueueSeconds
}

// isUplinkFull reports whether the contact is an uplink on which only urgent files may be offered.
func (p *planner) isUplinkFull() bool {
	return p.contact.IsUplink() && p.contact.GetUplinkSlice() <= 0
}

// limitToUplinkSlice reduces a proposal from b to one slice, and at least one piece.
func (p *planner) limitToUplinkSlice(proposal *scheduler.Proposal, b *batch) {
	if count := max(p.contact.GetUplinkSlice()/proposal.File.PieceBytes(), 1); count < int64(proposal.Count) {
		proposal.Count = int(count)
		p.deferRest(proposal.File, b)
	}
}
