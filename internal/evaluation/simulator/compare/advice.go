package compare

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/fleet"
)

const (
	// maxSiteCount limits the sites with a node, and those without, that are tried.
	maxSiteCount = 4
	// The equipment that is tried at a site.
	uplinkMbitPerSecond, localMbitPerSecond = 100, 1000
	addedDiskBytes, stayShare               = 16e12, 0.1
)

// SiteGains has the outcomes of equipping one site. An outcome is nil if it does not apply there.
type SiteGains struct {
	Site                  string
	Depot, Gateway, Stays *Outcome
}

// startAdvice runs, in group, each change of each site. limitingStation is "" in a fleet with one station.
func (r Runner) startAdvice(ctx context.Context, group *errgroup.Group, s *scenario.Scenario, policyName, limitingStation string) (sites []*SiteGains) {
	startRun := func(outcome **Outcome, runner Runner, changed *scenario.Scenario) {
		group.Go(func() (err error) {
			*outcome, err = runner.RunPolicy(ctx, changed, policyName)
			return err
		})
	}
	addSite := func(name string) *SiteGains {
		sites = append(sites, &SiteGains{Site: name})
		return sites[len(sites)-1]
	}
	staying := r
	staying.StayShare = stayShare
	triesStays := r.StayShare+r.BlindStayShare == 0 && slices.ContainsFunc(s.Nodes, scenario.Node.IsVehicle)
	nodes, openSites := selectSites(s, limitingStation)
	for _, index := range nodes {
		node := s.Nodes[index]
		gains := addSite(node.Name)
		if staying.StaySite = node.Name; triesStays {
			startRun(&gains.Stays, staying, s)
		}
		if node.Role != scenario.RoleBase && node.Kind != fleet.KindGateway {
			startRun(&gains.Gateway, r, addGatewayAtNode(s, index))
		}
	}
	for _, site := range openSites {
		gains := addSite(site)
		startRun(&gains.Depot, r, addRelayAtSite(s, site, fleet.KindDepot))
		startRun(&gains.Gateway, r, addRelayAtSite(s, site, fleet.KindGateway))
	}
	if staying.StaySite = ""; triesStays {
		startRun(&addSite("all sites").Stays, staying, s)
	}
	return sites
}

// callCounts has the calls at a site: those of the limiting station's vehicles, and all.
type callCounts [2]int

// selectBusiest returns up to maxSiteCount keys of counts, the one with the highest counts first.
func selectBusiest[K cmp.Ordered](counts map[K]callCounts) []K {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b K) int {
		return cmp.Or(counts[b][0]-counts[a][0], counts[b][1]-counts[a][1], cmp.Compare(a, b))
	})
	return keys[:min(len(keys), maxSiteCount)]
}

// selectSites returns the fixed nodes and the sites without a node that are tried: limitingStation, the sites on the routes
// of its vehicles, and then the busiest. In a large fleet, a change elsewhere leaves the slowest bytes as they are.
func selectSites(s *scenario.Scenario, limitingStation string) (nodes []int, openSites []string) {
	nodeCounts, siteCounts, servingCounts := map[int]callCounts{}, map[string]callCounts{}, make([]int, len(s.Nodes))
	visitCalls := func(handleCall func(node, vehicle int)) {
		for _, c := range s.Contacts {
			for end, node := range c.Pair() {
				if vehicle := c.Pair()[1-end]; s.Nodes[node].IsFixed() && !s.Nodes[vehicle].IsFixed() {
					handleCall(node, vehicle)
				}
			}
		}
	}
	station := slices.IndexFunc(s.Nodes, func(n scenario.Node) bool { return n.Name == limitingStation })
	visitCalls(func(node, vehicle int) {
		if node == station {
			servingCounts[vehicle] = 1
		}
	})
	addCall := func(counts callCounts, vehicle int) callCounts {
		return callCounts{counts[0] + servingCounts[vehicle], counts[1] + 1}
	}
	visitCalls(func(node, vehicle int) { nodeCounts[node] = addCall(nodeCounts[node], vehicle) })
	for _, stop := range s.Stops {
		siteCounts[stop.Site] = addCall(siteCounts[stop.Site], stop.Node)
	}
	if station >= 0 {
		nodeCounts[station] = callCounts{len(s.Contacts) + 1}
	}
	return selectBusiest(nodeCounts), selectBusiest(siteCounts)
}

// addRelay returns a copy of s with another relay of kind, and its index. A gateway gets its uplink.
func addRelay(s *scenario.Scenario, site, kind string) (*scenario.Scenario, int) {
	changed := *s
	changed.Nodes = append(slices.Clip(s.Nodes), scenario.Node{Name: s.ChooseName("at-" + site), Role: scenario.RoleRelay, Kind: kind, DiskBytes: addedDiskBytes})
	changed.Contacts = slices.Clone(s.Contacts)
	if kind == fleet.KindGateway {
		addFixedLink(&changed, s.BaseIndex(), len(s.Nodes), uplinkMbitPerSecond)
	}
	return &changed, len(s.Nodes)
}

func addFixedLink(s *scenario.Scenario, nodeA, nodeB int, mbitPerSecond float64) {
	link := scenario.Contact{EndSeconds: s.EndSeconds(), NodeA: nodeA, NodeB: nodeB, MbitPerSecond: mbitPerSecond, RTTMilliseconds: scenario.DefaultRTTMilliseconds}
	s.Contacts = slices.Insert(s.Contacts, 0, link)
}

// addGatewayAtNode makes a depot a gateway, and gives a station one beside it.
func addGatewayAtNode(s *scenario.Scenario, index int) *scenario.Scenario {
	if s.Nodes[index].Role == scenario.RoleStation {
		changed, gateway := addRelay(s, s.Nodes[index].Name, fleet.KindGateway)
		addFixedLink(changed, index, gateway, localMbitPerSecond)
		return changed
	}
	changed, base := *s, s.BaseIndex()
	changed.Nodes = slices.Clone(s.Nodes)
	changed.Nodes[index].Kind = fleet.KindGateway
	changed.Contacts = slices.DeleteFunc(slices.Clone(s.Contacts), func(c scenario.Contact) bool { return c.Pair() == [2]int{min(base, index), max(base, index)} })
	addFixedLink(&changed, base, index, uplinkMbitPerSecond)
	return &changed
}

func addRelayAtSite(s *scenario.Scenario, site, kind string) *scenario.Scenario {
	changed, relay := addRelay(s, site, kind)
	endSeconds := map[int]float64{} // by vehicle
	for _, stop := range s.Stops {
		if stop.Site == site && stop.StartSeconds >= endSeconds[stop.Node] {
			endSeconds[stop.Node] = stop.EndSeconds
			changed.Contacts = append(changed.Contacts, scenario.Contact{
				StartSeconds: stop.StartSeconds, EndSeconds: stop.EndSeconds, NodeA: relay, NodeB: stop.Node,
				MbitPerSecond: stop.MbitPerSecond, RTTMilliseconds: scenario.DefaultRTTMilliseconds,
			})
		}
	}
	slices.SortStableFunc(changed.Contacts, func(a, b scenario.Contact) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	return changed
}

// BuildSiteTable returns a header row and, for each site that was tried, the byte_p99 with each change. It returns nil if there is none.
func (z *Sizing) BuildSiteTable() [][]string {
	if len(z.sites) == 0 {
		return nil
	}
	formatOutcome := func(o *Outcome) string {
		switch {
		case o == nil:
			return "-"
		case o.ByteP99.IsInfinite() || z.unchanged.ByteP99.IsInfinite() || z.unchanged.ByteP99 == 0:
			return o.ByteP99.String()
		}
		return fmt.Sprintf("%s (%+.0f%%)", o.ByteP99, -100*z.computeGain(o))
	}
	rows := [][]string{{"byte_p99 with, at", "a depot", fmt.Sprintf("a gateway of %d Mbit/s", uplinkMbitPerSecond), fmt.Sprintf("advised stays of %.0f%%", 100*stayShare)}}
	for _, gains := range z.sites {
		rows = append(rows, []string{gains.Site, formatOutcome(gains.Depot), formatOutcome(gains.Gateway), formatOutcome(gains.Stays)})
	}
	return rows
}

// findLimitingStation returns the station with the most bytes among the slowest 1%, or the zero value in a fleet with one station.
func (z *Sizing) findLimitingStation() simulator.StationResult {
	if len(z.unchanged.Stations) < 2 {
		return simulator.StationResult{}
	}
	return slices.MaxFunc(z.unchanged.Stations, func(a, b simulator.StationResult) int { return cmp.Compare(a.TailShare, b.TailShare) })
}

// DescribeLimitingStation returns "" for a fleet with one station.
func (z *Sizing) DescribeLimitingStation() string {
	worst := z.findLimitingStation()
	if worst.Name == "" {
		return ""
	}
	return fmt.Sprintf("The station that limits the fleet is %s: it offers %.0f%% of all bytes and %.0f%% of the slowest 1%%, and its own byte_p99 is %s.",
		worst.Name, 100*float64(worst.OfferedBytes)/float64(max(z.unchanged.OfferedBytes, 1)), 100*worst.TailShare, worst.ByteP99)
}

// Advice is the JSON form of [Sizing.DescribeLimitingStation] and [Sizing.BuildSiteTable].
type Advice struct {
	LimitingStation string `json:"limiting_station,omitempty"`
	// ByteP99 is that of the unchanged fleet, with small files merged as for the sites.
	ByteP99 scenario.Latency `json:"byte_p99_s"`
	Sites   []SiteAdvice     `json:"sites"`
}

// SiteAdvice has the byte_p99 with each change that applies to a site.
type SiteAdvice struct {
	Site    string            `json:"site"`
	Depot   *scenario.Latency `json:"depot_byte_p99_s,omitempty"`
	Gateway *scenario.Latency `json:"gateway_byte_p99_s,omitempty"`
	Stays   *scenario.Latency `json:"stays_byte_p99_s,omitempty"`
}

func (z *Sizing) buildAdvice() *Advice {
	getLatency := func(o *Outcome) *scenario.Latency {
		if o == nil {
			return nil
		}
		return &o.ByteP99
	}
	advice := &Advice{LimitingStation: z.findLimitingStation().Name, ByteP99: z.unchanged.ByteP99, Sites: []SiteAdvice{}}
	for _, gains := range z.sites {
		advice.Sites = append(advice.Sites, SiteAdvice{gains.Site, getLatency(gains.Depot), getLatency(gains.Gateway), getLatency(gains.Stays)})
	}
	return advice
}
