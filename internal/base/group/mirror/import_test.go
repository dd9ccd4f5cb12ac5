package mirror_test

import (
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"courier/internal/base/group/mirror"
	"courier/internal/storage/vfs"
)

// interruptCopies starts m until it has caught up, and calls interrupt before one later mutation in each run.
func (m *machine) interruptCopies(interrupt func(*run), afterRun func()) {
	for limit := int64(1); ; limit += 3 {
		var count atomic.Int64
		var isStarted atomic.Bool
		m.beforeMutation = func(r *run, _ vfs.Op, _ string) {
			if isStarted.Load() && count.Add(1) == limit {
				interrupt(r)
			}
		}
		m.start()
		isStarted.Store(true)
		r := m.run.Load()
		waitUntil(m.t, "the copy has ended", func() bool { return r.lifetime.Err() != nil || r.GetProgress().CompleteIndex == m.getLastIndex() })
		isStarted.Store(false)
		if r.lifetime.Err() == nil {
			return
		}
		r.calls.Lock() // It waits until the interruption has taken its course.
		afterRun()
		r.calls.Unlock()
		m.cutPower(nil)
	}
}

func deliverSmallFiles(t *testing.T, count uint64, disks ...vfs.FS) {
	for _, disk := range disks {
		requireSuccess(t, vfs.WriteFileAtomic(disk, "/store/state", []byte("state"), 0o600))
		for id := range count {
			requireSuccess(t, deliverFile(disk, fmt.Sprint("/work/output/", id%2, "/", id), id, generateBytes(id, 100)))
		}
	}
}

func TestStoppedCopyDoesNotCountAsComplete(t *testing.T) {
	w, expected := newWorld(t), newDisk(t)
	deliverSmallFiles(t, 4, w.fs, expected)
	w.waitUntilCurrent(w.machines...)
	replaced := w.machines[2]
	replaced.cutPower(nil)
	replaced.disk = newDisk(t)
	replaced.interruptCopies(func(r *run) { r.stop() }, func() {})
	w.compareFiles(expected)
}

func TestInterruptedCopyPlacesEachFileOnce(t *testing.T) {
	const fileCount = 6
	w, counts := newWorld(t), map[string]int{}
	deliverSmallFiles(t, fileCount, w.fs)
	w.waitUntilCurrent(w.machines...)
	replaced := w.machines[2]
	replaced.cutPower(nil)
	replaced.disk = newDisk(t)
	takeFiles := func() {
		walkFiles(replaced.disk, "/work/output", func(path string, _ fs.FileInfo) {
			counts[path]++
			requireSuccess(t, replaced.disk.Remove(path), replaced.disk.SyncDirectory(path[:strings.LastIndex(path, "/")]))
		})
	}
	replaced.interruptCopies(func(r *run) {
		r.isKilled.Store(true)
		r.stop()
	}, takeFiles)
	takeFiles()
	for id := range fileCount {
		if path := fmt.Sprint("/work/output/", id%2, "/", id); counts[path] != 1 {
			t.Errorf("%s has appeared %d times, expected once", path, counts[path])
		}
	}
}

func TestMemberWithoutALogComparesOnlyWhatItsTreeMayLack(t *testing.T) {
	for name, test := range map[string]struct {
		origin        mirror.TreeOrigin
		expectedPaths []string
	}{
		"original": {mirror.TreeOriginal, []string{"new", "archived"}},
		"copied":   {mirror.TreeCopied, []string{"taken", "new", "archived"}},
		"foreign":  {mirror.TreeForeign, []string{"taken", "new", "archived", "removed"}},
	} {
		t.Run(name, func(t *testing.T) {
			w, expected := newWorld(t), newDisk(t)
			deliver := func(disk vfs.FS, name string) error {
				return deliverFile(disk, "/work/output/"+name, uint64(len(name)), []byte(name))
			}
			requireSuccess(t, deliver(w.fs, "taken"), deliver(w.fs, "removed"), deliver(w.fs, "archived"))
			deliverSmallFiles(t, 0, w.fs, expected)
			w.waitUntilCurrent(w.machines...)
			m := w.machines[2]
			m.cutPower(nil)
			requireSuccess(t, m.disk.Remove("/work/output/taken"), m.disk.Remove("/store/state"), mirror.Reset(m.disk, layout, test.origin))
			requireSuccess(t, w.fs.Remove("/work/output/removed"), deliver(w.fs, "new"))
			w.waitUntilCurrent(w.machines[:2]...)
			requireSuccess(t, w.machines[0].disk.Remove("/work/output/archived"), w.machines[1].disk.Remove("/work/output/archived"))
			m.start()
			w.waitUntilCurrent(m)
			for _, name := range test.expectedPaths {
				requireSuccess(t, deliver(expected, name))
			}
			if actual, expected := summarizeFiles(t, m.disk), summarizeFiles(t, expected); !maps.Equal(actual, expected) {
				t.Errorf("the member has %v, expected %v", actual, expected)
			}
		})
	}
}
