package spool

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"courier/internal/storage/vfs"
)

const testPath = "/test.spool"

var testDirectory = []byte("directory")

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// encodeSpool returns pseudorandom content and the bytes of its spool file.
func encodeSpool(t testing.TB, sizeBytes int) (content, encoded []byte) {
	t.Helper()
	content = make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	fileSystem := vfs.NewMemory()
	writer, err := Create(fileSystem, testPath)
	requireNoError(t, err)
	writer.Append(content[:sizeBytes/7])
	_, err = writer.Write(content[sizeBytes/7:])
	requireNoError(t, err)
	requireNoError(t, writer.Commit(testDirectory))
	encoded, err = vfs.ReadFile(fileSystem, testPath)
	requireNoError(t, err)
	return content, encoded
}

func openEncoded(t testing.TB, encoded []byte) *Reader {
	t.Helper()
	fileSystem := vfs.NewMemory()
	requireNoError(t, vfs.WriteFileAtomic(fileSystem, testPath, encoded, 0o600))
	reader, err := Open(fileSystem, testPath, func(_ string, _ int, writeErr error) { requireNoError(t, writeErr) })
	requireNoError(t, err)
	return reader
}

func TestContentRoundTrips(t *testing.T) {
	filledBytes := SegmentDataBytes - len(testDirectory) - trailerBytes
	for _, sizeBytes := range []int{0, 1, PageBytes, 16 * PageBytes, filledBytes, filledBytes + 1, SegmentDataBytes, 2*SegmentDataBytes + 5} {
		content, encoded := encodeSpool(t, sizeBytes)
		if estimate := EstimateFileBytes(int64(sizeBytes)); int64(len(encoded)) > estimate {
			t.Errorf("size %d: file has %d bytes, expected at most %d", sizeBytes, len(encoded), estimate)
		}
		reader := openEncoded(t, encoded)
		reader.onRepair = func(string, int, error) { t.Errorf("size %d: an intact file was repaired", sizeBytes) }
		if directory, err := reader.ReadDirectory(); !bytes.Equal(directory, testDirectory) {
			t.Errorf("size %d: ReadDirectory() = %q, %v, expected %q", sizeBytes, directory, err, testDirectory)
		}
		for _, offset := range []int{0, sizeBytes / 3, sizeBytes} {
			if actual, err := reader.ReadContent(nil, int64(offset), sizeBytes-offset); err != nil || !bytes.Equal(actual, content[offset:]) {
				t.Errorf("size %d: content from offset %d differs, error %v", sizeBytes, offset, err)
			}
		}
	}
}

func TestDamageIsRepairedOrReported(t *testing.T) {
	const columnCount = maxDataPageCount / pagesPerParityPage
	content, intact := encodeSpool(t, SegmentDataBytes+10_000)
	for name, test := range map[string]struct {
		damage       func(encoded []byte)
		isRepairable bool
	}{
		"one data byte":           {func(b []byte) { b[5000] ^= 1 }, true},
		"one parity byte":         {func(b []byte) { b[SegmentDataBytes+7] ^= 1 }, true},
		"one checksum byte":       {func(b []byte) { b[segmentBytes-PageBytes+9] ^= 1 }, true},
		"all checksums":           {func(b []byte) { clear(b[segmentBytes-PageBytes : segmentBytes]) }, true},
		"a burst of 240 KiB":      {func(b []byte) { clear(b[3*PageBytes:][:columnCount*PageBytes]) }, true},
		"two pages of one column": {func(b []byte) { b[0] ^= 1; b[columnCount*PageBytes] ^= 1 }, false},
		"an erased segment":       {func(b []byte) { clear(b[:segmentBytes]) }, false},
		"checksums and data":      {func(b []byte) { b[0] ^= 1; clear(b[segmentBytes-PageBytes : segmentBytes]) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			encoded := bytes.Clone(intact)
			test.damage(encoded)
			actual, err := openEncoded(t, encoded).ReadContent(nil, 0, len(content))
			if !test.isRepairable {
				if !errors.Is(err, ErrDamaged) {
					t.Fatalf("ReadContent() error = %v, expected %v", err, ErrDamaged)
				}
				return
			}
			if !bytes.Equal(actual, content) {
				t.Errorf("content differs, error %v", err)
			}
			reader := openEncoded(t, encoded)
			requireNoError(t, reader.ScrubContent(0, SegmentDataBytes))
			if stored, err := vfs.ReadFile(reader.fileSystem, testPath); !bytes.Equal(stored, intact) {
				t.Errorf("the scrubbed file differs from the original, error %v", err)
			}
		})
	}
}

// badSectorFile fails every read that includes one of badOffsets.
type badSectorFile struct {
	vfs.File
	badOffsets []int64
}

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	for _, badOffset := range f.badOffsets {
		if offset <= badOffset && badOffset < offset+int64(len(data)) {
			return 0, os.NewSyscallError("pread", syscall.EIO)
		}
	}
	return f.File.ReadAt(data, offset)
}

func (f badSectorFile) ReadBulkAt(data []byte, offset int64) (int, error) {
	return f.ReadAt(data, offset)
}

func TestUnreadableSectors(t *testing.T) {
	content, encoded := encodeSpool(t, 10*PageBytes)
	reader := openEncoded(t, encoded)
	reader.file = badSectorFile{reader.file, []int64{PageBytes}}
	if actual, err := reader.ReadContent(nil, 0, len(content)); !bytes.Equal(actual, content) {
		t.Errorf("one unreadable sector: content differs, error %v", err)
	}
	reader.file = badSectorFile{reader.file, []int64{2 * PageBytes}}
	if _, err := reader.ReadContent(nil, 0, len(content)); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Errorf("two unreadable sectors: error = %v, expected EIO, which may be transient", err)
	}
}

// FuzzReader overwrites and truncates a spool file. No read may then return wrong content.
func FuzzReader(f *testing.F) {
	content, intact := encodeSpool(f, 70_000)
	f.Add([]byte{1}, uint32(100), uint32(0))
	f.Add(make([]byte, 2*PageBytes), uint32(len(intact)-2*PageBytes), uint32(0))
	f.Add([]byte{}, uint32(0), uint32(PageBytes))
	f.Add([]byte{}, uint32(0), uint32(len(intact)-PageBytes))
	f.Fuzz(func(t *testing.T, patch []byte, offset, truncatedBytes uint32) {
		encoded, sizeBytes := bytes.Clone(intact), uint32(len(intact))
		copy(encoded[offset%sizeBytes:], patch)
		reader := openEncoded(t, encoded[:sizeBytes-truncatedBytes%sizeBytes])
		if directory, err := reader.ReadDirectory(); err == nil && !bytes.Equal(directory, testDirectory) {
			t.Errorf("ReadDirectory() = %q, expected %q or an error", directory, testDirectory)
		}
		if actual, err := reader.ReadContent(nil, 0, len(content)); err == nil && !bytes.Equal(actual, content) {
			t.Error("ReadContent() returned wrong content without an error")
		}
	})
}
