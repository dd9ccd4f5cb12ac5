package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func createFile(t testing.TB, fileSystem FS, path string, data []byte) File {
	t.Helper()
	file, err := fileSystem.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = file.Close() })
	_, err = file.WriteAt(data, 0)
	requireSuccess(t, err)
	return file
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// applyRandomOperation returns a description of the operation that seed selects, and its result.
func applyRandomOperation(fileSystem FS, root string, seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	names := []string{"a", "b", "d/a", "d/b"}
	first, second := names[random.IntN(len(names))], names[random.IntN(len(names))]
	path, otherPath, directory := filepath.Join(root, first), filepath.Join(root, second), filepath.Join(root, "d")
	flag := os.O_RDWR | []int{0, os.O_CREATE, os.O_CREATE | os.O_EXCL, os.O_CREATE | os.O_TRUNC}[random.IntN(4)]
	var data []byte
	var err error
	operation := random.IntN(10)
	switch operation {
	case 0:
		err = fileSystem.Mkdir(directory, 0o700)
	case 1:
		err = errors.Join(fileSystem.Remove(path), fileSystem.Remove(directory))
	case 2:
		err = fileSystem.Rename(path, otherPath)
	case 3:
		err = fileSystem.RenameNoReplace(path, otherPath)
	case 4:
		var entries []fs.DirEntry
		entries, err = fileSystem.ReadDir(directory)
		data = fmt.Append(nil, entries)
	case 5, 6:
		data, err = ReadFile(fileSystem, path)
	default:
		var file File
		if file, err = fileSystem.OpenFile(path, flag, 0o600); err == nil {
			_, err = file.WriteAt(fmt.Append(nil, seed), random.Int64N(20))
			err = errors.Join(err, file.Truncate(random.Int64N(30)), file.Close())
		}
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return fmt.Sprintf("operation %d on %s and %s: data %q, errno %d", operation, first, second, data, errno)
}

func TestMemoryMatchesOS(t *testing.T) {
	root, memory := t.TempDir(), NewMemory()
	for seed := range uint64(3000) {
		if actual, expected := applyRandomOperation(memory, "/", seed), applyRandomOperation(OS, root, seed); actual != expected {
			t.Fatalf("seed %d: %s, expected %s", seed, actual, expected)
		}
	}
}

func TestCrashKeepsOnlySyncedState(t *testing.T) {
	for name, test := range map[string]struct {
		sync        func(*Memory, File) error
		expected    string
		expectedErr error
	}{
		"file only":      {func(_ *Memory, f File) error { return f.Sync() }, "", fs.ErrNotExist},
		"directory only": {func(m *Memory, _ File) error { return m.SyncDirectory("/") }, "", nil},
		"both":           {func(m *Memory, f File) error { return errors.Join(f.Sync(), m.SyncDirectory("/")) }, "data", nil},
		"sync after a failed sync": {func(m *Memory, _ File) error {
			m.FailWriteback("file")
			return m.SyncFileSystem("/")
		}, "\x00\x00\x00\x00", nil},
	} {
		t.Run(name, func(t *testing.T) {
			memory := NewMemory()
			requireSuccess(t, test.sync(memory, createFile(t, memory, "file", []byte("data"))))
			if data, err := ReadFile(memory.Crash(nil), "file"); string(data) != test.expected || !errors.Is(err, test.expectedErr) {
				t.Errorf("ReadFile = %q, %v, expected %q, %v", data, err, test.expected, test.expectedErr)
			}
		})
	}
}

func TestTornCrashReordersSectorsButNotHalvesOfARename(t *testing.T) {
	memory := NewMemory()
	requireSuccess(t, MkdirAllSynced(memory, "d", 0o700), WriteFileAtomic(memory, "old", make([]byte, 2*sectorBytes), 0o600))
	createFile(t, memory, "old", bytes.Repeat([]byte{1}, 2*sectorBytes))
	requireSuccess(t, memory.Rename("old", "d/new"))
	outcomes := map[string]bool{}
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		image := memory.Crash(random)
		oldData, _ := ReadFile(image, "old")
		newData, _ := ReadFile(image, "d/new")
		data := append(oldData, newData...)
		if len(data) != 2*sectorBytes {
			t.Fatalf("old has %d bytes and d/new has %d, expected exactly one file", len(oldData), len(newData))
		}
		outcomes[fmt.Sprint(oldData == nil, data[0], data[sectorBytes])] = true
	}
	if len(outcomes) != 8 {
		t.Errorf("outcomes = %v, expected all 8 combinations of name and sectors", outcomes)
	}
}

func TestFileIsDurableOnceItsContentAndEveryNameAreSynced(t *testing.T) {
	for skipped := range 4 {
		memory := NewMemory()
		requireSuccess(t, memory.Mkdir("/d", 0o700))
		file := createFile(t, memory, "/d/a", []byte("content"))
		steps := []func() error{file.Sync, func() error { return memory.SyncDirectory("/d") }, func() error { return memory.SyncDirectory("/") }}
		for index, runStep := range steps {
			if index != skipped {
				requireSuccess(t, runStep())
			}
		}
		if isDurable, expected := memory.IsDurable("/d/a"), skipped == len(steps); isDurable != expected {
			t.Errorf("IsDurable without step %d = %t, expected %t", skipped, isDurable, expected)
		}
	}
}

func TestHardLinksShareAnInodeAfterACrash(t *testing.T) {
	memory := NewMemory()
	createFile(t, memory, "/a", []byte("old"))
	requireSuccess(t, memory.Link("/a", "/b"), memory.SyncFileSystem("/"))
	memory = memory.Crash(nil)
	createFile(t, memory, "/a", []byte("new"))
	if content, err := ReadFile(memory, "/b"); string(content) != "new" {
		t.Errorf("the second name has %q (error %v), expected %q", content, err, "new")
	}
}

func TestMemoryLeaseNoticesWriters(t *testing.T) {
	memory := NewMemory()
	writer := createFile(t, memory, "/a", nil)
	if _, err := memory.AcquireLease("/a"); !errors.Is(err, ErrHasWriter) {
		t.Errorf("AcquireLease of an open file returned %v, expected %v", err, ErrHasWriter)
	}
	requireSuccess(t, writer.Close())
	lease, err := memory.AcquireLease("/a")
	requireSuccess(t, err)
	wasIntact := lease.IsIntact()
	requireSuccess(t, createFile(t, memory, "/a", nil).Close())
	if !wasIntact || lease.IsIntact() {
		t.Errorf("IsIntact = %t before and %t after a writer, expected true and false", wasIntact, lease.IsIntact())
	}
}

func TestRemovedFileUsesCapacityUntilClosed(t *testing.T) {
	memory := NewMemory()
	memory.SetCapacity(10)
	first, second := createFile(t, memory, "first", make([]byte, 8)), createFile(t, memory, "second", nil)
	requireSuccess(t, memory.Remove("first"))
	if count, err := second.WriteAt(make([]byte, 5), 0); count != 2 || !IsNoSpace(err) {
		t.Errorf("WriteAt = %d, %v, expected 2, ENOSPC", count, err)
	}
	requireSuccess(t, first.Close(), second.Truncate(10))
}

func TestLockIsExclusiveUntilClosed(t *testing.T) {
	for path, fileSystem := range map[string]FS{filepath.Join(t.TempDir(), "lock"): OS, "lock": NewMemory()} {
		for range 2 {
			lock, err := fileSystem.Lock(path)
			requireSuccess(t, err)
			if _, err := fileSystem.Lock(path); !errors.Is(err, ErrLocked) {
				t.Errorf("second Lock(%s) = %v, expected ErrLocked", path, err)
			}
			requireSuccess(t, lock.Close())
		}
	}
}

func TestLinkSharesContentsAndAttributes(t *testing.T) {
	modTime := time.Unix(1_700_000_000, 0)
	for root, fileSystem := range map[string]FS{t.TempDir(): OS, "/": NewMemory()} {
		first, second := filepath.Join(root, "first"), filepath.Join(root, "second")
		createFile(t, fileSystem, first, []byte("abc"))
		err := errors.Join(fileSystem.Link(first, second), fileSystem.Chtimes(first, modTime), fileSystem.Chmod(first, 0o640))
		info, statErr := fileSystem.Stat(second)
		requireSuccess(t, err, statErr)
		if info.Size() != 3 || info.Mode() != 0o640 || !info.ModTime().Equal(modTime) {
			t.Errorf("Stat(%s) = %s, expected 3 bytes, mode 0640 and time %s", second, fs.FormatFileInfo(info), modTime)
		}
	}
}

// Adjacent writers share pages at their edges, and readers fill the page cache meanwhile.
func TestConcurrentBulkWritersShareAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	expected := generateBytes(8 * bulkBufferBytes)
	file := createFile(t, OS, path, make([]byte, len(expected)/2))
	random := rand.New(rand.NewPCG(1, 1))
	var group sync.WaitGroup
	for offset := 0; offset < len(expected); {
		start, data := offset, expected[offset:min(len(expected), offset+1+random.IntN(2*bulkBufferBytes>>random.IntN(24)))]
		offset += len(data)
		group.Go(func() {
			writer := NewBulkWriter(file, int64(start))
			_, firstErr := writer.Write(data[:len(data)/3])
			_, secondErr := writer.Write(data[len(data)/3:])
			err := errors.Join(firstErr, secondErr, writer.Flush())
			actual := make([]byte, len(data))
			if _, readErr := file.ReadAt(actual, int64(start)); err != nil || readErr != nil || !bytes.Equal(actual, data) {
				t.Errorf("%d bytes at offset %d differ after Flush: %v", len(data), start, errors.Join(err, readErr))
			}
		})
	}
	group.Wait()
	actual, err := ReadFile(OS, path)
	requireSuccess(t, err, file.Sync())
	if !bytes.Equal(actual, expected) {
		t.Errorf("the %d bytes of the file differ from the %d bytes written", len(actual), len(expected))
	}
}

func TestBulkWriterErrorIsPermanent(t *testing.T) {
	memory := NewMemory()
	memory.SetCapacity(0)
	writer := NewBulkWriter(createFile(t, memory, "file", nil), 0)
	_, _ = writer.Write([]byte("lost"))
	_ = writer.Flush()
	memory.SetCapacity(100)
	if err := writer.Sync(); !IsNoSpace(err) {
		t.Errorf("Sync after a failed Flush = %v, expected ENOSPC", err)
	}
}

// BenchmarkBulkWriter writes a large file with a single fsync at its end, as acceptance does.
func BenchmarkBulkWriter(b *testing.B) {
	const blockCount = 4096
	block := generateBytes(256 << 10)
	b.SetBytes(blockCount * int64(len(block)))
	for b.Loop() {
		writer := NewBulkWriter(createFile(b, OS, filepath.Join(b.TempDir(), "file"), nil), 0)
		for range blockCount {
			_, _ = writer.Write(block) // reported by Sync
		}
		requireSuccess(b, writer.Sync())
	}
}

// Run this test also with GOARCH=386.
func TestModificationTimeAfter2038IsPreserved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file := createFile(t, OS, path, nil)
	for _, year := range []int{1969, 2037, 2040, 2107} {
		expected := time.Date(year, 1, 1, 0, 0, 0, 123_456_789, time.UTC)
		requireSuccess(t, OS.Chtimes(path, expected))
		entries, err := OS.ReadDir(filepath.Dir(path))
		requireSuccess(t, err)
		for name, readInfo := range map[string]func() (fs.FileInfo, error){
			"Stat":      func() (fs.FileInfo, error) { return OS.Stat(path) },
			"Lstat":     func() (fs.FileInfo, error) { return OS.Lstat(path) },
			"File.Stat": file.Stat,
			"ReadDir":   entries[0].Info,
		} {
			info, err := readInfo()
			requireSuccess(t, err)
			if stamp := GetStamp(info); !stamp.ModTime.Equal(expected) || stamp.Inode == 0 || time.Since(stamp.ChangeTime).Abs() > time.Hour {
				t.Errorf("%s gave %+v, expected the modification time %s, an inode and a recent change time", name, stamp, expected)
			}
		}
	}
}

// A closed file must not reach the kernel, where its descriptor's number may belong to another.
func TestRangeOperationsUseNoClosedDescriptor(t *testing.T) {
	file, err := OS.OpenFile(filepath.Join(t.TempDir(), "a"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.PunchHole(0, 1), file.StartWriteback(0, 1)); err == nil || errors.Is(err, syscall.EBADF) {
		t.Errorf("operations on a closed file = %v, expected an error that is not the kernel's", err)
	}
}

func TestFATIsRecognized(t *testing.T) {
	directory := os.Getenv("COURIER_TEST_FAT")
	if directory == "" {
		t.Skip("set COURIER_TEST_FAT to the mount point of a FAT or exFAT disk")
	}
	if space, err := OS.GetSpace(directory); err != nil || !space.IsFAT {
		t.Errorf("GetSpace(%q) = %+v, %v, expected IsFAT", directory, space, err)
	}
}
