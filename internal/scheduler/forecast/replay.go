package forecast

import (
	"math"
	"sort"

	"courier/internal/fleet"
)

const (
	// medianStallHours is the median length of a stall that has not begun.
	medianStallHours = 6
	// lossOdds are the prior odds that a stall never ends.
	lossOdds = 0.4
	// earlyStallShare is the probability that an overdue vehicle stalled right after its last report,
	// rather than after the contacts that nobody has been able to report.
	earlyStallShare = 0.1
	// unknownRouteHours is the median time to the base on a route that no history shows.
	unknownRouteHours = 16
	// evenOddsLagHours is the age of the base's report at which a silent vehicle is as likely to have left
	// for the base as to have stalled.
	evenOddsLagHours = 55
)

// replayVehicle adds the visits of one vehicle. It first rejects a few replays that a report contradicts.
func (s *sampler) replayVehicle(vehicle int32) {
	const maxAttemptCount = 6
	first := len(s.visits)
	for attempt := 1; !s.tryReplay(vehicle, attempt < maxAttemptCount); attempt++ {
		s.visits = s.visits[:first]
	}
}

// tryReplay follows a random analog. Where the donor's history ends, it continues with a sample of the
// donor's own future, as the Kaplan-Meier estimator does with a censored observation. If isStrict is
// false it cannot fail.
func (s *sampler) tryReplay(vehicle int32, isStrict bool) bool {
	const maxAnalogCount = 16
	n, first := &s.Nodes[vehicle], len(s.visits)
	var shiftHours float32
	if returnTime := n.Mark.GetReturnTime(s.now); returnTime > s.now {
		shiftHours = s.convertTime(returnTime) - n.reportHours
	}
	for analogCount := 0; len(n.analogs) > 0; analogCount++ {
		a := s.drawAnalog(n)
		if (analogCount == maxAnalogCount || a.kind == analogStall && s.measureLateness(a) > 0) && s.drawDeparture() {
			s.addUnknownRoute(vehicle, n, shiftHours)
			return true
		}
		if analogCount == maxAnalogCount { // the histories only lead to each other's ends
			if a = n.analogs[len(n.analogs)-1]; isStrict || a.kind != analogUnknownRoute {
				return !isStrict
			}
		}
		if a.kind == analogUnknownRoute {
			s.addUnknownRoute(vehicle, n, shiftHours)
			s.repeatRoute(vehicle, first)
			return true
		}
		hasLeft := s.drawDeparture()
		donorShiftHours, result := s.followAnalog(vehicle, a, shiftHours, isStrict || hasLeft)
		if result == contradicted && hasLeft {
			s.addUnknownRoute(vehicle, n, shiftHours)
			return true
		}
		if result != reachedHistoryEnd {
			return result == reachedHorizon
		}
		n, shiftHours = a.donor, donorShiftHours
	}
	return true
}

// drawDeparture decides whether a silence that no history explains means that the vehicle has left for the
// base. While no report returns from there, the histories show only the vehicles that stayed, and every
// departure looks like a stall.
func (s *sampler) drawDeparture() bool {
	lag := min(-s.Nodes[s.Base].reportHours, 1.5*s.HistoryHours) / evenOddsLagHours
	odds := lag * lag * lag * lag
	return s.random.Float32()*(1+odds) < odds
}

func (s *sampler) drawAnalog(n *Node) analog {
	weight := s.random.Float32() * n.analogs[len(n.analogs)-1].cumulativeWeight
	return n.analogs[sort.Search(len(n.analogs)-1, func(i int) bool { return n.analogs[i].cumulativeWeight > weight })]
}

type replayResult uint8

const (
	reachedHorizon replayResult = iota
	reachedHistoryEnd
	contradicted
)

// followAnalog adds the rest of a donor's history. ownerShiftHours converts the times of the node whose
// analog a is to the vehicle's, and the result does the same for the donor's. Before a contact that a
// fixed node would have reported, the vehicle stalls, or a strict replay ends.
func (s *sampler) followAnalog(vehicle int32, a analog, ownerShiftHours float32, isStrict bool) (shiftHours float32, result replayResult) {
	shiftHours = ownerShiftHours + a.shiftHours
	if a.kind == analogStall {
		if lateHours := s.measureLateness(a); lateHours == 0 || s.random.Float32() < earlyStallShare {
			shiftHours += s.drawStallHours(lateHours)
		}
	}
	rateRatio := min(s.Nodes[vehicle].linkRate/a.donor.linkRate, 2)
	for i := a.position + 1; i < len(a.donor.events); i++ {
		e := &a.donor.events[i]
		peer := &s.Nodes[e.peer]
		if reportHours := peer.reportHours + max(ownerShiftHours, 0); peer.IsFixed && e.endHours+shiftHours < reportHours {
			if isStrict && a.kind != analogStall {
				return shiftHours, contradicted
			}
			shiftHours += s.drawStallHours(reportHours - e.startHours - shiftHours)
		}
		// A vehicle unloads as soon as it arrives, and loads until it leaves.
		hours := e.endHours + shiftHours
		if e.peer == s.Base || peer.Uplink != nil {
			hours = e.startHours + shiftHours
		}
		if hours > s.horizonHours {
			return shiftHours, reachedHorizon
		}
		s.addVisit(vehicle, e.peer, hours, e.bytes*rateRatio)
	}
	return shiftHours, reachedHistoryEnd
}

// drawStallHours returns the length of a stall that has lasted for elapsedHours. The distribution has a
// heavy tail: the longer a vehicle is overdue, the later it is expected.
func (s *sampler) drawStallHours(elapsedHours float32) float32 {
	const lossQuantile = 0.9999 // ends beyond any horizon
	// Of the stalls that end, only this share lasts for elapsedHours, which raises the odds of a loss.
	lastingShare := medianStallHours / (elapsedHours + medianStallHours)
	quantile := min(s.random.Float32()*(1+lossOdds/lastingShare), lossQuantile)
	return elapsedHours + (elapsedHours+medianStallHours)*quantile/(1-quantile)
}

// addUnknownRoute lets a vehicle reach the base some time after the last visit of donor. It can unload as much
// as in the donor's best stay, or in its calls at stations during the last two days of its history.
func (s *sampler) addUnknownRoute(vehicle int32, donor *Node, shiftHours float32) {
	var bytes, stayBytes, loadedBytes float32
	lastHours := donor.events[len(donor.events)-1].endHours
	for i := range donor.events {
		e := &donor.events[i]
		if i > 0 && e.peer != donor.events[i-1].peer {
			stayBytes = 0
		}
		stayBytes += e.bytes
		if e.endHours > lastHours-2*hoursPerDay && s.Nodes[e.peer].Role == fleet.RoleStation {
			loadedBytes += e.bytes
		}
		bytes = max(bytes, stayBytes, loadedBytes)
	}
	hours := lastHours + shiftHours + unknownRouteHours*float32(math.Exp(s.random.NormFloat64()/2))
	if lateHours := s.Nodes[s.Base].reportHours - hours; lateHours > 0 {
		hours += s.drawStallHours(lateHours)
	}
	if hours < s.horizonHours {
		s.addVisit(vehicle, s.Base, hours, bytes)
	}
}

// repeatRoute repeats the history of a vehicle on an unknown route, and its visits from s.visits[first].
// The repetitions stand for the vehicles on that route that have not been seen yet.
func (s *sampler) repeatRoute(vehicle int32, first int) {
	periodHours, end := max(s.HistoryHours, hoursPerDay/2), len(s.visits)
	repeatVisit := func(peer int32, hours, bytes float32) {
		if hours > 0 && hours < s.horizonHours {
			s.appendVisit(vehicle, peer, hours, bytes)
		}
	}
	for shiftHours := periodHours; shiftHours < s.horizonHours+s.HistoryHours; shiftHours += periodHours {
		for _, e := range s.Nodes[vehicle].events {
			repeatVisit(e.peer, e.endHours+shiftHours, e.bytes)
		}
		for _, v := range s.visits[first:end] {
			repeatVisit(v.nodes[1], v.hours+shiftHours, v.bytes)
		}
	}
}
