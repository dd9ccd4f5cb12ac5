package utility

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/scheduler/forecast"
)

// noFutures are a relay's samples of a holder that never delivers.
var noFutures = func() []future {
	var never future
	never.convertSample(&forecast.NoFuture, 1, 1)
	return slices.Repeat([]future{never}, relaySampleCount)
}()

// getHolderFutures returns the futures in which holder competes with the peer. A relay does not count on
// holders that are farther from the base than the peer: each needs a transfer like this one, and would
// in turn leave the file to the others.
func (p *planner) getHolderFutures(holder fleet.NodeID) []future {
	node, peer := p.policy.scheduler, p.contact.Peer()
	maxHopCount := node.GetHopCount(peer.ID)
	if peer.Role == fleet.RoleBase {
		maxHopCount = 1
	}
	if !p.policy.isStation() && maxHopCount > 0 && node.GetHopCount(holder) > maxHopCount {
		return noFutures
	}
	return p.policy.getFutures(holder)
}

// addNewHolders updates a load and its outcomes with the complete copies that it has gained since the
// plan was made. Otherwise simultaneous contacts, which start from the same snapshot, all send the same
// files. It checks only the file that a contact sends first.
func (p *planner) addNewHolders(index int) {
	c := p.valuation.loads[index].cohort
	files := c.listFiles()
	if len(files) == 0 {
		return
	}
	base := p.policy.scheduler.GetBaseHolding(files[0].ID)
	for holder := range p.policy.scheduler.Holders(files[0].ID) {
		isHolder := func(m member) bool { return p.snapshot.holders[m.holder] == holder.ID }
		isComplete := base.CountMissing(files[0].K, holder.Indexes) <= 0
		if isComplete && holder.ID != p.contact.Peer().ID && !slices.ContainsFunc(c.members, isHolder) {
			c.members = append(slices.Clip(c.members), member{holder: p.snapshot.indexHolder(holder.ID), bytes: c.missingBytes})
			p.valuation.addHolder(index, p.getHolderFutures(holder.ID))
		}
	}
}

// addHolder completes a load no later than in the first window of each of futures.
func (v *valuation) addHolder(index int, futures []future) {
	for sample := range futures {
		if result, first := &v.outcomes[sample*len(v.loads)+index], futures[sample][0].tick; first < result.tick {
			*result = outcome{tick: first}
		}
	}
}
