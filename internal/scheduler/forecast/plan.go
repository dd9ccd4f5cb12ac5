package forecast

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	// A plan is judged by up to judgedCallCount of each node's latest calls at fixed nodes.
	judgedCallCount = 16
	// A visit keeps a call if it is within a tolerance, which is toleranceFactor times the fleet's median distance
	// between the two, within these limits.
	minToleranceHours, maxToleranceHours, toleranceFactor = 0.1, 2, 4
	// A longer contact is a fixed link, which the forecast learns from the link itself.
	maxCallHours = 6
	// priorSkill is the share of a new plan's calls that are expected to be kept, beyond chance.
	priorSkill = 0.6
	// The trust in a plan rises from 0 to 1 between these shares. Each missed call since the last kept one multiplies it by missFactor.
	minSkill, maxSkill = 0.25, 0.6
	missFactor         = 0.4
)

// planIndex lists the contacts of each node of an imported plan. It outlasts a fit.
type planIndex struct {
	plan *custody.Plan
	// contactIndexes is parallel to plan.Nodes.
	contactIndexes [][]int32
	// author is an index into the nodes of the present fit.
	author int32
	// record and trust sum the itineraries of the present fit.
	record planRecord
	trust  Mean
}

// call is a planned contact of one node, in hours that are not active ones.
type call struct {
	startHours, endHours, bytes float32
	peer                        int32
}

// itinerary is what one plan says about one node, and how far that has been right.
type itinerary struct {
	node  int32
	calls []call
	// endHours is the time at which the plan ends.
	endHours float32
	planRecord
	// next is the index of the first call that the node's history does not yet cover.
	next int
	// missCount is the number of calls that the node has missed since it last kept one, and latenessHours
	// the delay of that one, which was planned for keptHours.
	missCount                int
	latenessHours, keptHours float32

	// The remaining fields combine the record with the fleet's.
	trust, keptShare, unplannedShare, encounterRatio, bytesRatio float32
	meanLatenessHours, deviationHours                            float32
}

// planRecord compares past calls with the visits that happened.
type planRecord struct {
	// kept has 1 for each call that was kept, and chance the same for calls at a wrong time.
	kept, chance Mean
	// unplanned has 1 for each visit of a fixed node that kept no call.
	unplanned Mean
	// encounters has the planned meetings of vehicles per actual one, and capacities the actual bytes per planned one.
	encounters, capacities    Mean
	lateness, squaredLateness Mean
}

func (r *planRecord) addRecord(other *planRecord) {
	for i, m := range r.listMeans() {
		m.sum, m.weight = m.sum+other.listMeans()[i].sum, m.weight+other.listMeans()[i].weight
	}
}

func (r *planRecord) listMeans() [7]*Mean {
	return [...]*Mean{&r.kept, &r.chance, &r.unplanned, &r.encounters, &r.capacities, &r.lateness, &r.squaredLateness}
}

// indexPlans keeps an index of each node's plan.
func (m *Model) indexPlans(ledger *custody.Ledger) {
	previous := m.plans
	m.plans = nil
	for author := range m.Nodes {
		plan := ledger.GetPlan(m.Nodes[author].ID)
		if plan == nil || len(plan.Contacts) == 0 || abs(m.convertTime(plan.Start)) > 2*custody.MaxPlanSeconds/secondsPerHour {
			continue
		}
		index := planIndex{plan: plan, author: int32(author)}
		if i := slices.IndexFunc(previous, func(other planIndex) bool { return other.plan == plan }); i >= 0 {
			index.contactIndexes = previous[i].contactIndexes
		} else {
			index.contactIndexes = make([][]int32, len(plan.Nodes))
			for i, c := range plan.Contacts {
				if c.DurationSeconds > maxCallHours*secondsPerHour {
					continue
				}
				for _, end := range c.Ends {
					index.contactIndexes[end] = append(index.contactIndexes[end], int32(i))
				}
			}
		}
		m.plans = append(m.plans, index)
	}
}

// fitPlans gives each node the itinerary that has earned the most trust, and of equal ones the newest.
func (m *Model) fitPlans(horizonHours float32) {
	slices.SortStableFunc(m.plans, func(a, b planIndex) int { return cmp.Compare(a.plan.ImportedAt, b.plan.ImportedAt) })
	m.calls = m.calls[:0]
	for i := range m.plans {
		itineraries := m.listItineraries(&m.plans[i], horizonHours)
		toleranceHours := m.chooseTolerance(itineraries)
		fleetRecord := &m.plans[i].record
		for j := range itineraries {
			m.judgeItinerary(&itineraries[j], toleranceHours)
			fleetRecord.addRecord(&itineraries[j].planRecord)
		}
		for j := range itineraries {
			it := &itineraries[j]
			it.combineRecords(fleetRecord)
			m.plans[i].trust.Add(it.trust, 1)
			if n := &m.Nodes[it.node]; it.trust > 0 && it.endHours > n.reportHours && (n.itinerary == nil || it.trust >= n.itinerary.trust) {
				n.itinerary = it
			}
		}
	}
}

// PlanVerdict is how far a node trusts a plan.
type PlanVerdict struct {
	Author fleet.NodeID
	Plan   *custody.Plan
	// KeptCount of the JudgedCount latest calls at fixed nodes have happened.
	JudgedCount, KeptCount int
	// Trust is the mean probability that a node follows the plan in a forecast.
	Trust float32
}

// JudgePlans returns a verdict on each plan that s knows, the newest last.
func JudgePlans(s *scheduler.Scheduler, now fleet.Time) (verdicts []PlanVerdict) {
	var m Model
	m.Fit(s, now, scheduler.Peer{ID: s.Config().Self, Role: s.Config().Role})
	m.fitPlans(Horizons[len(Horizons)-1])
	for _, index := range m.plans {
		kept := index.record.kept
		verdicts = append(verdicts, PlanVerdict{m.Nodes[index.author].ID, index.plan, int(kept.weight), int(kept.sum), index.trust.Get(0)})
	}
	return verdicts
}

// isCaller reports whether a planned contact belongs to the itinerary of node. One between fixed nodes, such as a
// satellite's pass, belongs to the end that is farther from the base.
func (m *Model) isCaller(node, peer int32) bool {
	n, other := &m.Nodes[node], &m.Nodes[peer]
	return !n.IsFixed || other.IsFixed && node != m.Base && other.Role != fleet.RoleStation && (n.Role == fleet.RoleStation || n.Uplink == nil && n.HopCount > other.HopCount)
}

// listItineraries converts the calls from the start of each node's history up to horizonHours. It omits unknown nodes.
func (m *Model) listItineraries(index *planIndex, horizonHours float32) (itineraries []itinerary) {
	plan, nodes := index.plan, make([]int32, len(index.plan.Nodes))
	for i, id := range plan.Nodes {
		if node, isKnown := m.indexes[id]; isKnown && id != 0 {
			nodes[i] = node
		} else {
			nodes[i] = -1
		}
	}
	convertSeconds := func(seconds int32) float32 {
		return m.convertTime(plan.Start + m.Nodes[index.author].clockLag + fleet.Time(seconds))
	}
	endHours := convertSeconds(plan.Contacts[len(plan.Contacts)-1].StartSeconds)
	for end, node := range nodes {
		if node < 0 {
			continue
		}
		n, contactIndexes, first := &m.Nodes[node], index.contactIndexes[end], len(m.calls)
		startHours := n.reportHours
		if len(n.events) > 0 {
			startHours = n.events[0].startHours
		}
		startHours -= maxToleranceHours
		for _, i := range contactIndexes[sort.Search(len(contactIndexes), func(j int) bool {
			return convertSeconds(plan.Contacts[contactIndexes[j]].StartSeconds) >= startHours
		}):] {
			c := &plan.Contacts[i]
			hours, peer := convertSeconds(c.StartSeconds), nodes[int(c.Ends[0])+int(c.Ends[1])-end]
			if hours > horizonHours {
				break
			}
			if peer >= 0 && peer != node && m.isCaller(node, peer) {
				m.calls = append(m.calls, call{hours, hours + float32(c.DurationSeconds)/secondsPerHour, float32(c.DurationSeconds) * float32(c.BytesPerSecond), peer})
			}
		}
		if len(m.calls) > first {
			itineraries = append(itineraries, itinerary{node: node, calls: slices.Clip(m.calls[first:]), endHours: endHours})
		}
	}
	return itineraries
}

// findNearestEvent returns the visit of peer whose start is nearest to hours and within toleranceHours of it, or nil.
func (n *Node) findNearestEvent(peer int32, hours, toleranceHours float32) (nearest *event) {
	for i := n.countEventsBefore(hours - toleranceHours); i < len(n.events) && n.events[i].startHours <= hours+toleranceHours; i++ {
		if e := &n.events[i]; e.peer == peer && (nearest == nil || abs(e.startHours-hours) < abs(nearest.startHours-hours)) {
			nearest = e
		}
	}
	return nearest
}

// listJudgedCalls returns the latest calls of it that the history of its node covers, at most judgedCallCount of them at fixed nodes.
func (m *Model) listJudgedCalls(it *itinerary, toleranceHours float32) []call {
	end := sort.Search(len(it.calls), func(i int) bool { return it.calls[i].startHours+toleranceHours > m.Nodes[it.node].reportHours })
	first := end
	for count := 0; first > 0 && count < judgedCallCount; first-- {
		if m.Nodes[it.calls[first-1].peer].IsFixed {
			count++
		}
	}
	return it.calls[first:end]
}

func (m *Model) chooseTolerance(itineraries []itinerary) float32 {
	var distances []float32
	for i := range itineraries {
		for _, c := range m.listJudgedCalls(&itineraries[i], maxToleranceHours) {
			if !m.Nodes[c.peer].IsFixed {
				continue
			}
			if e := m.Nodes[itineraries[i].node].findNearestEvent(c.peer, c.startHours, maxToleranceHours); e != nil {
				distances = append(distances, abs(e.startHours-c.startHours))
			}
		}
	}
	if len(distances) < priorCount {
		return maxToleranceHours / 2
	}
	slices.Sort(distances)
	return min(max(toleranceFactor*distances[len(distances)/2], minToleranceHours), maxToleranceHours)
}

// judgeItinerary fills the record of it, and finds the node's position in it.
func (m *Model) judgeItinerary(it *itinerary, toleranceHours float32) {
	n, judged := &m.Nodes[it.node], m.listJudgedCalls(it, toleranceHours)
	var keptCount, plannedEncounterCount float32
	for i, c := range judged {
		if !m.Nodes[c.peer].IsFixed {
			plannedEncounterCount++
			continue
		}
		e := n.findNearestEvent(c.peer, c.startHours, toleranceHours)
		it.kept.Add(convertToCount(e != nil), 1)
		wrongHours := c.startHours + float32(i%2*2-1)*2*toleranceHours
		it.chance.Add(convertToCount(n.findNearestEvent(c.peer, wrongHours, toleranceHours) != nil), 1)
		if e == nil {
			continue
		}
		keptCount++
		it.lateness.Add(e.startHours-c.startHours, 1)
		it.squaredLateness.Add((e.startHours-c.startHours)*(e.startHours-c.startHours), 1)
		if e.isCut && c.bytes > 0 {
			it.capacities.Add(min(e.bytes/c.bytes, 1e6), 1)
		}
	}
	if len(judged) > 0 {
		var stopCount, encounterCount float32
		for _, e := range n.events[n.countEventsBefore(judged[0].startHours):n.countEventsBefore(max(n.reportHours-toleranceHours, judged[0].startHours))] {
			stopCount += convertToCount(m.Nodes[e.peer].IsFixed)
			encounterCount += convertToCount(!m.Nodes[e.peer].IsFixed)
		}
		it.unplanned = Mean{max(stopCount-keptCount, 0), stopCount}
		it.encounters = Mean{plannedEncounterCount, encounterCount}
	}
	m.locateNode(it, toleranceHours)
}

func convertToCount(condition bool) float32 {
	if condition {
		return 1
	}
	return 0
}

// locateNode finds the last call that the node has kept, and the calls since then that it or their fixed nodes show to be missed.
func (m *Model) locateNode(it *itinerary, toleranceHours float32) {
	n := &m.Nodes[it.node]
	it.keptHours = -maxHistoryHours
	for i, c := range it.calls {
		if c.startHours > toleranceHours {
			break
		}
		peer := &m.Nodes[c.peer]
		if !peer.IsFixed {
			continue
		}
		// The calls of one stay, or of two short trips, can be closer than the tolerance.
		e := n.findNearestEvent(c.peer, c.startHours, toleranceHours)
		if e != nil && (c.startHours < e.startHours || abs(e.startHours-c.startHours) < abs(e.startHours-it.keptHours)) {
			it.next, it.missCount, it.latenessHours, it.keptHours = i+1, 0, e.startHours-c.startHours, c.startHours
		} else if c.startHours+toleranceHours < max(n.reportHours, peer.reportHours) {
			it.missCount++
			if c.startHours+toleranceHours < n.reportHours {
				it.next = i + 1
			}
		}
	}
}

// combineRecords derives what a sample needs from the record of it and that of the whole plan.
func (it *itinerary) combineRecords(fleetRecord *planRecord) {
	const priorLatenessHours = 0.25
	chance := it.chance.shrink(fleetRecord.chance.shrink(0))
	it.keptShare = it.kept.shrink(fleetRecord.kept.shrink(priorSkill))
	it.trust = computeTrust((it.keptShare-chance)/(1-chance), minSkill, maxSkill) * float32(math.Pow(missFactor, float64(it.missCount)))
	it.unplannedShare = it.unplanned.shrink(fleetRecord.unplanned.shrink(0))
	it.encounterRatio = it.encounters.shrink(fleetRecord.encounters.shrink(1))
	it.bytesRatio = fleetRecord.capacities.shrink(1)
	it.meanLatenessHours = fleetRecord.lateness.shrink(0)
	variance := fleetRecord.squaredLateness.shrink(priorLatenessHours*priorLatenessHours) - it.meanLatenessHours*it.meanLatenessHours
	it.deviationHours = float32(math.Sqrt(float64(max(variance, 0))))
}

// followItinerary adds the calls of a node that keeps to its plan. A replay supplies the contacts that the plan tends to omit,
// and those after its end.
func (s *sampler) followItinerary(node int32) {
	// A delay lasts for about memoryHours, and a cancellation affects the calls of that long.
	const memoryHours = 6
	n, first := &s.Nodes[node], len(s.visits)
	it := n.itinerary
	endHours := s.cycle.convertToActive(min(it.endHours, maxHistoryHours))
	if it.unplannedShare > 0 || it.encounterRatio < 1 || endHours < s.horizonHours {
		s.replayVehicle(node)
		kept := slices.DeleteFunc(s.visits[first:], func(v replayedVisit) bool {
			share := 1 - it.encounterRatio
			if v.label >= groupCount {
				share = it.unplannedShare
			}
			return v.hours < endHours && s.random.Float32() >= share
		})
		s.visits = s.visits[:first+len(kept)]
	}
	s.firstMergeable = len(s.visits)
	latenessHours, previousHours, isCancelled := it.latenessHours, it.keptHours, false
	for _, c := range it.calls[it.next:] {
		peer := &s.Nodes[c.peer]
		if peer.IsFixed {
			memory := approximateExp(-max(c.startHours-previousHours, 0) / memoryHours)
			noise := float32(math.Sqrt(float64(max(1-memory*memory, 0))) * s.random.NormFloat64())
			latenessHours = it.meanLatenessHours + memory*(latenessHours-it.meanLatenessHours) + it.deviationHours*noise
			if previousHours = c.startHours; s.random.Float32() > memory {
				isCancelled = s.random.Float32() > it.keptShare
			}
		}
		// A vehicle unloads as soon as it arrives, and loads until it leaves.
		hours := c.endHours
		if c.peer == s.Base || peer.Uplink != nil {
			hours = c.startHours
		}
		hours = s.cycle.convertToActive(hours + latenessHours)
		if knownHours := max(n.reportHours, peer.reportHours); peer.IsFixed && hours < knownHours {
			if hours+2*it.deviationHours < knownHours {
				continue
			}
			hours = knownHours
		}
		if !isCancelled && hours >= n.reportHours && hours <= s.horizonHours && (peer.IsFixed || s.random.Float32()*it.encounterRatio < 1) {
			s.addVisit(node, c.peer, hours, c.bytes*it.bytesRatio)
		}
	}
	s.firstMergeable = first
	slices.SortStableFunc(s.visits[first:], func(a, b replayedVisit) int { return cmp.Compare(a.hours, b.hours) })
}
