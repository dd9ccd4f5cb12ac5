package custody

import (
	"slices"

	"courier/internal/fleet"
)

// PurgeAuthor forgets the records of another node that a revoked key signed, and reports whether
// there were any. Acked files stay settled, because they could otherwise be delivered twice.
// Files that only those records expired are pending again. Hints are kept or dropped
// together, judged by the newest of each feed, because isRevoked checks a signature.
func (l *Ledger) PurgeAuthor(node fleet.NodeID, isRevoked func(*Record) bool) bool {
	if node == l.self.id {
		return false
	}
	revision := l.revision
	endsRevoked := func(f *feed) bool { return len(f.entries) > 0 && isRevoked(f.getLastRecord()) }
	if a := l.authorByID[node]; a != nil && slices.ContainsFunc(a.feeds, endsRevoked) {
		l.resetAuthor(a, Incarnation{})
	}
	if a := l.authorByID[node]; a != nil {
		a.formerCatalogue = slices.DeleteFunc(a.formerCatalogue, isRevoked)
		a.expiredCatalogue = slices.DeleteFunc(a.expiredCatalogue, isRevoked)
		a.formerRequests = slices.DeleteFunc(a.formerRequests, isRevoked)
	}
	l.removeFacts(func(record *Record) bool { return record.Author == node && isRevoked(record) })
	return l.revision != revision
}

func (l *Ledger) removeFacts(isRemoved func(*Record) bool) {
	var kept, removed []*Record
	clear(l.marks)
	l.factKeys = nil
	l.archival = archivalIndex{}
	l.settled = growingSet{l.delivered.takeSnapshot(), true}
	for _, record := range l.facts {
		if isRemoved(record) {
			removed = append(removed, record)
			continue
		}
		kept, l.factKeys = append(kept, record), append(l.factKeys, newFactKey(record.kind, record.subject))
		switch fact := record.Body.(type) {
		case *Archival:
			l.archival.addStatement(record)
		case *Mark:
			l.applyMark(fact)
		case *Expiry:
			l.settled.addAll(fact.Files)
		}
	}
	if l.facts = kept; len(removed) > 0 {
		l.unsettledCount++
	}
	for _, record := range removed {
		l.notifyWatchers(record, nil)
		if mark, isMark := record.Body.(*Mark); isMark {
			l.correctCopiedMark(mark.Relay)
		}
	}
}
