package scheduler

import (
	"slices"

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
