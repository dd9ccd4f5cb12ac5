package store

import (
	"strings"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/upload"
	"courier/internal/knownbug"
	"courier/internal/storage/vfs"
)

func TestOnlyAFileThatLeftUnderAnEarlierReleasesHookMayBeUploaded(t *testing.T) {
	for _, hadHook := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			x, moved, deleted := newMemoryFixture(t), newSource(1, "moved", 10), newSource(2, "deleted", 10)
			x.sendFiles(moved, deleted)
			requireSuccess(t, x.fs.Remove("/"+moved.outputName()))
			if hadHook {
				requireSuccess(t, x.store.deliveries.LocateIDFile(delivery.NotifiedFileName).SaveIDs(collectIDs(moved, deleted)))
			}
			hook := setHook(func(upload.Notification) error { return nil })
			x.restartStore(hook)
			synctest.Wait()
			requireSuccess(t, x.fs.Remove("/"+deleted.outputName()))
			x.restartStore(hook)
			synctest.Wait()
			for f, expected := range map[*sourceFile]bool{moved: hadHook, deleted: false} {
				if actual := x.store.deliveries.MayBeUploadedByEarlierRelease(f.ID); actual != expected {
					t.Errorf("hadHook=%t: the result for %q is %t, expected %t", hadHook, f.Path, actual, expected)
				}
			}
			if x.restartStore(hook, setTakeover(false)); x.store.deliveries.MayBeUploadedByEarlierRelease(moved.ID) {
				t.Error("a restored base presumes an upload")
			}
		})
	}
}

func TestFileThatLeftBeforeTwoUpgradesMayBeUploaded(t *testing.T) {
	knownbug.Expect(t, "I6", "counts as lost")
	synctest.Test(t, func(t *testing.T) {
		x, moved := newMemoryFixture(t), newSource(1, "moved", 10)
		x.sendFiles(moved)
		for _, name := range []string{delivery.NotifiedFileName, upload.ExemptFileName} { // as release 0.3.0 converts a store of 0.2.0
			requireSuccess(t, x.store.deliveries.LocateIDFile(name).SaveIDs(collectIDs(moved)))
		}
		requireSuccess(t, x.fs.Remove("/"+moved.outputName()))
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); !x.store.deliveries.MayBeUploadedByEarlierRelease(moved.ID) {
			t.Error("the file counts as lost")
		}
	})
}

func TestFileOfADiskThatIsLostAtTheUpgradeIsNotUploaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, lost := newMemoryFixture(t), newSource(1, "lost", 10)
		x.sendFiles(lost)
		requireSuccess(t, x.store.deliveries.LocateIDFile(delivery.NotifiedFileName).SaveIDs(collectIDs(lost)))
		x.closeStore()
		requireSuccess(t, x.fs.Remove("/"+lost.outputName()), x.fs.Rename("/delivery-log", "/lost-log"))
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); x.store.deliveries.MayBeUploadedByEarlierRelease(lost.ID) {
			t.Error("the file counts as uploaded")
		}
	})
}

func TestMovedFilesAreSavedBeforeTheUpgradeIsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, moved := newMemoryFixture(t), newSource(1, "moved", 10)
		x.sendFiles(moved)
		requireSuccess(t, x.fs.Remove("/"+moved.outputName()), x.store.deliveries.LocateIDFile(delivery.NotifiedFileName).SaveIDs(collectIDs(moved)))
		disk := x.fs
		x.fs = vfs.Inject(disk, func(op vfs.Op, path string) error {
			if op == vfs.OpSync && strings.Contains(path, upload.ExemptFileName) {
				if _, err := disk.Stat("/delivery-log/moved-before-upgrade"); err != nil {
					t.Errorf("%s is saved before the moved files: %v", path, err)
				}
			}
			return nil
		})
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
	})
}
