package store

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
)

func TestBudgetFollowsAFullDiskOnlyAfterItsOfferHas(t *testing.T) {
	var unusedBytes int64
	setReport := func(options *Options) {
		options.ReportBasisFiles = func(_ fleet.NodeID, _ custody.IDSet, sizeBytes int64) { unusedBytes = sizeBytes }
	}
	x := newChainFixture(t, newSparseFS(2_000_000), setReport)
	x.sendFiles(newSourceChain(0).addVersion(100_000))
	x.writeFile("/filler", make([]byte, 1_700_000))
	x.restartStore(setReport)
	for _, step := range []struct {
		callCount          int
		isOffered          bool
		expectedSpareBytes int64
	}{{0, true, 0}, {lowerOfferCalls, false, 0}, {lowerBudgetCalls, false, 100_000}} {
		x.store.chains.shortage.callCount = step.callCount
		x.runMaintenance()
		if spareBytes := x.store.GetSpareBytes(); unusedBytes > 0 != step.isOffered || spareBytes != step.expectedSpareBytes {
			t.Errorf("%d bytes are offered and %d are spare, expected %+v", unusedBytes, spareBytes, step)
		}
	}
}

func TestLatestAcceptedBasisExceedsTheBudgetInAnyOrderOfArrival(t *testing.T) {
	x := newChainFixture(t, newSparseFS(2_000_000))
	for _, sequence := range []uint32{2, 0, 1} {
		x.sendFiles(newSourceChain(sequence).addVersion(200_000 + int(sequence)))
	}
	if spareBytes := x.store.GetSpareBytes(); spareBytes != 200_002 {
		t.Errorf("GetSpareBytes() = %d, expected 200002", spareBytes)
	}
}
