package store

import (
	"testing"

	"courier/internal/knownbug"
)

func TestBasisFilesDoNotBlockAFullBaseForTwoWeeks(t *testing.T) {
	knownbug.Expect(t, "E10", "GetSpareBytes() = 0")
	x := newChainFixture(t, newSparseFS(2_000_000))
	x.sendFiles(newSourceChain(0).addVersion(100_000))
	x.writeFile("/filler", make([]byte, 1_700_000))
	x.restartStore()
	x.store.chains.shortage.callCount = 14 * 24 * 60 * 60 // Maintain runs once a second.
	x.runMaintenance()
	if spareBytes := x.store.GetSpareBytes(); spareBytes != 100_000 {
		t.Errorf("GetSpareBytes() = %d after 14 days, expected 100000", spareBytes)
	}
}
