package store

import (
	"bytes"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs"
)

func TestDamageAfterTheReadBackIsNotDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, resume := newMemoryFixture(t), make(chan struct{})
		x.restartStore(setHook(func(upload.Notification) error {
			<-resume
			return nil
		}))
		older, newer := newSource(1, "a", 10), newSource(2, "a", 20)
		x.sendFiles(older)
		synctest.Wait()
		x.sendFiles(newer) // It is verified, and waits for the hook of older.
		x.flipBit(getStagedPath(newer.ID, staging.DataSuffix), 0)
		close(resume)
		synctest.Wait()
		if content := requireValue(vfs.ReadFile(x.fs, "/"+newer.outputName())); !bytes.Equal(content, older.content) && !bytes.Equal(content, newer.content) {
			t.Error("the path has damaged content")
		}
	})
}
