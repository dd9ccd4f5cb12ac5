package scheduler

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// A relay takes its time from the station or the base that it met last. A station whose clock is ahead of the
// base's therefore divides the fleet, and the reports from the base's part look old in the station's part.

// detectClockLead reports whether this node's clock is ahead of the base's. An old report of the base could also be
// a blackout, so some node on the route must have been visited long after the time in the profile that the visit yielded.
func (s *Scheduler) detectClockLead() bool {
	if now := s.GetTime(); now-s.limitToBaseTime(now) <= maxClockLead {
		return false
	}
	isOwnStation := func(station fleet.NodeID) bool { return slices.Contains(s.profile.Stations, station) }
	for id, profile := range s.ledger.Profiles() {
		isOnRoute := id == s.baseID || profile.Role == fleet.RoleRelay && slices.ContainsFunc(profile.Stations, isOwnStation)
		// A station plans its split before the profile of a new peer arrives.
		isProfilePending := s.config.Role == fleet.RoleStation && s.IsConnected(id)
		if isOnRoute && !isProfilePending && s.GetLastSeenTime(id)-profile.Time > maxClockLead {
			return true
		}
	}
	return false
}

// EstimateClockLag returns the seconds to add to the times in the profile of node, to compare them with now. It is
// 0 unless this node's clock is ahead of the base's, and that profile is dated closer to the base's.
func (s *Scheduler) EstimateClockLag(node fleet.NodeID, now fleet.Time) fleet.Time {
	profile, baseTime := s.ledger.GetProfile(node), s.limitToBaseTime(now)
	if profile == nil || profile.Time-baseTime >= now-profile.Time || !s.getRoutes(now).isClockAhead() {
		return 0
	}
	return now - max(baseTime, profile.Time)
}

// hasReportedSince reports whether relay is known to have worked since this node's clock showed minTime. If that
// clock is ahead, it compares two durations instead, each of which one clock has measured.
func (r *routeMap) hasReportedSince(relay fleet.NodeID, minTime, now fleet.Time) bool {
	return r.scheduler.getLastReportTime(relay, now) >= minTime || r.isClockAhead() && max(r.measureSilence(relay), 0) < r.now-minTime
}

// unknownAgeSeconds exceeds every timeout.
const unknownAgeSeconds fleet.Time = 1 << 40

// measureClaimAge returns the age of claim by this node's clock or by its station's, whichever is greater. A
// claim that is in the future even for its station predates a correction of that clock, and counts as old.
func (s *Scheduler) measureClaimAge(claim custody.Claim, now fleet.Time) fleet.Time {
	if claims := s.ledger.GetClaims(claim.ID.Station); claims != nil {
		now = max(now, claims.Time)
	}
	if claim.Time > now+maxClockLead {
		return unknownAgeSeconds
	}
	return now - claim.Time
}

// getTimeSinceVisit returns a lower bound of the seconds since any node met station, without reading that station's
// clock. It returns unknownAgeSeconds if no history reaches back that far.
func (r *routeMap) getTimeSinceVisit(station fleet.NodeID) fleet.Time {
	if seconds, isCached := r.secondsSinceVisitByStation[station]; isCached {
		return seconds
	}
	seconds := unknownAgeSeconds
	for _, profile := range r.scheduler.ledger.Profiles() {
		// Each later visit bounds the time of the one to station, which matters if the author's clock has stepped back.
		latestTime := profile.Time
		for _, visit := range slices.Backward(profile.Visits) {
			if isOpen := visit.LinkBytes == 0; visit.Peer == station && isOpen {
				latestTime = profile.Time
			} else {
				latestTime = min(latestTime, visit.End())
			}
			if visit.Peer == station {
				seconds = min(seconds, max(r.now, profile.Time)-latestTime)
				break
			}
		}
	}
	if r.secondsSinceVisitByStation == nil {
		r.secondsSinceVisitByStation = map[fleet.NodeID]fleet.Time{}
	}
	r.secondsSinceVisitByStation[station] = seconds
	return seconds
}
