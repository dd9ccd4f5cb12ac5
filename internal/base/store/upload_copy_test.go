package store

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs"
)

func TestInterruptedHookThatHasDeletedItsFileRunsAgainForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "d/trace", 3000)
		runCount := 0
		installHook := func(options *Options) {
			options.Notify = func(ctx context.Context, n upload.Notification) error {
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
		if !x.store.deliveries.ListUploaded().Contains(f.ID) {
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
		x.restartStore(setHook(func(n upload.Notification) error {
			return errors.Join(x.fs.Remove(n.Destination), errors.New("exit status 1"))
		}))
		x.sendFiles(f)
		synctest.Wait()
		if lost := requireValue(x.store.deliveries.SelectLost(t.Context(), collectIDs(f))); lost.IsEmpty() {
			t.Error("no file is lost, expected the same result as for a file that vanishes between two runs")
		}
	})
}

func TestHookWhoseChildIsKilledKeepsItsCopy(t *testing.T) {
	exitErr := exec.CommandContext(t.Context(), "sh", "-c", "exit 137").Run()
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.restartStore(setHook(func(n upload.Notification) error { return errors.Join(x.fs.Remove(n.Destination), exitErr) }))
		x.sendFiles(f)
		synctest.Wait()
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); !x.store.deliveries.ListUploaded().Contains(f.ID) {
			t.Error("the file is not archived")
		}
	})
}

// interruptHook delivers f to a hook that calls act and then runs until the store is closed.
func (x *fixture) interruptHook(f *sourceFile, act func(path string) error) {
	x.restartStore(func(options *Options) {
		options.Notify = func(ctx context.Context, n upload.Notification) error {
			err := act(n.Destination)
			<-ctx.Done()
			return errors.Join(err, ctx.Err())
		}
	})
	x.sendFiles(f)
	synctest.Wait()
}

func TestUploadCopyOfADisplacedFileIsNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, child := newMemoryFixture(t), newSource(1, "survey/part", 10)
		x.interruptHook(child, x.fs.Remove)
		x.sendFiles(newSource(2, "survey", 10))
		x.restartStore(setHook(func(n upload.Notification) error {
			if n.IsCurrent == (n.ID == child.ID) || n.IsMissing {
				t.Errorf("%s has IsCurrent=%t and IsMissing=%t", n.Path, n.IsCurrent, n.IsMissing)
			}
			return nil
		}))
		synctest.Wait()
	})
}

func TestVersionThatConflictsDuringARunWaitsForItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, older := newMemoryFixture(t), newSource(1, "a", 10)
		x.interruptHook(older, func(path string) error { return vfs.WriteFileAtomic(x.fs, path, nil, 0o644) })
		x.sendFiles(newSource(2, "a", 20))
		x.expectAcks(older)
	})
}

func TestInterruptedHookThatHasLeftAStubRunsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.interruptHook(f, func(path string) error { return vfs.WriteFileAtomic(x.fs, path, nil, 0o644) })
		x.restartStore(setHook(func(upload.Notification) error { return nil }))
		if synctest.Wait(); !x.store.deliveries.ListUploaded().Contains(f.ID) {
			t.Error("the file is not archived")
		}
	})
}

func TestUploadCopyThatWasMovedOnAFullDiskIsUploaded(t *testing.T) {
	for _, trigger := range []string{"restart", "newer version"} {
		t.Run(trigger, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				x, f := newMemoryFixture(t), newSource(1, "a", 10)
				x.interruptHook(f, x.fs.Remove)
				x.closeStore()
				x.fs = vfs.Inject(x.fs, func(op vfs.Op, path string) error {
					if op == vfs.OpWrite && filepath.Base(path) == "next"+vfs.TemporarySuffix {
						return syscall.ENOSPC
					}
					return nil
				})
				var isUplinkAvailable atomic.Bool
				hook := setHook(func(upload.Notification) error {
					if !isUplinkAvailable.Load() {
						return errors.New("exit status 1")
					}
					return nil
				})
				x.restartStore(hook)
				synctest.Wait()
				if trigger == "restart" {
					x.restartStore(hook)
				} else {
					x.sendFiles(newSource(2, "a", 20))
				}
				isUplinkAvailable.Store(true)
				time.Sleep(2 * upload.MaxNotificationRetry)
				if synctest.Wait(); !x.store.deliveries.ListUploaded().Contains(f.ID) {
					t.Error("the file is not archived")
				}
				if children, _ := x.fs.ReadDir("/uploading"); len(children) > 0 {
					t.Errorf("%d copies remain, expected none", len(children))
				}
			})
		})
	}
}
