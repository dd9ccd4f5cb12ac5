package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/base/store/delivery"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/bundle"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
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
		pieces = append(pieces, sealFile(sequence, sizeBytes, firstIndex, 7)...)
	}
	return pieces
}

func sealFile(sequence int, sizeBytes int64, firstIndex uint8, station fleet.NodeID) (pieces []sealedPiece) {
	f := newSource(uint32(sequence), fmt.Sprintf("sensor-%d/%06d.bin", sequence%7, sequence), int(sizeBytes), func(f *sourceFile) {
		f.ID.Station, f.K, f.BlockBytes = station, manifest.ChooseK(sizeBytes, manifest.DefaultMinPieceBytes), manifest.DefaultBlockBytes
	})
	for index := range piece.NewIndexRange(firstIndex, int(f.K)).All() {
		pieces = append(pieces, sealedPiece{f, index, f.sealPiece(index)})
	}
	f.content, f.payload = nil, nil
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
		var createPiece piece.CreateFunc
		for index, p := range pieces {
			if index == 0 || p.file != pieces[index-1].file { // The pieces of a file are one offer.
				createPiece = store.PrepareFile(p.file.manifest)
			}
			if err := writeRange(createPiece, p.file, piece.Range{Index: p.index}, p.blocks); err != nil {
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
				pieces = append(pieces, sealBundle(members, manifest.DefaultK)...)
			}
			b.SetBytes(int64(workload.fileCount) * int64(workload.sizeBytes))
			measureContacts(b, workload.fileCount, [][]sealedPiece{pieces})
		})
	}
}

// BenchmarkStations is BenchmarkBundles for 500 stations behind 16 gateways. The busiest has 20 times the median load. Each closes
// a bundle a second while the fleet writes 20,000 files a second, whose sizes are exponential with a mean of 2 kB.
func BenchmarkStations(b *testing.B) {
	b.Run("alone", func(b *testing.B) {
		fileCount, contacts := sealStationBundles(10)
		measureContacts(b, fileCount, contacts)
	})
	// A million small files and 350 MB/s for a minute have this ratio.
	b.Run("beside-2.1GB", func(b *testing.B) {
		fileCount, contacts := sealStationBundles(5)
		random, large := rand.New(rand.NewPCG(3, 4)), make([][]sealedPiece, 8)
		var sealing sync.WaitGroup
		for contact := range large {
			var sizes []int
			for remainingBytes := int(262e6); remainingBytes > 0; remainingBytes -= sizes[len(sizes)-1] {
				sizes = append(sizes, min(int(30e6*random.ExpFloat64()), remainingBytes))
			}
			fileCount += len(sizes)
			sealing.Go(func() {
				for index, sizeBytes := range sizes {
					large[contact] = append(large[contact], sealFile(contact<<16+index, int64(sizeBytes), 0, 1000)...)
				}
			})
		}
		sealing.Wait()
		measureContacts(b, fileCount, append(contacts, large...))
	})
}

func sealStationBundles(secondCount int) (fileCount int, contacts [][]sealedPiece) {
	const stationCount, gatewayCount, filesPerSecond = 500, 16, 20_000
	random, weights, totalWeight := rand.New(rand.NewPCG(1, 2)), make([]float64, stationCount), 0.0
	for station := range weights {
		weights[station] = min(math.Exp(1.2*random.NormFloat64()), 20)
		totalWeight += weights[station]
	}
	contacts = make([][]sealedPiece, gatewayCount)
	for second := range secondCount {
		for station, weight := range weights {
			members := make([]*sourceFile, int(math.Ceil(weight/totalWeight*filesPerSecond)))
			for index := range members {
				members[index] = newMember(uint32(second*len(members)+index), int(2000*random.ExpFloat64()))
				members[index].ID.Station, members[index].Path = fleet.NodeID(station+1), fmt.Sprint(second*len(members)+index)
			}
			contacts[station%gatewayCount] = append(contacts[station%gatewayCount], sealBundle(members, 1)...)
			fileCount += len(members)
		}
	}
	return fileCount, contacts
}

func sealBundle(members []*sourceFile, k uint8) (pieces []sealedPiece) {
	f := newBundle(members[0].ID.Sequence, members, func(f *sourceFile) { f.K, f.BlockBytes = k, manifest.DefaultBlockBytes })
	for index := range f.K {
		pieces = append(pieces, sealedPiece{f, index, f.sealPiece(index)})
	}
	f.payload = nil
	return pieces
}

// An undisturbedRestoreState answers for a whole batch, as the node does.
type undisturbedRestoreState struct{ delivery.RestoreState }

func (undisturbedRestoreState) ReadSettlement() (acked, settled custody.IDSet, isUndisturbed bool) {
	return acked, settled, true
}

// measureContacts receives the pieces of all contacts at once, which must deliver fileCount files.
func measureContacts(b *testing.B, fileCount int, contacts [][]sealedPiece) {
	startCPUTime := getCPUTime()
	for b.Loop() {
		root := b.TempDir()
		requireSuccess(b, Initialize(vfs.OS, newLayout(root), true))
		store, _, err := openStore(vfs.OS, newLayout(root), func(options *Options) {
			options.GetStationName = func(id fleet.NodeID) (string, bool) { return id.String(), true }
			options.Restore = undisturbedRestoreState{options.Restore}
		})
		requireSuccess(b, err)
		ctx, stopMaintenance := context.WithCancel(b.Context())
		var maintenance errgroup.Group
		maintenance.Go(func() (err error) {
			for ticks := time.Tick(time.Second); err == nil; err = store.Maintain(ctx, false) {
				select {
				case <-ticks:
				case <-ctx.Done():
					return nil
				}
			}
			return err
		})
		errs := concurrency.RunEach(len(contacts), contacts, func(pieces []sealedPiece) error { return receivePieces(store, pieces) })
		stopMaintenance()
		requireSuccess(b, append(errs, maintenance.Wait(), store.Close())...)
		if count := store.deliveries.ListDelivered().Len(); count != int64(fileCount) {
			b.Fatalf("delivered %d files, expected %d", count, fileCount)
		}
	}
	b.ReportMetric(float64(fileCount*b.N)/b.Elapsed().Seconds(), "files/s")
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/float64(fileCount*b.N), "cpu-us/file")
}

// newMember is newSource without a manifest. Seven instruments take turns, and each starts a directory every 1,000 files.
func newMember(sequence uint32, sizeBytes int) *sourceFile {
	f := &sourceFile{Header: manifest.Header{ID: manifest.FileID{Station: 7, Epoch: 9, Sequence: sequence}}, payload: make([]byte, sizeBytes)}
	f.Path = fmt.Sprintf("sensor-%d/%03d/%06d.bin", sequence%7, sequence/7000, sequence)
	requireValue(rand.NewChaCha8(sha256.Sum256([]byte(f.Path))).Read(f.payload))
	f.Version, f.ModTime, f.SHA256 = uint64(sequence), time.Unix(1_700_000_000+int64(sequence), 0), sha256.Sum256(f.payload)
	return f
}
