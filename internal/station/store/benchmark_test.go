package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// BenchmarkStation times each stage on real files in TMPDIR, beside the two operations that bound
// acceptance: hashing the sources, and writing as many bytes to the disk. Use -benchtime 1x.
func BenchmarkStation(b *testing.B) {
	for _, workload := range []struct {
		name      string
		fileCount int
		sizeBytes int64
	}{{"4GB", 1, 4e9}, {"40MB", 50, 40e6}, {"1MB", 2000, 1e6}, {"10kB", 40_000, 1e4}} {
		b.Run(workload.name, func(b *testing.B) { benchmarkWorkload(b, workload.fileCount, workload.sizeBytes) })
	}
}

func benchmarkWorkload(b *testing.B, fileCount int, sizeBytes int64) {
	directory, totalBytes := b.TempDir(), int64(fileCount)*sizeBytes
	getPath := func(i int) string { return filepath.Join(directory, fmt.Sprint(i)) }
	requireNoError(b, runConcurrently(fileCount, 8, func(i int) error {
		file, err := os.Create(getPath(i))
		if err == nil {
			defer file.Close()
			_, err = io.CopyN(file, rand.NewChaCha8(sha256.Sum256([]byte(getPath(i)))), sizeBytes)
		}
		return err
	}))
	syscall.Sync()
	options := new(testNode).newOptions(vfs.OS)
	options.Directory = filepath.Join(directory, "store")
	requireNoError(b, Initialize(vfs.OS, options.Directory))
	s, err := Open(options)
	requireNoError(b, err)
	defer s.Close()

	measureStage(b, "bound-sha256", totalBytes, func() error {
		return runConcurrently(fileCount, 256, func(i int) error {
			file, err := os.Open(getPath(i))
			if err == nil {
				defer file.Close()
				_, err = io.CopyN(sha256.New(), file, sizeBytes)
			}
			return err
		})
	})
	measureStage(b, "bound-disk", totalBytes, func() error { return writeBulkFile(getPath(-1), totalBytes) })
	measureStage(b, "accept", totalBytes, func() error {
		if err := s.RemoveSettled(func(manifest.FileID) bool { return true }); err != nil {
			return err
		}
		return runConcurrently(fileCount, 256, func(i int) error {
			_, err := s.Accept(context.Background(), Request{SourcePath: getPath(i), Path: fmt.Sprint(i)})
			return err
		})
	})
	files := s.ListSingles(history.Filter{})
	for round, name := range []string{"read-data", "read-parity"} {
		measureStage(b, name, totalBytes, func() error {
			return runConcurrently(len(files), 1, func(i int) error {
				ranges := make([]piece.Range, files[i].K)
				for j := range ranges {
					ranges[j].Index = uint8(round*len(ranges) + j)
				}
				return s.ReadPieces(files[i].ID, ranges, func(piece.Range) piece.Writer { return piece.DiscardWriter{} })
			})
		})
	}
}

func measureStage(b *testing.B, name string, totalBytes int64, runStage func() error) {
	readCPUSeconds := func() float64 {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	b.Run(name, func(b *testing.B) {
		b.SetBytes(totalBytes)
		startSeconds := readCPUSeconds()
		for b.Loop() {
			requireNoError(b, runStage())
		}
		b.ReportMetric((readCPUSeconds()-startSeconds)/float64(b.N)/float64(totalBytes)*1e9, "cpu-s/GB")
	})
}

func runConcurrently(taskCount, workerCount int, runTask func(i int) error) error {
	var group errgroup.Group
	var startedCount atomic.Int64
	for range workerCount {
		group.Go(func() (err error) {
			for i := int(startedCount.Add(1)); i <= taskCount && err == nil; i = int(startedCount.Add(1)) {
				err = runTask(i - 1)
			}
			return err
		})
	}
	return group.Wait()
}

func writeBulkFile(path string, sizeBytes int64) error {
	file, err := vfs.OS.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	chunk := buffer.Acquire(4 << 20)
	copy(chunk, generateContent("a", len(chunk)))
	for offset := int64(0); offset < sizeBytes; offset += int64(len(chunk)) {
		if _, err := file.WriteBulkAt(chunk, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}
