package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

func TestPiecesAreStrandedOnlyOnceTheirSourceIsLost(t *testing.T) {
	f := newTestFleet(t, "first")
	f.learnBaseQuota()
	relay, lost := f.addSmallRelay(20), f.acceptFile(16, manifest.PriorityNormal)
	f.runContact(f.station, relay, 15)
	f.now += hour
	f.acceptFile(8, manifest.PriorityNormal)
	f.runContact(f.station, relay, 0)
	if stranded := relay.Ledger().GetStranded(relay.getID()); stranded.SizeBytes != 0 {
		t.Errorf("GetStranded() = %+v while the station has the source, expected nothing", stranded)
	}
	f.station.RemoveSource(lost.ID)
	f.runContact(f.station, relay, 0)
	if stranded := relay.Ledger().GetStranded(relay.getID()); stranded.Largest != lost.ID || stranded.SizeBytes < 15*megabyte {
		t.Errorf("GetStranded() = %+v, expected the 15 pieces of %s", stranded, lost.ID)
	}
}

// strandPieces leaves pieceCount pieces of a lost file on each relay.
func (f *testFleet) strandPieces(pieceCount int, relays ...*testNode) {
	for _, relay := range relays {
		lost := f.acceptFile(16, manifest.PriorityNormal)
		f.runContact(f.station, relay, 0)
		relay.AddPieces(lost, piece.NewIndexRange(0, pieceCount))
		f.station.RemoveSource(lost.ID)
		f.now += hour
	}
}

func TestFileIsSplitAroundStrandedPieces(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		relays := []*testNode{f.addSmallRelay(20), f.addSmallRelay(20)}
		f.strandPieces(15, relays...)
		f.requireDelivery(5, func() {
			for _, relay := range relays {
				f.now += hour
				f.runTrip(relay)
			}
		}, f.acceptFile(8, manifest.PriorityNormal))
	})
}

func TestFileThatStrandedPiecesKeepOutIsReportedAndBlocksNothing(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		feeder, carrier := f.addSmallRelay(20), f.addKnownRelay()
		f.strandPieces(15, feeder)
		large := f.acceptFile(8, manifest.PriorityNormal)
		f.requireDelivery(5, func() { f.runTwoStageTrip(feeder, carrier) }, f.acceptFile(4, manifest.PriorityNormal))
		if files := f.station.ListOversizeFiles(f.now); len(files) != 1 || files[0].ID != large.ID {
			t.Errorf("ListOversizeFiles() = %v, expected only %v", files, large.ID)
		}
	})
}

func TestFileThatExceedsAnUnknownBaseBlocksNothing(t *testing.T) {
	for name, pieceCounts := range map[string][]uint8{"one file": {16}, "two files": {9, 9}} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
				f.base.quotaBytes = 8 * megabyte
				feeder, carrier := f.addSmallRelay(20), f.addSmallRelay(20)
				for _, k := range pieceCounts {
					f.acceptFile(k, manifest.PriorityNormal)
				}
				f.runTwoStageTrip(feeder, carrier)
				f.requireDelivery(5, func() { f.runTwoStageTrip(feeder, carrier) }, f.acceptFile(7, manifest.PriorityNormal))
			})
		})
	}
}

func TestWaitForTheBaseQuotaEndsWithoutNews(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		f.requireDelivery(5, func() {
			f.runTrip(f.addSmallRelay(20))
			f.now += 7 * 24 * hour
		}, f.acceptFile(16, manifest.PriorityNormal))
	})
}

func (f *testFleet) runTwoStageTrip(feeder, carrier *testNode) {
	for _, link := range [][2]*testNode{{f.station, feeder}, {feeder, carrier}, {carrier, f.base}} {
		f.now += hour
		f.runContact(link[0], link[1], unlimited)
	}
}
