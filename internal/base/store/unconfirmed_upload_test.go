package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs"
)

func TestFileThatWasPendingAtARestoreIsUploadedAsCurrentAfterItsRemoval(t *testing.T) {
	for _, leavesStub := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			x, f := newMemoryFixture(t), newSource(1, "a", 10)
			x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
			x.sendFiles(f)
			var wasCurrent []bool
			hook := setHook(func(n upload.Notification) error {
				if content, _ := vfs.ReadFile(x.fs, n.Destination); !bytes.Equal(content, f.content) {
					return nil
				}
				wasCurrent = append(wasCurrent, n.IsCurrent)
				return x.fs.Remove(n.Destination)
			})
			for _, isAnswerAwaited := range []bool{true, true, false} {
				x.restartStore(hook, setTakeover(isAnswerAwaited))
				synctest.Wait()
				copies := requireValue(readTree(x.fs, "/uploading"))
				if expected := map[bool]int{true: 1}[isAnswerAwaited]; len(copies) != expected {
					t.Errorf("uploading/ has %d files, expected %d", len(copies), expected)
				}
				if leavesStub {
					x.writeFile(f.outputName(), []byte("stub"))
				}
			}
			if !slices.Equal(wasCurrent, []bool{false, true}) || !x.isDurablyArchived(f) {
				t.Errorf("leavesStub=%t: the uploads had IsCurrent=%v, expected false, true and an archived file", leavesStub, wasCurrent)
			}
		})
	}
}

func TestUnconfirmedVersionSurvivesAHookThatTruncatesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		var wasCurrent []bool
		hook := setHook(func(n upload.Notification) error {
			wasCurrent = append(wasCurrent, n.IsCurrent)
			return errors.Join(requireValue(x.fs.OpenFile(n.Destination, os.O_WRONLY|os.O_TRUNC, 0)).Close(), x.fs.Remove(n.Destination))
		})
		x.restartStore(hook, setTakeover(true))
		x.sendFiles(f)
		synctest.Wait()
		x.restartStore(hook, setTakeover(false))
		x.runMaintenance()
		if synctest.Wait(); !slices.Equal(wasCurrent, []bool{false, true}) || !x.isDurablyArchived(f) {
			t.Errorf("the uploads had IsCurrent=%v, expected false, true and an archived file", wasCurrent)
		}
	})
}

func TestStubWithoutAnUploadAsCurrentIsNotArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f, hook := newMemoryFixture(t), newSource(1, "a", 10), setHook(func(upload.Notification) error { return nil })
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(f)
		x.restartStore(hook, setTakeover(true))
		synctest.Wait()
		x.writeFile(f.outputName(), nil) // as after a run that had no room for a copy
		x.store.deliveries.RecordStub(requireValue(x.store.history.GetEntry(f.ID)), "/"+f.outputName())
		x.restartStore(hook, setTakeover(false))
		if synctest.Wait(); x.isDurablyArchived(f) {
			t.Error("the file is archived, expected its station to keep it")
		}
	})
}
