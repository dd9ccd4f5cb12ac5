package utility

import (
	"math"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/manifest"
	"courier/internal/scheduler"
	"courier/internal/scheduler/tune"
)

var (
	linkPrice       = tune.Get("price", 0.2)
	stationPrice    = tune.Get("sprice", 0.02)
	forwardPrice    = tune.Get("forward", 0.2)
	feederPrice     = tune.Get("feeder", 1)
	directScale     = float32(tune.Get("dscale", 1))
	baseFIFO        = tune.Get("fifo", 0)
	diskPrice       = tune.Get("disk", 0.6)
	cohortsPerVisit = float32(tune.Get("cohorts", 8))
	plansPerVisit   = float32(tune.Get("plans", 2))
	overdueDelays   = float32(tune.Get("overdue", 6))
	protect         = tune.Get("protect", 1) > 0
)

const (
	planSeconds    = 1800
	maxCohortCount = 256
	urgentRank     = 1e9
)

// planner plans one contact.
type planner struct {
	policy  *policy
	contact *scheduler.Contact

	valuation
	queue scheduler.Queue[candidate]
	// ready are the proposals of the cohort that was chosen last.
	ready  []scheduler.Proposal
	urgent []*scheduler.File
	// arrivals are the other files that changed since the plan was made.
	arrivals []*scheduler.File

	plannedAt    fleet.Time
	budgetBytes  float32
	sentBytes    float32
	arrivedBytes float32
	peerBytes    float32
	price        float64
	overdueHours float32
}

type candidate struct {
	cohort *cohort
	load   int // index into valuation.loads, or -1
}

// Reset implements [scheduler.Planner].
func (p *planner) Reset() {
	isCurrent := p.price > 0 && !isOlderThan(p.plannedAt, p.contact.Now(), planSeconds) && p.arrivedBytes < p.budgetBytes
	if !isCurrent {
		p.makePlan()
	}
}

// Update implements [scheduler.Planner].
func (p *planner) Update(f *scheduler.File) {
	if f.Priority == manifest.PriorityUrgent {
		p.urgent = append(p.urgent, f)
	} else {
		p.arrivals = append(p.arrivals, f)
		p.arrivedBytes += f.Outline().SizeBytes()
	}
}

func takeFirst[T any](elements *[]T) T {
	first := (*elements)[0]
	*elements = (*elements)[1:]
	return first
}

// Next implements [scheduler.Planner].
func (p *planner) Next() (scheduler.Proposal, bool) {
	if len(p.urgent) > 0 {
		return scheduler.Proposal{File: takeFirst(&p.urgent), Count: math.MaxInt, Rank: urgentRank}, true
	}
	for len(p.ready) == 0 && p.queue.Len() > 0 {
		if p.budgetBytes < 0 {
			p.makePlan()
		} else {
			p.chooseCohort()
		}
	}
	if len(p.ready) > 0 {
		return takeFirst(&p.ready), true
	}
	s := p.policy.scheduler
	if len(p.arrivals) > 0 && (p.price == 0 || s.Config().Role == fleet.RoleStation && s.CanProtect(p.contact.Peer().ID)) {
		return scheduler.Proposal{File: takeFirst(&p.arrivals), Count: math.MaxInt}, true
	}
	return scheduler.Proposal{}, false
}

func (p *planner) hasDemand(c *cohort) bool {
	if c.files == nil {
		return false
	}
	for offset := range c.offsets.All() {
		if f := c.files[offset]; f != nil && p.contact.GetDemand(f).Count > 0 {
			return true
		}
	}
	return false
}

func (p *planner) makePlan() {
	s, now := p.policy.scheduler, p.contact.Now()
	p.queue.Clear()
	p.ready, p.urgent, p.arrivals, p.arrivedBytes, p.plannedAt = nil, nil, nil, 0, now
	if s.FileCount() == 0 {
		return
	}
	p.policy.refreshForecast(now)
	model := p.policy.model
	delayHours := float32(model.DelayHours())
	totalBytes := float32(s.FileBytes())
	kind := p.contact.Peer().Kind
	if p.contact.Peer().Role == fleet.RoleBase {
		kind = s.Config().Kind
	}
	visitBytes := min(model.GetContactBytes(kind), totalBytes)
	cohortBytes := max(visitBytes/cohortsPerVisit, totalBytes/maxCohortCount)
	p.budgetBytes = max(visitBytes/plansPerVisit, p.sentBytes/2)
	p.price = p.computePrice()
	silentHours := float32(now-s.GetNewsTime(s.BaseID(), now)) / secondsPerHour
	p.overdueHours = overdueDelays*delayHours + min(silentHours, 7*24)

	p.groupFiles(p.contact, cohortBytes)
	if p.policy.scaleHours == 0 {
		var sum, total float32
		for i := range p.cohorts {
			c := &p.cohorts[i]
			if age := c.ageHours - silentHours; age > 0 && c.priority != manifest.PriorityBulk {
				sum, total = sum+c.missingBytes*age, total+c.missingBytes
			}
		}
		p.policy.scaleHours = max(delayHours, float32(tune.Get("backlog", 0.7))*sum/max(total, 1))
	}
	p.price *= math.Pow(float64(delayHours/p.policy.scaleHours), tune.Get("ppow", 1))
	p.orderLoads(p.policy.scaleHours)
	p.peerBytes = 0
	p.isStation = s.Config().Role == fleet.RoleStation
	for i := range p.cohorts {
		for _, m := range p.cohorts[i].members {
			if m.holder == peerIndex {
				p.peerBytes += m.bytes
			}
		}
	}
	p.shareCount, p.handoffScale = 1, 1
	if s.GetHopCount(p.contact.Peer().ID) == 1 || p.contact.Peer().Role == fleet.RoleBase {
		p.handoffScale = directScale
	}
	if s.Config().Role == fleet.RoleStation && p.contact.Peer().Role == fleet.RoleRelay {
		p.shareCount = stationShareCount
	}
	p.simulateFutures(func(node fleet.NodeID) []future { return p.policy.getFutures(node, now) })
	for i, l := range p.loads {
		if l.demandBytes > 0 {
			p.queueCandidate(candidate{l.cohort, i})
		}
	}
	for i := range p.cohorts {
		if c := &p.cohorts[i]; c.demandBytes == 0 && c.files != nil && p.isExempt(c) && p.hasDemand(c) {
			p.queueCandidate(candidate{c, -1})
		}
	}
}

var stationShareCount = int(tune.Get("shares", 1))

func (p *planner) computePrice() float64 {
	s := p.policy.scheduler
	if p.contact.Peer().Role == fleet.RoleBase || s.Ledger().GetMark(s.Config().Self).State == custody.RelayRetired ||
		p.policy.model.HistoryHours() < tune.Get("history", 48) {
		return 0
	}
	price := linkPrice
	if s.Config().Role == fleet.RoleStation {
		price = stationPrice
	} else if own, peer := s.GetHopCount(s.Config().Self), s.GetHopCount(p.contact.Peer().ID); peer > 0 && (own == 0 || peer < own) {
		price *= forwardPrice
	} else if peer != 1 {
		price *= feederPrice
	}
	return price
}

var diskStart, diskPower, stationDisk = tune.Get("dstart", 0.3), tune.Get("dpow", 1), tune.Get("sdisk", 0.5)

func (p *planner) getFill() float64 {
	if p.contact.Peer().Role == fleet.RoleBase || p.policy.model.HistoryHours() < 1 {
		return 0
	}
	return float64(p.peerBytes) / float64(max(p.contact.PeerUsage().QuotaBytes, 1))
}

func (p *planner) isExempt(c *cohort) bool {
	return p.price == 0 || c.priority == manifest.PriorityUrgent || c.ageHours > p.overdueHours
}

func (p *planner) needsProtection(c *cohort) bool {
	s, f := p.policy.scheduler, c.files[c.largest]
	return protect && s.Config().Role == fleet.RoleStation && s.CanProtect(p.contact.Peer().ID) && f != nil && !s.IsProtected(f.Header)
}

func (p *planner) rankCandidate(c candidate) (rank float64, share int, isWorthSending bool) {
	var gain float32
	if c.load >= 0 {
		gain, share = p.computeGain(c.load)
	}
	rank = float64(gain) + 1e-4/float64(1+len(c.cohort.members))
	if baseFIFO > 0 && c.load >= 0 && p.contact.Peer().Role == fleet.RoleBase {
		rank += baseFIFO * float64(p.loads[c.load].computeCost(neverTick))
	}
	isWorthSending = rank > p.price || p.isExempt(c.cohort) || p.needsProtection(c.cohort)
	if c.cohort.priority == manifest.PriorityUrgent {
		rank += urgentRank
	} else if fill := p.getFill(); c.load >= 0 && fill > diskStart {
		share := diskPrice * math.Pow((min(fill, 1)-diskStart)/(1-diskStart), diskPower)
		if p.policy.scheduler.Config().Role == fleet.RoleStation {
			share *= stationDisk
		}
		isWorthSending = isWorthSending && gain >= float32(share)*p.loads[c.load].computeCost(neverTick)
	}
	return rank, share, isWorthSending
}

func (p *planner) queueCandidate(c candidate) {
	if rank, _, ok := p.rankCandidate(c); ok {
		p.queue.Push(c, rank)
	}
}

func (p *planner) chooseCohort() {
	c, queuedRank := p.queue.Pop()
	rank, share, ok := p.rankCandidate(c)
	if !ok || !p.hasDemand(c.cohort) {
		return
	}
	if rank < queuedRank && rank < 0.95*p.queue.PeekRank() {
		p.queue.Push(c, rank)
		return
	}
	if c.load >= 0 {
		p.commitLoad(c.load, share)
	}
	for offset := range c.cohort.offsets.All() {
		if f := c.cohort.files[offset]; f != nil {
			count := int(math.Ceil(float64(shares[share]) * float64(p.contact.GetDemand(f).Count)))
			p.ready = append(p.ready, scheduler.Proposal{File: f, Count: count, Rank: rank})
		}
	}
	if tune.Get("log", 0) > 0 {
		println("C", p.contact.Now()-1_798_761_600, p.policy.scheduler.Config().Self, p.contact.Peer().ID, int(c.cohort.demandBytes/1e6), int(c.cohort.ageHours*10), len(c.cohort.members), rank)
	}
	p.budgetBytes -= shares[share] * c.cohort.demandBytes
	p.peerBytes += shares[share] * c.cohort.demandBytes
	if p.getFill() > 1 {
		p.queue.Clear()
	}
	p.sentBytes += shares[share] * c.cohort.demandBytes
}
