package store

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"

	"courier/internal/storage/vfs"
)

func TestInterruptedHookThatHasDeletedItsFileRunsAgainForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "d/trace", 3000)
		runCount := 0
		installHook := func(options *Options) {
			options.Notify = func(ctx context.Context, n Notification) error {
				content, err := vfs.ReadFile(x.fs, n.Destination)
				if !bytes.Equal(content, f.content) || !n.IsCurrent || n.IsMissing || filepath.Base(n.Destination) != "trace" {
					t.Errorf("run %d got %+v with %d bytes, expected the current file", runCount, n, len(content))
				}
				err = errors.Join(err, x.fs.Remove(n.Destination))
				if runCount++; runCount < 3 {
					<-ctx.Done()
				}
				return errors.Join(err, ctx.Err())
			}
		}
		for range 3 {
			x.restartStore(installHook)
			x.sendFiles(f)
			synctest.Wait()
		}
		if !x.store.uploaded.Contains(f.ID) {
			t.Error("the file is not archived")
		}
		if children, _ := x.fs.ReadDir("/uploading"); len(children) > 0 {
			t.Errorf("%d copies remain, expected none", len(children))
		}
		x.expectTree(nil)
	})
}

func TestFileThatVanishesDuringAFailedRunIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.restartStore(setHook(func(n Notification) error {
			return errors.Join(x.fs.Remove(n.Destination), errors.New("exit status 1"))
		}))
		x.sendFiles(f)
		synctest.Wait()
		if lost := requireValue(x.store.SelectLost(t.Context(), collectIDs(f))); lost.IsEmpty() {
			t.Error("no file is lost, expected the same result as for a file that vanishes between two runs")
		}
	})
}
