package store

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"courier/internal/base/store/staging"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// removeOutput deletes the delivered files and the directories of station north, as an uplink that moves them does.
func (x *fixture) removeOutput() {
	x.t.Helper()
	var removeChildren func(directory string)
	removeChildren = func(directory string) {
		children, _ := x.fs.ReadDir(directory) // A file has none.
		for _, child := range children {
			removeChildren(directory + "/" + child.Name())
			requireSuccess(x.t, x.fs.Remove(directory+"/"+child.Name()))
		}
	}
	removeChildren("/delivered/north")
}

func (x *fixture) expectOutcome(f *sourceFile, expected history.Outcome) {
	x.t.Helper()
	if entry := requireValue(x.store.history.GetEntry(f.ID)); entry == nil || entry.Outcome != expected {
		x.t.Errorf("the entry of file %s is %+v, expected the outcome %d", f.ID, entry, expected)
	}
}

func collectIDs(files ...*sourceFile) (ids custody.IDSet) {
	for _, f := range files {
		ids = ids.Union(custody.NewIDSet(f.ID))
	}
	return ids
}

func TestFileThatChangesAfterItsHashIsNotDelivered(t *testing.T) {
	memory, f := vfs.NewMemory(), newSource(1, "a", 3000)
	var damage sync.Once
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) (err error) {
		if op == vfs.OpMkdir && path == "/delivered/north" { // after the intent, and before the rename
			damage.Do(func() {
				file := requireValue(memory.OpenFile(getStagedPath(f.ID, staging.DataSuffix), os.O_RDWR, 0))
				_, err = file.WriteAt([]byte{^f.content[0]}, 0)
				err = errors.Join(err, file.Close())
			})
		}
		return err
	}), "/")
	_ = errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)) // The checks below judge the result.
	x.runMaintenance()
	x.expectAcks()
	x.expectTree(nil)
	x.sendPieces(f, 3)
	x.expectAcks(f)
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestFailedRenameWhoseFileAnUplinkHasTakenIsADelivery(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ETIMEDOUT} {
		memory, f := vfs.NewMemory(), newSource(1, "a", 10)
		x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
			if op == vfs.OpRename && path == "/delivered/north/a" {
				return errors.Join(errno, memory.Rename(getStagedPath(f.ID, staging.DataSuffix), "/uploaded"))
			}
			return nil
		}), "/")
		x.sendFiles(f)
		x.expectAcks(f)
	}
}

func TestStagedFileThatIsDeletedAfterItsHashIsNotAcked(t *testing.T) {
	memory, f := vfs.NewMemory(), newSource(1, "a", 10)
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
		if op == vfs.OpMkdir && path == "/delivered/north" {
			return vfs.RemoveIfExists(memory, getStagedPath(f.ID, staging.DataSuffix))
		}
		return nil
	}), "/")
	if err := errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Commit() = %v, expected ErrNotExist", err)
	}
	x.expectAcks()
}

func TestOlderFileDoesNotTakeThePathOfAMovedTree(t *testing.T) {
	for _, paths := range [][2]string{{"survey", "survey/2027/a"}, {"survey/2027/a", "survey"}} {
		x, older, newer := newMemoryFixture(t), newSource(1, paths[0], 10), newSource(2, paths[1], 20)
		x.sendFiles(newer)
		x.removeOutput()
		x.restartStore()
		x.sendFiles(older)
		x.expectOutcome(older, history.Late)
	}
}

func TestRevertAfterAMovedTreeTakesThePath(t *testing.T) {
	for _, paths := range [][2]string{{"survey", "survey/2027/a"}, {"survey/2027/a", "survey"}} {
		x, original := newMemoryFixture(t), newSource(1, paths[0], 10)
		revert := newSource(3, paths[0], 0, copyContentOf(original))
		for _, f := range []*sourceFile{original, newSource(2, paths[1], 20), revert, newSource(4, paths[0], 0, copyContentOf(original))} {
			x.removeOutput()
			x.sendFiles(f)
		}
		x.expectOutcome(revert, history.Delivered)
		x.expectTree(nil) // The last file is a duplicate.
	}
}

func TestOlderVersionDoesNotTakeThePathAfterAConflict(t *testing.T) {
	x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	x.writeFile(newer.outputName(), []byte("a file of the user"))
	x.sendFiles(newer)
	x.removeOutput()
	x.sendFiles(older)
	x.expectTree(map[string]*sourceFile{older.versionName("a"): older, newer.versionName("a"): newer})
}

func TestFileSentAgainTakesThePathAfterItsLaterDuplicate(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	x.sendFiles(original)
	x.removeOutput()
	again := newSource(2, "a", 0, copyContentOf(original), func(f *sourceFile) { f.Again = true })
	x.sendFiles(newSource(3, "a", 0, copyContentOf(original)))
	x.sendFiles(again)
	x.expectTree(map[string]*sourceFile{again.outputName(): again})
}

// newOldResend returns a resend of which the station does not know that it is the newest version.
func newOldResend(sequence uint32, repeated *sourceFile) *sourceFile {
	return newSource(sequence, repeated.Path, 0, copyContentOf(repeated), func(f *sourceFile) { f.ResendOf, f.Version = repeated.ID, repeated.Version })
}

func TestOldResendTakesThePathUntilANewerVersionArrives(t *testing.T) {
	x, older, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	x.sendFiles(older)
	resend := older
	for _, sequence := range []uint32{3, 4} { // The second resend repeats the first, whose ID follows that of newer.
		x.removeOutput()
		requireSuccess(t, x.store.deliveries.RecordResendRequest(collectIDs(resend)))
		resend = newOldResend(sequence, resend)
		x.sendFiles(resend)
		x.expectTree(map[string]*sourceFile{resend.outputName(): resend})
		x.restartStore()
	}
	x.sendFiles(newer)
	x.expectOutcome(newer, history.Delivered)

	x.removeOutput()
	requireSuccess(t, x.store.deliveries.RecordResendRequest(collectIDs(resend)))
	resend = newOldResend(5, resend)
	x.sendFiles(resend)
	x.expectOutcome(resend, history.Late)
}

func TestOldResendAtARestoredBaseIsJudgedByItsOriginal(t *testing.T) {
	original, successor := newSource(1, "a", 10), newSource(2, "a", 20)
	firstResend := newOldResend(3, original)
	all := collectIDs(original, successor, firstResend)
	const waits = history.Unconfirmed
	for name, test := range map[string]struct {
		repeated *sourceFile
		acked    custody.IDSet
		export   testExport
		expected history.Outcome
	}{
		"only version":                                {original, collectIDs(original), testExport{rows: []*sourceFile{original}}, history.Delivered},
		"restored station":                            {original, collectIDs(original), testExport{[]*sourceFile{original}, true}, waits},
		"offered successor":                           {original, collectIDs(original), testExport{rows: []*sourceFile{original, successor}}, waits},
		"delivered successor":                         {original, all, testExport{rows: []*sourceFile{original, successor, firstResend}}, history.Late},
		"ack that the station has forgotten":          {original, collectIDs(original, successor), testExport{[]*sourceFile{original}, true}, waits},
		"forgotten resend":                            {firstResend, collectIDs(original, firstResend), testExport{rows: []*sourceFile{original, firstResend}}, history.Delivered},
		"forgotten resend with a delivered successor": {firstResend, all, testExport{rows: []*sourceFile{original, successor, firstResend}}, history.Late},
	} {
		t.Run(name, func(t *testing.T) {
			x, resend := newMemoryFixture(t), newOldResend(4, test.repeated)
			for round := range 2 {
				if x.restoreBase(newAnsweredState(4, test.acked), test.export); round == 0 {
					requireSuccess(t, x.store.deliveries.RecordResendRequest(collectIDs(test.repeated)))
				}
				x.sendFiles(resend)
				if x.runMaintenance(); test.expected == waits {
					x.expectUndecided(resend)
				} else {
					x.expectOutcome(resend, test.expected)
				}
			}
			if test.expected == waits {
				x.acceptVersions()
				x.expectTree(map[string]*sourceFile{resend.outputName(): resend})
			}
		})
	}
}

func TestInquiryIsNoDuplicateWhileAForgottenVersionIsPossible(t *testing.T) {
	original := newSource(1, "day", 100)
	inquiry := newSourceChain(3).addVersion(0).withEdit(func(f *sourceFile) {
		f.SHA256, f.ModTime, f.Delta.ChangedAt = original.SHA256, original.ModTime, original.AcceptedAt+1
		f.Delta.Kind, f.Delta.KnownBytes, f.Delta.Checksum = manifest.DeltaInquiry, 100, manifest.UpdateChecksum(0, original.content)
	})
	for _, hasForgottenAck := range []bool{false, true} {
		for _, isMoved := range []bool{false, true} {
			x := newChainFixture(t, vfs.NewMemory())
			x.sendFiles(original)
			if isMoved {
				x.removeOutput()
			}
			known := collectIDs(original)
			if hasForgottenAck {
				known = collectIDs(original, newSource(2, "day", 10))
			}
			x.restartStore(newAnsweredState(3, known).install)
			x.sendFiles(newChunkSource(0, testExport{wasRestored: true}.buildChunk()))
			x.sendFiles(inquiry)
			switch {
			case !hasForgottenAck:
				x.expectOutcome(inquiry, history.Duplicate)
			case isMoved: // The station then sends the content.
				x.runMaintenance()
				if !x.unusable.Load().Contains(manifest.MarkUnusable(inquiry.ID)) {
					t.Errorf("the unusable IDs are %v, expected the inquiry", x.unusable.Load())
				}
			default: // The hook then uploads the file at the path again.
				x.expectOutcome(inquiry, history.Delivered)
			}
		}
	}
}

func TestRestoredBaseReplacesTheFileOfAnOpenRowButNoOther(t *testing.T) {
	recorded, offered, foreign := newSource(1, "a", 10), newSource(2, "b", 20), newSource(9, "b", 20)
	for name, test := range map[string]struct {
		occupant *sourceFile
		hasHook  bool
		expected history.Outcome
	}{
		"content of the row":      {offered, false, history.Delivered},
		"other content":           {foreign, false, history.Conflict},
		"possible stub of a hook": {foreign, true, history.Delivered},
	} {
		t.Run(name, func(t *testing.T) {
			x, candidate, state := newMemoryFixture(t), newSource(3, "b", 40), newAnsweredState(3, collectIDs(recorded))
			x.sendFiles(recorded)
			state.archival.IsRequired = test.hasHook
			x.restoreBase(state, testExport{rows: []*sourceFile{offered}})
			x.writeFile("delivered/north/b", test.occupant.content)
			x.sendFiles(candidate)
			x.expectOutcome(candidate, test.expected)
		})
	}
}

func TestRestoredBaseReplacesOnlyFilesThatMayBeForgottenDeliveries(t *testing.T) {
	recorded, forgotten, foreign := newSource(1, "a", 10), newSource(2, "a", 20), newSource(9, "a", 30)
	known, ofOtherPath := collectIDs(recorded, forgotten), newSource(2, "b", 20)
	for name, test := range map[string]struct {
		path, occupantPath string
		acked              custody.IDSet
		export             testExport
		expected           history.Outcome
	}{
		"edited file":                   {"a", "a", collectIDs(recorded), testExport{}, history.Conflict},
		"foreign directory":             {"b", "b/plot", collectIDs(recorded), testExport{}, history.Conflict},
		"another path is forgotten":     {"a", "a", known, testExport{rows: []*sourceFile{ofOtherPath}}, history.Conflict},
		"a third path is forgotten":     {"c", "c", known, testExport{rows: []*sourceFile{ofOtherPath}}, history.Conflict},
		"forgotten file of a new path":  {"b", "b", known, testExport{rows: []*sourceFile{ofOtherPath}}, history.Delivered},
		"station that has lost a store": {"a", "a", collectIDs(recorded), testExport{wasRestored: true}, history.Delivered},
		"forgotten version":             {"a", "a", known, testExport{rows: []*sourceFile{forgotten}}, history.Delivered},
	} {
		t.Run(name, func(t *testing.T) {
			x, candidate := newMemoryFixture(t), newSource(3, test.path, 40)
			x.sendFiles(recorded)
			x.restoreBase(newAnsweredState(3, test.acked), test.export)
			x.writeFile("delivered/north/"+test.occupantPath, foreign.content)
			x.sendFiles(candidate)
			x.expectOutcome(candidate, test.expected)
		})
	}
}

func TestRestoredBaseDoesNotWriteTheVersionAtThePathAgain(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	x.sendFiles(original)
	x.restoreBase(newAnsweredState(2, collectIDs(original)), testExport{wasRestored: true})
	repeat := newSource(2, "a", 0, copyContentOf(original))
	x.sendFiles(repeat)
	x.expectOutcome(repeat, history.Delivered)
	x.expectTree(map[string]*sourceFile{original.outputName(): original})
}

func TestRestartKeepsAPendingFileAndNoDeliveredReplacement(t *testing.T) {
	x, chain := newChainFixture(t, vfs.NewMemory()), newSourceChain(1)
	first, second, third := chain.addVersion(100), chain.addVersion(100), chain.addVersion(100)
	x.sendFiles(first)
	x.sendFiles(second.newReplacement())
	x.runMaintenance()
	pending := newSource(9, "b", 3000, func(f *sourceFile) { f.HasSuccessor = true })
	x.sendFiles(third)
	x.sendPieces(pending, 0)
	x.restartStore()
	x.expectPieces(pending, 0)
	if ids := listStagedIDs(x.store); !slices.Equal(ids, []manifest.FileID{pending.ID}) {
		t.Errorf("staged IDs = %v, expected only %s", ids, pending.ID)
	}
}

func TestVersionThatWaitedDoesNotReplaceAForeignFile(t *testing.T) {
	x, f, foreign := newMemoryFixture(t), newSource(1, "a", 10), newSource(9, "a", 30)
	x.restartStore(setTakeover(true))
	x.sendFiles(f)
	x.writeFile(foreign.outputName(), foreign.content)
	x.restoreBase(newAnsweredState(2, custody.IDSet{}), testExport{rows: []*sourceFile{f}})
	x.expectTree(map[string]*sourceFile{foreign.outputName(): foreign, f.versionName("a"): f})
}

func TestRestoredBaseReplacesItsOwnOlderDelivery(t *testing.T) {
	for _, path := range []string{"d/a", "d"} {
		x, older, latest, candidate := newMemoryFixture(t), newSource(1, "d/a", 10), newSource(2, "d/a", 20), newSource(3, path, 30)
		x.sendFiles(older)
		x.sendFiles(latest)
		x.writeFile(older.outputName(), older.content) // The backup of the tree is older than that of the history.
		requireSuccess(t, x.fs.Chtimes("/"+older.outputName(), older.ModTime))
		known := collectIDs(older, latest)
		x.restoreBase(newAnsweredState(3, known), testExport{})
		x.sendFiles(candidate)
		x.expectOutcome(candidate, history.Delivered)
	}
}

func TestRestoredBaseReplacesAnOpenRowAtAnAncestorOrADescendant(t *testing.T) {
	for _, paths := range [][2]string{{"b", "b/c"}, {"b/c", "b"}} {
		for isForeign, expected := range map[bool]history.Outcome{false: history.Delivered, true: history.Conflict} {
			x, offered, candidate := newMemoryFixture(t), newSource(1, paths[0], 20), newSource(2, paths[1], 40)
			x.restoreBase(newAnsweredState(2, custody.IDSet{}), testExport{rows: []*sourceFile{offered}})
			x.writeFile(offered.outputName(), map[bool][]byte{false: offered.content, true: []byte("a file of a user")}[isForeign])
			x.sendFiles(candidate)
			x.expectOutcome(candidate, expected)
		}
	}
}
