package generator

import (
	"fmt"
	"math"

	"courier/internal/evaluation/maxflow"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
)

// The values of [Network.Orbiting].
const orbitingRelays, orbitingStations = "relays", "stations"

const uplinkRTTMilliseconds = 40

// Network describes a fleet whose stations share timetabled lines or satellites. Each slice is a low and a
// high value. docs/formats/scenario.md documents the keys.
type Network struct {
	// Without a gateway, the vehicles call at the base itself.
	GatewayCount []float64 `toml:"gateway_count"`
	DepotCount   int       `toml:"depot_count"`
	VehicleCount int       `toml:"vehicle_count"`
	// HubChoiceCount is the number of hubs nearest to its stations from which a line chooses.
	HubChoiceCount int `toml:"hub_choice_count"`
	// Orbiting is the role that satellites have, or empty if the vehicles follow lines.
	Orbiting string `toml:"orbiting"`
	// Skew is the load of the busiest station divided by the median.
	Skew float64 `toml:"skew"`

	UplinkMbitPerSecond []float64 `toml:"uplink_mbit_s"`
	UplinkUpDays        []float64 `toml:"uplink_up_days"`
	UplinkOutageHours   []float64 `toml:"uplink_outage_hours"`

	// LinkUtilization, unless 0, scales the other links so that the load would be this share of the capacity
	// with unlimited uplinks. Utilization, unless 0, then scales the uplinks so that it is that share with them.
	LinkUtilization float64 `toml:"link_utilization"`
	Utilization     float64 `toml:"utilization"`

	// HasRoster lets the vehicles of one home and kind exchange their lines every day.
	HasRoster        bool    `toml:"roster"`
	PublishesPlan    bool    `toml:"plan"`
	CancelledShare   float64 `toml:"cancelled_share"`
	MeanDelayMinutes float64 `toml:"mean_delay_minutes"`
}

// network is the state of [generator.generateNetwork]. Nodes are indexes into the scenario.
type network struct {
	*generator
	// hubs are the gateways, or else the base, and then the depots.
	hubs, stations []int
	uplinkCount    int
	// loadFactors has the load of each station, relative to the mean.
	loadFactors map[int]float64
	planned     []scenario.Contact
}

func (g *generator) generateNetwork() *scenario.Scenario {
	n := &network{generator: g, loadFactors: map[int]float64{}}
	n.addFixedNodes()
	if g.Network.Orbiting == "" {
		n.runLines()
	} else {
		n.runOrbits()
	}
	for _, hub := range n.hubs[:n.uplinkCount] {
		if hub != baseIndex {
			n.addUplink(hub)
		}
	}
	g.sortContacts()
	g.scenario.Contacts = removeOverlaps(g.scenario.Contacts)
	n.calibrateRates()
	if g.Network.PublishesPlan {
		g.scenario.Plan = g.scenario.ConvertToPlan(n.planned)
	}
	for _, station := range n.stations {
		g.generateFiles(station, g.random.deriveStream("files", station), n.loadFactors[station])
	}
	g.scenario.Sort()
	return &g.scenario
}

func (n *network) addFixedNodes() {
	r := n.random.deriveStream("nodes")
	addNodes := func(count int, name string, role scenario.Role, kind string, diskBytes int64) (nodes []int) {
		for index := range count {
			nodes = append(nodes, n.addNode(fmt.Sprintf("%s-%03d", name, index+1), role, kind, diskBytes))
		}
		return nodes
	}
	// A fixed relay has the disk of a station, because it buffers the loads of many vehicles.
	gatewayCount := r.drawInteger(int(n.Network.GatewayCount[0]), int(n.Network.GatewayCount[1]))
	if n.hubs = addNodes(gatewayCount, fleet.KindGateway, scenario.RoleRelay, fleet.KindGateway, int64(n.StationBytes)); gatewayCount == 0 {
		n.hubs = []int{baseIndex}
	}
	n.uplinkCount = len(n.hubs)
	n.hubs = append(n.hubs, addNodes(n.Network.DepotCount, depotKind, scenario.RoleRelay, depotKind, int64(n.StationBytes))...)
	n.stations = addNodes(n.StationCount, stationSite, scenario.RoleStation, "", int64(n.StationBytes))

	// Zipf's law, with the exponent that gives the first station Skew times the load of the median one.
	exponent, total := math.Log(n.Network.Skew)/math.Log(max(float64(n.StationCount+1)/2, 2)), 0.0
	for rank := range n.stations {
		total += math.Pow(float64(rank+1), -exponent)
	}
	for rank, station := range n.stations {
		n.loadFactors[station] = math.Pow(float64(rank+1), -exponent) * float64(n.StationCount) / total
	}
}

// drawLogUniform returns a number from limits[0] to limits[1] whose logarithm is uniform.
func (r *random) drawLogUniform(limits []float64) float64 {
	return math.Exp(r.drawUniform(math.Log(limits[0]), math.Log(limits[1])))
}

// addUplink links a gateway to the base. No plan foresees its outages.
func (n *network) addUplink(gateway int) {
	r := n.random.deriveStream("uplink", gateway)
	link := scenario.Contact{
		EndSeconds: n.endSeconds, NodeA: baseIndex, NodeB: gateway,
		MbitPerSecond: r.drawLogUniform(n.Network.UplinkMbitPerSecond), RTTMilliseconds: uplinkRTTMilliseconds,
	}
	n.planned = append(n.planned, link)
	for meanUpSeconds := r.drawLogUniform(n.Network.UplinkUpDays) * scenario.Day; link.StartSeconds < n.endSeconds; {
		link.EndSeconds = min(math.Ceil(link.StartSeconds+r.drawExponential(meanUpSeconds)), n.endSeconds)
		n.scenario.Contacts = append(n.scenario.Contacts, link)
		link.StartSeconds = math.Ceil(link.EndSeconds + r.drawLogUniform(n.Network.UplinkOutageHours)*scenario.Hour)
	}
}

// appendContact appends the contact of two nodes during period, if at least a second of it is within the run.
func (n *network) appendContact(contacts []scenario.Contact, period interval, nodeA, nodeB int, mbitPerSecond float64) []scenario.Contact {
	startSeconds, endSeconds := math.Round(max(period.start, 0)), math.Round(min(period.end, n.endSeconds))
	if startSeconds >= endSeconds {
		return contacts
	}
	return append(contacts, scenario.Contact{
		StartSeconds: startSeconds, EndSeconds: endSeconds, NodeA: nodeA, NodeB: nodeB,
		MbitPerSecond: mbitPerSecond, RTTMilliseconds: scenario.DefaultRTTMilliseconds,
	})
}

func (n *network) isUplink(c scenario.Contact) bool {
	return c.NodeA == baseIndex && n.hubs[0] != baseIndex
}

// calibrateRates applies the utilizations and the rate factor of the description.
func (n *network) calibrateRates() {
	linkFactor, uplinkFactor := 1.0, 1.0
	if n.Network.LinkUtilization > 0 {
		linkFactor = searchFactor(func(factor float64) bool { return n.canCarryLoad(factor*n.Network.LinkUtilization, math.Inf(1)) })
	}
	if utilization := n.Network.Utilization; utilization > 0 {
		uplinkFactor = searchFactor(func(factor float64) bool { return n.canCarryLoad(linkFactor*utilization, factor*utilization) })
	}
	for _, contacts := range [][]scenario.Contact{n.scenario.Contacts, n.planned} {
		for i, c := range contacts {
			factor := linkFactor
			if n.isUplink(c) {
				factor = uplinkFactor
			}
			contacts[i].MbitPerSecond = roundRate(min(c.MbitPerSecond*factor*n.RateFactor, scenario.MaxMbitPerSecond))
		}
	}
}

// searchFactor returns the least factor from 1e-9 to 1e3 that isEnough accepts, to within 1%.
func searchFactor(isEnough func(factor float64) bool) float64 {
	low, high := 1e-9, 1e3
	for high > 1.01*low {
		if middle := math.Sqrt(low * high); isEnough(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// canCarryLoad reports whether the contacts of the offered days, in any order and with their rates multiplied by
// the factors, can bring all but 1% of the load to the base.
func (n *network) canCarryLoad(linkFactor, uplinkFactor float64) bool {
	offeredSeconds, linkBytes := float64(n.OfferedDays)*scenario.Day, map[[2]int]float64{}
	for _, c := range n.scenario.Contacts {
		factor := linkFactor
		if n.isUplink(c) {
			factor = uplinkFactor
		}
		if seconds := min(c.EndSeconds, offeredSeconds) - c.StartSeconds; seconds > 0 {
			linkBytes[c.Pair()] += seconds * c.BytesPerSecond() * factor
		}
	}
	supplyBytes, offeredBytes := make([]int64, getVertex(len(n.scenario.Nodes))), int64(0)
	for _, station := range n.stations {
		supplyBytes[getVertex(station)] = int64(n.loadFactors[station] * float64(n.BytesPerDay) * float64(n.OfferedDays))
		offeredBytes += supplyBytes[getVertex(station)]
	}
	edges := []maxflow.Edge{{From: getVertex(baseIndex), To: maxflow.Sink, ForwardBytes: offeredBytes}}
	for pair, byteCount := range linkBytes {
		for i, receiver := range pair {
			if n.scenario.Nodes[receiver].Role != scenario.RoleStation {
				edges = append(edges, maxflow.Edge{From: getVertex(pair[1-i]), To: getVertex(receiver), ForwardBytes: int64(min(byteCount, float64(offeredBytes)))})
			}
		}
	}
	return maxflow.Compute(supplyBytes, edges) >= offeredBytes-offeredBytes/100
}

func getVertex(node int) int32 { return int32(maxflow.Sink + 1 + node) }
