package custody

import (
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

func TestStationOfALargeFleetHearsOfItsNeighborsOnlyIfTheirRelayIsContested(t *testing.T) {
	const quotaBytes = 800
	for name, test := range map[string]struct {
		usedBytes  int64
		claims     Claims
		isExpected bool
	}{
		"ample space": {399, Claims{Files: []Claim{{SizeBytes: 100}}}, false},
		"half full":   {400, Claims{}, true},
		"large file":  {0, Claims{Files: []Claim{{SizeBytes: 101}}}, true},
		"split":       {0, Claims{Split: Split{State: SplitRequested, K: 2}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			base, stations, relays := buildFleet(t, 4*MaxSmallFleetCount+1)
			own, neighbor := stations[0].self.id, stations[1].self.id
			carrier := startNode(2*firstTestRelayID, 1)
			carrier.Publish(&Profile{Role: fleet.RoleRelay, Stations: []fleet.NodeID{own, neighbor}, Usage: piece.Usage{UsedBytes: test.usedBytes, QuotaBytes: quotaBytes}})
			stations[1].Publish(&test.claims)
			runContact(t, stations[1], relays[1])
			runContact(t, relays[1], base)
			runContact(t, carrier, base)
			runContact(t, base, stations[0])
			if hasClaims := stations[0].GetClaims(neighbor) != nil; hasClaims != test.isExpected {
				t.Errorf("the station has its neighbor's claims: %t, expected %t", hasClaims, test.isExpected)
			}
		})
	}
}

func TestIndexedScopeHasEveryTopicThatAScanFinds(t *testing.T) {
	const stationCount = 6
	random := rand.New(rand.NewPCG(1, 1))
	base, stations, relays := buildFleet(t, stationCount)
	nodes := slices.Concat(stations, relays, []*Ledger{base})
	for range 300 {
		index, station := stationCount+random.IntN(stationCount), stations[random.IntN(stationCount)].self.id
		switch relay := nodes[index]; random.IntN(5) {
		case 0:
			relay.Publish(&Profile{Role: fleet.RoleRelay, Stations: []fleet.NodeID{station}[:random.IntN(2)], VehicleKind: []string{"", fleet.KindGateway}[random.IntN(2)]})
		case 1:
			holdChunks(relay, station, 1, onePiece)
		case 2:
			relay.Merge(NewFact(fleet.Authority, &Certificate{Node: 2*firstTestRelayID + fleet.NodeID(random.IntN(4))}, nil))
		}
		l, other := nodes[random.IntN(len(nodes))], nodes[index]
		if l == other {
			continue
		}
		c := beginContact(t, l, other)
		c.exchangeRecords()
		peer := c.peers[0]
		var indexed, scanned []topic
		l.visitScope(peer, func(changed topic) { indexed = l.appendScopedTopics(indexed, changed, peer) })
		l.visitChanges(0, NewSummary(other.self.id), func(changed topic) { scanned = l.appendScopedTopics(scanned, changed, peer) })
		for _, expected := range scanned {
			if !slices.Contains(indexed, expected) {
				t.Fatalf("the index of %s lacks the topic %+v for %s", l.self.id, expected, other.self.id)
			}
		}
	}
}
