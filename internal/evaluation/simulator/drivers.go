package simulator

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// driverState is the part of a node that only a vehicle uses.
type driverState struct {
	complies bool
	lateness scenario.Lateness
	// stayEndSeconds is the end of the latest stay. A vehicle stays for one contact at a time.
	stayEndSeconds float64
	// linkedSinceSeconds is when the vehicle last went from no contact to one.
	linkedSinceSeconds float64
}

// scheduleOperations gives the plan to the base, as an import at time 0 does, and lets the drivers announce their trips.
func (sim *simulation) scheduleOperations() error {
	if s := sim.scenario; len(s.Plan) > 0 && !sim.options.IgnoresPlan {
		plan, err := scheduler.BuildPlan(s.Plan, startTime)
		if err != nil {
			return err
		}
		sim.nodes[s.BaseIndex()].scheduler.ImportPlan(startTime, plan)
	}
	if sim.options.AnnouncesTrips {
		trips := sim.scenario.Trips
		sim.scheduleInOrder(len(trips), func(index int) ([2]int, float64) {
			return [2]int{trips[index].Node, trips[index].Node}, trips[index].TimeSeconds
		},
			func(index int) { sim.announceTrip(&trips[index]) })
	}
	return nil
}

func (sim *simulation) announceTrip(trip *scenario.Trip) {
	n := sim.nodes[trip.Node]
	if !n.complies || n.stopCount > 0 {
		return
	}
	now := n.getTime()
	convertSeconds := func(seconds float64) fleet.Time {
		return now + fleet.Time(seconds-n.getSeconds()+n.lateness.GetSeconds(n.getSeconds()))
	}
	n.scheduler.AnnounceTrip(now, custody.Trip{
		Next: sim.nodes[trip.Next].id, Departure: convertSeconds(trip.DepartureSeconds), Arrival: convertSeconds(trip.ArrivalSeconds),
	})
	n.wakeLinks(nil)
}

// beginContact opens the link of a contact of the scenario, once the stays of its ends permit that.
func (sim *simulation) beginContact(scheduled *scenario.Contact) {
	a, b := sim.nodes[scheduled.NodeA], sim.nodes[scheduled.NodeB]
	contact := sim.options.DelayContact(sim.scenario, *scheduled, a.lateness.GetSeconds(scheduled.StartSeconds), b.lateness.GetSeconds(scheduled.StartSeconds))
	contact.StartSeconds = max(contact.StartSeconds, a.getSeconds())
	previous := slices.IndexFunc(a.links, func(l *link) bool { return l.Pair() == contact.Pair() })
	if previous >= 0 && a.links[previous].meter != nil { // A daemon prefers the contact without a limit.
		a.links[previous].cut()
		previous = -1
	}
	if previous >= 0 {
		contact.StartSeconds = max(contact.StartSeconds, a.links[previous].EndSeconds)
	}
	switch {
	case contact.StartSeconds >= contact.EndSeconds:
	case contact.StartSeconds > a.getSeconds() || previous >= 0: // A stay that goes on can delay it further.
		a.scheduleEventWith(b, contact.StartSeconds, func() { sim.beginContact(scheduled) })
	case a.getSeconds() == scheduled.StartSeconds || a.stopCount+b.stopCount == 0:
		sim.openLink(&contact, nil)
	}
}

// findVehicle returns the end of the link whose driver may prolong it, or nil.
func (l *link) findVehicle() *endpoint {
	for _, e := range l.listEnds() {
		if e.complies && e.contact.Peer().IsFixed() && l.sim.options.MayStay(e.Node, e.peer.Node) {
			return e
		}
	}
	return nil
}

// endWindow cuts the link, unless its vehicle stays.
func (l *link) endWindow() {
	if !slices.Contains(l.ends[0].links, l) {
		return
	}
	vehicle, nowSeconds, seconds := l.findVehicle(), l.getSeconds(), 0.0
	if vehicle != nil && l.stayedSeconds == 0 {
		vehicle.counters.stopSeconds += nowSeconds - l.StartSeconds
	}
	if vehicle != nil && vehicle.stayEndSeconds <= nowSeconds {
		seconds = vehicle.lateness.AddStay(nowSeconds, l.chooseStay(vehicle))
	}
	if seconds == 0 {
		l.cut()
		return
	}
	vehicle.counters.StaySeconds += seconds
	l.stayedSeconds, l.EndSeconds, vehicle.stayEndSeconds = l.stayedSeconds+seconds, l.EndSeconds+seconds, nowSeconds+seconds
	l.scheduleEvent(l.EndSeconds, l.endWindow)
	l.runStep()
}

// chooseStay returns the seconds for which the driver of vehicle stays before deciding again.
func (l *link) chooseStay(vehicle *endpoint) float64 {
	options, now := &l.sim.options, vehicle.getTime()
	if options.BlindStayShare > 0 && l.stayedSeconds == 0 {
		return options.BlindStayShare * (l.EndSeconds - l.StartSeconds)
	}
	if l.stayedSeconds == 0 && !options.OmitsReadySignal {
		vehicle.scheduler.SignalReady(now)
	}
	return float64(min(vehicle.scheduler.AdviseStay(now), scenario.StayStepSeconds))
}

// announceRanks tells each end the rank of the other's next offer, and updates the advice as a daemon's monitor does.
func (l *link) announceRanks() {
	for _, e := range l.listEnds() {
		rank := int32(scheduler.NoRank)
		if e.hasNextOffer {
			rank = scheduler.QuantizeRank(e.nextOffer.Rank)
		}
		e.peer.contact.NotePeerRank(rank)
	}
	for _, e := range l.listEnds() {
		e.scheduler.AdviseStay(e.getTime())
	}
}
