package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// recordUploads returns a hook that moves each file away, and appends its COURIER_PATH and its size to uploads.
func (x *fixture) recordUploads(uploads *[]string) func(*Options) {
	return setHook(func(n upload.Notification) error {
		content, _ := vfs.ReadFile(x.fs, n.Destination) // A missing file is empty.
		*uploads = append(*uploads, fmt.Sprint(n.ListVariables()["COURIER_PATH"], " ", len(content)))
		return vfs.RemoveIfExists(x.fs, n.Destination)
	})
}

func (x *fixture) failHook() {
	x.restartStore(setHook(func(upload.Notification) error { return errors.New("exit status 1") }))
}

func TestFilesWaitUntilEveryChunkIsImported(t *testing.T) {
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		x, older, newer, other := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20), newSource(3, "b", 10)
		state := newAnsweredState(4, collectIDs(newer))
		x.restartStore(state.install)
		x.sendFiles(older, other)
		for step, index := range order {
			x.expectTree(nil)
			if count := x.store.GetSummary().UnconfirmedFiles; count != 2 {
				t.Errorf("after %d chunks, UnconfirmedFiles = %d, expected 2", step, count)
			}
			chunk := testExport{rows: []*sourceFile{older, newer, other}}.buildChunk()
			chunk.Rows = [][]history.Entry{chunk.Rows[:1], chunk.Rows[1:]}[index]
			x.sendFiles(newChunkSource(uint32(index), chunk))
			if hasReceipt := x.observed.delivered[export.GetReceiptID(7, 9, custody.TakeoverID{})]; hasReceipt != (step == 1) {
				t.Errorf("after %d chunks, the presence of the receipt is %t", step+1, hasReceipt)
			}
			x.restartStore(state.install)
		}
		x.expectTree(map[string]*sourceFile{older.versionName("a"): older, other.outputName(): other})
	}
}

func TestVersionWaitsForItsOfferedSuccessor(t *testing.T) {
	older, newer := newSource(1, "a", 10), newSource(2, "a", 20)
	for name, test := range map[string]struct {
		resolve  func(*fixture)
		expected map[string]*sourceFile
	}{
		"its late ack": {func(x *fixture) {
			x.restartStore(newAnsweredState(3, collectIDs(newer)).install)
			x.runMaintenance()
		}, map[string]*sourceFile{older.versionName("a"): older}},
		"its delivery": {func(x *fixture) {
			x.sendFiles(newer)
			requireSuccess(t, x.store.RemoveSettled(custody.IDSet{}.Contains))
		}, map[string]*sourceFile{older.versionName("a"): older, newer.outputName(): newer}},
		"the operator": {(*fixture).acceptVersions, map[string]*sourceFile{older.outputName(): older}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			x.restoreBase(newAnsweredState(3, custody.IDSet{}), testExport{rows: []*sourceFile{older, newer}})
			x.sendFiles(older)
			x.runMaintenance()
			x.expectTree(nil)
			x.expectUndecided(older)
			test.resolve(x)
			x.waitForDeliveries()
			x.expectTree(test.expected)
			x.expectUndecided()
		})
	}
}

func TestChainOfOfferedDeltasNeedsNoReplacement(t *testing.T) {
	x, chain := newChainFixture(t, vfs.NewMemory()), newSourceChain(1)
	versions := []*sourceFile{chain.addVersion(3000), chain.addVersion(100, manifest.Extent{Start: 10, End: 20}), chain.addVersion(100, manifest.Extent{Start: 30, End: 40})}
	x.restoreBase(newAnsweredState(9, custody.IDSet{}), testExport{rows: versions})
	for _, f := range versions {
		x.sendFiles(f)
	}
	requireSuccess(t, x.store.RemoveSettled(custody.IDSet{}.Contains))
	x.waitForDeliveries()
	x.runMaintenance()
	for index, f := range versions {
		x.expectOutcome(f, []history.Outcome{history.Late, history.Late, history.Delivered}[index])
	}
	requireSuccess(t, verifyDeliveries(t, x.store))
}

func TestOnlyNewFilesOfAStationWithoutRowsAreDelivered(t *testing.T) {
	x, inFlight, later := newMemoryFixture(t), newSource(1, "a", 10), newSource(3, "c", 10)
	state := newAnsweredState(3, collectIDs(newSource(2, "b", 10)))
	state.answer.HasVersionList = true
	x.restartStore(state.install)
	x.sendFiles(inFlight, later)
	x.expectTree(map[string]*sourceFile{later.outputName(): later})
	x.restoreBase(state, testExport{rows: []*sourceFile{inFlight, newSource(2, "b", 10)}}) // after its upgrade
	x.expectTree(map[string]*sourceFile{inFlight.outputName(): inFlight, later.outputName(): later})
}

func TestHookThatWasPendingInABackupWaitsForTheRows(t *testing.T) {
	f, successor := newSource(1, "a", 10), newSource(2, "a", 20)
	for name, test := range map[string]struct {
		acked    custody.IDSet
		export   testExport
		expected []string
	}{
		"no later version":  {collectIDs(f), testExport{}, []string{"a 10"}},
		"offered successor": {collectIDs(f), testExport{rows: []*sourceFile{successor}}, nil},
		"restored station":  {collectIDs(f), testExport{wasRestored: true}, nil},
		// The backup has no file in the versions directory, and the earlier base has archived the successor.
		"delivered successor": {collectIDs(f, successor), testExport{rows: []*sourceFile{successor}}, []string{f.ID.String() + "-a 0"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			x, state := newMemoryFixture(t), newAnsweredState(3, test.acked)
			x.failHook()
			x.sendFiles(f)
			var uploads []string
			state.archival = custody.Archival{HasHook: true, Archived: collectIDs(successor)}
			x.restartStore(state.install, x.recordUploads(&uploads))
			if synctest.Wait(); len(uploads) > 0 {
				t.Errorf("%s: the hook ran for %q before the import", name, uploads)
			}
			x.sendFiles(newChunkSource(0, test.export.buildChunk()))
			if synctest.Wait(); !slices.Equal(uploads, test.expected) {
				t.Errorf("%s: the hook ran for %q, expected %q", name, uploads, test.expected)
			}
			x.acceptVersions()
			if synctest.Wait(); test.expected == nil && (!slices.Equal(uploads, []string{"a 10"}) || !x.isDurablyArchived(f)) {
				t.Errorf("%s: after the operator's confirmation the hook ran for %q, expected one upload as current", name, uploads)
			}
		})
	}
}

func TestDuplicateFromARestoredStationConfirmsAPendingHook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f := newMemoryFixture(t), newSource(1, "a", 10)
		x.failHook()
		x.sendFiles(f)
		var uploads []string
		x.restoreBase(newAnsweredState(2, collectIDs(f)), testExport{wasRestored: true}, x.recordUploads(&uploads))
		synctest.Wait()
		x.sendFiles(newSource(2, "a", 0, copyContentOf(f)))
		requireSuccess(t, x.store.RemoveSettled(custody.IDSet{}.Contains))
		if synctest.Wait(); !slices.Contains(uploads, "a 10") || !x.isDurablyArchived(f) {
			t.Errorf("the hook ran for %q, expected an upload as current", uploads)
		}
	})
}

func TestHookRunsForAnImportedFileUnlessTheEarlierBaseHasItsResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, files := newMemoryFixture(t), []*sourceFile{newSource(1, "archived", 10), newSource(2, "exempt", 10), newSource(3, "pending", 10)}
		for _, f := range files {
			x.writeFile(f.outputName(), f.content)
		}
		var uploads []string
		state := newAnsweredState(4, collectIDs(files...))
		state.archival = custody.Archival{HasHook: true, Archived: collectIDs(files[0]), Exempt: collectIDs(files[1])}
		x.restoreBase(state, testExport{rows: files}, x.recordUploads(&uploads))
		if synctest.Wait(); !slices.Equal(uploads, []string{"pending 10"}) {
			t.Errorf("the hook ran for %q, expected only the pending file", uploads)
		}
	})
}

func TestVersionsThatWaitedAreOrderedByTheirNewestIDs(t *testing.T) {
	original := newSource(1, "a", 10)
	versions := []*sourceFile{original, newSource(2, "a", 20), newSource(3, "a", 0, copyContentOf(original))}
	for _, order := range ordersOfThree {
		x := newMemoryFixture(t)
		x.restoreBase(newAnsweredState(4, custody.IDSet{}), testExport{rows: versions})
		for _, i := range order {
			x.sendFiles(versions[i])
		}
		requireSuccess(t, x.store.RemoveSettled(custody.IDSet{}.Contains))
		x.waitForDeliveries()
		x.expectTree(map[string]*sourceFile{original.outputName(): original, versions[1].versionName("a"): versions[1]})
		requireSuccess(t, verifyDeliveries(t, x.store))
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

func TestReceiptThatTheBaseLacksBeginsAnotherTakeover(t *testing.T) {
	x, state := newMemoryFixture(t), newAnsweredState(1, custody.NewIDSet(export.GetReceiptID(7, 9, custody.TakeoverID{})))
	x.restartStore(state.install)
	if x.runMaintenance(); !state.IsHeld(newSource(1, "a", 10).ID) {
		t.Error("the base has reported no loss, expected one, because the station will not export again")
	}
}

func TestMalformedExportIsAckedWithoutAReceipt(t *testing.T) {
	foreign := testExport{rows: []*sourceFile{newSource(1, "a", 10, func(f *sourceFile) { f.ID.Station++ })}}
	for name, e := range map[string]testExport{"row of another station": foreign, "invalid path": {rows: []*sourceFile{newSource(1, "../a", 10)}}} {
		x := newMemoryFixture(t)
		x.restoreBase(newAnsweredState(2, collectIDs(e.rows...)), e)
		if len(x.observed.delivered) != 1 || !x.observed.delivered[testExportID] || !x.store.history.CollectIDs().IsEmpty() {
			t.Errorf("%s: the acks are %v, expected only the payload and an empty history", name, x.observed.delivered)
		}
	}
}

func TestFaultsDuringAnImportNeverGiveThePathToAnOlderVersion(t *testing.T) {
	t.Parallel()
	setK1 := func(f *sourceFile) { f.K = 1 }
	older, acked, offered := newSource(1, "a", 10, setK1), newSource(2, "a", 20), newSource(3, "b", 20, setK1)
	chunk := newChunkSource(0, testExport{rows: []*sourceFile{older, acked, offered}}.buildChunk())
	runStore := func(fileSystem vfs.FS) error {
		store, _, err := openStore(fileSystem, memoryLayout, newAnsweredState(4, collectIDs(acked)).install)
		if err != nil {
			return err
		}
		for _, f := range []*sourceFile{older, chunk, offered} {
			err = errors.Join(err, writePieces(store, f, 0), commitAll(store))
		}
		return errors.Join(err, commitAll(store), store.Close())
	}
	vfstest.Run(t, func() vfstest.Trial {
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error { return Initialize(fileSystem, memoryLayout, true) },
			Run:     runStore,
			Check: func(fileSystem vfs.FS) error {
				runErr := runStore(fileSystem)
				files, err := readTree(fileSystem, memoryLayout.OutputDirectory, memoryLayout.GetVersionsDirectory())
				if len(files) != 2 || files["/"+older.versionName("a")] == nil || files["/"+offered.outputName()] == nil {
					return fmt.Errorf("the files are %x, expected the older version in versions/ and the offered file at its path (error %w)", files, runErr)
				}
				return errors.Join(runErr, err)
			},
		}
	})
}

func TestImportedRepeatIsADuplicateWhileItsOriginalAwaitsTheHook(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	repeat := newSource(2, "a", 10).withEdit(func(f *sourceFile) { f.SHA256, f.ModTime = original.SHA256, original.ModTime })
	state := newAnsweredState(3, collectIDs(original, repeat))
	state.archival = custody.Archival{HasHook: true, IsRequired: true}
	x.restoreBase(state, testExport{rows: []*sourceFile{original, repeat}})
	x.expectOutcome(original, history.Delivered)
	x.expectOutcome(repeat, history.Duplicate)
}

func TestRevertAfterAnOpenRowIsNoDuplicateOnceTheOperatorAccepts(t *testing.T) {
	x, original, offered := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	revert := newSource(1, "a", 10).withEdit(func(f *sourceFile) { f.ID.Sequence, f.Version = 3, offered.Version+1 })
	x.sendFiles(original)
	requireSuccess(t, x.fs.Remove("/"+original.outputName()))
	x.restoreBase(newAnsweredState(3, collectIDs(original)), testExport{rows: []*sourceFile{offered}})
	x.acceptVersions()
	x.sendFiles(revert)
	x.expectOutcome(revert, history.Delivered)
}

func TestLateAckOfAnOlderVersionWithTheSameBytesKeepsItsTime(t *testing.T) {
	x, older := newMemoryFixture(t), newSource(1, "a", 10)
	touched := newSource(2, "a", 0, copyContentOf(older), func(f *sourceFile) { f.ModTime = older.ModTime.Add(time.Hour) })
	x.restoreBase(newAnsweredState(2, custody.IDSet{}), testExport{rows: []*sourceFile{older}})
	x.sendFiles(touched)
	x.restartStore(newAnsweredState(2, collectIDs(older, touched)).install)
	x.runMaintenance()
	x.expectOutcome(older, history.Late)
	if entry := requireValue(x.store.history.GetEntry(older.ID)); !entry.ModTime.Equal(older.ModTime) {
		t.Errorf("ModTime = %v, expected %v", entry.ModTime, older.ModTime)
	}
}

func TestDuplicateIsArchivedWithACopyThatTheEarlierBaseHasArchived(t *testing.T) {
	for _, isStatementLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			x, original := newMemoryFixture(t), newSource(1, "a", 10)
			repeat, state := newSource(2, "a", 0, copyContentOf(original)), newAnsweredState(3, collectIDs(original))
			x.failHook()
			x.sendFiles(original)
			x.removeOutput() // as the hook of the earlier base did
			earlier := custody.Archival{HasHook: true, IsRequired: true, Archived: collectIDs(original)}
			if !isStatementLate {
				state.archival = earlier
			}
			x.restoreBase(state, testExport{rows: []*sourceFile{repeat}}, x.recordUploads(new([]string)))
			x.sendFiles(repeat)
			synctest.Wait()
			x.expectOutcome(repeat, history.Duplicate)
			if isStatementLate {
				state = newAnsweredState(3, collectIDs(original, repeat))
				state.archival = earlier
				x.restartStore(state.install, x.recordUploads(new([]string)))
				synctest.Wait()
			}
			if !x.store.deliveries.ListUploaded().Contains(repeat.ID) {
				t.Errorf("the duplicate is not archived (late statement: %t)", isStatementLate)
			}
		})
	}
}

func TestUnarchivedRepeatOfAnArchivedFileIsImportedAsADeliveryOnlyIfItMayBeARevert(t *testing.T) {
	original, between := newSource(1, "a", 10), newSource(2, "a", 20)
	repeat := newSource(3, "a", 0, copyContentOf(original))
	for name, test := range map[string]struct {
		chunks   [][]*sourceFile
		expected history.Outcome
	}{
		"no version in between":     {[][]*sourceFile{{original, repeat}}, history.Duplicate},
		"open row in between":       {[][]*sourceFile{{original, between, repeat}}, history.Delivered},
		"row in between comes last": {[][]*sourceFile{{original, repeat}, {between}}, history.Delivered},
	} {
		t.Run(name, func(t *testing.T) {
			x, state := newMemoryFixture(t), newAnsweredState(4, collectIDs(original, repeat))
			state.archival = custody.Archival{HasHook: true, IsRequired: true, Archived: collectIDs(original)}
			x.restartStore(state.install)
			for index, rows := range test.chunks {
				chunk := testExport{rows: rows}.buildChunk()
				chunk.Exported = collectIDs(slices.Concat(test.chunks...)...)
				x.sendFiles(newChunkSource(uint32(index), chunk))
			}
			x.expectOutcome(repeat, test.expected)
		})
	}
}

func TestRequestedResendOfALostStoreDoesNotWaitIfTheNewStoreHasRepeatedIt(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	resend := newSource(2, "a", 0, copyContentOf(original), func(f *sourceFile) { f.Again = true })
	repeat := newSource(3, "a", 0, copyContentOf(original))
	x.sendFiles(original)
	x.removeOutput()
	x.restoreBase(newAnsweredState(3, collectIDs(original, repeat)), testExport{rows: []*sourceFile{repeat}, wasRestored: true})
	x.expectOutcome(repeat, history.Duplicate)
	x.sendFiles(resend)
	x.expectUndecided()
	x.expectTree(map[string]*sourceFile{resend.outputName(): resend})
}

// Another program has taken the original before its hook ran, and the station has lost the row of the version in between.
func TestImportedRevertIsNoDuplicateOfAnUnarchivedCopy(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	revert := newSource(3, "a", 0, copyContentOf(original), func(f *sourceFile) { f.ID.Epoch++ })
	x.sendFiles(original)
	x.removeOutput()
	state := newAnsweredState(4, collectIDs(original, newSource(2, "a", 20), revert))
	state.archival = custody.Archival{HasHook: true, IsRequired: true}
	x.restoreBase(state, testExport{rows: []*sourceFile{revert}, wasRestored: true})
	x.expectOutcome(revert, history.Delivered)
}
