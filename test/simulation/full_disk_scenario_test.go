package simulation

import (
	"context"
	"testing"
	"time"

	"courier/internal/push/desired"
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

// The base's copy of the push is sealed to the old key, and must not take the place of the enrollment's.
func TestScenarioFullNewRelayAppliesASecondStage(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		if len(t.relays) == 1 {
			t.relays = append(t.relays, t.createMachine(t.keys.relays[1]))
		}
		for pushes := []desired.Push(nil); len(pushes) == 0 || !pushes[len(pushes)-1].IsSecondStage; pushes, _ = t.desiredPushes.ListPushes() {
			t.makePush()
		}
		relay := t.relays[len(t.relays)-1]
		for range 2 * t.pushSequence {
			t.runContact(t.relays[0], t.base)
			t.passTime(3 * time.Second)
		}
		relay.replaceRelay()
		t.passTime(retryInterval)
		relay.fillDisk()
		relay.disk.SetCapacity(0)
		t.runContact(relay, t.relays[0])
		time.Sleep(2 * time.Second)
		relay.freeDisk()
		t.runContact(relay, t.relays[0])
	})
}
