package store

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/upload"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func (x *fixture) pruneVersions(isDryRun bool, expectedCount int) {
	x.t.Helper()
	count := 0
	requireSuccess(x.t, x.store.deliveries.PruneVersions(x.t.Context(), history.Filter{}, delivery.PruneOptions{IsDryRun: isDryRun}, func(*history.Entry) error { count++; return nil }))
	if count != expectedCount {
		x.t.Errorf("PruneVersions(isDryRun=%t) reported %d files, expected %d", isDryRun, count, expectedCount)
	}
}

func TestPruningRemovesOnlySupersededVersions(t *testing.T) {
	memory := vfs.NewMemory()
	x := newFixture(t, memory, "/")
	replaced, edited, late, newest := newSource(1, "a", 1000), newSource(2, "a", 20), newSource(3, "a", 30), newSource(4, "a", 40)
	unordered := newSource(5, "a", 50, func(f *sourceFile) { f.ID.Epoch, f.Version = newest.ID.Epoch+1, newest.Version })
	conflict, displaced, child := newSource(6, "../b", 10), newSource(7, "c", 10), newSource(8, "c/x", 10)
	lateParent, earlyChild := newSource(9, "d", 10), newSource(10, "d/x", 10)
	for _, f := range []*sourceFile{replaced, edited, newest, late, unordered, conflict, displaced, child, earlyChild, lateParent} {
		x.sendFiles(f)
	}
	x.writeFile(edited.versionName("a"), child.content)
	x.pruneVersions(true, 2)
	space := requireValue(memory.GetSpace("/"))
	memory.SetCapacity(space.TotalBytes - space.FreeBytes)
	x.pruneVersions(false, 2)
	x.expectTree(map[string]*sourceFile{
		edited.versionName("a"): child, newest.outputName(): newest, unordered.versionName("a"): unordered,
		conflict.versionName("b"): conflict, displaced.versionName("c"): displaced, child.outputName(): child,
		lateParent.versionName("d"): lateParent, earlyChild.outputName(): earlyChild,
	})
	x.writeFile(edited.versionName("a"), edited.content)
	x.restartStore()
	requireSuccess(t, verifyDeliveries(t, x.store))
}

func TestPruningKeepsAVersionWhoseHookIsPending(t *testing.T) {
	x := newMemoryFixture(t)
	x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
	x.sendFiles(newSource(1, "a", 10), newSource(2, "a", 20))
	x.pruneVersions(false, 0)
}

func TestVersionThatWasAbsentDuringPruningIsLocatedAfterItsReturn(t *testing.T) {
	x, older := newMemoryFixture(t), newSource(1, "a", 10)
	x.sendFiles(older)
	x.sendFiles(newSource(2, "a", 20))
	entry := requireValue(x.store.history.GetEntry(older.ID))
	requireSuccess(t, x.fs.Rename("/versions/north", "/moved"))
	x.pruneVersions(false, 0)
	x.restartStore()
	requireSuccess(t, verifyDeliveries(t, x.store), x.fs.Rename("/moved", "/versions/north"))
	if location, expected := x.store.deliveries.LocateFile(entry), "/"+older.versionName("a"); location != expected {
		t.Errorf("LocateFile = %q, expected %q", location, expected)
	}
}

func TestVersionPrunedOnADiskThatStaysFullIsNotMissing(t *testing.T) {
	var isFull atomic.Bool
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
		if isFull.Load() && op.NeedsSpace() {
			return syscall.ENOSPC
		}
		return nil
	}), "/")
	x.sendFiles(newSource(1, "a", 10), newSource(2, "a", 20))
	isFull.Store(true)
	if err := x.store.deliveries.PruneVersions(t.Context(), history.Filter{}, delivery.PruneOptions{}, func(*history.Entry) error { return nil }); !vfs.IsNoSpace(err) {
		t.Errorf("PruneVersions = %v, expected ENOSPC", err)
	}
	isFull.Store(false)
	requireSuccess(t, verifyDeliveries(t, x.store))
	x.runMaintenance()
	x.restartStore()
	requireSuccess(t, verifyDeliveries(t, x.store))
}
