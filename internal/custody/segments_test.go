package custody

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"courier/internal/format/manifest"
)

var getRandomHalf = sync.OnceValue(func() IDSet {
	random := rand.New(rand.NewPCG(1, 2))
	var half IDSetBuilder
	for sequence := range uint32(10_000_000) {
		if random.IntN(2) == 0 {
			half.AddRange(manifest.FileID{Station: firstTestStationID, Sequence: sequence}, 1)
		}
	}
	return half.Build()
})

func TestNoOtherRecordOutgrowsAFrame(t *testing.T) {
	files, base, station := getRandomHalf(), startNode(testBaseID, 1), startNode(firstTestStationID, 1)
	base.ChangeRequests(func(all *Request) { all.Expedite = files })
	station.PublishClearance(TakeoverID{}, files)
	runContact(t, base, station) // which decodes every record
	if expedited := station.Expedited(); expedited.Len() < files.Len()/5 || !files.ContainsAll(expedited) {
		t.Errorf("the station expedites %d files, expected at least a fifth of the %d requested", expedited.Len(), files.Len())
	}
	if base.CountOversizedRecords() != 1 || station.CountOversizedRecords() != 1 {
		t.Errorf("the base reports %d oversized records and the station %d, expected 1 each", base.CountOversizedRecords(), station.CountOversizedRecords())
	}
	if base.ChangeRequests(func(all *Request) { all.Expedite = IDSet{} }); base.CountOversizedRecords() != 0 {
		t.Error("the withdrawn request is still reported as oversized")
	}
}

func TestNoAckOutgrowsARecord(t *testing.T) {
	files, base, station := getRandomHalf(), startNode(testBaseID, 1), startNode(firstTestStationID, 1)
	base.Acknowledge(files)
	if runContact(t, base, station); !station.Delivered().Equal(files) {
		t.Errorf("the station has acks of %d files, expected %d", station.Delivered().Len(), files.Len())
	}
	base.Acknowledge(NewIDRange(manifest.FileID{Station: firstTestStationID}, 10_000_000))
	if runContact(t, base, station); len(station.listFacts(KindAck)) != 1 {
		t.Errorf("the station has %d acks of a range without gaps, expected 1", len(station.listFacts(KindAck)))
	}
}

func TestAckBytesPerFileDoNotGrowWithTheGaps(t *testing.T) {
	const fileCount, batchCount, maxBytesPerFile = 100_000, 100, 16
	base, station := startNode(testBaseID, 1), startNode(firstTestStationID, 1)
	c, maxAckCount := runContact(t, base, station), 0
	for batch := range slices.Chunk(rand.New(rand.NewPCG(3, 4)).Perm(fileCount), batchCount) {
		var ids []manifest.FileID
		for _, sequence := range batch {
			ids = append(ids, manifest.FileID{Station: firstTestStationID, Sequence: uint32(sequence)})
		}
		base.Acknowledge(NewIDSet(ids...))
		if c.exchangeRecords(); !station.Delivered().Equal(base.Delivered()) {
			t.Fatalf("the station has acks of %d files, expected %d", station.Delivered().Len(), base.Delivered().Len())
		}
		maxAckCount = max(maxAckCount, len(station.listFacts(KindAck)))
	}
	if t.Logf("%d bytes, at most %d acks at once", c.sentBytes, maxAckCount); c.sentBytes > fileCount*maxBytesPerFile || maxAckCount > 16 {
		t.Errorf("expected at most %d bytes and 16 acks", fileCount*maxBytesPerFile)
	}
}

// Release 0.4.0 has one statement for the fleet, which is about one station if the others have no archived file.
func TestEveryStationLearnsOfAHookThatRelease040Stated(t *testing.T) {
	for _, hasHook := range []bool{false, true} {
		base, station := startNode(testBaseID, 1), startNode(firstTestStationID, 1)
		archived := NewIDSet(manifest.FileID{Station: firstTestStationID + 1})
		base.Merge(NewFact(testBaseID, &Archival{Sequence: 9, HasHook: true, Archived: archived}, nil))
		base.PublishArchival(Archival{HasHook: hasHook, Archived: archived})
		revision := base.Revision()
		if base.PublishArchival(Archival{HasHook: hasHook, Archived: archived}); base.Revision() != revision {
			t.Errorf("hook %t: a repeated statement changes the ledger", hasHook)
		}
		runContact(t, base, station)
		if archival := station.GetArchival(); !archival.IsRequired || archival.HasHook != hasHook || !archival.Archived.IsEmpty() {
			t.Errorf("hook %t: the station has %+v, expected a required archival without files", hasHook, archival)
		}
	}
}

func TestStationLearnsOfAHookFromAStatementAboutAnother(t *testing.T) {
	relay, station := startNode(firstTestRelayID, 1), startNode(firstTestStationID, 1)
	station.Merge(NewFact(testBaseID, &Archival{Sequence: 1}, nil))
	relay.Merge(NewFact(testBaseID, &Archival{Sequence: 9, HasHook: true, Archived: NewIDSet(manifest.FileID{Station: firstTestStationID + 1})}, nil))
	relay.Merge(NewFact(testBaseID, &Ack{NewIDSet(manifest.FileID{Station: firstTestStationID})}, nil))
	station.WatchSettled(func(IDSet) {
		if !station.GetArchival().IsRequired {
			t.Error("the ack has arrived before the news of the hook")
		}
	})
	if runContact(t, relay, station); station.ListUnarchived().Len() != 1 {
		t.Errorf("%d files await the hook, expected 1", station.ListUnarchived().Len())
	}
}
