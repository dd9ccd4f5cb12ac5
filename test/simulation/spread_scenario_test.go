package simulation

import (
	"testing"

	"courier/test/promises/rules"
)

func TestScenarioSpreadDeltaSurvivesItsStation(test *testing.T) {
	runScenario(test, growthFeatures, func(t *trial) {
		station := t.stations[0]
		first, second := t.prepareTwoRelays(rules.LargeQuotaBytes)
		station.sendIncrement(first)
		station.waitForVersion()
		first.visitInOrder(station)
		second.visitInOrder(station)
		t.auditFleet()
		t.abandonStation()
		first.loseState(rules.FaultWipe)
	})
}
