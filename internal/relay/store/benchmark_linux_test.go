package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// Each benchmark is one fixed workload on the file system of TMPDIR: use -benchtime 1x.

const (
	benchmarkCommitBytes  = 32 << 20
	unlimitedQuotaBytes   = 1 << 50
	fillDirectoryVariable = "RELAY_BENCHMARK_FILL_DIRECTORY"
)

// A pieceGenerator produces any number of pieces of one size, at almost no cost of its own.
type pieceGenerator struct {
	template *manifest.Manifest
	block    []byte
	digest   piece.Digest
}

func newPieceGenerator(b *testing.B, pieceBytes int64) *pieceGenerator {
	header := manifest.Header{SizeBytes: pieceBytes * manifest.DefaultK, AcceptedAt: 1_800_000_000, BlockBytes: manifest.DefaultBlockBytes, K: manifest.DefaultK}
	g := &pieceGenerator{template: sealManifest(b, header), block: make([]byte, header.SealedBlockSize(0))}
	_, _ = rand.NewChaCha8([32]byte{}).Read(g.block)
	for stripe := range header.StripeCount() {
		g.digest.AddBlock(g.block[:header.SealedBlockSize(stripe)])
	}
	return g
}

func makeFileID(sequence int) manifest.FileID {
	return manifest.FileID{Station: 1, Epoch: 1 << 39, Sequence: uint32(sequence)}
}

// sendFile writes the first pieceCount pieces of a file to sink.
func (g *pieceGenerator) sendFile(sink piece.Sink, sequence, pieceCount int) error {
	header := g.template.Header
	sealedPart := g.template.Encoded[1+len(manifest.AppendHeader(nil, header)):]
	header.ID = makeFileID(sequence)
	m := &manifest.Manifest{Header: header, Encoded: slices.Concat(g.template.Encoded[:1], manifest.AppendHeader(nil, header), sealedPart)}
	for index := range uint8(pieceCount) {
		writer, err := sink.PrepareFile(m)(piece.Range{Index: index})
		if err != nil {
			return err
		}
		for stripe := range header.StripeCount() {
			err = errors.Join(err, writer.WriteBlock(g.block[:header.SealedBlockSize(stripe)]))
		}
		if err := errors.Join(err, writer.Finish(g.digest.Sign(piece.ID{File: header.ID, Index: index}, hashSigner{}))); err != nil {
			return err
		}
	}
	return nil
}

// sendFiles spreads files over concurrent contacts, each of which commits in the background.
func (g *pieceGenerator) sendFiles(sink piece.Sink, contactCount, fileCount, piecesPerFile int) error {
	filesPerCommit := 1 + int(benchmarkCommitBytes/(g.template.PieceBytes()+1024))/piecesPerFile
	var contacts errgroup.Group
	for contact := range contactCount {
		contacts.Go(func() (err error) {
			var commits errgroup.Group
			commits.SetLimit(1)
			for sequence := contact; sequence < fileCount && err == nil; sequence += contactCount {
				err = g.sendFile(sink, sequence, piecesPerFile)
				if (sequence/contactCount+1)%filesPerCommit == 0 {
					commits.Go(func() error { return sink.Commit() })
				}
			}
			return errors.Join(err, commits.Wait(), sink.Commit())
		})
	}
	return contacts.Wait()
}

type pieceCounter struct {
	piece.Observer
	pieceCount atomic.Int64
}

func (c *pieceCounter) AddPieces(_ manifest.Header, indexes piece.IndexSet) {
	c.pieceCount.Add(int64(indexes.Len()))
}

func (c *pieceCounter) requireCount(b *testing.B, expectedCount int) {
	if actual := c.pieceCount.Load(); actual != int64(expectedCount) {
		b.Fatalf("custody of %d pieces, expected %d", actual, expectedCount)
	}
}

func openDiskStore(b *testing.B, directory string, quotaBytes int64) (*Store, *pieceCounter) {
	requireSuccess(b, Initialize(vfs.OS, directory))
	counter := &pieceCounter{}
	store, err := Open(Options{FS: vfs.OS, Directory: directory, QuotaBytes: quotaBytes, Verifier: hashSigner{}, Observer: counter})
	requireSuccess(b, err)
	return store, counter
}

func readFirstPiece(store *Store, sequence int) error {
	return store.ReadPieces(makeFileID(sequence), []piece.Range{{}}, func(piece.Range) piece.Writer { return piece.DiscardWriter{} })
}

// readProcessCounter returns the number after key in a file of /proc/self.
func readProcessCounter(b *testing.B, name, key string) (value float64) {
	text, err := os.ReadFile("/proc/self/" + name)
	_, rest, _ := strings.Cut(string(text), "\n"+key+":")
	_, scanErr := fmt.Sscan(rest, &value)
	requireSuccess(b, err, scanErr)
	return value
}

func measureSeconds(b *testing.B, run func()) (wallSeconds, cpuSeconds float64) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime, startCPUTime := time.Now(), getCPUTime()
	run()
	return time.Since(startTime).Seconds(), (getCPUTime() - startCPUTime).Seconds()
}

func reportThroughput(b *testing.B, phase string, totalBytes int64, run func()) {
	wallSeconds, cpuSeconds := measureSeconds(b, run)
	b.ReportMetric(float64(totalBytes)/1e6/wallSeconds, phase+"-MB/s")
	b.ReportMetric(cpuSeconds*1e9/float64(totalBytes), phase+"-cpu-s/GB")
}

// BenchmarkTransfer receives 1 GiB with hashing and fsync, and then reads it back.
func BenchmarkTransfer(b *testing.B) {
	const totalBytes = 1 << 30
	for _, pieceKiB := range []int{16, 256, 4096} {
		for _, contactCount := range []int{1, 8} {
			b.Run(fmt.Sprintf("%dKiB/contacts=%d", pieceKiB, contactCount), func(b *testing.B) {
				generator, fileCount := newPieceGenerator(b, int64(pieceKiB)<<10), totalBytes/(pieceKiB<<10)
				store, counter := openDiskStore(b, b.TempDir(), unlimitedQuotaBytes)
				reportThroughput(b, "write", totalBytes, func() { requireSuccess(b, generator.sendFiles(store, contactCount, fileCount, 1)) })
				counter.requireCount(b, fileCount)
				reportThroughput(b, "read", totalBytes, func() {
					for sequence := range fileCount {
						requireSuccess(b, readFirstPiece(store, sequence))
					}
				})
				requireSuccess(b, store.Close())
			})
		}
	}
}

// BenchmarkChurn keeps a store full while five times its quota passes through it in pieces of
// uneven sizes. Like admission, it fills the space that the store reports. Each ack frees a random
// fifth of the files.
func BenchmarkChurn(b *testing.B) {
	const quotaBytes, slackBytes = 1 << 30, 16 << 10
	for _, smallestKiB := range []int64{4, 256} {
		b.Run(fmt.Sprintf("%dKiB-%dKiB", smallestKiB, 16*smallestKiB), func(b *testing.B) {
			var generators []*pieceGenerator
			for divisor := range int64(16) {
				generators = append(generators, newPieceGenerator(b, smallestKiB<<14/(divisor+1)))
			}
			store, _ := openDiskStore(b, b.TempDir(), quotaBytes)
			random := rand.New(rand.NewPCG(1, 1))
			var storedBytes, fullBytes int64
			var isSettled []bool
			initialBytes := readProcessCounter(b, "io", "write_bytes")
			for storedBytes < 5*quotaBytes {
				generator := generators[random.IntN(len(generators))]
				pieceBytes := generator.template.PieceBytes()
				if store.GetUsage().FreeBytes() < pieceBytes+slackBytes {
					requireSuccess(b, store.Commit())
					fullBytes = sumExtentBytes(store)
					requireSuccess(b, settleRandomFiles(store, isSettled, random))
					continue
				}
				err := generator.sendFile(store, len(isSettled), 1)
				if storedBytes, isSettled = storedBytes+pieceBytes, append(isSettled, false); storedBytes%benchmarkCommitBytes < pieceBytes {
					err = errors.Join(err, store.Commit())
				}
				requireSuccess(b, err)
			}
			requireSuccess(b, store.Commit())
			b.ReportMetric((readProcessCounter(b, "io", "write_bytes")-initialBytes)/float64(storedBytes), "written/stored")
			b.ReportMetric(float64(fullBytes)/quotaBytes, "stored/quota")
			extentCount := 0
			for entry := range store.index.iterateFiles() {
				requireSuccess(b, readFirstPiece(store, int(entry.header.ID.Sequence)))
				extentCount += len(entry.extents)
			}
			b.ReportMetric(float64(extentCount)/float64(len(store.index.files)), "extents/piece")
			requireSuccess(b, store.Close())
		})
	}
}

func settleRandomFiles(store *Store, isSettled []bool, random *rand.Rand) error {
	for sequence := range isSettled {
		isSettled[sequence] = isSettled[sequence] || random.IntN(5) == 0
	}
	snapshot := slices.Clone(isSettled)
	return store.RemoveSettled(func(id manifest.FileID) bool { return int(id.Sequence) < len(snapshot) && snapshot[id.Sequence] })
}

// BenchmarkRestart opens a store that a child process filled before it was killed. Pieces have 64
// bytes, because the cost of the index does not depend on their size. Peak RSS is that of the
// process, so select one case per run.
func BenchmarkRestart(b *testing.B) {
	for _, pieceCount := range []int{640_000, 6_400_000} {
		for _, piecesPerFile := range []int{16, 1} {
			b.Run(fmt.Sprintf("%dx%d", pieceCount/piecesPerFile, piecesPerFile), func(b *testing.B) {
				directory := fillInChildProcess(b, pieceCount/piecesPerFile, piecesPerFile, 64)
				store := reportOpen(b, "open", directory, pieceCount)
				ackSeconds, _ := measureSeconds(b, func() {
					requireSuccess(b, store.RemoveSettled(func(manifest.FileID) bool { return false }))
				})
				b.ReportMetric(ackSeconds, "empty-ack-s")
				b.ReportMetric(readProcessCounter(b, "status", "VmHWM")/1024, "peak-RSS-MiB")
				requireSuccess(b, store.Close())
			})
		}
	}
}

func fillInChildProcess(b *testing.B, fileCount, piecesPerFile int, pieceBytes int64) (directory string) {
	if directory := os.Getenv(fillDirectoryVariable); directory != "" {
		store, _ := openDiskStore(b, directory, unlimitedQuotaBytes)
		requireSuccess(b, newPieceGenerator(b, pieceBytes).sendFiles(store, 1, fileCount, piecesPerFile))
		b.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	directory = b.TempDir()
	child := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench="+b.Name()+"$")
	child.Env = append(os.Environ(), fillDirectoryVariable+"="+directory)
	if output, err := child.CombinedOutput(); err == nil || err.Error() != "signal: killed" {
		b.Fatalf("child process = %v, expected SIGKILL: %s", err, output)
	}
	return directory
}

// reportOpen measures the time from Open, with the store's files evicted from the page cache, until
// the first piece has been read.
func reportOpen(b *testing.B, phase, directory string, expectedPieceCount int) (store *Store) {
	evictPageCache(b, directory)
	var counter *pieceCounter
	wallSeconds, _ := measureSeconds(b, func() {
		store, counter = openDiskStore(b, directory, unlimitedQuotaBytes)
		requireSuccess(b, readFirstPiece(store, 0))
	})
	counter.requireCount(b, expectedPieceCount)
	b.ReportMetric(wallSeconds, phase+"-s")
	return store
}

func evictPageCache(b *testing.B, directory string) {
	requireSuccess(b, filepath.WalkDir(directory, func(path string, _ os.DirEntry, walkErr error) error {
		file, err := os.Open(path)
		return errors.Join(walkErr, err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}))
}

// BenchmarkMaintenance rebuilds the index of 2 GiB of 256 KiB pieces, and then scrubs them from disk.
func BenchmarkMaintenance(b *testing.B) {
	const pieceCount, callCount = 8192, 500
	directory := fillInChildProcess(b, pieceCount/manifest.DefaultK, manifest.DefaultK, 256<<10)
	requireSuccess(b, os.Remove(filepath.Join(directory, indexFileName)))
	evictPageCache(b, directory)
	store, counter := openDiskStore(b, directory, unlimitedQuotaBytes)
	rebuildSeconds, _ := measureSeconds(b, func() {
		for store.IsRebuilding() {
			requireSuccess(b, store.Maintain(b.Context(), true))
		}
	})
	counter.requireCount(b, pieceCount)
	b.ReportMetric(rebuildSeconds, "rebuild-s")
	requireSuccess(b, store.Maintain(b.Context(), false))
	evictPageCache(b, directory)
	initialBytes := readProcessCounter(b, "io", "write_bytes")
	_, cpuSeconds := measureSeconds(b, func() {
		for range callCount {
			requireSuccess(b, store.Maintain(b.Context(), true))
		}
	})
	b.ReportMetric(100*cpuSeconds/callCount, "idle-cpu-%") // the daemon makes one call a second
	b.ReportMetric(readProcessCounter(b, "io", "write_bytes")-initialBytes, "idle-written-bytes")
	requireSuccess(b, store.Close())
}
