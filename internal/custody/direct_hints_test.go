package custody

import (
	"slices"
	"testing"

	"courier/internal/fleet"
)

// testMesh is relays of one station, each of which has a contact with every other.
type testMesh struct {
	relays   []*Ledger
	contacts []*testContact
}

// publishVisits publishes a profile with an open visit of each other relay, followed by extraVisits.
func (m *testMesh) publishVisits(relay *Ledger, extraVisits ...Visit) {
	profile := &Profile{Role: fleet.RoleRelay, Stations: []fleet.NodeID{firstTestStationID}}
	for _, other := range m.relays {
		if other != relay {
			profile.Visits = append(profile.Visits, Visit{Peer: other.self.id, PeerRole: fleet.RoleRelay})
		}
	}
	profile.Visits = append(profile.Visits, extraVisits...)
	relay.Publish(profile)
}

func buildMesh(t *testing.T, relayCount int) *testMesh {
	m := &testMesh{}
	for index := range fleet.NodeID(relayCount) {
		m.relays = append(m.relays, startNode(firstTestRelayID+index, 1, firstTestStationID))
	}
	for index, relay := range m.relays {
		m.publishVisits(relay)
		for _, other := range m.relays[:index] {
			m.contacts = append(m.contacts, beginContact(t, relay, other))
		}
	}
	m.exchangeRecords()
	return m
}

// exchangeRecords returns the number of records that were sent until no contact had any.
func (m *testMesh) exchangeRecords() (sentCount int) {
	for previousCount := -1; sentCount != previousCount; {
		previousCount = sentCount
		for _, c := range m.contacts {
			c.sent = nil
			sentCount += len(c.exchangeRecords().sent)
		}
	}
	return sentCount
}

func TestHintIsSentOnceToEachRelayOfAMesh(t *testing.T) {
	const relayCount = 12
	m := buildMesh(t, relayCount)
	for _, relay := range m.relays {
		holdChunks(relay, firstTestStationID, 1, onePiece)
		m.publishVisits(relay)
	}
	if sentCount, expectedCount := m.exchangeRecords(), 2*relayCount*(relayCount-1); sentCount != expectedCount {
		t.Errorf("%d relays sent %d records for two hints each, expected %d", relayCount, sentCount, expectedCount)
	}
	for _, relay := range m.relays {
		if holderCount := len(relay.ListHolders(Chunk{Station: firstTestStationID})); holderCount != relayCount {
			t.Errorf("relay %s knows %d holders, expected %d", relay.self.id, holderCount, relayCount)
		}
	}
}

func TestHintsAreForwardedOnceTheContactWithTheirAuthorHasEnded(t *testing.T) {
	// With the smaller count, the receiver also falls below minDirectRelayCount.
	for _, relayCount := range []int{minDirectRelayCount + 2, 12} {
		m := buildMesh(t, relayCount)
		author, receiver, chunk := m.relays[0], m.relays[1], Chunk{Station: firstTestStationID}
		m.contacts = slices.DeleteFunc(m.contacts, func(c *testContact) bool { return c.ledgers == [2]*Ledger{receiver, author} })
		holdChunks(author, firstTestStationID, 1, onePiece)
		if m.exchangeRecords(); receiver.GetHoldings(author.self.id, chunk) != nil {
			t.Fatalf("%d relays: the holdings were forwarded during the receiver's visit of their author", relayCount)
		}
		m.publishVisits(receiver, Visit{Peer: author.self.id, PeerRole: fleet.RoleRelay, LinkBytes: 1})
		if m.exchangeRecords(); receiver.GetHoldings(author.self.id, chunk) == nil {
			t.Errorf("%d relays: the holdings were not forwarded after the receiver's visit of their author", relayCount)
		}
	}
}
