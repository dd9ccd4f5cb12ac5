package history

import (
	"testing"

	"courier/internal/knownbug"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

func TestScanContinuesAfterARebuildOfTheTable(t *testing.T) {
	knownbug.Expect(t, "rebuild-fails-queries", "the scan failed")
	memory, count := vfs.NewMemory(), 0
	requireSuccess(t, createReplicas(memory), appendVersions(memory, &count, 20))
	h, err := openWithTables(memory)
	requireSuccess(t, err)
	defer h.Close()
	visitedCount := 0
	err = h.Scan(t.Context(), Filter{}, func(*Entry) error {
		if visitedCount++; visitedCount == 1 {
			_ = h.noteDamage(recordlog.ErrDamaged) // as a concurrent lookup of a damaged page does
			requireSuccess(t, h.Maintain())
		}
		return nil
	})
	if err != nil || visitedCount != count {
		t.Errorf("the scan failed with %v after %d entries, expected %d", err, visitedCount, count)
	}
}
