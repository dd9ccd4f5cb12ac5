package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/upload"
	"courier/internal/custody"
)

func TestFileIsArchivedOnceItIsIntactAgain(t *testing.T) {
	for name, toggleFault := range map[string]func(x *fixture, f *sourceFile){
		"moved away": func(x *fixture, f *sourceFile) {
			if x.fs.Rename("/"+f.outputName(), "/elsewhere") != nil {
				requireSuccess(x.t, x.fs.Rename("/elsewhere", "/"+f.outputName()))
			}
		},
		"damaged": func(x *fixture, f *sourceFile) { x.editInPlace(f.outputName(), f) },
	} {
		synctest.Test(t, func(t *testing.T) {
			x, f := newMemoryFixture(t), newSource(1, "a", 100)
			x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
			x.sendFiles(f)
			x.closeStore()
			toggleFault(x, f)
			x.restartStore(setHook(func(upload.Notification) error { return nil }))
			for _, isExpected := range []bool{false, true} {
				time.Sleep(time.Minute)
				if isArchived := x.isDurablyArchived(f); isArchived != isExpected {
					t.Errorf("%s: isArchived = %t, expected %t", name, isArchived, isExpected)
				}
				toggleFault(x, f)
			}
		})
	}
}

func TestFileThatAnOlderReleaseAnnouncedIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 100)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(f)
		notified := x.store.deliveries.LocateIDFile(delivery.NotifiedFileName)
		x.closeStore()
		requireSuccess(t, notified.SaveIDs(custody.NewIDSet(f.ID)))
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		synctest.Wait()
		if !x.isDurablyArchived(f) {
			t.Error("the file is not archived after the start")
		}
	})
}

func TestResultIsSavedDuringTheNextLongRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, first, resume := newMemoryFixture(t), newSource(1, "a", 100), make(chan struct{})
		defer close(resume)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(first, newSource(2, "b", 100))
		x.restartStore(setHook(func(n upload.Notification) error {
			if n.ID != first.ID {
				<-resume
			}
			return nil
		}))
		time.Sleep(2 * upload.SaveInterval)
		if !x.isDurablyArchived(first) {
			t.Error("the result of the first run is not durable during the second")
		}
	})
}
