package simulation

import (
	"slices"
	"testing"
	"time"

	"courier/test/promises/rules"
)

// Each plan for the relay skips a new file, which is left to the link to the base, and proposes files that do not fit.
func TestScenarioClockStepsBackDuringTwoContacts(test *testing.T) {
	const step, contactDuration = -time.Hour, 10 * time.Second
	runScenario(test, []feature{featureSmallRelay}, func(t *trial) {
		station, relay, sizeBytes := t.stations[0], t.relays[0], t.getMaxFileBytes()
		for number := range int(relay.quotaBytes)/sizeBytes + 2 {
			file := t.addVersion(station.newSource("sent", ""), newIncompressibleContent(number, sizeBytes))
			station.sendFiles(rules.SendOptions{Priority: slices.Index(rules.Priorities, "bulk")}, file)
		}
		t.base.recordFault(rules.FaultEvent{Kind: rules.FaultDiskFull}) // so that the files stay pending
		t.base.disk.SetCapacity(1)
		t.startContact(station, t.base, &link{minDuration: contactDuration})
		t.startContact(relay, station, &link{minDuration: contactDuration})
		time.Sleep(contactDuration / 2)

		station.recordFault(rules.FaultEvent{Kind: rules.FaultClockSkew, ClockStep: step})
		station.clockOffset.Store(int64(step))
		station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(100, 100))
		t.openContacts.Wait()
	})
}
