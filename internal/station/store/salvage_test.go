package store

import (
	"testing"
	"testing/synctest"

	"courier/internal/fleet"
	"courier/internal/station/spool"
	"courier/internal/storage/vfs"
)

func TestIntactFilesAreSalvagedFromADamagedSpool(t *testing.T) {
	const sizeBytes = 50_000
	truncatePages := func(count int) func([]byte) []byte {
		return func(b []byte) []byte { return b[:len(b)-count*spool.PageBytes] }
	}
	batch := []string{"a", "b", "c", "d"}
	for name, test := range map[string]struct {
		paths       []string
		damage      func([]byte) []byte
		intactCount int
	}{
		"one file without checksums and parity": {batch[:1], truncatePages(2), 1},
		"batch without checksums":               {batch, truncatePages(1), 4},
		"batch truncated in its last file":      {batch, truncatePages(10), 3},
		"batch with an erased end":              {batch, func(b []byte) []byte { clear(b[len(b)-22*spool.PageBytes:]); return b }, 2},
	} {
		for suffix, hasIndex := range map[string]bool{", with index": true, ", without index": false} {
			t.Run(name+suffix, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t)
					results := f.acceptBatch(sizeBytes, test.paths...)
					paths, _ := f.listPayloadFiles(spoolSuffix)
					requireNoError(t, f.Close())
					encoded, err := vfs.ReadFile(f.memory, paths[0])
					requireNoError(t, err)
					requireNoError(t, vfs.WriteFileAtomic(f.memory, paths[0], test.damage(encoded), 0o600))
					if !hasIndex {
						requireNoError(t, f.memory.Remove(indexPath))
					}
					f.openStation()
					synctest.Wait()
					f.runIdleMaintenance(minIdleCalls)
					synctest.Wait()
					f.restartStation()
					for _, result := range results[:test.intactCount] {
						f.requireState(result.ID, fleet.FileAccepted)
						requireNoError(t, checkRebuild(f.Station, result.ID, 1, generateContent(result.Path, sizeBytes)))
					}
					for _, result := range results[test.intactCount:] {
						f.requireState(result.ID, fleet.FileSourceLost)
					}
					f.acknowledgeFiles(results...)
					f.requireEmptyStore()
				})
			})
		}
	}
}
