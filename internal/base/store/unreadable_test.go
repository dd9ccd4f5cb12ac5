package store

import (
	"testing"
	"testing/synctest"

	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs/vfstest"
)

func TestUnreadableLogDoesNotStopTheBase(t *testing.T) {
	for _, path := range append(memoryLayout.ListHistoryPaths(), memoryLayout.GetJournalPath(), "/delivery-log/notified") {
		synctest.Test(t, func(t *testing.T) {
			x, first, second := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
			addHook := setHook(func(upload.Notification) error { return nil })
			x.restartStore(addHook)
			x.sendFiles(first)
			x.fs = vfstest.AddUnreadableByte(x.fs, path, 1)
			x.restartStore(addHook)
			x.sendFiles(first, second)
			x.expectAcks(first, second)
			x.expectTree(map[string]*sourceFile{first.versionName("a"): first, second.outputName(): second})
		})
	}
}
