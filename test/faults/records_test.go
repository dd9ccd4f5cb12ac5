package faults

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
)

var (
	stationID = fleet.ComputeNodeID("station")
	relayID   = fleet.ComputeNodeID("relay")
	baseID    = fleet.ComputeNodeID("base")
)

// claimChunk returns holdings of every index of 256 files like header, starting at its ID.
func claimChunk(header manifest.Header) custody.Hint {
	files := make([]custody.Holding, custody.ChunkSize)
	for offset := range files {
		files[offset] = custody.Holding{Offset: uint8(offset), Indexes: piece.NewIndexRange(0, erasure.IndexCount), Outline: custody.NewOutline(header)}
	}
	ledger := custody.NewLedger(relayID, 1, nil)
	ledger.PublishHoldings(custody.Chunk(header.ID), files)
	return ledger.GetHoldings(relayID, custody.Chunk(header.ID))
}

// unknownFact has a kind that no node can decode.
type unknownFact struct{ custody.Fact }

func (unknownFact) Kind() custody.Kind { return 0 }

func TestForgedRecordsAreSkipped(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	r.sendFiles(1000)
	r.relay.Visit(r.base)
	r.relay.Visit(r.station)
	mock := r.enrollMockRelay("mock")
	file := mock.fetchFiles(r.station, 1)[0]
	files := custody.NewIDSet(file.ID)

	forged := slices.Concat(
		mock.signHints(baseID, claimChunk(file.Header)),
		mock.signHints(mock.ID, &custody.Profile{Role: fleet.RoleBase}, &custody.Request{Station: stationID, Resend: files}),
	)
	revocation := identity.Revocation{Node: relayID, Generation: 1}
	for _, author := range []fleet.NodeID{mock.ID, stationID, baseID, fleet.Authority} {
		for _, fact := range []custody.Fact{
			&custody.Ack{Files: files},
			&custody.Expiry{Files: files},
			&custody.Mark{Relay: relayID, State: custody.RelayLost, Sequence: 1},
			&custody.Revocation{Node: relayID, Statement: revocation.Encode()},
			&custody.Certificate{Node: baseID, DER: mock.DER},
		} {
			forged = append(forged, custody.NewFact(author, fact, mock))
		}
	}
	for _, node := range []*clitest.Node{r.station, r.relay, r.base} {
		mock.spreadRecords(node, append(forged, custody.NewFact(mock.ID, unknownFact{&custody.Ack{Files: files}}, mock))...)
		for _, record := range mock.fetchRecords(node) {
			if slices.ContainsFunc(forged, func(other *custody.Record) bool { return slices.Equal(other.Encode(), record.Encode()) }) {
				t.Errorf("%s gossips the forged %T of author %s", node.Name, record.Body, record.Author)
			}
		}
	}
	requirePieceCount(t, r.relay, 1)
	r.requireDelivery(1)
}

func TestFalseCustodyAndHistoryDoNotStopDelivery(t *testing.T) {
	now := fleet.ConvertTime(time.Now())
	for name, getStart := range map[string]func(index fleet.Time) fleet.Time{
		"a round trip every hour": func(index fleet.Time) fleet.Time { return now - 1800*(custody.MaxVisitCount-index) },
		"a round trip every year": func(index fleet.Time) fleet.Time { return now - 16e6*(custody.MaxVisitCount-index) },
		"times that overflow":     func(index fleet.Time) fleet.Time { return math.MaxInt64 / 3 * index },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t, 4*kibibyte).startNodes()
			r.relay.Visit(r.base)
			r.sendFiles(0, 20_000, 100_000)
			mock := r.enrollMockRelay("mock")
			header := mock.fetchFiles(r.station, 3)[0].Header
			header.ID.Sequence = 0
			profile := &custody.Profile{Role: fleet.RoleRelay, Time: getStart(custody.MaxVisitCount)}
			for index := range fleet.Time(custody.MaxVisitCount / 2) {
				profile.Visits = append(profile.Visits,
					custody.Visit{Peer: baseID, PeerRole: fleet.RoleBase, Start: getStart(2 * index), LinkBytes: 1 << 56, IsCut: true},
					custody.Visit{Peer: stationID, PeerRole: fleet.RoleStation, Start: getStart(2*index + 1), LinkBytes: 1, IsCut: true})
			}
			for _, node := range []*clitest.Node{r.station, r.relay, r.base} {
				mock.spreadRecords(node, mock.signHints(mock.ID, profile, claimChunk(header))...)
				node.MustRun("status")
			}
			for _, file := range r.station.ListFiles() {
				if len(file.Holders) != 1 || file.State != fleet.FileAccepted {
					t.Errorf("%s is %s with holders %+v, expected accepted with the mock", file.Path, file.State, file.Holders)
				}
			}
			r.requireDelivery(1)
		})
	}
}

func TestInventedFilesAreNotListedAsLost(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	mock := r.enrollMockRelay("mock")
	invented := claimChunk(manifest.Header{ID: manifest.FileID{Station: stationID, Epoch: 7}, SizeBytes: 1000, BlockBytes: manifest.DefaultBlockBytes, K: 1})
	mock.spreadRecords(r.station, mock.signHints(mock.ID, &custody.Profile{Role: fleet.RoleBase}, invented)...)
	if files := r.station.ListFiles(); len(files) > 0 {
		t.Errorf("the station lists %d files, such as %+v, expected none", len(files), files[0])
	}
}

func TestRelayCannotFalsifyAnotherRelaysTime(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	r.sendFiles(1000)
	mock := r.enrollMockRelay("mock")
	announceTime := func(falseTime fleet.Time) {
		c := mock.dialNode(r.relay)
		c.sendHello(clock.Reading{Time: falseTime, Quality: clock.QualityReference})
		c.waitUntilIdle()
		c.endContact()
	}

	announceTime(math.MaxInt64 / 2)
	r.relay.GetStatus() // must work with whatever a relay without a reference time has adopted
	r.relay.Visit(r.station)
	announceTime(1)
	if skew := time.Since(r.relay.GetStatus().Time).Abs(); skew > time.Hour {
		t.Errorf("the relay's time is wrong by %s, expected the station's time", skew)
	}
	r.requireDelivery(1)
}

func TestOldRecordsDoNotReplaceNewerOnes(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	mock := r.enrollMockRelay("mock")
	r.sendFiles(1000)
	r.requireDelivery(1)
	r.sendFiles(1000)
	r.relay.Visit(r.station)
	oldRecords := mock.fetchRecords(r.station)
	r.requireDelivery(1)
	r.sendFiles(1000)
	r.relay.Stop()
	r.relay.Start().Visit(r.station)

	for _, node := range []*clitest.Node{r.station, r.relay, r.base} {
		mock.spreadRecords(node, oldRecords...)
		if count := node.GetStatus().DeliveredFiles; count != 2 {
			t.Errorf("%s knows %d delivered files, expected 2", node.Name, count)
		}
	}
	requireHolderCount(t, r.station, "file-3", 1)
	r.requireDelivery(1)
}

// Each of the mock relays exceeds the limit of one author.
func TestFloodOfHintsFitsInARelaysMemory(t *testing.T) {
	const authorCount = 3
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	r := newRoute(t, mebibyte).startNodes()
	r.sendFiles(1000)
	hints := make([]custody.Hint, custody.MaxAuthorBytes/(10*kibibyte))
	files := make([]custody.Holding, custody.ChunkSize) // with the indexes that take the most memory
	for offset := range files {
		files[offset] = custody.Holding{Offset: uint8(offset), Indexes: piece.NewIndexSet(uint8(offset), uint8(offset+2))}
	}
	for index := range hints {
		id := manifest.FileID{Station: stationID, Epoch: fleet.Epoch(index)}
		hints[index] = custody.NewHoldings(custody.Chunk(id), files)
	}
	for index := range authorCount {
		mock := r.enrollMockRelay(fmt.Sprint("mock-", index))
		mock.spreadRecords(r.relay, mock.signHints(mock.ID, hints...)...)
	}
	if codes := api.ListWarningCodes(r.relay.GetStatus().Warnings); !slices.Contains(codes, "hints_refused") {
		t.Errorf("the relay has the warnings %v, expected hints_refused", codes)
	}
	r.requireDelivery(1)
	peakBytes, err := r.relay.ReadPeakResidentBytes()
	requireSuccess(t, err)
	peakMebibytes := peakBytes / mebibyte
	if t.Logf("peak RSS: %d MiB", peakMebibytes); peakMebibytes < 64 || peakMebibytes > 256 {
		t.Errorf("the relay's peak RSS is %d MiB, expected the 64 MiB of hints and at most 256 MiB", peakMebibytes)
	}
}

func TestReplacedHintsDoNotAccumulateForASlowPeer(t *testing.T) {
	const versionCount = 800
	r := newRoute(t, mebibyte)
	r.relay.Configure(func(c *config.Config) { c.ContactTimeout.Duration = clitest.Timeout }).Start()
	slow, fast := r.enrollMockRelay("slow").beginContact(r.relay), r.loadMock(r.station).beginContact(r.relay)
	slow.waitUntilIdle()
	hint := &custody.Exceptions{Station: stationID, Sealed: make([]byte, 60*kibibyte)}
	for _, record := range fast.signHints(fast.ID, slices.Repeat([]custody.Hint{hint}, versionCount)...) {
		fast.sendRecords(record)
		fast.waitUntilIdle()
	}
	forwardedCount := 0
	for version := uint64(0); version < versionCount; {
		for _, record := range slow.decodeRecords(slow.skipToFrame(frameRecords)) {
			if record.Author == fast.ID {
				version, forwardedCount = record.Version.Counter, forwardedCount+1
			}
		}
	}
	if t.Logf("%d of %d versions were forwarded", forwardedCount, versionCount); forwardedCount > versionCount*3/4 {
		t.Error("expected only those that fit in the socket buffers and the queue")
	}
}
