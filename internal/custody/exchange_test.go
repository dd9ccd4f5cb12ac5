package custody

import (
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// The ID of a test node gives its role.
const (
	testBaseID         fleet.NodeID = 1
	firstTestStationID fleet.NodeID = 1000
	firstTestRelayID   fleet.NodeID = 100_000
)

func getTestRole(node fleet.NodeID) fleet.Role {
	switch {
	case node >= firstTestRelayID:
		return fleet.RoleRelay
	case node >= firstTestStationID:
		return fleet.RoleStation
	}
	return fleet.RoleBase
}

// startNode returns a ledger with its node's certificate and profile.
func startNode(node fleet.NodeID, epoch fleet.Epoch, stations ...fleet.NodeID) *Ledger {
	l := NewLedger(node, epoch, nil)
	if l.FindRole = getTestRole; getTestRole(node) == fleet.RoleStation {
		stations = []fleet.NodeID{node}
	}
	l.Merge(NewFact(fleet.Authority, &Certificate{Node: node}, nil))
	l.Publish(&Profile{Role: getTestRole(node), Stations: stations})
	return l
}

// testContact passes the messages of two ledgers through their wire formats.
type testContact struct {
	t       testing.TB
	ledgers [2]*Ledger
	// peers[i] is what ledgers[i] knows of the other.
	peers [2]*Summary
	// remainingCount is the number of records after which the link is cut.
	remainingCount, sentBytes int
	sent                      []*Record
}

func beginContact(t testing.TB, a, b *Ledger) *testContact {
	t.Helper()
	c := &testContact{t: t, ledgers: [2]*Ledger{a, b}, remainingCount: noLimit}
	hellos := [2][]byte{a.AppendHello(nil, b.self.id), b.AppendHello(nil, a.self.id)}
	for i, l := range c.ledgers {
		var err error
		peer := c.ledgers[1-i].self.id
		if c.peers[i], err = l.BeginExchange(getTestRole(l.self.id), peer, getTestRole(peer), c.ledgers[1-i].self.profile.VehicleKind, hellos[1-i]); err != nil {
			t.Fatal(err)
		}
		c.sentBytes += len(hellos[i])
	}
	return c
}

func (c *testContact) compareLedgers(i int) (hasAsked bool) {
	c.t.Helper()
	for question := c.ledgers[i].TakeQuestion(c.peers[i]); question != nil; question = c.ledgers[i].TakeQuestion(c.peers[i]) {
		answer, err := c.ledgers[1-i].HandleComparison(c.peers[1-i], question)
		if err == nil {
			_, err = c.ledgers[i].HandleComparison(c.peers[i], answer)
		}
		if err != nil {
			c.t.Fatal(err)
		}
		c.sentBytes, hasAsked = c.sentBytes+len(question)+len(answer), true
	}
	return hasAsked
}

// exchangeRecords returns once neither side has more to send.
func (c *testContact) exchangeRecords() *testContact {
	c.t.Helper()
	for isBusy := true; isBusy && c.remainingCount > 0; {
		hasAsked := [2]bool{c.compareLedgers(0), c.compareLedgers(1)}
		lists := [2][]*Record{slices.Concat(c.ledgers[0].ListMissing(c.peers[0])), slices.Concat(c.ledgers[1].ListMissing(c.peers[1]))}
		isBusy = hasAsked[0] || hasAsked[1] || len(lists[0])+len(lists[1]) > 0
		for i, records := range lists {
			for _, record := range records[:min(len(records), c.remainingCount)] {
				decoded, err := DecodeRecord(record.Pack())
				if err != nil {
					c.t.Fatal(err)
				}
				c.ledgers[1-i].Merge(decoded)
				c.peers[1-i].Add(decoded)
				c.sent, c.sentBytes, c.remainingCount = append(c.sent, record), c.sentBytes+record.PackedBytes(), c.remainingCount-1
			}
		}
		isBusy = c.compareLedgers(0) || c.compareLedgers(1) || isBusy
	}
	return c
}

// completeExchange also exchanges the facts of all stations.
func (c *testContact) completeExchange() *testContact {
	c.t.Helper()
	c.exchangeRecords()
	for _, peer := range c.peers {
		if peer.CarriesAllStations() {
			peer.QueueAllStations()
			c.exchangeRecords()
		}
	}
	return c
}

func runContact(t testing.TB, a, b *Ledger) *testContact {
	t.Helper()
	return beginContact(t, a, b).completeExchange()
}

// holdChunks publishes a piece of each of the first files of chunkCount chunks.
func holdChunks(l *Ledger, station fleet.NodeID, chunkCount int, files []Holding) {
	for index := range uint32(chunkCount) {
		l.PublishHoldings(Chunk{Station: station, Sequence: index * ChunkSize}, files)
	}
}

var onePiece = []Holding{{Offset: 1, Indexes: piece.NewIndexSet(0)}}

// buildFleet returns a base that has met one relay of each station, and has acked and archived the first file of each.
func buildFleet(t testing.TB, stationCount int) (base *Ledger, stations, relays []*Ledger) {
	base = startNode(testBaseID, 1)
	for index := range fleet.NodeID(stationCount) {
		station, relay := startNode(firstTestStationID+index, 1), startNode(firstTestRelayID+index, 1, firstTestStationID+index)
		station.Publish(&Exceptions{Station: station.self.id})
		station.Expire(NewIDSet(manifest.FileID{Station: station.self.id, Epoch: 2}))
		holdChunks(relay, station.self.id, 20, onePiece)
		runContact(t, station, relay)
		beginContact(t, relay, base).exchangeRecords()
		delivered := NewIDSet(manifest.FileID{Station: station.self.id})
		base.Acknowledge(delivered)
		base.PublishArchival(Archival{HasHook: true, Archived: delivered})
		base.Publish(&Request{Station: station.self.id})
		stations, relays = append(stations, station), append(relays, relay)
	}
	return base, stations, relays
}

func listAuthors(l *Ledger) (nodes []fleet.NodeID) {
	for node := range l.Profiles() {
		nodes = append(nodes, node)
	}
	return nodes
}

func TestNodesGetOnlyWhatConcernsTheirStations(t *testing.T) {
	const stationCount = MaxSmallFleetCount + 1
	base, stations, relays := buildFleet(t, stationCount)
	base.MarkRelay(relays[5].self.id, RelayLost, 1, 0)
	runContact(t, relays[0], base)
	runContact(t, relays[0], stations[0])
	runContact(t, base, stations[1])
	for name, test := range map[string]struct {
		ledger       *Ledger
		index        int
		stationCount int64
	}{"relay": {relays[0], 0, stationCount}, "station": {stations[0], 0, 1}, "station that met the base": {stations[1], 1, 1}} {
		l, station := test.ledger, stations[test.index].self.id
		if authors, expected := listAuthors(l), []fleet.NodeID{testBaseID, station, relays[test.index].self.id}; !slices.Equal(authors, expected) {
			t.Errorf("the %s has the profiles of %v, expected %v", name, authors, expected)
		}
		archival := l.GetArchival()
		if counts := []int64{l.Delivered().Len(), l.Settled().Len() / 2, archival.Archived.Len()}; slices.Min(counts) != test.stationCount || slices.Max(counts) != test.stationCount {
			t.Errorf("the %s has the acks, expiries and archivals of %v stations, expected %d", name, counts, test.stationCount)
		}
		if !archival.HasHook || l.GetMark(relays[5].self.id).State != RelayLost || l.GetHint(testBaseID, KindRequest, Chunk{Station: station}) == nil {
			t.Errorf("the %s lacks the fleet's archival, a mark, or the request to its station", name)
		}
	}
}

func TestNewRelayCarriesEveryAckAndOnlyTheHintsOfASmallFleet(t *testing.T) {
	for stationCount, expectedAuthorCount := range map[int]int{MaxSmallFleetCount: 2 + 2*MaxSmallFleetCount, MaxSmallFleetCount + 1: 2} {
		base, stations, _ := buildFleet(t, stationCount)
		relay := startNode(2*firstTestRelayID, 1)
		if runContact(t, relay, base); len(listAuthors(relay)) != expectedAuthorCount || len(relay.holders) > 0 {
			t.Errorf("%d stations: the relay has %d profiles and holders of %d chunks, expected %d and 0",
				stationCount, len(listAuthors(relay)), len(relay.holders), expectedAuthorCount)
		}
		if runContact(t, relay, stations[3]); stations[3].Delivered().Len() != 1 || !stations[3].GetArchival().IsRequired {
			t.Errorf("%d stations: the relay brings %d acked files and the archival %+v, expected 1 and a hook", stationCount, stations[3].Delivered().Len(), stations[3].GetArchival())
		}
	}
}

func TestOpenContactGetsTheAcksOfOtherStationsOnlyOnRequest(t *testing.T) {
	base, stations, relays := buildFleet(t, 3)
	c := runContact(t, relays[0], base)
	served, other := manifest.FileID{Station: stations[0].self.id, Epoch: 3}, manifest.FileID{Station: stations[1].self.id, Epoch: 3}
	base.Acknowledge(NewIDSet(served, other))
	if c.exchangeRecords(); !relays[0].IsSettled(served) || relays[0].IsSettled(other) {
		t.Errorf("the relay has the acks %v, expected that of its own station alone", relays[0].Delivered())
	}
	if c.completeExchange(); !relays[0].IsSettled(other) {
		t.Error("the relay lacks the ack of the other station")
	}
}

func TestRelayGetsTheHintsOfAStationThatItBeginsToServe(t *testing.T) {
	base, stations, relays := buildFleet(t, 2)
	c, chunk := runContact(t, relays[0], base), Chunk{Station: stations[1].self.id}
	relays[0].Publish(&Profile{Role: fleet.RoleRelay, Stations: []fleet.NodeID{stations[0].self.id, stations[1].self.id}})
	if c.exchangeRecords(); relays[0].GetHoldings(relays[1].self.id, chunk) == nil || relays[0].GetProfile(stations[1].self.id) == nil {
		t.Error("the relay lacks the holdings or the profile of its new station")
	}
}

func TestOfferFollowsTheCertificateAndTheClaimsOfItsStation(t *testing.T) {
	_, stations, relays := buildFleet(t, 2)
	c, station := beginContact(t, relays[0], relays[1]).exchangeRecords(), stations[0].self.id
	stations[0].Publish(&Claims{Time: 1})
	stations[0].DeclareRun(1)
	runContact(t, stations[0], relays[0])
	var kinds []Kind
	for _, record := range relays[0].ListBeforeOffer(c.peers[0], station) {
		kinds = append(kinds, record.Body.Kind())
	}
	if expected := []Kind{KindCertificate, KindRunOrder, KindProfile, KindClaims}; !slices.Equal(kinds, expected) {
		t.Errorf("the offer follows records of the kinds %v, expected %v", kinds, expected)
	}
	relays[0].Publish(&Health{})
	if repeated := relays[0].ListBeforeOffer(c.peers[0], station); len(repeated) > 0 {
		t.Errorf("the next offer repeats %d records", len(repeated))
	}
}

func TestOfferDoesNotOvertakeACertificateInTheBackground(t *testing.T) {
	_, stations, relays := buildFleet(t, 2)
	c, station := beginContact(t, relays[0], relays[1]).exchangeRecords(), stations[0].self.id
	isCertificate := func(record *Record) bool { return record.kind == KindCertificate && record.subject == station }
	c.peers[0].QueueAllStations()
	c.compareLedgers(0)
	if _, other := relays[0].ListMissing(c.peers[0]); !slices.ContainsFunc(other, isCertificate) {
		t.Fatal("the facts of all stations lack the station's certificate")
	}
	if !slices.ContainsFunc(relays[0].ListBeforeOffer(c.peers[0], station), isCertificate) {
		t.Error("the records before the offer lack the certificate, which may still be queued behind them")
	}
	relays[0].Publish(&Health{})
	if repeated := relays[0].ListBeforeOffer(c.peers[0], station); len(repeated) > 0 {
		t.Errorf("the next offer repeats %d records", len(repeated))
	}
}

func TestStationsThatShareARelayGetEachOthersClaimsButNotFacts(t *testing.T) {
	base, stations, relays := buildFleet(t, 3)
	carrier := startNode(2*firstTestRelayID, 1, stations[0].self.id, stations[1].self.id)
	for index, station := range stations {
		station.Publish(&Claims{Time: 1})
		runContact(t, station, relays[index])
		runContact(t, relays[index], base)
	}
	runContact(t, carrier, base)
	runContact(t, carrier, relays[0])
	runContact(t, relays[0], stations[0])
	if l := stations[0]; l.GetClaims(stations[1].self.id) == nil || l.GetClaims(stations[2].self.id) != nil || l.Delivered().Len() != 1 {
		t.Errorf("the station has the profiles of %v and %d acks, expected one neighbor and its own ack", listAuthors(l), l.Delivered().Len())
	}
}

func TestRepeatedContactIsSmallAtAnySize(t *testing.T) {
	const maxBytes = 8000
	base, stations, relays := buildFleet(t, 500)
	station, relay := stations[0], relays[0]
	for index := range fleet.NodeID(60) { // Together they exceed the memory of a relay.
		holder := startNode(2*firstTestRelayID+index, 1, station.self.id)
		holdChunks(holder, station.self.id, 110, listIrregularFiles(ChunkSize))
		for record := range holder.Records() {
			station.Merge(record)
			base.Merge(record)
		}
	}
	for index, l := range []*Ledger{station, relay} { // Each was enrolled with the certificates of most of the fleet.
		for _, enrolled := range relays[index:] {
			l.Merge(enrolled.listFactsAbout(KindCertificate, enrolled.self.id)[0])
		}
		l.Merge(NewFact(fleet.Authority, &Certificate{Node: 3*firstTestRelayID + fleet.NodeID(index)}, nil))
	}
	for _, peer := range []*Ledger{station, base, station, base} {
		runContact(t, relay, peer)
	}
	if len(base.listFactsAbout(KindCertificate, 3*firstTestRelayID+1)) != 1 {
		t.Error("the base has not heard of a node that only the relay's roster has")
	}
	if len(relay.ListRefusedAuthors()) == 0 {
		t.Fatal("the relay has refused no hints")
	}
	for name, peer := range map[string]*Ledger{"station": station, "base": base} {
		relay.Publish(&Profile{Role: fleet.RoleRelay, Stations: []fleet.NodeID{station.self.id}})
		if c := runContact(t, relay, peer); c.sentBytes > maxBytes {
			t.Errorf("a contact with the %s takes %d bytes and %d records, expected at most %d bytes", name, c.sentBytes, len(c.sent), maxBytes)
		}
	}

	station.Publish(&Exceptions{Station: station.self.id, Sealed: make([]byte, 100_000)})
	runContact(t, relay, station)
	if exceptions := relay.GetHint(station.self.id, KindExceptions, Chunk{Station: station.self.id}).(*Exceptions); len(exceptions.Sealed) == 0 {
		t.Error("the full relay has refused the station's exceptions")
	}
	base.Acknowledge(NewIDRange(manifest.FileID{Station: station.self.id}, 100*ChunkSize))
	for range 2 {
		runContact(t, relay, base)
	}
	if count := len(relay.ListHolders(Chunk{Station: station.self.id, Sequence: 109 * ChunkSize})); count != 60 || len(relay.ListRefusedAuthors()) > 0 {
		t.Errorf("after an ack the relay knows %d holders of the last chunk and refuses %v, expected 60 and none", count, relay.ListRefusedAuthors())
	}
}

func TestBaseHasHintsForEveryStation(t *testing.T) {
	base, last := startNode(testBaseID, 1), firstTestStationID+2*MaxStationCount
	for station := firstTestStationID; station <= last; station++ {
		base.Publish(&Request{Station: station})
	}
	station := startNode(last, 1)
	if runContact(t, base, station); station.GetHint(testBaseID, KindRequest, Chunk{Station: last}) == nil {
		t.Error("the last station lacks its request")
	}
	if _, err := DecodeSummary(testBaseID, AppendSummary(nil, base.Summarize())); err != nil {
		t.Errorf("a node of release 0.4.0 refuses the summary: %v", err)
	}
}

func TestCatalogueBehindNewerHintsIsNotEchoed(t *testing.T) {
	station, relay := startNode(firstTestStationID, 1), startNode(firstTestRelayID, 1)
	id := manifest.FileID{Station: firstTestStationID}
	station.Publish(&Catalogue{First: id, Files: NewIDSet(id)})
	station.Publish(&Exceptions{Station: firstTestStationID})
	peer := station.Summarize()
	peer.authors[firstTestStationID].feeds = nil // as if the hints were published after the hello
	for _, record := range slices.Backward(slices.Collect(station.Records())) {
		relay.Merge(record)
		peer.Add(record)
		if echoed := slices.DeleteFunc(slices.Concat(relay.ListMissing(peer)), func(r *Record) bool { return r.Author != firstTestStationID }); len(echoed) > 0 {
			t.Errorf("the relay returns %+v", echoed[0].Body)
		}
	}
}

// Relays of one station must end with equal ledgers, whatever was cut, withheld or lost, and in both protocol versions.
func TestExchangeConvergesAcrossCutsGapsAndLostStores(t *testing.T) {
	stations := []fleet.NodeID{100, 101} // those of changeLedger
	for seed := range uint64(60) {
		random, ledgers := rand.New(rand.NewPCG(seed, 4)), make([]*Ledger, 5)
		var open *testContact
		for step := range 400 {
			i := step % len(ledgers)
			if ledgers[i] == nil || random.IntN(60) == 0 {
				ledgers[i] = startNode(firstTestRelayID+fleet.NodeID(i), fleet.Epoch(random.Uint32()), stations...)
			}
			changeLedger(random, ledgers[i])
			ledgers[i].Publish(&Profile{Role: fleet.RoleRelay, Stations: stations})
			holdPiece(ledgers[i], manifest.FileID{Station: stations[0], Epoch: fleet.Epoch(1 + random.IntN(60))}, uint8(step))
			peer := ledgers[random.IntN(len(ledgers))]
			switch choice := random.IntN(8); {
			case peer == nil || peer == ledgers[i]:
			case choice == 0:
				mergeSubset(random, ledgers[i], peer)
			case choice == 1:
				sendGossip(t, ledgers[i], peer, random.IntN(30))
			case choice == 2 && open != nil:
				open.exchangeRecords()
			case choice == 3:
				open = beginContact(t, ledgers[i], peer).exchangeRecords()
			default:
				c := beginContact(t, ledgers[i], peer)
				c.remainingCount = random.IntN(60)
				c.completeExchange()
			}
		}
		for round := range 4 {
			for i, a := range ledgers {
				for _, b := range ledgers[:i] {
					if c := runContact(t, a, b); round == 3 && (len(c.sent) > 0 || c.sentBytes > 500) {
						t.Fatalf("seed %d: converged ledgers still exchange %d records and %d bytes", seed, len(c.sent), c.sentBytes)
					}
				}
			}
		}
		for _, l := range ledgers {
			if !slices.Equal(listEncoded(l), listEncoded(ledgers[0])) {
				t.Fatalf("seed %d: ledger %s differs from the first", seed, l.self.id)
			}
		}
	}
}

func FuzzHandleComparison(f *testing.F) {
	beginFuzzContact := func(t testing.TB) *testContact {
		base, _, relays := buildFleet(t, 2)
		holdChunks(relays[0], firstTestStationID, 30, onePiece)
		return beginContact(t, relays[0], base)
	}
	c := beginFuzzContact(f)
	question := c.ledgers[0].TakeQuestion(c.peers[0])
	answer, _ := c.ledgers[1].HandleComparison(c.peers[1], question)
	f.Add(question)
	f.Add(answer)
	f.Add(c.ledgers[1].AppendHello(nil, firstTestRelayID))
	f.Fuzz(func(t *testing.T, message []byte) {
		c := beginFuzzContact(t)
		l, peer := c.ledgers[0], c.peers[0]
		if decoded, err := l.BeginExchange(fleet.RoleRelay, testBaseID, fleet.RoleBase, "", message); err == nil {
			peer = decoded
		}
		l.TakeQuestion(peer)
		if _, err := l.HandleComparison(peer, message); err == nil {
			l.ListMissing(peer)
			if repeated := slices.Concat(l.ListMissing(peer)); len(repeated) > 0 {
				t.Errorf("%d records are sent twice", len(repeated))
			}
		}
	})
}

func TestReplacementRelayPublishesAboveThePurgedHintsOfItsPredecessor(t *testing.T) {
	base, replacement := startNode(testBaseID, 1), startNode(firstTestRelayID, 4)
	runContact(t, startNode(firstTestRelayID, 5), base)
	c := beginContact(t, replacement, base)
	c.compareLedgers(0)
	for _, record := range slices.Concat(replacement.ListMissing(c.peers[0])) { // The base ignores the hints of epoch 4.
		base.Merge(record)
	}
	base.PurgeAuthor(firstTestRelayID, func(*Record) bool { return true })
	if c.exchangeRecords(); base.GetProfile(firstTestRelayID) == nil {
		t.Error("the base lacks the profile of the replacement")
	}
}

func TestContactWithoutThirdRelaysNeitherListsNorSendsTheirHints(t *testing.T) {
	const maxBytes = 400
	base, stations, _ := buildFleet(t, 1)
	for index := range fleet.NodeID(60) {
		runContact(t, startNode(2*firstTestRelayID+index, 1, firstTestStationID), base)
	}
	var c *testContact
	for range 2 {
		c = beginContact(t, stations[0], base)
		c.peers[0].OmitThirdRelays()
		c.peers[1].OmitThirdRelays()
		c.exchangeRecords()
	}
	if authors := listAuthors(stations[0]); len(authors) != 3 || c.sentBytes > maxBytes || stations[0].GetHint(testBaseID, KindRequest, Chunk{Station: firstTestStationID}) == nil {
		t.Errorf("the station has the profiles of %v after a contact of %d bytes, expected 3, at most %d bytes, and its request", authors, c.sentBytes, maxBytes)
	}
}

func TestLastingContactTellsOfFewRelaysWithoutAStation(t *testing.T) {
	base, gateway := startNode(testBaseID, 1), startNode(firstTestRelayID, 1)
	c := runContact(t, gateway, base)
	for index := range fleet.NodeID(3 * MaxSmallFleetCount) {
		runContact(t, startNode(2*firstTestRelayID+index, 1), base)
		c.exchangeRecords()
	}
	if count := len(listAuthors(gateway)) - 2; count != MaxSmallFleetCount {
		t.Errorf("the gateway has the profiles of %d other relays, expected %d", count, MaxSmallFleetCount)
	}
}

func TestGatewayHearsOnlyOfItsCallersAndOfOtherGateways(t *testing.T) {
	base, stations, _ := buildFleet(t, 2)
	gateway, caller := startNode(2*firstTestRelayID, 1), startNode(2*firstTestRelayID+1, 1)
	served := []fleet.NodeID{stations[0].self.id}
	gateway.Publish(&Profile{Role: fleet.RoleRelay, VehicleKind: fleet.KindGateway, Stations: served})
	caller.Publish(&Profile{Role: fleet.RoleRelay, Stations: served})
	runContact(t, caller, gateway)
	runContact(t, gateway, base)
	if authors, expected := listAuthors(gateway), []fleet.NodeID{testBaseID, served[0], gateway.self.id, caller.self.id}; !slices.Equal(authors, expected) {
		t.Errorf("the gateway has the profiles of %v, expected %v", authors, expected)
	}
	if gateway.GetHint(testBaseID, KindRequest, Chunk{Station: served[0]}) == nil || base.GetProfile(caller.self.id) == nil {
		t.Error("the gateway lacks the base's request, or the base lacks the caller's profile")
	}
	other := startNode(2*firstTestRelayID+2, 1)
	other.Publish(&Profile{Role: fleet.RoleRelay, VehicleKind: fleet.KindGateway, Stations: served})
	holdChunks(other, served[0], 1, onePiece)
	runContact(t, other, base)
	if runContact(t, gateway, base); gateway.GetProfile(other.self.id) == nil || gateway.GetHoldings(other.self.id, Chunk{Station: served[0]}) == nil {
		t.Error("the gateway lacks the profile or the holdings of the other gateway")
	}
	idle := startNode(2*firstTestRelayID+3, 1)
	idle.Publish(&Profile{Role: fleet.RoleRelay, VehicleKind: fleet.KindGateway})
	if runContact(t, idle, base); idle.GetProfile(gateway.self.id) == nil {
		t.Error("a gateway without a station lacks the profiles of the others")
	}
}
