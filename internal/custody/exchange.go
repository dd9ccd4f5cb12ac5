package custody

import (
	"fmt"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// This file is how a node of protocol version 3 learns what its peer lacks. It asks one question at a time, with
// the digests of what it would send. The peer answers with what it has of the sections that differ.

// exchange is the part of a [Summary] that questions and answers build.
type exchange struct {
	ledger            *Ledger
	direction         // from this node to the peer
	senderRole        fleet.Role
	receiverEpoch     fleet.Epoch
	isReceiverGateway bool
	// carriedStations has at least the stations of which the peer has pieces and which it does not serve.
	carriedStations map[fleet.NodeID]bool
	scope

	queuedSections          []section
	queuedFeeds             []topic
	asked                   *askedQuestion // nil unless an answer is due
	isReady, hasPeerProfile bool
	// answeredSections, answeredFeeds and differingKinds wait for the next listing. The latter are sections of sectionAllStations.
	answeredSections []section
	answeredFeeds    []topic
	differingKinds   []Kind
	// answeredBytes sums this node's answers to the peer's questions.
	answeredBytes int
}

// askedQuestion has what this node had when it asked.
type askedQuestion struct {
	question
	revision uint64
	items    []askedItem
}

// askedItem is a fact or a feed of one section.
type askedItem struct {
	sectionIndex int
	fact         factID
	feed         topic // zero in a fact
	incarnation  Incarnation
}

// AppendHello appends what this node states at the start of a contact with peer: its stations, its run, and the
// run and the catalogue that it knows of peer, by which that detects a restore.
func (l *Ledger) AppendHello(b []byte, peer fleet.NodeID) []byte {
	b = wire.AppendList(wire.AppendList(b, l.listOwnStations(), wire.AppendUint32), l.listCarriedStations(), wire.AppendUint32)
	b = appendIncarnation(wire.AppendBool(b, l.IsLargeFleet()), l.self.incarnation)
	a := l.authorByID[peer]
	if b = wire.AppendBool(b, a != nil); a == nil {
		return b
	}
	catalogue := a.findFeed(peer)
	if b = wire.AppendBool(appendIncarnation(b, a.incarnation), catalogue != nil); catalogue == nil {
		return b
	}
	return wire.AppendUvarint(b, catalogue.getHighestCounter())
}

// BeginExchange returns the summary of the peer that sent hello, which is a result of [Ledger.AppendHello]. The roles and
// peerKind are those of the certificates. The caller then sends each result of [Ledger.TakeQuestion], and passes the
// peer's questions and answers to [Ledger.HandleComparison].
func (l *Ledger) BeginExchange(role fleet.Role, peer fleet.NodeID, peerRole fleet.Role, peerKind string, hello []byte) (*Summary, error) {
	d, s := wire.NewDecoder(hello), NewSummary(peer)
	s.stations = wire.ReadBoundedList(d, MaxStationCount, readNodeID)
	carried, isLargeFleet, incarnation := wire.ReadBoundedList(d, MaxStationCount, readNodeID), d.ReadBool(), readIncarnation(d)
	s.authors[peer] = &authorCursor{incarnation: incarnation}
	if d.ReadBool() {
		known := readIncarnation(d)
		if s.authors[l.self.id] = (&authorCursor{incarnation: known}); d.ReadBool() {
			s.ensureCursor(l.self.id, known, l.self.id).counter = d.ReadUvarint()
		}
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode hello: %w", err)
	}
	if isLargeFleet && (peerRole == fleet.RoleBase || peerKind == fleet.KindGateway) { // They tell a vehicle of few stations.
		l.index.isLargeFleet = true
	}
	s.exchange = &exchange{ledger: l, direction: direction{l.self.id, peer, peerRole}, senderRole: role, receiverEpoch: incarnation.Epoch}
	s.exchange.isReceiverGateway, s.exchange.carriedStations = peerKind == fleet.KindGateway, map[fleet.NodeID]bool{}
	for _, station := range carried {
		s.exchange.carriedStations[station] = true
	}
	// A gateway serves so many stations that it would hear of most of the fleet. Its own callers bring what they need of each other.
	s.exchange.omitsThirdRelays = s.exchange.isUplink()
	l.collectForgotten(s)
	return s, nil
}

// isUplink reports whether the base sends to a gateway.
func (x *exchange) isUplink() bool { return x.senderRole == fleet.RoleBase && x.isReceiverGateway }

// IsReady reports whether the first comparison has ended, so that [Ledger.ListMissing] may be called.
func (s *Summary) IsReady() bool { return s.exchange == nil || s.exchange.isReady }

// AwaitsAnswer reports whether the peer has yet to answer a question.
func (s *Summary) AwaitsAnswer() bool { return s.exchange != nil && s.exchange.asked != nil }

// HasQuestion reports whether [Ledger.ListMissing] or [Summary.QueueAllStations] has left work for [Ledger.TakeQuestion].
func (s *Summary) HasQuestion() bool {
	x := s.exchange
	return x != nil && x.asked == nil && len(x.queuedSections)+len(x.queuedFeeds) > 0
}

// CarriesAllStations reports whether [Summary.QueueAllStations] applies to the contact.
func (s *Summary) CarriesAllStations() bool {
	return s.exchange != nil && s.exchange.senderRole != fleet.RoleStation && s.exchange.receiverRole != fleet.RoleStation
}

// SendsAllStationsFirst reports whether the peer waits for this node's facts of all stations, which may replace its own.
func (s *Summary) SendsAllStationsFirst() bool {
	x := s.exchange
	if isBase := x.senderRole == fleet.RoleBase; isBase != (x.receiverRole == fleet.RoleBase) {
		return isBase
	}
	return x.sender < x.receiver
}

// QueueAllStations compares the facts of all stations once. [Ledger.ListMissing] otherwise sends only those of the
// stations that concern the contact.
func (s *Summary) QueueAllStations() {
	for _, kind := range stationFactKinds {
		s.exchange.queuedSections = append(s.exchange.queuedSections, section{sectionAllStations, fleet.NodeID(kind)})
	}
}

// TakeQuestion returns the next message for peer, or nil. It is due at the start of the contact, after each answer until
// [Summary.IsReady], and then whenever [Summary.HasQuestion].
func (l *Ledger) TakeQuestion(peer *Summary) []byte {
	x := peer.exchange
	if x == nil || x.asked != nil {
		return nil
	}
	if l.updateScope(peer); len(x.queuedSections)+len(x.queuedFeeds) == 0 {
		x.isReady = true
		return nil
	}
	asked := &askedQuestion{revision: l.revision, items: askedItemPool.takeBuffer()}
	asked.sections, x.queuedSections = takeSections(x.queuedSections)
	feedCount := min(len(x.queuedFeeds), maxQuestionFeedCount)
	asked.feeds, x.queuedFeeds = x.queuedFeeds[:feedCount:feedCount], x.queuedFeeds[feedCount:]
	asked.digests = make([]uint64, len(asked.sections))
	l.visitSections(asked.sections, x.direction, func(index int, item sectionItem) {
		switch asked.digests[index] += item.computeDigest(); {
		case asked.sections[index].kind == sectionAllStations:
		case item.fact != nil:
			asked.items = append(asked.items, askedItem{sectionIndex: index, fact: item.fact.factID})
		default:
			asked.items = append(asked.items, askedItem{index, 0, topic{node: item.author.id, station: item.feed.station}, item.author.incarnation})
		}
	})
	x.asked = asked
	return asked.appendTo(nil)
}

// takeSections returns the sections of one question, in which none occurs twice and each station only with its largest.
func takeSections(queued []section) (taken, rest []section) {
	count := min(len(queued), maxQuestionSectionCount)
	taken = slices.SortedFunc(slices.Values(queued[:count]), compareSections)
	slices.Reverse(taken)
	taken = slices.CompactFunc(taken, func(a, b section) bool { return a.getGroup() == b.getGroup() })
	slices.Reverse(taken)
	return taken, queued[count:]
}

// HandleComparison handles a message of peer. It returns the answer if that is a question, and otherwise nil.
func (l *Ledger) HandleComparison(peer *Summary, message []byte) (reply []byte, err error) {
	d := wire.NewDecoder(message)
	switch isAnswer := d.ReadBool(); {
	case peer.exchange == nil:
		d.Failf("the protocol version has no comparisons")
	case !isAnswer:
		if q := readQuestion(d); d.Err() == nil {
			reply = l.answerQuestion(q, peer.exchange)
		}
	case peer.exchange.asked == nil:
		d.Failf("an answer has no question")
	default:
		l.applyAnswer(d, peer)
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode comparison: %w", err)
	}
	return reply, nil
}

func (l *Ledger) applyAnswer(d *wire.Decoder, peer *Summary) {
	x := peer.exchange
	asked := x.asked
	x.asked = nil
	isEqual := readEqualities(d, len(asked.sections))
	for _, item := range asked.items {
		if !isEqual[item.sectionIndex] {
			continue
		}
		if item.feed == (topic{}) {
			peer.facts[item.fact] = true
		} else if cursor := peer.ensureCursor(item.feed.node, item.incarnation, item.feed.station); cursor != nil {
			cursor.syncedRevision = max(cursor.syncedRevision, asked.revision)
		}
	}
	askedItemPool.returnBuffer(asked.items)
	for range d.ReadCount() {
		peer.facts[factID(d.ReadUint64())] = true
	}
	for count := d.ReadCount(); count > 0 && d.Err() == nil; count-- {
		l.applyFeedListing(readFeedListing(d), peer)
	}
	for _, listed := range asked.feeds {
		if cursor := peer.findCursor(listed.node, listed.station); cursor != nil {
			cursor.awaitsCounters = false
		}
	}
	x.answeredFeeds = append(x.answeredFeeds, asked.feeds...)
	for index, s := range asked.sections {
		switch {
		case s.kind >= sectionStationFacts:
			x.compared[s.subject], x.answeredSections = s.kind, append(x.answeredSections, s)
		case s == section{sectionAllStations, fleet.NodeID(rosterKind)} &&
			(isEqual[index] || !slices.ContainsFunc(l.listFacts(KindCertificate), func(record *Record) bool { return !peer.facts[record.factID] })):
			l.knownRoster = x.roster
		case s.kind == sectionAllStations && !isEqual[index]:
			x.differingKinds = append(x.differingKinds, Kind(s.subject))
		}
	}
}

func (l *Ledger) applyFeedListing(listed feedListing, peer *Summary) {
	a := l.authorByID[listed.author]
	if a == nil {
		return
	}
	cursor := peer.ensureStatedCursor(a.id, listed.incarnation, listed.station)
	if cursor == nil {
		return
	}
	peer.authors[a.id].noteProfileTime(listed.profileTime)
	if listed.isRefused {
		cursor.refusedRevision = l.revision
	}
	peer.addKnownRanges(cursor, listed.counters)
	if listed.head != nil && cursor.syncedRevision == 0 && !cursor.awaitsCounters {
		cursor.head, cursor.counter = listed.head, max(cursor.counter, listed.head.counter)
		if f := a.findFeed(listed.station); f != nil && a.incarnation == listed.incarnation {
			peer.resolveHead(cursor, a, f)
		}
	}
}

// resolveHead compares the head that the peer has listed with f, once f has caught up. If they differ, the
// feed waits for the peer's counters.
func (s *Summary) resolveHead(cursor *feedCursor, a *author, f *feed) {
	head := cursor.head
	if head == nil || f.counter < head.counter {
		return
	}
	cursor.head = nil
	digest, index := f.digest, f.findAbove(head.counter)
	for _, entry := range f.entries[index:] {
		digest -= mixBits(entry.record.Version.Counter)
	}
	if digest == head.digest || index == 0 || cursor.refusedRevision > 0 {
		s.addKnownRange(cursor, counterRange{0, head.counter})
		return
	}
	cursor.awaitsCounters = true
	s.exchange.queuedFeeds = append(s.exchange.queuedFeeds, topic{node: a.id, station: f.station})
}

// listAllStationFacts returns the facts that the answers about sectionAllStations have shown the peer to lack.
func (l *Ledger) listAllStationFacts(peer *Summary) (facts []*Record) {
	for _, kind := range peer.exchange.differingKinds {
		facts = peer.appendMissingFacts(facts, slices.Collect(l.iterateStationFacts(kind)))
	}
	for _, record := range facts {
		if slices.Contains(prerequisiteKinds, record.kind) {
			peer.backgroundFacts[record.factID] = true
		}
	}
	peer.exchange.differingKinds = nil
	return sortFacts(facts)
}
