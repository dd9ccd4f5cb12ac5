package simulation

import (
	"testing"
	"time"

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
