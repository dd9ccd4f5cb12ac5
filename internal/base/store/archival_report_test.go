package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/idfile"
	"courier/internal/base/store/upload"
	"courier/internal/custody"
)

// A crash would otherwise repeat the hook for a file that the base has listed as archived.
func TestArchivalIsSavedBeforeItIsReported(t *testing.T) {
	x, f, savedSets := newMemoryFixture(t), newSource(1, "a", 10), make(chan custody.IDSet, 100)
	x.restartStore(setHook(func(upload.Notification) error { return nil }), func(options *Options) {
		options.ReportArchival = func(statement custody.Archival) {
			if statement.Archived.Contains(f.ID) {
				saved, _, _ := idfile.Locate(x.fs, upload.ArchivedFileName, "/delivery-log").LoadIDs()
				savedSets <- saved
			}
		}
	})
	x.sendFiles(f)
	if saved := <-savedSets; !saved.Contains(f.ID) {
		t.Errorf("the saved set is %v at the first report, expected %s in it", saved, f.ID)
	}
}

func TestArchivedFileIsNotUploadedAgainAfterACrashBetweenTheTwoSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f, runCount := newMemoryFixture(t), newSource(1, "a", 10), 0
		x.interruptHook(f, x.fs.Remove)
		x.closeStore()
		requireSuccess(t, idfile.Locate(x.fs, upload.ArchivedFileName, "/delivery-log").SaveIDs(collectIDs(f)))
		x.restartStore(setHook(func(upload.Notification) error { runCount++; return nil }))
		synctest.Wait()
		if copies, _ := x.fs.ReadDir("/uploading"); runCount > 0 || len(copies) > 0 {
			t.Errorf("the hook ran %d times and left %d upload copies, expected neither", runCount, len(copies))
		}
	})
}

// A restored base would otherwise take the duplicate for the archived delivery of the revert.
func TestDuplicateOfARevertIsArchivedOnlyWithTheRevert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, original := newMemoryFixture(t), newSource(1, "a", 10)
		revert, duplicate := newSource(3, "a", 0, copyContentOf(original)), newSource(4, "a", 0, copyContentOf(original))
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		for _, f := range []*sourceFile{original, newSource(2, "a", 20)} {
			x.sendFiles(f)
			synctest.Wait()
		}
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(revert)
		x.sendFiles(duplicate)
		time.Sleep(2 * upload.MaxNotificationRetry)
		if x.isDurablyArchived(duplicate) {
			t.Error("the duplicate is archived, expected it to await the upload of the revert")
		}
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); !x.isDurablyArchived(duplicate) {
			t.Error("the duplicate is not archived after the upload of the revert")
		}
	})
}
