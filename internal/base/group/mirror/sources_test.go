package mirror_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"courier/internal/storage/vfs"
)

// TestLeaderGetsItsOwnFileAfterAPowerLoss cuts its power at each mutation of a delivery, whose source is in an unsynced directory.
func TestLeaderGetsItsOwnFileAfterAPowerLoss(t *testing.T) {
	const source, path = "/work/staging/shard/1", "/work/output/file"
	for count := range int64(16) {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			w, expected := newWorld(t), newDisk(t)
			requireSuccess(t, w.fs.Mkdir("/work/staging/shard", 0o700), stageFile(w.fs, source, []byte("samples")))
			w.fs.DescribeRename(source, vfs.RenameDescription{})
			lastIndex := w.getLastIndex()
			w.leader.operationsUntilPowerLoss.Store(1 + count)
			_ = w.fs.RenameNoReplace(source, path) // The log says whether it is committed.
			w.leader.cutPower(rand.New(rand.NewPCG(uint64(count), 0)))
			w.leader.operationsUntilPowerLoss.Store(0)
			w.leader.start()
			if !w.leader.run.Load().ListSources()[source] { // as a follower does
				requireSuccess(t, vfs.RemoveIfExists(w.leader.disk, source))
			}
			if w.getLastIndex() > lastIndex {
				requireSuccess(t, stageFile(expected, path, []byte("samples")))
			}
			w.compareFiles(expected)
		})
	}
}
