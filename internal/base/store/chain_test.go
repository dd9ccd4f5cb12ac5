package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

func TestAbandonedGrowingFileBecomesAnUnfinishedVersionAndStaysUsable(t *testing.T) {
	notifications := make(chan upload.Notification, 2)
	x := newChainFixture(t, vfs.NewMemory(), func(options *Options) {
		options.Notify = func(_ context.Context, n upload.Notification) error {
			err := options.FS.Rename(n.Destination, "/uploaded")
			notifications <- n
			return err
		}
	})
	expectUpload := func(f *sourceFile, isFinished bool) {
		t.Helper()
		n := <-notifications
		if n.IsCurrent != isFinished || n.IsUnfinished == isFinished || n.SHA256 != sha256.Sum256(f.content) ||
			!bytes.Equal(requireValue(vfs.ReadFile(x.fs, "/uploaded")), f.content) {
			t.Errorf("the hook got %v, expected the content of %s, finished and current: %t", n.ListVariables(), f.ID, isFinished)
		}
	}
	source := newSourceChain(0)
	first, last, version := source.addIncrement(100), source.addIncrement(200), source.addVersion(50)
	x.sendFiles(first, last)
	x.advanceClock(6 * day)
	x.releaseBasisFiles()
	if files := x.store.ListGrowing(history.Filter{}); len(files) != 1 || files[0].SizeBytes != 300 || files[0].Location != growingFileName {
		t.Fatalf("ListGrowing() = %+v, expected 300 bytes at %s", files, growingFileName)
	}
	x.advanceClock(2 * day)
	expectUpload(last, false)
	x.expectGrowing(nil)
	x.advanceClock(30 * day)
	x.sendFiles(version)
	expectUpload(version, true)
	x.releaseBasisFiles()
	if files := requireValue(readTree(x.fs, "/basis")); len(files) > 0 {
		t.Errorf("basis files are %v, expected none", slices.Collect(maps.Keys(files)))
	}
}

func TestSupersededGrowingFileIsKeptUnlessItsSuccessorContainsIt(t *testing.T) {
	increment := newSourceChain(0).addIncrement(100)
	extend := func(f *sourceFile) { copy(f.content, increment.content) }
	for name, test := range map[string]struct {
		successor *sourceFile
		isKept    bool
	}{
		"truncated and growing again": {newSourceChain(1).addIncrement(30), true},
		"replaced":                    {newSource(1, "day", 200), true},
		"extended and sent whole":     {newSource(1, "day", 200, extend), false},
	} {
		t.Run(name, func(t *testing.T) {
			x, expected := newChainFixture(t, vfs.NewMemory()), map[string]*sourceFile{}
			x.sendFiles(increment)
			x.sendFiles(test.successor)
			requireSuccess(t, vfs.RemoveIfExists(x.fs, "/"+test.successor.outputName()))
			x.restartStore()
			x.releaseBasisFiles()
			x.runMaintenance()
			if test.isKept {
				expected[increment.versionName("day")] = increment
			}
			x.expectTree(expected)
		})
	}
}

func TestVersionRemovesTheAbandonedFileThatItExtends(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
	x.sendFiles(source.addIncrement(100))
	x.advanceClock(8 * day)
	x.sendFiles(source.addIncrement(100))
	x.expectGrowing(source.content)
	version := source.addVersion(10)
	x.sendFiles(version)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
}

func TestExtendedVersionIsRemovedAfterAHookThatSucceedsOnlyAfterARestart(t *testing.T) {
	setHook := func(err error) func(*Options) {
		return func(options *Options) {
			options.Notify = func(context.Context, upload.Notification) error { return err }
		}
	}
	synctest.Test(t, func(t *testing.T) {
		x, source := newChainFixture(t, vfs.NewMemory(), setHook(errors.New("host is down"))), newSourceChain(0)
		first, second := source.addVersion(100), source.addVersion(10)
		x.sendFiles(first, second)
		x.restartStore(setHook(nil))
		time.Sleep(time.Minute)
		x.runMaintenance()
		x.expectTree(map[string]*sourceFile{second.outputName(): second})
	})
}

func TestVersionWaitsForItsIncrementWithoutATimeout(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
	increment, version := source.addIncrement(100), source.addVersion(10)
	x.sendFiles(version)
	x.advanceClock(40 * day)
	x.expectReport()
	x.sendFiles(increment)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
}

func TestGrowingFileHasThePatchesOfEarlierVersions(t *testing.T) {
	for _, isChained := range []bool{true, false} {
		x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
		source.isChained = isChained
		x.sendFiles(source.addVersion(300), source.addVersion(0, manifest.Extent{Start: 100, End: 109}))
		x.sendFiles(source.addIncrement(50), source.addIncrement(50))
		x.expectGrowing(source.content)
	}
}

func TestCopyWithTheRightChecksumAndAnotherHashIsUnusable(t *testing.T) {
	appendChecksum := func(f *sourceFile) {
		f.content = binary.LittleEndian.AppendUint32(f.content, manifest.UpdateChecksum(0, f.content))
	}
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(2)
	original, overwritten := newSource(0, "original", 100, appendChecksum), newSource(1, "day", 100, appendChecksum)
	source.isChained, source.previous = false, original.ID
	source.known, source.content = original.content, original.content
	reference := source.addVersion(0)
	x.sendFiles(original, overwritten)
	requireSuccess(t, x.fs.Remove("/"+original.outputName()))
	x.sendFiles(reference)
	x.expectReport(manifest.MarkUnusable(reference.ID), source.basisID)
	x.sendFiles(newSource(manifest.FirstPartSequence, "day", 0, copyContentOf(original), func(f *sourceFile) {
		f.Delta = &manifest.Delta{Kind: manifest.DeltaRefill, Basis: source.basisID}
	}))
	x.expectReport()
	x.advanceClock(8 * day)
	x.expectTree(map[string]*sourceFile{reference.outputName(): reference, overwritten.versionName("day"): overwritten})
}

func TestRestartDoesNotResetTheAbandonmentTimeout(t *testing.T) {
	x, increment := newChainFixture(t, vfs.NewMemory()), newSourceChain(0).addIncrement(100)
	x.sendFiles(increment)
	x.advanceClock(6 * day)
	x.restartStore()
	x.advanceClock(2 * day)
	x.expectTree(map[string]*sourceFile{increment.versionName("day"): increment})
}

func TestReplacementIsDeliveredAsItsVersionAndContinuesTheChain(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
	source.addIncrement(100) // It is lost.
	version, next := source.addVersion(10), source.addIncrement(10)
	replacement := version.newReplacement()
	x.sendFiles(version, next)
	requireSuccess(t, x.store.EvictFiles(piece.Eviction{Files: []manifest.FileID{version.ID}}))
	x.expectReport(manifest.MarkUnusable(version.ID))
	requireSuccess(t, x.store.RemoveSettled(custody.NewIDSet(version.ID, manifest.MarkUnusable(version.ID)).Contains))
	x.expectReport()
	x.expectReport() // after the assemblies that the expiry has started
	x.sendFiles(replacement)
	x.expectAcks(version, replacement, next)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
	x.expectGrowing(next.content)
}

func TestVersionAndItsReplacementAreDeliveredOnce(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
	increment, version := source.addIncrement(100), source.addVersion(10)
	replacement := version.newReplacement()
	x.sendFiles(increment)
	x.sendFiles(version, replacement)
	requireSuccess(t, x.store.RemoveSettled(custody.NewIDSet(version.ID).Contains))
	x.expectAcks(increment, version, replacement)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
	x.expectEmptyStaging()
}

func TestBasisOfRelease020IsPinnedUnlessItsVersionWasDelivered(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
		increment := source.addIncrement(100_000)
		expected := map[string]*sourceFile{increment.versionName("day"): increment}
		if isDelivered {
			edited := source.addVersion(0, manifest.Extent{End: 10})
			version := newSource(1, "day", 0, copyContentOf(edited))
			x.sendFiles(version)
			expected = map[string]*sourceFile{version.outputName(): version}
		}
		entry := history.NewEntry(increment.Header, increment.Secret)
		entry.StationName = "north"
		x.writeFile("basis/"+source.basisID.String(), increment.content)
		x.writeFile("basis/"+source.basisID.String()+".entry", statefile.Format("courier basis 1").Encode(history.AppendEntry(nil, entry)))
		requireSuccess(t, x.fs.Chtimes("/basis/"+source.basisID.String(), x.store.options.Now().UTC()))
		x.restartStore()
		x.releaseBasisFiles()
		x.advanceClock(1000 * day)
		x.expectTree(expected)
	}
}

func TestDeltaThatDoesNotDescendFromAckedBytesLeavesThemAsAVersion(t *testing.T) {
	for name, addDelta := range map[string]func(source, fork *sourceChain) *sourceFile{
		"source rewritten":  func(source, _ *sourceChain) *sourceFile { return source.addIncrement(10, manifest.Extent{End: 200}) },
		"shorter increment": func(_, fork *sourceChain) *sourceFile { return fork.addIncrement(50) },
		"longer version":    func(_, fork *sourceChain) *sourceFile { return fork.addVersion(150) },
		"replacement":       func(_, fork *sourceChain) *sourceFile { return fork.addVersion(150).newReplacement() },
	} {
		t.Run(name, func(t *testing.T) {
			x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
			version := source.addVersion(100)
			fork := *source // as a station that is restored to this point
			fork.sequence = 10
			increment := source.addIncrement(100)
			x.sendFiles(version, increment)
			delta := addDelta(source, &fork)
			x.sendFiles(delta)
			x.runMaintenance()
			expected := map[string]*sourceFile{increment.versionName("day"): increment}
			if !delta.Delta.HasReference() {
				expected[version.versionName("day")] = version
			}
			if delta.Delta.IsSpliced() {
				version = delta
			} else {
				x.expectGrowing(delta.content)
			}
			expected[version.outputName()] = version
			x.expectTree(expected)
		})
	}
}

func TestVersionWhoseIncrementIsLostIsBuiltFromANewerDelivery(t *testing.T) {
	source := newSourceChain(0)
	source.addIncrement(100)
	version := source.addVersion(10, manifest.Extent{End: 5})
	unrelated, extended := newSource(2, "day", 200), newSource(3, "day", 200, func(f *sourceFile) { copy(f.content[5:], version.content[5:]) })
	for _, files := range [][]*sourceFile{{version, unrelated, extended}, {unrelated, extended, version}} {
		x := newChainFixture(t, vfs.NewMemory())
		for _, f := range files {
			x.sendFiles(f)
			x.expectReport()
		}
		x.expectAcks(files...)
	}
}

func TestReplacementThatOvertakesEarlierDeltasLeavesThemTheirBasis(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		x, c := newChainFixture(t, vfs.NewMemory()), newSourceChain(1)
		x.sendFiles(c.addVersion(50_000))
		if isPinned {
			x.sendFiles(c.addIncrement(1000))
		}
		increment, overtaken := c.addIncrement(1000, manifest.Extent{End: 100}), c.addVersion(1000)
		requireSuccess(t, x.fs.Remove("/delivered/north/day"))
		x.sendFiles(c.addVersion(1000, manifest.Extent{Start: 200, End: 300}).newReplacement(), increment, overtaken)
		if !x.store.history.Contains(overtaken.ID) {
			t.Errorf("isPinned = %t: the overtaken version is not delivered", isPinned)
		}
	}
}

func TestStartOfAChainThatArrivesAfterAReplacementGetsABasisOfItsOwn(t *testing.T) {
	for _, kind := range []manifest.DeltaKind{manifest.DeltaVersion, manifest.DeltaIncrement} {
		x := newChainFixture(t, vfs.NewMemory(), func(options *Options) { options.IsReferenced = func(history.PathKey) bool { return true } })
		c := newSourceChain(1)
		first, overtaken := c.addDelta(kind, 50_000, nil), c.addVersion(1000)
		x.sendFiles(c.addVersion(1000, manifest.Extent{End: 100}).newReplacement())
		x.sendFiles(first)
		requireSuccess(t, vfs.RemoveIfExists(x.fs, "/"+first.versionName("day")))
		x.sendFiles(overtaken)
		if !x.store.history.Contains(overtaken.ID) {
			t.Errorf("kind %d: the overtaken version is not delivered", kind)
		}
	}
}

func TestDeltaNeedsNoAckOfAPredecessorWhoseContentIsTheBasis(t *testing.T) {
	for index, kind := range []manifest.DeltaKind{manifest.DeltaVersion, manifest.DeltaVersion, manifest.DeltaIncrement} {
		original, restored, c := newChainFixture(t, vfs.NewMemory()), newChainFixture(t, vfs.NewMemory()), newSourceChain(1)
		first, forgotten, next := c.addVersion(50_000), c.addDelta(kind, 1000, nil), c.addVersion(1000, manifest.Extent{End: 100})
		original.sendFiles(first)
		original.sendFiles(forgotten)
		requireSuccess(t, vfs.MkdirAllSynced(restored.fs, "/basis", 0o700))
		for _, entry := range requireValue(original.fs.ReadDir("/basis")) {
			restored.writeFile("/basis/"+entry.Name(), requireValue(vfs.ReadFile(original.fs, "/basis/"+entry.Name())))
		}
		restored.restartStore()
		if arrivesAgainFirst := index == 0; arrivesAgainFirst {
			restored.sendFiles(forgotten)
		}
		restored.sendFiles(next)
		if !restored.store.history.Contains(next.ID) {
			t.Errorf("kind %d: the version waits for a predecessor that the basis has", kind)
		}
		restored.sendFiles(forgotten)
		if kind == manifest.DeltaVersion && !restored.store.history.Contains(forgotten.ID) {
			t.Error("the predecessor can no longer be delivered")
		}
	}
}
