package store

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	requireValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type sealedPiece struct {
	file   *sourceFile
	index  uint8
	blocks [][]byte
}

func sealFiles(fileCount int, sizeBytes int64, firstIndex uint8) (pieces []sealedPiece) {
	for sequence := range fileCount {
		f := newSource(uint32(sequence), fmt.Sprintf("sensor-%d/%06d.bin", sequence%7, sequence), int(sizeBytes), func(f *sourceFile) {
			f.K, f.BlockBytes = manifest.ChooseK(sizeBytes, manifest.DefaultMinPieceBytes), manifest.DefaultBlockBytes
		})
		for index := range piece.NewIndexRange(firstIndex, int(f.K)).All() {
			pieces = append(pieces, sealedPiece{f, index, f.sealPiece(index)})
		}
		f.content = nil
	}
	return pieces
}

// receivePieces acts as one contact with an infinitely fast link, which commits continuously.
func receivePieces(store *Store, pieces []sealedPiece) error {
	commitRequests := make(chan struct{}, 1)
	var group errgroup.Group
	group.Go(func() error {
		for range commitRequests {
			if err := commitAll(store); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(commitRequests)
		for _, p := range pieces {
			if err := writeBlocks(store, p.file, piece.Range{Index: p.index}, p.blocks); err != nil {
				return err
			}
			select {
			case commitRequests <- struct{}{}:
			default:
			}
		}
		return nil
	})
	return group.Wait()
}

// BenchmarkDelivery times sealed blocks in memory to verified, durable files under TMPDIR.
func BenchmarkDelivery(b *testing.B) {
	for _, workload := range []struct {
		name                 string
		fileCount, sizeBytes int
		firstIndex           uint8
	}{
		{"10kB", 10_000, 10e3, 0},
		{"1.5MB", 666, 1500e3, 0},
		{"40MB", 25, 40e6, 0},
		{"40MB-parity", 25, 40e6, 16},
		{"1GB", 1, 1e9, 0},
		{"1GB-parity", 1, 1e9, 16},
	} {
		b.Run(workload.name, func(b *testing.B) {
			pieces := sealFiles(workload.fileCount, int64(workload.sizeBytes), workload.firstIndex)
			b.SetBytes(int64(workload.fileCount) * int64(workload.sizeBytes))
			startCPUTime := getCPUTime()
			for b.Loop() {
				x := newFixture(b, vfs.OS, b.TempDir())
				requireSuccess(b, receivePieces(x.store, pieces))
				if len(x.observed.delivered) != workload.fileCount {
					b.Fatalf("delivered %d files, expected %d", len(x.observed.delivered), workload.fileCount)
				}
			}
			b.ReportMetric((getCPUTime()-startCPUTime).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}
