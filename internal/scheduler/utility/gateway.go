package utility

import (
	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

// journal/gateways.md and journal/booking-uplinks.md have the effect of these values.
const (
	// rivalUplinkHours is how much younger a file counts on an uplink if much faster gateways have it too.
	rivalUplinkHours = 5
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

// computeRivalShare returns the other gateways' part of the rate of all working uplinks that have c. This node is a gateway.
// A slow one thus begins with what no fast one has, and does not hold up the last pieces of the oldest file.
func (v *valuation) computeRivalShare(c *cohort) float32 {
	var rivalRate float32
	for i := range c.members {
		holder := &c.members[i]
		if u := v.model.Nodes[holder.node].Uplink; u != nil && holder.node != v.self && u.IsUp() {
			rivalRate += u.BytesPerHour * float32(holder.count) / float32(c.missingCount)
		}
	}
	return rivalRate / (rivalRate + v.model.Nodes[v.self].Uplink.BytesPerHour)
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
	case uplink.BytesPerSecond == 0 || !s.HasUplinkConfirmation():
		// A fast link has no rate because it is never busy for long. A slow one has only an upper limit while its first slice is open.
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
