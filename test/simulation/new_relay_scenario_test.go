package simulation

import (
	"testing"
	"time"

	"courier/internal/push/desired"
	"courier/test/promises/rules"
)

// releaseSecondStage pushes settings in two stages, and returns a recipient of the second that has not heard of it.
func (t *trial) releaseSecondStage() *machine {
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
	return relay
}

// The base's copy of the push is sealed to the old key, and must not take the place of the enrollment's.
func TestScenarioFullNewRelayAppliesASecondStage(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		relay := t.releaseSecondStage()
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

func TestScenarioNewRelayOutlastsEveryRecordOfASecondStage(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		replaced := t.releaseSecondStage()
		for range 2 * t.pushSequence {
			t.runContactRound(3 * time.Second)
		}
		t.passTime(retryInterval)
		for _, m := range t.listMachines() {
			m.loseState(rules.FaultWipe)
		}
		replaced.replaceRelay()
		for range 4 {
			t.runContactRound(retryInterval)
		}
		if actual, expected := replaced.loadSettings().MaxFileBytes, t.relays[0].loadSettings().MaxFileBytes; actual != expected {
			test.Errorf("the new relay has max_file_bytes = %d, expected %d", actual, expected)
		}
	})
}
