package simulation

import (
	"path/filepath"
	"testing"
	"time"

	"courier/test/promises/rules"
)

// runScenario judges a scripted history, for a situation that the random ones reach too rarely.
func runScenario(test *testing.T, features []feature, script func(*trial)) rules.Counts {
	current := newTrial(prepareProcess(test), *firstSeed, features)
	verdict := current.runInBubble(test, func(t *trial) {
		script(t)
		t.endFaults()
		t.settleFleet()
	})
	current.reportVerdict(test, verdict)
	return verdict.Counts
}

func (m *machine) sendVersion(s *source, content rules.CreationEvent) {
	m.sendFiles(rules.SendOptions{Priority: 1}, m.trial.addVersion(s, content))
}

// newIncompressibleContent relies on even seeds selecting random bytes.
func newIncompressibleContent(number, sizeBytes int) rules.CreationEvent {
	return rules.CreationEvent{FileKey: rules.FileKey{SizeBytes: sizeBytes, ModTimeNanos: 1e18}, ContentSeed: uint64(2 * number)}
}

func TestScenarioRevertToALostVersion(test *testing.T) {
	runScenario(test, nil, func(t *trial) {
		station := t.stations[0]
		path, original := station.newSource("sent", ""), newIncompressibleContent(1, 20_000)
		station.sendVersion(path, original)
		station.stopProcess()
		station.recordFault(rules.FaultEvent{Kind: rules.FaultCorrupt, ExceedsParity: true})
		for _, spoolPath := range station.listStoredFiles("*.spool") {
			t.requireSuccess(station.disk.Remove(spoolPath))
		}
		station.sendVersion(path, newIncompressibleContent(2, 10_000))
		station.sendVersion(path, original)
	})
}

func TestScenarioRevertAfterAForgottenVersion(test *testing.T) {
	runScenario(test, []feature{featureMovingHook}, func(t *trial) {
		station := t.stations[0]
		path, original := station.newSource("sent", ""), newIncompressibleContent(1, 1000)
		station.sendVersion(path, original)
		t.runContactRound(time.Second)
		t.base.takeBackup()
		station.sendVersion(path, newIncompressibleContent(2, 1000))
		t.runContactRound(time.Second)
		t.base.loseState(rules.FaultRestore)
		station.sendVersion(path, original)
	})
}

func TestScenarioHeldFilesFillARestoredBase(test *testing.T) {
	runScenario(test, []feature{featureSmallBase}, func(t *trial) {
		station, sizeBytes := t.stations[0], t.getMaxFileBytes()
		for number := range int(t.base.quotaBytes)/sizeBytes + 2 {
			station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(number, sizeBytes))
		}
		t.runContact(t.relays[0], station)
		t.base.loseState(rules.FaultRestore)
		t.runContactRound(time.Second)
		path := station.newSource("sent", "")
		t.runContact(t.relays[0], station)
		station.sendVersion(path, newIncompressibleContent(100, sizeBytes))
		for range quickRoundCount {
			t.runContactRound(time.Second)
		}
		_, err := t.base.disk.Stat(filepath.Join(outputDirectory, station.Name, path.path))
		t.requireSuccess(err) // A new file needs no operator.
	})
}

func TestScenarioRestoredBaseReusesPushNumbers(test *testing.T) {
	const pushCount = 8 // Each has either files or settings.
	runScenario(test, nil, func(t *trial) {
		for _, lastSequence := range []uint32{100, 0} {
			t.base.loseState(rules.FaultRestore)
			t.pushSequence, t.pushTimestamp = lastSequence, 0 // The fleet directory is restored too.
			for range pushCount {
				t.makePush()
			}
			for range 3 {
				t.runContactRound(time.Second)
			}
		}
	})
}

func TestScenarioRelayParkedAtGrowingFiles(test *testing.T) {
	const fileCount, duration = 2, 90 * time.Minute
	runScenario(test, []feature{featureLargeFiles, featureDayFiles}, func(t *trial) {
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
	})
}
