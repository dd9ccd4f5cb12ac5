package history

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const testSummaryPath = "/first" + summarySuffix

// openSummarized opens two replicas with a summary block for every third entry. A loss is an error.
func openSummarized(fileSystem vfs.FS) (*History, error) {
	return Open(Options{
		FS: fileSystem, Paths: []string{"/first", "/second"}, Logger: slog.New(slog.DiscardHandler), blockRows: 3,
		ReportLoss: func() error { return errors.New("a loss was reported") },
	})
}

func createReplicas(fileSystem vfs.FS) error {
	return errors.Join(Create(fileSystem, "/first"), Create(fileSystem, "/second"))
}

func newVersion(sequence int) Entry { return newEntry(sequence, fmt.Sprint("path", sequence%4)) }

// appendVersions adds count entries to a history that has *syncedCount, and keeps that number current.
func appendVersions(fileSystem vfs.FS, syncedCount *int, count int) error {
	h, err := openSummarized(fileSystem)
	if err != nil {
		return err
	}
	for ; count > 0 && err == nil; count-- {
		if err = errors.Join(h.Append(newVersion(*syncedCount)), h.Maintain(), h.Sync()); err == nil {
			*syncedCount++
		}
	}
	return errors.Join(err, h.Close())
}

// checkVersions checks every lookup of a history that has at least minCount entries of appendVersions.
func checkVersions(fileSystem vfs.FS, minCount int) error {
	h, err := openSummarized(fileSystem)
	if err != nil {
		return err
	}
	defer h.Close()
	err = h.Maintain()
	count := h.GetTotal(Delivered).FileCount
	if err != nil || count < minCount {
		return errors.Join(err, fmt.Errorf("history has %d entries, expected at least %d", count, minCount))
	}
	for sequence := range count {
		expected := newVersion(sequence)
		expected.IsSuperseded = sequence+4 < count
		byID, idErr := h.GetEntry(expected.ID)
		byPath, pathErr := h.GetLatest(expected.PathKey())
		if byID == nil || byPath == nil || *byID != expected || (byPath.ID != expected.ID) != expected.IsSuperseded {
			return errors.Join(idErr, pathErr, fmt.Errorf("by ID %v, by path %v, expected %v", byID, byPath, expected))
		}
	}
	return nil
}

func TestDamageThatTheSummarySkipsIsRepairedByMaintain(t *testing.T) {
	for _, path := range []string{"/first", "/second"} {
		memory, count := vfs.NewMemory(), 0
		requireSuccess(t, createReplicas(memory), appendVersions(memory, &count, 10))
		image, err := vfs.ReadFile(memory, path)
		requireSuccess(t, err, vfs.WriteFileAtomic(memory, path, bytes.Replace(image, []byte("path1"), []byte("xxxxx"), 1), 0o600))
		h, err := openSummarized(memory)
		requireSuccess(t, err)
		for _, expectsDamage := range []bool{true, false} {
			image, err := vfs.ReadFile(memory, path)
			if isDamaged := bytes.Contains(image, []byte("xxxxx")); isDamaged != expectsDamage {
				t.Fatalf("%s is damaged: %t, expected %t", path, isDamaged, expectsDamage)
			}
			requireSuccess(t, err, h.Maintain())
		}
		requireSuccess(t, h.Close(), checkVersions(memory, count))
	}
}

func TestAnyStateOfTheSummaryAndOneReplicaLosesNothing(t *testing.T) {
	memory, random, count := vfs.NewMemory(), rand.New(rand.NewPCG(5, 6)), 0
	requireSuccess(t, createReplicas(memory))
	backups := map[string][][]byte{"/first": nil, "/second": nil, testSummaryPath: nil}
	for range 100 {
		requireSuccess(t, appendVersions(memory, &count, 3+random.IntN(3)))
		for _, path := range slices.Sorted(maps.Keys(backups)) {
			image, err := vfs.ReadFile(memory, path)
			requireSuccess(t, err)
			backups[path] = append(backups[path], image)
		}
		for _, path := range []string{[]string{"/first", "/second"}[random.IntN(2)], testSummaryPath} {
			images := backups[path]
			image := bytes.Clone(images[max(0, len(images)-1-random.IntN(3))])
			if random.IntN(4) == 0 {
				image[random.IntN(len(image))] ^= 1
			}
			requireSuccess(t, vfs.WriteFileAtomic(memory, path, image, 0o600))
			if random.IntN(8) == 0 {
				requireSuccess(t, memory.Remove(path))
			}
		}
		requireSuccess(t, checkVersions(memory, count))
	}
}

func TestFaultsWhileSummarizingLoseNoSyncedEntry(t *testing.T) {
	vfstest.Run(t, func() vfstest.Trial {
		syncedCount := 0
		return vfstest.Trial{
			Prepare: createReplicas,
			Run:     func(fileSystem vfs.FS) error { return appendVersions(fileSystem, &syncedCount, 7) },
			Recover: func(fileSystem vfs.FS) error { return appendVersions(fileSystem, &syncedCount, 0) },
			Check:   func(fileSystem vfs.FS) error { return checkVersions(fileSystem, syncedCount) },
		}
	})
}

func FuzzDecodeChanges(f *testing.F) {
	changes := appendRowChange(appendRowChange(nil, &rowChange{pathHash: 1}), &rowChange{pathHash: 1, replacedRow: 1, contentHash: 2})
	f.Add((&block{rowCount: 2, anchors: []anchor{{offset: 32}}, changes: changes}).encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		changes, _ := decodeChanges(nil, record, 0)
		for rowCount, change := range changes {
			if int(change.replacedRow) > rowCount || change.outcome > Conflict {
				t.Errorf("%x has the change %+v after %d rows, which an index cannot apply", record, change, rowCount)
			}
		}
	})
}
