package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/tree"
	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// deliverUnconfirmed does what release 0.4.0 did with a file that may not have been the newest version.
func deliverUnconfirmed(store *Store, f *sourceFile) error {
	entry := history.NewEntry(f.Header, f.Secret)
	entry.StationName, entry.Outcome = "north", history.Unconfirmed
	version, link := "/"+f.versionName(filepath.Base(f.Path)), memoryLayout.GetUnconfirmedPath(f.ID)
	return errors.Join(
		vfs.MkdirAllSynced(store.fs, filepath.Dir(version), 0o755), vfs.MkdirAllSynced(store.fs, filepath.Dir(link), 0o700),
		vfs.WriteFileAtomic(store.fs, version, f.content, 0o644), store.fs.Chtimes(version, f.ModTime), store.fs.Link(version, link),
		vfs.WriteFileAtomic(store.fs, link+".entry", nil, 0o600), store.history.Append(entry), store.history.Sync())
}

func (x *fixture) addUnconfirmed(files ...*sourceFile) {
	x.t.Helper()
	for _, f := range files {
		requireSuccess(x.t, deliverUnconfirmed(x.store, f))
	}
}

func TestUnconfirmedVersionsOfAnEarlierReleaseAreUploadedAfterTheImport(t *testing.T) {
	for name, prepare := range map[string]func(*fixture, *sourceFile){
		"the hook has kept them": func(*fixture, *sourceFile) {},
		"the hook has moved them": func(x *fixture, f *sourceFile) {
			requireSuccess(t, x.fs.Remove("/"+f.versionName("a")))
		},
		"a restore has lost their links": func(x *fixture, f *sourceFile) {
			requireSuccess(t, x.fs.Remove(memoryLayout.GetUnconfirmedPath(f.ID)))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
			x.failHook()
			x.addUnconfirmed(older, newer)
			prepare(x, older)
			prepare(x, newer)
			var uploads []string
			x.restartStore(setTakeover(true), x.recordUploads(&uploads))
			x.runMaintenance()
			synctest.Wait()
			x.expectUndecided(older, newer)
			x.sendFiles(newChunkSource(0, testExport{}.buildChunk()))
			if synctest.Wait(); !slices.Equal(uploads, []string{older.ID.String() + "-a 10", "a 20"}) || !x.isDurablyArchived(newer) {
				t.Errorf("%s: the uploads are %q, expected the older version and then the newer as current", name, uploads)
			}
			if links := requireValue(readTree(x.fs, memoryLayout.GetUnconfirmedDirectory())); len(links) > 0 {
				t.Errorf("%s: %d links remain, expected none", name, len(links))
			}
			x.expectTree(nil)
		})
	}
}

func TestResendThatArrivesAfterTheConfirmationIsWrittenOnlyForAnOperator(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
		x.addUnconfirmed(older, newer)
		x.restartStore(setTakeover(false))
		x.runMaintenance()
		resend := newSource(3, "a", 10, copyContentOf(older), func(f *sourceFile) { f.Again, f.ResendOf = true, older.ID })
		expected := map[string]*sourceFile{newer.outputName(): newer, older.versionName("a"): older}
		if isRequested {
			requireSuccess(t, x.store.deliveries.RecordResendRequest(custody.NewIDSet(older.ID)))
			expected[resend.versionName("a")] = resend
		}
		x.sendFiles(resend)
		x.expectTree(expected)
	}
}

func TestUnconfirmedVersionIsOrderedByItsNewestDuplicate(t *testing.T) {
	x, original, between := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	x.addUnconfirmed(original, between)
	revert := newSource(3, "a", 0, copyContentOf(original))
	duplicate := history.NewEntry(revert.Header, revert.Secret)
	duplicate.StationName, duplicate.Outcome = "north", history.Duplicate
	requireSuccess(t, x.store.history.Append(duplicate), x.store.history.Sync())
	x.restartStore(setTakeover(false))
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{original.outputName(): original, between.versionName("a"): between})
	requireSuccess(t, verifyDeliveries(t, x.store))
}

func TestVersionThatWasDamagedWhileUnconfirmedDoesNotTakeThePath(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 10)
	x.addUnconfirmed(f)
	x.flipBit("/"+f.versionName("a"), 0)
	requireSuccess(t, x.fs.Chtimes("/"+f.versionName("a"), f.ModTime))
	x.restartStore(setTakeover(false))
	x.runMaintenance()
	if err := verifyDeliveries(t, x.store); !errors.Is(err, delivery.ErrChanged) || requireValue(tree.ExistsAny(x.fs, "/"+f.outputName())) {
		t.Errorf("the verification returned %v, expected delivery.ErrChanged and no file at the path", err)
	}
}

func TestUnconfirmedVersionThatAHookHasTruncatedComesFromItsUploadCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.failHook()
		x.addUnconfirmed(f)
		requireSuccess(t, x.store.notifier.SaveUploadCopy(requireValue(x.store.history.GetEntry(f.ID)), bytes.NewReader(f.content)))
		x.flipBit("/"+f.versionName("a"), 0)
		var uploads []string
		x.restartStore(setTakeover(false), x.recordUploads(&uploads))
		x.runMaintenance()
		if synctest.Wait(); !slices.Equal(uploads, []string{"a 10"}) || !x.isDurablyArchived(f) {
			t.Errorf("the uploads are %q, expected one as current and an archived file", uploads)
		}
	})
}

func TestUnconfirmedVersionLeavesAForeignFileAtItsPath(t *testing.T) {
	x, f, foreign := newMemoryFixture(t), newSource(1, "a", 10), newSource(9, "a", 30)
	x.addUnconfirmed(f)
	x.writeFile(foreign.outputName(), foreign.content)
	x.restoreBase(newAnsweredState(2, collectIDs(f)), testExport{})
	x.expectTree(map[string]*sourceFile{foreign.outputName(): foreign, f.versionName("a"): f})
	if count := x.store.GetSummary().ConflictFiles; count != 1 {
		t.Errorf("ConflictFiles = %d, expected 1", count)
	}
}

func TestConfirmationEndsOnlyTheRequestOfTheBaseItself(t *testing.T) {
	for _, isOperatorRequest := range []bool{false, true} {
		x, f, state := newMemoryFixture(t), newSource(1, "a", 10), &confirmedRestoreState{}
		x.addUnconfirmed(f)
		if isOperatorRequest {
			requireSuccess(t, x.store.deliveries.RecordResendRequest(collectIDs(f)))
		}
		x.restartStore(state.install)
		state.ChangeResendRequests(collectIDs(f), custody.IDSet{})
		x.runMaintenance()
		x.expectTree(map[string]*sourceFile{f.outputName(): f})
		if state.IsResendRequested(f.ID) != isOperatorRequest {
			t.Errorf("the request is open: %t, expected %t", state.IsResendRequested(f.ID), isOperatorRequest)
		}
	}
}

func TestUnconfirmedVersionWaitsForTheHookThatOccupiesItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, older, newer, release := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20), make(chan struct{})
		x.failHook()
		x.sendFiles(older)
		x.addUnconfirmed(newer)
		x.restartStore(setHook(func(n upload.Notification) error {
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

func TestFaultsDuringConfirmationGiveThePathExactlyOnce(t *testing.T) {
	t.Parallel()
	setK1 := func(f *sourceFile) { f.K = 1 }
	older, newer := newSource(1, "d/a", 10, setK1), newSource(2, "d/a", 20, setK1)
	runStore := func(fileSystem vfs.FS, use func(*Store) error) error {
		store, _, err := openStore(fileSystem, memoryLayout, setTakeover(false))
		if err != nil {
			return err
		}
		return errors.Join(use(store), store.Close())
	}
	for _, hasUplink := range []bool{false, true} {
		confirmFile := func(fileSystem vfs.FS) error {
			if hasUplink {
				fileSystem = addUplink(fileSystem)
			}
			return runStore(fileSystem, func(store *Store) error { return errors.Join(store.reviewUndecided(), store.reviewUndecided()) })
		}
		checkFiles := func(fileSystem vfs.FS) error {
			published, err := readTree(fileSystem, memoryLayout.OutputDirectory, uplinkDirectory)
			counts := map[string]int{}
			for _, content := range published {
				counts[string(content)]++
			}
			archived, _ := vfs.ReadFile(fileSystem, "/"+older.versionName("a")) // The uplink may have it instead.
			if counts[string(newer.content)] != 1 || counts[string(older.content)] == 0 && !bytes.Equal(archived, older.content) {
				return fmt.Errorf("published files are %x and the archived one is %x, expected the newer once and the older kept", published, archived)
			}
			return err
		}
		vfstest.Run(t, func() vfstest.Trial {
			return vfstest.Trial{
				Prepare: func(fileSystem vfs.FS) error {
					return errors.Join(Initialize(fileSystem, memoryLayout, true), vfs.MkdirAllSynced(fileSystem, uplinkDirectory, 0o755),
						runStore(fileSystem, func(store *Store) error {
							return errors.Join(writePieces(store, older, 0), commitAll(store), deliverUnconfirmed(store, newer))
						}))
				},
				Run:   confirmFile,
				Check: func(fileSystem vfs.FS) error { return errors.Join(confirmFile(fileSystem), checkFiles(fileSystem)) },
			}
		})
	}
}
