package store

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"courier/internal/fleet"
	"courier/internal/storage/vfs/vfstest"
)

func TestUnreadableLogDoesNotStopTheStation(t *testing.T) {
	for _, name := range []string{historyFileName, indexFileName} {
		synctest.Test(t, func(t *testing.T) {
			f, content := newFixture(t), generateContent("pending", 1000)
			f.acknowledgeFiles(f.acceptContent("delivered", content[1:]))
			pending := f.acceptContent("pending", content)
			options := f.options
			options.FS = vfstest.AddUnreadableByte(options.FS, filepath.Join(options.Directory, name), 40)
			requireNoError(t, f.Close())
			restarted, err := Open(options)
			requireNoError(t, err)
			f.Station = restarted
			requireNoError(t, checkRebuild(restarted, pending.ID, 0, content))
			f.acknowledgeFiles(pending)
			f.requireState(pending.ID, fleet.FileDelivered)
		})
	}
}
