package custody

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
)

// maxKnownCount bounds the facts, and the ranges of counters, that a [Summary] notes of those that the peer sends.
const maxKnownCount = 1 << 19

// Summary says which records a peer has. During a contact it is the cursor of the gossip:
// [Ledger.ListMissing] advances it over what is sent, and [Summary.Add] over what is received.
type Summary struct {
	// IsBacklogged makes ListMissing postpone the hints of third nodes. A slow peer then gets their
	// newest versions later, instead of a queue of all versions.
	IsBacklogged bool

	node     fleet.NodeID
	stations []fleet.NodeID
	facts    map[factID]bool
	authors  map[fleet.NodeID]*authorCursor
	// backgroundFacts has the facts of prerequisiteKinds that were listed as not urgent, and that an offer could overtake.
	backgroundFacts map[factID]bool
	// knownRangeCount sums the lengths of feedCursor.known.
	knownRangeCount int
	// maxFactCount is the size of facts at which it is next purged, or 0 before the first listing.
	maxFactCount int

	// The cursors in the ledger's change log. postponedCursor also covers what IsBacklogged has postponed.
	logCursor, postponedCursor uint64

	offered   offeredStation
	direct    directRelays
	forgotten forgottenHints
	exchange  *exchange // nil unless the peer speaks protocol version 3
}

type authorCursor struct {
	incarnation Incarnation
	feeds       []*feedCursor // ascending by station
	// profileTime is that of a profile that the peer has, or 0 if that is unknown.
	profileTime fleet.Time
}

// noteProfileTime ignores 0.
func (c *authorCursor) noteProfileTime(time fleet.Time) { c.profileTime = cmp.Or(time, c.profileTime) }

func (c *authorCursor) searchFeed(station fleet.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.feeds, station, func(f *feedCursor, station fleet.NodeID) int { return cmp.Compare(f.station, station) })
}

// NewSummary returns the summary of a node that has no records and takes all.
func NewSummary(node fleet.NodeID) *Summary {
	return &Summary{node: node, facts: map[factID]bool{}, backgroundFacts: map[factID]bool{}, authors: map[fleet.NodeID]*authorCursor{}}
}

// KnowsAuthor reports whether the peer has, or has been sent, a hint of node.
func (s *Summary) KnowsAuthor(node fleet.NodeID) bool { return s.authors[node] != nil }

// GetEpoch returns the run of node whose hints the peer has. It requires [Summary.KnowsAuthor].
func (s *Summary) GetEpoch(node fleet.NodeID) fleet.Epoch { return s.authors[node].incarnation.Epoch }

// Add notes that the peer has record, because it sent it.
func (s *Summary) Add(record *Record) {
	hint, isHint := record.Body.(Hint)
	if !isHint {
		if len(s.facts) < maxKnownCount {
			s.facts[record.factID] = true
		}
		return
	}
	if cursor := s.ensureStatedCursor(record.Author, record.Version.Incarnation, hint.Subject().Station); cursor != nil {
		s.addKnownRange(cursor, counterRange{record.Version.Counter, record.Version.Counter})
		if profile, isProfile := hint.(*Profile); isProfile {
			s.authors[record.Author].noteProfileTime(profile.Time)
		}
	}
	if record.kind == KindHoldings && record.Author == s.node {
		s.addCarriedStation(hint.Subject().Station)
	}
	if profile, ok := hint.(*Profile); ok && record.Author == s.node && s.exchange != nil && !s.exchange.hasPeerProfile {
		s.exchange.hasPeerProfile = true
		if profile.VehicleKind == fleet.KindGateway {
			s.rewindCursors() // It may be the first, which makes the other gateways relevant.
		}
	}
	if profile, ok := hint.(*Profile); ok && record.Author == s.node && !slices.Equal(s.stations, profile.Stations) {
		s.stations = profile.Stations
		if s.exchange != nil {
			s.exchange.plannedRevision = 0
		} else {
			s.rewindCursors()
		}
	}
}

// rewindCursors makes the next listing examine every topic.
func (s *Summary) rewindCursors() { s.logCursor, s.postponedCursor = 0, 0 }

// addKnownRange notes counters that the peer has. Beyond maxKnownCount the peer may get them again.
func (s *Summary) addKnownRange(cursor *feedCursor, added counterRange) {
	cursor.counter = max(cursor.counter, added.last)
	if s.knownRangeCount < maxKnownCount {
		s.knownRangeCount -= len(cursor.known)
		cursor.known = cursor.known.addRange(added)
		s.knownRangeCount += len(cursor.known)
	}
}

// addKnownRanges calls addKnownRange for each range of counters, which it may retain.
func (s *Summary) addKnownRanges(cursor *feedCursor, counters counterSet) {
	if len(cursor.known) == 0 && s.knownRangeCount+len(counters) <= maxKnownCount {
		cursor.known, cursor.counter = counters, max(cursor.counter, counters.getHighest())
		s.knownRangeCount += len(counters)
		return
	}
	for _, r := range counters {
		s.addKnownRange(cursor, r)
	}
}

// findCursor returns nil if there is none.
func (s *Summary) findCursor(author, station fleet.NodeID) *feedCursor {
	if cursor := s.authors[author]; cursor != nil {
		if index, isFound := cursor.searchFeed(station); isFound {
			return cursor.feeds[index]
		}
	}
	return nil
}

// ensureCursor returns what the peer has of a feed, or nil if it knows a newer incarnation.
func (s *Summary) ensureCursor(author fleet.NodeID, incarnation Incarnation, station fleet.NodeID) *feedCursor {
	cursor := s.authors[author]
	if cursor == nil || cursor.incarnation.compare(incarnation) < 0 {
		if cursor != nil {
			for _, f := range cursor.feeds {
				s.knownRangeCount -= len(f.known)
			}
		}
		cursor = &authorCursor{incarnation: incarnation}
		s.authors[author] = cursor
	}
	if cursor.incarnation != incarnation {
		return nil
	}
	index, isFound := cursor.searchFeed(station)
	if !isFound {
		cursor.feeds = slices.Insert(cursor.feeds, index, &feedCursor{station: station})
	}
	return cursor.feeds[index]
}

// ensureStatedCursor is ensureCursor for a feed that the peer names. It returns nil beyond maxFeedCount.
func (s *Summary) ensureStatedCursor(author fleet.NodeID, incarnation Incarnation, station fleet.NodeID) *feedCursor {
	if cursor := s.authors[author]; cursor != nil && cursor.incarnation == incarnation && len(cursor.feeds) >= maxFeedCount {
		if _, isFound := cursor.searchFeed(station); !isFound {
			return nil
		}
	}
	return s.ensureCursor(author, incarnation, station)
}

// forgetRedundantFacts keeps the summary from growing with every ack of a contact that never ends.
func (s *Summary) forgetRedundantFacts(current []*Record) {
	const slackCount = 256
	if len(s.facts) < s.maxFactCount {
		return
	}
	if s.maxFactCount > 0 {
		facts := map[factID]bool{}
		for _, record := range current {
			if s.facts[record.factID] {
				facts[record.factID] = true
			}
		}
		s.facts = facts
	}
	s.maxFactCount = 2*len(s.facts) + slackCount
}
