package custody

import (
	"maps"
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// This file decides which records a peer of protocol version 3 has a use for. See docs/formats/gossip.md.

// MaxSmallFleetCount bounds what a node gets besides the records of its own stations: the stations that a relay
// without any takes from its peer, the relays without a station of which every node hears, and the neighbors through one relay.
const MaxSmallFleetCount = 16

// scope is what a peer is sent.
type scope struct {
	// takenStations has the stations whose hints the peer takes, with true for those that it serves, and false for those of
	// which it only carries pieces. It is empty if the peer is the base, which takes all.
	takenStations map[fleet.NodeID]bool
	// planned has the section of each station that the two nodes compare, and compared those that the peer has answered.
	planned, compared map[fleet.NodeID]sectionKind
	// neighborSources has the profile of each relay whose stations are planned as neighbors.
	neighborSources map[*author]*Profile
	// unassigned has the relays without a station of which the peer is told. It is nil if this node knew too many at the start.
	unassigned       map[fleet.NodeID]bool
	omitsThirdRelays bool
	// roster is what the contact compares of the nodes that have only a certificate.
	roster rosterState
	// plannedRevision is the ledger's scopeRevision from which planned was derived, or 0 if that is outdated.
	plannedRevision uint64
}

// rosterState counts the nodes of which a node has only the certificates from its enrollment. The base learns of them from
// that node, and lists the whole fleet for the comparison, so that is repeated only until one run of the base has them all.
type rosterState struct {
	baseEpoch fleet.Epoch
	nodeCount int
}

func (x *exchange) takesHints(station fleet.NodeID) bool {
	_, isTaken := x.takenStations[station]
	return isTaken || x.receiverRole == fleet.RoleBase
}

func (x *exchange) servesStation(station fleet.NodeID) bool {
	return x.takenStations[station] || x.receiverRole == fleet.RoleBase
}

// OmitThirdRelays leaves the hints of relays other than the two nodes out of a contact whose link cannot afford them. It
// precedes the first [Ledger.TakeQuestion].
func (s *Summary) OmitThirdRelays() {
	if s.exchange != nil {
		s.exchange.omitsThirdRelays = true
	}
}

// updateScope queues the sections of the stations that have come to concern the contact. None leaves the scope.
func (l *Ledger) updateScope(peer *Summary) {
	x := peer.exchange
	if x.plannedRevision == l.scopeRevision {
		return
	}
	if x.plannedRevision = l.scopeRevision; x.planned == nil {
		x.takenStations, x.planned, x.compared = map[fleet.NodeID]bool{}, map[fleet.NodeID]sectionKind{}, map[fleet.NodeID]sectionKind{}
		x.neighborSources = map[*author]*Profile{}
		l.queueOpening(x)
	}
	for _, station := range l.listServedStations(peer) {
		x.takenStations[station] = true
	}
	if x.isReceiverGateway && x.senderRole == fleet.RoleRelay && l.IsLargeFleet() { // It takes the answers of all its callers to the base.
		for station := range l.iterateQueryingStations {
			x.carriedStations[station] = true
		}
	}
	for station := range x.carriedStations {
		if !x.takesHints(station) {
			x.takenStations[station] = false
		}
	}
	candidates := slices.Collect(maps.Keys(x.takenStations))
	switch x.senderRole {
	case fleet.RoleStation:
		candidates = []fleet.NodeID{l.self.id}
	case fleet.RoleRelay:
		candidates = slices.AppendSeq(append(candidates, l.listOwnStations()...), maps.Keys(l.hintCounts))
	default:
		if x.receiverRole == fleet.RoleBase {
			candidates = l.listKnownStations(math.MaxInt)
		}
	}
	slices.Sort(candidates)
	for _, station := range slices.Compact(candidates) {
		x.planSection(station, l.selectSection(station, x))
	}
	if x.receiverRole != fleet.RoleBase {
		for _, station := range slices.Sorted(maps.Keys(x.takenStations)) {
			for index := 0; x.takenStations[station] && index < len(l.index.byStation[station]); index++ {
				x.planNeighbors(l.index.byStation[station][index])
			}
		}
	}
}

func (x *exchange) planSection(station fleet.NodeID, kind sectionKind) {
	if x.omitsThirdRelays {
		kind &^= sectionStationRelays
	}
	if kind |= x.planned[station]; kind != x.planned[station] {
		x.planned[station], x.queuedSections = kind, append(x.queuedSections, section{kind, station})
	}
}

// planNeighbors adds the reports of the stations that share the relay a with one of the peer's. Their claims compete for
// its disk, and the stations end a deadlock together. A relay of many stations would make the whole fleet neighbors.
func (x *exchange) planNeighbors(a *author) {
	if x.omitsThirdRelays || !a.hasRole(fleet.RoleRelay) || len(a.profile.Stations) > MaxSmallFleetCount ||
		!x.ledger.MayBeContested(a.profile.Usage) || x.neighborSources[a] == a.profile {
		return
	}
	if slices.ContainsFunc(a.profile.Stations, func(station fleet.NodeID) bool { return x.takenStations[station] }) {
		x.neighborSources[a] = a.profile
		for _, station := range a.profile.Stations {
			x.planSection(station, sectionStationReports)
		}
	}
}

// MayBeContested reports whether stations may compete for the disk of a relay, so that it must serve all that it carries, and they need
// each other's reports. In a large fleet that would be most of the gossip, so there it holds only if the relay is half full, or a
// file has been split or has claimed an eighth of it.
func (l *Ledger) MayBeContested(relay piece.Usage) bool {
	return !l.IsLargeFleet() || relay.UsedBytes >= relay.QuotaBytes/2 || l.index.maxClaimBytes > relay.QuotaBytes/8
}

// listServedStations returns the stations that peer serves, or is about to: a relay serves each station that it
// meets, and without any it takes those of its peer if they are few.
func (l *Ledger) listServedStations(peer *Summary) []fleet.NodeID {
	switch x := peer.exchange; {
	case x.receiverRole == fleet.RoleStation:
		return []fleet.NodeID{peer.node}
	case x.receiverRole == fleet.RoleBase:
		return nil
	case x.senderRole == fleet.RoleStation:
		return []fleet.NodeID{l.self.id}
	case len(peer.stations) > 0:
		return peer.stations
	case x.senderRole == fleet.RoleBase:
		return l.listKnownStations(MaxSmallFleetCount)
	case len(l.listOwnStations()) <= MaxSmallFleetCount:
		return l.listOwnStations()
	}
	return nil
}

// listKnownStations returns the stations that have a certificate, a profile or a hint of this node, or nil if they exceed maxCount.
func (l *Ledger) listKnownStations(maxCount int) (stations []fleet.NodeID) {
	for _, a := range l.authors {
		if a.hasRole(fleet.RoleStation) {
			if stations = append(stations, a.id); len(stations) > maxCount {
				return nil
			}
		}
	}
	for record := range l.iterateStationFacts(KindCertificate) {
		stations = append(stations, record.subject)
	}
	stations = slices.AppendSeq(stations, l.self.iterateStations)
	slices.Sort(stations)
	if stations = slices.Compact(stations); len(stations) > maxCount {
		return nil
	}
	return stations
}

// selectSection returns how much of station the peer is sent at once.
func (l *Ledger) selectSection(station fleet.NodeID, x *exchange) sectionKind {
	if !x.takesHints(station) {
		return 0
	}
	hasNoHints := x.senderRole == fleet.RoleRelay && x.receiverRole != fleet.RoleStation && l.hintCounts[station] == 0 && !slices.Contains(l.listOwnStations(), station)
	switch {
	case hasNoHints && x.isReceiverGateway && !l.self.isGateway() && l.IsLargeFleet(): // It has newer facts from the base.
		return 0
	case hasNoHints:
		return sectionStationFacts
	case x.servesStation(station):
		return sectionWholeStation
	}
	return sectionWholeStation &^ sectionStationRoute
}

// queueOpening queues the sections that every contact compares first.
func (l *Ledger) queueOpening(x *exchange) {
	x.queuedSections = append(x.queuedSections, section{kind: sectionFleet}, section{kind: sectionParties})
	if x.omitsThirdRelays {
		return
	}
	reporting, enrolled := l.listUnassigned(x.direction)
	count := len(reporting) + len(enrolled)
	if count <= MaxSmallFleetCount {
		x.unassigned = map[fleet.NodeID]bool{}
	} else if x.receiverRole == fleet.RoleBase && (l.knownRoster.baseEpoch != x.receiverEpoch || l.knownRoster.nodeCount < len(enrolled)) {
		x.roster = rosterState{x.receiverEpoch, len(enrolled)}
		x.queuedSections = append(x.queuedSections, section{sectionAllStations, fleet.NodeID(rosterKind)})
	}
	// A peer lists its own in any case, so that it gets the reports of those that have since found a station.
	if len(reporting) > 0 || count > 0 && x.unassigned != nil || x.receiverRole != fleet.RoleBase {
		x.queuedSections = append(x.queuedSections, section{kind: sectionUnassigned})
	}
}

// appendScopedTopics appends the topics that peer needs after changed. Hints need their author's certificate and reports.
func (l *Ledger) appendScopedTopics(topics []topic, changed topic, peer *Summary) []topic {
	if changed.kind != 0 {
		if l.areFactsInScope(changed, peer) {
			return append(topics, changed)
		}
		return topics
	}
	a := l.authorByID[changed.node]
	if a == nil || !l.isFeedInScope(a, changed.station, peer) {
		return topics
	}
	if f := a.findFeed(changed.station); l.IsLargeFleet() && (f == nil || !f.hasEntries()) { // Each station has many former holders.
		return topics
	}
	if last := len(topics) - 1; last < 0 || topics[last].kind != 0 || topics[last].node != changed.node {
		topics = append(topics, topic{kind: KindCertificate, node: changed.node}, topic{node: changed.node})
	}
	if changed.station != 0 {
		topics = append(topics, changed)
	}
	return topics
}

func (l *Ledger) areFactsInScope(facts topic, peer *Summary) bool {
	x := peer.exchange
	switch {
	case facts.node == 0 || x.compared[facts.node]&sectionStationFacts != 0 || !slices.Contains(stationFactKinds, facts.kind):
		return true
	case facts.kind != KindCertificate:
		return false
	case facts.node == x.sender || facts.node == x.receiver || slices.Contains(l.fleetWideNodes, facts.node):
		return true
	}
	return l.getRole(facts.node) != fleet.RoleStation && x.admitRelay(facts.node, l.authorByID[facts.node])
}

func (l *Ledger) isFeedInScope(a *author, station fleet.NodeID, peer *Summary) bool {
	x := peer.exchange
	switch {
	case a.id == x.receiver:
		return a.incarnation.Epoch != x.receiverEpoch && (station == 0 || x.takesHints(station))
	case station != 0 && a == l.self: // Holdings cannot wait for a comparison, because they precede a confirmation.
		return x.takesHints(station) && (station != a.id || x.servesStation(station))
	case station == a.id:
		return x.compared[station]&sectionStationRoute != 0
	case station != 0:
		if l.isThirdRelay(a, x.direction) {
			return x.compared[station]&x.getRequiredSection(a) != 0 && !l.isWithheld(a, peer)
		}
		return x.compared[station]&sectionStationFiles != 0
	case l.isRelevantToAll(a, x.direction):
		return true
	case peer.KnowsAuthor(a.id) && (!x.isUplink() || !l.IsLargeFleet() || !l.isThirdRelay(a, x.direction)): // Only newer reports can withdraw what the peer has.
		return true
	case l.getAuthorRole(a) == fleet.RoleStation:
		return x.compared[a.id]&sectionStationReports != 0
	}
	return x.admitRelay(a.id, a)
}

// admitRelay reports whether the peer gets the certificate and the reports of relay, whose author a may be nil.
func (x *exchange) admitRelay(relay fleet.NodeID, a *author) bool {
	required := x.getRequiredSection(a)
	for station := range a.iterateHintStations {
		if x.compared[station]&required != 0 {
			return true
		}
	}
	for _, station := range a.listServedStations() {
		if kind := x.compared[station]; kind&required != 0 && kind&sectionStationRoute != 0 {
			return true
		}
	}
	if a.hasStation() {
		return false
	}
	if x.unassigned != nil && len(x.unassigned) < MaxSmallFleetCount {
		x.unassigned[relay] = true
	}
	return x.unassigned[relay] || a != nil && x.receiverRole == fleet.RoleBase && !x.omitsThirdRelays
}

// indexCertificate is called after a certificate of node has entered the ledger.
func (l *Ledger) indexCertificate(node fleet.NodeID) {
	l.indexEnrollment(node)
	role := l.getRole(node)
	if role == fleet.RoleStation && !l.hasSeveralKeys(node) {
		l.index.certifiedStationCount++
		l.index.noteFleetSize()
	}
	if role == fleet.RoleStation && l.self.hasRole(fleet.RoleBase) {
		l.scopeRevision++
	}
	if (role == fleet.RoleBase || l.hasSeveralKeys(node)) && !slices.Contains(l.fleetWideNodes, node) {
		l.fleetWideNodes = append(l.fleetWideNodes, node)
	}
}

// indexScope is called after added has replaced removed among the hints of a. Either may be nil.
func (l *Ledger) indexScope(a *author, key hintKey, removed, added *Record) {
	switch station := key.subject.Station; {
	case key.kind == KindClaims && added != nil:
		l.index.noteClaims(added.Body.(*Claims))
	case key.kind == KindPieceQuery:
		l.scopeRevision++
	case key.kind == KindProfile && a == l.self:
		if removed == nil || added == nil || !slices.Equal(removed.Body.(*Profile).Stations, added.Body.(*Profile).Stations) {
			l.scopeRevision++
		}
	case station == 0 || removed != nil && added != nil:
	case added != nil:
		if l.hintCounts[station]++; !l.self.hasRole(fleet.RoleBase) && l.hintCounts[station] == 1 {
			l.scopeRevision++
		}
	default:
		if l.hintCounts[station]--; l.hintCounts[station] == 0 {
			delete(l.hintCounts, station)
		}
	}
}
