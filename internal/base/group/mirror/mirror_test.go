package mirror_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"courier/internal/base/group"
	"courier/internal/base/group/mirror"
	"courier/internal/storage/vfs"
)

var trialCount = flag.Int("trials", 12, "number of random histories")

const blobBytes = 300 << 10

var modTime = time.Date(2020, 1, 2, 3, 4, 5, 6, time.UTC)

func generateBytes(seed uint64, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data) // It never fails.
	return data
}

func stageFile(disk vfs.FS, path string, content []byte) error {
	return vfs.FillFileAtomic(disk, path, 0o644, func(file vfs.File) error {
		_, err := file.WriteAt(content, 0)
		return errors.Join(err, disk.Chtimes(path+vfs.TemporarySuffix, modTime))
	})
}

// deliverFile does what the base does. All files have one modification time, so only their bytes tell them apart.
func deliverFile(disk vfs.FS, path string, id uint64, content []byte, descriptions ...vfs.RenameDescription) error {
	source, rename := fmt.Sprint("/work/staging/", id), disk.RenameNoReplace
	if err := errors.Join(stageFile(disk, source, content), vfs.MkdirAllSynced(disk, filepath.Dir(path), 0o755)); err != nil {
		return err
	}
	if _, err := disk.Lstat(path); err == nil {
		rename = disk.Rename
		if err := errors.Join(vfs.MkdirAllSynced(disk, "/work/versions", 0o755), disk.Link(path, fmt.Sprint("/work/versions/", id)), disk.SyncDirectory("/work/versions")); err != nil {
			return err
		}
	}
	if replicated, isGroup := disk.(vfs.Replicated); isGroup && len(content) > blobBytes {
		if err := replicated.CopyAhead(source, sha256.Sum256(content)); err != nil {
			return err
		}
		descriptions = append(descriptions, vfs.RenameDescription{SHA256: sha256.Sum256(content)})
	}
	for _, description := range descriptions {
		disk.(vfs.Replicated).DescribeRename(source, description)
	}
	return rename(source, path)
}

func changeFile(disk vfs.FS, path string, change func(file vfs.File, sizeBytes int64) error) error {
	if err := vfs.MkdirAllSynced(disk, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := disk.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	sizeBytes, err := file.Size()
	return errors.Join(err, change(file, sizeBytes), file.Sync(), file.Close())
}

// drawChange returns a change that does the same on any file system with the same files.
func drawChange(random *rand.Rand) func(vfs.FS) error {
	id := random.Uint64()
	data := generateBytes(id, []int{0, 7, 7, 100, 100, 5000, 5000, 70 << 10, blobBytes, blobBytes + 1}[random.IntN(10)])
	drawState := func() string {
		return fmt.Sprint([]string{"/store/logs/", "/store/logs/old/", "/work/basis/"}[random.IntN(3)], random.IntN(2))
	}
	state, otherState, output := drawState(), drawState(), fmt.Sprintf("/work/output/%d/%d/%d.tmp", random.IntN(2), random.IntN(2), random.IntN(3))
	basis := fmt.Sprint("/work/basis/", random.IntN(2))
	locateLink := func(path string) string { return "/work/output/growing" + strings.ReplaceAll(path, "/", "-") }
	removeLink := func(disk vfs.FS, path string) error { return vfs.RemoveIfExists(disk, locateLink(path)) }
	fraction := random.Float64()
	changes := []func(vfs.FS) error{
		func(disk vfs.FS) error { return deliverFile(disk, output, id, data) },
		func(disk vfs.FS) error { return deliverFile(disk, output, id, data) },
		func(disk vfs.FS) error { return errors.Join(disk.Remove(output), disk.Remove(filepath.Dir(output))) },
		func(disk vfs.FS) error {
			return errors.Join(vfs.MkdirAllSynced(disk, "/work/versions", 0o755), disk.RenameNoReplace(output, fmt.Sprint("/work/versions/", id)))
		},
		func(disk vfs.FS) error {
			return errors.Join(removeLink(disk, state), vfs.MkdirAllSynced(disk, filepath.Dir(state), 0o700), vfs.WriteFileAtomic(disk, state, data, 0o600))
		},
		func(disk vfs.FS) error { // as a record log is rewritten
			file, err := vfs.ReplaceFile(disk, state, 0o600, func(vfs.File) error { return removeLink(disk, state) })
			if err != nil {
				return err
			}
			_, err = file.WriteAt(data, 0)
			return errors.Join(err, file.Sync(), file.Close())
		},
		func(disk vfs.FS) error {
			return changeFile(disk, state, func(file vfs.File, sizeBytes int64) error {
				_, err := file.WriteAt(data, sizeBytes)
				return err
			})
		},
		func(disk vfs.FS) error {
			return changeFile(disk, state, func(file vfs.File, sizeBytes int64) error {
				offset, readBack := int64(fraction*float64(sizeBytes)), make([]byte, len(data))
				_, err := file.WriteAt(data, offset)
				if _, _ = file.ReadAt(readBack, offset); !bytes.Equal(readBack, data) {
					return errors.New("a handle does not read its own write")
				}
				return err
			})
		},
		func(disk vfs.FS) error {
			return changeFile(disk, state, func(file vfs.File, sizeBytes int64) error { return file.Truncate(int64(fraction * float64(sizeBytes))) })
		},
		func(disk vfs.FS) error { return errors.Join(removeLink(disk, state), disk.Remove(state)) },
		func(disk vfs.FS) error {
			if strings.HasPrefix(state, "/work") || strings.HasPrefix(otherState, "/work") || state == otherState { // another disk
				return nil
			}
			return disk.Rename(state, otherState)
		},
		func(disk vfs.FS) error {
			return errors.Join(removeLink(disk, basis), disk.Link(basis, locateLink(basis)))
		},
	}
	return changes[random.IntN(len(changes))]
}

func summarizeFiles(t *testing.T, disk vfs.FS) map[string]string {
	summaries := map[string]string{}
	for _, root := range []string{"/store", "/work/basis", "/work/output", "/work/versions", "/work/growing"} {
		walkFiles(disk, root, func(path string, info fs.FileInfo) {
			if path == layout.IntentPath || strings.HasSuffix(path, vfs.TemporarySuffix) && root != "/work/output" {
				return
			}
			content, err := vfs.ReadFile(disk, path)
			requireSuccess(t, err)
			summaries[path] = fmt.Sprintf("%d bytes %.4x, delivered: %t", len(content), sha256.Sum256(content), info.ModTime().Equal(modTime) && info.Mode() == 0o644)
		})
	}
	return summaries
}

func (w *world) compareFiles(expected vfs.FS) {
	w.t.Helper()
	w.waitUntilCurrent(w.machines...)
	expectedFiles := summarizeFiles(w.t, expected)
	for _, m := range w.machines {
		actualFiles := summarizeFiles(w.t, m.disk.Crash(nil))
		for _, path := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Keys(actualFiles)), slices.Collect(maps.Keys(expectedFiles)))))) {
			if actualFiles[path] != expectedFiles[path] {
				w.t.Errorf("%s of member %d has %q, expected %q", path, m.id, actualFiles[path], expectedFiles[path])
			}
		}
	}
}

// TestMembersEndWithTheFilesOfOneDisk cuts the followers' power in the middle of commands and copies, while the leader continues.
func TestMembersEndWithTheFilesOfOneDisk(t *testing.T) {
	for seed := range *trialCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, w, expected := rand.New(rand.NewPCG(uint64(seed), 0)), newWorld(t), newDisk(t)
			for range 8 {
				// The other follower stays intact, so that a majority has every command.
				victim := w.listFollowers()[random.IntN(2)]
				for range 40 {
					change := drawChange(random)
					if err, expectedErr := change(w.fs), change(expected); (err == nil) != (expectedErr == nil) {
						t.Fatalf("a change has failed with %v, expected %v", err, expectedErr)
					}
					switch r := victim.run.Load(); {
					case r != nil && r.isKilled.Load():
						victim.cutPower(random)
					case r == nil && random.IntN(20) == 0:
						w.waitUntilCurrent(w.leader)
						w.dropLog()
						fallthrough
					case r == nil && random.IntN(6) == 0:
						victim.start()
					case r != nil && random.IntN(8) == 0:
						victim.operationsUntilPowerLoss.Store(1 + random.Int64N(30))
					}
				}
				w.fs.Close()
				victim.operationsUntilPowerLoss.Store(0)
				if victim.cutPower(random); random.IntN(8) == 0 {
					victim.disk = newDisk(t)
				}
				victim.start()
				if random.IntN(2) == 0 {
					w.leader.cutPower(random)
					w.leader.start()
				}
				w.waitUntilCurrent(w.machines...)
				w.elect(w.machines[random.IntN(3)])
			}
			w.compareFiles(expected)
			for _, m := range w.machines {
				waitUntil(t, "the content is released", func() bool {
					entries, err := m.disk.ReadDir(layout.Directory + "/content")
					return err == nil && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), ".segment") })
				})
			}
		})
	}
}

func TestUncommittedChangesReachNoDisk(t *testing.T) {
	w := newWorld(t)
	requireSuccess(t, vfs.WriteFileAtomic(w.fs, "/store/log", []byte("old"), 0o600), deliverFile(w.fs, "/work/output/old", 2, []byte("old")))
	w.waitUntilCurrent(w.machines...)
	expected := w.leader.disk.Crash(nil)
	ctx, depose := context.WithCancel(t.Context())
	deposed := w.leader.run.Load().Lead(ctx, w.term+1, w)
	w.mutex.Lock()
	w.isPartitioned = true
	w.mutex.Unlock()
	var changes sync.WaitGroup
	for _, change := range []func() error{
		func() error { return deliverFile(deposed, "/work/output/file", 1, []byte("new")) },
		func() error { return vfs.WriteFileAtomic(deposed, "/store/state", []byte("new"), 0o600) },
		func() error { return deposed.Remove("/store/log") },
		func() error {
			return changeFile(deposed, "/store/other", func(file vfs.File, _ int64) error { return file.Truncate(1) })
		},
		func() error { return deliverFile(deposed, "/work/output/old", 3, []byte("new")) }, // It links the old version.
		deposed.ConfirmLeadership,
	} {
		changes.Go(func() {
			if err := change(); !errors.Is(err, group.ErrNotLeader) {
				t.Errorf("a change without a quorum has returned %v, expected %v", err, group.ErrNotLeader)
			}
		})
	}
	time.AfterFunc(50*time.Millisecond, depose)
	changes.Wait()
	if actual := summarizeFiles(t, w.leader.disk); !maps.Equal(actual, summarizeFiles(t, expected)) {
		t.Errorf("the deposed leader has %v, expected only the committed file", actual)
	}
}

func TestTakenFileDoesNotAppearAgainAfterAPowerLoss(t *testing.T) {
	w := newWorld(t)
	for id, sizeBytes := range []int{10, blobBytes} {
		path := fmt.Sprint("/work/output/", id)
		requireSuccess(t, deliverFile(w.fs, path, uint64(id), generateBytes(1, sizeBytes)))
		w.fs.Close()
		for _, m := range w.machines {
			waitUntil(t, "the file has appeared", func() bool { return m.disk.Remove(path) == nil })
			requireSuccess(t, m.disk.SyncDirectory("/work/output"))
		}
		for _, m := range w.machines {
			m.cutPower(nil)
			m.start()
		}
		w.compareFiles(newDisk(t))
		w.elect(w.leader)
	}
}

func TestAbsentMemberGetsAFileThatUplinksHaveTaken(t *testing.T) {
	w := newWorld(t)
	absent, content := w.machines[2], generateBytes(1, blobBytes)
	absent.cutPower(nil)
	requireSuccess(t, deliverFile(w.fs, "/work/output/file", 1, content))
	w.waitUntilCurrent(w.machines[:2]...)
	requireSuccess(t, w.machines[0].disk.Remove("/work/output/file"), w.machines[1].disk.Remove("/work/output/file"))
	absent.start()
	w.waitUntilCurrent(absent)
	if actual, err := vfs.ReadFile(absent.disk, "/work/output/file"); !bytes.Equal(actual, content) {
		t.Errorf("the member has %d bytes and the error %v, expected the file", len(actual), err)
	}
}

func TestContentIsPinnedUntilLessThanATenthOfTheDiskIsFree(t *testing.T) {
	const fileCount, capacityBytes = 20, 40 * blobBytes
	w, expected := newWorld(t), newDisk(t)
	w.machines[2].cutPower(nil)
	for _, m := range w.machines[:2] {
		m.disk.SetCapacity(capacityBytes)
	}
	getFreeBytes := func(disk vfs.FS) int64 {
		space, err := disk.GetSpace("/work/staging")
		requireSuccess(t, err)
		return space.FreeBytes
	}
	deliverAndTakeFiles := func() {
		for id := range uint64(fileCount) {
			path, content := fmt.Sprint("/work/output/", id), generateBytes(id, blobBytes)
			requireSuccess(t, deliverFile(w.fs, path, id, content), stageFile(expected, path, content))
		}
		w.waitUntilCurrent(w.machines[:2]...)
		for _, m := range w.machines[:2] {
			walkFiles(m.disk, "/work/output", func(path string, _ fs.FileInfo) { requireSuccess(t, m.disk.Remove(path)) })
		}
	}
	deliverAndTakeFiles()
	if freeBytes := getFreeBytes(w.fs); freeBytes < capacityBytes*3/4 {
		t.Errorf("the base sees %d free bytes, expected all but a tenth and its reserve of %d", freeBytes, capacityBytes)
	}
	w.machines[2].start()
	w.waitUntilCurrent(w.machines[2])
	if actual, expected := summarizeFiles(t, w.machines[2].disk.Crash(nil)), summarizeFiles(t, expected); !maps.Equal(actual, expected) {
		t.Errorf("the member has %d files, expected %d", len(actual), len(expected))
	}

	waitUntil(t, "all content is released", func() bool {
		return min(getFreeBytes(w.machines[0].disk), getFreeBytes(w.machines[1].disk)) > capacityBytes-blobBytes
	})
	w.machines[2].cutPower(nil)
	deliverAndTakeFiles()
	for _, m := range w.machines[:2] {
		requireSuccess(t, vfs.WriteFileAtomic(m.disk, "/work/other", make([]byte, getFreeBytes(m.disk)-2*blobBytes), 0o600))
		waitUntil(t, "the oldest content is released", func() bool { return getFreeBytes(m.disk) >= capacityBytes/10 })
		if m.getProgress().PinnedBytes == 0 {
			t.Errorf("member %d keeps nothing for the absent one", m.id)
		}
	}
}

func TestAbsentMemberGetsTheFilesWhoseContentIsNoLongerPinned(t *testing.T) {
	const fileCount = 12
	w, expected := newWorld(t), newDisk(t)
	w.machines[2].cutPower(nil)
	for id := range uint64(fileCount) {
		path, content := fmt.Sprint("/work/output/", id), generateBytes(id, blobBytes)
		requireSuccess(t, deliverFile(w.fs, path, id, content), deliverFile(expected, path, id, content))
	}
	w.waitUntilCurrent(w.machines[:2]...)
	for _, m := range w.machines[:2] {
		m.disk.SetCapacity((fileCount + 1) * blobBytes)
		waitUntil(t, "the oldest content is released", func() bool { return m.getProgress().PinnedBytes <= 2*blobBytes })
	}
	w.machines[2].start()
	w.compareFiles(expected)
}

func TestFollowerKeepsWhatIsInTheWayOfADelivery(t *testing.T) {
	w := newWorld(t)
	follower := w.machines[1]
	requireSuccess(t, deliverFile(w.fs, "/work/output/taken", 1, []byte("first version")), w.leader.disk.Remove("/work/output/taken"))
	requireSuccess(t, vfs.WriteFileAtomic(follower.disk, "/work/output/file", []byte("user's file"), 0o600),
		vfs.WriteFileAtomic(follower.disk, "/work/output/directory", []byte("user's other file"), 0o600))
	requireSuccess(t, deliverFile(w.fs, "/work/output/taken", 2, []byte("new"), vfs.RenameDescription{OccupantPath: "/work/versions/1", OccupantBytes: 13}))
	requireSuccess(t, vfs.WriteFileAtomic(follower.disk, "/work/output/stale", []byte("older version"), 0o600),
		deliverFile(w.fs, "/work/output/stale", 5, []byte("new"), vfs.RenameDescription{OccupantPath: "/work/versions/2", OccupantBytes: 1}))
	for id, name := range []string{"file", "directory/file"} {
		requireSuccess(t, deliverFile(w.fs, "/work/output/"+name, uint64(id+3), []byte("new")))
	}
	w.waitUntilCurrent(follower)
	contents := map[string][]string{}
	for _, root := range []string{"/work/output", "/work/versions", layout.SetAsideDirectory} {
		walkFiles(follower.disk, root, func(path string, _ fs.FileInfo) {
			content, _ := vfs.ReadFile(follower.disk, path)
			contents[root] = append(contents[root], string(content))
		})
		slices.Sort(contents[root])
	}
	if expected := "map[/work/output:[new new new new] /work/set-aside:[older version user's file user's other file] /work/versions:[first version]]"; fmt.Sprint(contents) != expected {
		t.Errorf("the follower has %v, expected %s", contents, expected)
	}
}

func TestDamagedContentEndsTheTerm(t *testing.T) {
	w := newWorld(t)
	requireSuccess(t, stageFile(w.fs, "/work/staging/1", generateBytes(1, blobBytes)))
	w.fs.DescribeRename("/work/staging/1", vfs.RenameDescription{SHA256: sha256.Sum256(generateBytes(2, blobBytes))})
	if err := w.fs.Rename("/work/staging/1", "/work/output/file"); !errors.Is(err, group.ErrNotLeader) || !errors.Is(context.Cause(w.fs.GetLifetime()), mirror.ErrDamagedContent) {
		t.Errorf("the delivery of a damaged file has returned %v, expected the end of the term", err)
	}
	w.compareFiles(newDisk(t))
}

func TestNextLeaderFindsTheIntentsOfCommittedRenames(t *testing.T) {
	w := newWorld(t)
	for id, intent := range []string{"logged", "first", "second"} {
		if intent == "first" {
			w.fs.ClearIntents()
		}
		requireSuccess(t, deliverFile(w.fs, "/work/output/"+intent, uint64(id), nil, vfs.RenameDescription{Intent: []byte(intent)}))
	}
	w.fs.DescribeRename("/work/staging/3", vfs.RenameDescription{Intent: []byte("never renamed")})
	w.leader.cutPower(nil)
	w.elect(w.machines[1])
	if intents, err := w.fs.ListIntents(); fmt.Sprintf("%s", intents) != "[first second]" {
		t.Errorf("the intents are %s with the error %v, expected first and second", intents, err)
	}
}

func TestLostStateFileIsCopiedFromAnotherMember(t *testing.T) {
	w, expected := newWorld(t), newDisk(t)
	for _, disk := range []vfs.FS{w.fs, expected} {
		requireSuccess(t, vfs.WriteFileAtomic(disk, "/store/log", []byte("first"), 0o600))
	}
	w.waitUntilCurrent(w.machines...)
	requireSuccess(t, w.machines[1].disk.Remove("/store/log"), vfs.WriteFileAtomic(w.machines[1].disk, "/store/local", nil, 0o600))
	for _, disk := range []vfs.FS{w.fs, expected} {
		requireSuccess(t, changeFile(disk, "/store/log", func(file vfs.File, _ int64) error { return file.Truncate(2) }))
	}
	w.waitUntilCurrent(w.machines...)
	requireSuccess(t, w.machines[1].disk.Remove("/store/local"), w.machines[1].disk.SyncDirectory("/store")) // The copy has left it alone.
	w.compareFiles(expected)
}

func TestCopyTakesFromTheOtherMemberWhatItsSourceLacksOrHasDamaged(t *testing.T) {
	w, expected := newWorld(t), newDisk(t)
	var digests [][32]byte
	for index := range uint64(4) {
		content := generateBytes(index, 100)
		digests = append(digests, sha256.Sum256(content))
		requireSuccess(t, deliverFile(w.fs, fmt.Sprint("/work/output/", index), index, content), deliverFile(expected, fmt.Sprint("/work/output/", index), index, content))
	}
	requireSuccess(t, deliverFile(w.fs, "/work/output/unrecorded", 4, nil), deliverFile(expected, "/work/output/unrecorded", 4, nil))
	w.waitUntilCurrent(w.machines...)
	for index, m := range w.machines[:2] {
		damagedPath := fmt.Sprint("/work/output/", index)
		requireSuccess(t, stageFile(m.disk, damagedPath, generateBytes(9, 100)), m.disk.Remove(fmt.Sprint("/work/output/", 2+index)))
	}
	replaced := w.machines[2]
	replaced.cutPower(nil)
	replaced.disk = newDisk(t)
	w.readDigests = func(visit func([32]byte)) error {
		for _, digest := range digests {
			visit(digest)
		}
		return nil
	}
	replaced.start()
	w.waitUntilCurrent(replaced)
	if actual, expected := summarizeFiles(t, replaced.disk), summarizeFiles(t, expected); !maps.Equal(actual, expected) {
		t.Errorf("the new member has %v, expected %v", actual, expected)
	}
}
