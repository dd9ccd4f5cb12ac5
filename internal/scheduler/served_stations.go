package scheduler

import (
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// This file decides which stations a relay serves, and so whose hints it gets. See docs/formats/gossip.md.

// updateServedStations follows the end of a visit.
func (s *Scheduler) updateServedStations(now fleet.Time, peer Peer) {
	switch {
	case s.config.Role != fleet.RoleRelay:
	case peer.Role == fleet.RoleStation:
		s.profile.Stations = slices.DeleteFunc(s.profile.Stations, func(station fleet.NodeID) bool {
			return s.isFormerStation(station) && !s.carriesForStation(station)
		})
	default:
		s.adoptStations(peer)
		s.expireCalledStations(now, peer)
	}
}

// carriesForStation reports whether this node carries for a relay among its visits that serves station.
func (s *Scheduler) carriesForStation(station fleet.NodeID) bool {
	return slices.ContainsFunc(s.profile.Visits, func(visit custody.Visit) bool {
		profile := s.ledger.GetProfile(visit.Peer)
		return visit.PeerRole == fleet.RoleRelay && profile != nil && slices.Contains(profile.Stations, station) && s.carriesFor(visit.Peer, profile)
	})
}

// carriesFor reports whether relay has a longer path to the base than this node, or has not used its own path between two
// of their meetings while this node has. A hop count alone would trust a visit of the base for ever.
func (s *Scheduler) carriesFor(relay fleet.NodeID, profile *custody.Profile) bool {
	ownHopCount, hopCount := s.findHopCount(s.config.Self), s.findHopCount(relay)
	if isShorterPath(ownHopCount, hopCount) {
		return true
	}
	if profile.VehicleKind == fleet.KindGateway { // Its callers would adopt all its stations during each outage.
		return false
	}
	uploadTime := findLastVisitEnd(profile, func(visit custody.Visit) bool { return s.isCloserVisit(visit, hopCount) })
	firstMeetingTime, lastMeetingTime := fleet.Time(math.MaxInt64), fleet.Time(math.MinInt64)
	for _, visit := range s.profile.Visits {
		if visit.Peer == relay && getVisitEnd(visit) > uploadTime {
			firstMeetingTime, lastMeetingTime = min(firstMeetingTime, max(visit.Start, uploadTime)), getVisitEnd(visit)
		}
	}
	baseVisitTime := findLastVisitEnd(&s.profile, isBaseVisit)
	return slices.ContainsFunc(s.profile.Visits, func(visit custody.Visit) bool {
		isBetween := visit.Peer != relay && getVisitEnd(visit) >= firstMeetingTime && visit.Start <= lastMeetingTime
		return isBetween && (s.isCloserVisit(visit, ownHopCount) || findLastVisitEnd(s.ledger.GetProfile(visit.Peer), isBaseVisit) > baseVisitTime)
	})
}

// isCloserVisit reports whether the peer of visit is the base, or has a shorter path to it than hopCount.
func (s *Scheduler) isCloserVisit(visit custody.Visit, hopCount int) bool {
	return isBaseVisit(visit) || isShorterPath(s.findHopCount(visit.Peer), hopCount)
}

// findLastVisitEnd returns the latest end of a selected visit of a relay, or 0. profile may be nil.
func findLastVisitEnd(profile *custody.Profile, isSelected func(custody.Visit) bool) (end fleet.Time) {
	if profile == nil || profile.Role != fleet.RoleRelay {
		return 0
	}
	for _, visit := range slices.Backward(profile.Visits) {
		if getVisitEnd(visit) > end && isSelected(visit) {
			end = getVisitEnd(visit)
		}
	}
	return end
}

// getVisitEnd returns the maximum time for an open visit.
func getVisitEnd(visit custody.Visit) fleet.Time {
	if visit.LinkBytes == 0 {
		return math.MaxInt64
	}
	return visit.End()
}

// expireCalledStations makes a gateway of a large fleet stop serving a station that no caller has served for
// minSilenceSeconds. After enough changes of routes it would otherwise serve all.
func (s *Scheduler) expireCalledStations(now fleet.Time, caller Peer) {
	profile := s.ledger.GetProfile(caller.ID)
	if profile == nil || !s.IsGateway() || !s.ledger.IsLargeFleet() {
		return
	}
	for _, station := range profile.Stations {
		delete(s.uncalledSince, station)
	}
	s.profile.Stations = slices.DeleteFunc(s.profile.Stations, func(station fleet.NodeID) bool {
		since, isKnown := s.uncalledSince[station]
		if !isKnown || since > now {
			since, s.uncalledSince[station] = now, now
		}
		return now-since > minSilenceSeconds && s.isFormerStation(station)
	})
}

// adoptStations makes a relay serve the stations of the relays that it carries for, and of the first that it meets
// unless that serves many. A gateway carries for all that call at it.
func (s *Scheduler) adoptStations(peer Peer) {
	profile := s.ledger.GetProfile(peer.ID)
	if profile == nil || s.config.Role != fleet.RoleRelay || peer.Role != fleet.RoleRelay {
		return
	}
	isNew := func(station fleet.NodeID) bool { return !slices.Contains(s.profile.Stations, station) }
	isFirst := len(s.profile.Stations) == 0 && len(profile.Stations) <= custody.MaxSmallFleetCount
	if slices.ContainsFunc(profile.Stations, isNew) && (isFirst || s.IsGateway() || s.carriesFor(peer.ID, profile)) {
		for _, station := range profile.Stations {
			s.addStation(station)
		}
	}
}

// addStation subscribes a relay to the hints about a station.
func (s *Scheduler) addStation(station fleet.NodeID) {
	if s.config.Role == fleet.RoleRelay && !slices.Contains(s.profile.Stations, station) {
		// The list can be full if it was copied from another relay.
		kept := s.profile.Stations[max(len(s.profile.Stations)+1-custody.MaxStationCount, 0):]
		s.profile.Stations, s.isProfileDirty = append(kept, station), true
	}
}

// addCarriedStation makes a relay of a small fleet serve a station of which it has pieces. In a large fleet its holdings
// subscribe it to fewer hints.
func (s *Scheduler) addCarriedStation(station fleet.NodeID) {
	if !s.ledger.IsLargeFleet() {
		s.addStation(station)
	}
}

// addContestingStations does the same in a large fleet once the disk may be contested. Splits and the recovery from
// deadlocks need all hints of each relay that holds a part.
func (s *Scheduler) addContestingStations() {
	if s.config.Role != fleet.RoleRelay || !s.ledger.IsLargeFleet() || !s.ledger.MayBeContested(s.usage) {
		return
	}
	for index, chunk := range s.inventory.chunks {
		if index == 0 || chunk.id.Station != s.inventory.chunks[index-1].id.Station {
			s.addStation(chunk.id.Station)
		}
	}
}

// isFormerStation reports whether station is not in the history, and no piece of it needs the relay to serve it.
func (s *Scheduler) isFormerStation(station fleet.NodeID) bool {
	return s.findVisit(station) == nil && (!s.ledger.MayBeContested(s.usage) ||
		!slices.ContainsFunc(s.inventory.chunks, func(chunk *fileChunk) bool { return chunk.id.Station == station }))
}
