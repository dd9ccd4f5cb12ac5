package store

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/production"
	"courier/internal/storage/vfs"
)

const fullStripeBytes = manifest.DefaultK * manifest.DefaultBlockBytes

func TestAnyPiecesRebuildTheFile(t *testing.T) {
	f := newFixture(t)
	f.options.MinPieceBytes = 1
	for _, sizeBytes := range []int{0, 1, 17, 10_000, fullStripeBytes - 1, fullStripeBytes, fullStripeBytes + 1, 2*fullStripeBytes + 999} {
		content := generateContent("a", sizeBytes)
		result := f.acceptContent(fmt.Sprint(sizeBytes), content)
		for _, firstIndex := range []uint8{0, 1, 100, 250} {
			if err := checkRebuild(f.Station, result.ID, firstIndex, content); err != nil {
				t.Errorf("size %d, first index %d: %v", sizeBytes, firstIndex, err)
			}
		}
		f.acknowledgeFiles(result)
		f.requireEmptyStore()
	}
}

// countSpoolReads returns the number of reads of spool files during action.
func (f *fixture) countSpoolReads(action func()) int64 {
	var readCount atomic.Int64
	f.hook = func(op vfs.Op, path string) error {
		if op == vfs.OpRead && strings.HasSuffix(path, spoolSuffix) {
			readCount.Add(1)
		}
		return nil
	}
	action()
	f.hook = nil
	return readCount.Load()
}

func TestResumedPieceEqualsTheWholePiece(t *testing.T) {
	f := newFixture(t)
	f.options.MinPieceBytes = 8 << 20
	id := f.acceptContent("a", generateContent("a", 20_000_000)).ID // k = 2, 39 stripes in 3 runs
	readRange := func(pieceRange piece.Range, received *receivedPiece) error {
		return f.ReadPieces(id, []piece.Range{pieceRange}, func(piece.Range) piece.Writer { return received })
	}
	for _, index := range []uint8{1, 200} {
		var whole, resumed, rehashed receivedPiece
		requireNoError(t, readRange(piece.Range{Index: index}, &whole))
		cut := receivedPiece{maxBlockCount: 34}
		if err := readRange(piece.Range{Index: index}, &cut); !errors.Is(err, errLinkCut) || !cut.isAborted {
			t.Fatalf("index %d: error %v, aborted %t, expected an aborted writer", index, err, cut.isAborted)
		}
		rest := piece.Range{Index: index, FirstStripe: 33}
		f.restartStation()
		resumedReads := f.countSpoolReads(func() { requireNoError(t, readRange(rest, &resumed)) })
		requireNoError(t, errors.Join(f.Close(), f.memory.Remove(storeDirectory+"/chains")))
		f.openStation()
		rehashedReads := f.countSpoolReads(func() { requireNoError(t, readRange(rest, &rehashed)) })
		whole.blocks = whole.blocks[rest.FirstStripe:]
		if !reflect.DeepEqual(resumed, whole) || !reflect.DeepEqual(rehashed, whole) {
			t.Errorf("index %d: a resumed range differs from the end of the whole piece", index)
		}
		if resumedReads >= rehashedReads {
			t.Errorf("index %d: %d reads with the saved chain, expected fewer than %d", index, resumedReads, rehashedReads)
		}
	}
	if err := readRange(piece.Range{FirstStripe: 39}, nil); err == nil {
		t.Error("a range from stripe 39 of 39 was read, expected an error")
	}
}

func TestParityCache(t *testing.T) {
	f := newFixture(t)
	f.options.MinPieceBytes = 14 << 20
	content := generateContent("a", 28<<20+1000) // k = 2, and only one piece fits in the cache's memory
	result := f.acceptContent("a", content)
	countRebuildReads := func(firstIndex uint8) int64 {
		return f.countSpoolReads(func() { requireNoError(t, checkRebuild(f.Station, result.ID, firstIndex, content)) })
	}

	// One pass reads each of the 8 segments with its checksums. One has parts of both data pieces.
	if readCount := countRebuildReads(2); readCount > (8+1)*2 {
		t.Errorf("2 parity pieces took %d reads, expected one pass", readCount)
	}
	f.runIdleMaintenance(minIdleCalls + 1)
	if readCount := countRebuildReads(4); readCount != 0 {
		t.Errorf("the next 2 pieces took %d reads after an idle period, expected 0", readCount)
	}

	f.runIdleMaintenance(2)
	paths, _ := f.listPayloadFiles(production.CacheSuffix)
	if len(paths) != 2 {
		t.Fatalf("parity files = %v, expected only those of the unsent pieces", paths)
	}
	f.flipBytes(paths[0], 300_000)
	if readCount := countRebuildReads(6); readCount == 0 {
		t.Error("a damaged cached block was not computed again")
	}

	f.hook = func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	requireNoError(t, checkRebuild(f.Station, result.ID, 100, content))
	f.hook = nil

	f.runIdleMaintenance(1)
	f.options.QuotaBytes = result.SizeBytes
	f.runIdleMaintenance(1)
	if paths, _ := f.listPayloadFiles(production.CacheSuffix); len(paths) > 0 {
		t.Errorf("parity files = %v with a full quota, expected none", paths)
	}
}

func TestAckRemovesCachedParity(t *testing.T) {
	f := newFixture(t)
	f.options.MinPieceBytes = 5 << 20
	result := f.acceptContent("a", generateContent("a", 10<<20)) // k = 2
	f.runIdleMaintenance(minIdleCalls)
	if paths, _ := f.listPayloadFiles(production.CacheSuffix); len(paths) != 2 {
		t.Fatalf("parity files = %v, expected two", paths)
	}
	f.acknowledgeFiles(result)
	f.requireEmptyStore()
}
