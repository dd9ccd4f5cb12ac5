package watch

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// listedFS returns entries for every directory.
type listedFS struct {
	vfs.FS
	entries []fs.DirEntry
}

func (l *listedFS) ReadDir(string) ([]fs.DirEntry, error) { return l.entries, nil }

func TestDirectoryReaderYieldsEachEntryOnceAndInOrder(t *testing.T) {
	random, listed := rand.New(rand.NewPCG(1, 2)), &listedFS{}
	for _, index := range random.Perm(5 * maxUnpackedCount) {
		name := fmt.Sprint(index, strings.Repeat("\xff", index%7))
		listed.entries = append(listed.entries, &packedEntry{name: name, fileType: packedTypes[index%len(packedTypes)]})
	}
	expected := slices.SortedFunc(slices.Values(listed.entries), compareNames)
	for windowBytes, maxReadCount := range map[int]int32{maxWindowBytes: 1, 500_000: 5, 50_000: 35} {
		var readCount atomic.Int32
		source := NewTimeoutFS(vfs.Inject(listed, func(vfs.Op, string) error { readCount.Add(1); return nil }))
		reader := &directoryReader{source: source, windowBytes: windowBytes}
		isEqual := slices.EqualFunc(slices.Collect(reader.iterateEntries()), expected, func(a, b fs.DirEntry) bool {
			return a.Name() == b.Name() && a.Type() == b.Type()
		})
		if !isEqual || reader.err != nil || readCount.Load() > maxReadCount || (readCount.Load() > 1) != (maxReadCount > 1) {
			t.Errorf("windowBytes=%d: equal %t, error %v, %d reads; expected the sorted entries in up to %d reads", windowBytes, isEqual, reader.err, readCount.Load(), maxReadCount)
		}
	}
}

func TestDirectoryThatRepeatsANameIsAnError(t *testing.T) {
	listed := &listedFS{entries: slices.Repeat([]fs.DirEntry{&packedEntry{name: "a"}}, 1000)}
	reader := &directoryReader{source: NewTimeoutFS(listed), windowBytes: 1000}
	if entries := slices.Collect(reader.iterateEntries()); len(entries) > 0 || reader.err == nil {
		t.Errorf("%d entries and error %v, expected only an error", len(entries), reader.err)
	}
}

func getFlatPath(index int) string { return fmt.Sprintf("%04d", index) }

// newFlatFixture returns a watcher whose root has every tenth name up to 10*largeTreeFileCount.
func newFlatFixture(t *testing.T) *fixture {
	requireDiskBackedDirectory(t)
	f := newFixture(t, "settle_time = '1m'")
	f.overflow.limits = testLimits
	for index := range largeTreeFileCount {
		f.writeFile(getFlatPath(10*index), "1")
	}
	return f
}

func TestGrowingDirectoryKeepsItsIndexAcrossSplitsAndRestarts(t *testing.T) {
	f, fileCount := newFlatFixture(t), largeTreeFileCount
	f.advanceMinutes(3)
	for offset := 1; offset <= 3; offset++ { // Every part grows, and the oldest files are purged.
		for index := 20 * offset; index < largeTreeFileCount; index++ {
			f.writeFile(getFlatPath(10*index+offset), "1")
			fileCount++
		}
		for index := range 20 {
			requireNoError(t, os.Remove(f.getSourcePath(getFlatPath(10*(20*(offset-1)+index)))))
		}
		f.advanceMinutes(4)
		f.requireAcceptedCount(fileCount)
		f.requireBoundedMemory()
		f.restartWatcher(0)
		f.overflow.limits = testLimits
		f.latestCount.Store(0)
		f.advanceMinutes(0)
		if lookupCount := int(f.latestCount.Load()); lookupCount > 2*testLimits.maxVerifiedCount || len(f.ListFiles()) > 0 {
			t.Fatalf("round %d: a scan after a restart made %d lookups and lists %v, expected the index to answer", offset, lookupCount, f.ListFiles())
		}
	}
	for key := range f.index.directories {
		if entryCount := len(f.readEntries(key)); entryCount > testLimits.maxPartLength {
			t.Errorf("a row has %d entries, expected at most %d", entryCount, testLimits.maxPartLength)
		}
	}
	if partCount, maxCount := len(f.index.parts), 2*fileCount/testLimits.maxPartLength; partCount > maxCount {
		t.Errorf("the index has %d parts, expected at most %d", partCount, maxCount)
	}
}

func TestSplitAndFailedReadReportNoRefusedFileAsMissed(t *testing.T) {
	f := newFlatFixture(t)
	f.acceptErr, f.queue.maxWorkerCount = piece.ErrQuotaExceeded, 2
	f.advanceMinutes(3)
	f.overflow.maxPartLength /= 3
	requireNoError(t, os.Remove(f.getSourcePath(getFlatPath(1500))))
	f.advanceMinutes(1)
	var readCount atomic.Int32
	f.source.FS = vfs.Inject(vfs.OS, func(op vfs.Op, _ string) error {
		if op == vfs.OpReadDir && readCount.Add(1) == 5 {
			return fs.ErrPermission
		}
		return nil
	})
	f.advanceMinutes(0)
	if err := f.GetSummary().Err; !errors.Is(err, fs.ErrPermission) {
		t.Errorf("summary error = %v, expected that of the fifth read", err)
	}
	f.advanceMinutes(3)
	if summary := f.GetSummary(); summary.FileCounts[fleet.FileRefused] != largeTreeFileCount-1 || summary.MissedCount != 1 {
		t.Errorf("summary = %+v, expected one missed file and the others refused", summary)
	}
}

func TestLargeNodeDirectoryIsIgnoredFromItsFirstPartOn(t *testing.T) {
	f := newFixture(t, "")
	f.overflow.limits = testLimits
	for index := range largeTreeFileCount {
		f.writeFile(filepath.Join("copy", getFlatPath(index)), "1")
	}
	f.writeFile("copy/identity.pem", "key")
	f.writeFile("copy/store/a", "1")
	f.advanceMinutes(3)
	f.requireAccepted()
}
