package store

import (
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func TestFileThatArrivesInOrderIsNotReadBack(t *testing.T) {
	var readCount atomic.Int32
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpRead && strings.HasSuffix(path, dataSuffix) {
			readCount.Add(1)
		}
		return nil
	}), "/")
	small := newSource(1, "small", 1000)
	large := newSource(2, "large", 2*maxRunBytes+1, func(f *sourceFile) { f.BlockBytes = 100_000 })
	x.sendFiles(small, large)
	x.expectTree(map[string]*sourceFile{small.outputName(): small, large.outputName(): large})
	if readCount.Load() != 0 {
		t.Errorf("the staged files were read %d times, expected 0", readCount.Load())
	}
}

func TestDisturbedArrivalIsNotDelivered(t *testing.T) {
	f := newSource(1, "a", 7000)
	for name, disturb := range map[string]func(*fixture){
		"another contact writes wrong blocks": func(x *fixture) { x.sendPieces(f.withFlippedBits(), 0) },
		"another program removes the file":    func(x *fixture) { requireSuccess(t, x.fs.Remove(memoryLayout.stagedPath(f.ID, dataSuffix))) },
		"the scrub finds damage": func(x *fixture) {
			x.flipBit(memoryLayout.stagedPath(f.ID, dataSuffix), 0)
			x.runMaintenance()
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			createPiece := x.store.PrepareFile(f.manifest)
			for index := range f.K {
				requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)), x.store.Commit())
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
		if op == vfs.OpSync && strings.HasSuffix(path, dataSuffix) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	}), "/")
	f := newSource(1, "a", 7000)
	createPiece := x.store.PrepareFile(f.manifest)
	for index := range f.K {
		requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)))
		if err := x.store.Commit(); (err != nil) != (index == 0) {
			t.Fatalf("commit of piece %d = %v, expected only the first to fail", index, err)
		}
	}
	x.expectTree(nil)
	x.sendPieces(f, 0)
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestFsyncThatFailsJustBeforeAssemblyDeliversNothing(t *testing.T) {
	var mustFail atomic.Bool
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpSync && strings.HasSuffix(path, dataSuffix) && mustFail.Swap(false) {
			return syscall.EIO
		}
		return nil
	}), "/")
	f := newSource(1, "a", 7000)
	createPiece := x.store.PrepareFile(f.manifest)
	for index := range f.K - 1 {
		requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)), x.store.Commit())
	}
	ioMutex := &x.store.files[f.ID].ioMutex
	ioMutex.RLock()
	requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: f.K - 1}, f.sealPiece(f.K-1)))
	for ; ioMutex.TryRLock(); runtime.Gosched() { // until the assembly waits for the lock
		ioMutex.RUnlock()
	}
	mustFail.Store(true)
	if x.store.commitChanges() == nil {
		t.Error("the commit succeeded, expected the error of the fsync")
	}
	ioMutex.RUnlock()
	requireSuccess(t, x.store.Commit())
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
	x.flipBit(memoryLayout.stagedPath(f.ID, dataSuffix), 0)
	x.sendPieces(f, 2)
	x.expectTree(nil)
	x.expectPieces(f, 1, 2)
}
