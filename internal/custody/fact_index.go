package custody

import (
	"math"
	"slices"

	"courier/internal/fleet"
)

// findFactSubject returns the node that a fact is about, or 0 if it is about none or several. A fact replaces only those
// of its own kind and subject.
func findFactSubject(author fleet.NodeID, fact Body) fleet.NodeID {
	var stations []fleet.NodeID
	switch fact := fact.(type) {
	case *Certificate:
		return fact.Node
	case *Revocation:
		return fact.Node
	case *Mark:
		return fact.Relay
	case *RunOrder, *Clearance, *versionList:
		return author
	case *Recorded:
		stations = fact.Files.ListStations()
	case *Ack:
		stations = fact.Files.ListStations()
	case *Expiry:
		stations = fact.Files.ListStations()
	case *Archival:
		stations = slices.Compact(append(fact.Archived.ListStations(), fact.Exempt.ListStations()...))
	}
	if len(stations) != 1 {
		return 0
	}
	return stations[0]
}

// ConcernsOtherStation reports whether fact is about one station, which this node neither serves nor carries.
func (l *Ledger) ConcernsOtherStation(fact *Record) bool {
	return fact.subject != 0 && fact.kind != KindCertificate && slices.Contains(stationFactKinds, fact.kind) && !l.isOwnOrCarried(fact.subject)
}

// Facts returns the facts in the order of their kinds. The slice is valid until the next change.
func (l *Ledger) Facts() []*Record { return l.facts }

// ListAcks returns the part of [Ledger.Facts] that has the acks of station.
func (l *Ledger) ListAcks(station fleet.NodeID) []*Record { return l.listFactsAbout(KindAck, station) }

// factKey orders facts by kind and subject.
type factKey uint64

func newFactKey(kind Kind, subject fleet.NodeID) factKey { return factKey(kind)<<32 | factKey(subject) }

// listFacts returns the part of [Ledger.Facts] that has one kind.
func (l *Ledger) listFacts(kind Kind) []*Record {
	start, _ := slices.BinarySearch(l.factKeys, newFactKey(kind, 0))
	end, _ := slices.BinarySearch(l.factKeys, newFactKey(kind, math.MaxUint32)+1)
	return l.facts[start:end]
}

// iterateFactKinds yields the kinds of which the ledger has facts, in ascending order.
func (l *Ledger) iterateFactKinds(yield func(Kind) bool) {
	for rest := l.facts; len(rest) > 0 && yield(rest[0].kind); {
		rest = rest[len(l.listFacts(rest[0].kind)):]
	}
}

// locateFacts returns the bounds of the facts of one kind and subject.
func (l *Ledger) locateFacts(kind Kind, subject fleet.NodeID) (start, end int) {
	key := newFactKey(kind, subject)
	start, _ = slices.BinarySearch(l.factKeys, key)
	for end = start; end < len(l.factKeys) && l.factKeys[end] == key; {
		end++
	}
	return start, end
}

// listFactsAbout returns the part of [Ledger.Facts] that has one kind and subject, oldest first.
func (l *Ledger) listFactsAbout(kind Kind, subject fleet.NodeID) []*Record {
	start, end := l.locateFacts(kind, subject)
	return l.facts[start:end]
}

// listRedundantFacts returns the facts that record would replace, unless it is redundant itself.
func (l *Ledger) listRedundantFacts(record *Record, fact Fact) (redundant []*Record, isNew bool) {
	switch fact := fact.(type) {
	case *Ack:
		if fact.Files.IsEmpty() {
			return nil, false
		}
	case *Push:
		if l.GetSettledPushes().Contains(fact.ID) {
			return nil, false
		}
	case *PushSettlement: // It replaces a push of any author.
		for _, known := range l.listFacts(KindPush) {
			if fact.Pushes.Contains(known.Body.(*Push).ID) {
				redundant = append(redundant, known)
			}
		}
	}
	for _, known := range l.listFactsAbout(record.kind, record.subject) {
		switch {
		case known.Author != record.Author:
		case known.factID == record.factID || known.Body.(Fact).implies(fact):
			return nil, false
		case fact.implies(known.Body) && !l.isOriginalMark(known, record):
			redundant = append(redundant, known)
		}
	}
	return redundant, true
}

// HasFact reports whether record is a fact that the ledger has or implies, so that merging it changes nothing.
func (l *Ledger) HasFact(record *Record) bool {
	fact, isFact := record.Body.(Fact)
	if !isFact {
		return false
	}
	_, isNew := l.listRedundantFacts(record, fact)
	return !isNew
}

// replaceFacts inserts record and removes redundant.
func (l *Ledger) replaceFacts(redundant []*Record, record *Record) {
	for _, known := range redundant {
		start, end := l.locateFacts(known.kind, known.subject)
		index := start + slices.Index(l.facts[start:end], known)
		if isNewest := index == end-1 && known.kind == record.kind; isNewest { // No other fact moves.
			l.facts[index] = record
			return
		}
		l.facts, l.factKeys = slices.Delete(l.facts, index, index+1), slices.Delete(l.factKeys, index, index+1)
	}
	_, end := l.locateFacts(record.kind, record.subject)
	l.facts, l.factKeys = slices.Insert(l.facts, end, record), slices.Insert(l.factKeys, end, newFactKey(record.kind, record.subject))
}

func (l *Ledger) mergeFact(record *Record, fact Fact) {
	redundant, isNew := l.listRedundantFacts(record, fact)
	if !isNew {
		return
	}
	l.replaceFacts(redundant, record)
	l.logChange(topic{kind: record.kind, node: record.subject})

	switch fact := fact.(type) {
	case *Certificate:
		l.indexCertificate(fact.Node)
	case *Ack:
		l.delivered.addAll(fact.Files)
		l.settleFiles(fact.Files)
	case *Archival:
		l.archival.addStatement(record)
	case *Mark:
		l.applyMark(fact)
	case *Expiry:
		l.settleFiles(fact.Files)
	}
	for _, known := range redundant {
		l.notifyWatchers(known, nil)
	}
	l.notifyWatchers(nil, record)
	if fact.Kind() == KindRunOrder && record.Author == l.self.id && l.ownRuns != nil {
		l.publishRunOrder()
	}
	if mark, isMark := fact.(*Mark); isMark {
		l.republishLaterMark(mark.Relay)
	}
}
