package scheduler

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// An ordinary split waits for relays to return. Where each relay visits only once, an open split assigns
// indexes to a relay during its first visit instead, and relies on further relays for the rest.

// redispatchFactor spaces the repetitions of an open split that gets no ack: pieces stop counting when
// their file is this many times as old as when they left.
const redispatchFactor = 3

// planOpenSplit returns a split over the connected relays that are on their first visit, if one of
// candidates needs it.
func (s *Scheduler) planOpenSplit(previous custody.Split, candidates []*File, now fleet.Time) (split custody.Split, isPlanned bool) {
	var newRelays []fleet.NodeID
	for _, c := range s.contacts {
		if s.findOnlyVisit(c.peer.ID) != nil && s.isInService(c.peer.ID) {
			newRelays = append(newRelays, c.peer.ID)
		}
	}
	current := s.inventory.find(previous.ID)
	if len(newRelays) == 0 || current != nil && previous.State != custody.SplitRequested && !s.expectsNewRelays(current) {
		return split, false
	}
	index := slices.IndexFunc(candidates, func(f *File) bool {
		return f.getClaim().SizeBytes <= s.getRoutes(now).baseQuotaBytes && s.expectsNewRelays(f) && !s.isDispatched(f, newRelays, now)
	})
	if index < 0 || previous.State != custody.SplitActive && s.hasCompetingSplit(now) {
		return split, false
	}
	f := candidates[index]
	split = custody.Split{State: custody.SplitActive, Claim: custody.Claim{ID: f.ID, Time: f.AcceptedAt, SizeBytes: f.estimatePieceBytes()}, K: f.K}
	slices.Sort(newRelays)
	for _, relay := range slices.Compact(newRelays) {
		indexes := s.getHolding(relay, f.ID).Indexes
		if previous.State == custody.SplitActive && previous.ID == f.ID {
			indexes = indexes.Union(previous.GetAssignedIndexes(relay))
		}
		indexes = indexes.Union(s.selectRarest(f, f.Indexes.Subtract(indexes), max(s.countPiecesForRelay(f, relay)-indexes.Len(), 0)))
		split.Assignments = append(split.Assignments, custody.Assignment{Relay: relay, Indexes: indexes})
	}
	return split, true
}

// hasCompetingSplit reports whether a station that shares relays with this one has an active split.
func (s *Scheduler) hasCompetingSplit(now fleet.Time) bool {
	return slices.ContainsFunc(s.getRoutes(now).stations, func(station fleet.NodeID) bool {
		claims := s.getCurrentClaims(station, now)
		return station != s.config.Self && claims != nil && claims.Split.State == custody.SplitActive && s.sharesRelayWith(station)
	})
}

// findOnlyVisit returns the visit of relay to this station, or nil unless it has recorded exactly one.
func (s *Scheduler) findOnlyVisit(relay fleet.NodeID) *custody.Visit {
	profile := s.ledger.GetProfile(relay)
	if profile == nil || profile.Role != fleet.RoleRelay {
		return nil
	}
	isOwnVisit := func(visit custody.Visit) bool { return visit.Peer == s.config.Self }
	index := slices.IndexFunc(profile.Visits, isOwnVisit)
	if index < 0 || slices.ContainsFunc(profile.Visits[index+1:], isOwnVisit) {
		return nil
	}
	return &profile.Visits[index]
}

// countPiecesForRelay requires that relay has a profile.
func (s *Scheduler) countPiecesForRelay(f *File, relay fleet.NodeID) int {
	quotaBytes := s.getUsableQuota(relay, s.ledger.GetProfile(relay).Usage.QuotaBytes)
	return countCarriablePieces(int(f.K), f.estimatePieceBytes(), quotaBytes)
}

// expectsNewRelays reports whether the relays that have visited once since f was accepted, and are now
// overdue, could together have held f. An open split is then completed whether those relays return or
// similar ones follow.
func (s *Scheduler) expectsNewRelays(f *File) bool {
	pieceCount := 0
	for relay := range s.ledger.Profiles() {
		if visit := s.findOnlyVisit(relay); visit != nil && visit.Start >= f.AcceptedAt && s.IsOverdue(relay) {
			pieceCount += s.countPiecesForRelay(f, relay)
		}
	}
	return pieceCount >= int(f.K)
}

// isDispatched reports whether enough pieces of f have recently left on relays other than excluded.
func (s *Scheduler) isDispatched(f *File, excluded []fleet.NodeID, now fleet.Time) bool {
	base := s.GetBaseHolding(f.ID)
	indexes := base.Indexes
	for holder := range s.Holders(f.ID) {
		departureAge := s.getLastReportTime(holder.ID, now) - f.AcceptedAt
		if !slices.Contains(excluded, holder.ID) && now-f.AcceptedAt < redispatchFactor*departureAge {
			indexes = indexes.Union(holder.Indexes)
		}
	}
	return base.CountMissing(f.K, indexes) <= 0
}
