package store

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/bundle"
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

// BenchmarkBundles is BenchmarkDelivery for small files in bundles of at most 64 MiB.
func BenchmarkBundles(b *testing.B) {
	for _, workload := range []struct {
		name                 string
		fileCount, sizeBytes int
	}{{"1kB", 100_000, 1e3}, {"20kB", 20_000, 20e3}, {"1.5MB", 400, 1500e3}} {
		b.Run(workload.name, func(b *testing.B) {
			var members []*sourceFile
			for sequence := range workload.fileCount {
				members = append(members, newMember(uint32(sequence), workload.sizeBytes))
			}
			var pieces []sealedPiece
			for members := range slices.Chunk(members, min(64<<20/workload.sizeBytes, bundle.MaxMemberCount)) {
				f := newBundle(members[0].ID.Sequence, members, func(f *sourceFile) { f.K, f.BlockBytes = manifest.DefaultK, manifest.DefaultBlockBytes })
				for index := range f.K {
					pieces = append(pieces, sealedPiece{f, index, f.sealPiece(index)})
				}
				f.payload = nil
			}
			b.SetBytes(int64(workload.fileCount) * int64(workload.sizeBytes))
			startCPUTime := getCPUTime()
			for b.Loop() {
				x := newFixture(b, vfs.OS, b.TempDir())
				requireSuccess(b, receivePieces(x.store, pieces))
				if count := x.store.deliveries.ListDelivered().Len(); count != int64(workload.fileCount) {
					b.Fatalf("delivered %d files, expected %d", count, workload.fileCount)
				}
			}
			b.ReportMetric(float64(workload.fileCount*b.N)/b.Elapsed().Seconds(), "files/s")
			b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/float64(workload.fileCount*b.N), "cpu-us/file")
		})
	}
}

// newMember is newSource without a manifest. Seven instruments take turns, and each starts a directory every 1,000 files.
func newMember(sequence uint32, sizeBytes int) *sourceFile {
	f := &sourceFile{Header: manifest.Header{ID: manifest.FileID{Station: 7, Epoch: 9, Sequence: sequence}}, payload: make([]byte, sizeBytes)}
	f.Path = fmt.Sprintf("sensor-%d/%03d/%06d.bin", sequence%7, sequence/7000, sequence)
	requireValue(rand.NewChaCha8(sha256.Sum256([]byte(f.Path))).Read(f.payload))
	f.Version, f.ModTime, f.SHA256 = uint64(sequence), time.Unix(1_700_000_000+int64(sequence), 0), sha256.Sum256(f.payload)
	return f
}
