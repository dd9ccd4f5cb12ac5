package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/upload"
	"courier/internal/knownbug"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestConfirmedVersionLeavesAnEditedFileAtARestoredBase(t *testing.T) {
	x := newMemoryFixture(t)
	older, newer := x.sendUnorderedVersions()
	x.writeFile(older.outputName(), []byte("a file of a user"))
	known := collectIDs(older)
	x.restoreBase(newAnsweredState(6, known), testExport{}, setEpochOrder)
	x.expectOutcome(newer, history.Conflict)
	x.runMaintenance()
	if content, err := vfs.ReadFile(x.fs, "/"+older.outputName()); string(content) != "a file of a user" {
		t.Errorf("the edited file has left its path, although the restore lost no delivery (error %v)", err)
	}
}

func TestResendTakesItsPathAfterARestoreOfBothEnds(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	resend := newOldResend(3, original)
	acked := collectIDs(original, newSource(2, "forgotten by both", 20))
	x.restoreBase(newAnsweredState(3, acked), testExport{[]*sourceFile{original}, true})
	requireSuccess(t, x.store.deliveries.RecordResendRequest(collectIDs(original)))
	x.sendFiles(resend)
	x.runMaintenance()
	x.acceptVersions()
	x.expectTree(map[string]*sourceFile{resend.outputName(): resend})
}

func TestNonEmptyStubOfAKilledRunBlocksNoVersion(t *testing.T) {
	knownbug.Expect(t, "stub-blocks-later-versions", "expected the outcome")
	synctest.Test(t, func(t *testing.T) {
		x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
		x.interruptHook(older, x.buildStubWriter("uploaded"))
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(newer)
		x.expectOutcome(newer, history.Delivered)
	})
}

func TestStubThatIsNewerThanTheBackupBlocksNoVersion(t *testing.T) {
	knownbug.Expect(t, "restored-base-forgets-stubs", "expected the outcome")
	synctest.Test(t, func(t *testing.T) {
		x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
		x.interruptHook(older, x.buildStubWriter(""))
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		synctest.Wait()
		x.closeStore()
		requireSuccess(t, x.fs.Remove("/delivery-log/stubs.log"), x.fs.Remove("/store/stubs.log"))
		known := collectIDs(older)
		x.restoreBase(newAnsweredState(2, known), testExport{})
		x.sendFiles(newer)
		x.expectOutcome(newer, history.Delivered)
	})
}

func TestRunThatACrashInterruptsAfterALongOutageIsRepeated(t *testing.T) {
	knownbug.Expect(t, "shutdown-after-failed-hook-run", "the file is not archived")
	synctest.Test(t, func(t *testing.T) {
		x, f, runCount := newMemoryFixture(t), newSource(1, "a", 10), 0
		images := make(chan *vfs.Memory, 1)
		x.restartStore(setHook(func(n upload.Notification) error {
			if runCount++; runCount <= 100 {
				return errors.New("exit status 1")
			}
			err := errors.Join(x.fs.Remove(n.Destination), x.fs.(*vfs.Memory).SyncFileSystem("/"))
			images <- x.fs.(*vfs.Memory).Crash(nil)
			return err
		}))
		x.sendFiles(f)
		image := <-images
		x.closeStore()
		x.fs = image
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); !x.isDurablyArchived(f) {
			t.Error("the file is not archived")
		}
	})
}

func TestFileThatWasPendingAtARestoreIsArchivedOnANearlyFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 100_000)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(f)
		x.closeStore()
		space := requireValue(x.fs.GetSpace("/"))
		x.fs.(*vfs.Memory).SetCapacity(space.TotalBytes - space.FreeBytes + 300_000)
		for _, isAnswerAwaited := range []bool{true, false} {
			x.restartStore(setHook(func(n upload.Notification) error { return x.fs.Remove(n.Destination) }), setTakeover(isAnswerAwaited))
			synctest.Wait()
		}
		if !x.isDurablyArchived(f) {
			t.Error("the file is not archived")
		}
	})
}

func TestUploadThatDeletesItsFileSurvivesAKillOnADiskThatRefusesWrites(t *testing.T) {
	knownbug.Expect(t, "base-kill-on-full-disk-forgets-uploads", "the file is not archived")
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		disk := x.fs.(*vfs.Memory)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(f)
		x.closeStore()
		disk.SetCapacity(1)
		x.restartStore(setHook(func(n upload.Notification) error {
			return errors.Join(disk.Remove(n.Destination), disk.SyncFileSystem("/"))
		}))
		synctest.Wait()
		image := disk.Crash(nil)
		disk.SetCapacity(1 << 30)
		image.SetCapacity(1 << 30)
		x.closeStore()
		x.fs = image
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); !x.isDurablyArchived(f) {
			t.Error("the file is not archived")
		}
	})
}
