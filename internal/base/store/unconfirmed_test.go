package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/tree"
	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

func (markerRestoreState) ListSettled() custody.IDSet             { return custody.IDSet{} }
func (markerRestoreState) IsResendRequested(manifest.FileID) bool { return false }
func (markerRestoreState) GetArchival() custody.Archival          { return custody.Archival{} }

func (markerRestoreState) ChangeResendRequests(_, _ custody.IDSet) {}
func (markerRestoreState) GetTakeoverAnswer(fleet.NodeID) (custody.TakeoverAnswer, bool) {
	return custody.TakeoverAnswer{}, false
}

// confirmedRestoreState is that of a restored and confirmed base.
type confirmedRestoreState struct {
	markerRestoreState
	isAnswerAwaited bool
	answer          custody.TakeoverAnswer
	acked           custody.IDSet
	requested       atomic.Pointer[custody.IDSet]
}

func (r *confirmedRestoreState) install(options *Options) {
	r.markerRestoreState = options.Restore.(markerRestoreState)
	options.Restore = r
	r.requested.Store(&custody.IDSet{})
}

func (*confirmedRestoreState) WasRestored() bool              { return true }
func (r *confirmedRestoreState) ListDelivered() custody.IDSet { return r.acked }
func (r *confirmedRestoreState) ListSettled() custody.IDSet {
	return r.acked.Union(*r.requested.Load())
}
func (r *confirmedRestoreState) GetTakeoverAnswer(fleet.NodeID) (custody.TakeoverAnswer, bool) {
	return r.answer, r.isAnswerAwaited || r.answer.HasClearance
}

func (r *confirmedRestoreState) ChangeResendRequests(added, withdrawn custody.IDSet) {
	r.requested.Store(new(r.requested.Load().Union(added).Subtract(withdrawn)))
}

func (r *confirmedRestoreState) IsResendRequested(id manifest.FileID) bool {
	return r.requested.Load().Contains(id)
}

func setTakeover(isAnswerAwaited bool) func(*Options) {
	return (&confirmedRestoreState{isAnswerAwaited: isAnswerAwaited}).install
}

func TestMovingHookGetsAnUnconfirmedVersionAgainWhenItIsCurrent(t *testing.T) {
	for _, linkErr := range []error{nil, syscall.EPERM} {
		synctest.Test(t, func(t *testing.T) {
			x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error { return map[vfs.Op]error{vfs.OpLink: linkErr}[op] }), "/")
			older, newer := newSource(1, "a", 10), newSource(2, "a", 20)
			var uploads []string
			moveFile := setHook(func(n upload.Notification) error {
				content, err := vfs.ReadFile(x.fs, n.Destination)
				uploads = append(uploads, fmt.Sprint(n.ListVariables()["COURIER_PATH"], " ", n.IsCurrent, " ", len(content)))
				return errors.Join(err, x.fs.Remove(n.Destination))
			})
			for _, isAnswerAwaited := range []bool{true, true, false, false} {
				x.restartStore(setTakeover(isAnswerAwaited), moveFile)
				x.sendFiles(older)
				x.sendFiles(newer)
				synctest.Wait()
				x.runMaintenance()
				synctest.Wait()
				x.expectAcks(older, newer)
			}
			if expected := []string{older.ID.String() + "-a false 10", newer.ID.String() + "-a false 20", "a true 20"}; !slices.Equal(uploads, expected) {
				t.Errorf("link error %v: uploads are %q, expected %q", linkErr, uploads, expected)
			}
			if links := requireValue(readTree(x.fs, memoryLayout.GetUnconfirmedDirectory())); len(links) > 0 {
				t.Errorf("%d links remain, expected none", len(links))
			}
			x.expectTree(nil)
		})
	}
}

func TestHookThatWasPendingInABackupIsNotCurrentUntilConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(f)
		var paths []string
		for _, isAnswerAwaited := range []bool{true, true, false, false} {
			x.restartStore(setTakeover(isAnswerAwaited), setHook(func(n upload.Notification) error {
				paths = append(paths, n.ListVariables()["COURIER_PATH"])
				return nil
			}))
			synctest.Wait()
		}
		if expected := []string{f.ID.String() + "-a", "a"}; !slices.Equal(paths, expected) {
			t.Errorf("the hook ran for %q, expected %q", paths, expected)
		}
	})
}

func TestResendThatArrivesAfterTheConfirmationIsWrittenOnlyForAnOperator(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
		x.restartStore(setTakeover(true))
		x.sendFiles(older)
		x.sendFiles(newer)
		state := &confirmedRestoreState{}
		x.restartStore(state.install)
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

func TestRestoredStationConfirmsAPendingHookByAResend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
		x.sendFiles(f)
		var paths []string
		state := &confirmedRestoreState{
			acked:  custody.NewIDSet(f.ID),
			answer: custody.TakeoverAnswer{HasClearance: true, FirstNewIDs: []manifest.FileID{newResend(2, f, true).ID}, VersionLists: []*custody.VersionList{{WasRestored: true}}},
		}
		x.restartStore(state.install, setHook(func(n upload.Notification) error {
			paths = append(paths, n.ListVariables()["COURIER_PATH"])
			return nil
		}))
		synctest.Wait()
		x.runMaintenance()
		if !state.IsResendRequested(f.ID) {
			t.Fatalf("requested resends are %v, expected file %s", state.requested.Load(), f.ID)
		}
		x.sendFiles(newResend(2, f, true))
		requireSuccess(t, x.store.RemoveSettled(func(manifest.FileID) bool { return false }))
		synctest.Wait()
		x.expectTree(map[string]*sourceFile{f.outputName(): f})
		if expected := []string{f.ID.String() + "-a", "a"}; !slices.Equal(paths, expected) || state.IsResendRequested(f.ID) {
			t.Errorf("the hook ran for %q and the requests are %v, expected %q and none", paths, state.requested.Load(), expected)
		}
	})
}

func TestStationWithoutAVersionListConfirmsByAResend(t *testing.T) {
	x, inFlight, unrecorded := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "b", 10)
	state := &confirmedRestoreState{acked: custody.NewIDSet(unrecorded.ID)}
	x.restartStore(state.install)
	later := newSource(3, "c", 10)
	x.sendFiles(inFlight, later)
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{inFlight.versionName("a"): inFlight, later.outputName(): later})
	if requested := *state.requested.Load(); !requested.Equal(custody.NewIDSet(inFlight.ID)) {
		t.Errorf("requested resends are %v, expected file %s", requested, inFlight.ID)
	}

	resend := newSource(4, "a", 0, copyContentOf(inFlight), func(f *sourceFile) { f.Again, f.ResendOf = true, inFlight.ID })
	x.sendFiles(resend)
	requireSuccess(t, x.store.RemoveSettled(func(manifest.FileID) bool { return false }))
	x.expectTree(map[string]*sourceFile{inFlight.outputName(): inFlight, later.outputName(): later})
	if requested := *state.requested.Load(); !requested.IsEmpty() || x.store.GetSummary().UnconfirmedFiles > 0 {
		t.Errorf("requested resends are %v and the summary is %+v, expected nothing unconfirmed", requested, x.store.GetSummary())
	}
}

func TestUnconfirmedVersionIsWrittenOnceAndOrderedByItsNewestID(t *testing.T) {
	original := newSource(1, "a", 10)
	versions := []*sourceFile{original, newSource(2, "a", 20), newSource(3, "a", 0, copyContentOf(original))}
	for _, order := range ordersOfThree {
		x := newMemoryFixture(t)
		x.restartStore(setTakeover(true))
		for _, i := range order {
			x.sendFiles(versions[i])
		}
		x.restartStore(setTakeover(false))
		x.runMaintenance()
		x.expectTree(map[string]*sourceFile{original.outputName(): original, versions[1].versionName("a"): versions[1]})
		requireSuccess(t, verifyDeliveries(t, x.store))
	}
}

func TestVersionThatWasDamagedWhileUnconfirmedDoesNotTakeThePath(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 10)
	x.restartStore(setTakeover(true))
	x.sendFiles(f)
	x.flipBit("/"+f.versionName("a"), 0)
	requireSuccess(t, x.fs.Chtimes("/"+f.versionName("a"), f.ModTime))
	x.restartStore(setTakeover(false))
	x.runMaintenance()
	if err := verifyDeliveries(t, x.store); !errors.Is(err, delivery.ErrChanged) || requireValue(tree.ExistsAny(x.fs, "/"+f.outputName())) {
		t.Errorf("the verification returned %v, expected delivery.ErrChanged and no file at the path", err)
	}
}

func TestUnrecordedVersionWithTheHashOfTheLatestIsReplaced(t *testing.T) {
	x, recorded, newest := newMemoryFixture(t), newSource(1, "a", 10), newSource(3, "a", 30)
	x.sendFiles(recorded)
	x.writeFile(recorded.versionName("a"), recorded.content)
	requireSuccess(t, x.fs.Chtimes("/"+recorded.versionName("a"), recorded.ModTime), x.fs.Chtimes("/"+recorded.outputName(), newest.ModTime))
	x.restartStore(setTakeover(false))
	x.sendFiles(newest)
	x.expectTree(map[string]*sourceFile{recorded.versionName("a"): recorded, newest.versionName("a.replaced"): recorded, newest.outputName(): newest})
}

func TestFaultsDuringConfirmationGiveThePathExactlyOnce(t *testing.T) {
	t.Parallel()
	setK1 := func(f *sourceFile) { f.K = 1 }
	older, newer := newSource(1, "d/a", 10, setK1), newSource(2, "d/a", 20, setK1)
	runStore := func(fileSystem vfs.FS, isAnswerAwaited bool, files ...*sourceFile) error {
		store, _, err := openStore(fileSystem, memoryLayout, setTakeover(isAnswerAwaited))
		if err != nil {
			return err
		}
		for _, f := range files {
			err = errors.Join(err, writePieces(store, f, 0), commitAll(store))
		}
		return errors.Join(err, store.deliveries.ReviewUnconfirmed(), store.deliveries.ReviewUnconfirmed(), store.Close())
	}
	for _, hasUplink := range []bool{false, true} {
		confirmFile := func(fileSystem vfs.FS) error {
			if hasUplink {
				fileSystem = addUplink(fileSystem)
			}
			return runStore(fileSystem, false)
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
						runStore(fileSystem, false, older), runStore(fileSystem, true, newer))
				},
				Run:   confirmFile,
				Check: func(fileSystem vfs.FS) error { return errors.Join(confirmFile(fileSystem), checkFiles(fileSystem)) },
			}
		})
	}
}
