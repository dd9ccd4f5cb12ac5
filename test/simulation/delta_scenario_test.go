package simulation

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const (
	basisDirectory = "/archive/basis"
	// A relay of tinyQuotaBytes can carry the last bytes of a grown file, but not its increment.
	tinyQuotaBytes = 6 << 10
)

var growthFeatures = []feature{featureLargeFiles, featureDayFiles}

// requireCondition records a violation unless isMet.
func (t *trial) requireCondition(isMet bool, format string, arguments ...any) {
	if !isMet {
		t.requireSuccess(fmt.Errorf(format, arguments...))
	}
}

// requireDelivery is stricter than the rules, which let weeks and any number of contacts pass.
func (t *trial) requireDelivery(file rules.CreationEvent) {
	content, _ := vfs.ReadFile(t.base.disk, filepath.Join(outputDirectory, file.Station, file.Path))
	t.requireCondition(bytes.Equal(content, file.Content), "%s is not delivered in time", file.FileKey)
}

// prepareTwoRelays returns a large relay and one of secondQuotaBytes, both of which have met the base.
func (t *trial) prepareTwoRelays(secondQuotaBytes int64) (first, second *machine) {
	if len(t.relays) == 1 {
		t.relays = append(t.relays, t.createMachine(t.keys.relays[1]))
	}
	first, second = t.relays[0], t.relays[1]
	second.stopProcess()
	second.quotaBytes = secondQuotaBytes
	second.writeFile(settingsPath, fmt.Appendf(nil, "status_listen = ''\nquota = %d\n", secondQuotaBytes), second.Now())
	t.runContact(first, t.base)
	t.runContact(second, t.base)
	return first, second
}

// visitInOrder makes one contact with each peer. Each way takes 2 seconds.
func (m *machine) visitInOrder(peers ...*machine) {
	for _, peer := range peers {
		m.trial.passTime(2 * time.Second)
		m.trial.runContact(m, peer)
	}
}

// sendIncrement starts a growing file, and returns once relay has been offered an increment of it.
func (m *machine) sendIncrement(relay *machine) *watchedFile {
	t, file := m.trial, m.addWatchedFile(rules.RemoveNever)
	m.replaceFile(file, newIncompressibleContent(1, 100<<10))
	file.isGrowing, m.maxAppendBytes = true, 64
	for range 2 * settleTime / appendInterval {
		t.passTime(appendInterval)
	}
	t.runContact(relay, m)
	parts, err := listFiles(m.getClient(), api.FileQuery{State: rules.StatePartial})
	t.requireCondition(len(parts) > 0, "the station has no increment (error: %v)", err)
	t.passTime(appendInterval)
	file.isGrowing = false
	return file
}

// waitForVersion returns the ID of the only pending version, once the settle time has passed.
func (m *machine) waitForVersion() string {
	m.trial.passTime(2 * settleTime)
	m.recordListing()
	ids := m.trial.history.ListIDs(m.Name, rules.StateAccepted)
	m.trial.requireCondition(len(ids) == 1, "the station has the versions %v, expected one", ids)
	return append(ids, "")[0]
}

func TestScenarioIncrementArrivesAWeekAfterItsVersion(test *testing.T) {
	runScenario(test, growthFeatures, func(t *trial) {
		station := t.stations[0]
		large, tiny := t.prepareTwoRelays(tinyQuotaBytes)
		file := station.sendIncrement(large)
		station.waitForVersion()
		tiny.visitInOrder(station, t.base)
		lines, err := listFiles(t.base.getClient(), api.FileQuery{})
		t.requireCondition(len(lines) == 1 && len(lines[0].PieceIndexes) > 0, "the base lists %v (error: %v), expected the version with its piece", lines, err)
		t.skipTime(8 * day)
		large.visitInOrder(t.base)
		t.requireDelivery(file.getNewest())
	})
}

func TestScenarioVersionSpreadsWithoutItsIncrement(test *testing.T) {
	runScenario(test, growthFeatures, func(t *trial) {
		station := t.stations[0]
		large, tiny := t.prepareTwoRelays(tinyQuotaBytes)
		station.sendIncrement(large)
		station.waitForVersion()
		large.visitInOrder(station)
		tiny.visitInOrder(station)
		t.abandonStation()
		large.loseState(rules.FaultWipe)
	})
}

func TestScenarioGrownFileIsExpedited(test *testing.T) {
	for _, isStanding := range []bool{false, true} {
		runScenario(test, growthFeatures, func(t *trial) {
			station := t.stations[0]
			large, tiny := t.prepareTwoRelays(tinyQuotaBytes)
			file := station.sendIncrement(large)
			id := station.waitForVersion()
			tiny.visitInOrder(station, t.base)
			lines, _ := t.requestFile(api.FileRequest{Action: api.RequestExpedite, IsStanding: isStanding}, file.getNewest().FileKey)
			t.requireCondition(len(lines) > 0, "the request selects no file")
			tiny.visitInOrder(t.base, station)
			large.visitInOrder(station)
			tiny.visitInOrder(station, t.base)
			t.auditFleet()
			t.recordEvent(rules.ChainEvent{Station: station.Name, ID: id})
		})
	}
}

func TestScenarioGrownFileIsExpired(test *testing.T) {
	runScenario(test, growthFeatures, func(t *trial) {
		station, relay := t.stations[0], t.relays[0]
		station.sendIncrement(relay)
		id := station.waitForVersion()
		t.requireSuccess(station.expireFiles(rules.ExpiryEvent{IDs: []string{id}}))
		relay.visitInOrder(station)
		t.passTime(2 * time.Second)
		t.auditFleet()
		t.recordEvent(rules.ChainEvent{Station: station.Name, ID: id})
	})
}

func TestScenarioAnnouncedIncrementIsLostWithTheStore(test *testing.T) {
	runScenario(test, growthFeatures, func(t *trial) {
		station := t.stations[0]
		large, tiny := t.prepareTwoRelays(tinyQuotaBytes)
		file := station.sendIncrement(tiny)
		station.loseState(rules.FaultWipe)
		tiny.visitInOrder(t.base)
		for range quickRoundCount {
			large.visitInOrder(station, t.base)
		}
		t.requireDelivery(file.getNewest())
		parts, err := listFiles(t.base.getClient(), api.FileQuery{State: rules.StatePartial})
		t.requireCondition(err == nil && len(parts) == 0, "the base still awaits the parts %v (error: %v)", parts, err)
	})
}

// sendContent sends content as the next version of s, and reports whether it was accepted.
func (m *machine) sendContent(s *source, content []byte) bool {
	version := rules.CreationEvent{FileKey: rules.FileKey{SizeBytes: len(content), ModTimeNanos: workload.DrawModTime(m.trial.random)}, Content: content}
	return m.sendFiles(rules.SendOptions{Priority: 1}, m.trial.addVersion(s, version))
}

func TestScenarioUnusableDeltasFillTheStation(test *testing.T) {
	runScenario(test, []feature{featureLargeFiles, featureSmallStation, featureMovingHook}, func(t *trial) {
		station := t.stations[0]
		path, content := station.newSource("sent", ""), workload.GenerateContent(0, t.getMaxFileBytes())
		sendEdit := func() bool {
			const editBytes = 32 << 10
			return station.sendContent(path, slices.Concat(workload.GenerateContent(2*t.random.Uint64(), editBytes), content[editBytes:]))
		}
		for range 2 { // The second version starts a chain.
			sendEdit()
			t.relays[0].visitInOrder(station, t.base, t.base, station)
		}
		t.base.stopProcess()
		t.removeTree(t.base.disk, basisDirectory)
		for sendEdit() {
		}
	})
}

func TestScenarioBasisHasOtherContentWithTheSameChecksum(test *testing.T) {
	newChunk := func(seed uint64) []byte { // All contents that end in their own CRC have the same CRC.
		content := workload.GenerateContent(seed, 64<<10)
		return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
	}
	runScenario(test, []feature{featureLargeFiles, featureMovingHook}, func(t *trial) {
		station := t.stations[0]
		path, chunk := station.newSource("sent", ""), newChunk(2)
		for _, content := range [][]byte{chunk[:40<<10], chunk} { // The second version starts a chain.
			station.sendContent(path, content)
			t.relays[0].visitInOrder(station, t.base, station)
		}
		t.base.stopProcess()
		basisCount := 0
		walkFiles(t.base.disk, basisDirectory, func(path string, info fs.FileInfo) {
			if info.Size() == int64(len(chunk)) {
				t.base.writeFile(path, newChunk(4), info.ModTime())
				basisCount++
			}
		})
		t.requireCondition(basisCount == 1, "the base has %d basis files, expected 1", basisCount)
		station.sendContent(path, slices.Concat(chunk, []byte("tail")))
	})
}

// waitForStoredFile can miss a file on the stock runtime, where writes take no time.
func (m *machine) waitForStoredFile(pattern string) {
	for deadline := time.Now().Add(time.Second); len(m.listStoredFiles(pattern)) == 0 && time.Now().Before(deadline); {
		time.Sleep(200 * time.Microsecond)
	}
}

func TestScenarioDiskFillsAfterDecodingInPlace(test *testing.T) {
	const payloadBytes, logReserveBytes = 1200 << 10, 64 << 20
	runScenario(test, []feature{featureSparseFiles}, func(t *trial) {
		station, base := t.stations[0], t.base
		withData, withParity := t.prepareTwoRelays(rules.LargeQuotaBytes)
		station.sendContent(station.newSource("sent", ""), hex.AppendEncode(nil, workload.GenerateContent(0, payloadBytes)))
		withData.visitInOrder(station)
		withParity.visitInOrder(station)
		base.limitDisk(logReserveBytes + payloadBytes*5/2) // too little for the payload beside its parity or its content
		t.startContact(withParity, base, &link{})
		base.waitForStoredFile("*.encoded")
		space, err := base.disk.GetSpace("/")
		t.requireSuccess(err)
		base.disk.SetCapacity(space.TotalBytes + payloadBytes) // which the holes in the parity would free
		base.waitForStoredFile("*.part")
		base.limitDisk(0)
		t.openContacts.Wait()
	})
}
