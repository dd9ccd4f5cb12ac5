// Package forecast predicts when, and with how much capacity, each relay will reach the base. It
// learns only from the contact histories that gossip has brought.
//
// A relay is a semi-Markov process. In each state three events compete: meeting a station, meeting
// the base, and handing off to a relay that is closer to the base. Each has a hazard function that is
// fitted with censoring, and shrunk from the relay towards its kind, the fleet and a heavy-tailed
// prior. Durations are in the operational time of the relay's kind, which follows its daily pattern.
// A sample is conditioned on silence only as far as news of that event could have arrived, so an
// overdue relay fades without ever being declared dead.
package forecast

import (
	"math"
	"math/rand/v2"
	"sort"

	"courier/internal/custody"
	"courier/internal/fleet"
)

const (
	secondsPerHour = 3600
	// minDelayHours keeps the time scale above the resolution of the hazards.
	minDelayHours = 2
)

var (
	likelyPrior   = newLogLogistic(priorMedianHours, 1)
	possiblePrior = newLogLogistic(priorMedianHours, 0.4)
	unlikelyPrior = newLogLogistic(priorMedianHours, 0.02)
	neverPrior    = &hazard{}

	eventPriors = [routeCount][eventCount]*hazard{
		routeUnknown:  {eventStation: possiblePrior, eventBase: likelyPrior, eventHandoff: unlikelyPrior},
		routeDirect:   {eventStation: possiblePrior, eventBase: likelyPrior, eventHandoff: neverPrior},
		routeIndirect: {eventStation: possiblePrior, eventBase: unlikelyPrior, eventHandoff: likelyPrior},
		routeIsolated: {eventStation: likelyPrior, eventBase: unlikelyPrior, eventHandoff: unlikelyPrior},
	}
)

// Knowledge is what a node knows about the fleet. A scheduler implements it.
type Knowledge interface {
	Ledger() *custody.Ledger
	Random() *rand.Rand
	BaseID() fleet.NodeID
	GetHopCount(relay fleet.NodeID) int
	// GetNewsTime returns the time up to which the contacts of node are known.
	GetNewsTime(node fleet.NodeID, now fleet.Time) fleet.Time
}

// Model is the result of [Fit]. It is not safe for concurrent use.
type Model struct {
	knowledge Knowledge
	relays    map[fleet.NodeID]*relayModel
	kinds     map[string]*kindModel
	// fleet pools all kinds.
	fleet *kindModel
	// handoffs has the carrier of every observed hand-off.
	handoffs             []*carrier
	delayHours           float64
	historyHours         float64
	visitCount, cutCount int
}

// kindModel describes the relays of one kind.
type kindModel struct {
	parent *kindModel
	states map[state]*stateModel
	// carriers are by hop count.
	carriers map[int]*carrier
	// capacities are by the event of the visit; for a hand-off, this kind is the receiver.
	capacities [eventCount]capacity
	daily      [phaseCount]dailyObservations
	clocks     [phaseCount]*dailyClock // fitted on first use
}

type stateModel struct {
	parent       *stateModel
	route        route
	observations [eventCount]observations
	hazards      [eventCount]*hazard // fitted on first use
}

// carrier describes the time from a hand-off to the base, for receivers of one kind and hop count.
type carrier struct {
	kind         *kindModel
	observations observations
	delay        *hazard // fitted on first use
}

// relayModel is one relay's history, and how it differs from its kind.
type relayModel struct {
	kind      *kindModel
	hopCount  int
	intervals []interval
	// deliveries are the visits that were base or hand-off events.
	deliveries []custody.Visit
	// departures are the times of the last visit of each stay at a station.
	departures []fleet.Time
	handoffs   []*carrier
	rates      *relativeRates // fitted on first use
}

// interval is the time from entering a state to the next event.
type interval struct {
	state state
	start fleet.Time
	event event
	// ends has the time up to which each event could have been observed.
	ends      [eventCount]fleet.Time
	durations [eventCount]position
}

// Fit learns a model from the profiles in the ledger.
func Fit(knowledge Knowledge, now fleet.Time) *Model {
	m := &Model{
		knowledge: knowledge,
		relays:    map[fleet.NodeID]*relayModel{},
		kinds:     map[string]*kindModel{},
		fleet:     newKindModel(nil),
	}
	var relays []*relayModel
	for id, profile := range knowledge.Ledger().Profiles() {
		if profile.Role == fleet.RoleRelay {
			m.relays[id] = m.observeRelay(id, profile, now)
			relays = append(relays, m.relays[id])
		}
	}
	var trips observations
	baseNews := knowledge.GetNewsTime(knowledge.BaseID(), now)
	for _, relay := range relays {
		if len(relay.intervals) > 0 {
			m.historyHours = max(m.historyHours, subtractHours(now, relay.intervals[0].start))
		}
		relay.observeDurations()
		m.observeHandoffs(relay, baseNews)
		for _, departure := range relay.departures {
			m.observeDelay(&trips, relay, departure, baseNews)
		}
	}
	m.delayHours = min(max(trips.fitHazard(likelyPrior).findHours(math.Ln2), minDelayHours), binStartHours[binCount])
	return m
}

// DelayHours returns the median time from leaving a station to reaching the base, which is the
// fleet's time scale.
func (m *Model) DelayHours() float64 { return m.delayHours }

// HistoryHours returns the age of the oldest known visit.
func (m *Model) HistoryHours() float64 { return m.historyHours }

// MeetsStationAndBase reports whether a relay has visits of both in its history.
func (m *Model) MeetsStationAndBase(id fleet.NodeID) bool {
	relay := m.relays[id]
	return relay != nil && relay.hopCount == 1 && len(relay.departures) > 0
}

// CutShare returns the share of the known visits that ended during a transfer.
func (m *Model) CutShare() float64 { return float64(m.cutCount) / float64(max(m.visitCount, 1)) }

func newKindModel(parent *kindModel) *kindModel {
	return &kindModel{parent: parent, states: map[state]*stateModel{}, carriers: map[int]*carrier{}}
}

func (m *Model) ensureKind(name string) *kindModel {
	if m.kinds[name] == nil {
		m.kinds[name] = newKindModel(m.fleet)
	}
	return m.kinds[name]
}

func (k *kindModel) ensureState(s state) *stateModel {
	model := k.states[s]
	if model == nil {
		model = &stateModel{route: s.route}
		if k.parent != nil {
			model.parent = k.parent.ensureState(s)
		}
		k.states[s] = model
	}
	return model
}

func (k *kindModel) getClock(p phase) *dailyClock {
	if k.clocks[p] == nil {
		prior := uniformClock
		if k.parent != nil {
			prior = k.parent.getClock(p)
		}
		k.clocks[p] = k.daily[p].fitClock(prior)
	}
	return k.clocks[p]
}

func (s *stateModel) getHazard(e event) *hazard {
	if s.hazards[e] == nil {
		prior := eventPriors[s.route][e]
		if s.parent != nil {
			prior = s.parent.getHazard(e)
		}
		s.hazards[e] = s.observations[e].fitHazard(prior)
	}
	return s.hazards[e]
}

// getNewsTimes returns, for each event, the time up to which it is known whether a relay had it.
func (m *Model) getNewsTimes(id fleet.NodeID, profile *custody.Profile, now fleet.Time) [eventCount]fleet.Time {
	own := m.knowledge.GetNewsTime(id, now)
	stations := now
	for _, station := range profile.Stations {
		stations = min(stations, m.knowledge.GetNewsTime(station, now))
	}
	base := m.knowledge.GetNewsTime(m.knowledge.BaseID(), now)
	return [eventCount]fleet.Time{eventStation: max(own, stations), eventBase: max(own, base), eventHandoff: own}
}

func (m *Model) observeRelay(id fleet.NodeID, profile *custody.Profile, now fleet.Time) *relayModel {
	relay := &relayModel{kind: m.ensureKind(profile.VehicleKind), hopCount: m.knowledge.GetHopCount(id)}
	relay.intervals = make([]interval, 0, len(profile.Visits))
	baseNews := m.knowledge.GetNewsTime(m.knowledge.BaseID(), now)
	t, firstOpen := tracker{state: state{lastEvent: eventNone}}, 0
	for _, visit := range profile.Visits {
		if m.visitCount++; visit.IsCut {
			m.cutCount++
		}
		previous := t
		e := t.applyVisit(visit, relay.hopCount, m.knowledge.GetHopCount(visit.Peer))
		if e != eventNone {
			// After the base's news, only relays that did not go there have reported, so that time
			// is no evidence against meeting the base.
			ends := [eventCount]fleet.Time{eventStation: visit.Start, eventBase: min(visit.Start, baseNews), eventHandoff: visit.Start}
			ends[e] = visit.Start
			relay.closeIntervals(firstOpen, e, ends)
			firstOpen = len(relay.intervals)
			relay.observeEvent(e, visit, t.isRepeat)
		}
		if e == eventNone && t.since == previous.since && len(relay.intervals) > firstOpen {
			relay.intervals[len(relay.intervals)-1].state = t.state
		} else {
			relay.openInterval(t.state, t.since)
		}
	}
	relay.closeIntervals(firstOpen, eventNone, m.getNewsTimes(id, profile, now))
	return relay
}

func (r *relayModel) observeEvent(e event, visit custody.Visit, isRepeat bool) {
	if e != eventHandoff {
		r.kind.addCapacity(e, visit)
	}
	switch {
	case e != eventStation:
		r.deliveries = append(r.deliveries, visit)
	case r.hopCount == 0:
	case isRepeat:
		r.departures[len(r.departures)-1] = visit.Start
	default:
		r.departures = append(r.departures, visit.Start)
	}
}

func (r *relayModel) openInterval(s state, start fleet.Time) {
	if len(r.intervals) > 0 {
		previous := &r.intervals[len(r.intervals)-1]
		for k := r.kind; k != nil; k = k.parent {
			k.daily[previous.state.getPhase()].addInterval(previous.start, start)
		}
	}
	r.intervals = append(r.intervals, interval{state: s, start: start})
}

// closeIntervals ends the intervals from index first with event e.
func (r *relayModel) closeIntervals(first int, e event, ends [eventCount]fleet.Time) {
	for i := first; i < len(r.intervals); i++ {
		r.intervals[i].event, r.intervals[i].ends = e, ends
	}
}

// observeDurations adds the intervals to the hazards. It fits the clocks, so every relay must have
// been observed.
func (r *relayModel) observeDurations() {
	for i := range r.intervals {
		interval := &r.intervals[i]
		model, clock := r.kind.ensureState(interval.state), r.kind.getClock(interval.state.getPhase())
		start := clock.convertToOperational(subtractHours(interval.start, 0))
		for e := range eventCount {
			if e > 0 && interval.ends[e] == interval.ends[0] {
				interval.durations[e] = interval.durations[0]
			} else {
				interval.durations[e] = convertHours(clock.convertToOperational(subtractHours(interval.ends[e], 0)) - start)
			}
			model.observations[e].addDuration(interval.durations[e], e == interval.event)
			model.parent.observations[e].addDuration(interval.durations[e], e == interval.event)
		}
	}
}

func (m *Model) observeHandoffs(relay *relayModel, baseNews fleet.Time) {
	for _, visit := range relay.deliveries {
		receiver := m.relays[visit.Peer]
		if receiver == nil {
			continue
		}
		c := receiver.kind.carriers[receiver.hopCount]
		if c == nil {
			c = &carrier{kind: receiver.kind}
			receiver.kind.carriers[receiver.hopCount] = c
		}
		receiver.kind.addCapacity(eventHandoff, visit)
		m.observeDelay(&c.observations, receiver, visit.Start, baseNews)
		relay.handoffs, m.handoffs = append(relay.handoffs, c), append(m.handoffs, c)
	}
}

// observeDelay adds the time that data on relay at start took to reach the base.
func (m *Model) observeDelay(delays *observations, relay *relayModel, start, baseNews fleet.Time) {
	arrival := m.findArrival(relay, start)
	delays.addDuration(convertHours(subtractHours(min(arrival, baseNews), start)), arrival <= baseNews)
}

// findArrival follows each relay's next base visit or hand-off from start. It returns the largest
// time if that path has not reached the base.
func (m *Model) findArrival(relay *relayModel, start fleet.Time) fleet.Time {
	next := sort.Search(len(relay.deliveries), func(i int) bool { return relay.deliveries[i].End() >= start })
	for _, visit := range relay.deliveries[next:] {
		if visit.PeerRole == fleet.RoleBase {
			return max(visit.Start, start)
		}
		if receiver := m.relays[visit.Peer]; receiver != nil && receiver.hopCount < relay.hopCount {
			return m.findArrival(receiver, max(visit.Start, start))
		}
	}
	return math.MaxInt64
}

func subtractHours(end, start fleet.Time) float64 {
	return (float64(end) - float64(start)) / secondsPerHour
}
