package store

import (
	"cmp"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestUploadCopyOfAFileThatBecameADirectoryIsNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, older := newMemoryFixture(t), newSource(1, "survey", 10)
		x.interruptHook(older, x.fs.Remove)
		x.restartStore()
		x.sendFiles(newSource(2, "survey/part", 10))
		x.restartStore(setHook(func(n upload.Notification) error {
			if n.IsCurrent == (n.ID == older.ID) || n.IsMissing {
				t.Errorf("%s has IsCurrent=%t and IsMissing=%t", n.Path, n.IsCurrent, n.IsMissing)
			}
			return nil
		}))
		if synctest.Wait(); !x.isDurablyArchived(older) {
			t.Error("the older file is not archived")
		}
	})
}

func TestRestoredBaseDoesNotReadAStubDuringItsRun(t *testing.T) {
	for _, path := range []string{"d/a", "d/a/b", "d"} {
		synctest.Test(t, func(t *testing.T) {
			older, newer := newSource(1, "d/a", 10), newSource(2, path, 20)
			var hasStub atomic.Bool
			x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, name string) error {
				if hasStub.Load() && op == vfs.OpOpen && name == "/"+older.outputName() {
					t.Errorf("the plan for %s has opened the stub", path)
				}
				return nil
			}), "/")
			release := make(chan struct{})
			x.restoreBase(newAnsweredState(1, custody.IDSet{}), testExport{}, setHook(func(n upload.Notification) error {
				if n.ID != older.ID {
					return nil
				}
				err := x.buildStubWriter("stub")(n.Destination)
				hasStub.Store(true)
				<-release
				hasStub.Store(false)
				return errors.Join(err, x.fs.Remove(n.Destination))
			}))
			x.sendFiles(older)
			synctest.Wait()
			x.sendFiles(newer)
			close(release)
			synctest.Wait()
			x.expectOutcome(newer, history.Delivered)
		})
	}
}

func setEpochOrder(options *Options) {
	options.CompareRuns = func(_ fleet.NodeID, a, b fleet.Epoch) int { return cmp.Compare(a, b) }
}

// sendUnorderedVersions leaves newer undecided until setEpochOrder.
func (x *fixture) sendUnorderedVersions() (older, newer *sourceFile) {
	older, newer = newSource(5, "a", 10), newSource(1, "a", 20, func(f *sourceFile) { f.ID.Epoch++ })
	x.restartStore(setAwaitedOrder)
	x.sendFiles(older)
	x.sendFiles(newer)
	x.expectUndecided(newer)
	return older, newer
}

func TestConfirmedVersionLeavesAnEditedFileAtItsPath(t *testing.T) {
	x := newMemoryFixture(t)
	older, newer := x.sendUnorderedVersions()
	x.writeFile(older.outputName(), []byte("a file of a user"))
	x.restartStore(setEpochOrder)
	x.runMaintenance()
	x.expectOutcome(newer, history.Conflict)
	if x.store.GetSummary().ConflictFiles != 1 {
		t.Errorf("conflictCount = %d, expected 1", x.store.GetSummary().ConflictFiles)
	}
}

func TestConfirmationWaitsForTheHookThatOccupiesItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, release := newMemoryFixture(t), make(chan struct{})
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		older, newer := x.sendUnorderedVersions()
		x.restartStore(setEpochOrder, setHook(func(n upload.Notification) error {
			if n.ID != older.ID {
				return nil
			}
			err := x.buildStubWriter("stub")(n.Destination)
			<-release
			return errors.Join(err, x.fs.Remove(n.Destination))
		}))
		synctest.Wait()
		x.runMaintenance()
		close(release)
		synctest.Wait()
		x.runMaintenance()
		x.expectOutcome(newer, history.Delivered)
	})
}
