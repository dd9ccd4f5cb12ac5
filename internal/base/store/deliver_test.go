package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestNewestVersionTakesThePathInAnyOrder(t *testing.T) {
	versions := []*sourceFile{newSource(1, "d/day", 100), newSource(2, "d/day", 2000), newSource(3, "d/day", 3000)}
	withoutLinks := func(op vfs.Op, _ string) error {
		if op == vfs.OpLink {
			return syscall.EPERM
		}
		return nil
	}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		together, separately, unlinked := newMemoryFixture(t), newMemoryFixture(t), newFixture(t, vfs.Inject(vfs.NewMemory(), withoutLinks), "/")
		together.sendFiles(versions[order[0]], versions[order[1]], versions[order[2]])
		for _, i := range order {
			separately.sendFiles(versions[i])
			separately.restartStore()
			unlinked.sendFiles(versions[i])
		}
		for _, x := range []*fixture{together, separately, unlinked} {
			x.expectAcks(versions...)
			x.expectTree(map[string]*sourceFile{
				versions[0].versionName("day"): versions[0],
				versions[1].versionName("day"): versions[1],
				versions[2].outputName():       versions[2],
			})
		}
	}
}

func TestPathExistsThroughoutItsReplacement(t *testing.T) {
	memory := vfs.NewMemory()
	var isDelivered atomic.Bool
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
		if _, err := memory.Stat("/delivered/north/a"); err != nil && isDelivered.Load() {
			t.Errorf("before %s %s: %v", op, path, err)
		}
		return nil
	}), "/")
	first, second := newSource(1, "a", 10), newSource(2, "a", 20)
	x.sendFiles(first)
	isDelivered.Store(true)
	requireSuccess(t, memory.Chtimes("/delivered/north/a", time.Unix(2, 0))) // still recognized, by its hash
	x.sendFiles(second)
	x.expectTree(map[string]*sourceFile{first.versionName("a"): first, second.outputName(): second})
}

func TestUnavailablePathsGoToVersions(t *testing.T) {
	x := newFixture(t, vfs.OS, t.TempDir())
	foreign, edited := newSource(100, "foreign", 10), newSource(0, "edited", 10)
	x.sendFiles(edited)
	x.writeFile(edited.outputName(), foreign.content)
	x.writeFile(foreign.outputName(), foreign.content)
	x.writeFile("delivered/north/directory/child", foreign.content)
	outside := t.TempDir()
	requireSuccess(t, os.Symlink(outside, x.root+"/delivered/north/link"), os.Symlink(outside+"/target", x.root+"/delivered/north/dangling"))

	expected := map[string]*sourceFile{edited.outputName(): foreign, foreign.outputName(): foreign, "delivered/north/directory/child": foreign}
	for path, name := range map[string]string{
		"foreign": "foreign", "edited": "edited", "foreign/b": "b", "directory": "directory",
		"link/x": "x", "link/deep/x": "x", "dangling": "dangling",
		"../../escape": "escape", outside + "/absolute": "absolute", "..": "", "": "", "nul\x00": "nul_",
		strings.Repeat("n", 300): strings.Repeat("n", tree.MaxVersionNameBytes), "new/" + strings.Repeat("n", 300) + "/y": "y",
	} {
		f := newSource(uint32(len(expected)), path, 10)
		x.sendFiles(f)
		expected[f.versionName(name)] = f
	}
	parent, child := newSource(50, "a", 10), newSource(51, "a/b", 10)
	unordered := newSource(52, "a/b", 10, func(f *sourceFile) { f.ID.Epoch, f.Version = child.ID.Epoch+1, child.Version })
	unusual := newSource(53, "MN.VLC..LHN/caf\xe9:\n"+strings.Repeat("n", 249), 10)
	x.sendFiles(parent, child)
	x.sendFiles(unordered, unusual)
	expected[parent.versionName("a")], expected[child.outputName()] = parent, child
	expected[unordered.versionName("b")], expected[unusual.outputName()] = unordered, unusual
	x.expectTree(expected)
	if entries := requireValue(os.ReadDir(outside)); len(entries) > 0 {
		t.Errorf("%v escaped from the output directory", entries)
	}
}

func TestDirectorySwappedForALinkRedirectsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		swapOp vfs.Op
		path   string
	}{
		"new file":           {vfs.OpRename, "d/new"},
		"new version":        {vfs.OpRename, "d/day"},
		"superseded version": {vfs.OpLink, "d/day"},
		"new directory":      {vfs.OpMkdir, "d/deep/new"},
	} {
		t.Run(name, func(t *testing.T) {
			root, outside := t.TempDir(), t.TempDir()
			directory := root + "/delivered/north/d"
			var isArmed atomic.Bool
			x := newFixture(t, vfs.Inject(vfs.OS, func(op vfs.Op, _ string) error {
				if op == test.swapOp && isArmed.Swap(false) {
					return errors.Join(os.RemoveAll(directory), os.Symlink(outside, directory))
				}
				return nil
			}), root)
			x.sendFiles(newSource(1, "d/day", 10))
			requireSuccess(t, os.WriteFile(outside+"/day", []byte("private"), 0o600))
			isArmed.Store(true)
			file := newSource(2, test.path, 20)
			x.sendFiles(file)

			if content, err := os.ReadFile(filepath.Join(root, file.versionName(filepath.Base(test.path)))); !bytes.Equal(content, file.content) {
				t.Errorf("the versions directory has %q (%v), expected the new file", content, err)
			}
			entries, content := requireValue(os.ReadDir(outside)), requireValue(os.ReadFile(outside+"/day"))
			if len(entries) != 1 || string(content) != "private" {
				t.Errorf("the link's target has %v and day is %q, expected no change", entries, content)
			}
		})
	}
}

func TestMovedFileIsDeliveredAgainOnlyOnRequest(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 2000)
	sameBatch, later := newSource(2, "a", 0, copyContentOf(original)), newSource(3, "a", 0, copyContentOf(original))
	x.sendFiles(original, sameBatch)
	x.expectTree(map[string]*sourceFile{original.outputName(): original})
	requireSuccess(t, x.fs.Remove("/"+original.outputName()))
	x.restartStore()
	x.sendFiles(original, sameBatch, later)
	x.expectTree(nil)
	x.expectAcks(original, sameBatch, later)

	again := newSource(4, "a", 0, copyContentOf(original), func(f *sourceFile) { f.Again = true })
	x.sendFiles(again)
	requireSuccess(t, x.fs.Remove("/"+again.outputName()))
	x.sendFiles(again)
	x.expectTree(nil)
	x.expectEmptyStaging()
}

func TestReissuedFileIsDeliveredOnce(t *testing.T) {
	for name, test := range map[string]struct{ isLatest, isCopyFirst bool }{
		"latest version": {isLatest: true}, "older version": {}, "copy before original": {isLatest: true, isCopyFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			x, original := newMemoryFixture(t), newSource(1, "a", 2000, func(f *sourceFile) { f.Again = true })
			reissued := newSource(2, "a", 0, copyContentOf(original), func(f *sourceFile) {
				f.Again, f.ResendOf, f.AcceptedAt = test.isLatest, original.ID, original.AcceptedAt
			})
			first, second := original, reissued
			if test.isCopyFirst {
				first, second = second, first
			}
			x.sendFiles(first)
			requireSuccess(t, x.fs.Remove("/"+first.outputName()))
			x.sendFiles(second)
			x.expectTree(nil)
			x.expectAcks(first, second)

			resend := newSource(3, "a", 0, copyContentOf(original), func(f *sourceFile) {
				f.Again, f.ResendOf, f.AcceptedAt = true, reissued.ID, original.AcceptedAt+1
			})
			x.sendFiles(resend)
			x.expectTree(map[string]*sourceFile{resend.outputName(): resend})
		})
	}
}

func TestLogAndIndexRestoreEachOther(t *testing.T) {
	first, second := newSource(1, "a", 10), newSource(2, "b", 10)
	for name, damage := range map[string]func(x *fixture, path string, backup []byte){
		"lost":    func(x *fixture, path string, _ []byte) { requireSuccess(t, x.fs.Remove(path)) },
		"old":     func(x *fixture, path string, backup []byte) { x.writeFile(path, backup) },
		"empty":   func(x *fixture, path string, _ []byte) { x.writeFile(path, nil) },
		"damaged": func(x *fixture, path string, _ []byte) { x.flipBit(path, 70) },
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			x.sendFiles(first)
			backup := requireValue(vfs.ReadFile(x.fs, memoryLayout.ListHistoryPaths()[0]))
			x.sendFiles(second)
			requireSuccess(t, x.store.compactJournal(), x.fs.Rename("/delivered/north", "/uplink"))
			for _, path := range memoryLayout.ListHistoryPaths() {
				damage(x, path, backup)
				x.restartStore()
				x.expectAcks(first, second)
			}
			third := newSource(3, "c", 10)
			x.sendFiles(first, second, third)
			x.expectTree(map[string]*sourceFile{third.outputName(): third})
		})
	}
}

func TestIndexDamagedWhileRunningIsRepaired(t *testing.T) {
	x, first, second := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	x.sendFiles(first)
	x.flipBit(memoryLayout.ListHistoryPaths()[0], 70)
	if err := errors.Join(writePieces(x.store, second, 0, 1, 2), commitAll(x.store)); err == nil {
		t.Error("Commit succeeded although the previous version's entry is unreadable")
	}
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{first.versionName("a"): first, second.outputName(): second})
}

// A start reads none of the entries that the history's table covers, except to log a delivery.
func TestInterruptedDeliveryIsLoggedDespiteASummarizedDamagedEntry(t *testing.T) {
	const summarizedCount = 8192
	x, first, second := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	x.sendFiles(first)
	for sequence := range uint32(summarizedCount) {
		requireSuccess(t, x.store.history.Append(history.Entry{ID: manifest.FileID{Sequence: sequence}, Outcome: history.Duplicate}))
	}
	x.runMaintenance()
	requireValue(x.fs.Stat(memoryLayout.ListHistoryPaths()[0] + ".table"))
	withoutSecond := requireValue(vfs.ReadFile(x.fs, memoryLayout.ListHistoryPaths()[0]))
	x.sendFiles(second)
	x.closeStore()
	for _, path := range memoryLayout.ListHistoryPaths() {
		x.writeFile(path, withoutSecond)
	}
	x.flipBit(memoryLayout.ListHistoryPaths()[0], 70)
	store, observed, err := openStore(x.fs, memoryLayout)
	requireSuccess(t, err)
	x.store = store
	x.runMaintenance()
	if !observed.delivered[second.ID] {
		t.Errorf("file %s has no ack after the repair, expected one", second.ID)
	}
	x.expectTree(map[string]*sourceFile{first.versionName("a"): first, second.outputName(): second})
}

func TestLossOfLogAndIndexWaitsForConfirmation(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 2000)
	for _, path := range memoryLayout.ListHistoryPaths() {
		requireSuccess(t, x.fs.Remove(path))
	}
	requireSuccess(t, Initialize(x.fs, memoryLayout, false))
	x.restartStore()
	x.sendFiles(f)
	x.restartStore()
	x.runMaintenance()
	x.expectTree(nil)
	x.expectAcks()

	requireSuccess(t, x.fs.Remove(x.store.options.Restore.(markerRestoreState).path))
	requireSuccess(t, x.store.RemoveSettled(func(manifest.FileID) bool { return false }))
	requireSuccess(t, commitAll(x.store))
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestSuspensionOfTheFirstReleaseIsKept(t *testing.T) {
	x := newMemoryFixture(t)
	requireSuccess(t, vfs.WriteFileAtomic(x.fs, memoryLayout.GetLogDirectory()+"/unconfirmed", nil, 0o600))
	x.restartStore()
	x.sendFiles(newSource(1, "a", 2000))
	x.expectTree(nil)
}

func TestUnmountedDirectoryIsAnError(t *testing.T) {
	for _, directories := range [][]string{{"/store"}, {"/delivered"}, {"/staging", "/delivery-log"}} {
		memory := vfs.NewMemory()
		requireSuccess(t, Initialize(memory, memoryLayout, true))
		for _, directory := range directories {
			requireSuccess(t, memory.Rename(directory, directory+"-unmounted"))
		}
		_, _, err := openStore(memory, memoryLayout)
		if !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), directories[0]) || requireValue(tree.ExistsAny(memory, directories...)) {
			t.Errorf("Open without %v returned %v, expected an error that names it, and no new directory", directories, err)
		}
	}
}

func TestUnsafeLayoutIsRefused(t *testing.T) {
	nested := tree.Layout{IndexDirectory: "/store", OutputDirectory: "/data", WorkDirectory: "/data/work"}
	if err := Initialize(vfs.NewMemory(), nested, true); err == nil {
		t.Error("Initialize accepted a work directory inside the output directory")
	}
	twoMounts := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpRename && strings.HasPrefix(path, "/delivered/") {
			return syscall.EXDEV
		}
		return nil
	})
	if err := Initialize(twoMounts, memoryLayout, true); err == nil {
		t.Error("Initialize accepted staging and output directories on different mounts")
	}
}

func TestOutputUnmountedWhileRunningPostponesDelivery(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 2000)
	requireSuccess(t, x.fs.Rename("/delivered", "/unmounted"), writePieces(x.store, f, 0, 1, 9))
	if err := commitAll(x.store); !errors.Is(err, fs.ErrNotExist) || x.store.GetSummary().DeliveryErr == nil {
		t.Errorf("Commit() = %v, expected ErrNotExist, also in the summary", err)
	}
	x.runMaintenance()
	x.expectAcks()
	requireSuccess(t, x.fs.Rename("/unmounted", "/delivered"))
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
	requireSuccess(t, x.store.GetSummary().DeliveryErr)
}

func TestAdmittedParityLeavesRoomToDecode(t *testing.T) {
	memory := vfs.NewMemory()
	memory.SetCapacity(300_000)
	x := newFixture(t, memory, "/")
	var files []*sourceFile
	for x.store.GetUsage().FreeBytes() >= 40_000 {
		files = append(files, newSource(uint32(len(files)), "a", int(x.store.GetUsage().FreeBytes())-1500))
		x.sendPieces(files[len(files)-1], 10, 11, 12)
	}
	x.expectAcks(files...)
	memory.SetCapacity(200_000)
	if usage := x.store.GetUsage(); len(files) != 2 || usage.FreeBytes() != 0 {
		t.Errorf("%d files were admitted and a full disk reports %+v, expected 2 and no free space", len(files), usage)
	}
}

func TestRenameThatTakesEffectAndFailsIsADelivery(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOENT, syscall.ETIMEDOUT} {
		memory, f := vfs.NewMemory(), newSource(1, "a", 10)
		x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
			if op == vfs.OpRename && path == "/delivered/north/a" {
				return errors.Join(errno, memory.Rename(getStagedPath(f.ID, staging.DataSuffix), path))
			}
			return nil
		}), "/")
		x.sendFiles(f)
		x.expectAcks(f)
		x.expectTree(map[string]*sourceFile{f.outputName(): f})
	}
}

func TestExpiryAfterAFailedRenameIsNotADelivery(t *testing.T) {
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpRename && path == "/delivered/north/a" {
			return syscall.EACCES
		}
		return nil
	}), "/")
	f := newSource(1, "a", 10)
	if err := errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)); !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("Commit() = %v, expected ErrPermission", err)
	}
	isExpired := func(manifest.FileID) bool { return true }
	requireSuccess(t, x.store.RemoveSettled(isExpired))
	x.restartStore()
	x.expectAcks()

	requireSuccess(t, x.store.RemoveSettled(isExpired))
	x.runMaintenance()
	x.expectEmptyStaging()
	x.restartStore()
	x.expectAcks()
}

func TestIdleMaintenanceWritesNothing(t *testing.T) {
	var isIdle atomic.Bool
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if isIdle.Load() && op.IsMutation() {
			t.Errorf("unexpected %s %s", op, path)
		}
		return nil
	}), "/")
	x.sendFiles(newSource(1, "a", 10))
	x.sendPieces(newSource(2, "b", 7000), 0, 9)
	isIdle.Store(true)
	x.runMaintenance()
	x.runMaintenance()
}

func FuzzReplayRecord(f *testing.F) {
	x := newMemoryFixture(f)
	x.sendPieces(newSource(1, "a", 7000), 0, 1, 9)
	var records [][]byte
	requireSuccess(f, x.store.journal.Scan(func(_ int64, record []byte) error {
		records = append(records, append([]byte{}, record...))
		f.Add(records[len(records)-1])
		return nil
	}))
	f.Fuzz(func(t *testing.T, record []byte) {
		store, intents := newMemoryFixture(t).store, map[manifest.FileID]intent{}
		requireSuccess(t, store.replayRecord(records[0], intents))
		_ = store.replayRecord(record, intents)
		requireSuccess(t, store.RemoveSettled(func(manifest.FileID) bool { return true }))
		if usage := store.GetUsage(); usage.UsedBytes != 0 {
			t.Errorf("%d bytes are in use after every file was removed", usage.UsedBytes)
		}
	})
}
