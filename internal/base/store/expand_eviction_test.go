package store

import (
	"errors"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func TestAdmissionCanEvictAFileWithoutRoomToExpand(t *testing.T) {
	memory := vfs.NewMemory()
	memory.SetCapacity(430_000)
	x, f := newFixture(t, memory, "/"), newSource(1, "large", 400_000, makeCompressible)
	if err := errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)); !errors.Is(err, errNoExpansionSpace) {
		t.Fatalf("error = %v, expected a lack of room", err)
	}
	requireSuccess(t, x.store.Commit())
	wasHeld := x.observed.isHeld[f.ID]
	requireSuccess(t, x.store.EvictFiles(piece.Eviction{Files: []manifest.FileID{f.ID}}))
	x.expectPieces(f)
	x.runMaintenance()
	if isHeld := x.observed.isHeld[f.ID]; !wasHeld || !isHeld {
		t.Errorf("isHeld is %t before the eviction and %t after it, expected true", wasHeld, isHeld)
	}
	if err := x.store.findDeliveryError(); !errors.Is(err, errNoExpansionSpace) {
		t.Errorf("the warning has the error %v, expected a lack of room", err)
	}
	memory.SetCapacity(1 << 30)
	if x.runMaintenance(); x.observed.isHeld[f.ID] {
		t.Error("the file stays held although the disk has room")
	}
	x.sendFiles(f)
	x.expectAcks(f)
}

func TestEvictedDeltaIsReleasedOnceItsLiteralsFit(t *testing.T) {
	disk, source := newSparseFS(1_000_000), newSourceChain(0)
	x, increment, version := newChainFixture(t, disk), source.addIncrement(200_000), source.addVersion(50_000)
	x.sendFiles(increment)
	x.store.space.canPunchHoles = false
	x.store.space.reserveMutex.Lock() // delays the expansion until the disk is full
	locked := x.store.chains.lockChain(source.basisID)
	err := writePieces(x.store, version, 0)
	x.store.runs.WaitForStarted()
	disk.addCapacity(-requireValue(disk.GetSpace("/")).FreeBytes + 10_000)
	x.store.chains.unlockChain(locked)
	x.store.space.reserveMutex.Unlock()
	if err := errors.Join(err, commitAll(x.store)); !errors.Is(err, errNoExpansionSpace) {
		t.Fatalf("error = %v, expected a lack of room", err)
	}
	requireSuccess(t, x.store.Commit())
	requireSuccess(t, x.store.EvictFiles(piece.Eviction{Files: []manifest.FileID{version.ID}}))
	x.expectPieces(version)
	disk.addCapacity(150_000)
	if x.runMaintenance(); x.observed.isHeld[version.ID] {
		t.Fatal("the delta stays held although the disk has room to assemble it in place")
	}
	x.sendFiles(version)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
}
