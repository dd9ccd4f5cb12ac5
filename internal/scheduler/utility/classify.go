package utility

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

const (
	// A contact carries about cohortsPerContact cohorts, unless the inventory would then be split into
	// more than maxCohortCount.
	cohortsPerContact = 6
	maxCohortCount    = 300
	// minHistoryHours is the contact history below which the forecast withholds nothing.
	minHistoryHours = 3
	// idleCutShare is the share of cut contacts below which link time has no price.
	idleCutShare = 0.1
	// maxAckHours is the longest time for which the lack of a report of the base excuses a missing ack.
	maxAckHours = 7 * 24
	// stuckHours is the age from which a file takes any free space of the peer.
	stuckHours = 30 * 24
)

// terms are the conditions under which one plan sends.
type terms struct {
	// price is the least gain per byte that is worth the link and the peer's disk.
	price float32
	// diskPrice is what a byte on the peer's disk costs the other files.
	diskPrice    float32
	queueHours   float32
	overdueHours float32
}

// makePlan replaces the queues.
func (p *planner) makePlan() {
	c, m := p.contact, &p.market
	p.queues = [scheduler.ClassCount]batchQueue{}
	p.plannedAt, p.isStale = c.Now(), false
	p.directiveCount, p.peerFreeBytes = p.scheduler.DirectiveCount(), c.PeerUsage().FreeBytes()
	p.isLivePath = c.IsLivePath()
	if p.hasPrices = p.hasDemand(); !p.hasPrices {
		return
	}
	m.fitModel(c)
	p.unpricedReason = p.findUnpricedReason()
	p.carrierCount, p.peerHopCount = p.countCarriers(), m.getHopCount(m.peer)

	vehicle, sampleCount := m.peer, m.relaySampleCount
	if c.Peer().Role == fleet.RoleBase {
		vehicle = m.self
	} else if p.isStation() {
		sampleCount = m.stationSampleCount
	}
	contactBytes, totalBytes := m.model.Nodes[vehicle].GetContactBytes(), float32(p.scheduler.FileBytes())
	// A contact that outlasts its forecast is planned at geometric intervals.
	p.budgetBytes = max(contactBytes*3/4, p.sentBytes/2)
	p.snapshot.groupFiles(c, &m.model, max(min(contactBytes, totalBytes)/cohortsPerContact, totalBytes/maxCohortCount))
	m.sampleFutures(&p.snapshot, sampleCount, contactBytes)
	p.peerHeldBytes = m.heldBytes[m.peer]
	if !p.isStation() && m.getHopCount(m.peer) == 1 { // a relay cannot see the queues at stations
		p.peerHeldBytes += m.model.CutShare * m.peerIntakeBytes
	}

	t := p.computeTerms()
	for i := range m.loads {
		if l := &m.loads[i]; l.demand.Count > 0 {
			p.classifyLoad(l, t)
		}
	}
}

func (p *planner) hasDemand() bool {
	for f := range p.scheduler.Files() {
		if p.contact.GetDemand(f).Count > 0 {
			return true
		}
	}
	return false
}

// findUnpricedReason returns why an idle link carries every file whatever its gain, or "".
func (p *planner) findUnpricedReason() scheduler.Reason {
	switch model := &p.market.model; {
	case p.contact.Peer().Role == fleet.RoleBase:
		return reasonDelivery
	case p.isLivePath:
		return reasonLivePath
	case model.Nodes[p.market.self].Mark.State == custody.RelayRetired:
		return reasonRetired
	case model.HistoryHours < minHistoryHours:
		return reasonNoHistory
	case model.CutShare < idleCutShare:
		return reasonIdleFleet
	}
	return ""
}

func (p *planner) computeTerms() terms {
	m := &p.market
	t := terms{price: m.linkPrice, overdueHours: m.overdueAge*m.costs.ScaleHours + min(m.baseReportHours, maxAckHours)}
	if m.getHopCount(m.peer) >= m.getHopCount(m.self) {
		t.price = m.lateralPrice
	}
	if p.contact.Peer().Role == fleet.RoleRelay {
		t.diskPrice = m.getPeerDiskPrice() + m.fullDiskPrice*computePower(p.getPeerDiskShare(), 3)
	}
	if p.isStation() {
		t.queueHours = m.measureQueueHours(&p.snapshot)
	}
	return t
}

func (p *planner) getPeerDiskShare() float32 {
	return min(p.peerHeldBytes/float32(max(p.contact.PeerUsage().QuotaBytes, 1)), 1)
}

// classifyLoad queues l in every class that it qualifies for.
func (p *planner) classifyLoad(l *load, t terms) {
	m := &p.market
	var buffer [2]copyOption
	options := m.listOptions(l.cohort, buffer[:0])
	o := m.valueCopies(l, options)
	ageFactor, discount := m.computeAgeFactor(l, o), m.computeBackupDiscount(l, o, t.queueHours)
	correctGain := func(gain float32) float32 { return ageFactor * (discount*gain - t.diskPrice) }
	// Between equal gains, the more urgent cohort with fewer holders goes first.
	tieBreaker := 1e-6 * m.costs.ComputeCost(l.urgency, m.costs.ScaleHours) / float32(1+l.holderCount)
	wholeGain := correctGain(options[0].gain)
	queueBatch := func(class scheduler.Class, reason scheduler.Reason, gain float32) {
		p.queueBatch(batch{class: class, reason: reason, gain: max(gain, 0) + tieBreaker, offsets: l.offsets, chunk: l.files, holderCount: l.holderCount})
	}

	if l.priority == manifest.PriorityUrgent && (p.unpricedReason != "" || mayUrgentCopyHelp(l, options[0].gain*(1-o.deliveredShare))) {
		queueBatch(scheduler.ClassUrgent, reasonUrgent, wholeGain)
		return
	}
	if l.ageHours > t.overdueHours {
		reason := reasonOverdue
		if l.ageHours > stuckHours || p.sentBytes == 0 && p.queues[scheduler.ClassOverdue].isEmpty() && m.getHopCount(m.peer) < m.getHopCount(m.self) {
			reason = reasonOldest
		}
		queueBatch(scheduler.ClassOverdue, reason, l.ageHours)
	}
	if shareGain := correctGain(options[len(options)-1].gain); len(options) > 1 && shareGain >= wholeGain && shareGain > t.price {
		queueBatch(scheduler.ClassGain, reasonComplement, shareGain)
	} else if wholeGain > t.price {
		queueBatch(scheduler.ClassGain, p.getGainReason(l), wholeGain)
	}
	if p.canProtect(l.files[l.largest]) {
		gain := correctGain(m.protectionGain * l.urgency.Weight * (1 - o.deliveredShare))
		if gain > t.price {
			queueBatch(scheduler.ClassGain, reasonProtection, gain)
		} else {
			queueBatch(scheduler.ClassSpare, reasonProtection, gain)
		}
	}
	if p.isStation() && p.isFirstCopy(l) {
		queueBatch(scheduler.ClassSpare, reasonFirstCopy, 1+wholeGain)
	} else if p.unpricedReason != "" {
		queueBatch(scheduler.ClassSpare, p.unpricedReason, wholeGain)
	} else if !p.isStation() && p.peerHopCount < l.hopCount {
		queueBatch(scheduler.ClassSpare, reasonCloser, wholeGain)
	}
}

// mayUrgentCopyHelp is false for an urgent file that has many holders, of which some are almost certainly
// faster than the peer. With late acks, such files would take a tenth of every contact.
func mayUrgentCopyHelp(l *load, gain float32) bool {
	const minHolderCount, minGain = 3, 0.003
	return l.holderCount < minHolderCount || gain >= minGain
}

// isFirstCopy reports whether l is complete on no relays, or only on relays that have no known route
// while the peer has one.
func (p *planner) isFirstCopy(l *load) bool {
	return l.hopCount == stationHopCount || l.hopCount == forecast.NoRoute && p.market.getHopCount(p.market.peer) < forecast.NoRoute
}

func (p *planner) getGainReason(l *load) scheduler.Reason {
	switch {
	case p.contact.Peer().Role == fleet.RoleBase:
		return reasonDelivery
	case p.isStation() && p.isFirstCopy(l):
		return reasonFirstCopy
	case p.market.getHopCount(p.market.peer) < l.hopCount:
		return reasonCloser
	}
	return reasonBackup
}
