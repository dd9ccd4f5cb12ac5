package custody

import (
	"fmt"
	"slices"
	"sort"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// These bound the memory of a decoded [Summary]. Its counters include those of the sender's own hints.
const (
	maxAuthorCount  = 1 << 16
	maxCounterCount = 2 * maxHintCount
)

// Summary says which records a peer has. During a contact it is the cursor of the gossip:
// [Ledger.ListMissing] advances it over what is sent, and [Summary.Add] over what is received.
type Summary struct {
	node     fleet.NodeID
	stations []fleet.NodeID
	facts    map[factID]bool
	authors  map[fleet.NodeID]*authorCursor
	// listedRevision is the ledger's revision at the last ListMissing for the present stations. What
	// has not changed since is not examined again.
	listedRevision uint64
	// isReturned has the records of the peer's earlier runs that it has been sent, and answeredRuns is
	// its [RestoredRuns] at the last listForgottenCatalogue.
	isReturned   map[*Record]bool
	answeredRuns Body
	// IsBacklogged makes ListMissing postpone the hints of third nodes. A slow peer then gets their
	// newest versions later, instead of a queue of all versions.
	IsBacklogged bool
}

type authorCursor struct {
	incarnation Incarnation
	feeds       []feedCursor
}

// NewSummary returns the summary of a node that has no records.
func NewSummary(node fleet.NodeID) *Summary {
	return &Summary{node: node, facts: map[factID]bool{}, authors: map[fleet.NodeID]*authorCursor{}}
}

// Summarize returns the summary that this node sends at the start of a contact.
func (l *Ledger) Summarize() *Summary {
	s := &Summary{node: l.self.id, facts: make(map[factID]bool, len(l.facts)), authors: make(map[fleet.NodeID]*authorCursor, len(l.authors))}
	if profile := l.GetProfile(l.self.id); profile != nil {
		s.stations = profile.Stations
	}
	for _, record := range l.facts {
		s.facts[record.factID] = true
	}
	cursors := make([]authorCursor, len(l.authors))
	for index, a := range l.authors {
		cursor := &cursors[index]
		*cursor = authorCursor{a.incarnation, make([]feedCursor, len(a.feeds))}
		for i, f := range a.feeds {
			cursor.feeds[i] = newFeedCursor(f.station, f.listCounters())
		}
		s.authors[a.id] = cursor
	}
	return s
}

// KnowsAuthor reports whether the peer has, or has been sent, a hint of node.
func (s *Summary) KnowsAuthor(node fleet.NodeID) bool { return s.authors[node] != nil }

// GetEpoch returns the run of node whose hints the peer has. It requires [Summary.KnowsAuthor].
func (s *Summary) GetEpoch(node fleet.NodeID) fleet.Epoch { return s.authors[node].incarnation.Epoch }

// Add notes that the peer has record, because it sent it.
func (s *Summary) Add(record *Record) {
	hint, isHint := record.Body.(Hint)
	if !isHint {
		s.facts[record.factID] = true
		return
	}
	if cursor := s.ensureCursor(record.Author, record.Version.Incarnation, hint.Subject().Station); cursor != nil {
		cursor.counter = max(cursor.counter, record.Version.Counter)
	}
	if profile, ok := hint.(*Profile); ok && record.Author == s.node && !slices.Equal(s.stations, profile.Stations) {
		s.stations, s.listedRevision = profile.Stations, 0
	}
}

// ensureCursor returns what the peer has of a feed, or nil if the peer would ignore its records: it
// knows a newer incarnation, or has maxFeedCount others.
func (s *Summary) ensureCursor(author fleet.NodeID, incarnation Incarnation, station fleet.NodeID) *feedCursor {
	cursor := s.authors[author]
	if cursor == nil || cursor.incarnation.compare(incarnation) < 0 {
		cursor = &authorCursor{incarnation: incarnation}
		s.authors[author] = cursor
	}
	if cursor.incarnation != incarnation {
		return nil
	}
	for i := range cursor.feeds {
		if cursor.feeds[i].station == station {
			return &cursor.feeds[i]
		}
	}
	if len(cursor.feeds) == maxFeedCount {
		return nil
	}
	cursor.feeds = append(cursor.feeds, feedCursor{station: station})
	return &cursor.feeds[len(cursor.feeds)-1]
}

// ListMissing returns the records that peer lacks and has a use for, and adds them to peer. urgent
// has the facts and this node's hints, which precede any payload; other has the hints of third
// nodes. Each list must be sent in order, and may be cut anywhere.
func (l *Ledger) ListMissing(peer *Summary) (urgent, other []*Record) {
	var clearances []*Record // They follow their version lists, without which they look like those of release 0.2.0.
	for _, record := range l.facts {
		certificate, isCertificate := record.Body.(*Certificate)
		if isCertificate && l.membershipRevision < peer.listedRevision || peer.facts[record.factID] {
			continue
		}
		if isCertificate && l.isUnrelatedRelay(certificate.Node, peer) && !l.hasSeveralKeys(certificate.Node) {
			continue
		}
		peer.facts[record.factID] = true
		switch record.Body.Kind() {
		case KindClearance:
			clearances = append(clearances, record)
		case KindArchival: // It precedes the acks, which would otherwise free the station's copies.
			index := sort.Search(len(urgent), func(i int) bool { return urgent[i].Body.Kind() >= KindAck })
			urgent = slices.Insert(urgent, index, record)
		default:
			urgent = append(urgent, record)
		}
	}
	urgent = append(urgent, clearances...)
	peer.forgetRedundantFacts(l.facts)

	for _, a := range l.authors {
		if a.revision < peer.listedRevision || l.isUnrelatedRelay(a.id, peer) {
			continue
		}
		if peer.IsBacklogged && a != l.self && a.id != peer.node {
			continue
		}
		for _, f := range a.feeds {
			list, isCatalogue := &other, f.station == a.id
			if !isCatalogue && (a == l.self || a.id == peer.node) {
				list = &urgent
			}
			if !l.isFeedUseful(a, f, peer) {
				continue
			}
			if peer.listedRevision == 0 && peer.mayHaveForgotten(a, f) {
				*list = append(*list, f.records...)
				peer.markReturned(f.records)
			} else if cursor := peer.ensureCursor(a.id, a.incarnation, f.station); cursor != nil {
				*list = cursor.appendMissing(*list, f)
			}
		}
	}
	if !peer.IsBacklogged {
		other = append(other, l.listForgottenCatalogue(peer)...)
		other = append(other, l.listForgottenRequests(peer)...)
		peer.listedRevision = l.revision
	}
	return urgent, other
}

// mayHaveForgotten reports whether the peer needs a feed back from a, an earlier run of its own that it
// outranks. An equal generation proves a lost store, because a restart with an intact one raises it.
// A higher one proves nothing, so the catalogue, which alone names the lost files, returns anyway.
// So do the base's requests, and its profile, in which it recognizes a run that was not its own.
func (s *Summary) mayHaveForgotten(a *author, f *feed) bool {
	if a.id != s.node {
		return false
	}
	cursor := s.authors[a.id]
	return cursor != nil && cursor.incarnation.compare(a.incarnation) > 0 &&
		(f.station == a.id || a.hasRole(fleet.RoleBase) || cursor.incarnation.Generation == a.incarnation.Generation)
}

// forgetRedundantFacts keeps the summary from growing with every ack of a contact that never ends.
func (s *Summary) forgetRedundantFacts(current []*Record) {
	const slack = 4096
	if len(s.facts) <= len(current)+slack {
		return
	}
	facts := make(map[factID]bool, len(current))
	for _, record := range current {
		facts[record.factID] = s.facts[record.factID]
	}
	s.facts = facts
}

func (s *Summary) servesStation(station fleet.NodeID) bool {
	return len(s.stations) == 0 || slices.Contains(s.stations, station)
}

// isFeedUseful reports whether peer has a use for a feed of a. The base, which knows the relays of
// every station, gives none of their holdings to a relay that has no station yet.
func (l *Ledger) isFeedUseful(a *author, f *feed, peer *Summary) bool {
	isUnassigned := len(peer.stations) == 0 && peer.node != fleet.Authority
	isWithheld := isUnassigned && l.self.hasRole(fleet.RoleBase) && a.hasRole(fleet.RoleRelay)
	return f.station == 0 || peer.servesStation(f.station) && !isWithheld
}

// isUnrelatedRelay reports whether node is a third relay that serves none of peer's stations. A relay stays
// related while peer has hints of it about one of them, which only its newer hints can withdraw.
func (l *Ledger) isUnrelatedRelay(node fleet.NodeID, peer *Summary) bool {
	if node == l.self.id || node == peer.node {
		return false
	}
	profile := l.GetProfile(node)
	return profile != nil && profile.Role == fleet.RoleRelay && len(profile.Stations) > 0 &&
		!slices.ContainsFunc(profile.Stations, peer.servesStation) && !peer.hasStationHints(node)
}

// hasStationHints reports whether the peer has a hint of node about a station that the peer serves.
func (s *Summary) hasStationHints(node fleet.NodeID) bool {
	cursor := s.authors[node]
	return cursor != nil && slices.ContainsFunc(cursor.feeds, func(f feedCursor) bool {
		return f.station != 0 && f.counter > 0 && s.servesStation(f.station)
	})
}

// hasSeveralKeys reports whether node was replaced. Its certificates then concern the stations of its earlier
// machines too, which stop counting the pieces of those.
func (l *Ledger) hasSeveralKeys(node fleet.NodeID) bool { return l.certificateCounts[node] > 1 }

// AppendSummary appends the encoding of a result of [Ledger.Summarize].
func AppendSummary(b []byte, s *Summary) []byte {
	b = wire.AppendList(b, s.stations, wire.AppendUint32)
	b = wire.AppendUvarint(b, len(s.facts))
	for id := range s.facts {
		b = wire.AppendUint64(b, id)
	}
	b = wire.AppendUvarint(b, len(s.authors))
	for id, cursor := range s.authors {
		b = appendIncarnation(wire.AppendUint32(b, id), cursor.incarnation)
		b = wire.AppendList(b, cursor.feeds, appendFeedCursor)
	}
	return b
}

// DecodeSummary reverses [AppendSummary] for the summary that node sent.
func DecodeSummary(node fleet.NodeID, encoded []byte) (*Summary, error) {
	d, s := wire.NewDecoder(encoded), NewSummary(node)
	s.stations = wire.ReadBoundedList(d, MaxStationCount, readNodeID)
	for range d.ReadCount() {
		s.facts[factID(d.ReadUint64())] = true
	}
	remainingCount := maxCounterCount
	for count := d.ReadBoundedCount(maxAuthorCount); count > 0 && d.Err() == nil; count-- {
		id, incarnation := readNodeID(d), readIncarnation(d)
		s.authors[id] = &authorCursor{incarnation, wire.ReadBoundedList(d, maxFeedCount, func(d *wire.Decoder) feedCursor {
			cursor := readFeedCursor(d, remainingCount)
			remainingCount -= len(cursor.counters)
			return cursor
		})}
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode summary: %w", err)
	}
	return s, nil
}
