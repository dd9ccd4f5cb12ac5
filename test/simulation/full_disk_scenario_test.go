package simulation

import (
	"context"
	"testing"

	"courier/test/promises/rules"
)

func TestScenarioFullRelayKeepsItsAcksAcrossACrash(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station, relay := t.stations[0], t.relays[0]
		station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(1, 1000))
		t.runContact(station, t.base)
		relay.fillDisk()
		relay.disk.SetCapacity(0)
		t.runContact(relay, t.base)
		relay.killProcess()
		status, err := relay.getClient().GetStatus(context.Background())
		if err != nil || status.DeliveredFiles != 1 {
			t.recordEvent(rules.FailureEvent{Description: "the relay has lost the ack of a done contact"})
		}
	})
}
