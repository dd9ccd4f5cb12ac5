package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const (
	day             = 24 * time.Hour
	growingFileName = "/growing/north/day"
)

// A sourceChain produces the deltas of the path "day" as a station does.
type sourceChain struct {
	sequence  uint32 // of the next delta; the first also names the basis
	isChained bool
	basisID   manifest.FileID
	previous  manifest.FileID
	known     []byte // what the station's checksums cover
	content   []byte
}

func newSourceChain(firstSequence uint32) *sourceChain {
	return &sourceChain{sequence: firstSequence, isChained: true, basisID: manifest.FileID{Station: 7, Epoch: 9, Sequence: manifest.FirstBasisSequence + firstSequence}}
}

func (c *sourceChain) addIncrement(tailBytes int, patches ...manifest.Extent) *sourceFile {
	return c.addDelta(manifest.DeltaIncrement, tailBytes, patches)
}

func (c *sourceChain) addVersion(tailBytes int, patches ...manifest.Extent) *sourceFile {
	return c.addDelta(manifest.DeltaVersion, tailBytes, patches)
}

// addDelta returns a delta with random literals. Its field content has the whole content.
func (c *sourceChain) addDelta(kind manifest.DeltaKind, tailBytes int, patches []manifest.Extent) *sourceFile {
	delta := &manifest.Delta{
		Kind: kind, IsChained: c.isChained, Basis: c.basisID, Previous: c.previous, KnownBytes: int64(len(c.content)), Patches: manifest.EncodePatches(patches),
	}
	delta.Checksum = requireValue(new(manifest.ReferenceHasher).ComputeChecksum(delta, bytes.NewReader(c.known)))
	f := newSource(c.sequence, "day", len(c.content)-int(delta.CountReferencedBytes())+tailBytes, func(f *sourceFile) { f.K, f.Delta = 1, delta })
	var content bytes.Buffer
	splicer := manifest.NewSplicer(&content, bytes.NewReader(c.content), delta)
	requireValue(splicer.Write(f.payload))
	requireValue(0, splicer.Flush())
	f.content = content.Bytes()
	if kind == manifest.DeltaIncrement {
		f.ID.Sequence += manifest.FirstPartSequence
	} else {
		f.SHA256 = sha256.Sum256(f.content)
		f.Encoding = manifest.Encoding{ContentBytes: f.SizeBytes, Checksum: manifest.UpdateChecksum(0, f.payload)}
	}
	c.known = slices.Concat(c.known, f.content[len(c.known):])
	if c.isChained {
		c.known = f.content
	}
	c.sequence++
	c.previous, c.content = f.ID, f.content
	return f.withEdit(func(*sourceFile) {})
}

// withEdit returns a copy of f that is sealed again after edit.
func (f *sourceFile) withEdit(edit func(*sourceFile)) *sourceFile {
	edited := *f
	edit(&edited)
	edited.manifest = requireValue(manifest.Seal(edited.Header, edited.Secret, baseKey.PublicKey(), zeroSigner{}))
	return &edited
}

// newReplacement returns the part that carries the version f whole.
func (f *sourceFile) newReplacement() *sourceFile {
	return f.withEdit(func(r *sourceFile) {
		r.Replaces = f.ID
		r.ID.Sequence += manifest.FirstPartSequence
		r.payload, r.SizeBytes = f.content, int64(len(f.content))
		r.Encoding = manifest.Encoding{ContentBytes: r.SizeBytes, Checksum: manifest.UpdateChecksum(0, r.payload)}
		r.Delta = &manifest.Delta{Kind: manifest.DeltaVersion, IsChained: true, Basis: f.Delta.Basis}
	})
}

// A chainFixture has a clock, and keeps the newest report of unusable deltas.
type chainFixture struct {
	*fixture
	elapsed  atomic.Int64
	unusable atomic.Pointer[custody.IDSet]
}

func newChainFixture(t *testing.T, disk vfs.FS, edits ...func(*Options)) *chainFixture {
	x := &chainFixture{fixture: newFixture(t, disk, "/")}
	x.restartStore(edits...)
	return x
}

func (x *chainFixture) restartStore(edits ...func(*Options)) {
	x.fixture.restartStore(append(edits, func(options *Options) {
		options.Now = func() fleet.Time { return fleet.ConvertTime(time.Unix(1_800_000_000, x.elapsed.Load())) }
		options.ReportUnusable = func(ids custody.IDSet) { x.unusable.Store(&ids) }
	})...)
}

func (x *chainFixture) advanceClock(duration time.Duration) {
	x.elapsed.Add(int64(duration))
	x.runMaintenance()
}

func (x *chainFixture) expectGrowing(expected []byte) {
	x.t.Helper()
	if content, _ := vfs.ReadFile(x.fs, growingFileName); !bytes.Equal(content, expected) {
		x.t.Errorf("the %d bytes of the growing file differ from the expected %d", len(content), len(expected))
	}
}

func (x *chainFixture) expectReport(ids ...manifest.FileID) {
	x.t.Helper()
	x.runMaintenance()
	if reported := x.unusable.Load(); !reported.Equal(custody.NewIDSet(ids...)) {
		x.t.Errorf("reported IDs are %v, expected %v", slices.Collect(reported.All()), ids)
	}
}

func (x *chainFixture) releaseBasisFiles() {
	requireSuccess(x.t, x.store.ReleaseBasisFiles(func(*history.Entry) bool { return false }))
}

func TestAbandonedGrowingFileBecomesAnUnfinishedVersionAndStaysUsable(t *testing.T) {
	notifications := make(chan Notification, 2)
	x := newChainFixture(t, vfs.NewMemory(), func(options *Options) {
		options.Notify = func(_ context.Context, n Notification) error {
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
		return func(options *Options) { options.Notify = func(context.Context, Notification) error { return err } }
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

func TestGrowingNameStaysRemovedAfterAPowerLoss(t *testing.T) {
	disk := vfs.NewMemory()
	x, source := newChainFixture(t, disk), newSourceChain(0)
	x.sendFiles(source.addIncrement(100))
	requireSuccess(t, disk.SyncFileSystem("/"))
	x.sendFiles(source.addVersion(50))
	x.releaseBasisFiles()
	newChainFixture(t, disk.Crash(nil)).expectGrowing(nil)
}

func TestDamagedGrowingFileIsNeitherDeliveredNorDeleted(t *testing.T) {
	x := newChainFixture(t, vfs.NewMemory())
	source := newSourceChain(0)
	x.sendFiles(source.addIncrement(100), source.addIncrement(100))
	x.flipBit(growingFileName, 5)
	x.advanceClock(8 * day)
	x.restartStore()
	x.expectTree(nil)
	if paths := x.store.GetSummary().DamagedGrowingFiles; len(paths) != 1 || len(requireValue(vfs.ReadFile(x.fs, paths[0]))) != 200 {
		t.Errorf("damaged files are %q, expected one of 200 bytes", paths)
	}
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

func TestBasisAboveAQuarterOfTheQuotaIsKept(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory(), func(options *Options) { options.QuotaBytes = 1000 }), newSourceChain(0)
	for range 3 {
		x.sendFiles(source.addIncrement(400))
		x.expectReport()
		x.sendFiles(source.addVersion(10))
		x.expectReport()
		requireSuccess(t, x.fs.Remove("/delivered/north/day"))
	}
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
	requireSuccess(t, x.store.RemoveSettled(custody.NewIDSet(version.ID).Contains))
	x.expectReport()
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

func TestIncrementIsNotAckedWithoutRoomToKeepIt(t *testing.T) {
	disk := newSparseFS(250_000)
	x, increment := newChainFixture(t, disk), newSourceChain(0).addIncrement(150_000)
	x.sendFiles(increment)
	x.expectAcks()
	x.expectReport(manifest.MarkUnusable(increment.ID))
	disk.addCapacity(200_000)
	x.runMaintenance()
	x.expectAcks(increment)
	x.expectReport()
}

// runFaultTrials sends files one by one, with a fault at each operation, and calls check with the store that
// has started after the fault and with the earlier acks.
func runFaultTrials(t *testing.T, files []*sourceFile, check func(store *Store, acked map[manifest.FileID]bool) error) {
	vfstest.Run(t, func() vfstest.Trial {
		var acked map[manifest.FileID]bool
		return vfstest.Trial{
			Prepare: func(disk vfs.FS) error { return Initialize(disk, memoryLayout, true) },
			Run: func(disk vfs.FS) error {
				store, observed, err := openStore(disk, memoryLayout)
				if err != nil {
					return err
				}
				for _, f := range files {
					err = errors.Join(err, writePieces(store, f, 0), commitAll(store))
				}
				acked = observed.delivered
				return errors.Join(err, store.Close())
			},
			Check: func(disk vfs.FS) error {
				var elapsedSeconds atomic.Int64
				store, _, err := openStore(disk, memoryLayout, func(options *Options) {
					options.Now = func() fleet.Time { return 1_900_000_000 + fleet.Time(elapsedSeconds.Load()) }
				})
				if err != nil {
					return err
				}
				err = commitAll(store)
				elapsedSeconds.Store(int64(abandonTimeout.Seconds())) // An increment that the start has applied restarts that timeout.
				return errors.Join(err, check(store, acked), store.Close())
			},
		}
	})
}

func TestAbandonedFileHasOneStateOfItsSourceAfterEveryDiskFault(t *testing.T) {
	t.Parallel()
	source := newSourceChain(0)
	files := []*sourceFile{source.addIncrement(100), source.addIncrement(50, manifest.Extent{End: 10}, manifest.Extent{Start: 50, End: 60})}
	runFaultTrials(t, files, func(store *Store, acked map[manifest.FileID]bool) error {
		err := errors.Join(store.Maintain(t.Context(), true), commitAll(store))
		versions := slices.Collect(maps.Values(requireValue(readTree(store.fs, "/versions"))))
		hasContent := func(f *sourceFile) bool { return len(versions) == 1 && bytes.Equal(versions[0], f.content) }
		if !hasContent(files[1]) && (acked[files[1].ID] || !hasContent(files[0])) && len(acked)+len(versions) > 0 {
			return fmt.Errorf("versions are %x after the acks %v, expected one state with all acked bytes: %w", versions, acked, err)
		}
		return err
	})
}

func TestReplacementIsDeliveredOnceAfterEveryDiskFault(t *testing.T) {
	t.Parallel()
	version := newSourceChain(0).addVersion(100)
	replacement := version.newReplacement().withEdit(func(f *sourceFile) { f.Delta, f.Encoding = nil, manifest.Encoding{} })
	runFaultTrials(t, []*sourceFile{replacement}, func(store *Store, _ map[manifest.FileID]bool) error {
		_ = store.fs.Rename("/"+version.outputName(), "/delivered/uploaded") // It may not exist.
		err := errors.Join(writePieces(store, replacement, 0), commitAll(store))
		files := slices.Collect(maps.Values(requireValue(readTree(store.fs, "/delivered", "/versions"))))
		if len(files) != 1 || !bytes.Equal(files[0], version.content) || !store.history.CollectIDs().Equal(custody.NewIDSet(version.ID)) {
			return fmt.Errorf("%d files, expected one that is recorded as %s: %w", len(files), version.ID, err)
		}
		return err
	})
}

func TestGrowingFileWithADamagedStateIsDeliveredUnderItsBasisID(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
	increment := source.addIncrement(100)
	x.sendFiles(increment)
	x.flipBit(fmt.Sprintf("/basis/%s.entry", source.basisID), 30)
	x.restartStore()
	x.releaseBasisFiles()
	x.advanceClock(1000 * day)
	x.expectTree(map[string]*sourceFile{fmt.Sprintf("versions/north/%[1]s-%[1]s", source.basisID): increment})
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
			if delta.Delta.IsSpliced() {
				version = delta
			} else {
				x.expectGrowing(delta.content)
			}
			x.expectTree(map[string]*sourceFile{version.outputName(): version, increment.versionName("day"): increment})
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

func TestBasisThatWasDeliveredInPlaceIsNotExtendedAfterAPowerLoss(t *testing.T) {
	source := newSourceChain(0)
	source.isChained = false
	increment, version, next := source.addIncrement(100), source.addVersion(100), source.addIncrement(10)
	for seed := range uint64(40) {
		memory := vfs.NewMemory()
		x := newChainFixture(t, memory)
		x.sendFiles(increment)
		x.fs = lowSpaceFS{memory, 150}
		x.restartStore()
		requireSuccess(t, x.store.RemoveSettled(custody.NewIDSet(increment.ID).Contains))
		x.sendFiles(version)
		x.closeStore()
		x.fs = memory.Crash(rand.New(rand.NewPCG(seed, 0)))
		x.restartStore()
		x.sendFiles(next)
		x.expectTree(map[string]*sourceFile{version.outputName(): version})
	}
}

func TestAbandonedFileWaitsForRoomBesideItsBasis(t *testing.T) {
	disk, source := newSparseFS(1_000_000), newSourceChain(0)
	x, increment, version := newChainFixture(t, disk), source.addIncrement(200_000), source.addVersion(10)
	x.sendFiles(increment)
	disk.addCapacity(-700_000)
	x.advanceClock(8 * day)
	x.expectGrowing(increment.content)
	disk.addCapacity(700_000)
	x.runMaintenance()
	requireSuccess(t, x.fs.Remove("/"+increment.versionName("day")))
	x.sendFiles(version)
	x.expectTree(map[string]*sourceFile{version.outputName(): version})
}

func TestSpareBasisYieldsItsSpaceToAFile(t *testing.T) {
	x, version, large := newChainFixture(t, newSparseFS(1_000_000)), newSourceChain(0).addVersion(300_000), newSource(1, "large", 800_000)
	x.sendFiles(version)
	requireSuccess(t, x.fs.Remove("/"+version.outputName()))
	if spareBytes := x.store.GetSpareBytes(); spareBytes != 300_000 {
		t.Errorf("GetSpareBytes() = %d, expected 300000", spareBytes)
	}
	x.sendFiles(large)
	x.expectTree(map[string]*sourceFile{large.outputName(): large})
}

func TestBasisOfAPostponedDeltaIsKeptUntilItIsDeliveredOrReplaced(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		disk, source := newSparseFS(790_000), newSourceChain(0) // The basis exceeds the budget.
		x, increment, version := newChainFixture(t, disk), source.addIncrement(200_000), source.addVersion(1000)
		other := newSource(10, "other", 100_000, makeCompressible, func(f *sourceFile) { f.K = 1 })
		x.sendFiles(increment)
		x.advanceClock(8 * day)
		requireSuccess(t, x.fs.Remove("/"+increment.versionName("day")))
		for _, f := range []*sourceFile{version, other} {
			x.store.space.reserveMutex.Lock() // delays the expansion until the disk is full
			err := writePieces(x.store, f, 0)
			x.store.runs.waitForStarted()
			freeBytes := requireValue(disk.GetSpace("/")).FreeBytes
			disk.addCapacity(-freeBytes)
			x.store.space.reserveMutex.Unlock()
			requireSuccess(t, err)
			x.waitForDeliveries()
			disk.addCapacity(freeBytes)
		}
		x.store.dependencies.reportUnusable()
		if isReported := x.unusable.Load().Contains(manifest.MarkUnusable(version.ID)); !isReported || x.store.GetSpareBytes() != 0 {
			t.Errorf("isReported = %t with %d spare bytes, expected true with 0", isReported, x.store.GetSpareBytes())
		}
		if isReplaced {
			requireSuccess(t, x.store.RemoveSettled(custody.NewIDSet(version.ID).Contains))
			if spareBytes := x.store.GetSpareBytes(); spareBytes != 200_000 {
				t.Errorf("GetSpareBytes() = %d after the delta expired, expected 200000", spareBytes)
			}
			x.runMaintenance()
			x.sendFiles(version.newReplacement())
		}
		x.runMaintenance()
		x.expectTree(map[string]*sourceFile{version.outputName(): version, other.outputName(): other})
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

func TestVersionsThatWaitForTheSpaceOfTheirBasisFilesYieldToEachOther(t *testing.T) {
	disk := newSparseFS(1_000_000)
	x := newChainFixture(t, disk)
	var versions []*sourceFile
	x.store.space.reserveMutex.Lock() // delays the expansions until the disk is full
	for index := range uint32(9) {
		versions = append(versions, newSourceChain(index).addVersion(100_000).withEdit(func(f *sourceFile) { f.Path = fmt.Sprint(index) }))
		requireSuccess(t, writePieces(x.store, versions[index], 0))
	}
	x.store.runs.waitForStarted()
	x.store.space.reserveMutex.Unlock()
	for range versions {
		x.waitForDeliveries()
		x.runMaintenance()
	}
	if x.store.history.CollectIDs().IsEmpty() {
		t.Errorf("no version is delivered: %v", x.store.GetSummary().DeliveryErr)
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
