package scheduler

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

const (
	// reconnectSeconds is the longest gap after which a contact continues the peer's previous
	// visit, so that an unstable link does not overwrite the history.
	reconnectSeconds = 120
	// profileRenewalSeconds is the age at which a node that has a contact publishes its profile again.
	profileRenewalSeconds = 3600
	// maxProfileCopiesPerSecond bounds the rate at which all contacts together get new profiles of this node, to 14 kB/s.
	maxProfileCopiesPerSecond = 8
)

// HasContacts reports whether this node has any contact without a [LinkLimit].
func (s *Scheduler) HasContacts() bool {
	return slices.ContainsFunc(s.contacts, func(c *Contact) bool { return !c.isLimited() })
}

// CountContacts returns the number of open contacts.
func (s *Scheduler) CountContacts() int { return len(s.contacts) }

// IsConnected reports whether this node has a contact with node that has no [LinkLimit].
func (s *Scheduler) IsConnected(node fleet.NodeID) bool {
	return slices.ContainsFunc(s.contacts, func(c *Contact) bool { return c.peer.ID == node && !c.isLimited() })
}

// GetLastReportTime returns the time up to which the contacts of node are known, or 0 if it is unknown.
func (s *Scheduler) GetLastReportTime(node fleet.NodeID, now fleet.Time) fleet.Time {
	if node == s.config.Self || s.IsConnected(node) {
		return now
	}
	if profile := s.ledger.GetProfile(node); profile != nil {
		return min(profile.Time, now)
	}
	return 0
}

// Visits returns this node's recent contacts, oldest first. The caller must not modify or keep them.
func (s *Scheduler) Visits() []custody.Visit { return s.profile.Visits }

func (s *Scheduler) restoreProfile() {
	if previous := s.ledger.GetProfile(s.config.Self); previous != nil {
		s.profile = cloneProfile(previous)
		for i, visit := range s.profile.Visits { // a crash leaves visits open
			s.profile.Visits[i].LinkBytes = max(visit.LinkBytes, 1)
		}
	}
	s.profile.Role, s.profile.VehicleKind, s.isProfileDirty = s.config.Role, s.config.Kind, true
	if s.config.Role == fleet.RoleStation {
		s.profile.Stations = []fleet.NodeID{s.config.Self}
		s.interrupted = findInterruptedVisits(s.profile.Visits)
	}
}

func cloneProfile(profile *custody.Profile) custody.Profile {
	clone := *profile
	clone.Stations, clone.Visits = slices.Clone(profile.Stations), slices.Clone(profile.Visits)
	return clone
}

// isProfileOutdated reports whether a contact has outlasted the time or the quota in the published profile.
// A quota that follows the free space of a file system counts when it has changed by an eighth.
func (s *Scheduler) isProfileOutdated(now fleet.Time) bool {
	ageSeconds, addedBytes := now-s.profile.Time, s.usage.QuotaBytes-s.profile.Usage.QuotaBytes
	return len(s.contacts) > 0 &&
		(max(ageSeconds, -ageSeconds) >= profileRenewalSeconds || max(addedBytes, -addedBytes) > s.profile.Usage.QuotaBytes/8)
}

// isProfileDeferred paces the profiles of a node with many contacts. Each contact changes the profile and gets
// every version, which would cost the square of their number.
func (s *Scheduler) isProfileDeferred(now fleet.Time) bool {
	ageSeconds, published := now-s.profile.Time, s.ledger.GetProfile(s.config.Self)
	return ageSeconds >= 0 && ageSeconds < fleet.Time(len(s.contacts)/maxProfileCopiesPerSecond) && published != nil && slices.Equal(published.Stations, s.profile.Stations)
}

func (s *Scheduler) publishProfile(now fleet.Time) {
	if s.hasNewPeerProfile { // A contact that never ends must carry its stations' hints too.
		for _, c := range s.contacts {
			s.adoptStations(c.peer)
		}
		s.hasNewPeerProfile = false
	}
	s.addContestingStations()
	if !s.isProfileDirty && !s.isProfileOutdated(now) || s.isProfileDeferred(now) {
		return
	}
	s.profile.Time, s.profile.Usage, s.isProfileDirty = now, s.usage, false
	s.ledger.PublishProfile(cloneProfile(&s.profile))
}

// findVisit returns the newest visit of peer, or nil.
func (s *Scheduler) findVisit(peer fleet.NodeID) *custody.Visit {
	for i, visit := range slices.Backward(s.profile.Visits) {
		if visit.Peer == peer {
			return &s.profile.Visits[i]
		}
	}
	return nil
}

// beginVisit opens a visit, which has no link bytes until it ends. If it continues one, it returns
// the bytes of that.
func (s *Scheduler) beginVisit(now fleet.Time, peer Peer) (earlierLinkBytes int64) {
	s.isProfileDirty = true
	delete(s.interrupted.unreportedRelays, peer.ID)
	if peer.Role == fleet.RoleStation {
		s.addStation(peer.ID)
	}
	previous := s.findVisit(peer.ID)
	if previous != nil && now >= previous.Start && now <= previous.End()+reconnectSeconds {
		earlierLinkBytes, previous.LinkBytes = previous.LinkBytes, 0
		return earlierLinkBytes
	}
	visits := s.profile.Visits
	if len(visits) >= custody.MaxVisitCount {
		// The last visit of the base stays, because it shows that this relay reaches the base.
		oldest := 0
		if isBaseVisit(visits[0]) && !slices.ContainsFunc(visits[1:], isBaseVisit) {
			oldest = 1
		}
		visits = slices.Delete(visits, oldest, oldest+1)
	}
	s.profile.Visits = append(visits, custody.Visit{Peer: peer.ID, PeerRole: peer.Role, Start: now})
	return 0
}

func isBaseVisit(visit custody.Visit) bool { return visit.PeerRole == fleet.RoleBase }

func (s *Scheduler) endVisit(now fleet.Time, peer Peer, linkBytes int64, isCut bool) {
	s.isProfileDirty = true
	if visit := s.findVisit(peer.ID); visit != nil {
		const maxDurationSeconds = 365 * 24 * 3600
		visit.DurationSeconds = int(min(max(now-visit.Start, 0), maxDurationSeconds))
		visit.LinkBytes = max(visit.LinkBytes+linkBytes, 1) // 0 marks an open visit
		visit.IsCut = isCut
	}
	s.updateServedStations(now, peer)
}
