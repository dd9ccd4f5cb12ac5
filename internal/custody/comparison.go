package custody

import (
	"cmp"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// This file has the questions and answers of exchange.go. docs/formats/gossip.md describes them.

const (
	maxQuestionSectionCount = 2 * MaxStationCount
	maxQuestionFeedCount    = 1024
	// maxListedCounterCount is the size up to which a feed's counters take about as much space as its head.
	maxListedCounterCount = 16
	// An answer omits what exceeds maxAnswerBytes, or maxContactAnswerBytes together with the earlier ones, and the
	// peer then sends those records again. The first keeps it within a frame.
	maxAnswerBytes        = MaxRecordBytes / 2
	maxContactAnswerBytes = 16 * maxAnswerBytes
)

// question asks for the content of the sections whose digests differ, and for the counters of feeds.
type question struct {
	sections []section // ascending by compareSections
	digests  []uint64
	feeds    []topic
}

// getGroup returns the same value for the sections of one station.
func (s section) getGroup() section { return section{min(s.kind, sectionStationFacts), s.subject} }

func compareGroups(a, b section) int {
	return cmp.Or(cmp.Compare(a.getGroup().kind, b.getGroup().kind), cmp.Compare(a.subject, b.subject))
}

func compareSections(a, b section) int {
	return cmp.Or(compareGroups(a, b), cmp.Compare(a.kind, b.kind))
}

func (q *question) appendTo(b []byte) []byte {
	b = wire.AppendUvarint(wire.AppendBool(b, false), len(q.sections))
	for index, s := range q.sections {
		b = wire.AppendUint64(wire.AppendUint32(append(b, byte(s.kind)), s.subject), q.digests[index])
	}
	return wire.AppendList(b, q.feeds, func(b []byte, f topic) []byte { return wire.AppendUint32(wire.AppendUint32(b, f.node), f.station) })
}

// readQuestion refuses repeated sections, so that the work of an answer is bounded by the size of the ledger.
func readQuestion(d *wire.Decoder) (q question) {
	for index := range d.ReadBoundedCount(maxQuestionSectionCount) {
		s := section{sectionKind(d.ReadBounded(uint64(sectionWholeStation))), readNodeID(d)}
		isSubjectValid := s.subject == 0 || s.kind == sectionAllStations && s.subject == fleet.NodeID(Kind(s.subject)) || s.kind > sectionAllStations
		if !isSubjectValid || index > 0 && compareGroups(q.sections[index-1], s) >= 0 {
			d.Failf("section %d, of kind %d and subject %s, is invalid or out of order", index, s.kind, s.subject)
		}
		q.sections, q.digests = append(q.sections, s), append(q.digests, d.ReadUint64())
	}
	q.feeds = wire.ReadBoundedList(d, maxQuestionFeedCount, func(d *wire.Decoder) topic { return topic{node: readNodeID(d), station: readNodeID(d)} })
	return q
}

// feedListing is what a node has of one feed: either its counters or its head.
type feedListing struct {
	author      fleet.NodeID
	incarnation Incarnation
	station     fleet.NodeID
	// isRefused states that the node has no memory for further holdings and catalogues of the author.
	isRefused bool
	counters  counterSet
	head      *feedHead
	// profileTime is that of the profile in a feed of reports, or 0 if it is not stated.
	profileTime fleet.Time
}

// feedHead is the highest counter of a feed, and the digest of all.
type feedHead struct{ counter, digest uint64 }

const (
	listingHasHead = 1 << iota
	listingIsRefused
	listingHasProfileTime
)

func (f feedListing) appendTo(b []byte) []byte {
	b = wire.AppendUint32(appendIncarnation(wire.AppendUint32(b, f.author), f.incarnation), f.station)
	var flags byte
	if f.isRefused {
		flags = listingIsRefused
	}
	if f.head != nil {
		flags |= listingHasHead
	}
	if f.profileTime == 0 {
		b = append(b, flags)
	} else {
		b = wire.AppendVarint(append(b, flags|listingHasProfileTime), f.profileTime)
	}
	if f.head == nil {
		return appendCounterSet(b, f.counters)
	}
	return wire.AppendUint64(wire.AppendUvarint(b, f.head.counter), f.head.digest)
}

func readFeedListing(d *wire.Decoder) feedListing {
	f := feedListing{author: readNodeID(d), incarnation: readIncarnation(d), station: readNodeID(d)}
	flags := d.ReadBounded(listingHasHead | listingIsRefused | listingHasProfileTime)
	if flags&listingHasProfileTime != 0 {
		f.profileTime = fleet.Time(d.ReadVarint())
	}
	if f.isRefused = flags&listingIsRefused != 0; flags&listingHasHead != 0 {
		f.head = &feedHead{d.ReadUvarint(), d.ReadUint64()}
	} else {
		f.counters = readCounterSet(d, maxKnownCount)
	}
	return f
}

func readEqualities(d *wire.Decoder, count int) []bool {
	isEqual, bitmap := make([]bool, count), d.ReadFixed((count+7)/8)
	for index := range min(count, 8*len(bitmap)) {
		isEqual[index] = bitmap[index/8]>>(index%8)&1 != 0
	}
	return isEqual
}

// answerWriter collects the lists of an answer, with each item once.
type answerWriter struct {
	ledger               *Ledger
	maxBytes             int
	facts, feeds         []byte
	factCount, feedCount int
	isListed             map[*feed]bool
	// counters is the buffer of addFeed.
	counters counterSet
}

func (l *Ledger) answerQuestion(q question, x *exchange) []byte {
	digests, itemCounts, items := make([]uint64, len(q.sections)), make([]int, len(q.sections)), sectionItemPool.takeBuffer()
	l.visitSections(q.sections, direction{x.receiver, x.sender, x.senderRole}, func(index int, item sectionItem) {
		digests[index], itemCounts[index], items = digests[index]+item.computeDigest(), itemCounts[index]+1, append(items, item)
	})
	defer sectionItemPool.returnBuffer(items)
	w := answerWriter{ledger: l, maxBytes: min(maxAnswerBytes, maxContactAnswerBytes-x.answeredBytes), isListed: map[*feed]bool{}}
	for _, asked := range q.feeds {
		if a := l.authorByID[asked.node]; a != nil && a.findFeed(asked.station) != nil {
			w.addFeed(sectionItem{author: a, feed: a.findFeed(asked.station)}, true)
		}
	}
	bitmap := make([]byte, (len(q.sections)+7)/8)
	for index := range q.sections {
		sectionItems := items[:itemCounts[index]]
		if items = items[len(sectionItems):]; digests[index] == q.digests[index] {
			bitmap[index/8] |= 1 << (index % 8)
			continue
		}
		for _, item := range sectionItems {
			if item.fact == nil {
				w.addFeed(item, len(item.feed.entries) <= maxListedCounterCount)
			} else if len(w.facts)+len(w.feeds) < w.maxBytes { // Few facts are in two sections.
				w.facts, w.factCount = wire.AppendUint64(w.facts, item.fact.factID), w.factCount+1
			}
		}
	}
	answer := append(wire.AppendUvarint(append(wire.AppendBool(nil, true), bitmap...), w.factCount), w.facts...)
	answer = append(wire.AppendUvarint(answer, w.feedCount), w.feeds...)
	x.answeredBytes += len(answer)
	return answer
}

func (w *answerWriter) addFeed(item sectionItem, listsCounters bool) {
	a, f := item.author, item.feed
	listed := feedListing{author: a.id, incarnation: a.incarnation, station: f.station, isRefused: f.station != 0 && w.ledger.isRefusing(a)}
	if len(f.entries) == 0 && !listed.isRefused || w.isListed[f] || len(w.facts)+len(w.feeds) >= w.maxBytes {
		return
	}
	if f.station == 0 && a.hasRole(fleet.RoleRelay) && w.ledger.IsLargeFleet() {
		listed.profileTime = a.profile.Time
	}
	if w.isListed[f] = true; listsCounters {
		// A range takes at most 18 bytes, so the answer fits a frame.
		const maxRangeCount = (MaxRecordBytes - maxAnswerBytes) / 20
		w.counters = f.listCounters(w.counters)
		listed.counters = w.counters[:min(len(w.counters), maxRangeCount)]
	} else {
		listed.head = &feedHead{f.getHighestCounter(), f.digest}
	}
	w.feeds, w.feedCount = listed.appendTo(w.feeds), w.feedCount+1
}
