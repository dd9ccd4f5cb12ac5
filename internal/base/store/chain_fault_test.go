package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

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
				store, observed, err := openStore(disk, memoryLayout, func(options *Options) {
					options.Now = func() fleet.Time { return 1_900_000_000 + fleet.Time(elapsedSeconds.Load()) }
				})
				if err != nil {
					return err
				}
				err = commitAll(store)
				for id := range observed.delivered {
					if !id.IsFile() { // An increment that the start has applied restarts the timeout.
						elapsedSeconds.Store(int64(abandonTimeout.Seconds()))
					}
				}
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
