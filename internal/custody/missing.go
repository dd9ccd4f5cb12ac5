package custody

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
)

// ListMissing returns the records that peer lacks and has a use for, and adds them to peer. urgent
// has the facts and this node's hints, which precede any payload; other has the hints of third nodes and the facts
// of other stations. Each list must be sent in order, and may be cut anywhere. After the first call, the work follows
// the changes since the previous one.
func (l *Ledger) ListMissing(peer *Summary) (urgent, other []*Record) {
	m := listing{ledger: l, peer: peer}
	l.collectForgotten(peer)
	topics := m.selectTopics(topicPool.takeBuffer())
	defer topicPool.returnBuffer(topics)
	for _, selected := range topics {
		if selected.kind != 0 {
			m.facts = peer.appendMissingFacts(m.facts, l.listFactsAbout(selected.kind, selected.node))
		} else {
			m.addFeed(selected)
		}
	}
	if peer.exchange != nil {
		m.facts = peer.appendMissingFacts(m.facts, l.archival.listHookStatements())
		m.other = append(m.other, l.listAllStationFacts(peer)...)
	}
	peer.forgetRedundantFacts(l.facts)
	urgent, other = append(sortFacts(m.facts), peer.forgotten.urgent...), append(peer.forgotten.catalogue, m.other...)
	peer.forgotten.urgent, peer.forgotten.catalogue = nil, nil
	if !peer.IsBacklogged {
		other = append(other, l.listForgottenCatalogue(peer)...)
	}
	return l.omitOversized(append(urgent, m.urgent...)), l.omitOversized(other)
}

// ListBeforeOffer returns what peer lacks of the records that it needs to verify, admit and deliver the pieces of station:
// that station's certificate, run order, answer to a takeover, and claims. They cannot wait for a comparison, or for the peer to serve the station.
func (l *Ledger) ListBeforeOffer(peer *Summary, station fleet.NodeID) []*Record {
	if peer.offered == (offeredStation{station, l.revision}) {
		return nil
	}
	peer.offered = offeredStation{station, l.revision}
	m := listing{ledger: l, peer: peer}
	for _, kind := range prerequisiteKinds {
		facts := l.listFactsAbout(kind, station)
		peer.forgetBackgroundFacts(facts)
		m.facts = peer.appendMissingFacts(m.facts, facts)
	}
	if x := peer.exchange; x != nil && x.receiverRole == fleet.RoleRelay && x.compared[station]&sectionStationReports == 0 && l.authorByID[station] != nil {
		m.addFeed(topic{node: station})
	}
	return slices.Concat(sortFacts(m.facts), m.urgent, m.other)
}

// prerequisiteKinds are those of the facts that precede an offer.
var prerequisiteKinds = []Kind{KindCertificate, KindRunOrder, KindClearance, KindVersionList}

// forgetBackgroundFacts makes those of facts missing again that are in s.backgroundFacts.
func (s *Summary) forgetBackgroundFacts(facts []*Record) {
	for _, record := range facts {
		if s.backgroundFacts[record.factID] {
			delete(s.backgroundFacts, record.factID)
			delete(s.facts, record.factID)
		}
	}
}

// offeredStation has the argument of the latest [Ledger.ListBeforeOffer], and the ledger's revision then.
type offeredStation struct {
	station  fleet.NodeID
	revision uint64
}

// listing is one call of [Ledger.ListMissing].
type listing struct {
	ledger               *Ledger
	peer                 *Summary
	facts, urgent, other []*Record
}

// selectTopics returns the changed topics that the peer has a use for, in ascending order, and advances the peer's cursors.
// topics is an empty buffer.
func (m *listing) selectTopics(topics []topic) []topic {
	l, peer := m.ledger, m.peer
	cursor := peer.logCursor
	if peer.logCursor = l.changes.getEnd(); !peer.IsBacklogged {
		cursor, peer.postponedCursor = peer.postponedCursor, peer.logCursor
	}
	var answered []topic
	appendTopics := l.appendFullTopics
	if x := peer.exchange; x != nil {
		l.updateScope(peer)
		appendTopics, answered, x.answeredFeeds = l.appendScopedTopics, x.answeredFeeds, nil
		l.updateDirectRelays(peer, func(released topic) { topics = appendTopics(topics, released, peer) })
	}
	visit := func(changed topic) {
		if isThirdNode := changed.node != l.self.id && changed.node != peer.node; changed.kind != 0 || !isThirdNode || !peer.IsBacklogged {
			topics = appendTopics(topics, changed, peer)
		}
	}
	l.visitChanges(cursor, peer, visit)
	if x := peer.exchange; x != nil && len(x.answeredSections) > 0 {
		if cursor >= l.changes.start { // Otherwise the whole scope has been visited.
			visited := map[*author]bool{}
			for _, answered := range x.answeredSections {
				l.visitStationScope(answered, visited, visit)
			}
		}
		if x.answeredSections = nil; peer.IsBacklogged {
			peer.postponedCursor = 0
		}
	}
	topics = append(topics, answered...)
	slices.SortFunc(topics, compareTopics)
	return slices.Compact(topics)
}

func (m *listing) addFeed(selected topic) {
	l, peer := m.ledger, m.peer
	a := l.authorByID[selected.node]
	if a == nil {
		return
	}
	f := a.findFeed(selected.station)
	if f == nil {
		return
	}
	if f.station == 0 && peer.exchange != nil {
		peer.exchange.planNeighbors(a)
	}
	cursor := peer.ensureCursor(a.id, a.incarnation, f.station)
	if cursor == nil || peer.direct.nodes[a.id] {
		return
	}
	list := &m.other
	if isCatalogue := f.station == a.id; !isCatalogue && (a == l.self || a.id == peer.node) {
		list = &m.urgent
	}
	peer.resolveHead(cursor, a, f)
	peer.knownRangeCount -= len(cursor.known)
	start := len(*list)
	*list = cursor.appendMissing(*list, f, l.revision)
	peer.knownRangeCount += len(cursor.known)
	if f.station == 0 && list == &m.other && peer.exchange != nil && l.IsLargeFleet() {
		m.other = m.other[:start+len(l.selectThirdReports(m.other[start:], a, peer))]
	}
}

func (s *Summary) appendMissingFacts(missing, facts []*Record) []*Record {
	for _, record := range facts {
		if !s.facts[record.factID] {
			missing, s.facts[record.factID] = append(missing, record), true
		}
	}
	return missing
}

// sortFacts puts facts into the order in which they are sent.
func sortFacts(facts []*Record) []*Record {
	getRank := func(record *Record) int {
		switch record.kind {
		case KindArchival: // It precedes the acks, which would otherwise free the station's copies.
			return 2*int(KindAck) - 1
		case KindRecorded: // It precedes the takeover, which would otherwise start a larger export.
			return 2*int(KindTakeover) - 1
		case KindClearance: // It follows the version list of an older station, without which a base takes it for another release's.
			return 2*int(KindVersionList) + 1
		}
		return 2 * int(record.kind)
	}
	slices.SortStableFunc(facts, func(a, b *Record) int { return cmp.Compare(getRank(a), getRank(b)) })
	return facts
}
