package mirror_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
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

// The power fails between the commit and the rename. The flipped byte changes neither the size nor the time.
func TestMemberDeliversNoFileThatWasDamagedWhileItWasOff(t *testing.T) {
	const source, path = "/work/staging/1", "/work/output/file"
	for _, sizeBytes := range []int{7, blobBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			t.Parallel()
			content := make([]byte, sizeBytes)
			for count := range int64(32) {
				w, expected := newWorld(t), newDisk(t)
				requireSuccess(t, stageFile(w.fs, source, content), stageFile(expected, path, content))
				w.fs.DescribeRename(source, vfs.RenameDescription{SHA256: sha256.Sum256(content)})
				lastIndex := w.getLastIndex()
				w.leader.operationsUntilPowerLoss.Store(1 + count)
				_ = w.fs.RenameNoReplace(source, path) // The log says whether it is committed.
				w.leader.cutPower(nil)
				w.leader.operationsUntilPowerLoss.Store(0)
				if _, err := w.leader.disk.Stat(source); err != nil || w.getLastIndex() == lastIndex {
					continue
				}
				requireSuccess(t, changeFile(w.leader.disk, source, func(file vfs.File, _ int64) error {
					_, err := file.WriteAt([]byte{1}, 0)
					return errors.Join(err, w.leader.disk.Chtimes(source, modTime))
				}))
				w.leader.start()
				w.compareFiles(expected)
				return
			}
			t.Fatal("no power loss came between the commit and the rename")
		})
	}
}

// A segment and its blob share one sync of their directory, so the first power loss can keep the segment alone. The second
// interrupts the repeated fetch of the blob, and keeps its name.
func TestMemberDeliversNoBlobWhoseFetchWasInterrupted(t *testing.T) {
	const source, path, contentDirectory = "/work/staging/1", "/work/output/file", "/work/group/content"
	w, expected, content := newWorld(t), newDisk(t), make([]byte, blobBytes)
	follower := w.machines[2]
	follower.cutPower(nil)
	requireSuccess(t, stageFile(w.fs, source, content), stageFile(expected, path, content))
	w.fs.DescribeRename(source, vfs.RenameDescription{SHA256: sha256.Sum256(content)})
	requireSuccess(t, w.fs.RenameNoReplace(source, path))
	cutPowerBefore := func(lastOp vfs.Op, suffix string) {
		follower.beforeMutation = func(r *run, op vfs.Op, path string) {
			if op == lastOp && strings.HasSuffix(path, suffix) {
				r.isKilled.Store(true)
			}
		}
		follower.start()
		waitUntil(t, "the follower changes a file with the suffix "+suffix, follower.run.Load().isKilled.Load)
		requireSuccess(t, follower.disk.SyncDirectory(contentDirectory))
		follower.cutPower(nil)
		follower.beforeMutation = nil
	}
	cutPowerBefore(vfs.OpLink, ".staged")
	walkFiles(follower.disk, contentDirectory, func(path string, _ fs.FileInfo) {
		if strings.HasSuffix(path, ".blob") {
			requireSuccess(t, follower.disk.Remove(path))
		}
	})
	cutPowerBefore(vfs.OpWrite, ".blob")
	follower.start()
	w.compareFiles(expected)
}
