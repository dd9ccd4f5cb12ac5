package custody

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/fleet"
)

// authorIndex lets a contact find the authors that concern it without reading the others. Each list ascends by ID, and may
// have authors that no longer qualify.
type authorIndex struct {
	// byStation has the authors that serve a station or have a feed about it.
	byStation map[fleet.NodeID][]*author
	// hubs are the bases and the gateways.
	hubs []*author
	// unassigned has the authors whose profile is unknown or names no station.
	unassigned []*author
	// enrolled has the nodes that have a certificate but no hint, unless they are known to be stations.
	enrolled []fleet.NodeID
	// maxClaimBytes is the largest claim so far, and unlimited after a split.
	maxClaimBytes         int64
	certifiedStationCount int
	isLargeFleet          bool
}

func (x *authorIndex) noteFleetSize() {
	x.isLargeFleet = x.isLargeFleet || max(len(x.byStation), x.certifiedStationCount) > maxMediumFleetCount
}

func (x *authorIndex) noteClaims(claims *Claims) {
	for _, claim := range claims.Files {
		x.maxClaimBytes = max(x.maxClaimBytes, claim.SizeBytes)
	}
	if claims.Split.State != SplitNone {
		x.maxClaimBytes = math.MaxInt64
	}
}

func compareAuthors(a, b *author) int { return cmp.Compare(a.id, b.id) }

// setMembership adds a to authors, which ascend by ID, or removes it.
func setMembership(authors []*author, a *author, isMember bool) []*author {
	switch index, isFound := slices.BinarySearchFunc(authors, a, compareAuthors); {
	case isMember && !isFound:
		return slices.Insert(authors, index, a)
	case isFound && !isMember:
		return slices.Delete(authors, index, index+1)
	}
	return authors
}

// indexStation is called after a has gained or lost the feed about station, or its profile that station.
func (l *Ledger) indexStation(a *author, station fleet.NodeID) {
	if station == 0 {
		return
	}
	isMember := a.findFeed(station) != nil || a.profile != nil && slices.Contains(a.profile.Stations, station)
	if l.index.byStation[station] = setMembership(l.index.byStation[station], a, isMember); len(l.index.byStation[station]) == 0 {
		delete(l.index.byStation, station)
	}
	l.index.noteFleetSize()
}

// indexProfile is called for a new author, and after its profile has replaced previous. Either profile may be nil.
func (l *Ledger) indexProfile(a *author, previous *Profile) {
	var removed, added []fleet.NodeID
	if previous != nil {
		removed = previous.Stations
	}
	if a.profile != nil {
		added = a.profile.Stations
	}
	if previous == nil || len(removed) == 0 || len(added) == 0 {
		l.index.unassigned = setMembership(l.index.unassigned, a, len(added) == 0)
	}
	if a.isGateway() || l.getAuthorRole(a) == fleet.RoleBase {
		l.index.hubs = setMembership(l.index.hubs, a, true)
	}
	for len(removed) > 0 && len(added) > 0 && removed[0] == added[0] { // A list usually grows at its end.
		removed, added = removed[1:], added[1:]
	}
	for _, station := range slices.Concat(removed, added) {
		l.indexStation(a, station)
	}
}

// indexEnrollment is called after node has gained a certificate or its first hint.
func (l *Ledger) indexEnrollment(node fleet.NodeID) {
	a := l.authorByID[node]
	switch index, isFound := slices.BinarySearch(l.index.enrolled, node); {
	case a != nil && isFound:
		l.index.enrolled = slices.Delete(l.index.enrolled, index, index+1)
	case a == nil && !isFound && l.getRole(node) != fleet.RoleStation:
		l.index.enrolled = slices.Insert(l.index.enrolled, index, node)
	}
	if a != nil && l.getAuthorRole(a) == fleet.RoleBase {
		l.index.hubs = setMembership(l.index.hubs, a, true)
	}
}

// removeFeeds removes the selected feeds of a, which have no entries.
func (l *Ledger) removeFeeds(a *author, isSelected func(*feed) bool) {
	previous := a.feeds
	a.feeds = slices.DeleteFunc(slices.Clone(previous), isSelected)
	for _, f := range previous {
		if isSelected(f) {
			if f == a.reports {
				a.reports = nil
			}
			l.indexStation(a, f.station)
		}
	}
}

// listWidelyRelevant returns at least the authors that satisfy [Ledger.isRelevantToAll] when this node or peer sends.
func (l *Ledger) listWidelyRelevant(d direction) []*author {
	authors := slices.Concat(l.index.hubs, l.queriers)
	if a := l.authorByID[d.sender]; a != nil {
		authors = append(authors, a)
	}
	slices.SortFunc(authors, compareAuthors)
	return slices.Compact(authors)
}

// visitScope calls visit with at least the topics for which [Ledger.appendScopedTopics] appends any. peer is not the base.
func (l *Ledger) visitScope(peer *Summary, visit func(topic)) {
	x := peer.exchange
	for kind := range l.iterateFactKinds {
		if slices.Contains(stationFactKinds, kind) {
			visit(topic{kind: kind})
			continue
		}
		for _, record := range l.listFacts(kind) {
			visit(topic{kind: kind, node: record.subject})
		}
	}
	certified := slices.Concat(l.fleetWideNodes, []fleet.NodeID{x.sender, x.receiver})
	if x.unassigned != nil {
		certified = append(certified, l.index.enrolled...)
	}
	for _, node := range certified {
		visit(topic{kind: KindCertificate, node: node})
	}
	for _, a := range slices.Concat(l.index.unassigned, l.listWidelyRelevant(x.direction)) {
		visitReports(a, visit)
	}
	visited := map[*author]bool{}
	for station, kind := range x.compared {
		l.visitStationScope(section{kind, station}, visited, visit)
	}
	for id := range peer.authors {
		if a := l.authorByID[id]; !visited[a] {
			visitReports(a, visit)
		}
	}
	l.visitPartyFeeds(x, visit)
}

// visitPartyFeeds calls visit with the feeds of the two nodes of a contact.
func (l *Ledger) visitPartyFeeds(x *exchange, visit func(topic)) {
	for _, a := range []*author{l.self, l.authorByID[x.receiver]} {
		for index := 0; a != nil && index < len(a.feeds); index++ {
			visit(topic{node: a.id, station: a.feeds[index].station})
		}
	}
}

// visitStationScope calls visit with the topics of a section about a station. It skips the reports of the relays in visited, and adds to that.
func (l *Ledger) visitStationScope(s section, visited map[*author]bool, visit func(topic)) {
	visitReports(l.authorByID[s.subject], visit)
	if s.kind&sectionStationFacts != 0 {
		for _, kind := range stationFactKinds {
			if len(l.listFactsAbout(kind, s.subject)) > 0 {
				visit(topic{kind: kind, node: s.subject})
			}
		}
	}
	if s.kind&(sectionStationFiles|sectionStationRelays) == 0 {
		return
	}
	for _, a := range l.index.byStation[s.subject] {
		f := a.findFeed(s.subject)
		if f != nil {
			visit(topic{node: a.id, station: s.subject})
		}
		if (f != nil || s.kind&sectionStationRoute != 0) && !visited[a] {
			visited[a] = true
			visitReports(a, visit)
		}
	}
}

// visitReports calls visit with the certificates and the reports of a, which may be nil.
func visitReports(a *author, visit func(topic)) {
	if a != nil {
		visit(topic{kind: KindCertificate, node: a.id})
		if a.reports != nil {
			visit(topic{node: a.id})
		}
	}
}
