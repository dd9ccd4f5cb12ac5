package history

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// openWithTables opens two replicas with a merge after every third entry. A loss is an error.
func openWithTables(fileSystem vfs.FS) (*History, error) {
	return Open(Options{
		FS: fileSystem, Paths: []string{"/first", "/second"}, Logger: slog.New(slog.DiscardHandler), recentRows: 3,
		ReportLoss: func() error { return errors.New("a loss was reported") },
	})
}

func createReplicas(fileSystem vfs.FS) error {
	return errors.Join(Create(fileSystem, "/first"), Create(fileSystem, "/second"))
}

func newVersion(sequence int) Entry { return newEntry(sequence, fmt.Sprint("path", sequence%4)) }

// appendVersions adds count entries to a history that has *syncedCount, and keeps that number current.
func appendVersions(fileSystem vfs.FS, syncedCount *int, count int) error {
	h, err := openWithTables(fileSystem)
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
	h, err := openWithTables(fileSystem)
	if err != nil {
		return err
	}
	defer h.Close()
	for sequence := range minCount { // a lookup that meets a damaged page fails, and makes Maintain repair it
		if _, err := h.GetEntry(newVersion(sequence).ID); err != nil && !isDamage(err) {
			return err
		}
	}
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

func TestDamageThatAStartSkipsIsRepairedByMaintain(t *testing.T) {
	for _, path := range []string{"/first", "/second"} {
		memory, count := vfs.NewMemory(), 0
		requireSuccess(t, createReplicas(memory), appendVersions(memory, &count, 10))
		image, err := vfs.ReadFile(memory, path)
		requireSuccess(t, err, vfs.WriteFileAtomic(memory, path, bytes.Replace(image, []byte("path1"), []byte("xxxxx"), 1), 0o600))
		h, err := openWithTables(memory)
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

func TestAnyStateOfTheTablesAndOneReplicaLosesNothing(t *testing.T) {
	memory, random, count := vfs.NewMemory(), rand.New(rand.NewPCG(5, 6)), 0
	requireSuccess(t, createReplicas(memory))
	backups := map[string][][]byte{"/first": nil, "/second": nil, "/first.table0": nil, "/first.table1": nil}
	for range 100 {
		requireSuccess(t, appendVersions(memory, &count, 3+random.IntN(3)))
		for _, path := range slices.Sorted(maps.Keys(backups)) {
			image, err := vfs.ReadFile(memory, path)
			if err == nil { // a level can be empty
				backups[path] = append(backups[path], image)
			}
		}
		for _, path := range []string{[]string{"/first", "/second"}[random.IntN(2)], fmt.Sprint("/first.table", random.IntN(2))} {
			images := backups[path]
			if len(images) == 0 {
				continue
			}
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

func TestFaultsWhileMergingLoseNoSyncedEntry(t *testing.T) {
	vfstest.Run(t, func() vfstest.Trial {
		syncedCount := 0
		return vfstest.Trial{
			// The run merges into level 0, then into level 1.
			Prepare: func(fileSystem vfs.FS) error {
				return errors.Join(createReplicas(fileSystem), appendVersions(fileSystem, &syncedCount, 21))
			},
			Run:     func(fileSystem vfs.FS) error { return appendVersions(fileSystem, &syncedCount, 7) },
			Recover: func(fileSystem vfs.FS) error { return appendVersions(fileSystem, &syncedCount, 0) },
			Check:   func(fileSystem vfs.FS) error { return checkVersions(fileSystem, syncedCount) },
		}
	})
}

func TestStartReadsOnlyTheEndOfALongHistory(t *testing.T) {
	memory, count := vfs.NewMemory(), 0
	requireSuccess(t, createReplicas(memory), appendVersions(memory, &count, 500))
	h, err := openWithTables(memory)
	requireSuccess(t, err)
	if recentCount := h.index.recentIDs.Len(); recentCount > 10 || h.replicas[1].recordCount != recentCount || len(h.index.tables) < 2 {
		t.Errorf("the start read %d entries beside %d tables, expected at most 10 beside several", recentCount, len(h.index.tables))
	}
}

// Release 0.2.0 wrote testdata/version1 with 32 entries of appendVersions, and then an unfinished
// duplicate, which its table 0 covers.
func TestTablesOfVersion1AreRebuilt(t *testing.T) {
	memory := vfs.NewMemory()
	for _, path := range []string{"/first", "/second", "/first.table0", "/first.table1"} {
		image, err := os.ReadFile("testdata/version1" + path)
		requireSuccess(t, err, vfs.WriteFileAtomic(memory, path, image, 0o600))
	}
	requireSuccess(t, checkVersions(memory, 32))
	h, err := openWithTables(memory)
	requireSuccess(t, err)
	if entries, err := h.ListUnfinished(); len(entries) != 1 || entries[0].Path != "unfinished" || len(h.index.tables) == 0 {
		t.Errorf("ListUnfinished() = %v, %v with %d tables, expected one entry and new tables", entries, err, len(h.index.tables))
	}
}

func TestCollidingKeysKeepTheLatestOfEachPath(t *testing.T) {
	var entries []storedEntry
	for offset, sequence := range []int{4, 1, 8, 5, 0} {
		entries = append(entries, storedEntry{new(newVersion(sequence)), int64(offset)})
	}
	if offsets := listOffsets(newKey(byPath, nil).selectLatest(entries)); !slices.Equal(offsets, []int64{2, 3}) {
		t.Errorf("the offsets are %v, expected [2 3]", offsets)
	}
}

func FuzzDecodeTrailer(f *testing.F) {
	example := trailer{anchors: []anchor{{offset: 32}}, summary: newSummary(), itemCount: 4, lastKeys: []key{9}}
	example.summary.addEntry(new(newVersion(1)), 32)
	f.Add(example.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeTrailer(encoded)
		if err != nil {
			return
		}
		if lastPage := len(decoded.lastKeys) - 1; len(decoded.anchors) == 0 || lastPage >= 0 && (&table{trailer: decoded}).countPageItems(lastPage) < 1 {
			t.Errorf("%x decodes to %+v, which has no anchor or an empty page", encoded, decoded)
		}
	})
}
