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
	// maxSiteCount limits the sites with a node, and those without, that are tried. The busiest are chosen.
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

// startAdvice runs, in group, each change of each site.
func (r Runner) startAdvice(ctx context.Context, group *errgroup.Group, s *scenario.Scenario, policyName string) (sites []*SiteGains) {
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
	for _, index := range listBusiestNodes(s) {
		node := s.Nodes[index]
		gains := addSite(node.Name)
		if staying.StaySite = node.Name; triesStays {
			startRun(&gains.Stays, staying, s)
		}
		if node.Role != scenario.RoleBase && node.Kind != fleet.KindGateway {
			startRun(&gains.Gateway, r, addGatewayAtNode(s, index))
		}
	}
	for _, site := range listBusiestOpenSites(s) {
		gains := addSite(site)
		startRun(&gains.Depot, r, addRelayAtSite(s, site, fleet.KindDepot))
		startRun(&gains.Gateway, r, addRelayAtSite(s, site, fleet.KindGateway))
	}
	if staying.StaySite = ""; triesStays {
		startRun(&addSite("all sites").Stays, staying, s)
	}
	return sites
}

// selectBusiest returns up to maxSiteCount keys of counts, the one with the highest count first.
func selectBusiest[K cmp.Ordered](counts map[K]int) []K {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b K) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	return keys[:min(len(keys), maxSiteCount)]
}

func listBusiestNodes(s *scenario.Scenario) []int {
	callCounts := map[int]int{}
	for _, c := range s.Contacts {
		for end, node := range c.Pair() {
			if s.Nodes[node].IsFixed() && !s.Nodes[c.Pair()[1-end]].IsFixed() {
				callCounts[node]++
			}
		}
	}
	return selectBusiest(callCounts)
}

func listBusiestOpenSites(s *scenario.Scenario) []string {
	callCounts := map[string]int{}
	for _, stop := range s.Stops {
		callCounts[stop.Site]++
	}
	return selectBusiest(callCounts)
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

// DescribeLimitingStation names the station with the most bytes among the slowest 1%. It returns "" for a fleet with one station.
func (z *Sizing) DescribeLimitingStation() string {
	stations := z.unchanged.Stations
	if len(stations) < 2 {
		return ""
	}
	worst := slices.MaxFunc(stations, func(a, b simulator.StationResult) int { return cmp.Compare(a.TailShare, b.TailShare) })
	return fmt.Sprintf("The station that limits the fleet is %s: it offers %.0f%% of all bytes and %.0f%% of the slowest 1%%, and its own byte_p99 is %s.",
		worst.Name, 100*float64(worst.OfferedBytes)/float64(max(z.unchanged.OfferedBytes, 1)), 100*worst.TailShare, worst.ByteP99)
}
