package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

type testObject struct {
	data    []byte
	extents []Extent
}

func openHeap(t testing.TB, options Options, objects []testObject) *Heap {
	t.Helper()
	heap, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	for _, object := range objects {
		if !heap.Claim(object.extents) {
			t.Fatalf("Claim(%v) = false, expected true", object.extents)
		}
	}
	if packIDs := heap.FinishClaims(); len(packIDs) > 0 {
		t.Fatalf("claims overlap in the packs %v", packIDs)
	}
	return heap
}

func writeObject(heap *Heap, data []byte, excessBytes int) (testObject, error) {
	writer, err := heap.Create(nil, int64(len(data)), 0, 0)
	if err != nil {
		return testObject{}, err
	}
	_ = writer.Append(data) // reported by Err
	object := testObject{data: data[:len(data)-excessBytes], extents: writer.End(int64(excessBytes))}
	heap.Sync([]*Writer{writer})
	return object, writer.Err()
}

// measureFiles returns the total length of the packs, and their disk use on a real file system.
func measureFiles(t *testing.T, options Options) (lengthBytes, diskBytes int64) {
	t.Helper()
	entries, err := options.FS.ReadDir(options.Directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || info.Size() > int64(options.PackBytes) {
			t.Fatalf("pack %s = %v, %v, expected at most %d bytes", entry.Name(), info, err, options.PackBytes)
		}
		lengthBytes += info.Size()
		if stat, isReal := info.Sys().(*syscall.Stat_t); isReal {
			diskBytes += stat.Blocks * 512
		}
	}
	return lengthBytes, diskBytes
}

func TestRandomChurnKeepsObjectsIntactAndFilesWithinQuota(t *testing.T) {
	t.Run("small objects without hole punching", func(t *testing.T) {
		checkRandomChurn(t, Options{FS: vfs.NewMemory(), Directory: "/", QuotaBytes: 100_000, PackBytes: 16_000}, 3000)
	})
	t.Run("large objects on disk", func(t *testing.T) {
		checkRandomChurn(t, Options{FS: vfs.OS, Directory: t.TempDir(), QuotaBytes: 15 << 20, PackBytes: 4 << 20}, 150)
	})
}

func checkRandomChurn(t *testing.T, options Options, stepCount int) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	options.GenerateID = random.Uint32
	heap := openHeap(t, options, nil)
	var objects []testObject
	releaseRandomObject := func() {
		index := random.IntN(len(objects))
		object, reader := objects[index], heap.NewReader()
		defer reader.Close()
		offset := random.IntN(len(object.data))
		if actual, err := reader.ReadObject(object.extents, int64(offset), len(object.data)-offset); err != nil || !bytes.Equal(actual, object.data[offset:]) {
			t.Fatalf("object %v differs from offset %d: %v", object.extents, offset, err)
		}
		heap.Release(object.extents)
		objects = slices.Delete(objects, index, index+1)
		if err := heap.Trim(); err != nil {
			t.Fatal(err)
		}
	}
	for step := range stepCount {
		data := make([]byte, 1+random.Int64N(options.QuotaBytes/3>>random.IntN(10)))
		_, _ = source.Read(data)
		switch object, err := writeObject(heap, data, random.IntN(2)*random.IntN(len(data))); {
		case errors.Is(err, piece.ErrQuotaExceeded):
			for range 1 + random.IntN(len(objects)) {
				releaseRandomObject()
			}
		case err != nil:
			t.Fatal(err)
		default:
			objects = append(objects, object)
		}
		if step%100 == 0 {
			heap = openHeap(t, options, objects)
		}
		// The slack is for free ranges that are too short to hold an extent.
		if lengthBytes, _ := measureFiles(t, options); lengthBytes > options.QuotaBytes+int64(len(objects))*minExtentBytes {
			t.Fatalf("step %d: packs have %d bytes, expected at most the quota of %d", step, lengthBytes, options.QuotaBytes)
		}
	}
	for len(objects) > 0 {
		releaseRandomObject()
	}
	if lengthBytes, _ := measureFiles(t, options); lengthBytes != 0 || heap.GetUsage().UsedBytes != 0 || heap.fragmentBytes != 0 {
		t.Errorf("empty heap has %d bytes of packs, %d of fragments and usage %+v, expected 0", lengthBytes, heap.fragmentBytes, heap.GetUsage())
	}
}

func TestFragmentsAreWithheldAndUsedLast(t *testing.T) {
	const pageBytes, objectBytes, objectCount = vfs.BulkAlignmentBytes, 10_000, 8
	heap := openHeap(t, Options{FS: vfs.NewMemory(), Directory: "/", QuotaBytes: (objectCount + 1) * objectBytes}, nil)
	allocateBytes := func(sizeBytes int) []Extent {
		object, err := writeObject(heap, make([]byte, sizeBytes-headerBytes), 0)
		if err != nil {
			t.Fatal(err)
		}
		return object.extents
	}
	var objects [][]Extent
	for range objectCount {
		objects = append(objects, allocateBytes(objectBytes))
	}
	heap.Release(objects[1])
	if actual, expected := heap.GetUsage(), (piece.Usage{UsedBytes: objectCount*objectBytes - pageBytes, QuotaBytes: heap.options.QuotaBytes}); actual != expected {
		t.Errorf("usage = %+v, expected %+v", actual, expected)
	}
	for _, step := range []struct{ sizeBytes, expectedOffset int }{
		{1000, 3 * pageBytes},                    // the only free page
		{pageBytes - 1000, 3*pageBytes + 1000},   // its rest
		{objectBytes, objectCount * objectBytes}, // the file grows to the quota
		{1000, objectBytes},                      // a fragment
	} {
		if extents := allocateBytes(step.sizeBytes); len(extents) != 1 || int(extents[0].Offset) != step.expectedOffset {
			t.Errorf("%d bytes have extents %v, expected one at offset %d", step.sizeBytes, extents, step.expectedOffset)
		}
	}
}

func TestAdjacentExpectedExtentsShareReads(t *testing.T) {
	var readCount atomic.Int32
	fileSystem := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			readCount.Add(1)
		}
		return nil
	})
	const objectBytes, objectCount = 300_001, 20
	heap := openHeap(t, Options{FS: fileSystem, Directory: "/", QuotaBytes: 1 << 30, PackBytes: DefaultPackBytes}, nil)
	var objects []testObject
	var extents []Extent
	for index := range byte(objectCount) {
		object, err := writeObject(heap, bytes.Repeat([]byte{index}, objectBytes), 0)
		if err != nil {
			t.Fatal(err)
		}
		objects, extents = append(objects, object), append(extents, object.extents...)
	}
	reader := heap.NewReader()
	defer reader.Close()
	reader.ExpectExtents(extents)
	for index, object := range objects {
		if actual, err := reader.ReadObject(object.extents, 0, objectBytes); err != nil || !bytes.Equal(actual, object.data) {
			t.Fatalf("object %d differs: %v", index, err)
		}
	}
	if expected := objectCount*objectBytes/maxWindowBytes + 1; int(readCount.Load()) != expected {
		t.Errorf("%d objects took %d reads, expected %d", objectCount, readCount.Load(), expected)
	}
}

func TestTrimPunchesHoles(t *testing.T) {
	const objectBytes = 1 << 20
	options := Options{FS: vfs.OS, Directory: t.TempDir(), QuotaBytes: 1 << 30, PackBytes: DefaultPackBytes}
	heap := openHeap(t, options, nil)
	first, firstErr := writeObject(heap, bytes.Repeat([]byte{1}, objectBytes), 0)
	second, secondErr := writeObject(heap, bytes.Repeat([]byte{2}, objectBytes), 0)
	heap.Release(first.extents)
	reader := heap.NewReader()
	defer reader.Close()
	trimErr := heap.Trim()
	actual, readErr := reader.ReadObject(second.extents, 0, objectBytes)
	if err := errors.Join(firstErr, secondErr, trimErr, readErr); err != nil || !bytes.Equal(actual, second.data) {
		t.Fatalf("the object after the hole differs: %v", err)
	}
	if heap.keepsFreeRanges {
		t.Skip("the file system cannot punch holes")
	}
	if _, diskBytes := measureFiles(t, options); diskBytes > objectBytes*5/4 {
		t.Errorf("packs use %d bytes of disk, expected about %d", diskBytes, objectBytes)
	}
}

func TestOverlappingClaimsAreRefused(t *testing.T) {
	options := Options{FS: vfs.NewMemory(), Directory: "/", QuotaBytes: 1000}
	object, writeErr := writeObject(openHeap(t, options, nil), []byte("data"), 0)
	heap, err := Open(options)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	if heap.Claim(slices.Repeat(object.extents, 2)) && heap.FinishClaims() == nil {
		t.Errorf("FinishClaims accepted extents %v twice, expected an error", object.extents)
	}
}

// FuzzScan gives its two headers valid checksums, so that the fuzzer reaches the links.
func FuzzScan(f *testing.F) {
	f.Add(uint32(50), uint32(0), uint32(50), make([]byte, 100))
	f.Add(uint32(50), uint32(50), uint32(50), bytes.Repeat([]byte(headerMagic), 40))
	f.Fuzz(func(t *testing.T, length, previousOffset, previousLength uint32, contents []byte) {
		const packID, secondOffset = 1, 50
		contents = append(make([]byte, secondOffset), contents...)
		copy(contents, extentHeader{extent: Extent{packID, 0, length}}.encode())
		last := extentHeader{extent: Extent{packID, secondOffset, length}, previous: Extent{packID, previousOffset, previousLength}, isLast: true}
		copy(contents[secondOffset:], last.encode())
		memory := vfs.NewMemory()
		if err := vfs.WriteFileAtomic(memory, "00000001.pack", contents, 0o600); err != nil {
			t.Fatal(err)
		}
		heap := openHeap(t, Options{FS: memory, Directory: "/"}, nil)
		heap.BeginQuarantine(Position{})
		_, err := heap.Scan(int64(len(contents)), false, func(extents []Extent) (bool, error) {
			if slices.ContainsFunc(extents, func(extent Extent) bool { return !heap.containsExtent(extent) }) {
				t.Errorf("Scan visited %v, which is outside the %d bytes of the pack", extents, len(contents))
			}
			return true, nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}
