package custody

import (
	"cmp"
	"iter"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// author is the hints of one node's newest known incarnation.
type author struct {
	id          fleet.NodeID
	incarnation Incarnation
	feeds       []*feed // ascending by station
	// subjectHints indexes the hints that have a subject, except holdings. It is nil if there are none.
	subjectHints map[hintKey]*Record
	reports      *feed // the feed about station 0, or nil
	// reportKinds has the kinds of the hints without a subject. Most lookups are for an absent one.
	reportKinds piece.IndexSet
	profile     *Profile // the one in reports, which is read far more often than the others
	// hasRefused reports that this node has skipped or dropped a hint since it last had room for those of the author.
	hasRefused bool
	hintBytes  int // zero for this node, whose hints have no limit
	// formerCatalogue has the catalogue records of earlier incarnations, oldest first. Only their station gets them.
	formerCatalogue []*Record
	// expiredCatalogue has the results of retainExpiredCatalogue, oldest first. No peer gets them.
	expiredCatalogue []*Record
	// formerRequests has the operator's requests from earlier incarnations. Only their base gets them.
	formerRequests []*Record
}

type hintKey struct {
	subject Chunk
	kind    Kind
}

func getHintKey(record *Record) hintKey {
	return hintKey{record.Body.(Hint).Subject(), record.kind}
}

// findHint returns nil if there is none.
func (l *Ledger) findHint(a *author, key hintKey) *Record {
	if key.kind == KindHoldings {
		return l.findHoldings(a.id, key.subject)
	}
	return a.findHint(key)
}

// findHint is [Ledger.findHint] for any kind but holdings.
func (a *author) findHint(key hintKey) *Record {
	if key.subject != (Chunk{}) {
		return a.subjectHints[key]
	}
	if a.reportKinds.Contains(uint8(key.kind)) {
		for _, entry := range a.reports.entries {
			if entry.record.kind == key.kind && entry.record.Body.(Hint).Subject() == key.subject {
				return entry.record
			}
		}
	}
	return nil
}

func (a *author) hasRole(role fleet.Role) bool { return a.profile != nil && a.profile.Role == role }

func (a *author) searchFeed(station fleet.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(a.feeds, station, func(f *feed, station fleet.NodeID) int { return cmp.Compare(f.station, station) })
}

// findFeed returns nil if there is none.
func (a *author) findFeed(station fleet.NodeID) *feed {
	if station == 0 {
		return a.reports
	}
	if index, isFound := a.searchFeed(station); isFound {
		return a.feeds[index]
	}
	return nil
}

// ensureFeed returns nil if the feed is new and a has reached maxFeedCount.
func (l *Ledger) ensureFeed(a *author, station fleet.NodeID) *feed {
	if f := a.findFeed(station); f != nil {
		return f
	}
	if len(a.feeds) >= maxFeedCount && a != l.self && l.getAuthorRole(a) != fleet.RoleBase {
		if l.removeFeeds(a, func(f *feed) bool { return len(f.entries) == 0 }); len(a.feeds) >= maxFeedCount {
			return nil
		}
	}
	index, _ := a.searchFeed(station)
	if a.feeds = slices.Insert(a.feeds, index, &feed{station: station}); station == 0 {
		a.reports = a.feeds[0]
	}
	l.indexStation(a, station)
	return a.feeds[index]
}

func (l *Ledger) ensureAuthor(id fleet.NodeID) *author {
	a := l.authorByID[id]
	if a == nil {
		a = &author{id: id}
		l.authorByID[id] = a
		l.authors = setMembership(l.authors, a, true)
		l.indexProfile(a, nil)
		l.indexEnrollment(id)
	}
	return a
}

// GetEpoch returns the epoch of this run.
func (l *Ledger) GetEpoch() fleet.Epoch { return l.self.incarnation.Epoch }

// GetHint returns a node's hint of one kind and subject, or nil.
func (l *Ledger) GetHint(node fleet.NodeID, kind Kind, subject Chunk) Body {
	if a := l.authorByID[node]; a != nil {
		if record := l.findHint(a, hintKey{subject, kind}); record != nil {
			return record.Body
		}
	}
	return nil
}

// GetProfile returns a node's profile, or nil.
func (l *Ledger) GetProfile(node fleet.NodeID) *Profile {
	if a := l.authorByID[node]; a != nil {
		return a.profile
	}
	return nil
}

// Profiles iterates over the known profiles, including this node's, in ascending order of ID.
func (l *Ledger) Profiles() iter.Seq2[fleet.NodeID, *Profile] {
	return func(yield func(fleet.NodeID, *Profile) bool) {
		for _, a := range l.authors {
			if a.profile != nil && !yield(a.id, a.profile) {
				return
			}
		}
	}
}

// Publish replaces this node's hint of the same kind and subject, and retains hint.
func (l *Ledger) Publish(hint Hint) {
	l.counter++
	l.storeHint(l.self, newRecord(l.self.id, Version{l.self.incarnation, l.counter}, hint, l.signer), hint)
}

func (l *Ledger) mergeHint(record *Record, hint Hint) {
	a := l.ensureAuthor(record.Author)
	if a == l.self {
		l.supersedeOwnHint(record, hint)
		return
	}
	l.retainExpiredCatalogue(a, record)
	switch record.Version.compare(a.incarnation) {
	case -1:
		return
	case 1:
		l.retainCatalogue(a)
		a.retainRequests()
		l.resetAuthor(a, record.Version.Incarnation)
	}
	l.storeHint(a, record, hint)
	if hint.Kind() == KindRestoredRuns && l.self.hasRole(fleet.RoleBase) { // The relay that reports a restore takes the answer.
		l.publishStationFiles(a.id, findBaseRequest[StagedFiles](l, a.id).Files)
	}
}

// supersedeOwnHint handles a hint from another run of this node by publishing above it.
func (l *Ledger) supersedeOwnHint(record *Record, hint Hint) {
	current := l.self.incarnation
	if record.Version.Epoch == current.Epoch {
		return
	}
	if record.Version.Generation >= current.Generation && l.conflicts.admitConflict() {
		var own []*Record
		for _, f := range l.self.feeds {
			own = slices.AppendSeq(own, f.iterateRecords)
		}
		l.resetAuthor(l.self, Incarnation{record.Version.Generation + 1, current.Epoch})
		for _, previous := range own {
			l.Publish(previous.Body.(Hint))
		}
	}
	if l.shouldInherit(record, hint) {
		l.Publish(l.addOwnMarks(hint))
		if hint.Kind() != KindCatalogue {
			l.inherited[getHintKey(record)] = record
		}
	}
}

// shouldInherit reports whether a hint from another run of this node says something that this run
// cannot derive from its store: contact history, routing hints, the operator's requests, a split under way, or the
// names of lost files.
func (l *Ledger) shouldInherit(record *Record, hint Hint) bool {
	own := l.GetHint(l.self.id, hint.Kind(), hint.Subject())
	switch hint := hint.(type) {
	case *Profile, *Request, *ResendQueries, *StandingPatterns, *Claims, *Trips, *Plan, *StayAccount, *BacklogOrder, *Uplink:
		previous := l.inherited[getHintKey(record)]
		if isOperatorRequest(hint.Kind()) && previous != nil && l.IsEarlierRun != nil && l.IsEarlierRun(record.Version.Epoch, previous.Version.Epoch) {
			return false
		}
		isUnchanged := previous != nil && own == previous.Body
		if request, isRequest := hint.(*Request); isRequest { // The marks of unusable deltas are no request of the operator.
			isUnchanged = !l.hasChangedRequest[request.Station]
		}
		// The archive replays every saved version, oldest first.
		return own == nil || isUnchanged && (previous == nil ||
			cmp.Or(record.Version.compare(previous.Version.Incarnation), cmp.Compare(record.Version.Counter, previous.Version.Counter)) > 0)
	case *Catalogue:
		return own == nil || hint.getLastID().Compare(own.(*Catalogue).getLastID()) > 0
	}
	return false
}

// dropFeeds removes the selected feeds of a with their hints.
func (l *Ledger) dropFeeds(a *author, isSelected func(*feed) bool) {
	hasSelected := false
	for _, f := range a.feeds {
		if isSelected(f) {
			for _, record := range slices.Backward(slices.Collect(f.iterateRecords)) {
				l.removeHint(a, record)
			}
			hasSelected = true
		}
	}
	if hasSelected {
		l.removeFeeds(a, func(f *feed) bool { return !f.hasEntries() && isSelected(f) })
	}
}

func (l *Ledger) resetAuthor(a *author, incarnation Incarnation) {
	l.dropFeeds(a, func(*feed) bool { return true })
	a.incarnation, a.hasRefused = incarnation, false
}

func (l *Ledger) storeHint(a *author, record *Record, hint Hint) {
	key := getHintKey(record)
	previous := l.findHint(a, key)
	if previous != nil && previous.Version.Counter >= record.Version.Counter {
		return
	}
	if record = l.compactHoldings(record); key.kind == KindHoldings {
		defer l.releaseHolders(key.subject)
	}
	f := l.ensureFeed(a, key.subject.Station)
	if f == nil || a != l.self && !l.reserveSpace(a, previous, record) {
		a.hasRefused = true
		return
	}
	l.logChange(topic{node: a.id, station: f.station})
	f.counter = max(f.counter, record.Version.Counter)
	if previous != nil {
		f.removeRecord(previous)
	}
	if hint.isObsolete(l.settled.IDSet) {
		record = nil
	} else {
		f.insertRecord(record, l.revision)
	}
	if previous != record {
		l.indexHint(a, key, previous, record)
	}
}

func (l *Ledger) removeHint(a *author, record *Record) {
	key := getHintKey(record)
	a.findFeed(key.subject.Station).removeRecord(record)
	l.retainExpiredCatalogue(a, record)
	l.indexHint(a, key, record, nil)
}

// indexHint replaces removed with added, either of which may be nil, in the lookup tables.
func (l *Ledger) indexHint(a *author, key hintKey, removed, added *Record) {
	if a != l.self {
		addedBytes := estimateMemory(added) - estimateMemory(removed)
		a.hintBytes, l.hintBytes = a.hintBytes+addedBytes, l.hintBytes+addedBytes
	}
	switch {
	case key.kind == KindHoldings:
		l.indexHoldings(a.id, key.subject, added)
	case key.subject == Chunk{} && added == nil:
		a.reportKinds.Remove(uint8(key.kind))
	case key.subject == Chunk{}:
		a.reportKinds.Add(uint8(key.kind))
	case added == nil:
		if delete(a.subjectHints, key); len(a.subjectHints) == 0 {
			a.subjectHints = nil
		}
	case a.subjectHints == nil:
		a.subjectHints = map[hintKey]*Record{key: added}
	default:
		a.subjectHints[key] = added
	}
	if added != nil {
		switch added.Body.(type) {
		case interface{ isBaseRequest() }:
			l.requesters = setMembership(l.requesters, a, true)
		case *PieceQuery:
			l.queriers = setMembership(l.queriers, a, true)
		}
	}
	l.indexScope(a, key, removed, added)
	l.requests.replaceRecord(key.kind, removed, added)
	if key.kind == KindProfile {
		previous := a.profile
		a.profile, _ = l.GetHint(a.id, KindProfile, Chunk{}).(*Profile)
		l.indexProfile(a, previous)
	}
	l.notifyWatchers(removed, added)
}
