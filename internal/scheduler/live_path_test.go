package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// acceptLargeFile adds a file of k pieces of 1 GiB to the station.
func (f *testFleet) acceptLargeFile(k uint8) manifest.Header {
	header := f.acceptFile(k, manifest.PriorityNormal)
	f.station.RemoveSource(header.ID)
	header.SizeBytes = int64(k) << 30
	f.station.AddSource(header)
	return header
}

// openLivePath connects the station to a new relay whose link to the base is open after a reconnection.
func (f *testFleet) openLivePath() *testLink {
	relay := f.addKnownRelay()
	f.openLink(relay, f.base)
	return f.openLink(f.station, relay)
}

func TestStationDividesFileAmongLivePaths(t *testing.T) {
	f := newTestFleet(t, "utility")
	links := []*testLink{f.openLivePath(), f.openLink(f.station, f.base), f.openLivePath()}
	f.acceptLargeFile(3)
	for i, l := range links {
		transfer, _ := l.sending.PlanTransfer(f.now)
		checkIndexes(t, "offer", transfer.Indexes.TakeLowest(transfer.Count), piece.NewIndexSet(uint8(i)))
	}
}

func TestLivePathThatDeliversNothingDelaysCopiesByAMinute(t *testing.T) {
	f := newTestFleet(t, "utility")
	header := f.acceptLargeFile(3)
	f.openLivePath().transferPieces(unlimited)
	links := []*testLink{f.openLivePath(), f.openLink(f.station, f.addRelay())}
	for _, expectedCount := range []int{0, 3} {
		for i, l := range links {
			if l.transferPieces(unlimited); l.receiver.getIndexes(header).Len() != expectedCount {
				t.Errorf("after %d s relay %d has %v, expected %d pieces", f.now-header.AcceptedAt, i, l.receiver.getIndexes(header), expectedCount)
			}
		}
		f.now += 60
	}
}

func TestUrgentFileOvertakesLargeFileOnLivePath(t *testing.T) {
	f := newTestFleet(t, "utility")
	large, l := f.acceptLargeFile(16), f.openLink(f.station, f.base)
	transfer, _ := l.sending.PlanTransfer(f.now)
	stored := transfer.Indexes.TakeLowest(transfer.Count)
	urgent := f.acceptFile(1, manifest.PriorityUrgent)
	l.storePieces(large, stored)
	l.exchangeGossip()
	l.sending.FinishTransfer(transfer, stored)
	if l.transferPieces(1); !f.isDelivered(urgent) || f.isDelivered(large) {
		t.Errorf("delivered: urgent %t, large %t; expected only the urgent file", f.isDelivered(urgent), f.isDelivered(large))
	}
}
