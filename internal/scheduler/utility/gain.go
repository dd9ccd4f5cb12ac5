package utility

import (
	"math"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler/forecast"
)

// valuation computes the gains of one plan. It is given the cohorts in the order of their precedence, and
// so knows how many bytes precede each of them on every holder.
type valuation struct {
	costModel
	booking
	model      *forecast.Model
	self, peer int32
	// queues is indexed by node.
	queues []holderQueue
	// ownQueueBytes is the queue of this node after the last cohort.
	ownQueueBytes float32

	// The remaining fields describe the cohort of the last call of selectCohort.
	cohort *cohort
	costs  forecast.Curve
	// wholeRisk is the probability that none of the holders that could complete the cohort alone has done so.
	wholeRisk forecast.Curve
	// fragments are the partial holdings of all nodes but the peer.
	fragments   fragments
	peerArrival forecast.Curve
	peerIndexes piece.IndexSet
	// shortfall is that of the fragments and peerIndexes.
	shortfall forecast.Curve
	// firstCopyGain, outageRisk and resendRisk are zero at a relay. resendRisk is the probability that no relay
	// delivers the cohort by the last horizon.
	firstCopyGain, outageRisk, resendRisk float32
}

// holderQueue is the work that falls to one node.
type holderQueue struct {
	// A cohort's bytes are divided among its holders in proportion to their weights.
	weight float32
	bytes  float32
	// handOffTrust is the share of the node's indirect path that counts.
	handOffTrust float32
}

// reset prepares the valuation of cohorts.
func (v *valuation) reset(p *parameters, baseReportHours float32, cohorts []cohort) {
	v.costModel = newCostModel(p, v.model.Stretch, baseReportHours)
	v.queues = v.queues[:0]
	for i := range v.model.Nodes {
		const minArrival = 0.02
		reach, meanArrival := &v.model.Nodes[i].Reach, float32(minArrival)
		for k := range forecast.Horizons {
			direct := reach.Direct.Probability[k]
			if uplink := v.model.Nodes[i].Uplink; uplink != nil {
				direct *= computeUplinkArrival(reach.Direct.Bytes[k], uplink.QueueBytes)
			}
			meanArrival += (direct + reach.Indirect.Probability[k]) / float32(len(forecast.Horizons))
		}
		v.queues = append(v.queues, holderQueue{weight: meanArrival * meanArrival, handOffTrust: v.chooseTrust(int32(i))})
	}
	v.resetBooking(cohorts)
	// Any byte that this node sends advances its whole queue, so each counts as the last of it. By its own
	// position, the newest file would gain most.
	for i := range cohorts {
		v.enqueueCohort(&cohorts[i])
	}
	v.ownQueueBytes = v.queues[v.self].bytes
	for i := range v.queues {
		v.queues[i].bytes = 0
	}
}

func (v *valuation) chooseTrust(node int32) float32 {
	switch n := &v.model.Nodes[node]; {
	case node == v.self:
		return v.selfTrust
	case node == v.peer:
		return v.peerTrust
	case n.Role == fleet.RoleStation: // it relies on the relays
		return 0
	case n.HopCount > v.model.Nodes[v.peer].HopCount:
		return v.upstreamTrust
	}
	return v.holderTrust
}

// enqueueCohort adds c to the queues of its holders.
func (v *valuation) enqueueCohort(c *cohort) {
	var totalWeight float32
	for i := range c.members {
		totalWeight += v.queues[c.members[i].node].weight * float32(c.members[i].count)
	}
	bytesPerWeight, pieceBytes := c.missingBytes/totalWeight, c.getBytes(1)
	for i := range c.members {
		q := &v.queues[c.members[i].node]
		q.bytes += min(q.weight*bytesPerWeight, pieceBytes) * float32(c.members[i].count)
	}
}

func (v *valuation) getQueueBytes(node int32) float32 {
	if node == v.self {
		return v.ownQueueBytes
	}
	return v.queues[node].bytes
}

// computeArrival returns the probability that a byte behind queuedBytes on node has reached the base. A
// copy thus counts only as far as its carrier will have time to unload it.
func (v *valuation) computeArrival(node int32, queuedBytes float32) forecast.Curve {
	arrival := v.computeHandOffArrival(node, queuedBytes)
	if v.hasExits() {
		for k, added := range v.computeAddedArrival(node, queuedBytes) {
			arrival[k] += added * (1 - arrival[k])
		}
		return arrival
	}
	direct, directQueue := &v.model.Nodes[node].Reach.Direct, 1+queuedBytes/v.directQueueRatio
	for k := range arrival {
		arrival[k] += visitTrust * direct.Probability[k] * direct.Bytes[k] / (direct.Bytes[k] + directQueue)
	}
	return arrival
}

// computeHandOffArrival returns the part of [valuation.computeArrival] that needs another relay.
func (v *valuation) computeHandOffArrival(node int32, queuedBytes float32) (arrival forecast.Curve) {
	indirect, indirectQueue, trust := &v.model.Nodes[node].Reach.Indirect, 1+queuedBytes/v.indirectQueueRatio, v.queues[node].handOffTrust
	if node != v.peer { // No booking delays a hand-off in the forecast.
		trust *= 1 - v.congestion
	}
	for k := range arrival {
		arrival[k] = trust * indirect.Probability[k] * indirect.Bytes[k] / (indirect.Bytes[k] + indirectQueue)
	}
	return arrival
}

// selectCohort follows locateCohort. It finds what becomes of c if the peer gets nothing more of it.
func (v *valuation) selectCohort(c *cohort) {
	if v.cohort == nil || v.cohort.ageHours != c.ageHours {
		v.costs = v.computeCosts(c.ageHours)
	}
	v.cohort = c
	v.peerArrival = v.computeArrival(v.peer, v.peerQueueWeight*v.queues[v.peer].bytes)
	for k, hours := range &forecast.Horizons {
		v.peerArrival[k] += unforeseenRate * hours
	}
	v.wholeRisk = v.computeWholeExitRisk()
	v.peerIndexes = piece.IndexSet{}
	v.fragments.reset()
	for i := range c.members {
		holder := &c.members[i]
		if holder.node == v.peer {
			v.peerIndexes = holder.indexes
			continue
		}
		computeArrival := v.computeArrival
		if v.hasExits() && holder.count == c.missingCount { // wholeRisk has its visits
			computeArrival = v.computeHandOffArrival
		}
		arrival := computeArrival(holder.node, v.getQueueBytes(holder.node))
		if holder.count < c.missingCount {
			v.fragments.addHolding(holder.indexes, &arrival)
			continue
		}
		for k := range arrival {
			v.wholeRisk[k] *= 1 - arrival[k]
		}
	}
	v.shortfall = v.fragments.computeShortfall(c.missingCount, v.peerIndexes, &v.peerArrival)
	if v.model.Nodes[v.self].Role == fleet.RoleStation {
		const last = len(forecast.Horizons) - 1
		ownArrival := v.computeArrival(v.self, v.ownQueueBytes)
		v.firstCopyGain, v.outageRisk = v.computeFirstCopyGain(&ownArrival), v.computeOutageRisk()
		v.resendRisk = min(v.wholeRisk[last]*v.shortfall[last]/(1-ownArrival[last]), 1)
	}
}

// computeOutageRisk allows for one cause that stops a run of consecutive relays, which share a route and its weather.
// The peer helps if that run covers every holder and ends before the peer. Spare copies therefore spread over time.
func (v *valuation) computeOutageRisk() float32 {
	ageHours, now := v.cohort.ageHours, v.model.Nodes[v.self].ReportTime
	var lastDepartureHours float32 // since the acceptance
	for i := range v.cohort.members {
		if holder := &v.cohort.members[i]; holder.node != v.self && holder.count == v.cohort.missingCount {
			lastDepartureHours = max(lastDepartureHours, ageHours-convertToHours(now-v.model.Nodes[holder.node].ReportTime))
		}
	}
	return outageProbability * float32(math.Exp(float64(-lastDepartureHours/outageHours))-math.Exp(float64(-ageHours/outageHours)))
}

// getUndeliveredShare returns the probability that the base still lacks the selected cohort.
func (v *valuation) getUndeliveredShare() float32 { return v.wholeRisk[0] * v.shortfall[0] }

// computeGain returns the cost that one byte saves if the peer gets indexes of the selected cohort. First
// copies, backups, repair and hand-offs are all cases of this one number.
func (v *valuation) computeGain(indexes piece.IndexSet) (gain float32) {
	shortfall := v.fragments.computeShortfall(v.cohort.missingCount, v.peerIndexes.Union(indexes), &v.peerArrival)
	for k, cost := range &v.costs {
		gain += cost * v.wholeRisk[k] * (v.shortfall[k] - shortfall[k])
	}
	if v.peerIndexes.Len()+indexes.Len() >= v.cohort.missingCount {
		gain += v.outageRisk * (v.firstCopyGain - gain)
	}
	gain *= 1 + savedContactWeight*v.resendRisk
	return v.cohort.getWeight() * gain * float32(v.cohort.missingCount) / float32(indexes.Len())
}

// getProtectionGain values a byte of the selected cohort's loss tolerance as a share of a first copy.
func (v *valuation) getProtectionGain() float32 {
	return protectionWeight * v.cohort.getWeight() * v.getUndeliveredShare() * v.firstCopyGain
}

// computeFirstCopyGain returns the gain of a whole copy of the selected cohort if no relay had any of it.
func (v *valuation) computeFirstCopyGain(ownArrival *forecast.Curve) (gain float32) {
	for k, cost := range &v.costs {
		gain += cost * (1 - ownArrival[k]) * v.peerArrival[k]
	}
	return gain
}

// getWeight returns the cost of the cohort's latency, relative to a normal file's.
func (c *cohort) getWeight() float32 {
	weight := float32(1)
	if c.isBacklog && c.priority != manifest.PriorityUrgent {
		weight = backlogWeight
	}
	if c.priority == manifest.PriorityBulk {
		weight *= bulkWeight
	}
	return weight
}
