package utility

import (
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

const (
	// planSeconds is how long the plan of an idle contact stays valid.
	planSeconds = 1800
	// urgentRank exceeds every gain. Urgent files are copied to every peer.
	urgentRank = 1e9
	// floorRank orders the cohorts that gain nothing in any sample: those with few holders first.
	floorRank = 1e-4
	// unrankedRank, which is below all others, is for files that are sent whatever their gain.
	unrankedRank = 1e-12
)

// planner plans one contact.
type planner struct {
	policy  *policy
	contact *scheduler.Contact
	// isLivePath is the contact's at the time of the plan.
	isLivePath bool

	snapshot  snapshot
	valuation valuation
	prices    prices
	ageOrder  ageOrder
	plannedAt fleet.Time
	// peerFreeBytes is the peer's free space when the plan was made.
	peerFreeBytes int64
	// capacityBytes is the contact's expected capacity, and contactBytes what the plan expects it to carry.
	capacityBytes, contactBytes float32
	// budgetBytes is how much may be sent, or arrive, before the plan is made again.
	budgetBytes float32

	// queue has indexes into valuation.loads.
	queue scheduler.Queue[int]
	// displacedFiles and then displacedLoads repeat the part of queue that is not urgent.
	displacedFiles []*scheduler.File
	displacedLoads scheduler.Queue[int]
	// chosen are the remaining files of the cohort that left the queue last, with rank chosenRank.
	chosen     []*scheduler.File
	chosenRank float64
	// urgent and arrivals are the files that changed since the plan was made.
	urgent, arrivals []*scheduler.File
	// split are the files whose remaining indexes follow when the first offer is confirmed.
	split []*scheduler.File
	// hedged are the files that other live paths carry, and that this one repeats if it is idle.
	hedged []*scheduler.File
	// overdueFiles and then overdueCohorts are the overdue files, oldest first.
	overdueFiles   []*scheduler.File
	overdueCohorts []*cohort

	rankedBytes, overdueBytes float32
}

// Reset implements [scheduler.Planner].
func (p *planner) Reset() {
	isCurrent := p.prices.link > 0 && p.budgetBytes >= 0 && !isOlderThan(p.plannedAt, p.contact.Now(), planSeconds)
	hasMoreSpace := p.contact.PeerUsage().FreeBytes() > p.peerFreeBytes+p.peerFreeBytes/8
	if !isCurrent || hasMoreSpace || p.snapshot.directiveCount != p.policy.scheduler.DirectiveCount() {
		p.makePlan()
	}
}

// Update implements [scheduler.Planner].
func (p *planner) Update(f *scheduler.File) {
	if position := slices.Index(p.split, f); position >= 0 {
		p.split, p.urgent = slices.Delete(p.split, position, position+1), append(p.urgent, f)
	} else if p.policy.scheduler.GetPriority(f) == manifest.PriorityUrgent {
		p.urgent = append(p.urgent, f)
	} else {
		p.arrivals = append(p.arrivals, f)
		p.budgetBytes -= float32(p.contact.GetDemand(f).Count) * float32(f.PieceBytes()) / 2
	}
}

// Next implements [scheduler.Planner].
func (p *planner) Next() (scheduler.Proposal, bool) {
	if p.policy.isStation() && p.isLivePath {
		return p.proposeSlice()
	}
	f, rank := p.takeSharedFile()
	for f != nil && p.isArriving(f) {
		f, rank = p.takeSharedFile()
	}
	proposal := scheduler.Proposal{File: f, Count: math.MaxInt, Rank: rank}
	if f != nil && p.isSplittable(f) {
		p.avoidDuplicates(&proposal)
	}
	return proposal, f != nil
}

// takeFile returns, in this order of preference, an overdue file that the guaranteed share covers, a
// ranked file, and a file for a link that would otherwise be idle.
func (p *planner) takeFile() (*scheduler.File, float64) {
	if p.policy.isStation() && p.policy.guaranteedBytes > 0 {
		if f := p.takeOverdue(); f != nil {
			p.policy.guaranteedBytes -= f.Outline().SizeBytes()
			return f, unrankedRank
		}
		p.policy.guaranteedBytes = 0
	}
	if f, rank := p.takeRanked(); f != nil {
		p.policy.guaranteedBytes += guaranteedShare * f.Outline().SizeBytes()
		return f, rank
	}
	if p.prices.getDiskShare() > freeDiskShare {
		if p.overdueBytes > guaranteedDiskShare*p.prices.quotaBytes {
			return nil, 0
		}
	} else if p.prices.link == 0 || p.contact.IsPeerCloser() {
		if f := p.takeDemanded(&p.arrivals); f != nil {
			return f, unrankedRank
		}
	}
	return p.takeOverdue(), unrankedRank
}

// takeDemanded removes files up to the first that the peer can use, and returns that one or nil.
func (p *planner) takeDemanded(files *[]*scheduler.File) *scheduler.File {
	for len(*files) > 0 {
		f := (*files)[0]
		if *files = (*files)[1:]; p.contact.GetDemand(f).Count > 0 {
			return f
		}
	}
	return nil
}

func (p *planner) takeOverdue() *scheduler.File {
	for {
		if f := p.takeDemanded(&p.overdueFiles); f != nil {
			p.overdueBytes += f.Outline().SizeBytes()
			p.prices.storedBytes += f.Outline().SizeBytes()
			return f
		}
		if len(p.overdueCohorts) == 0 {
			return nil
		}
		p.overdueFiles, p.overdueCohorts = p.overdueCohorts[0].listFiles(), p.overdueCohorts[1:]
	}
}

func (p *planner) takeRanked() (*scheduler.File, float64) {
	if f := p.takeDemanded(&p.urgent); f != nil {
		return f, urgentRank
	}
	f := p.takeDemanded(&p.chosen)
	for f == nil && p.queue.Len() > 0 {
		if p.budgetBytes < 0 {
			p.makePlan()
		} else {
			f = p.chooseCohort()
		}
	}
	return f, p.chosenRank
}

// getContactBytes returns how much of the present inventory the contact is expected to carry.
func (p *planner) getContactBytes() float32 {
	return min(p.capacityBytes, float32(p.policy.scheduler.FileBytes()))
}

func (p *planner) makePlan() {
	node, peer, now := p.policy.scheduler, p.contact.Peer(), p.contact.Now()
	p.queue.Clear()
	p.displacedLoads.Clear()
	p.chosen, p.urgent, p.arrivals, p.displacedFiles, p.overdueFiles, p.overdueCohorts = nil, nil, nil, nil, nil, nil
	p.isLivePath, p.hedged = p.contact.IsLivePath(), nil
	p.split = slices.DeleteFunc(p.split, func(f *scheduler.File) bool { return f.Indexes.IsEmpty() })
	model := p.policy.refreshModel(now)

	kind := peer.Kind
	if peer.Role == fleet.RoleBase {
		kind = node.Config().Kind
	}
	totalBytes := float32(node.FileBytes())
	p.capacityBytes = model.GetContactBytes(kind)
	p.contactBytes = p.getContactBytes()
	p.snapshot.groupFiles(p.contact, max(p.contactBytes/cohortsPerContact, totalBytes/maxCohortCount))
	p.prices, p.peerFreeBytes = computePrices(p.contact, &p.snapshot, model), p.contact.PeerUsage().FreeBytes()
	if isOlderThan(p.plannedAt, now, planSeconds) {
		p.rankedBytes, p.overdueBytes = 0, 0
	}
	// A contact that outlasts its forecast is planned at geometric intervals.
	p.plannedAt, p.budgetBytes = now, max(p.contactBytes/plansPerContact, p.rankedBytes/2)

	costs := relayCosts
	if peer.Role == fleet.RoleBase {
		costs = baseCosts
	}
	p.valuation.orderLoads(&p.snapshot, costs, p.policy.refreshFutures(now, &p.snapshot))
	p.valuation.simulateFutures(&p.snapshot, p.getHolderFutures)
	p.ageOrder = p.computeAgeOrder()
	overdueHours := p.policy.getOverdueHours(now)
	for index, l := range p.valuation.loads {
		if l.files == nil {
			continue
		}
		if rank, isWorthSending := p.rankLoad(index); isWorthSending {
			p.queue.Push(index, rank)
			if rank < urgentRank {
				p.displacedLoads.Push(index, rank)
			}
		}
		if l.ageHours > overdueHours {
			p.overdueCohorts = append(p.overdueCohorts, l.cohort)
		}
	}
}

func (p *planner) rankLoad(index int) (rank float64, isWorthSending bool) {
	l, gain := &p.valuation.loads[index], p.valuation.computeGain(index)
	rank = float64(gain) + floorRank*float64(l.weight)/float64(1+len(l.members))
	if l.priority == manifest.PriorityUrgent {
		return urgentRank + rank, true
	}
	// Admission is free of deadlock only if a station completes the files that a relay has started.
	isStarted := p.policy.isStation() && slices.ContainsFunc(l.members, func(m member) bool { return m.holder == peerIndex })
	isWorthSending = isStarted || gain >= p.prices.getDiskPrice(l) && (rank > p.prices.link || p.needsProtection(l.cohort))
	return rank * p.ageOrder.getFactor(l), isWorthSending
}

func (p *planner) needsProtection(c *cohort) bool {
	node, f := p.policy.scheduler, c.files[c.largest]
	return p.policy.isStation() && f != nil && node.CanProtect(p.contact.Peer().ID) && !node.IsProtected(f.Header)
}

// chooseCohort is one step of a lazy greedy search. It ranks the head of the queue again, and if that
// is still about the best, chooses it and returns its first file.
func (p *planner) chooseCohort() *scheduler.File {
	const rankTolerance = 0.95
	index, _ := p.queue.Pop()
	p.addNewHolders(index)
	rank, isWorthSending := p.rankLoad(index)
	if !isWorthSending {
		return nil
	}
	if rank < rankTolerance*p.queue.PeekRank() {
		p.queue.Push(index, rank)
		return nil
	}
	c := p.valuation.loads[index].cohort
	p.chosen, p.chosenRank = c.listFiles(), rank
	f := p.takeDemanded(&p.chosen)
	if f == nil {
		return nil
	}
	p.valuation.commitLoad(index)
	p.budgetBytes -= c.demandBytes
	p.rankedBytes += c.demandBytes
	p.prices.storedBytes += c.demandBytes
	return f
}
