package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func TestAnyKPiecesRebuildEverySize(t *testing.T) {
	x := newFixture(t, vfs.OS, t.TempDir())
	random := rand.New(rand.NewPCG(1, 2))
	expected := map[string]*sourceFile{}
	for _, k := range []int{1, 2, 5, 16} {
		for _, sizeBytes := range []int{0, 1, k - 1, k + 1, 500*k - 1, 500 * k, 500*k + 1, 4321 * k} {
			for _, indexLimit := range []int{k, 2 * k, 256} {
				f := newSource(uint32(len(expected)), fmt.Sprintf("%d/%d", k, len(expected)), sizeBytes, func(f *sourceFile) {
					f.K, f.Cipher = uint8(k), manifest.Cipher(random.IntN(2))
				})
				for _, index := range random.Perm(indexLimit)[:k] {
					requireSuccess(t, writePieces(x.store, f, uint8(index)))
				}
				expected[f.outputName()] = f
			}
		}
	}
	requireSuccess(t, commitAll(x.store))
	x.expectTree(expected)
	x.expectEmptyStaging()
	for path, f := range expected {
		if info := requireValue(x.fs.Stat(x.root + "/" + path)); info.Mode() != 0o644 || !info.ModTime().Equal(f.ModTime) {
			t.Errorf("%s has mode %s and time %s, expected 0644 and %s", path, info.Mode(), info.ModTime(), f.ModTime)
		}
	}
}

func TestForgedBlockLeavesADurablePrefix(t *testing.T) {
	memory := vfs.NewMemory()
	x, f := newFixture(t, memory, "/"), newSource(1, "a", 7000)
	x.sendPieces(f, 0, 1)
	blocks := f.sealPiece(9)
	blocks[2][0] ^= 1
	if err := writeBlocks(x.store, f, piece.Range{Index: 9}, blocks); !errors.Is(err, piece.ErrCorrupt) {
		t.Fatalf("writing a forged block returned %v, expected ErrCorrupt", err)
	}
	requireSuccess(t, commitAll(x.store))

	x.fs = memory.Crash(nil)
	x.restartStore()
	x.expectPieces(f, 0, 1)
	expected := []piece.Prefix{{ID: piece.ID{File: f.ID, Index: 9}, StripeCount: 2}}
	if prefixes := x.store.ListPrefixes(); !slices.Equal(prefixes, expected) {
		t.Fatalf("ListPrefixes() = %v, expected %v", prefixes, expected)
	}
	requireSuccess(t, writeBlocks(x.store, f, x.store.ListResumable(f.ID)[0], f.sealPiece(9)[2:]), commitAll(x.store))
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestStagedBitRotCostsOnlyTheBlock(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 7000)
	x.sendPieces(f, 0, 50)
	x.flipBit(getStagedPath(f.ID, staging.DataSuffix), f.BlockOffset(0, 1))
	x.flipBit(getStagedPath(f.ID, staging.ParitySuffix), 0) // piece 50, stripe 0
	x.sendPieces(f, 1)
	x.expectTree(nil)
	x.expectPieces(f, 1)

	// Two pieces are damaged, yet two blocks of any other piece complete the file.
	requireSuccess(t, writeBlocks(x.store, f, piece.Range{Index: 77}, f.sealPiece(77)[:2]), commitAll(x.store))
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestScrubWithdrawsADamagedPiece(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 7000)
	x.sendPieces(f, 0, 1)
	x.flipBit(getStagedPath(f.ID, staging.DataSuffix), f.BlockOffset(1, 3))
	x.runMaintenance()
	x.expectPieces(f, 0)
	if ranges, expected := x.store.ListResumable(f.ID), []piece.Range{{Index: 1, FirstStripe: 3}}; !slices.Equal(ranges, expected) {
		t.Errorf("ListResumable() = %v, expected %v", ranges, expected)
	}
}

func TestWithdrawnPieceStaysWithdrawnAfterARestart(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 7000)
	x.sendPieces(f, 0, 1)
	x.flipBit(getStagedPath(f.ID, staging.DataSuffix), f.BlockOffset(1, 3))
	x.runMaintenance() // finds the damage
	x.runMaintenance() // rewrites the journal
	x.restartStore()
	x.expectPieces(f, 0)
}

func TestHashMismatchDecodesOtherSubsets(t *testing.T) {
	arrivals := []uint8{0, 40, 2, 41, 1, 42}
	for name, wrongIndexes := range map[string][]uint8{
		"data piece":          {0},
		"parity piece":        {40},
		"two separate pieces": {0, 2},
		"first k pieces":      {0, 40, 2},
	} {
		t.Run(name, func(t *testing.T) {
			x, f := newMemoryFixture(t), newSource(1, "a", 7000)
			for i, index := range arrivals[:3+len(wrongIndexes)] {
				x.restartStore()
				x.expectTree(nil)
				x.expectAcks()
				if count, expected := x.observed.extraCounts[f.ID], max(0, i-2); count != expected {
					t.Errorf("after %d pieces the base requires %d extra, expected %d", i, count, expected)
				}
				if slices.Contains(wrongIndexes, index) {
					x.sendPieces(f.withFlippedBits(), index)
				} else {
					x.sendPieces(f, index)
				}
			}
			x.expectTree(map[string]*sourceFile{f.outputName(): f})
		})
	}
}

func TestStalledWriterCannotChangeADeliveredFile(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 3000)
	stalled := requireValue(x.store.PrepareFile(f.manifest)(piece.Range{Index: 0}))
	requireSuccess(t, stalled.WriteBlock(f.sealPiece(0)[0]))
	x.sendPieces(f, 5, 6, 7)
	requireSuccess(t, stalled.WriteBlock(f.withFlippedBits().sealPiece(0)[1]), stalled.Finish(nil), commitAll(x.store))
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
	x.expectEmptyStaging()
}

func TestConcurrentContactsWithOverlappingPieces(t *testing.T) {
	x := newFixture(t, vfs.OS, t.TempDir())
	expected := map[string]*sourceFile{}
	var files []*sourceFile
	for sequence := range uint32(60) {
		f := newSource(sequence, fmt.Sprint(sequence), 200*int(sequence))
		expected[f.outputName()], files = f, append(files, f)
	}
	var contacts sync.WaitGroup
	for contact := range uint8(8) {
		contacts.Go(func() {
			for i, f := range files {
				err := writePieces(x.store, f, contact%5)
				if i%20 == 19 {
					err = errors.Join(err, x.store.Maintain(t.Context(), true), commitAll(x.store))
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	contacts.Wait()
	x.expectTree(expected)
	x.expectAcks(files...)
	x.expectEmptyStaging()
}

func TestExpiryFreesStagingAndRefusesLaterPieces(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 7000)
	x.sendPieces(f, 0, 9)
	requireSuccess(t, x.store.RemoveSettled(func(manifest.FileID) bool { return true }))
	x.sendPieces(f, 1)
	x.expectEmptyStaging()
	x.restartStore()
	x.expectPieces(f)
}

func TestLostPayloadOrJournalIsPulledAgain(t *testing.T) {
	f := newSource(1, "a", 7000)
	for name, damage := range map[string]func(*fixture){
		"payload removed": func(x *fixture) { requireSuccess(t, x.fs.Remove(getStagedPath(f.ID, staging.DataSuffix))) },
		"journal removed": func(x *fixture) { requireSuccess(t, x.fs.Remove(memoryLayout.GetJournalPath())) },
		"journal damaged": func(x *fixture) { x.flipBit(memoryLayout.GetJournalPath(), 70) },
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			x.sendPieces(f, 0, 1)
			damage(x)
			x.restartStore()
			x.expectPieces(f)
			x.expectEmptyStaging()
			x.sendFiles(f)
			x.expectTree(map[string]*sourceFile{f.outputName(): f})
		})
	}
}
