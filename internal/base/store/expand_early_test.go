package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/staging"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// newChunkedSource returns a file of 3.5 chunks, of which the first of its three data pieces has exactly one.
func newChunkedSource() *sourceFile {
	return newSource(1, "d/a", compression.ChunkBytes*7/2, makeCompressible, func(f *sourceFile) { f.BlockBytes = manifest.DefaultBlockBytes })
}

func lowerEarlyLimits(store *Store) {
	store.earlyLimits = earlyLimits{minStepBytes: 1, idleTimeout: time.Hour}
}

// writeAndExpand writes pieces, and returns when their early expansion has ended.
func writeAndExpand(store *Store, f *sourceFile, indexes ...uint8) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, writePieces(store, f, index))
		store.runs.WaitForStarted()
		for isRunning := true; isRunning; time.Sleep(100 * time.Microsecond) {
			store.mutex.Lock()
			isRunning = store.files[f.ID] != nil && store.files[f.ID].early.isRunning
			store.mutex.Unlock()
		}
	}
	return err
}

// expectPrefix takes 0 for a content that does not exist.
func (x *fixture) expectPrefix(f *sourceFile, expectedBytes int) {
	x.t.Helper()
	content, err := vfs.ReadFile(x.fs, getStagedPath(f.ID, staging.DataSuffix))
	if len(content) != expectedBytes || errors.Is(err, fs.ErrNotExist) != (expectedBytes == 0) {
		x.t.Errorf("the staged content has %d bytes with error %v, expected %d bytes", len(content), err, expectedBytes)
	}
}

// newPrefixFixture returns a store that has expanded the first chunk of f.
func newPrefixFixture(t *testing.T, fileSystem vfs.FS, f *sourceFile) *fixture {
	t.Helper()
	x := newFixture(t, fileSystem, "/")
	lowerEarlyLimits(x.store)
	requireSuccess(t, writeAndExpand(x.store, f, 2, 0))
	x.expectPrefix(f, compression.ChunkBytes)
	requireSuccess(t, commitAll(x.store))
	return x
}

func (x *fixture) expectOnlyDelivery(f *sourceFile) {
	x.t.Helper()
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
	x.expectEmptyStaging()
}

func TestAssemblyContinuesAnEarlyExpansion(t *testing.T) {
	for name, lastIndex := range map[string]uint8{"with a data piece": 1, "with a parity piece": 9} {
		t.Run(name, func(t *testing.T) {
			var writeCount atomic.Int32
			f := newChunkedSource()
			x := newPrefixFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
				if op == vfs.OpWrite && strings.HasSuffix(path, staging.DataSuffix) {
					writeCount.Add(1)
				}
				return nil
			}), f)
			x.sendPieces(f, lastIndex)
			x.expectOnlyDelivery(f)
			if writeCount.Load() != 4 {
				t.Errorf("the content had %d writes, expected one for each of its 4 chunks", writeCount.Load())
			}
		})
	}
}

func TestDamagedPrefixIsExpandedAgain(t *testing.T) {
	f := newChunkedSource()
	x := newPrefixFixture(t, vfs.NewMemory(), f)
	x.flipBit(getStagedPath(f.ID, staging.DataSuffix), 700)
	x.sendPieces(f, 1)
	x.expectOnlyDelivery(f)
}

func TestEarlyExpansionOfAWrongPieceIsNotDelivered(t *testing.T) {
	x, f := newMemoryFixture(t), newChunkedSource()
	lowerEarlyLimits(x.store)
	requireSuccess(t, writeAndExpand(x.store, f, 2), writeAndExpand(x.store, f.withFlippedBits(), 0))
	x.sendPieces(f, 1)
	x.expectTree(nil)
	x.sendPieces(f, 9)
	x.expectOnlyDelivery(f)
}

func TestPrefixOfACutTransferGivesItsSpaceBack(t *testing.T) {
	for name, endPrefix := range map[string]func(*fixture){
		"at a restart": func(x *fixture) { x.restartStore() },
		"after the timeout": func(x *fixture) {
			x.store.earlyLimits.idleTimeout = 0
			x.runMaintenance()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newChunkedSource()
			x := newPrefixFixture(t, vfs.NewMemory(), f)
			x.runMaintenance()
			x.expectPrefix(f, compression.ChunkBytes)
			endPrefix(x)
			x.expectPrefix(f, 0)
			x.expectPieces(f, 0, 2)
			x.sendPieces(f, 1)
			x.expectOnlyDelivery(f)
		})
	}
}

func TestPayloadIsConsumedAlthoughItHasAPrefix(t *testing.T) {
	const capacityBytes = 20_000_000
	disk, f := newSparseFS(capacityBytes), newChunkedSource()
	x := newPrefixFixture(t, disk, f)
	disk.addCapacity(int64(len(f.content)) + 600_000 - capacityBytes + compression.ChunkBytes)
	x.sendPieces(f, 1)
	x.expectOnlyDelivery(f)
}

func TestEarlyExpansionLeavesASmallDiskToThePieces(t *testing.T) {
	memory, f := vfs.NewMemory(), newChunkedSource()
	memory.SetCapacity(2 * int64(len(f.content)))
	x := newFixture(t, memory, "/")
	lowerEarlyLimits(x.store)
	requireSuccess(t, writeAndExpand(x.store, f, 2, 0))
	x.expectPrefix(f, 0)
}

func TestOnlyARequestThatCompletesACompressedFileStartsWithItsTable(t *testing.T) {
	compressed := newChunkedSource()
	for name, test := range map[string]struct {
		source                      *sourceFile
		staged, requested, expected []uint8
	}{
		"all data pieces":  {compressed, nil, []uint8{0, 1, 2}, []uint8{2, 0, 1}},
		"the missing ones": {compressed, []uint8{0}, []uint8{1, 2}, []uint8{2, 1}},
		"too few":          {compressed, nil, []uint8{0, 2}, []uint8{0, 2}},
		"without the last": {compressed, nil, []uint8{0, 1, 7}, []uint8{0, 1, 7}},
		"not compressed":   {newSource(1, "a", 9000), nil, []uint8{0, 1, 2}, []uint8{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			lowerEarlyLimits(x.store)
			x.sendPieces(test.source, test.staged...)
			var ranges []piece.Range
			for _, index := range test.requested {
				ranges = append(ranges, piece.Range{Index: index})
			}
			x.store.OrderRanges(test.source.manifest, ranges)
			if !slices.EqualFunc(ranges, test.expected, func(r piece.Range, index uint8) bool { return r.Index == index }) {
				t.Errorf("the ranges are %v, expected the indexes %v", ranges, test.expected)
			}
		})
	}
}

func TestFaultAtEveryOperationOfAnEarlyExpansionDeliversExactlyOnce(t *testing.T) {
	t.Parallel()
	// Zeros keep the payload and the time of each trial small.
	f := newSource(1, "d/a", compression.ChunkBytes+3000, func(f *sourceFile) { clear(f.content[100 : len(f.content)-3000]) })
	newPrefix := func(store *Store) error {
		lowerEarlyLimits(store)
		return writeAndExpand(store, f, 2, 0)
	}
	x := newMemoryFixture(t)
	requireSuccess(t, newPrefix(x.store))
	x.expectPrefix(f, compression.ChunkBytes)
	w := &faultWorkload{first: f, newest: f, late: f, duplicate: f, conflict: f, hasUplink: true}
	vfstest.Run(t, func() vfstest.Trial {
		trial, reported := w.newTrial(), &recorder{}
		trial.Run = func(fileSystem vfs.FS) error {
			return w.useStore(fileSystem, func(store *Store, observed *recorder) error {
				reported = observed
				return errors.Join(newPrefix(store), commitAll(store), writePieces(store, f, 1), commitAll(store))
			})
		}
		trial.Check = func(fileSystem vfs.FS) error { return w.checkRecovery(fileSystem, reported) }
		return trial
	})
}

func TestCommitBetweenTwoPiecesOfAFastTransferSyncsNothing(t *testing.T) {
	f := newChunkedSource()
	synctest.Test(t, func(t *testing.T) {
		x := newMemoryFixture(t)
		requireSuccess(t, writePieces(x.store, f, 2), x.store.Commit())
		x.expectPieces(f)
		time.Sleep(maxPieceGap)
		requireSuccess(t, x.store.Commit())
		x.expectPieces(f, 2)
	})
}
