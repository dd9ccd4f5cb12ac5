package history

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// openWithTables opens two replicas with an update of the table after every third entry. A loss is an error.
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
	backups := map[string][][]byte{"/first": nil, "/second": nil, "/first.table": nil}
	for range 100 {
		requireSuccess(t, appendVersions(memory, &count, 3+random.IntN(3)))
		for _, path := range slices.Sorted(maps.Keys(backups)) {
			image, err := vfs.ReadFile(memory, path)
			if err == nil { // the table can be absent
				backups[path] = append(backups[path], image)
			}
		}
		for _, path := range []string{[]string{"/first", "/second"}[random.IntN(2)], "/first.table"} {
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

func TestFaultsWhileUpdatingTheTableLoseNoSyncedEntry(t *testing.T) {
	vfstest.Run(t, func() vfstest.Trial {
		syncedCount := 0
		return vfstest.Trial{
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
	if recentCount := h.index.countRecent(); recentCount > 10 || h.replicas[1].recordCount != recentCount {
		t.Errorf("the start read %d entries, expected at most 10", h.replicas[1].recordCount)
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
	if entries, err := h.ListUnfinished(); len(entries) != 1 || entries[0].Path != "unfinished" || len(h.index.anchors) == 0 {
		t.Errorf("ListUnfinished() = %v, %v with the anchors %v, expected one entry and a checkpoint", entries, err, h.index.anchors)
	}
	if _, err := memory.Stat("/first.table0"); err == nil {
		t.Error("a table of release 0.2.0 remains, and would outlive a rewrite of the log")
	}
}

func TestFaultsWhileCreatingTheTableLoseNoEntry(t *testing.T) {
	const count = 50 // The start itself updates the table.
	vfstest.Run(t, func() vfstest.Trial {
		syncedCount := 0
		open := func(fileSystem vfs.FS) error { return appendVersions(fileSystem, &syncedCount, 0) }
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error {
				return errors.Join(createReplicas(fileSystem), appendVersions(fileSystem, &syncedCount, count),
					fileSystem.Rename("/first.table", "/first.table0"), fileSystem.Remove("/first.table-origin"))
			},
			Run:   open,
			Check: func(fileSystem vfs.FS) error { return checkVersions(fileSystem, count) },
		}
	})
}

func TestCopyOfATableIsRebuilt(t *testing.T) {
	memory, count := vfs.NewMemory(), 0
	requireSuccess(t, createReplicas(memory), appendVersions(memory, &count, 20))
	origin, err := vfs.ReadFile(memory, "/first.table-origin")
	requireSuccess(t, err, vfs.WriteFileAtomic(memory, "/first.table-origin", origin, 0o600))
	h, err := openWithTables(memory)
	requireSuccess(t, err)
	if readCount := h.replicas[1].recordCount; readCount != count {
		t.Errorf("the start read %d entries, expected all %d", readCount, count)
	}
	requireSuccess(t, h.Close(), checkVersions(memory, count))
}

func TestTableThatIsDamagedWhileOpenIsRebuilt(t *testing.T) {
	memory, count := vfs.NewMemory(), 0
	requireSuccess(t, createReplicas(memory), appendVersions(memory, &count, 20))
	h, err := openWithTables(memory)
	requireSuccess(t, err)
	file, err := memory.OpenFile("/first.table", os.O_RDWR, 0)
	requireSuccess(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, 5*4096), 4096)
	requireSuccess(t, err, file.Close())
	if entry, err := h.GetLatest(PathKey{1, "path0"}); !errors.Is(err, recordlog.ErrDamaged) {
		t.Errorf("GetLatest() = %v, %v, expected an error of damage", entry, err)
	}
	requireSuccess(t, h.Maintain())
	if entry, err := h.GetLatest(PathKey{1, "path0"}); entry == nil || entry.ID.Sequence != 16 {
		t.Errorf("GetLatest() = %v, %v after the repair, expected sequence 16", entry, err)
	}
	requireSuccess(t, h.Close())
}

func TestHighestVersionOwnsItsPathInTheWholeRange(t *testing.T) {
	h, _ := openHistory(t, vfs.NewMemory(), "/log")
	for sequence, version := range []uint64{5, 1 << 63, math.MaxUint64, math.MaxInt64, math.MaxUint64} {
		entry := newEntry(sequence, "a")
		entry.Version = version
		h.options.recentRows = 1
		requireSuccess(t, h.Append(entry), h.Maintain())
	}
	if latest, err := h.GetLatest(PathKey{1, "a"}); latest == nil || latest.ID.Sequence != 2 {
		t.Errorf("GetLatest() = %v, %v, expected sequence 2", latest, err)
	}
}

func TestSelectionsAgreeWithTheLookups(t *testing.T) {
	h, _ := openHistory(t, vfs.NewMemory(), "/log")
	random := rand.New(rand.NewPCG(9, 9))
	choosePath := func() PathKey {
		var names []string
		for range 2 + random.IntN(3) {
			names = append(names, []string{"a", "a.b", "a0", "b", "c", "d", "e", "\xff"}[random.IntN(8)])
		}
		return PathKey{fleet.NodeID(1 + random.IntN(3)), strings.Join(names, "/")}
	}
	var ids, urgentIDs []manifest.FileID
	unrelatedCount := 0
	for sequence := range 250 {
		path := choosePath()
		entry := newEntry(sequence, path.Path)
		entry.ID.Station, entry.Outcome, entry.Priority = path.Station, Outcome(random.IntN(6)), manifest.Priority(random.IntN(3))
		requireSuccess(t, h.Append(entry), h.Maintain())
		if sequence%5 != 0 {
			if ids = append(ids, entry.ID); entry.Priority == manifest.PriorityUrgent {
				urgentIDs = append(urgentIDs, entry.ID)
			}
		}
		unrelated, err := h.SelectUnrelated([]PathKey{path, choosePath(), choosePath(), choosePath(), choosePath()})
		requireSuccess(t, err)
		for path := range unrelated {
			other := newEntry(0, path.Path)
			other.ID.Station = path.Station
			rivals, rivalsErr := h.ListRivals(path)
			copies, copiesErr := h.ListCopies(other.ContentKey())
			latest, latestErr := h.GetLatest(path)
			requireSuccess(t, rivalsErr, copiesErr, latestErr)
			if unrelatedCount++; len(rivals)+len(copies) > 0 || latest != nil {
				t.Fatalf("%v counts as unrelated, and has the rivals %v, the copies %v and the latest version %v", path, rivals, copies, latest)
			}
		}
	}
	if urgent, err := h.SelectUrgent(custody.NewIDSet(ids...)); !urgent.Equal(custody.NewIDSet(urgentIDs...)) || unrelatedCount < 300 {
		t.Errorf("%d urgent files (error %v) and %d unrelated paths, expected %d and at least 300", urgent.Len(), err, unrelatedCount, len(urgentIDs))
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	example := checkpoint{anchors: []anchor{{offset: 32}}, summary: newSummary()}
	example.summary.addEntry(new(newVersion(1)), 32)
	example.summary.setUnfinished(PathKey{1, "a"}, []int64{32})
	f.Add(example.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeCheckpoint(encoded); err == nil && len(decoded.anchors) == 0 {
			t.Errorf("%x decodes to %+v, which has no anchor", encoded, decoded)
		}
	})
}
