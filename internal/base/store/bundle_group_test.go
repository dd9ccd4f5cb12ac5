package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

func TestDamagedTableRepeatsNoDelivery(t *testing.T) {
	const memberCount = 8200 // enough for the history to have a table
	members := make([]*sourceFile, memberCount)
	for index := range members {
		members[index] = newMember(uint32(index), 1)
	}
	useLongBlocks := func(f *sourceFile) { f.BlockBytes = manifest.DefaultBlockBytes }
	x := newMemoryFixture(t)
	x.sendFiles(newBundle(0, members, useLongBlocks))
	x.runMaintenance()
	x.closeStore()
	for _, member := range members {
		requireSuccess(t, x.fs.Remove("/"+member.outputName()))
	}
	tablePath := newLayout(x.root).GetIndexPath() + ".table"
	for _, path := range []string{tablePath, tablePath + "-wal"} {
		if info, err := x.fs.Stat(path); err != nil && path == tablePath {
			t.Fatal(err)
		} else if err == nil {
			for offset := int64(5000); offset < info.Size(); offset += 50_000 {
				x.flipBit(path, offset)
			}
		}
	}
	x.restartStore()
	copies := make([]*sourceFile, 100) // under new IDs, which only the table of paths can recognize
	for index := range copies {
		copies[index] = new(*members[index*80])
		copies[index].ID.Sequence = uint32(memberCount + index)
	}
	repeated, renamed := newBundle(1, members, useLongBlocks), newBundle(2, copies)
	requireSuccess(t, writePieces(x.store, repeated, 0, 1, 2), writePieces(x.store, renamed, 0, 1, 2))
	if err := commitAll(x.store); !errors.Is(err, recordlog.ErrDamaged) {
		t.Fatalf("the first delivery returned %v, expected it to find the damage", err)
	}
	for range 3 {
		_ = x.store.Maintain(t.Context(), false) // It reports the failed delivery until that succeeds.
		x.waitForDeliveries()
	}
	x.expectTree(nil)
	if count := x.store.deliveries.ListDelivered().Len(); count != int64(memberCount+len(copies)) {
		t.Errorf("%d files are delivered, expected %d", count, memberCount+len(copies))
	}
	x.expectEmptyStaging()
}

// fewInodes is a file system whose free inodes are those of maxStagedCount staged files.
type fewInodes struct {
	vfs.FS
	stagingDirectory string
	maxStagedCount   int
}

func (f fewInodes) GetSpace(path string) (vfs.Space, error) {
	space, err := f.FS.GetSpace(path)
	entries, _ := readTree(f.FS, f.stagingDirectory)
	space.TotalInodes, space.FreeInodes = 1, uint64(max(f.maxStagedCount-len(entries), 0))
	return space, err
}

func TestMembersLeaveInodesToTheirDirectories(t *testing.T) {
	const maxStagedCount = 12
	x, members := newMemoryFixture(t), make([]*sourceFile, 40)
	for index := range members {
		members[index] = newSource(uint32(index), fmt.Sprint("sensor-", index, "/reading"), 10)
	}
	var isExhausted atomic.Bool
	x.restartStore(func(options *Options) {
		disk := fewInodes{options.FS, options.Layout.GetStagingDirectory(), maxStagedCount}
		options.FS = vfs.Inject(disk, func(op vfs.Op, path string) error {
			if space, _ := disk.GetSpace("/"); op == vfs.OpMkdir && strings.Contains(path, "sensor") && space.FreeInodes == 0 {
				isExhausted.Store(true)
				return syscall.ENOSPC
			}
			return nil
		})
	})
	x.sendFiles(newBundle(0, members))
	if x.expectTree(mapByOutputName(members...)); isExhausted.Load() {
		t.Error("the staged members took every inode")
	}
}
