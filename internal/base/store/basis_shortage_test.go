package store

import "testing"

func TestShortageOfBasisSpaceOutlastsARestart(t *testing.T) {
	x := newChainFixture(t, newSparseFS(2_000_000))
	x.sendFiles(newSourceChain(0).addVersion(100_000))
	x.writeFile("/filler", make([]byte, 1_700_000))
	x.restartStore()
	x.store.chains.shortage.callCount = lowerBudgetCalls - 1
	if err := x.store.chains.updateBudget(); err != nil || x.store.GetSpareBytes() != 0 {
		t.Fatalf("updateBudget() = %v with %d spare bytes, expected none before the end of the period", err, x.store.GetSpareBytes())
	}
	x.restartStore()
	x.runMaintenance()
	if spareBytes := x.store.GetSpareBytes(); spareBytes != 100_000 {
		t.Errorf("GetSpareBytes() = %d, expected 100000", spareBytes)
	}
}
