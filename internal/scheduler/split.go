package scheduler

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

const (
	// splitReserveDivisor sets the share of a relay's quota that a split file leaves to other files.
	splitReserveDivisor = 8
	// maxSplitRedundancy limits the indexes of a split file that have a route, as a multiple of k.
	maxSplitRedundancy = 3
	// suspensionTimeoutSeconds is how long a suspended split keeps its claims while replacement relays
	// report. After that its pieces count as stranded, and its file needs a new request.
	suspensionTimeoutSeconds = minSilenceSeconds
	// baseQuotaTimeoutSeconds ends the wait for the base's quota, which relays that travel one way never bring.
	baseQuotaTimeoutSeconds = 2 * minSilenceSeconds
)

// countCarriablePieces returns how many pieces of a file an empty relay takes: all requiredCount if
// they fit, and otherwise those that fit outside its reserve.
func countCarriablePieces(requiredCount int, pieceBytes, quotaBytes int64) int {
	if int64(requiredCount)*pieceBytes <= quotaBytes {
		return requiredCount
	}
	return int(getSplitShare(quotaBytes) / pieceBytes)
}

func getSplitShare(quotaBytes int64) int64 { return quotaBytes - quotaBytes/splitReserveDivisor }

// getActiveSplit returns the split of a file if relays may take its pieces, and otherwise nil.
func (s *Scheduler) getActiveSplit(id manifest.FileID, now fleet.Time) *custody.Split {
	if claims := s.getCurrentClaims(id.Station, now); claims != nil && claims.Split.State == custody.SplitActive && claims.Split.ID == id {
		return &claims.Split
	}
	return nil
}

// selectUseful returns those of a relay's indexes that can reach the base. A loss can leave pieces of
// a split file without a route, and they must not keep the relay from taking others.
func (s *Scheduler) selectUseful(id manifest.FileID, relay fleet.NodeID, held piece.IndexSet, now fleet.Time) piece.IndexSet {
	if held.IsEmpty() || relay == s.baseID {
		return held
	}
	if split := s.getActiveSplit(id, now); split != nil && !split.GetAssignedIndexes(relay).IsEmpty() {
		return held.Intersect(split.GetAssignedIndexes(relay))
	}
	return held
}

// advanceSplit returns the next state of a station's split. candidates cannot travel whole.
func (s *Scheduler) advanceSplit(split custody.Split, candidates []*File, now fleet.Time) custody.Split {
	candidates = s.orderCandidates(candidates, now)
	if openSplit, isPlanned := s.planOpenSplit(split, candidates, now); isPlanned {
		return openSplit
	}
	f := s.inventory.find(split.ID)
	if f != nil && (split.State == custody.SplitActive || split.State == custody.SplitSuspended) {
		if assignments, isComplete := s.assignIndexes(f, split.Assignments, 0, now); isComplete {
			split.State, split.Assignments, split.Time = custody.SplitActive, assignments, min(split.Time, now)
			return split
		}
		if split.State == custody.SplitActive || split.Time > now {
			split.State, split.Time = custody.SplitSuspended, now
		}
		if len(s.Describe(f.ID).Holders) > 0 && now-split.Time < suspensionTimeoutSeconds && !s.expectsNewRelays(f) {
			return split
		}
	}
	for _, f := range append(s.listDeadlockedFiles(now), candidates...) {
		assignments, isComplete := s.assignIndexes(f, nil, 0, now)
		if !isComplete {
			continue
		}
		claim := custody.Claim{ID: f.ID, Time: now, SizeBytes: f.estimatePieceBytes()}
		request := custody.Split{State: custody.SplitRequested, Claim: claim, K: f.K, Assignments: assignments}
		if split.State == custody.SplitRequested && split.ID == f.ID {
			request.Time = min(split.Time, now)
		}
		// A relay that has not reported since the request may be lost.
		confirmed, isComplete := s.assignIndexes(f, nil, request.Time, now)
		if isComplete && s.isFirstRequest(request, now) && (s.hasWholeClaim(f, now) || s.areRoutesDirect(confirmed) || !s.hasOlderClaim(request.Claim, now)) {
			request.State = custody.SplitActive
			request.Assignments, _ = s.assignIndexes(f, confirmed, 0, now)
		}
		return request
	}
	return custody.Split{}
}

// orderCandidates sorts files by age. Those that left whole and have lost their route since come first,
// because any other split may need their space.
func (s *Scheduler) orderCandidates(files []*File, now fleet.Time) []*File {
	slices.SortFunc(files, compareClaims)
	var started, others []*File
	for _, f := range files {
		if s.exceedsReserve(f, now) {
			started = append(started, f)
		} else {
			others = append(others, f)
		}
	}
	return append(started, others...)
}

// exceedsReserve reports whether f takes more of some relay than a split leaves to other files.
func (s *Scheduler) exceedsReserve(f *File, now fleet.Time) bool {
	for holder := range s.publishedHolders(f.ID) {
		quotaBytes := s.getRoutes(now).getGraph().quotaBytes[holder.ID]
		if quotaBytes > 0 && int64(holder.Indexes.Len())*f.estimatePieceBytes() > quotaBytes/splitReserveDivisor {
			return true
		}
	}
	return false
}

// isFirstRequest is Lamport's mutual exclusion among the stations that share a relay: each of the
// others has reported since request, and has neither a preceding request nor a split under way.
func (s *Scheduler) isFirstRequest(request custody.Split, now fleet.Time) bool {
	for _, station := range s.getRoutes(now).stations {
		profile := s.ledger.GetProfile(station)
		if station == s.config.Self || now-profile.Time > getSilenceLimit(profile) || !s.sharesRelayWith(station) {
			continue
		}
		if profile.Time <= request.Time {
			return false
		}
		if claims := s.ledger.GetClaims(station); claims != nil && s.precedesRequest(claims.Split, request, now) {
			return false
		}
	}
	return true
}

// areRoutesDirect reports whether every relay in assignments meets this station and the base, and so
// gets rid of its other files without help.
func (s *Scheduler) areRoutesDirect(assignments []custody.Assignment) bool {
	return !slices.ContainsFunc(assignments, func(assignment custody.Assignment) bool {
		return !s.routes.getGraph().connectsDirectly(assignment.Relay, s.config.Self, s.baseID)
	})
}

// hasOlderClaim reports whether any station has a file that can travel whole and precedes request.
func (s *Scheduler) hasOlderClaim(request custody.Claim, now fleet.Time) bool {
	return slices.ContainsFunc(s.listFleetClaims(now), func(claim custody.Claim) bool { return claim.Compare(request) < 0 })
}

// listFleetClaims returns the claims of all stations for files that can travel whole.
func (s *Scheduler) listFleetClaims(now fleet.Time) []custody.Claim {
	claims := s.claims.listClaims()
	for _, station := range s.getRoutes(now).stations {
		// Until its first scan, this station has only the claims of its previous run.
		if other := s.getCurrentClaims(station, now); other != nil && (station != s.config.Self || s.claims.byClass == nil) {
			claims = append(claims, other.Files...)
		}
	}
	return claims
}

// sharesRelayWith reports whether a chain of relays connects this station to another one.
func (s *Scheduler) sharesRelayWith(station fleet.NodeID) bool {
	acceptAny := func(fleet.NodeID) bool { return true }
	return s.routes.getGraph().findPath(s.config.Self, station, acceptAny, acceptAny) != nil
}

// assignIndexes gives indexes of f a route each, over the relays that have reported since
// minReportTime, and assigns the index to every relay on its route. It keeps the previous assignments
// that still fit and what relays hold, because a relay cannot give a piece back. isComplete reports
// whether the routed indexes complete the file at the base.
func (s *Scheduler) assignIndexes(f *File, previous []custody.Assignment, minReportTime, now fleet.Time) (assignments []custody.Assignment, isComplete bool) {
	routes := s.getRoutes(now)
	if f.getClaim().SizeBytes > routes.baseQuotaBytes {
		return nil, false
	}
	graph, base := routes.getGraph(), s.GetBaseHolding(f.ID)
	indexesByRelay := map[fleet.NodeID]piece.IndexSet{}
	var used piece.IndexSet
	isGone := func(relay fleet.NodeID) bool { return graph.quotaBytes[relay] == 0 }
	isRecovery := s.hasWholeClaim(f, now)
	// Without the reserves, the pieces that these splits have placed would stay for good.
	usesReserve := isRecovery || s.claims.split.ID == f.ID && s.claims.split.State == custody.SplitSuspended
	getQuotaBytes := func(relay fleet.NodeID) int64 {
		if isRecovery { // no other file will free its space first
			return s.ledger.GetProfile(relay).Usage.FreeBytes() + s.countPublishedBytes(relay, f)
		}
		return graph.quotaBytes[relay] + s.countStrandedBytes(relay, f)
	}
	heldByRelay := map[fleet.NodeID]piece.IndexSet{}
	for holder := range s.Holders(f.ID) {
		if !isGone(holder.ID) {
			heldByRelay[holder.ID] = heldByRelay[holder.ID].Union(holder.Indexes)
			indexesByRelay[holder.ID] = indexesByRelay[holder.ID].Union(holder.Indexes)
			used = used.Union(holder.Indexes)
		}
	}
	var broken piece.IndexSet // assignments of these indexes would only waste the remaining disks
	for _, assignment := range previous {
		if isGone(assignment.Relay) {
			broken = broken.Union(assignment.Indexes)
		} else if isRecovery || s.ledger.GetStranded(assignment.Relay).SizeBytes > 0 {
			// Pieces that arrived or were stranded after the assignment may occupy its space.
			held := heldByRelay[assignment.Relay]
			pending := assignment.Indexes.Subtract(held)
			freeCount := max(getQuotaBytes(assignment.Relay)/f.estimatePieceBytes()-int64(held.Len()), 0)
			broken = broken.Union(pending.Subtract(pending.TakeLowest(int(min(freeCount, int64(pending.Len()))))))
		}
	}
	for _, assignment := range previous {
		if kept := assignment.Indexes.Subtract(broken); !kept.IsEmpty() {
			indexesByRelay[assignment.Relay] = indexesByRelay[assignment.Relay].Union(kept)
			used = used.Union(kept)
		}
	}

	routed, maxRelayCount := base.Indexes, 0
	routeIndex := func(index uint8) bool {
		isAssigned := func(relay fleet.NodeID) bool {
			return indexesByRelay[relay].Contains(index) && routes.hasReportedSince(relay, minReportTime, now)
		}
		hasRoom := func(relay fleet.NodeID) bool {
			carriableCount := countCarriablePieces(int(f.K), f.estimatePieceBytes(), getQuotaBytes(relay))
			if usesReserve {
				carriableCount = int(min(int64(f.K), getQuotaBytes(relay)/f.estimatePieceBytes()))
			}
			return indexesByRelay[relay].Len() < carriableCount && routes.hasReportedSince(relay, minReportTime, now)
		}
		isHolder := func(relay fleet.NodeID) bool { return heldByRelay[relay].Contains(index) && isAssigned(relay) }
		path := graph.findPath(s.config.Self, s.baseID, isHolder, isAssigned)
		if path == nil {
			path = graph.findPath(s.config.Self, s.baseID, isAssigned, hasRoom)
		}
		// A redundant index gets no longer route than the others. Such a route often passes two new relays
		// whose own links are not known yet, and would fill both with the same pieces.
		if !used.Contains(index) && base.CountMissing(f.K, routed) <= 0 && len(path) > maxRelayCount {
			return false
		}
		maxRelayCount = max(maxRelayCount, len(path))
		// A shorter route makes an assignment redundant. Only a connected relay is known not to have used it yet.
		for _, c := range s.contacts {
			if !heldByRelay[c.peer.ID].Contains(index) {
				indexesByRelay[c.peer.ID] = indexesByRelay[c.peer.ID].Subtract(piece.NewIndexSet(index))
			}
		}
		for _, relay := range path {
			indexesByRelay[relay] = indexesByRelay[relay].Union(piece.NewIndexSet(index))
			routed.Add(index)
		}
		return path != nil
	}
	for index := range used.Subtract(base.Indexes).All() {
		routeIndex(index)
	}
	for index := range allIndexes.Subtract(used).Subtract(base.Indexes).All() {
		if routed.Len() >= maxSplitRedundancy*int(f.K) || !routeIndex(index) {
			break
		}
	}

	for _, relay := range slices.Sorted(maps.Keys(indexesByRelay)) {
		if indexes := indexesByRelay[relay].Intersect(routed); !indexes.IsEmpty() {
			assignments = append(assignments, custody.Assignment{Relay: relay, Indexes: indexes})
		}
	}
	return assignments, base.CountMissing(f.K, routed) <= 0 && len(assignments) <= custody.MaxClaimCount
}

// selectPermitted returns the indexes of f that the peer can be rid of again, as far as this node knows.
func (c *Contact) selectPermitted(f *File) piece.IndexSet {
	if c.peer.Role != fleet.RoleRelay {
		return f.Indexes
	}
	s, sizeBytes := c.scheduler, f.getClaim().SizeBytes
	routes, fitsPeer := s.getRoutes(c.now), sizeBytes <= c.getPeerQuota()
	split, remainingBytes := s.getActiveSplit(f.ID, c.now), c.space.freeBytes-sizeBytes
	switch {
	case split != nil && !split.GetAssignedIndexes(c.peer.ID).IsEmpty():
		c.space.awaitsClaims = true
		return split.GetAssignedIndexes(c.peer.ID)
	case fitsPeer && c.awaitsBaseQuota(f):
	case fitsPeer && (routes.mayTravelWhole(f.ID.Station, sizeBytes) || routes.hasWholeRoute(c.peer.ID, sizeBytes)):
		return f.Indexes
	case sizeBytes > routes.baseQuotaBytes && remainingBytes >= sizeBytes, remainingBytes >= getSplitShare(c.peerUsage.QuotaBytes):
		return f.Indexes // the copy protects f, and leaves room for the files that can be delivered
	case !fitsPeer && s.config.Role == fleet.RoleRelay && !s.expectsAssignments(f.ID, c.now) && c.IsPeerCloser():
		return c.selectUnassignedShare(f)
	}
	c.space.awaitsClaims = true
	return piece.IndexSet{}
}

// selectUnassignedShare returns as many indexes of f as the peer can still carry. It prefers those that
// no relay closer to the base has, because each of these relays carries only one share of f.
func (c *Contact) selectUnassignedShare(f *File) piece.IndexSet {
	s, held := c.scheduler, c.GetPeerIndexes(f)
	quotaBytes := c.getPeerQuota() + s.countStrandedBytes(c.peer.ID, f)
	count := countCarriablePieces(int(f.K), f.estimatePieceBytes(), quotaBytes) - held.Len()
	if count <= 0 {
		return piece.IndexSet{}
	}
	candidates := f.Indexes.Subtract(held).Subtract(s.GetBaseHolding(f.ID).Indexes)
	unforwarded := candidates
	for holder := range s.Holders(f.ID) {
		if s.isCloser(holder.ID, s.config.Self) && !s.IsMissing(holder.ID) {
			unforwarded = unforwarded.Subtract(holder.Indexes)
		}
	}
	selected := s.selectRarest(f, unforwarded, count)
	return selected.Union(s.selectRarest(f, candidates.Subtract(selected), count-selected.Len()))
}

// awaitsBaseQuota reports whether f must wait until the base's quota is known, because it would leave
// less than its own size free on the peer. Should f exceed that quota, every file that does not must
// still fit.
func (c *Contact) awaitsBaseQuota(f *File) bool {
	s := c.scheduler
	if s.ledger.GetProfile(s.baseID) != nil {
		return false
	}
	claims := s.getCurrentClaims(f.ID.Station, c.now)
	if claims == nil || len(claims.Files) == 0 || s.measureClaimAge(claims.Files[0], c.now) >= baseQuotaTimeoutSeconds {
		return false
	}
	return c.space.freeBytes+c.countPeerBytes(f.ID) < 2*f.getClaim().SizeBytes
}

// Obstacle is the reason for which a station holds a file back.
type Obstacle uint8

// The obstacles.
const (
	ObstacleNone           Obstacle = iota
	ObstacleBaseTooSmall            // the file exceeds the base's quota
	ObstacleRelaysTooSmall          // the known relays together cannot carry the file
	ObstacleSplitPending            // the file waits for its turn to be divided among relays
)

// FindObstacle returns what keeps a station from sending f.
func (s *Scheduler) FindObstacle(f *File, now fleet.Time) Obstacle {
	routes, sizeBytes := s.getRoutes(now), f.getClaim().SizeBytes
	switch {
	case sizeBytes > routes.baseQuotaBytes:
		return ObstacleBaseTooSmall
	case routes.mayTravelWhole(s.config.Self, sizeBytes), s.getActiveSplit(f.ID, now) != nil, s.IsConnected(s.baseID):
		return ObstacleNone
	}
	if _, isComplete := s.assignIndexes(f, nil, 0, now); !isComplete || s.claims.split.State == custody.SplitSuspended {
		return ObstacleRelaysTooSmall
	}
	return ObstacleSplitPending
}
