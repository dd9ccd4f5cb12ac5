package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/staging"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func TestWriteThatOnlyThePageCacheHoldsIsNotDelivered(t *testing.T) {
	for name, test := range map[string]struct {
		indexes      []uint8
		isRepairable bool
	}{
		"received blocks": {[]uint8{0, 1, 2}, false},
		"decoded blocks":  {[]uint8{5, 6, 7}, true},
	} {
		t.Run(name, func(t *testing.T) {
			memory, f := vfs.NewMemory(), newSource(1, "a", 7000)
			var hasFailed atomic.Bool
			x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
				if op == vfs.OpSync && strings.HasSuffix(path, staging.DataSuffix) && !hasFailed.Swap(true) {
					memory.FailWriteback(path) // and the device reports success
				}
				return nil
			}), "/")
			x.sendPieces(f, test.indexes...)
			if !test.isRepairable {
				x.expectAcks()
				x.expectPieces(f)
				x.sendPieces(f, test.indexes...)
			}
			x.expectAcks(f)
			x.fs = memory.Crash(nil)
			x.expectTree(map[string]*sourceFile{f.outputName(): f})
		})
	}
}

func TestStalledAssemblyDelaysNoOtherFile(t *testing.T) {
	for _, stalledOp := range []vfs.Op{vfs.OpRead, vfs.OpSync, vfs.OpRemove} {
		synctest.Test(t, func(t *testing.T) { // fails if every goroutine is blocked
			large, small, incomplete := newSource(1, "large", 70_000), newSource(2, "small", 100), newSource(3, "incomplete", 7000)
			resume := make(chan struct{})
			x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
				if op == stalledOp && strings.Contains(path, large.ID.String()) {
					<-resume
				}
				return nil
			}), "/")
			requireSuccess(t, writePieces(x.store, large, 0, 8, 9))
			synctest.Wait()
			requireSuccess(t, writePieces(x.store, large, 10), writePieces(x.store, small, 0, 1, 9), writePieces(x.store, incomplete, 4))
			requireSuccess(t, x.store.Commit(small.ID, incomplete.ID), x.store.Maintain(t.Context(), true))
			x.expectPieces(incomplete, 4)
			if !x.observed.delivered[small.ID] {
				t.Errorf("the small file has no ack during a stalled %s, expected one", stalledOp)
			}
			close(resume)
			requireSuccess(t, x.store.Commit(large.ID))
			x.expectAcks(large, small)
		})
	}
}

func TestDisturbedArrivalIsNotDelivered(t *testing.T) {
	f := newSource(1, "a", 7000)
	for name, disturb := range map[string]func(*fixture){
		"another contact writes wrong blocks": func(x *fixture) { x.sendPieces(f.withFlippedBits(), 0) },
		"another program removes the file":    func(x *fixture) { requireSuccess(t, x.fs.Remove(getStagedPath(f.ID, staging.DataSuffix))) },
		"a bit flips":                         func(x *fixture) { x.flipBit(getStagedPath(f.ID, staging.DataSuffix), 100) },
		"the scrub finds damage": func(x *fixture) {
			x.flipBit(getStagedPath(f.ID, staging.DataSuffix), 0)
			x.runMaintenance()
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			createPiece := x.store.PrepareFile(f.manifest)
			for index := range f.K {
				requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)), commitAll(x.store))
				if index == 1 {
					x.expectPieces(f, 0, 1)
					disturb(x)
				}
			}
			x.expectTree(nil)
			x.sendPieces(f, 5, 6, 7)
			x.expectTree(map[string]*sourceFile{f.outputName(): f})
		})
	}
}

func TestFailedFsyncDuringArrivalDeliversNothing(t *testing.T) {
	var hasFailed atomic.Bool
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpSync && strings.HasSuffix(path, staging.DataSuffix) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	}), "/")
	f := newSource(1, "a", 7000)
	createPiece := x.store.PrepareFile(f.manifest)
	for index := range f.K {
		requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)))
		if err := commitAll(x.store); (err != nil) != (index == 0) {
			t.Fatalf("commit of piece %d = %v, expected only the first to fail", index, err)
		}
	}
	x.expectTree(nil)
	x.sendPieces(f, 0)
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestFsyncThatFailsDuringAssemblyDeliversNothing(t *testing.T) {
	var mustFail atomic.Bool
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpSync && strings.HasSuffix(path, staging.DataSuffix) && mustFail.Swap(false) {
			return syscall.EIO
		}
		return nil
	}), "/")
	f := newSource(1, "a", 7000)
	createPiece := x.store.PrepareFile(f.manifest)
	for index := range f.K - 1 {
		requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)), commitAll(x.store))
	}
	mustFail.Store(true)
	requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: f.K - 1}, f.sealPiece(f.K-1)))
	if err := commitAll(x.store); !errors.Is(err, syscall.EIO) {
		t.Errorf("Commit() = %v, expected the error of the fsync", err)
	}
	x.expectPieces(f, 0, 1)
	x.expectTree(nil)
	x.sendPieces(f, f.K-1)
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestWrongFileThatArrivesInOrderIsNotDelivered(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 7000)
	x.sendFiles(f.withFlippedBits())
	x.expectTree(nil)
	if count := x.observed.extraCounts[f.ID]; count != 1 {
		t.Errorf("the base requires %d extra pieces, expected 1", count)
	}
}

func TestPiecesOfAnEarlierOfferAreReadBack(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 7000)
	x.sendPieces(f, 0, 1)
	x.flipBit(getStagedPath(f.ID, staging.DataSuffix), 0)
	x.sendPieces(f, 2)
	x.expectTree(nil)
	x.expectPieces(f, 1, 2)
}
