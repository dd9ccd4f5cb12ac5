package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func (x *fixture) buildStubWriter(content string) func(path string) error {
	return func(path string) error { return vfs.WriteFileAtomic(x.fs, path, []byte(content), 0o644) }
}

func TestStubSurvivesTheLossOfEitherReplicaAndOfItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
		x.interruptHook(older, x.buildStubWriter(""))
		for _, path := range []string{"/delivery-log/stubs.log", "/store/stubs.log"} {
			x.restartStore()
			requireSuccess(t, x.fs.Remove(path))
		}
		requireSuccess(t, x.fs.Chtimes("/"+older.outputName(), time.Now().Add(time.Hour)))
		x.restartStore()
		x.sendFiles(newer)
		x.expectOutcome(newer, history.Delivered)
	})
}

func TestFileThatChangedDuringACrashIsUploadedFromItsCopy(t *testing.T) {
	for occupant, expected := range map[string]history.Outcome{"": history.Delivered, "notes of a user": history.Conflict} {
		synctest.Test(t, func(t *testing.T) {
			x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
			x.restartStore(setHook(func(upload.Notification) error { return nil }))
			x.restartStore()
			x.sendFiles(older)
			requireSuccess(t, x.store.notifier.SaveUploadCopy(requireValue(x.store.history.GetEntry(older.ID)), x.openFile(older)))
			x.writeFile(older.outputName(), []byte(occupant))
			x.restartStore(setHook(func(upload.Notification) error { return nil }))
			if synctest.Wait(); !x.isDurablyArchived(older) {
				t.Errorf("occupant %q: the file is not archived", occupant)
			}
			x.sendFiles(newer)
			x.expectOutcome(newer, expected)
		})
	}
}

func (x *fixture) openFile(f *sourceFile) vfs.File {
	file := requireValue(x.fs.OpenFile(x.root+"/"+f.outputName(), 0, 0))
	x.t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestRunThatIsInterruptedAfterAnOutageIsRepeated(t *testing.T) {
	for _, failureCount := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			x, f, runCount := newMemoryFixture(t), newSource(1, "a", 10), 0
			x.restartStore(func(options *Options) {
				options.Notify = func(ctx context.Context, n upload.Notification) error {
					if runCount++; runCount <= failureCount {
						return errors.New("exit status 1")
					}
					if _, err := x.fs.Stat(memoryLayout.JoinUploadingPath(n.ID, "copy")); (err == nil) != (failureCount == 1) {
						t.Errorf("after %d failures, Stat of the copy returned %v", failureCount, err)
					}
					err := x.fs.Remove(n.Destination)
					<-ctx.Done()
					return errors.Join(err, ctx.Err())
				}
			})
			x.sendFiles(f)
			time.Sleep(3 * time.Hour)
			x.restartStore(setHook(func(upload.Notification) error { return nil }))
			if synctest.Wait(); !x.isDurablyArchived(f) {
				t.Errorf("after %d failures, the file is not archived", failureCount)
			}
		})
	}
}

func TestRestoredBaseReplacesAnOlderDeliveryThatHasLostItsTime(t *testing.T) {
	for _, path := range []string{"d/[a", "d"} {
		x, older, latest, candidate := newMemoryFixture(t), newSource(1, "d/[a", 10), newSource(2, "d/[a", 20), newSource(3, path, 30)
		x.sendFiles(older)
		x.sendFiles(latest)
		x.writeFile(older.outputName(), older.content)
		known := collectIDs(older, latest)
		x.restoreBase(newAnsweredState(3, known), testExport{})
		x.sendFiles(candidate)
		x.expectOutcome(candidate, history.Delivered)
	}
}

func TestEqualStubOfAForgottenVersionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, recorded, forgotten, newest := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20), newSource(3, "a", 30)
		x.interruptHook(recorded, x.buildStubWriter(""))
		x.closeStore()
		x.writeFile(recorded.versionName("a"), nil) // The forgotten version has displaced the first stub, and left its own.
		known := collectIDs(recorded, forgotten)
		x.restoreBase(newAnsweredState(3, known), testExport{rows: []*sourceFile{forgotten}})
		x.sendFiles(newest)
		x.expectOutcome(newest, history.Delivered)
	})
}
