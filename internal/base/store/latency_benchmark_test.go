package store

import (
	"fmt"
	"testing"
	"time"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// BenchmarkAckBesideAssembly times the acks of 100-byte files while a file of 4 GB is decoded from
// parity and read back. It needs about 20 GB of memory.
func BenchmarkAckBesideAssembly(b *testing.B) {
	pieces := sealFiles(1, 4e9, 16)
	for b.Loop() {
		x, large := newFixture(b, vfs.OS, b.TempDir()), pieces[0].file
		for _, p := range pieces {
			requireSuccess(b, x.store.Commit(), writeBlocks(x.store, large, piece.Range{Index: p.index}, p.blocks))
		}
		assemblyStart, largeResult := time.Now(), make(chan error, 1)
		go func() { largeResult <- x.store.Commit(large.ID) }()
		var maxLatency time.Duration
		for sequence := uint32(1); len(largeResult) == 0; sequence++ {
			small, start := newSource(sequence, fmt.Sprint(sequence), 100), time.Now()
			requireSuccess(b, writePieces(x.store, small, 0, 1, 2), x.store.Commit(small.ID))
			maxLatency = max(maxLatency, time.Since(start))
			if !x.store.History().Contains(small.ID) {
				b.Fatalf("file %s is not delivered after its commit", small.ID)
			}
		}
		requireSuccess(b, <-largeResult)
		b.ReportMetric(time.Since(assemblyStart).Seconds(), "assembly-s")
		b.ReportMetric(maxLatency.Seconds(), "max-ack-s")
	}
}
