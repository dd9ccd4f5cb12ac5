package custody

import (
	"fmt"
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// This file is the gossip of protocol version 2, whose hello lists every record. A ledger's archive follows it by the same rules.

// A node of release 0.4.0 ends the contact beyond these limits.
const (
	maxAuthorCount  = 1 << 16
	maxCounterCount = 1 << 19
)

// Summarize returns the summary of all records. Beyond the limits of [DecodeSummary] it omits counters, whose hints the
// peer then sends again.
func (l *Ledger) Summarize() *Summary {
	s := NewSummary(l.self.id)
	s.stations = slices.Concat(l.listOwnStations(), l.listCarriedStations())
	s.stations = s.stations[:min(len(s.stations), MaxStationCount)]
	for _, record := range l.facts {
		s.facts[record.factID] = true
	}
	remainingCount := maxCounterCount
	for _, a := range l.authors[:min(len(l.authors), maxAuthorCount)] {
		cursor := &authorCursor{incarnation: a.incarnation}
		for _, f := range a.feeds[:min(len(a.feeds), maxFeedCount)] {
			listed := feed{entries: f.entries[:min(len(f.entries), remainingCount)]}
			counters := listed.listCounters(nil)
			cursor.feeds = append(cursor.feeds, &feedCursor{station: f.station, counter: counters.getHighest(), known: counters})
			remainingCount, s.knownRangeCount = remainingCount-len(listed.entries), s.knownRangeCount+len(counters)
		}
		s.authors[a.id] = cursor
	}
	return s
}

func (l *Ledger) listOwnStations() []fleet.NodeID { return l.self.listServedStations() }

func (s *Summary) servesStation(station fleet.NodeID) bool {
	return len(s.stations) == 0 || slices.Contains(s.stations, station)
}

// appendFullTopics appends the topics that peer needs after changed: every fact, and the hints of every node
// but the relays of other stations.
func (l *Ledger) appendFullTopics(topics []topic, changed topic, peer *Summary) []topic {
	switch {
	case changed.kind == KindCertificate && l.isUnrelatedRelay(changed.node, peer) && !l.hasSeveralKeys(changed.node):
		return topics
	case changed.kind != 0:
		return append(topics, changed)
	case l.isUnrelatedRelay(changed.node, peer) || l.authorByID[changed.node] == nil:
		return topics
	}
	a := l.authorByID[changed.node]
	appendIfUseful := func(station fleet.NodeID) {
		if station == 0 || peer.servesStation(station) && !l.isWithheld(a, peer) {
			topics = append(topics, topic{node: a.id, station: station})
		}
	}
	if changed.station != 0 || !a.hasRole(fleet.RoleRelay) {
		appendIfUseful(changed.station)
		return topics
	}
	for _, f := range a.feeds { // A new profile may have made the relay related.
		appendIfUseful(f.station)
	}
	return append(topics, topic{kind: KindCertificate, node: a.id})
}

// isWithheld reports whether peer gets no hints of a about files. The base, which knows the relays of
// every station, gives none of their holdings to a relay that has no station yet.
func (l *Ledger) isWithheld(a *author, peer *Summary) bool {
	isUnassigned := len(peer.stations) == 0 && peer.node != fleet.Authority
	return isUnassigned && l.self.hasRole(fleet.RoleBase) && a.hasRole(fleet.RoleRelay)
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

// hasStationHints reports whether the peer has, or has been sent, a hint of node about a station that the peer serves.
func (s *Summary) hasStationHints(node fleet.NodeID) bool {
	cursor := s.authors[node]
	return cursor != nil && slices.ContainsFunc(cursor.feeds, func(f *feedCursor) bool {
		return f.station != 0 && (f.counter > 0 || f.syncedRevision > 0) && s.servesStation(f.station)
	})
}

// hasSeveralKeys reports whether node was replaced. Its certificates then concern the stations of its earlier
// machines too, which stop counting the pieces of those.
func (l *Ledger) hasSeveralKeys(node fleet.NodeID) bool {
	return len(l.listFactsAbout(KindCertificate, node)) > 1
}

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

func appendFeedCursor(b []byte, c *feedCursor) []byte {
	var differences []uint64
	var previous uint64
	for _, r := range c.known {
		differences, previous = append(differences, r.first-previous), r.last
		for range r.last - r.first {
			differences = append(differences, 1)
		}
	}
	return wire.AppendList(wire.AppendUint32(b, c.station), differences, wire.AppendUvarint)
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
		s.authors[id] = &authorCursor{incarnation: incarnation}
		for range d.ReadBoundedCount(maxFeedCount) {
			cursor, counter := s.ensureCursor(id, incarnation, readNodeID(d)), uint64(0)
			for range d.ReadBoundedCount(remainingCount) {
				counter += d.ReadBounded(math.MaxUint64 - counter)
				s.addKnownRange(cursor, counterRange{counter, counter})
				remainingCount--
			}
		}
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode summary: %w", err)
	}
	return s, nil
}
