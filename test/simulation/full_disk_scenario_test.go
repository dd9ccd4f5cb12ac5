package simulation

import (
	"context"
	"testing"

	"courier/internal/api"
	"courier/internal/knownbug"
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

// The start on a full disk cannot save the run, which the next start would take for one from before the restore.
func TestScenarioRestoredStationAcceptsAFileOnceAfterAFullDisk(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station := t.stations[0]
		station.loseState(rules.FaultRollback)
		station.stopProcess()
		station.limitDisk(0)
		station.ensureProcess()
		station.replaceFile(station.addWatchedFile(rules.RemoveNever), newIncompressibleContent(1, 1000))
		for range 2 {
			station.isFull = false // which passTime would otherwise end
			t.passTime(settleTime)
		}
		station.freeDisk()
		_, err := api.ScanEndpoint.Call(context.Background(), station.getClient(), api.Empty{})
		station.killProcess()
		t.requireSuccess(err)
		for _, path := range station.listStoredFiles("watch-*.log") { // It was not synced yet.
			t.requireSuccess(station.disk.Remove(path))
		}
		station.ensureProcess()
		t.passTime(2 * settleTime)
		station.recordListing()
	})
}

func TestScenarioStationKeepsItsAcksOnADiskThatRefusesOverwrites(test *testing.T) {
	knownbug.Expect(test, "station-kill-on-full-disk-loses-ack", "the station has lost the ack")
	runScenario(test, nil, func(t *trial) {
		station, relay := t.stations[0], t.relays[0]
		station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(1, 1000))
		t.runContact(relay, station)
		t.runContact(relay, t.base)
		station.recordFault(rules.FaultEvent{Kind: rules.FaultDiskFull})
		station.ensureProcess().refusesWrites.Store(true)
		t.runContact(relay, station)
		before, beforeErr := station.getClient().GetStatus(context.Background())
		station.killProcess()
		after, afterErr := station.getClient().GetStatus(context.Background())
		if t.requireSuccess(beforeErr, afterErr); after.DeliveredFiles < before.DeliveredFiles {
			t.recordEvent(rules.FailureEvent{Description: "the station has lost the ack"})
		}
	})
}

// A station that last heard of a full base knows its capacity no better.
func TestScenarioBundleFitsASmallBaseOfWhichTheStationHasNotHeard(test *testing.T) {
	knownbug.Expect(test, "bundle-exceeds-base", "was not delivered")
	defer func(previous uint64) { *firstSeed = previous }(*firstSeed)
	*firstSeed = 6 // No file travels alone, and a bundle can have 8 members.
	runScenario(test, []feature{featureBundles, featureSmallBase}, func(t *trial) {
		for number := range 8 {
			t.stations[0].sendVersion(t.stations[0].newSource("sent", ""), newIncompressibleContent(number, t.getMaxFileBytes()-1000))
		}
	})
}
