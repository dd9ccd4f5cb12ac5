package store

import (
	"fmt"
	"testing"
	"time"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// BenchmarkAckBesideAssembly times the acks of 100-byte files while a file of 4 GB is decoded from
// parity and read back. For comparison it times plain fsyncs on the same disk.
func BenchmarkAckBesideAssembly(b *testing.B) {
	pieces := sealFiles(1, 4e9, 16)
	for b.Loop() {
		x, large := newFixture(b, vfs.OS, b.TempDir()), pieces[0].file
		for _, p := range pieces {
			requireSuccess(b, x.store.Commit(), writeBlocks(x.store, large, piece.Range{Index: p.index}, p.blocks))
		}
		assemblyStart, largeResult := time.Now(), make(chan error, 1)
		go func() { largeResult <- x.store.Commit(large.ID) }()
		maxSyncLatency := watchSyncLatency(x.root + "/probe")
		var maxLatency, maxLatencyBeforeAck time.Duration
		for sequence := uint32(1); len(largeResult) == 0; sequence++ {
			wasPending := !x.store.history.Contains(large.ID)
			small, start := newSource(sequence, fmt.Sprint(sequence), 100), time.Now()
			requireSuccess(b, writePieces(x.store, small, 0, 1, 2), x.store.Commit(small.ID))
			maxLatency = max(maxLatency, time.Since(start))
			if wasPending {
				maxLatencyBeforeAck = maxLatency
			}
			if !x.store.history.Contains(small.ID) {
				b.Fatalf("file %s is not delivered after its commit", small.ID)
			}
		}
		requireSuccess(b, <-largeResult)
		b.Logf("assembly %.2f s; slowest ack %.3f s (%.3f s before the large file's); slowest plain fsync %.3f s",
			time.Since(assemblyStart).Seconds(), maxLatency.Seconds(), maxLatencyBeforeAck.Seconds(), maxSyncLatency().Seconds())
	}
}

// watchSyncLatency replaces a small file repeatedly, until the result is called.
func watchSyncLatency(path string) (stopAndGetMax func() time.Duration) {
	result := make(chan time.Duration)
	go func() {
		for maxLatency := time.Duration(0); ; {
			start := time.Now()
			requireValue(0, vfs.WriteFileAtomic(vfs.OS, path, []byte{1}, 0o600))
			maxLatency = max(maxLatency, time.Since(start))
			select {
			case result <- maxLatency:
				return
			default:
			}
		}
	}()
	return func() time.Duration { return <-result }
}
