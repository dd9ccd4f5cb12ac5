package mirror_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// copyUntilExists starts m, and kills it once it has path.
func (m *machine) copyUntilExists(path string) {
	m.beforeMutation = func(r *run, _ vfs.Op, _ string) {
		if _, err := m.disk.Stat(path); err == nil {
			r.isKilled.Store(true)
		}
	}
	m.start()
	waitUntil(m.t, "the member has "+path, m.run.Load().isKilled.Load)
	requireSuccess(m.t, m.disk.SyncFileSystem("/"))
	m.cutPower(nil)
	m.beforeMutation = nil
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

func TestResumedCopyUpdatesTheFilesOfItsFirstAttempt(t *testing.T) {
	w, expected := newWorld(t), newDisk(t)
	deliverSmallFiles(t, 2, w.fs, expected)
	for _, disk := range []vfs.FS{w.fs, expected} {
		requireSuccess(t, vfs.MkdirAllSynced(disk, "/work/basis", 0o700), vfs.WriteFileAtomic(disk, "/work/basis/1", []byte("start"), 0o600),
			vfs.MkdirAllSynced(disk, "/work/growing", 0o700), disk.Link("/work/basis/1", "/work/growing/file"))
	}
	w.waitUntilCurrent(w.machines...)
	replaced := w.machines[2]
	replaced.cutPower(nil)
	replaced.disk = newDisk(t)
	replaced.copyUntilExists("/work/growing/file")
	for _, disk := range []vfs.FS{w.fs, expected} {
		requireSuccess(t, disk.Remove("/work/growing/file"), disk.Remove("/work/output/0/0"), deliverFile(disk, "/work/output/1/1", 2, []byte("newer")))
	}
	replaced.start()
	w.compareFiles(expected)
	walkFiles(replaced.disk, layout.SetAsideDirectory, func(path string, _ fs.FileInfo) { t.Errorf("%s exists, expected nothing to be set aside", path) })
}

// The first source has no link to the older version, because its uplink has taken that. The member has made its own link before a crash.
func TestCopyKeepsAVersionThatItsSourceLacks(t *testing.T) {
	const path, versionPath = "/work/output/file", "/work/versions/2"
	w := newWorld(t)
	requireSuccess(t, deliverFile(w.fs, path, 1, []byte("older")))
	w.waitUntilCurrent(w.machines...)
	m := w.machines[2]
	m.cutPower(nil)
	requireSuccess(t, vfs.MkdirAllSynced(m.disk, "/work/versions", 0o755), m.disk.Link(path, versionPath), deliverFile(w.fs, path, 2, []byte("newer")))
	w.waitUntilCurrent(w.machines[:2]...)
	requireSuccess(t, w.machines[0].disk.Remove(versionPath))
	before, err := m.disk.Stat(versionPath)
	w.dropLog()
	m.start()
	w.waitUntilCurrent(m)
	after, afterErr := m.disk.Stat(versionPath)
	if requireSuccess(t, err, afterErr); !vfs.IsSameFile(before, after) {
		t.Errorf("%s has been placed again", versionPath)
	}
}

func TestCopyLeavesTheTimeOfALinkedVersionWithTheSameBytes(t *testing.T) {
	const path, linkPath = "/work/output/file", "/work/versions/older"
	w, olderTime := newWorld(t), modTime.AddDate(-1, 0, 0)
	requireSuccess(t, deliverFile(w.fs, path, 1, []byte("samples")))
	w.waitUntilCurrent(w.machines...)
	m := w.machines[2]
	m.cutPower(nil)
	requireSuccess(t, vfs.MkdirAllSynced(m.disk, "/work/versions", 0o755), m.disk.Link(path, linkPath), m.disk.Chtimes(path, olderTime), mirror.Reset(m.disk, layout, mirror.TreeCopied))
	m.start()
	w.waitUntilCurrent(m)
	for path, expected := range map[string]time.Time{path: modTime, linkPath: olderTime} {
		info, err := m.disk.Stat(path)
		if requireSuccess(t, err); !info.ModTime().Equal(expected) {
			t.Errorf("%s has the time %v, expected %v", path, info.ModTime(), expected)
		}
	}
}

func TestCopyReleasesTheBlobsOfTheCommandsThatItOvertakes(t *testing.T) {
	const source = "/work/staging/1"
	w, content := newWorld(t), generateBytes(1, blobBytes)
	m := w.machines[2]
	countBlobs := func() (count int) {
		walkFiles(m.disk, "/work/group/content", func(path string, _ fs.FileInfo) { count += strings.Count(path, ".blob") })
		return count
	}
	requireSuccess(t, stageFile(w.fs, source, content), w.fs.CopyAhead(source, sha256.Sum256(content)))
	waitUntil(t, "the member has the blob", func() bool { return countBlobs() == 1 })
	w.waitUntilCurrent(w.machines...)
	m.isIsolated.Store(true)
	deliverSmallFiles(t, 1, w.fs)
	w.waitUntilCurrent(w.machines[:2]...)
	w.dropLog()
	m.isIsolated.Store(false)
	waitUntil(t, "the member has removed the blob", func() bool { return countBlobs() == 0 })
}

// The first source lacks the newer version, because its uplink has taken that.
func TestCopiedTreeKeepsNoOlderVersionAtAPath(t *testing.T) {
	const path = "/work/output/file"
	w := newWorld(t)
	requireSuccess(t, deliverFile(w.fs, path, 1, []byte("older")))
	w.waitUntilCurrent(w.machines...)
	m := w.machines[2]
	m.cutPower(nil)
	requireSuccess(t, mirror.Reset(m.disk, layout, mirror.TreeCopied), deliverFile(w.fs, path, 2, []byte("newer")))
	w.waitUntilCurrent(w.machines[:2]...)
	requireSuccess(t, w.machines[0].disk.Remove(path))
	m.start()
	w.waitUntilCurrent(m)
	if content, err := vfs.ReadFile(m.disk, path); string(content) != "newer" {
		t.Errorf("%s has %q and the error %v, expected the newer version", path, content, err)
	}
}

// The source accesses the path twice for its entries, and twice for its content. Its uplink takes the file before one of those accesses.
func TestCopyReplacesAnOlderVersionIfTheNewerIsTakenDuringTheExport(t *testing.T) {
	const path = "/work/output/file"
	for _, need := range []string{"changes", "everything"} {
		for accessNumber := int64(1); accessNumber <= 4; accessNumber++ {
			t.Run(fmt.Sprint(need, "/", accessNumber), func(t *testing.T) {
				w := newWorld(t)
				requireSuccess(t, deliverFile(w.fs, path, 1, []byte("older")))
				w.waitUntilCurrent(w.machines...)
				source, m := w.machines[0], w.machines[2]
				if m.cutPower(nil); need == "everything" {
					requireSuccess(t, mirror.Reset(m.disk, layout, mirror.TreeCopied))
				}
				requireSuccess(t, deliverFile(w.fs, path, 2, []byte("newer")))
				w.waitUntilCurrent(w.machines[:2]...)
				w.dropLog()
				var accessCount atomic.Int64
				takeFile := func(accessedPath string) {
					if accessedPath == path && accessCount.Add(1) == accessNumber {
						_ = source.disk.Remove(path) // The test checks that it is absent.
					}
				}
				source.beforeAccess.Store(&takeFile)
				m.start()
				w.waitUntilCurrent(m)
				if _, err := source.disk.Stat(path); err == nil {
					t.Errorf("the source has %s after %d accesses, expected it to be taken", path, accessCount.Load())
				}
				if content, err := vfs.ReadFile(m.disk, path); string(content) != "newer" {
					t.Errorf("%s has %q and the error %v, expected the newer version", path, content, err)
				}
			})
		}
	}
}

func TestSecondSupplementRepeatsNoFileThatAnUplinkHasTaken(t *testing.T) {
	const path = "/work/output/file"
	w := newWorld(t)
	requireSuccess(t, deliverFile(w.fs, path, 1, []byte("samples")))
	w.waitUntilCurrent(w.machines...)
	requireSuccess(t, w.machines[0].disk.Remove(path))
	added, count := &machine{world: w, id: 4, disk: newDisk(t)}, new(atomic.Int64)
	added.beforeRequest = func() {
		if added.disk.Remove(path) == nil {
			count.Add(1)
		}
	}
	added.start()
	defer added.cutPower(nil)
	w.waitUntilCurrent(added)
	if added.beforeRequest(); count.Load() != 1 {
		t.Errorf("%s has appeared %d times, expected once", path, count.Load())
	}
}

// The source has moved an older version out of the way of a delivery, so its change log has a removal of that path.
func TestResumedCopyKeepsAFileThatHasDisplacedAnOccupant(t *testing.T) {
	const path = "/work/output/file"
	for _, isTakenAtSource := range []bool{false, true} {
		w := newWorld(t)
		w.elect(w.machines[1])
		requireSuccess(t, deliverFile(w.fs, path, 1, []byte("older")))
		w.waitUntilCurrent(w.machines...)
		requireSuccess(t, w.leader.disk.Remove(path), deliverFile(w.fs, path, 2, []byte("newer"), vfs.RenameDescription{OccupantPath: "/work/versions/1", OccupantBytes: 5}))
		w.waitUntilCurrent(w.machines...)
		replaced := w.machines[2]
		replaced.cutPower(nil)
		replaced.disk = newDisk(t)
		replaced.copyUntilExists(path)
		if isTakenAtSource {
			requireSuccess(t, w.machines[0].disk.Remove(path))
		}
		replaced.start()
		w.waitUntilCurrent(replaced)
		if content, err := vfs.ReadFile(replaced.disk, path); string(content) != "newer" {
			t.Errorf("isTakenAtSource=%t: %s has %q and the error %v, expected the newer version", isTakenAtSource, path, content, err)
		}
	}
}

// The copied tree already has the newest version. The uplink of the first source takes its own file before one of the four accesses.
func TestCopiedTreeKeepsACurrentFileThatItsSourceLacks(t *testing.T) {
	const path = "/work/output/file"
	for accessNumber := int64(1); accessNumber <= 4; accessNumber++ {
		t.Run(fmt.Sprint(accessNumber), func(t *testing.T) {
			w := newWorld(t)
			requireSuccess(t, deliverFile(w.fs, path, 1, []byte("older")))
			w.waitUntilCurrent(w.machines...)
			source, m := w.machines[0], w.machines[2]
			m.cutPower(nil)
			requireSuccess(t, mirror.Reset(m.disk, layout, mirror.TreeCopied), deliverFile(w.fs, path, 2, []byte("newer")))
			w.waitUntilCurrent(w.machines[:2]...)
			requireSuccess(t, m.disk.Remove(path), stageFile(m.disk, path, []byte("newer")), m.disk.Chtimes(path, modTime))
			before, err := m.disk.Stat(path)
			var accessCount atomic.Int64
			takeFile := func(accessedPath string) {
				if accessedPath == path && accessCount.Add(1) == accessNumber {
					_ = source.disk.Remove(path) // The test checks that it is absent.
				}
			}
			source.beforeAccess.Store(&takeFile)
			m.start()
			w.waitUntilCurrent(m)
			if _, err := source.disk.Stat(path); err == nil {
				t.Errorf("the source has %s after %d accesses, expected it to be taken", path, accessCount.Load())
			}
			after, afterErr := m.disk.Stat(path)
			if requireSuccess(t, err, afterErr); !vfs.IsSameFile(before, after) {
				t.Errorf("%s has been placed again", path)
			}
			walkFiles(m.disk, layout.SetAsideDirectory, func(path string, _ fs.FileInfo) { t.Errorf("%s exists, expected nothing to be set aside", path) })
		})
	}
}

// No member can confirm that the occupant is current, so a later link or leader must not take it for the newest version.
func TestCopiedTreeSetsAsideAnOlderVersionIfEverySourceLacksTheNewer(t *testing.T) {
	const path = "/work/output/file"
	w := newWorld(t)
	requireSuccess(t, deliverFile(w.fs, path, 1, []byte("older")))
	w.waitUntilCurrent(w.machines...)
	m := w.machines[2]
	m.cutPower(nil)
	requireSuccess(t, mirror.Reset(m.disk, layout, mirror.TreeCopied), deliverFile(w.fs, path, 2, []byte("newer")))
	w.waitUntilCurrent(w.machines[:2]...)
	requireSuccess(t, w.machines[0].disk.Remove(path), w.machines[1].disk.Remove(path))
	m.start()
	w.waitUntilCurrent(m)
	setAsideCount := 0
	walkFiles(m.disk, layout.SetAsideDirectory, func(string, fs.FileInfo) { setAsideCount++ })
	if _, err := m.disk.Stat(path); err == nil || setAsideCount != 1 {
		t.Errorf("%s has the error %v and %d files are set aside, expected it to be absent and 1 file", path, err, setAsideCount)
	}
}
