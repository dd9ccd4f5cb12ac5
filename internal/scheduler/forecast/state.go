package forecast

import (
	"courier/internal/custody"
	"courier/internal/fleet"
)

// event is a contact that the model predicts.
type event uint8

const (
	eventStation event = iota
	eventBase
	// eventHandoff is a contact of a relay that has not met the base with one that is closer to it.
	eventHandoff
	eventCount
	eventNone = eventCount
)

// route classifies a relay by its history up to some visit. Later visits are not used, so the start
// of every history also teaches what to expect of a relay that is new.
type route uint8

const (
	routeUnknown route = iota
	routeDirect
	routeIndirect
	routeIsolated
	routeCount
)

const (
	// A relay that has had this many events without meeting the base is no longer of unknown route.
	decisiveStationCount = 3
	decisiveHandoffCount = 10

	maxStopCount = 2
	// stopSeconds is the time within which contacts with relays count as one stop.
	stopSeconds = 2400
)

// state is the context on which the time to a relay's next event depends.
type state struct {
	route         route
	hasMetStation bool
	lastEvent     event
	// isRepeat alternates while the same event repeats, as in an arrival and a departure.
	isRepeat bool
	// stopCount is the number of stops with other relays since lastEvent.
	stopCount uint8
	// isAtFeeder is true if the last stop included a relay that does not meet the base. Relays report
	// no position, and this tells the sites of a route apart.
	isAtFeeder bool
}

// phase groups the states that follow one daily pattern.
type phase uint8

const (
	// phaseStay lasts from the arrival at a station or the base to the departure.
	phaseStay phase = iota
	phaseTrip
	phaseCount
)

func (s state) getPhase() phase {
	if (s.lastEvent == eventStation || s.lastEvent == eventBase) && !s.isRepeat && s.stopCount == 0 {
		return phaseStay
	}
	return phaseTrip
}

// tracker follows the state of one relay through real or sampled contacts.
type tracker struct {
	state
	// since is when the state was entered.
	since        fleet.Time
	stationCount int
	handoffCount int
}

func (t *tracker) applyEvent(e event) {
	t.isRepeat = e != eventHandoff && e == t.lastEvent && t.stopCount == 0 && !t.isRepeat
	t.lastEvent, t.stopCount, t.isAtFeeder = e, 0, false
	switch e {
	case eventStation:
		t.hasMetStation = true
		t.stationCount++
	case eventHandoff:
		t.handoffCount++
	default:
		t.route, t.stationCount, t.handoffCount = routeDirect, 0, 0
	}
	if t.route == routeDirect && t.stationCount >= decisiveStationCount { // its route may have changed
		t.route, t.stationCount = routeUnknown, 1
	}
	if t.route != routeDirect && (t.stationCount >= decisiveStationCount || t.handoffCount >= decisiveHandoffCount) {
		if t.route = routeIsolated; t.handoffCount > 0 {
			t.route = routeIndirect
		}
	}
}

// applyVisit returns the event that visit is, if any. The hop counts are those of the relay and its peer.
func (t *tracker) applyVisit(visit custody.Visit, hopCount, peerHopCount int) event {
	e := eventNone
	switch {
	case visit.PeerRole == fleet.RoleStation:
		e = eventStation
	case visit.PeerRole == fleet.RoleBase:
		e = eventBase
	case t.route != routeDirect && peerHopCount > 0 && peerHopCount < max(hopCount, 2):
		e = eventHandoff
	}
	switch {
	case e != eventNone:
		t.applyEvent(e)
		t.since = visit.Start
	case t.stopCount == 0 || visit.Start > t.since+stopSeconds:
		t.stopCount, t.isAtFeeder = min(t.stopCount+1, maxStopCount), peerHopCount != 1
		t.since = visit.Start
	default:
		t.isAtFeeder = t.isAtFeeder || peerHopCount != 1
	}
	return e
}
