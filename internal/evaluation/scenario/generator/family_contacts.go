package generator

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

const maxWindowSeconds = 20 * scenario.Minute

// window is a period in which a vehicle's radio is on at a site.
type window struct {
	interval
	vehicle *randomVehicle
	site    string
}

// leg is the travel of a vehicle between two sites of the trunk.
type leg struct {
	interval
	vehicle                      *randomVehicle
	fromKilometres, toKilometres float64
}

// listContacts returns the contacts of f in no particular order. fixedNodes has the node of each site with one.
func (f *randomFleet) listContacts(fixedNodes map[string]int) []scenario.Contact {
	var windows []window
	var legs []leg
	for _, v := range f.vehicles {
		vehicleWindows, vehicleLegs := f.drawTrips(f.random.deriveStream("vehicle", v.node), v, fixedNodes)
		isImpossible := func(i interval) bool { return i.start < 0 || i.end > familyEndSeconds || i.overlaps(v.outage) }
		windows = append(windows, slices.DeleteFunc(vehicleWindows, func(w window) bool { return isImpossible(w.interval) })...)
		legs = append(legs, slices.DeleteFunc(vehicleLegs, func(l leg) bool { return isImpossible(l.interval) })...)
	}
	contacts := f.random.pairWindows(windows, fixedNodes)
	if f.hasRadioGaps {
		contacts = f.random.insertRadioGaps(contacts)
	}
	if f.hasTrailEncounters {
		contacts = append(contacts, f.random.drawEncounters(legs)...)
	}
	return contacts
}

// drawTrips moves v along its route until the end of the run.
func (f *randomFleet) drawTrips(r *random, v *randomVehicle, fixedNodes map[string]int) (windows []window, legs []leg) {
	seconds, previous := v.startSeconds-v.route[0].legDelaySeconds, site{}
	for route := v.route; seconds < familyEndSeconds; {
		if seconds >= f.routeChangeSeconds {
			route = v.laterRoute
		}
		for index, next := range route {
			departure := f.drawDeparture(r, v, seconds, index == 1)
			if len(windows) > 0 {
				_, hasFixedNode := fixedNodes[previous.name]
				windows = r.completeStay(windows, departure, f.staysConnected && hasFixedNode)
			}
			seconds = departure + next.legDelaySeconds + next.legKilometres/v.kind.kilometresPerHour*scenario.Hour*r.drawLogNormal(0.15)
			isCircuitReturn := index == 0 && previous.name == baseSite
			if r.drawEvent(0.005) { // a breakdown
				seconds += r.drawUniform(6, 48) * scenario.Hour
			} else if previous.isOnTrunk && next.isOnTrunk && !isCircuitReturn {
				legs = append(legs, leg{interval{departure, seconds}, v, previous.kilometres, next.kilometres})
			}
			for range next.windowCount {
				end := seconds + r.drawUniform(v.minWindowSeconds, maxWindowSeconds)
				windows = append(windows, window{interval{seconds, end}, v, next.name})
				seconds = end + r.drawUniform(5, 30)*scenario.Minute
			}
			seconds += next.medianDwellSeconds * r.drawLogNormal(f.dwellSigma)
			previous = next.site
		}
	}
	return windows, legs
}

// drawDeparture returns when v leaves a stop. Only a departure from its home follows its timetable.
func (f *randomFleet) drawDeparture(r *random, v *randomVehicle, readySeconds float64, isHome bool) float64 {
	if isHome && len(v.departureHours) > 0 {
		readySeconds = r.drawScheduledDeparture(readySeconds, v.departureHours)
		if r.drawEvent(0.05) { // a cancelled trip
			readySeconds += scenario.Day
		}
	}
	return r.delayDeparture(readySeconds, f.storms[v.kind.name], f.operatingHours)
}

// completeStay extends the last of windows for a vehicle that stays connected while parked, and adds a
// window before a departure that is much later.
func (r *random) completeStay(windows []window, departure float64, staysConnected bool) []window {
	last := &windows[len(windows)-1]
	if staysConnected {
		last.end = min(departure, last.end+2*scenario.Hour)
	}
	if departure-last.end <= 2*scenario.Hour {
		return windows
	}
	start := departure - r.drawUniform(last.vehicle.minWindowSeconds, maxWindowSeconds)
	return append(windows, window{interval{start, departure}, last.vehicle, last.site})
}

func newContact(period interval, nodeA, nodeB int, mbitPerSecond float64) scenario.Contact {
	return scenario.Contact{
		StartSeconds: math.Round(period.start), EndSeconds: math.Round(period.end), NodeA: nodeA, NodeB: nodeB,
		MbitPerSecond: mbitPerSecond, RTTMilliseconds: scenario.DefaultRTTMilliseconds,
	}
}

// pairWindows spends each window on the fixed node of its site if there is one, and otherwise on one other vehicle.
func (r *random) pairWindows(windows []window, fixedNodes map[string]int) (contacts []scenario.Contact) {
	slices.SortStableFunc(windows, func(a, b window) int { return cmp.Compare(a.start, b.start) })
	openBySite := map[string][]window{}
	for _, w := range windows {
		open := slices.DeleteFunc(openBySite[w.site], func(other window) bool { return other.end < w.start+2*scenario.Minute })
		rate := w.vehicle.mbitPerSecond * r.drawUniform(0.6, 1)
		if node, isFixed := fixedNodes[w.site]; isFixed { // its radio serves two vehicles at full rate
			contacts = append(contacts, newContact(w.interval, node, w.vehicle.node, rate*min(1, 2/float64(len(open)+1))))
		} else if len(open) > 0 {
			peer := open[len(open)-1]
			period := interval{w.start, min(w.end, peer.end)}
			contacts = append(contacts, newContact(period, peer.vehicle.node, w.vehicle.node, min(rate, peer.vehicle.mbitPerSecond)))
			openBySite[w.site] = open[:len(open)-1]
			continue
		}
		openBySite[w.site] = append(open, w)
	}
	return contacts
}

// insertRadioGaps interrupts a third of the contacts for up to 5 minutes.
func (r *random) insertRadioGaps(contacts []scenario.Contact) []scenario.Contact {
	for index, contact := range contacts {
		if durationSeconds := contact.EndSeconds - contact.StartSeconds; r.drawEvent(1.0 / 3) {
			gapStart := math.Round(contact.StartSeconds + r.drawUniform(0.1, 0.5)*durationSeconds)
			contacts[index].EndSeconds = gapStart
			contact.StartSeconds = gapStart + math.Round(r.drawUniform(15, min(0.4*durationSeconds, 5*scenario.Minute)))
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

func (l leg) getVelocity() float64 { return (l.toKilometres - l.fromKilometres) / (l.end - l.start) }

// drawEncounters links some of the vehicles that pass each other, for 20 to 120 s.
func (r *random) drawEncounters(legs []leg) (contacts []scenario.Contact) {
	slices.SortStableFunc(legs, func(a, b leg) int { return cmp.Compare(a.start, b.start) })
	probability := r.drawUniform(0.1, 0.5)
	var open []leg
	for _, l := range legs {
		open = slices.DeleteFunc(open, func(other leg) bool { return other.end <= l.start })
		for _, other := range open {
			gapKilometres := other.fromKilometres + other.getVelocity()*(l.start-other.start) - l.fromKilometres
			seconds := l.start + gapKilometres/(l.getVelocity()-other.getVelocity())
			if l.contains(seconds) && other.contains(seconds) && r.drawEvent(probability) {
				rate := min(l.vehicle.mbitPerSecond, other.vehicle.mbitPerSecond) * r.drawUniform(0.2, 0.6)
				contacts = append(contacts, newContact(interval{seconds, seconds + r.drawUniform(20, 120)}, other.vehicle.node, l.vehicle.node, rate))
			}
		}
		open = append(open, l)
	}
	return contacts
}
