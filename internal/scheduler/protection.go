package scheduler

import (
	"iter"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// Holder is a relay and its pieces of one file.
type Holder struct {
	ID      fleet.NodeID
	Indexes piece.IndexSet
}

// FileState is what a node knows about an unsettled file.
type FileState struct {
	// Protected is the result of [Scheduler.IsProtected], and false for a file outside the inventory.
	Protected bool
	// Holders are the relays that have published pieces of the file.
	Holders     []Holder
	BaseIndexes piece.IndexSet
}

// Describe returns what the node knows about a file.
func (s *Scheduler) Describe(id manifest.FileID) FileState {
	f := s.inventory.find(id)
	return FileState{
		Protected:   f != nil && s.IsProtected(f.Header),
		Holders:     s.ListPublishedHolders(id),
		BaseIndexes: s.GetBaseHolding(id).Indexes,
	}
}

// ListPublishedHolders returns the relays that have published pieces of a file, missing ones included. A relay
// lists itself also between its start and its first contact, when it has not published its holdings again.
func (s *Scheduler) ListPublishedHolders(id manifest.FileID) []Holder {
	holders := slices.Collect(s.publishedHolders(id))
	if s.config.Role != fleet.RoleRelay || slices.ContainsFunc(holders, func(holder Holder) bool { return holder.ID == s.config.Self }) {
		return holders
	}
	if f := s.inventory.find(id); f != nil && !f.Indexes.IsEmpty() {
		holders = append(holders, Holder{s.config.Self, f.Indexes})
	}
	return holders
}

// GetBaseHolding returns the last known progress of a file at the base.
func (s *Scheduler) GetBaseHolding(id manifest.FileID) custody.Holding {
	chunk, offset := custody.LocateFile(id)
	return s.ledger.GetHoldings(s.baseID, chunk).Find(offset)
}

func (s *Scheduler) publishedHolders(id manifest.FileID) iter.Seq[Holder] {
	return func(yield func(Holder) bool) {
		chunk, offset := custody.LocateFile(id)
		for holder, holdings := range s.ledger.IterateHoldings(chunk) {
			indexes := holdings.FindIndexes(offset)
			if holder != s.baseID && !indexes.IsEmpty() && !yield(Holder{holder, indexes}) {
				return
			}
		}
	}
}

// Holders iterates over the relays that have published pieces of a file, this node included, and
// then over this node's unconfirmed transfers to relays. A relay can occur in both parts. Relays
// that are marked as lost are left out.
func (s *Scheduler) Holders(id manifest.FileID) iter.Seq[Holder] {
	return func(yield func(Holder) bool) {
		for holder := range s.publishedHolders(id) {
			if s.ledger.GetMark(holder.ID).State != custody.RelayLost && !yield(holder) {
				return
			}
		}
		for _, c := range s.contacts {
			transfer, isOffered := c.offered[id]
			if isOffered && c.peer.Role == fleet.RoleRelay && !c.isLimited() && !yield(Holder{c.peer.ID, transfer.Indexes}) {
				return
			}
		}
	}
}

// CountOtherHolders returns the number of results of [Scheduler.Holders] besides the peer, without reading their indexes.
func (c *Contact) CountOtherHolders(f *File) (count int) {
	s := c.scheduler
	cache, offset := c.loadHoldings(f)
	if !cache.hasHolderOffsets {
		cache.hasHolderOffsets = true
		for id, holdings := range s.ledger.IterateHoldings(cache.chunk) {
			if id != s.baseID && id != c.peer.ID && s.ledger.GetMark(id).State != custody.RelayLost {
				cache.holderOffsets = append(cache.holderOffsets, holdings.Levels()[0])
			}
		}
	}
	mask := piece.NewIndexSet(offset)
	for _, offsets := range cache.holderOffsets {
		count += offsets.Intersect(mask).Len() // A branch would be mispredicted.
	}
	for _, other := range s.contacts {
		if other.peer.ID != c.peer.ID && other.peer.Role == fleet.RoleRelay && !other.isLimited() && other.IsOffered(f) {
			count++
		}
	}
	return count
}

// GetHopCount returns the fewest contacts over which a relay is known to reach the base without a
// station: 1 if it has met the base, and 0 if no path is known.
func (s *Scheduler) GetHopCount(relay fleet.NodeID) int {
	if s.hopCounts == nil {
		s.hopCounts = s.computeHopCounts(func(fleet.NodeID) bool { return true })
	}
	return s.hopCounts[relay]
}

// findHopCount equals [Scheduler.GetHopCount], but does not search the fleet for a relay within two contacts of the base.
func (s *Scheduler) findHopCount(relay fleet.NodeID) int {
	hasVisit := func(id fleet.NodeID, isSelected func(custody.Visit) bool) bool {
		profile := s.ledger.GetProfile(id)
		return profile != nil && profile.Role == fleet.RoleRelay && slices.ContainsFunc(profile.Visits, isSelected)
	}
	switch profile := s.ledger.GetProfile(relay); {
	case s.hopCounts != nil || profile == nil || profile.Role != fleet.RoleRelay:
		return s.hopCounts[relay]
	case hasVisit(relay, isBaseVisit):
		return 1
	case hasVisit(relay, func(visit custody.Visit) bool { return hasVisit(visit.Peer, isBaseVisit) }):
		return 2
	}
	return s.GetHopCount(relay)
}

// computeHopCounts is a breadth-first search from the base over the visits that relays have published.
// It includes only the relays that satisfy isUsable.
func (s *Scheduler) computeHopCounts(isUsable func(fleet.NodeID) bool) map[fleet.NodeID]int {
	hopCounts := map[fleet.NodeID]int{}
	for hopCount, previousSize := 1, -1; len(hopCounts) > previousSize; hopCount++ {
		previousSize = len(hopCounts)
		isCloser := func(visit custody.Visit) bool {
			return isBaseVisit(visit) || hopCount > 1 && hopCounts[visit.Peer] == hopCount-1
		}
		for id, profile := range s.ledger.Profiles() {
			if profile.Role == fleet.RoleRelay && hopCounts[id] == 0 && slices.ContainsFunc(profile.Visits, isCloser) && isUsable(id) {
				hopCounts[id] = hopCount
			}
		}
	}
	return hopCounts
}

// isInService reports whether node is marked neither as lost nor as retired.
func (s *Scheduler) isInService(node fleet.NodeID) bool {
	state := s.ledger.GetMark(node).State
	return state != custody.RelayLost && state != custody.RelayRetired
}

// CanProtect reports whether a relay is in service, not overdue, and known to reach the base, directly
// or over other such relays.
func (s *Scheduler) CanProtect(relay fleet.NodeID) bool {
	if hopCount := s.GetHopCount(relay); hopCount <= 1 {
		return hopCount == 1 && s.canForward(relay)
	}
	if s.overdue.usableHopCounts == nil {
		s.overdue.usableHopCounts = s.computeHopCounts(s.canForward)
	}
	return s.overdue.usableHopCounts[relay] > 0
}

func (s *Scheduler) canForward(relay fleet.NodeID) bool {
	return s.isInService(relay) && !s.IsOverdue(relay)
}

// IsProtected reports whether k distinct indexes remain after the loss of the station and of any
// header.LossTolerance relays. It counts only the relays of [Scheduler.CanProtect]: the base may drop
// the pieces of an incomplete file.
func (s *Scheduler) IsProtected(header manifest.Header) bool {
	holders := make([]piece.IndexSet, 0, 64) // on the stack
	for holder := range s.publishedHolders(header.ID) {
		if s.CanProtect(holder.ID) {
			holders = append(holders, holder.Indexes)
		}
	}
	slices.SortFunc(holders, func(a, b piece.IndexSet) int { return b.Len() - a.Len() })
	base := s.GetBaseHolding(header.ID)
	search := lossSearch{requiredCount: int(header.K) + int(base.ExtraCount), remainingSteps: maxLossSearchSteps}
	return search.survivesLosses(piece.IndexSet{}, holders, int(header.LossTolerance))
}

const maxLossSearchSteps = 1 << 14

// lossSearch looks for a set of lost holders that leaves too few indexes. The problem is NP-hard, so
// a search that exceeds its steps reports the file as unprotected.
type lossSearch struct {
	requiredCount  int
	remainingSteps int
}

func (l *lossSearch) survivesLosses(surviving piece.IndexSet, holders []piece.IndexSet, lossCount int) bool {
	if surviving.Len() >= l.requiredCount {
		return true
	}
	if l.remainingSteps--; len(holders) <= lossCount || l.remainingSteps < 0 {
		return false
	}
	return (lossCount == 0 || l.survivesLosses(surviving, holders[1:], lossCount-1)) &&
		l.survivesLosses(surviving.Union(holders[0]), holders[1:], lossCount)
}
