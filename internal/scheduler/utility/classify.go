package utility

import (
	"maps"
	"math"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

const (
	// minHistoryHours is the contact history below which the forecast withholds nothing.
	minHistoryHours = 3
	// agedHours is how long a file is known to be undelivered before no holder is trusted.
	agedHours = 60
	// stuckHours is the age from which a file takes any free space of the peer.
	stuckHours = 30 * hoursPerDay
	// An urgent file goes to every peer until it has minUrgentHolderCount holders, and is delivered with a
	// probability of 1 - maxUrgentRisk. With late acks, such files would otherwise take a tenth of every contact.
	minUrgentHolderCount = 3
	maxUrgentRisk        = 0.02
)

// makePlan replaces the queues.
func (p *planner) makePlan() {
	c := p.contact
	for class := range p.queues {
		p.queues[class].current = batch{}
		p.queues[class].waiting.Clear()
	}
	maps.DeleteFunc(p.sliced, func(f *scheduler.File, _ batch) bool { return !c.IsOffered(f) })
	p.plannedAt, p.isStale = c.Now(), false
	p.directiveCount, p.peerFreeBytes = p.scheduler.DirectiveCount(), c.PeerUsage().FreeBytes()
	p.isLivePath = c.IsLivePath()
	if p.hasGains = !p.isUplinkSooner() && p.hasDemand(); !p.hasGains {
		return
	}
	p.fitModel(c)
	v := &p.valuation
	p.carrierCount, p.peerHopCount = p.countCarriers(), p.getHopCount(v.peer)
	vehicle := v.peer
	if c.Peer().Role == fleet.RoleBase {
		vehicle = v.self
	}
	contactBytes, totalBytes := p.model.Nodes[vehicle].GetContactBytes(), float32(p.scheduler.FileBytes())
	if uplink := p.getOwnUplink(); uplink != nil {
		contactBytes = uplink.BytesPerHour * uplinkPlanHours
	}
	// A contact that outlasts its forecast is planned at geometric intervals.
	p.budgetBytes = max(contactBytes*contactsPerPlan, p.sentBytes/2)
	p.snapshot = snapshotPool.Get().(*snapshot)
	defer p.releaseSnapshot()
	p.snapshot.groupFiles(c, &p.model, max(min(contactBytes, totalBytes)/cohortsPerContact, totalBytes/maxCohortCount))
	p.disk = p.measurePeerDisk()
	p.unpricedReason = p.findUnpricedReason(contactBytes)

	if p.unpricedReason == reasonDelivery || p.unpricedReason == reasonIdleLink {
		for _, cohort := range p.snapshot.listForQueueing() {
			p.queueByAge(cohort)
		}
		return
	}
	p.beginValuation(c)
	p.disk.intakeBytes = p.model.Nodes[v.peer].Reach.IntakeBytes
	if p.isStation() {
		p.disk.intakeBytes = 0
	}
	for _, cohort := range p.snapshot.sortByPrecedence() {
		v.enqueueCohort(cohort)
		if v.locateCohort(cohort); cohort.demand.Count > 0 {
			p.queueByGain(cohort)
		}
		v.bookCohort()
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

// findUnpricedReason returns why the link carries every file whatever its gain, or "".
func (p *planner) findUnpricedReason(contactBytes float32) scheduler.Reason {
	demandBytes := p.snapshot.countDemandBytes()
	switch {
	case p.contact.Peer().Role == fleet.RoleBase:
		return reasonDelivery
	case p.isLivePath:
		return reasonLivePath
	case p.model.Nodes[p.valuation.self].Mark.State == custody.RelayRetired:
		return reasonRetired
	case p.model.HistoryHours < minHistoryHours:
		return reasonNoHistory
	case !p.isStation() && !p.scheduler.IsGateway() && demandBytes < idleShare*contactBytes && p.disk.hasSpareSpace(demandBytes):
		return reasonIdleLink
	}
	return ""
}

func (p *planner) queueCohort(c *cohort, class scheduler.Class, reason scheduler.Reason, gain float32) {
	p.queueBatch(batch{class: class, reason: reason, gain: gain, offsets: c.offsets, chunk: c.files, holderCount: c.holderCount, isNewestFirst: c.isNewestFirst})
}

// queueByAge queues c without a forecast. At the base, no other holder can be earlier than this one.
func (p *planner) queueByAge(c *cohort) {
	if c.demand.Count == 0 {
		return
	}
	class := scheduler.ClassGain
	if c.priority == manifest.PriorityUrgent {
		class = scheduler.ClassUrgent
	}
	if p.getOwnUplink() != nil {
		p.queueCohort(c, class, p.unpricedReason, c.getPrecedence()-rivalUplinkHours*p.valuation.computeRivalShare(c))
		return
	}
	carrierCount := 0
	for i := range c.members {
		if p.getHopCount(c.members[i].node) == 1 {
			carrierCount++
		}
	}
	p.queueCohort(c, class, p.unpricedReason, c.getPrecedence()-rivalHours*float32(math.Log2(float64(1+carrierCount))))
}

// queueByGain queues c in every class that it qualifies for.
func (p *planner) queueByGain(c *cohort) {
	v := &p.valuation
	if c.priority != manifest.PriorityUrgent {
		p.queueIfAged(c)
		if p.unpricedReason == "" && !p.isStation() { // A gain that ignores a holder is too high.
			if c.offsets = c.offsets.Subtract(c.unmodelled); c.offsets.IsEmpty() {
				return
			}
		}
	}
	v.selectCohort(c)
	whole, complement := p.listOptions(c)
	gain := v.computeGain(whole)
	if c.priority == manifest.PriorityUrgent && (p.unpricedReason != "" || c.holderCount < minUrgentHolderCount || v.getUndeliveredShare() > maxUrgentRisk) {
		p.queueCohort(c, scheduler.ClassUrgent, reasonUrgent, gain)
		return
	}
	reason := p.getGainReason(c)
	if reason == reasonFirstCopy {
		gain *= 1 + firstCopyBonus*v.congestion
	}
	if c.isNewestFirst {
		gain = roundGain(gain)
	}
	restGain := gain
	if complement != whole && !complement.IsEmpty() {
		if complementGain := v.computeGain(complement); complementGain > gain {
			p.queueCohort(c, scheduler.ClassGain, reasonComplement, complementGain)
			// The complement goes first, so the other pieces add only the rest of the whole copy's gain.
			restGain = max(gain-(complementGain-gain)*float32(complement.Len())/float32(whole.Len()-complement.Len()), 0)
		}
	}
	p.queueCohort(c, scheduler.ClassGain, reason, restGain)
	if p.countProtectingPieces(c.files.Get(c.largest)) > 0 {
		p.queueCohort(c, scheduler.ClassGain, reasonProtection, v.getProtectionGain())
	}
	if reason == reasonFirstCopy { // it pays no price, because the station's disk can fail
		p.queueCohort(c, scheduler.ClassSpare, reason, gain)
	}
	if c.priority == manifest.PriorityUrgent {
		p.queueIfAged(c)
	}
}

func (p *planner) queueIfAged(c *cohort) {
	if v := &p.valuation; c.ageHours > agedHours*max(v.stretch, 1)+v.baseReportHours {
		p.queueCohort(c, scheduler.ClassAged, p.getAgedReason(c), c.ageHours)
	}
}

func (p *planner) getGainReason(c *cohort) scheduler.Reason {
	switch hopCount := p.countHops(c); {
	case p.isStation() && hopCount == stationHopCount:
		return reasonFirstCopy
	case p.peerHopCount < hopCount:
		return reasonCloser
	}
	return reasonBackup
}

func (p *planner) getAgedReason(c *cohort) scheduler.Reason {
	isOldest := p.sentBytes == 0 && p.queues[scheduler.ClassAged].isEmpty()
	if c.ageHours > stuckHours || isOldest && p.peerHopCount < p.getHopCount(p.valuation.self) {
		return reasonOldest
	}
	return reasonAged
}
