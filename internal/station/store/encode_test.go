package store

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"courier/internal/fleet"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/vfs"
)

func decodePayload(payload []byte, encoding manifest.Encoding) ([]byte, error) {
	if encoding.IsZero() {
		return payload, nil
	}
	var content bytes.Buffer
	err := compression.NewCodec().Decode(context.Background(), &content, bytes.NewReader(payload), int64(len(payload)), encoding)
	return content.Bytes(), err
}

// generateHalfZeros returns content that compresses to about half.
func generateHalfZeros(seed string, sizeBytes int) []byte {
	content := generateContent(seed, sizeBytes)
	for offset := 0; offset < sizeBytes; offset += 1000 {
		clear(content[offset:min(offset+500, sizeBytes)])
	}
	return content
}

func TestQuotaCountsCompressedBytes(t *testing.T) {
	for _, sizeBytes := range []int{50_000, maxSmallFileBytes + 1} {
		f, content := newFixture(t), generateHalfZeros("a", sizeBytes)
		f.options.QuotaBytes = int64(sizeBytes) * 6 / 10
		result := f.acceptContent("a", content)
		requireNoError(t, writeSource(f.memory, "b", content))
		if _, err := f.Accept(t.Context(), newRequest("b")); !errors.Is(err, piece.ErrQuotaExceeded) {
			t.Errorf("second file of %d bytes: error = %v, expected %v", sizeBytes, err, piece.ErrQuotaExceeded)
		}
		f.restartStation()
		requireNoError(t, checkRebuild(f.Station, result.ID, 3, content))
		if again := f.acceptRequest(newRequest("a")); !again.IsDuplicate || again.SizeBytes != int64(sizeBytes) {
			t.Errorf("repeated send = %+v, expected a duplicate of %d bytes", again, sizeBytes)
		}
		f.acknowledgeFiles(result)
		f.requireEmptyStore()
	}
}

func TestFileThatOutgrowsItsEstimateIsRefusedOnce(t *testing.T) {
	const sizeBytes = 8 * compression.ChunkBytes
	f, content := newFixture(t), generateContent("a", sizeBytes)
	for offset := sizeBytes / 8; offset < sizeBytes; offset += sizeBytes / 4 {
		clear(content[offset-100_000 : offset+100_000]) // all that the estimate reads
	}
	f.options.QuotaBytes = sizeBytes
	other := f.acceptContent("other", generateContent("other", sizeBytes/2))
	request := newRequest("a")
	requireNoError(t, writeSource(f.memory, request.Path, content))
	var err error
	request.Expected, err = f.memory.Stat(request.SourcePath)
	requireNoError(t, err)
	for attempt := range 2 {
		var readCount atomic.Int32 // The first read looks for SQLite's magic.
		f.hook = func(op vfs.Op, path string) error {
			if attempt > 0 && op == vfs.OpRead && path == request.SourcePath && readCount.Add(1) > 1 {
				t.Error("the second attempt reads the file again")
			}
			return nil
		}
		if _, err := f.Accept(t.Context(), request); !errors.Is(err, piece.ErrQuotaExceeded) {
			t.Fatalf("attempt %d: error = %v, expected %v", attempt, err, piece.ErrQuotaExceeded)
		}
	}
	f.hook = nil
	f.acknowledgeFiles(other)
	f.requireEmptyStore()
	requireNoError(t, checkRebuild(f.Station, f.acceptRequest(request).ID, 0, content))
}

func TestLostCopyKeepsItsIDOnlyWithTheSamePayload(t *testing.T) {
	for name, test := range map[string]struct {
		editLost func(*source)
		keepsID  bool
	}{
		"same encoder": {func(*source) {}, true},
		"release without compression": {func(lost *source) {
			lost.SizeBytes = lost.secret.Encoding.ContentBytes
			lost.secret.Encoding = manifest.Encoding{}
		}, true},
		"other encoder": {func(lost *source) { lost.secret.Encoding.Checksum++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, content := newFixture(t), generateHalfZeros("a", 50_000)
			lost := f.acceptContent("a", content)
			paths, _ := f.listPayloadFiles(spoolSuffix)
			requireNoError(t, f.memory.Remove(paths[0]))
			f.restartStation()
			f.mutex.Lock()
			test.editLost(f.sources.Get(lost.ID))
			f.mutex.Unlock()
			restored := f.acceptRequest(newRequest("a"))
			if (restored.ID == lost.ID) != test.keepsID {
				t.Errorf("the ID went from %s to %s, expected it to be kept: %t", lost.ID, restored.ID, test.keepsID)
			}
			requireNoError(t, checkRebuild(f.Station, restored.ID, 1, content))
		})
	}
}

func TestCompressedFileIsSalvagedOnlyIfIntact(t *testing.T) {
	for expected, flippedOffsets := range map[fleet.FileState][]int64{fleet.FileAccepted: nil, fleet.FileSourceLost: {100}} {
		synctest.Test(t, func(t *testing.T) {
			f, content := newFixture(t), generateHalfZeros("a", 50_000)
			result := f.acceptContent("a", content)
			paths, _ := f.listPayloadFiles(spoolSuffix)
			f.flipBytes(paths[0], flippedOffsets...)
			encoded, err := vfs.ReadFile(f.memory, paths[0])
			requireNoError(t, errors.Join(err, f.Close(), f.memory.Remove(indexPath)))
			requireNoError(t, vfs.WriteFileAtomic(f.memory, paths[0], encoded[:len(encoded)-2*spool.PageBytes], 0o600))
			f.openStation()
			synctest.Wait()
			f.requireState(result.ID, expected)
		})
	}
}
