package custody

import (
	"iter"
	"slices"

	"courier/internal/fleet"
)

// A section is a set of records that two nodes compare by one digest. What it has depends only on the section, on
// which of the two would send it, and on the ledger, so that equal ledgers have equal digests.
type section struct {
	kind sectionKind
	// subject is a station, or the [Kind] of sectionAllStations.
	subject fleet.NodeID
}

// sectionKind is part of the wire format.
type sectionKind uint8

const (
	// sectionFleet has the facts about no single station, and the certificates of bases and replaced nodes.
	sectionFleet sectionKind = iota
	// sectionParties has the certificates of both nodes, and the reports of the nodes that are relevant to all.
	sectionParties
	// sectionUnassigned has the certificates and reports of the relays that serve no station.
	sectionUnassigned
	// sectionAllStations has the facts of one kind about each station, or with the kind rosterKind all certificates.
	sectionAllStations
)

// The kind of a section about one station is a union of these.
const (
	// sectionStationFacts has the facts about the station.
	sectionStationFacts sectionKind = 4 << iota
	// sectionStationReports has its certificates and its reports, which are the hints without a subject.
	sectionStationReports
	// sectionStationFiles has the hints about it, except its own and those of third relays.
	sectionStationFiles
	// sectionStationRelays has the hints of third relays about it, with their certificates and reports.
	sectionStationRelays
	// sectionStationRoute extends the two before by the station's own hints about its files, and by the certificates
	// and reports of the relays that serve it.
	sectionStationRoute

	sectionWholeStation = sectionStationFacts | sectionStationReports | sectionStationFiles | sectionStationRelays | sectionStationRoute
)

const rosterKind Kind = 0

// stationFactKinds are the kinds whose subject is a station. That of a certificate may be another node.
var stationFactKinds = []Kind{KindCertificate, KindAck, KindExpiry, KindRunOrder, KindClearance, KindVersionList, KindArchival, KindRecorded}

// direction names the two ends of a comparison.
type direction struct {
	sender, receiver fleet.NodeID
	receiverRole     fleet.Role
}

// sectionItem is a fact, or a feed of an author.
type sectionItem struct {
	fact   *Record
	author *author
	feed   *feed
}

func (i sectionItem) computeDigest() uint64 {
	switch {
	case i.fact != nil:
		return uint64(i.fact.factID)
	case len(i.feed.entries) == 0:
		return 0
	}
	digest := i.feed.digest
	for _, value := range [...]uint64{uint64(i.author.id)<<32 | uint64(i.feed.station), i.author.incarnation.Generation, uint64(i.author.incarnation.Epoch)} {
		digest = mixBits(digest ^ value)
	}
	return digest
}

// getRole returns 0 if the role of node is unknown.
func (l *Ledger) getRole(node fleet.NodeID) fleet.Role {
	if profile := l.GetProfile(node); profile != nil {
		return profile.Role
	}
	return l.FindRole(node)
}

func (l *Ledger) getAuthorRole(a *author) fleet.Role {
	if a.profile != nil {
		return a.profile.Role
	}
	return l.FindRole(a.id)
}

// iterateStations yields, possibly twice, the stations that a serves or has hints about. a may be nil.
func (a *author) iterateStations(yield func(fleet.NodeID) bool) {
	if !slices.ContainsFunc(a.listServedStations(), func(station fleet.NodeID) bool { return !yield(station) }) {
		a.iterateHintStations(yield)
	}
}

// listServedStations returns the stations in the profile of a, which may be nil.
func (a *author) listServedStations() []fleet.NodeID {
	if a == nil || a.profile == nil {
		return nil
	}
	return a.profile.Stations
}

// iterateHintStations yields the stations that a has hints about, in ascending order. a may be nil.
func (a *author) iterateHintStations(yield func(fleet.NodeID) bool) {
	for index := 0; a != nil && index < len(a.feeds); index++ {
		if f := a.feeds[index]; f.station != 0 && f.hasEntries() && !yield(f.station) {
			return
		}
	}
}

// isGateway is false if a is nil.
func (a *author) isGateway() bool {
	return a != nil && a.profile != nil && a.profile.VehicleKind == fleet.KindGateway
}

func (a *author) hasStation() bool {
	for range a.iterateStations {
		return true
	}
	return false
}

// isRelevantToAll reports whether the receiver gets the reports of a whichever stations it serves. Gateways compare
// their uplinks, and an open [PieceQuery] asks the relays of every station.
func (l *Ledger) isRelevantToAll(a *author, d direction) bool {
	role := l.getAuthorRole(a)
	return a.id == d.sender || role == fleet.RoleBase || a.isGateway() && l.authorByID[d.receiver].isGateway() ||
		role == fleet.RoleStation && d.receiverRole != fleet.RoleStation && slices.Contains(l.queriers, a) && l.GetPieceQuery(a.id).Token != 0
}

// listUnassigned returns the third nodes that are not known to be a station, a base or the relay of a station: those that have
// hints, and those that have only a certificate.
func (l *Ledger) listUnassigned(d direction) (reporting, enrolled []fleet.NodeID) {
	isUnassigned := func(node fleet.NodeID, a *author) bool {
		if node == d.sender || node == d.receiver || a.hasStation() {
			return false
		}
		role := l.getRole(node)
		return role != fleet.RoleStation && role != fleet.RoleBase
	}
	for _, a := range l.index.unassigned {
		if isUnassigned(a.id, a) {
			reporting = append(reporting, a.id)
		}
	}
	if len(l.index.enrolled) > 2*MaxSmallFleetCount { // A roster has the whole fleet, and a few nodes more change nothing.
		return reporting, l.index.enrolled
	}
	for _, node := range l.index.enrolled {
		if isUnassigned(node, nil) {
			enrolled = append(enrolled, node)
		}
	}
	return reporting, enrolled
}

// sectionWalk is one call of visitSections.
type sectionWalk struct {
	ledger *Ledger
	direction
	visit func(index int, item sectionItem)
}

// visitSections calls visit with each item of each section, and the index of that section.
func (l *Ledger) visitSections(sections []section, d direction, visit func(index int, item sectionItem)) {
	w := sectionWalk{l, d, visit}
	for index, s := range sections {
		switch s.kind {
		case sectionFleet:
			w.visitFleet(index)
		case sectionParties:
			w.visitParties(index)
		case sectionUnassigned:
			nodes, enrolled := l.listUnassigned(d)
			if len(enrolled) <= MaxSmallFleetCount {
				nodes = append(nodes, enrolled...)
			}
			for _, node := range nodes {
				w.visitNode(index, node)
			}
		case sectionAllStations:
			for record := range l.iterateStationFacts(Kind(s.subject)) {
				visit(index, sectionItem{fact: record})
			}
		default:
			if w.visitStation(index, s); s.kind&sectionStationFiles != 0 {
				w.visitFiles(index, s)
			}
		}
	}
}

// iterateStationFacts yields the facts of kind that are about one station, or all certificates for rosterKind.
func (l *Ledger) iterateStationFacts(kind Kind) iter.Seq[*Record] {
	if kind == rosterKind {
		return slices.Values(l.listFacts(KindCertificate))
	}
	return func(yield func(*Record) bool) {
		for _, record := range l.listFacts(kind) {
			if record.subject != 0 && (kind != KindCertificate || l.getRole(record.subject) == fleet.RoleStation) && !yield(record) {
				return
			}
		}
	}
}

func (w sectionWalk) visitFacts(index int, facts []*Record) {
	for _, record := range facts {
		w.visit(index, sectionItem{fact: record})
	}
}

func (w sectionWalk) visitFleet(index int) {
	l := w.ledger
	for kind := range l.iterateFactKinds {
		facts := l.listFacts(kind)
		if slices.Contains(stationFactKinds, kind) {
			facts = l.listFactsAbout(kind, 0)
		}
		w.visitFacts(index, facts)
	}
	for _, node := range l.fleetWideNodes {
		w.visitFacts(index, l.listFactsAbout(KindCertificate, node))
	}
}

func (w sectionWalk) visitParties(index int) {
	w.visitFacts(index, w.ledger.listFactsAbout(KindCertificate, w.receiver))
	for _, a := range w.ledger.listWidelyRelevant(w.direction) {
		if a.id != w.receiver && w.ledger.isRelevantToAll(a, w.direction) {
			w.visitNode(index, a.id)
		}
	}
}

// visitNode visits the certificates and reports of node.
func (w sectionWalk) visitNode(index int, node fleet.NodeID) {
	w.visitFacts(index, w.ledger.listFactsAbout(KindCertificate, node))
	w.visitReports(index, node)
}

func (w sectionWalk) visitReports(index int, node fleet.NodeID) {
	if a := w.ledger.authorByID[node]; a != nil && a.reports != nil {
		w.visit(index, sectionItem{author: a, feed: a.reports})
	}
}

func (w sectionWalk) visitStation(index int, s section) {
	for _, kind := range stationFactKinds {
		if kind == KindCertificate || s.kind&sectionStationFacts != 0 {
			w.visitFacts(index, w.ledger.listFactsAbout(kind, s.subject))
		}
	}
	if s.kind&sectionStationReports != 0 && s.subject != w.sender && s.subject != w.receiver {
		w.visitReports(index, s.subject)
	}
}

// isThirdRelay reports whether a is neither the sender, nor a station, nor a base.
func (l *Ledger) isThirdRelay(a *author, d direction) bool {
	role := l.getAuthorRole(a)
	return a.id != d.sender && role != fleet.RoleStation && role != fleet.RoleBase
}

// getRequiredSection returns the section of a station that has the hints of the third relay a, which may be nil.
// Gateways share the uploads, so a relay always gets theirs.
func (d direction) getRequiredSection(a *author) sectionKind {
	if a.isGateway() && d.receiverRole == fleet.RoleRelay {
		return sectionStationFiles
	}
	return sectionStationRelays
}

// visitFiles visits sectionStationFiles, sectionStationRelays and sectionStationRoute.
func (w sectionWalk) visitFiles(index int, s section) {
	hasRoute := s.kind&sectionStationRoute != 0
	for _, a := range w.ledger.index.byStation[s.subject] {
		isThirdRelay := w.ledger.isThirdRelay(a, w.direction)
		if a.id == w.receiver || a.id == s.subject && !hasRoute || isThirdRelay && s.kind&w.getRequiredSection(a) == 0 {
			continue
		}
		f := a.findFeed(s.subject)
		if f != nil {
			w.visit(index, sectionItem{author: a, feed: f})
		}
		if isThirdRelay && (f != nil && f.hasEntries() || hasRoute && slices.Contains(a.listServedStations(), s.subject)) {
			w.visitFacts(index, w.ledger.listFactsAbout(KindCertificate, a.id))
			if reports := a.findFeed(0); reports != nil {
				w.visit(index, sectionItem{author: a, feed: reports})
			}
		}
	}
}
