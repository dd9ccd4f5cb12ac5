package scheduler

import (
	"courier/internal/custody"
	"courier/internal/fleet"
)

// The limits of the silence after which a node is overdue.
const (
	minOverdueSeconds fleet.Time = 2 * 24 * 3600
	maxOverdueSeconds fleet.Time = 14 * 24 * 3600
)

// maxClockLead is how far in the future a profile may be dated and still count as current.
const maxClockLead fleet.Time = 24 * 3600

// overdueCache has the results of [Scheduler.IsOverdue] at the time now. The maps are computed on
// demand, and are nil after the time, a profile or a mark has changed.
type overdueCache struct {
	now             fleet.Time
	isOverdueByNode map[fleet.NodeID]bool
	// lastVisitByPeer is the end of the newest visit that any node has recorded with each peer.
	lastVisitByPeer map[fleet.NodeID]fleet.Time
	// usableHopCounts has the hop counts over the relays that are in service and not overdue.
	usableHopCounts map[fleet.NodeID]int
}

// SetTime sets the time at which nodes are judged overdue. [Scheduler.Publish] also sets it.
func (s *Scheduler) SetTime(now fleet.Time) {
	if now != s.overdue.now {
		s.overdue = overdueCache{now: now}
	}
}

// GetTime returns the latest argument of [Scheduler.SetTime].
func (s *Scheduler) GetTime() fleet.Time { return s.overdue.now }

// GetLastSeenTime returns the time of the newest known contact of node, or 0 if none is known.
func (s *Scheduler) GetLastSeenTime(node fleet.NodeID) fleet.Time {
	cache := &s.overdue
	if cache.lastVisitByPeer == nil {
		cache.lastVisitByPeer = map[fleet.NodeID]fleet.Time{}
		for _, profile := range s.ledger.Profiles() {
			for _, visit := range profile.Visits {
				// A visit dated in the future would hide its peer's silence until that date.
				if end := visit.End(); end <= cache.now && end > cache.lastVisitByPeer[visit.Peer] {
					cache.lastVisitByPeer[visit.Peer] = end
				}
			}
		}
	}
	return max(cache.lastVisitByPeer[node], s.getReportTime(node))
}

// getReportTime is [Scheduler.GetLastReportTime], except that it returns 0 for a profile that a wrong clock
// has dated in the future, and whose age is therefore unknown.
func (s *Scheduler) getReportTime(node fleet.NodeID) fleet.Time {
	profile, now := s.ledger.GetProfile(node), s.overdue.now
	if profile != nil && profile.Time > now+maxClockLead && node != s.config.Self && !s.IsConnected(node) {
		return 0
	}
	return s.GetLastReportTime(node, now)
}

// IsOverdue reports whether node has been silent for much longer than is usual for it. The silence
// of a relay that is marked as away starts when it is due back.
func (s *Scheduler) IsOverdue(node fleet.NodeID) bool {
	cache := &s.overdue
	if isOverdue, isCached := cache.isOverdueByNode[node]; isCached {
		return isOverdue
	}
	var visits []custody.Visit
	profile := s.ledger.GetProfile(node)
	if profile != nil {
		visits = profile.Visits
	}
	cutoff := cache.now - custody.ComputeSilenceTimeout(visits, minOverdueSeconds, maxOverdueSeconds)
	isOverdue, reportTime := false, s.getReportTime(node)
	if reportTime == 0 && profile != nil && profile.Time > cache.now+maxClockLead {
		cutoff = max(cutoff, 1) // a report of unknown age is not recent, even if this node's clock is in 1970
	}
	// The node's own report usually decides, which avoids reading the visits of all the others.
	if max(reportTime, s.ledger.GetMark(node).Until) < cutoff {
		lastSeen := s.GetLastSeenTime(node)
		isOverdue = lastSeen < cutoff && (lastSeen > 0 || profile != nil)
	}
	if cache.isOverdueByNode == nil {
		cache.isOverdueByNode = map[fleet.NodeID]bool{}
	}
	cache.isOverdueByNode[node] = isOverdue
	return isOverdue
}

// IsMissing reports whether a relay is overdue or marked as lost, so that nobody should rely on its pieces.
func (s *Scheduler) IsMissing(relay fleet.NodeID) bool {
	return s.ledger.GetMark(relay).State == custody.RelayLost || s.IsOverdue(relay)
}
