package generator

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/cmplx"
	"slices"

	"courier/internal/evaluation/scenario"
)

const (
	// hubSpacingKilometres is the side of the square that each hub has on average.
	hubSpacingKilometres = 70
	// A line calls at up to maxLineStations of the neighbourCount stations nearest to its first.
	maxLineStations, neighbourCount = 3, 8
	// transferShare of the lines also call at a second hub.
	transferShare = 0.5
	// Trips start from a line's first departure until lastDepartureHour.
	minDepartureHour, maxDepartureHour, lastDepartureHour = 5, 14, 18
	// legDeviation is that of the logarithm of a leg's actual time, and windowDeviation of a stop's.
	legDeviation, windowDeviation = 0.1, 0.25
	// maxPeerCount is the number of vehicles at its stop that an arriving one meets.
	maxPeerCount = 2
)

// line is a round trip that runs at the same times every day.
type line struct {
	kind string
	// stops begin and end at the home.
	stops []lineStop
	// departures are the times of day of the first stop.
	departures []float64
}

type lineStop struct {
	node                         int
	travelSeconds, windowSeconds float64 // the leg to the stop, and the stop itself
}

// call is a stop of a vehicle at a fixed node.
type call struct {
	interval
	vehicle, node int
	mbitPerSecond float64
}

// linePlanner draws the lines of a network.
type linePlanner struct {
	*network
	random     *random
	positions  map[int]complex128 // in kilometres
	callCounts map[int]float64    // the trips a day that call at each station
}

// runLines gives each vehicle a line, and adds the planned and the actual contacts.
func (n *network) runLines() {
	p := linePlanner{n, n.random.deriveStream("lines"), map[int]complex128{}, map[int]float64{}}
	side := hubSpacingKilometres * math.Sqrt(float64(len(n.hubs)))
	for _, node := range slices.Concat(n.hubs, n.stations) {
		p.positions[node] = complex(p.random.drawUniform(0, side), p.random.drawUniform(0, side))
	}
	rosters := map[string][]line{}
	for index := range n.Network.VehicleCount {
		l := p.drawLine(index)
		name := fmt.Sprintf("%s-%04d", l.kind, index+1)
		if n.Network.HasRoster {
			name = fmt.Sprintf("%s-%02d", l.kind, l.stops[0].node)
		}
		rosters[name] = append(rosters[name], l)
	}
	var planned, actual []call
	for _, name := range slices.Sorted(maps.Keys(rosters)) {
		for member := range rosters[name] {
			plannedCalls, actualCalls := n.runVehicle(name, rosters[name], member)
			planned, actual = append(planned, plannedCalls...), append(actual, actualCalls...)
		}
	}
	n.planned, n.scenario.Contacts = n.convertCalls(planned), n.convertCalls(actual)
}

func (p *linePlanner) measureKilometres(a, b int) float64 {
	return cmplx.Abs(p.positions[a] - p.positions[b])
}

// listNearest returns up to count of candidates other than node, the nearest to it first.
func (p *linePlanner) listNearest(node int, candidates []int, count int) []int {
	others := slices.DeleteFunc(slices.Clone(candidates), func(other int) bool { return other == node })
	slices.SortFunc(others, func(a, b int) int { return cmp.Compare(p.measureKilometres(node, a), p.measureKilometres(node, b)) })
	return others[:min(count, len(others))]
}

// compareNeeds orders stations by their calls per byte, so that the busy ones get more lines.
func (p *linePlanner) compareNeeds(a, b int) int {
	return cmp.Compare(p.callCounts[a]/p.loadFactors[a], p.callCounts[b]/p.loadFactors[b])
}

// drawRoute returns the nodes of a line, from its home. Every depot is joined to an uplink by one of the first lines.
func (p *linePlanner) drawRoute(index int) []int {
	r, uplinks := p.random, p.hubs[:p.uplinkCount]
	if index < p.Network.DepotCount {
		depot := p.hubs[p.uplinkCount+index]
		return []int{depot, p.listNearest(depot, uplinks, 1)[0]}
	}
	first := slices.MinFunc(p.stations, p.compareNeeds)
	neighbours := p.listNearest(first, p.stations, neighbourCount)
	slices.SortStableFunc(neighbours, p.compareNeeds)
	route := append([]int{drawChoice(r, p.listNearest(first, p.hubs, p.Network.HubChoiceCount)...), first}, neighbours[:min(r.IntN(maxLineStations), len(neighbours))]...)
	if second := drawChoice(r, p.listNearest(route[len(route)-1], p.hubs, p.Network.HubChoiceCount)...); second != route[0] && r.drawEvent(transferShare) {
		route = append(route, second)
	}
	return route
}

func (p *linePlanner) drawLine(index int) line {
	r, route := p.random, p.drawRoute(index)
	l := line{kind: drawChoice(r, slices.Sorted(maps.Keys(p.Vehicles))...)}
	vehicle, previous, tripSeconds := p.Vehicles[l.kind], route[0], 0.0
	for i, node := range append(route, route[0]) {
		stop := lineStop{
			node, p.measureKilometres(previous, node) / vehicle.KilometresPerHour * scenario.Hour,
			r.drawUniform(vehicle.WindowMinutes[0], vehicle.WindowMinutes[1]) * scenario.Minute,
		}
		if i > 0 && slices.Contains(p.hubs, node) { // it unloads what several stations have given it
			stop.windowSeconds *= 2
		}
		l.stops, previous, tripSeconds = append(l.stops, stop), node, tripSeconds+stop.travelSeconds+stop.windowSeconds
	}
	periodSeconds := tripSeconds + max(vehicle.MedianDwellHours*r.drawLogNormal(0.4), minTerminalDwellHours)*scenario.Hour
	for seconds := r.drawUniform(minDepartureHour, maxDepartureHour) * scenario.Hour; seconds < lastDepartureHour*scenario.Hour; seconds += periodSeconds {
		l.departures = append(l.departures, seconds)
	}
	for _, node := range route {
		p.callCounts[node] += float64(len(l.departures)) / math.Ceil(periodSeconds/scenario.Day)
	}
	return l
}

// runVehicle adds a member of a roster, and its replacements, and returns their calls. The plan has only the
// first vehicle, and knows no delay, cancellation, breakdown or loss.
func (n *network) runVehicle(rosterName string, roster []line, member int) (planned, actual []call) {
	r, kind := n.random.deriveStream(rosterName, member), roster[0].kind
	name := fmt.Sprintf("%s-%02d", rosterName, member+1)
	plannedVehicle := n.addNode(name, scenario.RoleRelay, kind, int64(n.RelayBytes))
	mbitPerSecond := r.drawUniform(n.Vehicles[kind].MbitPerSecond[0], n.Vehicles[kind].MbitPerSecond[1])
	vehicle, lossSeconds := plannedVehicle, r.drawExponential(7*scenario.Day/n.WeeklyLoss)
	plannedSeconds, readySeconds := math.Inf(-1), math.Inf(-1)
	for day := -1; day < n.OfferedDays+n.DrainDays; day++ {
		l := roster[n.random.deriveStream(rosterName, "day", day).Perm(len(roster))[member]]
		for _, departure := range l.departures {
			if departure += float64(day) * scenario.Day; departure < plannedSeconds {
				continue
			}
			plannedSeconds = departure
			for _, stop := range l.stops {
				plannedSeconds += stop.travelSeconds + stop.windowSeconds
				planned = append(planned, call{interval{plannedSeconds - stop.windowSeconds, plannedSeconds}, plannedVehicle, stop.node, mbitPerSecond})
			}
			if departure > lossSeconds+n.ReplacementDays*scenario.Day {
				n.destroyRelay(vehicle, lossSeconds)
				vehicle = n.addNode(fmt.Sprint(name, "-r", day), scenario.RoleRelay, kind, int64(n.RelayBytes))
				lossSeconds = departure + r.drawExponential(7*scenario.Day/n.WeeklyLoss)
			}
			if readySeconds < plannedSeconds && !r.drawEvent(n.Network.CancelledShare) {
				departure = max(departure+r.drawExponential(n.Network.MeanDelayMinutes*scenario.Minute), readySeconds)
				actual, readySeconds = n.runTrip(actual, r, l, call{interval{departure, lossSeconds}, vehicle, 0, mbitPerSecond})
			}
		}
	}
	if lossSeconds < n.endSeconds {
		n.destroyRelay(vehicle, lossSeconds)
	}
	return planned, actual
}

// runTrip appends the calls of one trip, which template gives the departure and the time of the vehicle's loss. It
// also returns when the vehicle can start its next trip.
func (n *network) runTrip(calls []call, r *random, l line, template call) (_ []call, readySeconds float64) {
	seconds, lossSeconds := template.start, template.end
	for i, stop := range l.stops {
		seconds += stop.travelSeconds * r.drawLogNormal(legDeviation)
		if i > 0 && r.drawEvent(breakdownProbability/2) {
			seconds += r.drawUniform(0.5, 3) * scenario.Day
		}
		c := call{interval{seconds, seconds + stop.windowSeconds*r.drawLogNormal(windowDeviation)}, template.vehicle, stop.node, template.mbitPerSecond * r.drawUniform(0.7, 1.15)}
		if c.end >= lossSeconds {
			break
		}
		if i+1 < len(l.stops) {
			n.addTrip(seconds, c.vehicle, l.stops[i+1].node, seconds+stop.windowSeconds, l.stops[i+1].travelSeconds)
		}
		calls, seconds = append(calls, c), c.end
	}
	return calls, seconds + minTerminalDwellHours*scenario.Hour
}

// convertCalls returns the contacts of calls with their fixed nodes, and among those that overlap at one node.
func (n *network) convertCalls(calls []call) (contacts []scenario.Contact) {
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.start, b.start) })
	present := map[int][]call{}
	for _, c := range calls {
		contacts = n.appendContact(contacts, c.interval, c.node, c.vehicle, c.mbitPerSecond)
		others := slices.DeleteFunc(present[c.node], func(other call) bool { return other.end < c.start+scenario.Minute || other.vehicle == c.vehicle })
		for _, other := range others[max(len(others)-maxPeerCount, 0):] {
			contacts = n.appendContact(contacts, interval{c.start, min(c.end, other.end)}, other.vehicle, c.vehicle, min(c.mbitPerSecond, other.mbitPerSecond))
		}
		present[c.node] = append(others, c)
	}
	return contacts
}
