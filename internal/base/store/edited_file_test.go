package store

import (
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/upload"
	"courier/internal/storage/history"
)

// editInPlace keeps the size and the modification time of the file at path.
func (x *fixture) editInPlace(path string, f *sourceFile) {
	x.flipBit("/"+path, 0)
	requireSuccess(x.t, x.fs.Chtimes("/"+path, f.ModTime))
}

func (x *fixture) isDurablyArchived(f *sourceFile) bool {
	ids, _, err := x.store.deliveries.LocateIDFile(upload.ArchivedFileName).LoadIDs()
	requireSuccess(x.t, err)
	return ids.Contains(f.ID)
}

func TestEditedFileIsNotArchived(t *testing.T) {
	for _, isDuringHook := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			x, f := newMemoryFixture(t), newSource(1, "a", 100)
			x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
			x.sendFiles(f)
			x.closeStore()
			if !isDuringHook {
				x.editInPlace(f.outputName(), f)
			}
			x.restartStore(setHook(func(upload.Notification) error {
				if isDuringHook {
					x.writeFile(f.outputName(), []byte("thumbnail"))
				}
				return nil
			}))
			synctest.Wait()
			if x.isDurablyArchived(f) {
				t.Errorf("isDuringHook=%t: the edited file is archived", isDuringHook)
			}
		})
	}
}

func TestMovedFileIsDurablyArchivedBeforeTheNextHook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, first, resume := newMemoryFixture(t), newSource(1, "a", 100), make(chan struct{})
		defer close(resume)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(first, newSource(2, "b", 100))
		x.restartStore(setHook(func(n upload.Notification) error {
			if n.ID != first.ID {
				<-resume
			}
			return x.fs.Remove(n.Destination)
		}))
		synctest.Wait()
		if !x.isDurablyArchived(first) {
			t.Error("the result of the first run is not durable during the second")
		}
	})
}

func TestEditedVersionWithItsOriginalTimeIsNotPruned(t *testing.T) {
	x, older := newMemoryFixture(t), newSource(1, "a", 100)
	x.sendFiles(older)
	x.sendFiles(newSource(2, "a", 100))
	x.editInPlace(older.versionName("a"), older)
	requireSuccess(t, x.store.deliveries.PruneVersions(t.Context(), history.Filter{}, delivery.PruneOptions{}, func(*history.Entry) error {
		return errors.New("the edited version was pruned")
	}))
}

func TestEditedOccupantDoesNotDiscardARevert(t *testing.T) {
	x, first, second, edit := newMemoryFixture(t), newSource(1, "a", 100), newSource(2, "a", 100), newSource(9, "a", 7)
	revert := newSource(3, "a", 0, copyContentOf(first))
	x.sendFiles(first)
	x.sendFiles(second)
	x.writeFile(second.outputName(), edit.content)
	x.sendFiles(revert)
	x.expectTree(map[string]*sourceFile{edit.outputName(): edit, first.versionName("a"): first, revert.versionName("a"): revert})
}

func TestMovedFileIsMissingAfterItsPathChangesType(t *testing.T) {
	for oldPath, newPath := range map[string]string{"a": "a/b", "a/b": "a"} {
		x, moved := newMemoryFixture(t), newSource(1, oldPath, 100)
		x.sendFiles(moved)
		requireSuccess(t, x.fs.Rename("/delivered/north/a", "/uploaded"))
		x.sendFiles(newSource(2, newPath, 100))
		requireSuccess(t, x.store.deliveries.VerifyDelivered(t.Context(), history.Filter{}, func(entry *history.Entry, err error) error {
			if errors.Is(err, fs.ErrNotExist) != (entry.ID == moved.ID) {
				t.Errorf("%s has the result %v, expected only %s to be missing", entry.Path, err, oldPath)
			}
			return nil
		}))
	}
}

func TestEditedRedundantVersionIsKept(t *testing.T) {
	x, older := newMemoryFixture(t), newSource(1, "a", 100)
	x.sendFiles(older)
	x.sendFiles(newSource(2, "a", 100))
	x.editInPlace(older.versionName("a"), older)
	x.store.deliveries.RemoveRedundantVersions(requireValue(x.store.history.GetEntry(older.ID)))
	_, err := x.fs.Lstat("/" + older.versionName("a"))
	requireSuccess(t, err)
}
