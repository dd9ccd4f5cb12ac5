package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs"
)

func setHook(notify func(upload.Notification) error) func(*Options) {
	return func(options *Options) {
		options.Notify = func(_ context.Context, n upload.Notification) error { return notify(n) }
	}
}

func TestPlainUploadHookEndsWithTheNewestVersion(t *testing.T) {
	versions := []*sourceFile{newSource(1, "d/day", 100), newSource(2, "d/day", 200), newSource(3, "d/day", 300)}
	for _, order := range ordersOfThree {
		synctest.Test(t, func(t *testing.T) {
			x, remote := newMemoryFixture(t), map[string][]byte{}
			runCount := 0
			x.restartStore(setHook(func(n upload.Notification) (err error) {
				runCount++
				variables := n.ListVariables()
				remote[variables["COURIER_PATH"]], err = vfs.ReadFile(x.fs, variables["COURIER_DESTINATION"])
				return err
			}))
			for _, i := range order {
				x.sendFiles(versions[i])
				synctest.Wait()
			}
			if !bytes.Equal(remote["d/day"], versions[2].content) || runCount != len(versions) {
				t.Errorf("order %v: %d runs and %d bytes at the path, expected 3 and 300", order, runCount, len(remote["d/day"]))
			}
		})
	}
}

func TestDestinationKeepsItsHashWhileTheHookRuns(t *testing.T) {
	for _, newerPath := range []string{"a", "a/child"} {
		synctest.Test(t, func(t *testing.T) {
			x, resume := newMemoryFixture(t), make(chan struct{})
			x.restartStore(setHook(func(n upload.Notification) error {
				<-resume
				if content, err := vfs.ReadFile(x.fs, n.Destination); sha256.Sum256(content) != n.SHA256 {
					t.Errorf("%s does not have the hash of file %s (error %v)", n.Destination, n.ID, err)
				}
				return nil
			}))
			older, newer, unrelated := newSource(1, "a", 10), newSource(2, newerPath, 20), newSource(3, "b", 30)
			x.sendFiles(older)
			synctest.Wait()
			x.sendFiles(newer, unrelated)
			x.expectAcks(older, unrelated)
			x.expectPieces(newer, 0, 1, 2)
			close(resume)
			synctest.Wait()
			x.expectAcks(older, newer, unrelated)
		})
	}
}

func TestPendingHooksSurviveTheLossOfEitherDirectory(t *testing.T) {
	for name, test := range map[string]struct{ lostPaths, expectedPaths []string }{
		"delivery log":                 {[]string{"/delivery-log"}, []string{"pending"}},
		"index":                        {[]string{"/store/index.log", "/store/notified"}, []string{"pending"}},
		"only replica of the progress": {[]string{"/delivery-log", "/store/notified"}, []string{"done", "pending"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := newMemoryFixture(t)
			x.restartStore(setHook(func(n upload.Notification) error {
				if n.Path == "pending" {
					return errors.New("exit status 1")
				}
				return nil
			}))
			x.sendFiles(newSource(1, "done", 10), newSource(2, "pending", 10))
			synctest.Wait()
			x.closeStore()
			for _, path := range test.lostPaths {
				requireSuccess(t, x.fs.Rename(path, path+"-lost"))
			}
			var paths []string
			x.restartStore(setHook(func(n upload.Notification) error {
				paths = append(paths, n.Path)
				return nil
			}))
			synctest.Wait()
			if !slices.Equal(paths, test.expectedPaths) {
				t.Errorf("without the %s the hook ran for %q, expected %q", name, paths, test.expectedPaths)
			}
		})
	}
}

func TestHookOfARestoredBaseNeverGetsAnotherContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, older, edited := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "b", 10)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(older, edited)
		backup := requireValue(vfs.ReadFile(x.fs, memoryLayout.GetDeliveryLogPath()))
		x.sendFiles(newSource(3, "a", 10, func(f *sourceFile) { f.ModTime = older.ModTime }))
		requireSuccess(t, x.store.compactJournal())
		x.closeStore()
		x.writeFile(edited.outputName(), older.content)
		for _, path := range memoryLayout.ListHistoryPaths() {
			x.writeFile(path, backup)
		}
		var destinations []string
		x.restartStore(setTakeover(false), setHook(func(n upload.Notification) error {
			destinations = append(destinations, n.Destination)
			return nil
		}))
		synctest.Wait()
		if expected := []string{"/" + older.versionName("a")}; !slices.Equal(destinations, expected) {
			t.Errorf("the hook ran for %q, expected %q", destinations, expected)
		}
	})
}
