package custody

import (
	"slices"

	"courier/internal/fleet"
)

// This file has the rules by which a node of a large fleet hears of, and keeps, only its neighborhood. There a relay
// does not serve a station of which it merely carries pieces. See journal/gossip-in-a-large-fleet.md.

const (
	// maxMediumFleetCount is the number of stations beyond which a fleet is large.
	maxMediumFleetCount = 4 * MaxSmallFleetCount
	// minProfileGapSeconds is by how much a third relay's profile must be newer than the peer's. Each of its contacts
	// changes it twice.
	minProfileGapSeconds = 15 * 60
	// retentionSeconds is the age up to which a node keeps the reports of a node that does not concern it.
	retentionSeconds     = 24 * 3600
	pruneIntervalSeconds = retentionSeconds / 4
)

// IsLargeFleet reports whether this run has known more than 64 stations, or has met a base or a gateway that has.
func (l *Ledger) IsLargeFleet() bool { return l.index.isLargeFleet }

// listCarriedStations returns the stations that a relay has holdings of and does not serve, up to [MaxStationCount].
func (l *Ledger) listCarriedStations() (stations []fleet.NodeID) {
	if !l.IsLargeFleet() || !l.self.hasRole(fleet.RoleRelay) {
		return nil
	}
	for _, f := range l.self.feeds {
		if len(stations) < MaxStationCount && f.hasHoldings() && !slices.Contains(l.listOwnStations(), f.station) {
			stations = append(stations, f.station)
		}
	}
	return stations
}

// iterateQueryingStations yields the stations that have an open [PieceQuery].
func (l *Ledger) iterateQueryingStations(yield func(fleet.NodeID) bool) {
	for _, a := range l.queriers {
		if l.GetPieceQuery(a.id).Token != 0 && !yield(a.id) {
			return
		}
	}
}

func (l *Ledger) isOwnOrCarried(station fleet.NodeID) bool {
	f := l.self.findFeed(station)
	return f != nil && f.hasHoldings() || slices.Contains(l.listOwnStations(), station)
}

func (s *Summary) addCarriedStation(station fleet.NodeID) {
	x := s.exchange
	if x != nil && station != 0 && x.receiverRole == fleet.RoleRelay && x.ledger.IsLargeFleet() && !x.takesHints(station) && len(x.carriedStations) < 2*MaxStationCount {
		x.carriedStations[station], x.plannedRevision = true, 0
	}
}

// selectThirdReports removes from the reports of a third node a those that peer can do without: a relay's profile
// that is hardly newer than the peer's, and what only operators read, unless it is on its way to the base.
func (l *Ledger) selectThirdReports(reports []*Record, a *author, peer *Summary) []*Record {
	cursor := peer.authors[a.id]
	return slices.DeleteFunc(reports, func(record *Record) bool {
		switch record.kind {
		case KindProfile:
			gapSeconds := a.profile.Time - cursor.profileTime
			if cursor.profileTime != 0 && gapSeconds >= 0 && gapSeconds < minProfileGapSeconds && a.hasRole(fleet.RoleRelay) {
				return true
			}
			cursor.profileTime = a.profile.Time
		case KindHealth, KindSettings, KindLog:
			stations := a.listServedStations()
			return len(stations) > 0 && !slices.ContainsFunc(stations, peer.exchange.servesStation)
		default:
		}
		return false
	})
}

// PruneHints makes a relay or a station of a large fleet forget the hints about the stations that it neither serves nor
// carries, and the old reports of the nodes that concern none of those and that it has not met recently. A peer sends
// them again when they are needed. It acts at most every six hours.
func (l *Ledger) PruneHints(now fleet.Time) {
	if !l.IsLargeFleet() || len(l.listOwnStations()) == 0 || max(now-l.prunedAt, l.prunedAt-now) < pruneIntervalSeconds {
		return
	}
	l.prunedAt = now
	isServed, isNeeded := map[fleet.NodeID]bool{}, map[fleet.NodeID]bool{}
	for _, station := range l.listOwnStations() {
		isServed[station] = true
	}
	for _, station := range slices.AppendSeq(slices.Collect(l.self.iterateStations), l.iterateQueryingStations) {
		isNeeded[station] = true
	}
	isMet := map[fleet.NodeID]bool{}
	for _, visit := range l.self.profile.Visits {
		isMet[visit.Peer] = true
	}
	// A deadlock involves the claims and the routes of every station that shares a relay, however slow its reports are.
	isContested := slices.ContainsFunc(l.listOwnStations(), func(station fleet.NodeID) bool {
		return slices.ContainsFunc(l.index.byStation[station], func(a *author) bool { return a.hasRole(fleet.RoleRelay) && l.MayBeContested(a.profile.Usage) })
	})
	for _, a := range slices.Clone(l.authors) {
		l.dropFeeds(a, func(f *feed) bool {
			return f.station != 0 && (!isNeeded[f.station] || !f.hasEntries() && f.station != a.id)
		})
		isRecent := a.profile != nil && max(now-a.profile.Time, a.profile.Time-now) < retentionSeconds
		isKept := isContested || isRecent || a == l.self || isMet[a.id] || isNeeded[a.id] || l.getAuthorRole(a) == fleet.RoleBase ||
			slices.ContainsFunc(a.feeds, func(f *feed) bool { return f.station != 0 }) ||
			slices.ContainsFunc(a.listServedStations(), func(station fleet.NodeID) bool { return isServed[station] })
		if !isKept {
			l.removeAuthor(a)
		}
	}
}

// removeAuthor forgets the hints of a. Its certificates stay.
func (l *Ledger) removeAuthor(a *author) {
	l.dropFeeds(a, func(*feed) bool { return true })
	delete(l.authorByID, a.id)
	for _, authors := range []*[]*author{&l.authors, &l.requesters, &l.queriers, &l.index.hubs, &l.index.unassigned} {
		*authors = setMembership(*authors, a, false)
	}
}
