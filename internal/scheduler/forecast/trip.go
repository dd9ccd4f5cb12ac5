package forecast

import (
	"math"
	"slices"
	"sort"

	"courier/internal/custody"
	"courier/internal/fleet"
)

const (
	// The error of an arrival is relative to its lead time plus slackHours. Beyond maxTripError, the trip was not kept.
	slackHours   = 0.5
	maxTripError = 0.5
	// Before any trip has ended, priorKeptShare of them are expected to be kept, with errors of priorTripError.
	priorKeptShare, priorTripError = 0.8, 0.15
	// priorCount is the number of observations that a prior is worth. A vehicle's prior is the fleet's record.
	priorCount = 4
	// The trust in a trip rises from 0 to 1 between these shares of kept trips.
	minKeptShare, maxKeptShare = 0.25, 0.9
)

// trip is an announcement in the model's terms. An hour that was not announced is NaN.
type trip struct {
	// origin is the last fixed node before the trip, or -1.
	origin, next                                 int32
	announcedHours, departureHours, arrivalHours float32
	// trust is the share of the futures that follow the trip, and deviation that of its relative error.
	trust, deviation float32
	// brokenShare is the probability that the vehicle does not keep it.
	brokenShare float32
}

type tripOutcome uint8

const (
	tripPending tripOutcome = iota
	tripKept
	tripBroken
)

// tripRecord sums the outcomes of trips.
type tripRecord struct{ keptShare, squaredError Mean }

// shrink returns m, with priorCount more observations of prior.
func (m Mean) shrink(prior float32) float32 {
	m.Add(prior, priorCount)
	return m.Get(prior)
}

// computeTrust maps the share of a source's predictions that were right from floor and ceiling to 0 and 1.
func computeTrust(share, floor, ceiling float32) float32 {
	return min(max((share-floor)/(ceiling-floor), 0), 1)
}

func isAnnounced(hours float32) bool { return !math.IsNaN(float64(hours)) }

// fitTrips gives each vehicle its current trip, if it has one, and the trust that its earlier trips have earned.
func (m *Model) fitTrips() {
	var fleetRecord tripRecord
	var records []tripRecord
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if !n.isVehicle() || len(n.announcements) == 0 {
			continue
		}
		if records == nil {
			records = make([]tripRecord, len(m.Nodes))
		}
		for j, announcement := range n.announcements {
			t, isKnown := m.convertTrip(n, announcement)
			if !isKnown {
				continue
			}
			outcome, relativeError := m.judgeTrip(n, t)
			if outcome == tripPending && j == len(n.announcements)-1 {
				n.trip = &t
			}
			for _, record := range [...]*tripRecord{&records[i], &fleetRecord} {
				record.addOutcome(outcome, relativeError)
			}
		}
	}
	for i := range records {
		if t := m.Nodes[i].trip; t != nil {
			keptShare := records[i].keptShare.shrink(fleetRecord.keptShare.shrink(priorKeptShare))
			t.trust, t.brokenShare = computeTrust(keptShare, minKeptShare, maxKeptShare), 1-keptShare
			t.deviation = float32(math.Sqrt(float64(records[i].squaredError.shrink(fleetRecord.squaredError.shrink(priorTripError * priorTripError)))))
		}
	}
}

func (r *tripRecord) addOutcome(outcome tripOutcome, relativeError float32) {
	switch outcome {
	case tripKept:
		r.keptShare.Add(1, 1)
		r.squaredError.Add(relativeError*relativeError, 1)
	case tripBroken:
		r.keptShare.Add(0, 1)
	case tripPending:
	}
}

// convertTrip returns false if the next stop is not a known fixed node, or the vehicle's history does not reach back to the trip.
func (m *Model) convertTrip(n *Node, announcement custody.Trip) (trip, bool) {
	const simultaneousHours = 0.02
	convertOptional := func(t fleet.Time) float32 {
		if t == 0 {
			return float32(math.NaN())
		}
		return min(max(m.convertTime(t+n.clockLag), -maxHistoryHours), maxHistoryHours)
	}
	next, isKnown := m.indexes[announcement.Next]
	t := trip{
		origin: -1, next: next, announcedHours: m.convertTime(announcement.AnnouncedAt + n.clockLag),
		departureHours: convertOptional(announcement.Departure), arrivalHours: convertOptional(announcement.Arrival),
	}
	for i := n.countEventsBefore(t.announcedHours+simultaneousHours) - 1; i >= 0 && t.origin < 0; i-- {
		if m.Nodes[n.events[i].peer].IsFixed {
			t.origin = n.events[i].peer
		}
	}
	isCovered := len(n.events) < custody.MaxVisitCount/2 || t.announcedHours >= n.events[0].startHours
	return t, isKnown && announcement.Next != 0 && m.Nodes[next].IsFixed && isCovered && t.announcedHours < hoursPerDay && t.announcedHours > -maxHistoryHours
}

func (n *Node) countEventsBefore(hours float32) int {
	return sort.Search(len(n.events), func(i int) bool { return n.events[i].startHours >= hours })
}

// getEarliestArrival returns the time before which a visit of the next stop belongs to the previous stay there.
func (t *trip) getEarliestArrival() float32 {
	leftHours := t.announcedHours
	if isAnnounced(t.departureHours) {
		leftHours = max(leftHours, t.departureHours)
	}
	switch {
	case t.next != t.origin:
		return t.announcedHours
	case isAnnounced(t.arrivalHours):
		return (leftHours + t.arrivalHours) / 2
	}
	return leftHours + stayHours
}

// judgeTrip compares a trip with the visits of n.
func (m *Model) judgeTrip(n *Node, t trip) (outcome tripOutcome, relativeError float32) {
	measureError := func(hours float32) float32 {
		if !isAnnounced(t.arrivalHours) {
			return 0
		}
		return (hours - t.arrivalHours) / (max(t.arrivalHours-t.announcedHours, 0) + slackHours)
	}
	for _, e := range n.events[n.countEventsBefore(t.announcedHours):] {
		switch {
		case e.peer == t.next && e.startHours >= t.getEarliestArrival():
			if relativeError = measureError(e.startHours); abs(relativeError) > maxTripError {
				return tripBroken, 0
			}
			return tripKept, relativeError
		case m.Nodes[e.peer].IsFixed && e.peer != t.origin:
			return tripBroken, 0
		}
	}
	if measureError(max(n.reportHours, m.Nodes[t.next].reportHours)) > maxTripError {
		return tripBroken, 0
	}
	return tripPending, 0
}

// replayTrip adds the visits of a vehicle that keeps its trip. It stretches a replay that leads to the next stop, so that
// the encounters on the way and the later visits still come from a history. It adds nothing and returns false if
// the reports rule the trip out.
func (s *sampler) replayTrip(vehicle int32) bool {
	const maxAttemptCount = 4
	n, first := &s.Nodes[vehicle], len(s.visits)
	t := n.trip
	factor := float32(math.Exp(float64(t.deviation) * s.random.NormFloat64()))
	convertHours := func(hours float32) float32 {
		if !isAnnounced(hours) {
			return hours
		}
		return s.cycle.convertToActive(t.announcedHours + (hours-t.announcedHours)*factor)
	}
	departureHours, arrivalHours := convertHours(t.departureHours), convertHours(t.arrivalHours)
	arrivalHours = max(arrivalHours, n.reportHours, s.Nodes[t.next].reportHours)

	arrival := -1
	for attempt := 0; attempt < maxAttemptCount && arrival < 0; attempt++ {
		s.visits = s.visits[:first]
		s.replayVehicle(vehicle)
		arrival = s.findArrival(t, s.visits[first:])
	}
	if arrival < 0 && !isAnnounced(arrivalHours) {
		s.visits = s.visits[:first]
		return false
	}
	if arrival < 0 { // No history shows such a trip.
		kept := slices.DeleteFunc(s.visits[first:], func(v replayedVisit) bool { return v.label >= groupCount && v.hours < arrivalHours })
		arrival = sort.Search(len(kept), func(i int) bool { return kept[i].hours >= arrivalHours })
		visit := replayedVisit{contact: contact{arrivalHours, s.getStopBytes(n, t.next), [2]int32{vehicle, t.next}}, label: s.getLabel(t.next)}
		s.visits = slices.Insert(s.visits[:first+len(kept)], first+arrival, visit)
	} else {
		stretchVisits(s.visits[first:], arrival, t.origin, n.reportHours, departureHours, arrivalHours)
	}
	s.visits = s.visits[:first+len(slices.DeleteFunc(s.visits[first:], func(v replayedVisit) bool { return v.hours > s.horizonHours }))]
	return true
}

// findArrival returns the index of the visit with which a replay ends the trip, or -1 if it goes elsewhere first.
func (s *sampler) findArrival(t *trip, visits []replayedVisit) int {
	earliestHours := s.cycle.convertToActive(t.getEarliestArrival())
	for i := range visits {
		switch peer := visits[i].nodes[1]; {
		case peer == t.next && (peer != t.origin || visits[i].hours >= earliestHours):
			return i
		case visits[i].label >= groupCount && peer != t.origin:
			return -1
		}
	}
	return -1
}

// getStopBytes returns the mean capacity of the visits of n at peer, or of all its visits if it has had none there.
func (m *Model) getStopBytes(n *Node, peer int32) float32 {
	var bytes Mean
	for i := range n.events {
		if n.events[i].peer == peer {
			bytes.Add(n.events[i].bytes, 1)
		}
	}
	return bytes.Get(n.GetContactBytes())
}

// stretchVisits moves the last visit of origin to departureHours, visits[arrival] to arrivalHours, and the others in
// proportion. A time that was not announced keeps its distance from the previous one.
func stretchVisits(visits []replayedVisit, arrival int, origin int32, startHours, departureHours, arrivalHours float32) {
	replayedDeparture := startHours
	for _, v := range visits[:arrival] {
		if v.nodes[1] == origin {
			replayedDeparture = max(v.hours, startHours)
		}
	}
	replayedArrival := max(visits[arrival].hours, replayedDeparture)
	if !isAnnounced(arrivalHours) {
		if !isAnnounced(departureHours) {
			return
		}
		arrivalHours = max(departureHours, startHours) + replayedArrival - replayedDeparture
	}
	if !isAnnounced(departureHours) {
		departureHours = arrivalHours - (replayedArrival - replayedDeparture)
	}
	departureHours = min(max(departureHours, startHours), arrivalHours)
	interpolate := func(hours, fromLow, fromHigh, low, high float32) float32 {
		return low + (high-low)*min(max(hours-fromLow, 0)/max(fromHigh-fromLow, 1e-3), 1)
	}
	for i := range visits {
		switch v := &visits[i]; {
		case i >= arrival:
			v.hours = max(v.hours+arrivalHours-replayedArrival, arrivalHours)
		case v.hours > replayedDeparture:
			v.hours = interpolate(v.hours, replayedDeparture, replayedArrival, departureHours, arrivalHours)
		default:
			v.hours = interpolate(v.hours, startHours, replayedDeparture, startHours, departureHours)
		}
	}
}
