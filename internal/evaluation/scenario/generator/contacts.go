package generator

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"courier/internal/evaluation/scenario"
)

const (
	// departureLeadSeconds is how long before a departure the last contact of a stay can start.
	departureLeadSeconds = 1200
	minMbitPerSecond     = 0.001

	dropoutRelayCount = 10
	dropoutAwayDays   = 4
)

// generateContacts makes each relay talk to the node in fixedNodes of a site on arrival and before departure,
// and elsewhere to some of the relays that are parked at the site when it arrives.
func (g *generator) generateContacts(fixedNodes map[string]int, visits []visit) {
	slices.SortStableFunc(visits, func(a, b visit) int { return cmp.Compare(a.start, b.start) })
	parked := map[string][]visit{}
	for _, v := range visits {
		kind := g.scenario.Nodes[v.relay].Kind
		if endpoint, exists := fixedNodes[v.site]; exists {
			g.addContact(v.random, v.start, endpoint, v.relay, kind)
			if v.end-v.start > scenario.Hour {
				g.addContact(v.random, v.end-departureLeadSeconds, endpoint, v.relay, kind)
			}
			continue
		}
		g.addStop(v, kind)
		peerCount := 2
		if kind == "truck" {
			peerCount = 5
		}
		present := slices.DeleteFunc(parked[v.site], func(other visit) bool { return other.end <= v.start+departureLeadSeconds })
		// Each pair has its own stream, so that one more parked relay displaces at most one peer.
		peers := slices.Clone(present)
		for i := range peers {
			peers[i].random = v.random.deriveStream(peers[i].random.key)
		}
		slices.SortFunc(peers, func(a, b visit) int { return cmp.Compare(a.random.key, b.random.key) })
		for _, other := range peers[:min(len(peers), peerCount)] {
			g.addContact(other.random, v.start, v.relay, other.relay, kind)
		}
		parked[v.site] = append(present, v)
	}
}

// addStop adds the contact that a visit would have with a depot, with the relay at both ends.
func (g *generator) addStop(v visit, kind string) {
	site := strings.ToLower(v.site) + getRegionSuffix(v.region)
	if scenario.IsValidName(site) {
		g.stops = append(g.stops, openStop{g.drawContact(v.random.deriveStream("stop"), v.start, v.relay, v.relay, kind), site})
	}
}

// openStop is a call at a site without a node.
type openStop struct {
	scenario.Contact
	site string
}

func (g *generator) addContact(r *random, startSeconds float64, nodeA, nodeB int, kind string) {
	g.scenario.Contacts = append(g.scenario.Contacts, g.drawContact(r, startSeconds, nodeA, nodeB, kind))
}

func (g *generator) drawContact(r *random, startSeconds float64, nodeA, nodeB int, kind string) scenario.Contact {
	vehicle := g.Vehicles[kind]
	rate := r.drawUniform(vehicle.MbitPerSecond[0], vehicle.MbitPerSecond[1]) * g.RateFactor
	durationSeconds := r.drawUniform(vehicle.WindowMinutes[0], vehicle.WindowMinutes[1]) * scenario.Minute
	return scenario.Contact{
		StartSeconds:    math.RoundToEven(startSeconds),
		EndSeconds:      math.RoundToEven(startSeconds) + math.RoundToEven(durationSeconds),
		NodeA:           nodeA,
		NodeB:           nodeB,
		MbitPerSecond:   roundRate(rate),
		RTTMilliseconds: drawChoice[float64](r, 3, 5, 10, 30),
	}
}

func roundRate(mbitPerSecond float64) float64 {
	return max(math.Round(mbitPerSecond*1000)/1000, minMbitPerSecond)
}

func (g *generator) sortContacts() {
	slices.SortStableFunc(g.scenario.Contacts, func(a, b scenario.Contact) int {
		return cmp.Or(cmp.Compare(a.StartSeconds, b.StartSeconds), cmp.Compare(a.EndSeconds, b.EndSeconds))
	})
}

// applyDropout silences the relays that met the first station last before DropoutDay. Every second
// one is destroyed, and the others return.
func (g *generator) applyDropout() {
	if g.DropoutDay == 0 {
		return
	}
	startSeconds, relayCount := math.RoundToEven(g.DropoutDay*scenario.Day), 0
	for _, contact := range slices.Backward(g.scenario.Contacts) {
		_, isSilenced := g.silences[contact.NodeB]
		if isSilenced || g.scenario.Nodes[contact.NodeA].Name != stationName || contact.EndSeconds >= startSeconds {
			continue
		}
		if relayCount%2 == 0 {
			g.destroyRelay(contact.NodeB, startSeconds)
		} else {
			g.silences[contact.NodeB] = interval{startSeconds, startSeconds + dropoutAwayDays*scenario.Day}
		}
		if relayCount++; relayCount == dropoutRelayCount {
			return
		}
	}
}

// removeImpossibleContacts removes the contacts that reach outside the run, or that overlap the
// blackout, a silence or storm of either end, or an earlier contact of the same pair.
func (g *generator) removeImpossibleContacts() {
	excluded := []interval{{math.Inf(-1), 0}, {g.endSeconds, math.Inf(1)}}
	if len(g.BlackoutDays) > 0 {
		excluded = append(excluded, interval{g.BlackoutDays[0] * scenario.Day, g.BlackoutDays[1] * scenario.Day})
	}
	isImpossible := func(c scenario.Contact) bool {
		period := interval{c.StartSeconds, c.EndSeconds}
		for _, node := range c.Pair() {
			if period.overlaps(g.silences[node]) || slices.ContainsFunc(g.storms[g.scenario.Nodes[node].Kind], period.overlaps) {
				return true
			}
		}
		return slices.ContainsFunc(excluded, period.overlaps)
	}
	g.scenario.Contacts = removeOverlaps(slices.DeleteFunc(g.scenario.Contacts, isImpossible))
	for _, stop := range g.stops {
		if !isImpossible(stop.Contact) {
			g.scenario.Stops = append(g.scenario.Stops, scenario.Stop{
				StartSeconds: stop.StartSeconds, EndSeconds: stop.EndSeconds, Node: stop.NodeA, Site: stop.site, MbitPerSecond: stop.MbitPerSecond,
			})
		}
	}
}

// removeOverlaps removes each of contacts, which ascend by start, that overlaps an earlier one of the same pair.
func removeOverlaps(contacts []scenario.Contact) []scenario.Contact {
	endSeconds := map[[2]int]float64{}
	return slices.DeleteFunc(contacts, func(c scenario.Contact) bool {
		if c.StartSeconds < endSeconds[c.Pair()] {
			return true
		}
		endSeconds[c.Pair()] = c.EndSeconds
		return false
	})
}
