package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

func TestImprovedPayloadPrecedesThePlannedFilesOfANewFleet(t *testing.T) {
	f := newTestFleet(t, "utility")
	var improved manifest.Header
	for range 5 {
		improved = f.acceptFile(4, manifest.PriorityNormal)
	}
	link := f.openLink(f.station, f.addKnownRelay())
	if _, isPlanned := link.sending.PlanTransfer(f.now); !isPlanned {
		t.Fatal("the station planned no transfer")
	}
	improved.ID.Sequence = manifest.FirstImprovementSequence
	f.station.AddSource(improved)
	if transfer, _ := link.sending.PlanTransfer(f.now); transfer.Header.ID != improved.ID {
		t.Errorf("the next transfer is of %s, expected %s", transfer.Header.ID, improved.ID)
	}
}

func TestRestOfAFirstCopyHasNoParityWhileLaterCopiesAreSuspended(t *testing.T) {
	const k, sentCount = 8, 5
	for isSuspended, expectedCount := range map[bool]int{false: k, true: k - sentCount} {
		f := newTestFleet(t, "first")
		f.acceptFile(k, manifest.PriorityNormal)
		f.runContact(f.station, f.addKnownRelay(), sentCount)
		f.station.Turns().SuspendSecondary(isSuspended)
		link := f.openLink(f.station, f.addKnownRelay())
		link.sending.JoinTurns(func() (out, in scheduler.Flow) { return out, in }, func() {})
		if transfer, _ := link.sending.PlanTransfer(f.now); !transfer.IsPrimary || transfer.Count != expectedCount {
			t.Errorf("isSuspended = %t: transfer = %+v, expected a primary one of %d pieces", isSuspended, transfer, expectedCount)
		}
	}
}
