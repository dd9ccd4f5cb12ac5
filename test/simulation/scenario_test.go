package simulation

import (
	"testing"
	"time"

	"courier/test/promises/rules"
)

// The random histories are too short for these situations.

func TestRelayParkedAtGrowingFilesGetsFewParts(test *testing.T) {
	const fileCount, duration = 2, 90 * time.Minute
	current := newTrial(prepareProcess(test), *firstSeed, []feature{featureLargeFiles, featureDayFiles})
	current.reportVerdict(test, current.runInBubble(test, func(t *trial) {
		station, relay := t.stations[0], t.relays[0]
		station.maxAppendBytes = 64
		for range fileCount {
			station.startGrowth(station.addWatchedFile(rules.RemoveNever), 1000)
		}
		t.base.stopProcess()
		t.startContact(relay, station, &link{minDuration: duration})
		for end := time.Now().Add(duration); time.Now().Before(end); {
			t.passTime(settleTime * 3 / 4)
		}
		relay.recordListing()
		t.recordEvent(rules.ParkingEvent{Relay: relay.Name, GrowingFileCount: fileCount, Duration: duration})
		t.endFaults()
		t.settleFleet()
	}))
}
