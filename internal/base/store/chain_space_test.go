package store

import (
	"fmt"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestBasisAboveAQuarterOfTheQuotaIsKept(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory(), func(options *Options) { options.QuotaBytes = 1000 }), newSourceChain(0)
	for range 3 {
		x.sendFiles(source.addIncrement(400))
		x.expectReport()
		x.sendFiles(source.addVersion(10))
		x.expectReport()
		requireSuccess(t, x.fs.Remove("/delivered/north/day"))
	}
}

func TestIncrementIsNotAckedWithoutRoomToKeepIt(t *testing.T) {
	disk := newSparseFS(250_000)
	x, increment := newChainFixture(t, disk), newSourceChain(0).addIncrement(150_000)
	x.sendFiles(increment)
	x.expectAcks()
	x.expectReport(manifest.MarkUnusable(increment.ID))
	disk.addCapacity(200_000)
	x.runMaintenance()
	x.expectAcks(increment)
	x.expectReport()
}

func TestAbandonedFileWaitsForRoomBesideItsBasis(t *testing.T) {
	disk, source := newSparseFS(1_000_000), newSourceChain(0)
	x, increment, version := newChainFixture(t, disk), source.addIncrement(200_000), source.addVersion(10)
	x.sendFiles(increment)
	disk.addCapacity(-700_000)
	x.advanceClock(8 * day)
	x.expectGrowing(increment.content)
	disk.addCapacity(700_000)
	x.runMaintenance()
	requireSuccess(t, x.fs.Remove("/"+increment.versionName("day")))
	x.sendFiles(version)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
}

func TestSpareBasisYieldsItsSpaceToAFile(t *testing.T) {
	x, version, large := newChainFixture(t, newSparseFS(1_000_000)), newSourceChain(0).addVersion(300_000), newSource(1, "large", 800_000)
	x.sendFiles(version)
	requireSuccess(t, x.fs.Remove("/"+version.outputName()))
	if spareBytes := x.store.GetSpareBytes(); spareBytes != 300_000 {
		t.Errorf("GetSpareBytes() = %d, expected 300000", spareBytes)
	}
	x.sendFiles(large)
	x.expectTree(map[string]*sourceFile{large.outputName(): large})
}

func TestBasisOfAPostponedDeltaIsKeptUntilItIsDeliveredOrReplaced(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		disk, source := newSparseFS(790_000), newSourceChain(0) // The basis exceeds the budget.
		x, increment, version := newChainFixture(t, disk), source.addIncrement(200_000), source.addVersion(1000)
		other := newSource(10, "other", 100_000, makeCompressible, func(f *sourceFile) { f.K = 1 })
		x.sendFiles(increment)
		x.advanceClock(8 * day)
		requireSuccess(t, x.fs.Remove("/"+increment.versionName("day")))
		for _, f := range []*sourceFile{version, other} {
			x.store.space.reserveMutex.Lock() // delays the expansion until the disk is full
			err := writePieces(x.store, f, 0)
			x.store.runs.WaitForStarted()
			freeBytes := requireValue(disk.GetSpace("/")).FreeBytes
			disk.addCapacity(-freeBytes)
			x.store.space.reserveMutex.Unlock()
			requireSuccess(t, err)
			x.waitForDeliveries()
			disk.addCapacity(freeBytes)
		}
		x.store.dependencies.reportUnusable()
		if isReported := x.unusable.Load().Contains(manifest.MarkUnusable(version.ID)); !isReported || x.store.GetSpareBytes() != 0 {
			t.Errorf("isReported = %t with %d spare bytes, expected true with 0", isReported, x.store.GetSpareBytes())
		}
		if isReplaced {
			requireSuccess(t, x.store.RemoveSettled(custody.NewIDSet(version.ID).Contains))
			if spareBytes := x.store.GetSpareBytes(); spareBytes != 200_000 {
				t.Errorf("GetSpareBytes() = %d after the delta expired, expected 200000", spareBytes)
			}
			x.runMaintenance()
			x.sendFiles(version.newReplacement())
		}
		x.runMaintenance()
		x.expectTree(map[string]*sourceFile{version.outputName(): version, other.outputName(): other})
	}
}

func TestVersionsThatWaitForTheSpaceOfTheirBasisFilesYieldToEachOther(t *testing.T) {
	disk := newSparseFS(1_000_000)
	x := newChainFixture(t, disk)
	var versions []*sourceFile
	x.store.space.reserveMutex.Lock() // delays the expansions until the disk is full
	for index := range uint32(9) {
		versions = append(versions, newSourceChain(index).addVersion(100_000).withEdit(func(f *sourceFile) { f.Path = fmt.Sprint(index) }))
		requireSuccess(t, writePieces(x.store, versions[index], 0))
	}
	x.store.runs.WaitForStarted()
	x.store.space.reserveMutex.Unlock()
	for range versions {
		x.waitForDeliveries()
		x.runMaintenance()
	}
	if x.store.history.CollectIDs().IsEmpty() {
		t.Errorf("no version is delivered: %v", x.store.GetSummary().DeliveryErr)
	}
}
