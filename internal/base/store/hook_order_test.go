package store

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/format/manifest"
)

// A slowHook takes a second for each file.
type slowHook struct {
	mutex           sync.Mutex
	startedPaths    []string
	running         []string
	maxRunningCount int
}

func (h *slowHook) install(t *testing.T, concurrency int) func(*Options) {
	return func(options *Options) {
		options.Concurrency = concurrency
		options.Notify = func(_ context.Context, file upload.Notification) error {
			h.mutex.Lock()
			if slices.Contains(h.running, file.Path) {
				t.Errorf("two runs for %q overlap", file.Path)
			}
			h.startedPaths, h.running = append(h.startedPaths, file.Path), append(h.running, file.Path)
			h.maxRunningCount = max(h.maxRunningCount, len(h.running))
			h.mutex.Unlock()
			time.Sleep(time.Second)
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.running = slices.DeleteFunc(h.running, func(path string) bool { return path == file.Path })
			return nil
		}
	}
}

func TestHookGetsAnUrgentFileNext(t *testing.T) {
	for _, hasRestart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			x, hook := newMemoryFixture(t), &slowHook{}
			x.restartStore(hook.install(t, 1))
			if hasRestart {
				x.restartStore()
			}
			x.sendFiles(newSources(1, 20, "bulk")...)
			time.Sleep(2500 * time.Millisecond)
			x.sendFiles(newSource(100, "event", 10, func(f *sourceFile) { f.Priority = manifest.PriorityUrgent }))
			expectedIndex := 3
			if hasRestart {
				x.restartStore(hook.install(t, 1))
				expectedIndex = 0
			}
			time.Sleep(time.Minute)
			x.closeStore()
			if index := slices.Index(hook.startedPaths, "event"); index != expectedIndex || len(hook.startedPaths) != 21 {
				t.Errorf("hasRestart = %t: runs are %v, expected 21 with the urgent file at index %d", hasRestart, hook.startedPaths, expectedIndex)
			}
		})
	}
}

func TestConcurrentHookRunsOnceForEachFileAndNeverTwiceForOnePath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const concurrency = 8
		x, hook, files := newMemoryFixture(t), &slowHook{}, newSources(1, 40, "file")
		for sequence := range uint32(4) {
			files = append(files, newSource(100+sequence, "status", 10))
		}
		x.restartStore(hook.install(t, concurrency))
		x.restartStore()
		x.sendFiles(files...)
		x.restartStore(hook.install(t, concurrency))
		time.Sleep(40/concurrency*time.Second + 4*time.Second + time.Millisecond)
		x.closeStore()
		if len(hook.startedPaths) != len(files) || hook.maxRunningCount != concurrency {
			t.Errorf("%d runs with up to %d at once, expected %d and %d", len(hook.startedPaths), hook.maxRunningCount, len(files), concurrency)
		}
		x.restartStore(hook.install(t, concurrency))
		for _, f := range files {
			if !x.isDurablyArchived(f) {
				t.Errorf("file %s is not archived", f.ID)
			}
		}
	})
}
