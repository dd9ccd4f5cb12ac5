package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// A smallDisk limits the allocated blocks and the inodes of a real directory.
type smallDisk struct {
	vfs.FS
	root     string
	capacity vfs.Space
	// failedPunch, if positive, counts down to a hole that cannot be punched.
	failedPunch atomic.Int32
}

func newSmallDiskFixture(t *testing.T, totalBytes int64, totalInodes uint64) (*fixture, *smallDisk) {
	disk := &smallDisk{root: t.TempDir(), capacity: vfs.Space{TotalBytes: totalBytes, TotalInodes: totalInodes}}
	disk.FS = vfs.Inject(vfs.OS, func(op vfs.Op, path string) error {
		if op == vfs.OpPunchHole && disk.failedPunch.Add(-1) == 0 {
			return syscall.EIO
		}
		if !op.NeedsSpace() {
			return nil
		}
		if space := requireValue(disk.GetSpace(path)); space.FreeBytes == 0 || space.FreeInodes == 0 && op != vfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	return newFixture(t, disk, disk.root), disk
}

func (d *smallDisk) GetSpace(string) (vfs.Space, error) {
	space := d.capacity
	space.FreeBytes, space.FreeInodes = space.TotalBytes, space.TotalInodes
	err := filepath.Walk(d.root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // otherwise the file was renamed meanwhile
			space.FreeBytes = max(0, space.FreeBytes-512*info.Sys().(*syscall.Stat_t).Blocks)
			space.FreeInodes = max(1, space.FreeInodes) - 1
		}
		return nil
	})
	return space, err
}

func TestFileThatTakesMostOfTheDiskIsDecodedFromParity(t *testing.T) {
	f := newSource(1, "a", 7_000_001, func(f *sourceFile) { f.BlockBytes = manifest.DefaultBlockBytes })
	for _, isInterrupted := range []bool{false, true} {
		x, disk := newSmallDiskFixture(t, 12_000_000, 1000)
		if !x.store.space.canPunchHoles {
			t.Skip("the file system of TMPDIR has no holes")
		}
		if freeBytes := x.store.GetUsage().FreeBytes(); freeBytes < f.SizeBytes {
			t.Fatalf("the base reports %d free bytes, expected at least %d", freeBytes, f.SizeBytes)
		}
		if isInterrupted {
			disk.failedPunch.Store(5)
		}
		requireSuccess(t, writePieces(x.store, f, 10, 11, 12))
		if err := commitAll(x.store); (err != nil) != isInterrupted {
			t.Fatalf("Commit() = %v, expected an error: %t", err, isInterrupted)
		}
		x.restartStore()
		x.expectTree(map[string]*sourceFile{f.outputName(): f})
		x.expectEmptyStaging()
	}
}

func TestStagingLeavesInodesForDeliveries(t *testing.T) {
	x, _ := newSmallDiskFixture(t, 1<<30, 40)
	var files []*sourceFile
	for sequence := range uint32(40) {
		files = append(files, newSource(sequence, fmt.Sprintf("deep/directory/%d", sequence), 100))
		_ = writePieces(x.store, files[sequence], 0) // the last files are refused
		_ = commitAll(x.store)
	}
	if freeBytes := x.store.GetUsage().FreeBytes(); freeBytes != 0 {
		t.Errorf("the base reports %d free bytes without inodes, expected 0", freeBytes)
	}
	x.sendPieces(files[0], 1, 9)
	x.expectAcks(files[0])
}

func TestEvictedFileIsWithdrawnAndReceivedAgain(t *testing.T) {
	x := newMemoryFixture(t)
	evicted, kept, cut, offered := newSource(1, "a", 7000), newSource(2, "b", 7000), newSource(3, "c", 7000), newSource(4, "d", 7000)
	for _, f := range []*sourceFile{cut, offered} {
		requireSuccess(t, writeBlocks(x.store, f, piece.Range{}, f.sealPiece(0)[:1]))
	}
	x.sendPieces(evicted, 0, 9)
	x.sendPieces(kept, 1)
	requireSuccess(t, x.store.EvictFiles(piece.Eviction{Files: []manifest.FileID{evicted.ID}, ForFile: offered.ID}))
	for range 2 {
		x.expectPieces(evicted)
		x.expectPieces(kept, 1)
		if prefixes := x.store.ListPrefixes(); len(prefixes) != 1 || prefixes[0].File != offered.ID {
			t.Errorf("ListPrefixes() = %v, expected only that of the offered file", prefixes)
		}
		x.restartStore()
	}
	x.sendFiles(evicted)
	x.expectTree(map[string]*sourceFile{evicted.outputName(): evicted})
}

func TestParityThatDecodingHasFreedIsWithdrawnAfterAFailure(t *testing.T) {
	disk := lowSpaceFS{newSparseFS(1 << 30), 5_000_000}
	f := newSource(1, "a", 4_500_000, makeCompressible, func(f *sourceFile) { f.BlockBytes = manifest.DefaultBlockBytes })
	x := newFixture(t, vfs.Inject(disk, func(op vfs.Op, path string) error {
		if op == vfs.OpWrite && filepath.Ext(path) == staging.DataSuffix {
			return syscall.ENOSPC
		}
		return nil
	}), "/")
	if err := errors.Join(writePieces(x.store, f, 10, 11, 12), commitAll(x.store)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
	x.expectPieces(f, 0, 1, 2)
}

func TestHeldFileCountsAgainstTheQuotaAndIsPulledAgainAfterItsHold(t *testing.T) {
	x := newMemoryFixture(t)
	x.restartStore(func(options *Options) { options.QuotaBytes = 1000 })
	chain, content := newChain([3]int{100, 100, 700})
	version := chain[2]
	x.sendFiles(version)
	if usage := x.store.GetUsage(); usage != (piece.Usage{UsedBytes: 700, QuotaBytes: 1000}) {
		t.Errorf("GetUsage() = %+v, expected 700 of 1000 bytes", usage)
	}
	requireSuccess(t, x.store.EvictFiles(piece.Eviction{Files: []manifest.FileID{version.ID}, ForFile: chain[0].ID}))
	x.sendFiles(chain[0])
	x.runMaintenance()
	x.expectPieces(version)
	x.expectEmptyStaging()
	wasHeld := x.observed.isHeld[version.ID]
	x.sendFiles(chain[1])
	if isHeld := x.observed.isHeld[version.ID]; !wasHeld || isHeld {
		t.Errorf("held before its last increment: %t, afterwards: %t; expected true and false", wasHeld, isHeld)
	}
	x.sendFiles(version)
	x.expectTree(map[string]*sourceFile{version.outputName(): {content: content}})
}
