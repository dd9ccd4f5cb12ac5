package simulation

import (
	"context"
	"testing"
	"time"

	"courier/internal/api"
	"courier/test/promises/rules"
)

func TestScenarioRequestForAnAbandonedFile(test *testing.T) {
	runScenario(test, []feature{featureLargeFiles, featureDayFiles}, func(t *trial) {
		station := t.stations[0]
		file := station.addWatchedFile(rules.RemoveNever)
		station.startGrowth(file, 50_000)
		for range 10 {
			t.passTime(appendInterval)
		}
		file.isGrowing = false
		t.runContactRound(time.Second)
		t.skipTime(10 * day)
		time.Sleep(retryInterval)
		station.recordListing()
		t.requireSuccess(station.expireFiles(rules.ExpiryEvent{IDs: t.history.ListIDs(station.Name, rules.StateAccepted)}))
		t.requestResend(file.source)
	})
}

func TestScenarioSecondIDAnswersARequestForALostFile(test *testing.T) {
	for _, hasNewerVersion := range []bool{false, true} {
		runScenario(test, nil, func(t *trial) {
			station, relay := t.stations[0], t.relays[0]
			path := station.newSource("sent", "")
			t.hookFailsUntil.Store(new(time.Now().Add(time.Hour)))
			station.sendVersion(path, newIncompressibleContent(1, 1000))
			t.runContact(relay, station)
			station.sendFiles(rules.SendOptions{Priority: 1, LossTolerance: 1}, path.getNewest())
			t.runContact(relay, t.base)
			t.replaceBaseDisk(true)
			t.runContact(relay, t.base)
			t.recoverBase(false)
			if hasNewerVersion {
				station.sendVersion(path, newIncompressibleContent(2, 1000))
			}
			for range 3 {
				t.runContactRound(2 * time.Second)
			}
		})
	}
}

// One "courier recover" both releases a held second ID and requests the first.
func TestScenarioHeldSecondIDAnswersARequestDuringRecover(test *testing.T) {
	for _, hasNewerVersion := range []bool{false, true} {
		for _, isRequested := range []bool{false, true} {
			runScenario(test, nil, func(t *trial) {
				station, relay := t.stations[0], t.relays[0]
				path := station.newSource("sent", "")
				t.toggleHook()
				station.sendVersion(path, newIncompressibleContent(1, 1000))
				t.runContact(relay, station)
				station.sendFiles(rules.SendOptions{Priority: 2, LossTolerance: 1}, path.getNewest())
				t.runContact(relay, t.base)
				t.takeLiveBackup()
				t.replaceBaseDisk(true)
				if hasNewerVersion {
					station.sendVersion(path, newIncompressibleContent(2, 100_000))
				}
				for number := range 8 { // They delay the plan of the second ID until the request is stored.
					station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(3+number, 1000))
				}
				for range 3 {
					t.runContactRound(time.Second)
				}
				if isRequested {
					t.recoverBase(true)
					return
				}
				t.recordEvent(rules.ConfirmationEvent{})
				_, err := api.ConfirmEndpoint.Call(context.Background(), t.base.getClient(), api.Confirmation{})
				t.requireSuccess(err)
				t.passTime(time.Second) // Without a request, a second delivery is a violation.
			})
		}
	}
}
