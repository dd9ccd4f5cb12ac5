package recordlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const testPath = "test.log"

var testFormat = Format{Name: "test", Version: 1}

func appendAll(records ...string) func(AppendFunc) error {
	return func(appendRecord AppendFunc) error {
		for _, record := range records {
			if _, err := appendRecord([]byte(record)); err != nil {
				return err
			}
		}
		return nil
	}
}

func commitRecords(log *Log, records ...string) error {
	return errors.Join(appendAll(records...)(log.Append), log.Sync())
}

func collectRecords(records *[]string) Visitor {
	return func(_ int64, record []byte) error {
		*records = append(*records, string(record))
		return nil
	}
}

// reopenLog returns the records of the log, and then commits appended to it.
func reopenLog(fileSystem vfs.FS, appended ...string) (records []string, recovery Recovery, err error) {
	log, recovery, err := Open(fileSystem, testPath, testFormat, collectRecords(&records))
	if err != nil {
		return nil, recovery, err
	}
	return records, recovery, errors.Join(commitRecords(log, appended...), log.Close())
}

func createLog(t testing.TB, fileSystem vfs.FS, records ...string) *Log {
	t.Helper()
	createErr := Create(fileSystem, testPath, testFormat)
	log, _, err := Open(fileSystem, testPath, testFormat, nil)
	if err == nil {
		err = commitRecords(log, records...)
	}
	if err != nil {
		t.Fatal(createErr, err)
	}
	return log
}

func encodeLog(t testing.TB, records ...string) []byte {
	t.Helper()
	memory := vfs.NewMemory()
	createLog(t, memory, records...)
	encoded, err := vfs.ReadFile(memory, testPath)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// recoverEncoded opens encoded as a log, and checks that a record appended to it survives.
func recoverEncoded(t *testing.T, encoded []byte) ([]string, Recovery) {
	t.Helper()
	memory := vfs.NewMemory()
	writeErr := vfs.WriteFileAtomic(memory, testPath, encoded, 0o600)
	records, recovery, err := reopenLog(memory, "appended")
	if errors.Is(err, ErrFormat) {
		return nil, recovery
	}
	actual, _, secondErr := reopenLog(memory)
	if err := errors.Join(writeErr, err, secondErr); err != nil || !slices.Equal(actual, append(records, "appended")) {
		t.Fatalf("records = %q, %v, expected %q and the appended one", actual, err, records)
	}
	return records, recovery
}

// The first process is killed between its write and its sync marker, and the second appends nothing.
func TestDamageToRecoveredRecordsIsNotATornWrite(t *testing.T) {
	memory, encoded := vfs.NewMemory(), encodeLog(t, "first", "second")
	writeErr := vfs.WriteFileAtomic(memory, testPath, encoded[:len(encoded)-FrameBytes], 0o600)
	_, _, openErr := reopenLog(memory)
	encoded, readErr := vfs.ReadFile(memory, testPath)
	if err := errors.Join(writeErr, openErr, readErr); err != nil {
		t.Fatal(err)
	}
	encoded[strings.Index(string(encoded), "first")]++
	if records, recovery := recoverEncoded(t, encoded); !slices.Equal(records, []string{"second"}) || recovery.DamagedBytes == 0 {
		t.Errorf("records = %q with %+v, expected the second and damaged bytes", records, recovery)
	}
}

func newAppendTrial() vfstest.Trial {
	var appended []string
	confirmedCount := 0
	return vfstest.Trial{
		Prepare: func(fileSystem vfs.FS) error { return Create(fileSystem, testPath, testFormat) },
		Run: func(fileSystem vfs.FS) error {
			for range 2 {
				var replayed []string
				log, _, err := Open(fileSystem, testPath, testFormat, collectRecords(&replayed))
				if err != nil {
					return err
				}
				if len(replayed) >= confirmedCount {
					appended = replayed
				}
				if log.Sync() == nil {
					confirmedCount = len(appended)
				}
				for step := range 4 {
					batch := []string{strings.Repeat(fmt.Sprint(len(appended)), 300*step), "", "short"}
					if appended = append(appended, batch...); commitRecords(log, batch...) == nil {
						confirmedCount = len(appended)
					}
					if step == 1 {
						err = log.Rewrite(appendAll(appended...))
					}
				}
				if err := errors.Join(err, log.Close()); err != nil {
					return err
				}
			}
			return nil
		},
		Recover: func(fileSystem vfs.FS) error {
			_, _, err := reopenLog(fileSystem)
			return err
		},
		Check: func(fileSystem vfs.FS) error {
			records, recovery, err := reopenLog(fileSystem)
			isPrefix := len(records) <= len(appended) && slices.Equal(records, appended[:len(records)])
			if err == nil && (!isPrefix || len(records) < confirmedCount || recovery.DamagedBytes > 0) {
				return fmt.Errorf("%d records with %+v, expected an undamaged prefix of at least %d", len(records), recovery, confirmedCount)
			}
			return err
		},
	}
}

func TestFaultsKeepEveryConfirmedRecord(t *testing.T) { vfstest.Run(t, newAppendTrial) }

func TestFlippedByteCostsOneRecordAndIsReported(t *testing.T) {
	written := []string{"first", "", "third", "last"}
	encoded := encodeLog(t, written...)
	for offset := range len(encoded) - FrameBytes {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 0x40
		expectedCount := len(written)
		if offset >= headerBytes+FrameBytes { // after the header and the marker of Create
			expectedCount--
		}
		records, recovery := recoverEncoded(t, damaged)
		hasAltered := slices.ContainsFunc(records, func(record string) bool { return !slices.Contains(written, record) })
		if len(records) != expectedCount || hasAltered || recovery.DamagedBytes == 0 {
			t.Errorf("offset %d: records = %q with %+v, expected %d records and damage", offset, records, recovery, expectedCount)
		}
	}
}

func TestConcurrentAppendsAreReadableBeforeAndAfterSync(t *testing.T) {
	const writerCount, recordCount = 8, 50
	log := createLog(t, vfs.NewMemory())
	var group sync.WaitGroup
	for writer := range writerCount {
		group.Go(func() {
			for sequence := range recordCount {
				expected := strings.Repeat(fmt.Sprint(writer), 40*sequence)
				offset, appendErr := log.Append([]byte(expected))
				queued, queuedErr := log.ReadRecord(offset)
				syncErr := log.Sync()
				synced, err := log.ReadRecord(offset)
				if err := errors.Join(appendErr, queuedErr, syncErr, err); err != nil || string(queued) != expected || string(synced) != expected {
					t.Errorf("ReadRecord(%d) = %q, then %q, %v, expected %q", offset, queued, synced, err, expected)
				}
			}
		})
	}
	group.Wait()
	var records []string
	if err := log.Scan(collectRecords(&records)); err != nil || len(records) != writerCount*recordCount {
		t.Errorf("Scan = %d records, %v, expected %d", len(records), err, writerCount*recordCount)
	}
}

func TestInvalidUseIsRefused(t *testing.T) {
	memory := vfs.NewMemory()
	if _, _, err := reopenLog(memory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Open of a missing log = %v, expected ErrNotExist", err)
	}
	log := createLog(t, memory, "record")
	if _, _, err := Open(memory, testPath, Format{Name: "test", Version: 2}, nil); !errors.Is(err, ErrFormat) {
		t.Errorf("Open with another version = %v, expected ErrFormat", err)
	}
	if _, err := log.ReadRecord(headerBytes + 1); !errors.Is(err, ErrDamaged) {
		t.Errorf("ReadRecord inside a frame = %v, expected ErrDamaged", err)
	}
	if _, err := log.Append(make([]byte, MaxRecordBytes+1)); err == nil {
		t.Errorf("Append of %d bytes succeeded, expected an error", MaxRecordBytes+1)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(encodeLog(f, "first", "", "last"))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) { recoverEncoded(t, encoded) })
}

// A full copy-on-write file system refuses even the overwrite by which Open secures unmarked records.
func TestRewriteAfterOpeningOnAFullDisk(t *testing.T) {
	memory, encoded := vfs.NewMemory(), encodeLog(t, strings.Repeat("x", 200))
	writeErr := vfs.WriteFileAtomic(memory, testPath, encoded[:len(encoded)-FrameBytes], 0o600)
	isFull := true
	log, _, err := Open(vfs.Inject(memory, func(op vfs.Op, _ string) error {
		if isFull && op.NeedsSpace() {
			return syscall.ENOSPC
		}
		return nil
	}), testPath, testFormat, nil)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	isFull = false
	if err := errors.Join(log.Rewrite(appendAll("a")), commitRecords(log, "b")); err != nil {
		t.Fatal(err)
	}
	if records, _, err := reopenLog(memory.Crash(nil)); !slices.Equal(records, []string{"a", "b"}) {
		t.Errorf("records = %q, %v, expected a and b", records, err)
	}
}
