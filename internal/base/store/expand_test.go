package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

func compressContent(content []byte) ([]byte, manifest.Encoding) {
	var payload bytes.Buffer
	result := requireValue(compression.NewCodec().Encode(context.Background(), &payload, io.Discard, bytes.NewReader(content), int64(len(content)), nil))
	return payload.Bytes(), result.Encoding
}

// makeCompressible leaves 6 random bits in each byte.
func makeCompressible(f *sourceFile) {
	for i := range f.content {
		f.content[i] &= 0x3f
	}
}

func TestFaultAtEveryOperationDeliversACompressedFileExactlyOnce(t *testing.T) {
	t.Parallel()
	f := newSource(1, "d/a", 700, makeCompressible, func(f *sourceFile) { f.K = 1 })
	if f.Encoding.IsZero() {
		t.Fatal("the file is not compressed")
	}
	w := &faultWorkload{first: f, newest: f, late: f, duplicate: f, conflict: f, hasUplink: true}
	vfstest.Run(t, func() vfstest.Trial {
		trial, reported := w.newTrial(), &recorder{}
		trial.Run = func(fileSystem vfs.FS) error {
			return w.useStore(fileSystem, func(store *Store, observed *recorder) error {
				reported = observed
				return errors.Join(writePieces(store, f, 9), commitAll(store))
			})
		}
		trial.Check = func(fileSystem vfs.FS) error { return w.checkRecovery(fileSystem, reported) }
		return trial
	})
}

func TestCompressedFileSurvivesAWrongPieceAndAFlippedBit(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 9000, makeCompressible)
	x.sendPieces(f.withFlippedBits(), 7)
	x.sendPieces(f, 0)
	x.flipBit(getStagedPath(f.ID, staging.EncodedSuffix), 700)
	x.sendPieces(f, 8)
	x.expectTree(nil)
	x.sendPieces(f, 9, 10)
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
	x.expectEmptyStaging()
	if info := requireValue(x.fs.Stat("/" + f.outputName())); !info.ModTime().Equal(f.ModTime) || x.store.GetSummary().DeliveredBytes != 9000 {
		t.Errorf("the time is %s and the summary %+v, expected %s and 9000 bytes", info.ModTime(), x.store.GetSummary(), f.ModTime)
	}
}

func TestExpandedFileIsReadBackFromTheDevice(t *testing.T) {
	memory, f := vfs.NewMemory(), newSource(1, "a", 9000, makeCompressible)
	var hasFailed atomic.Bool
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
		if op == vfs.OpSync && strings.HasSuffix(path, staging.DataSuffix) && !hasFailed.Swap(true) {
			memory.FailWriteback(path) // and the device reports success
		}
		return nil
	}), "/")
	x.sendFiles(f)
	x.fs = memory.Crash(nil)
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
}

func TestPayloadThatExpandsToAnotherHashIsNotDelivered(t *testing.T) {
	x, f := newMemoryFixture(t), newSource(1, "a", 9000, makeCompressible)
	f.SHA256[0] ^= 1
	f.manifest = requireValue(manifest.Seal(f.Header, f.Secret, baseKey.PublicKey(), zeroSigner{}))
	if err := errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)); !errors.Is(err, tree.ErrReadBack) {
		t.Errorf("error = %v, expected %v", err, tree.ErrReadBack)
	}
	x.expectTree(nil)
	x.expectAcks()
}

// sparseFS returns the space of each hole to a [vfs.Memory] as capacity.
type sparseFS struct {
	*vfs.Memory
	capacityBytes *atomic.Int64
	holeBytes     *sync.Map // an *atomic.Int64 by path
}

func newSparseFS(capacityBytes int64) sparseFS {
	disk := sparseFS{vfs.NewMemory(), new(atomic.Int64), new(sync.Map)}
	disk.addCapacity(capacityBytes)
	return disk
}

func (s sparseFS) getHoleBytes(path string) *atomic.Int64 {
	holeBytes, _ := s.holeBytes.LoadOrStore(path, new(atomic.Int64))
	return holeBytes.(*atomic.Int64)
}

// Remove keeps the holes of path from being freed twice.
func (s sparseFS) Remove(path string) error {
	defer s.addCapacity(-s.getHoleBytes(path).Swap(0))
	return s.Memory.Remove(path)
}

type sparseFile struct {
	vfs.File
	sparseFS sparseFS
	path     string
}

func (s sparseFS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := s.Memory.OpenFile(path, flag, mode)
	return sparseFile{file, s, path}, err
}

func (s sparseFS) addCapacity(sizeBytes int64) { s.SetCapacity(s.capacityBytes.Add(sizeBytes)) }

func (f sparseFile) PunchHole(offset, length int64) error {
	if offset >= requireValue(f.Size()) { // a hole never extends a file
		return nil
	}
	f.sparseFS.addCapacity(length)
	f.sparseFS.getHoleBytes(f.path).Add(length)
	_, err := f.WriteAt(make([]byte, length), offset)
	return err
}

func TestCompressedFileNeedsLittleMoreSpaceThanItsContent(t *testing.T) {
	disk := newSparseFS(5_000_000)
	x := newFixture(t, disk, "/")
	f := newSource(1, "a", 5_500_000, makeCompressible, func(f *sourceFile) { f.BlockBytes = manifest.DefaultBlockBytes })
	if err := errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error = %v, expected a lack of space", err)
	}
	requireSuccess(t, x.store.Commit())
	x.expectPieces(f, 0, 1, 2)

	disk.addCapacity(800_000)
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{f.outputName(): f})
	x.expectEmptyStaging()
	if reservedBytes := x.store.expandingBytes.Load(); reservedBytes != 0 {
		t.Errorf("%d bytes are still reserved, expected 0", reservedBytes)
	}
}

func TestFileWithoutRoomToExpandEvictsAnother(t *testing.T) {
	for name, indexes := range map[string][]uint8{"incomplete": {0, 1}, "also without room to expand": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory()
			memory.SetCapacity(int64(len(indexes))*100_000 + 130_000)
			x := newFixture(t, memory, "/")
			large, small := newSource(1, "large", 400_000, makeCompressible), newSource(2, "small", 100_000, makeCompressible)
			requireSuccess(t, writePieces(x.store, large, indexes...))
			if err := commitAll(x.store); errors.Is(err, errNoExpansionSpace) != (len(indexes) == 3) {
				t.Fatalf("commit of the pieces %v: error = %v, expected a lack of room only with all three", indexes, err)
			}
			requireSuccess(t, writePieces(x.store, small, 0, 1, 2), x.store.Commit(small.ID))
			x.expectAcks(small)
			x.expectPieces(large)
			memory.SetCapacity(1 << 30)
			x.sendFiles(large)
			x.expectTree(map[string]*sourceFile{large.outputName(): large, small.outputName(): small})
		})
	}
}
