package utility

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

const (
	// planSeconds is how long a plan stays valid, and stalePlanSeconds how long once files have changed.
	planSeconds      = 1800
	stalePlanSeconds = 300
	// improvementGain exceeds the gain of any cohort.
	improvementGain = 1e6
)

// planner plans one contact.
type planner struct {
	*policy
	contact   *scheduler.Contact
	startedAt fleet.Time
	sentBytes float32
	queues    [scheduler.ClassCount]batchQueue
	// sliced has the files whose next slice follows when the last one is confirmed.
	sliced map[*scheduler.File]batch
	help   helpState

	// The remaining fields describe the latest plan.
	plannedAt      fleet.Time
	directiveCount int
	peerFreeBytes  int64
	isLivePath     bool
	// isStale is true once a file has changed that the plan could not queue without a new valuation.
	isStale bool
	// hasGains is false if the peer could use no file. The fields below are then not set.
	hasGains       bool
	unpricedReason scheduler.Reason
	carrierCount   int
	peerHopCount   int
	disk           peerDisk
	// budgetBytes is how much may be proposed before the gains are outdated.
	budgetBytes float32
}

// Reset implements [scheduler.Planner].
func (p *planner) Reset() {
	if p.hasGains && p.isUplinkFull() { // The link is busy, not idle.
		return
	}
	hasMoreSpace := p.contact.PeerUsage().FreeBytes() > p.peerFreeBytes+p.peerFreeBytes/8
	if !p.hasGains || p.unpricedReason != "" || hasMoreSpace || p.directiveCount != p.scheduler.DirectiveCount() ||
		p.isLivePath != p.contact.IsLivePath() || isOlderThan(p.plannedAt, p.contact.Now(), planSeconds) {
		p.makePlan()
	}
}

// Update implements [scheduler.Planner]. It queues at once what needs no valuation.
func (p *planner) Update(f *scheduler.File) {
	b, isSliced := p.sliced[f]
	switch {
	case isSliced:
		delete(p.sliced, f)
		p.isStale = p.isStale || b.reason == reasonProtection || b.reason == reasonComplement // a whole copy may follow
	case p.scheduler.GetPriority(f) == manifest.PriorityUrgent:
		b = batch{class: scheduler.ClassUrgent, reason: reasonUrgent}
	case p.hasGains && p.unpricedReason != "" && f.ID.IsImprovement() && p.isStation() && p.isExposed(f):
		// While it travels, the station can compress the files that it precedes.
		b = batch{class: scheduler.ClassGain, reason: p.unpricedReason, gain: improvementGain}
	case p.hasGains && p.unpricedReason != "" && p.unpricedReason != reasonIdleLink:
		p.isStale = p.isStale || p.contact.IsUplink() // A vehicle may have brought files that are older than the queue.
		b = batch{class: scheduler.ClassSpare, reason: p.unpricedReason}
	case p.hasGains && p.isStation() && p.isExposed(f):
		p.isStale = true
		b = batch{class: scheduler.ClassSpare, reason: reasonFirstCopy, gain: 1}
	case p.hasGains && p.unpricedReason != "":
		b = batch{class: scheduler.ClassSpare, reason: p.unpricedReason}
	default:
		p.isStale = true
		return
	}
	b.file = f
	p.queueBatch(b)
}

func (p *planner) queueBatch(b batch) { p.queues[b.class].waiting.Push(b, float64(b.gain)) }

// deferRest gives the rest of f the class and rank of b, once the peer has confirmed the present part.
func (p *planner) deferRest(f *scheduler.File, b *batch) {
	p.sliced[f] = batch{class: b.class, reason: b.reason, gain: b.gain, holderCount: b.holderCount}
}

// takeBest returns the best proposal of the plan.
func (p *planner) takeBest() (scheduler.Proposal, bool) {
	if p.isPlanDue() {
		p.makePlan()
	}
	shares := &p.shares[p.contact.Peer().Role]
	for _, class := range shares.listClasses(p.isStation()) {
		if class != scheduler.ClassUrgent && p.isUplinkFull() {
			continue
		}
		proposal, ok := p.takeProposal(&p.queues[class])
		if !ok {
			shares.noteEmpty(class)
			continue
		}
		if shares.isUrgentLast() {
			proposal.Rank = urgentRank // a lower rank would yield to the peer's urgent files
		}
		bytes := float32(proposal.Count) * float32(proposal.File.PieceBytes())
		shares.noteSent(class, bytes)
		p.budgetBytes -= bytes
		p.sentBytes += bytes
		p.disk.heldBytes += bytes
		return proposal, true
	}
	return scheduler.Proposal{}, false
}

// isPlanDue never interrupts a cohort, which would fragment its holdings. A long contact reacts to changed
// files less often than a new one, and never twice in one second, because Next would then repeat its proposals for ever.
func (p *planner) isPlanDue() bool {
	if !p.hasGains {
		return p.isStale
	}
	now := p.contact.Now()
	isOutdated := p.budgetBytes < 0 || p.isStale && isOlderThan(p.plannedAt, now, min(1+max(now-p.startedAt, 0)/2, stalePlanSeconds))
	return isOutdated && p.queues[scheduler.ClassGain].current.offsets.IsEmpty()
}

// takeProposal removes files from q up to the first that is still worth sending.
func (p *planner) takeProposal(q *batchQueue) (scheduler.Proposal, bool) {
	for f := q.takeFile(); f != nil; f = q.takeFile() {
		b := &q.current
		proposal := scheduler.Proposal{File: f, Count: p.contact.GetDemand(f).Count, Class: b.class, Reason: b.reason, Rank: b.getRank()}
		switch {
		case p.contact.IsOffered(f) && b.class == scheduler.ClassGain && !p.isLivePath:
			p.deferRest(f, b) // the offer may be only a share
			continue
		case proposal.Count == 0, !p.isWorthSpace(b):
			continue
		case p.isStation() && p.isLivePath:
			p.limitToSlice(&proposal, b)
		case p.contact.IsUplink():
			p.limitToUplinkSlice(&proposal, b)
		case p.isArriving(f):
			p.isStale = true
			continue
		case b.class == scheduler.ClassGain && !p.isLivePath && p.contact.CountOtherHolders(f) > b.holderCount:
			p.Update(f) // a simultaneous contact has taken it
			continue
		default:
			p.limitToShare(&proposal, b)
		}
		if proposal.Count > 0 {
			return proposal, true
		}
	}
	return scheduler.Proposal{}, false
}

// isWorthSpace reports whether a file of b may take space on the peer's disk.
func (p *planner) isWorthSpace(b *batch) bool {
	if b.class == scheduler.ClassGain && p.unpricedReason == "" {
		return b.gain >= p.disk.computePrice(0)
	}
	return b.class == scheduler.ClassUrgent || !b.isOptional() || !p.disk.isHalfFull()
}
