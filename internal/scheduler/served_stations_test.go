package scheduler_test

import (
	"testing"

	"courier/internal/fleet"
)

// relayChain has relays of which each serves its own station, and of which only the last meets the base.
type relayChain struct {
	*testFleet
	stations, relays []*testNode
}

func newRelayChain(t *testing.T, relayCount int) relayChain {
	c := relayChain{testFleet: newTestFleet(t, "utility")}
	for range relayCount {
		c.stations, c.relays = append(c.stations, c.addNode(fleet.RoleStation)), append(c.relays, c.addRelay())
	}
	return c
}

func (c relayChain) visitNodes(relay *testNode, peers ...*testNode) {
	for _, peer := range peers {
		c.now += hour
		c.runContact(relay, peer, unlimited)
	}
}

func (c relayChain) runRounds(count int) {
	for range count {
		for index, relay := range c.relays {
			next := c.base
			if index+1 < len(c.relays) {
				next = c.relays[index+1]
			}
			c.visitNodes(relay, c.stations[index], next, c.stations[index])
		}
	}
}

func TestRelayServesEveryStationBehindItAfterAVisitOfItsOwn(t *testing.T) {
	for name, formerCarriers := range map[string][]int{"plain chain": nil, "the first has met the base": {0}, "two have met the base": {0, 1}} {
		c := newRelayChain(t, 3)
		for _, index := range formerCarriers {
			c.visitNodes(c.relays[index], c.stations[index], c.base)
		}
		c.runRounds(5)
		for index, relay := range c.relays {
			for _, station := range c.stations[:index+1] {
				if !relay.servesStation(station) {
					t.Errorf("%s: relay %d does not serve station %s", name, index, station.getID())
				}
			}
		}
	}
}

func TestRelayStopsServingTheStationOfARelayThatMeetsTheBaseAgain(t *testing.T) {
	c := newRelayChain(t, 2)
	feeder, carrier := c.relays[0], c.relays[1]
	c.runRounds(3)
	wasServed := carrier.servesStation(c.stations[0])
	for range 2 {
		c.visitNodes(feeder, c.base, carrier)
		c.visitNodes(carrier, c.base, c.stations[1])
	}
	if !wasServed || carrier.servesStation(c.stations[0]) || feeder.servesStation(c.stations[1]) {
		t.Errorf("the carrier served the feeder's station before and after: %t and %t, and the feeder the carrier's: %t, expected only the first",
			wasServed, carrier.servesStation(c.stations[0]), feeder.servesStation(c.stations[1]))
	}
}
