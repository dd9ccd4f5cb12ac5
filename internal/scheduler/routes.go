package scheduler

import (
	"math"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// minSilenceSeconds is the shortest time without news after which admission stops counting on a
// node or on a link.
const minSilenceSeconds = 14 * 24 * 3600

// getSilenceLimit returns that time for the author of profile. It is longer for a node whose
// contacts are rare.
func getSilenceLimit(profile *custody.Profile) fleet.Time {
	return custody.ComputeSilenceTimeout(profile.Visits, minSilenceSeconds, math.MaxInt64)
}

// routeMap is what the profiles say about the fleet's disks and about who meets whom.
type routeMap struct {
	scheduler *Scheduler
	now       fleet.Time

	stations []fleet.NodeID
	// relayQuotas ascend.
	relayQuotas    []int64
	baseQuotaBytes int64
	// minQuotaBytes is the size up to which a file fits every known node.
	minQuotaBytes int64

	// graph is nil until a file exceeds minQuotaBytes.
	graph *routeGraph
	// visitTimeByStation is nil until [routeMap.getStationVisitTime] needs it.
	visitTimeByStation map[fleet.NodeID]fleet.Time
	// secondsSinceVisitByStation caches [routeMap.getTimeSinceVisit].
	secondsSinceVisitByStation map[fleet.NodeID]fleet.Time
	// isClockAhead caches [Scheduler.detectClockLead].
	isClockAhead func() bool
}

// routeGraph has the relays that are in service and not silent, and their recent links.
type routeGraph struct {
	quotaBytes map[fleet.NodeID]int64
	neighbors  map[fleet.NodeID][]fleet.NodeID
	// maxWholeBytes is the size of the largest file that can travel whole from a node to the base.
	// It lacks the nodes that have no known route.
	maxWholeBytes map[fleet.NodeID]int64
}

// getRoutes returns the route map, which is valid until a profile or a mark changes.
func (s *Scheduler) getRoutes(now fleet.Time) *routeMap {
	if s.routes != nil {
		return s.routes
	}
	routes := &routeMap{scheduler: s, now: now, baseQuotaBytes: math.MaxInt64, isClockAhead: sync.OnceValue(s.detectClockLead)}
	for id, profile := range s.ledger.Profiles() {
		switch {
		case profile.Role == fleet.RoleStation:
			routes.stations = append(routes.stations, id)
		case profile.Role == fleet.RoleRelay:
			routes.relayQuotas = append(routes.relayQuotas, s.getUsableQuota(id, profile.Usage.QuotaBytes))
		case profile.Usage.QuotaBytes > 0:
			routes.baseQuotaBytes = profile.Usage.QuotaBytes
		}
	}
	slices.Sort(routes.relayQuotas)
	routes.minQuotaBytes = routes.baseQuotaBytes
	if len(routes.relayQuotas) > 0 {
		routes.minQuotaBytes = min(routes.minQuotaBytes, routes.relayQuotas[0])
	}
	s.routes = routes
	return routes
}

// invalidateRoutes is called when a profile or a mark has changed.
func (s *Scheduler) invalidateRoutes() {
	s.routes = nil
	s.invalidateStranded()
}

func (r *routeMap) getGraph() *routeGraph {
	if r.graph != nil {
		return r.graph
	}
	s := r.scheduler
	g := &routeGraph{quotaBytes: map[fleet.NodeID]int64{}, neighbors: map[fleet.NodeID][]fleet.NodeID{}}
	for id, profile := range s.ledger.Profiles() {
		limit := getSilenceLimit(profile)
		if profile.Role != fleet.RoleRelay || !s.isInService(id) || r.measureSilence(id) > limit {
			continue
		}
		g.quotaBytes[id] = s.getUsableQuota(id, profile.Usage.QuotaBytes)
		for _, visit := range profile.Visits {
			reportTime := profile.Time
			if isBaseVisit(visit) {
				reportTime = s.limitToBaseTime(reportTime)
			}
			if isOpen := visit.LinkBytes == 0; isOpen || reportTime-visit.End() <= limit {
				g.addLink(id, visit.Peer)
			}
		}
	}
	g.computeMaxWholeBytes(s.baseID)
	r.graph = g
	return g
}

// measureSilence returns the seconds since relay was last known to work. A relay that this node does not
// meet may have its time from the base, so the base's clock must show the silence too, unless the
// relay's time is far ahead of that clock.
func (r *routeMap) measureSilence(relay fleet.NodeID) fleet.Time {
	s := r.scheduler
	reportTime, baseTime := s.getLastReportTime(relay, r.now), s.limitToBaseTime(r.now)
	if s.findVisit(relay) == nil && reportTime-baseTime <= minSilenceSeconds {
		return baseTime - reportTime
	}
	return r.now - reportTime
}

// limitToBaseTime returns the earlier of time and the latest known reading of the base's clock.
func (s *Scheduler) limitToBaseTime(time fleet.Time) fleet.Time {
	if base := s.ledger.GetProfile(s.baseID); base != nil {
		return min(time, base.Time)
	}
	return time
}

// getStationVisitTime returns a lower bound of the time of the latest visit to station, or 0. A visit is
// dated by the station's clock, which may be behind, but it is no older than the visits listed before it.
func (r *routeMap) getStationVisitTime(station fleet.NodeID) fleet.Time {
	if r.visitTimeByStation == nil {
		r.visitTimeByStation = map[fleet.NodeID]fleet.Time{}
		for _, profile := range r.scheduler.ledger.Profiles() {
			var latestStart fleet.Time
			for _, visit := range profile.Visits {
				if visit.Start <= r.now+maxClockLead {
					latestStart = max(latestStart, visit.Start)
				}
				if visit.PeerRole == fleet.RoleStation {
					r.visitTimeByStation[visit.Peer] = max(r.visitTimeByStation[visit.Peer], latestStart)
				}
			}
		}
	}
	return r.visitTimeByStation[station]
}

// getLastReportTime returns when node was last known to work. This node's own contacts count too,
// because they do not depend on the other node's clock.
func (s *Scheduler) getLastReportTime(node fleet.NodeID, now fleet.Time) fleet.Time {
	reportTime := s.GetLastReportTime(node, now)
	if visit := s.findVisit(node); visit != nil {
		reportTime = max(reportTime, visit.End())
	}
	return reportTime
}

func (g *routeGraph) addLink(relay, peer fleet.NodeID) {
	if !slices.Contains(g.neighbors[relay], peer) {
		g.neighbors[relay] = append(g.neighbors[relay], peer)
		g.neighbors[peer] = append(g.neighbors[peer], relay)
	}
}

func (g *routeGraph) connectsDirectly(relay, station, base fleet.NodeID) bool {
	return slices.Contains(g.neighbors[relay], station) && slices.Contains(g.neighbors[relay], base)
}

// computeMaxWholeBytes is a widest-path search from the base, in which only relays forward.
func (g *routeGraph) computeMaxWholeBytes(base fleet.NodeID) {
	g.maxWholeBytes = map[fleet.NodeID]int64{base: math.MaxInt64}
	for queue := []fleet.NodeID{base}; len(queue) > 0; queue = queue[1:] {
		for _, neighbor := range g.neighbors[queue[0]] {
			sizeBytes := g.maxWholeBytes[queue[0]]
			quotaBytes, isRelay := g.quotaBytes[neighbor]
			if isRelay {
				sizeBytes = min(sizeBytes, quotaBytes)
			}
			if knownBytes, isKnown := g.maxWholeBytes[neighbor]; isKnown && knownBytes >= sizeBytes {
				continue
			}
			g.maxWholeBytes[neighbor] = sizeBytes
			if isRelay {
				queue = append(queue, neighbor)
			}
		}
	}
}

// findPath returns the relays of a route from source to destination, or nil if there is none. Each relay
// satisfies isPreferred or isUsable, and the route has the fewest relays that are not preferred.
func (g *routeGraph) findPath(source, destination fleet.NodeID, isPreferred, isUsable func(fleet.NodeID) bool) (path []fleet.NodeID) {
	previous := map[fleet.NodeID]fleet.NodeID{}
	for queue := []fleet.NodeID{source}; len(queue) > 0; queue = queue[1:] {
		for _, neighbor := range g.neighbors[queue[0]] {
			if neighbor == destination {
				for relay := queue[0]; relay != source; relay = previous[relay] {
					path = append(path, relay)
				}
				return path
			}
			_, isRelay := g.quotaBytes[neighbor]
			switch _, isVisited := previous[neighbor]; {
			case !isRelay || isVisited:
			case isPreferred(neighbor):
				previous[neighbor] = queue[0]
				queue = slices.Insert(queue, 1, neighbor)
			case isUsable(neighbor):
				previous[neighbor] = queue[0]
				queue = append(queue, neighbor)
			}
		}
	}
	return nil
}

// mayTravelWhole is false if sizeBytes exceed the base's quota, or if node has known routes to the
// base and each includes a relay that is too small. A new fleet, which knows no route, sends everything
// that fits some relay.
func (r *routeMap) mayTravelWhole(node fleet.NodeID, sizeBytes int64) bool {
	if sizeBytes <= r.minQuotaBytes {
		return true
	}
	fitsSomeRelay := len(r.relayQuotas) == 0 || sizeBytes <= r.relayQuotas[len(r.relayQuotas)-1]
	_, hasRoute := r.getGraph().maxWholeBytes[node]
	return r.hasWholeRoute(node, sizeBytes) || !hasRoute && sizeBytes <= r.baseQuotaBytes && fitsSomeRelay
}

// hasWholeRoute reports whether sizeBytes fit the base and every relay of a known route from node.
func (r *routeMap) hasWholeRoute(node fleet.NodeID, sizeBytes int64) bool {
	return sizeBytes <= min(r.baseQuotaBytes, r.getGraph().maxWholeBytes[node])
}

// IsPeerCloser reports whether the peer has a shorter known path to the base than this node.
func (c *Contact) IsPeerCloser() bool {
	return c.scheduler.isCloser(c.peer.ID, c.scheduler.config.Self)
}

// isCloser reports whether relay has a shorter known path to the base than other.
func (s *Scheduler) isCloser(relay, other fleet.NodeID) bool {
	return isShorterPath(s.GetHopCount(relay), s.GetHopCount(other))
}

func isShorterPath(hopCount, otherHopCount int) bool {
	return hopCount > 0 && (otherHopCount == 0 || hopCount < otherHopCount)
}

// isShuttle reports whether the relay with these visits, the last of which is to station, has met the
// base since it met that station before. It can then complete and deliver that station's files by itself.
func isShuttle(visits []custody.Visit, station fleet.NodeID) bool {
	stationVisitCount := 0
	for _, visit := range slices.Backward(visits) {
		if visit.Peer == station {
			stationVisitCount++
		}
		if isBaseVisit(visit) {
			return stationVisitCount <= 1
		}
	}
	return false
}
