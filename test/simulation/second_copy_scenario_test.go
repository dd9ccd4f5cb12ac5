package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"courier/internal/api"
	"courier/test/promises/rules"
)

// deliverVersions takes versionCount versions of a new path to the base, one at a time.
func (t *trial) deliverVersions(versionCount int) {
	path := t.stations[0].newSource("sent", "")
	for number := range versionCount {
		t.stations[0].sendVersion(path, newIncompressibleContent(number, 1000))
		t.runContactRound(2 * time.Second)
	}
}

// stopUploads makes the hook fail until the faults end.
func (t *trial) stopUploads() { t.hookFailsUntil.Store(new(time.Now().Add(day))) }

func (t *trial) recoverFromDiskLoss() {
	t.replaceBaseDisk(true)
	for range 2 {
		t.runContactRound(time.Second)
	}
	t.recoverBase(false)
	for range 4 {
		t.runContactRound(2 * time.Second)
	}
}

func TestScenarioRecoverFetchesASupersededVersion(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		t.stopUploads()
		t.deliverVersions(2)
		t.takeLiveBackup()
		t.replaceBaseDisk(true)
	})
}

func TestScenarioRecoverFetchesAFileThatOnlyACatalogueNames(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station := t.stations[0]
		t.stopUploads()
		t.deliverVersions(1)
		station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(1, 1000))
		t.passTime(2 * time.Second)
		t.runContact(t.relays[0], station) // One record of the catalogue has both files.
		t.replaceBaseDisk(false)
		t.runContact(t.relays[0], t.base)
		if requestedIDs := t.recoverBase(true); len(requestedIDs) != 1 {
			test.Errorf("recover has requested %v, expected one file", requestedIDs)
		}
	})
}

func TestScenarioDiskLossWhileTheHookWaitsForAnImport(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		t.stopUploads()
		t.deliverVersions(1)
		t.base.takeBackup()
		t.base.loseState(rules.FaultRestore)
		t.hookFailsUntil.Store(nil)
		time.Sleep(retryInterval)
		t.runContact(t.relays[0], t.base)
		t.replaceBaseDisk(false)
	})
}

func TestScenarioSecondDiskLossTakesTheResends(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		t.stopUploads()
		t.deliverVersions(2)
		t.recoverFromDiskLoss()
		t.recoverFromDiskLoss()
		t.endFaults()
		for range 4 {
			t.runContactRound(retryInterval / 2)
		}
		if status, err := t.base.getClient().GetStatus(context.Background()); err != nil || status.UnarchivedFiles > 0 {
			t.requireSuccess(fmt.Errorf("the base has %d unarchived files, expected none", status.UnarchivedFiles), err)
		}
	})
}

func TestScenarioReplacedBaseReportsThatItHasNoHook(test *testing.T) {
	runScenario(test, []feature{featureRemoveWhen}, func(t *trial) {
		t.deliverVersions(3)
		t.replaceBaseDisk(false)
		t.toggleHook()
	})
}

func TestScenarioNextHookGetsAVersionThatWasExtended(test *testing.T) {
	runScenario(test, []feature{featureLargeFiles}, func(t *trial) {
		t.toggleHook()
		path := t.stations[0].newSource("sent", "")
		for _, sizeBytes := range []int{100_000, 120_000} {
			t.stations[0].sendVersion(path, newIncompressibleContent(1, sizeBytes))
			for range 2 {
				t.runContactRound(time.Second)
			}
		}
	})
}

func TestScenarioEmptiedBaseRemembersThatItHadAHook(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		t.toggleHook()
		t.base.loseState(rules.FaultWipe)
		t.deliverVersions(2)
		t.replaceBaseDisk(false)
	})
}

func TestScenarioRestoredStationResendsAnOutdatedCopy(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station := t.stations[0]
		t.stopUploads()
		path := station.newSource("sent", "")
		for number := range 2 {
			station.takeBackup()
			station.sendVersion(path, newIncompressibleContent(number, 1000))
			t.runContactRound(time.Second)
		}
		station.loseState(rules.FaultRollback)
		t.replaceBaseDisk(false)
	})
}

func TestScenarioRecoverGivesUpAFileWhoseResendIsLost(test *testing.T) {
	runScenario(test, []feature{featureSmallStation}, func(t *trial) {
		station := t.stations[0]
		t.stopUploads()
		t.deliverVersions(1)
		t.recoverFromDiskLoss()
		for number := range int(station.quotaBytes)/t.getMaxFileBytes() + 1 {
			station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(1+number, t.getMaxFileBytes()))
			t.runContactRound(time.Second)
		}
		t.replaceBaseDisk(true)
	})
}

func TestScenarioRecoverFetchesAFileThroughItsDuplicate(test *testing.T) {
	runScenario(test, []feature{featureMovingHook}, func(t *trial) {
		station := t.stations[0]
		t.stopUploads()
		path, content := station.newSource("sent", ""), newIncompressibleContent(1, 1000)
		station.sendVersion(path, content)
		t.runContactRound(time.Second)
		station.loseState(rules.FaultWipe)
		station.sendFiles(rules.SendOptions{Priority: 1}, path.getNewest())
		t.runContactRound(time.Second)
		t.takeLiveBackup()
		t.replaceBaseDisk(true)
	})
}

// The base asks for an unconfirmed version by itself, and drops the answer as a duplicate.
func TestScenarioRecoverFetchesAFileWhoseResendWasADuplicate(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station := t.stations[0]
		t.stopUploads()
		path := station.newSource("sent", "")
		station.sendVersion(path, newIncompressibleContent(1, 1000))
		t.runContact(t.relays[0], station)
		t.base.loseState(rules.FaultRestore)
		t.runContact(t.relays[0], t.base)
		t.recordEvent(rules.ConfirmationEvent{})
		_, err := api.ConfirmEndpoint.Call(context.Background(), t.base.getClient(), api.Confirmation{})
		t.requireSuccess(err)
		t.passTime(2 * time.Second)
		t.takeLiveBackup()
		station.sendVersion(path, newIncompressibleContent(2, 1000))
		t.runContact(t.relays[0], station)
		t.replaceBaseDisk(true)
		for range 4 {
			t.runContactRound(2 * time.Second)
		}
	})
}

func TestScenarioMissingHookAfterAnOvertakenExpiry(test *testing.T) {
	runScenario(test, []feature{featureRemoveWhen}, func(t *trial) {
		station := t.stations[0]
		t.deliverVersions(1)
		station.recordListing()
		t.requireSuccess(station.expireFiles(rules.ExpiryEvent{IDs: t.history.ListIDs(station.Name, rules.StateAccepted, rules.StateProtected)}))
		t.toggleHook()
	})
}

func TestScenarioLostResendHadOvertakenItsExpiry(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station := t.stations[0]
		t.stopUploads()
		t.deliverVersions(1)
		t.replaceBaseDisk(true)
		for range 2 {
			t.runContactRound(time.Second)
		}
		t.recoverBase(false)
		for range 3 {
			t.runContactRound(2 * time.Second)
		}
		station.recordListing()
		t.requireSuccess(station.expireFiles(rules.ExpiryEvent{IDs: t.history.ListIDs(station.Name, rules.StateAccepted, rules.StateProtected)}))
		t.replaceBaseDisk(true)
	})
}
