package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"courier/internal/knownbug"
	"courier/test/promises/rules"
)

// The station expires the bundle on the first relay once the second has the remaining member in a new bundle. The loss
// of the second exceeds a loss tolerance of 0, so P3 does not apply, but the checker still counts only the first.
func TestScenarioRetiredBundleOutlastsTheLossOfItsSuccessor(test *testing.T) {
	knownbug.Expect(test, "retired-bundle-expires-early", "P3 a protected file survives its station")
	runRetiredBundleScenario(test, 0)
}

func TestScenarioRebundledMemberKeepsItsLossTolerance(test *testing.T) {
	runRetiredBundleScenario(test, 1)
}

func runRetiredBundleScenario(test *testing.T, lossTolerance int) {
	defer func(previous uint64) { *firstSeed = previous }(*firstSeed)
	*firstSeed = 6 // No file travels alone.
	runScenario(test, []feature{featureBundles}, func(t *trial) {
		for len(t.relays) < 3 {
			t.relays = append(t.relays, t.createMachine(t.keys.relays[len(t.relays)]))
		}
		station := t.stations[0]
		for range 2 { // The station learns that the base receives bundles.
			t.runContactRound(time.Second)
		}
		station.sendFiles(rules.SendOptions{Priority: 1, LossTolerance: lossTolerance},
			t.addVersion(station.newSource("sent", ""), newIncompressibleContent(1, 1000)),
			t.addVersion(station.newSource("sent", ""), newIncompressibleContent(2, 1000)))
		for _, relay := range slices.Repeat(t.relays[:1+lossTolerance], 2) {
			t.runContact(relay, station)
			t.passTime(3 * time.Second)
		}
		station.recordListing()
		t.requireSuccess(station.expireFiles(rules.ExpiryEvent{IDs: t.history.ListIDs(station.Name, rules.StateAccepted, rules.StateProtected)[:1]}))
		for range 2 {
			t.runContact(t.relays[2], station)
			t.passTime(3 * time.Second)
		}
		t.runContact(t.relays[2], station)
		t.base.ensureProcess().refusesWrites.Store(true) // It takes the expiry of the retired bundle, but no piece.
		t.base.recordFault(rules.FaultEvent{Kind: rules.FaultDiskFull})
		t.runContact(t.relays[2], t.base)
		t.base.ensureProcess().refusesWrites.Store(false)
		t.relays[2].loseState(rules.FaultWipe)
		t.relays[2].limitDisk(0) // The station learns of the loss, and cannot repair it.
		t.runContact(t.relays[2], station)
		t.abandonStation()
	})
}

// Only the lost base had the ack, and only the station's lost store could send the content.
func TestScenarioAckedInquiryIsFreedAfterBothEndsLoseTheirStores(test *testing.T) {
	if !isRuntimeSeeded {
		test.Skip("needs the runtime and the disk latency of test/simulation/run")
	}
	knownbug.Expect(test, "inquiry-outlasts-its-ack", "relay-1 keeps the pieces")
	runScenario(test, nil, func(t *trial) {
		t.loseAckOfInquiry()
		t.requireEmptyRelayAfterRecovery(t.relays[1])
	})
}

func TestScenarioExpiryFreesAnInquiryWhoseAckIsLost(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		t.loseAckOfInquiry()
		t.requireEmptyRelayAfterRecovery(t.relays[1], (*machine).expireLostFiles)
	})
}

func (t *trial) requireEmptyRelayAfterRecovery(relay *machine, stationTasks ...func(*machine)) {
	for round := range quickRoundCount {
		t.runContactRound(settleTime)
		t.recordFleet()
		t.followRunbook(round, stationTasks)
	}
	if ids := t.history.ListIDs(relay.Name, rules.StateAccepted, rules.StateProtected); len(ids) > 0 {
		t.recordEvent(rules.FailureEvent{Description: fmt.Sprintf("%s keeps the pieces of %v", relay.Name, ids)})
	}
}

func (t *trial) loseAckOfInquiry() {
	if len(t.relays) == 1 {
		t.relays = append(t.relays, t.createMachine(t.keys.relays[1]))
	}
	station := t.stations[0]
	station.replaceFile(station.addWatchedFile(rules.RemoveNever), newIncompressibleContent(1, 40_000))
	for range 2 {
		t.runContactRound(2 * settleTime)
	}
	station.loseState(rules.FaultWipe)
	t.runContact(t.relays[0], station)
	t.passTime(3 * settleTime)
	t.runContact(t.relays[0], station)
	t.runContact(t.relays[1], station)
	t.runContact(t.relays[0], t.base)
	t.relays[0].loseState(rules.FaultWipe)
	t.base.loseState(rules.FaultRestore)
	station.loseState(rules.FaultWipe)
}

// The base lists a file as delivered from its rename on, and acks it only once the delivery log has it.
func TestScenarioFullBaseAcksTheFileThatItListsAsDelivered(test *testing.T) {
	knownbug.Expect(test, "full-base-lists-unacked-file", "a done contact has brought the acks")
	runScenario(test, nil, func(t *trial) {
		station, relay, base := t.stations[0], t.relays[0], t.base.ensureProcess()
		station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(1, 1000))
		t.runContact(relay, station)
		relay.recordListing()
		t.base.recordFault(rules.FaultEvent{Kind: rules.FaultDiskFull})
		base.refusesWritesAfterDelivery.Store(true)
		t.runContact(relay, t.base)
		t.base.recordListing()
		t.runContact(relay, t.base)
		relay.recordListing()
		base.refusesWritesAfterDelivery.Store(false)
		base.refusesWrites.Store(false)
	})
}
