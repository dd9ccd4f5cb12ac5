package store

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func newBurst(contents map[string][]byte, paths ...string) (files []BurstFile) {
	for _, path := range paths {
		files = append(files, BurstFile{SourcePath: newRequest(path).SourcePath, Path: path, SizeBytes: int64(len(contents[path]))})
	}
	return files
}

func (f *memberFixture) writeSources(sizeBytes int, paths ...string) {
	f.t.Helper()
	for _, path := range paths {
		f.contents[path] = generateContent(path, sizeBytes)
		requireNoError(f.t, writeSource(f.memory, path, f.contents[path]))
	}
}

func (f *memberFixture) requireBurstResult(files []BurstFile, expectedPaths ...string) {
	f.t.Helper()
	f.AcceptBurst(f.t.Context(), Request{}, files)
	var paths []string
	for _, file := range files {
		if file.Accepted != nil {
			paths = append(paths, file.Accepted.Path)
		}
	}
	if !slices.Equal(paths, expectedPaths) {
		f.t.Fatalf("AcceptBurst accepted %q, expected %q", paths, expectedPaths)
	}
	f.requireConsistentTotals()
}

func TestBurstLeavesEachFileThatNeedsMoreThanACopy(t *testing.T) {
	f := newMemberFixture(t)
	f.acknowledgeFiles(f.acceptMembers("settled", 1, 100)...)
	requireNoError(t, f.unbundleFile(f.acceptMembers("single", 1, 100)[0].ID))
	f.acceptMembers("member", 1, 100)
	f.writeSources(0, "empty")
	f.writeSources(MaxBurstFileBytes, "longest")
	f.writeSources(1000, "first", "grown", "open", "database", "last")
	f.contents["last"] = make([]byte, 1000)
	copy(f.contents["database"], "SQLite format 3\x00")
	writer, err := f.memory.OpenFile(newRequest("open").SourcePath, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer writer.Close()
	files := newBurst(f.contents, "first", "settled-000", "single-000", "member-000", "missing", "empty", "first", "grown", "open", "database", "longest", "last")
	files = append(files, BurstFile{SourcePath: sourceDirectory, Path: "directory"}, BurstFile{SourcePath: files[0].SourcePath, Path: "../outside", SizeBytes: 1000})
	f.writeSources(1001, "grown")
	requireNoError(t, errors.Join(writeSource(f.memory, "database", f.contents["database"]), writeSource(f.memory, "last", f.contents["last"])))

	f.requireBurstResult(files, "first", "empty", "longest", "last")
	if retry := f.acceptRequest(newRequest("first")); !retry.IsDuplicate || retry.ID != files[0].Accepted.ID {
		t.Errorf("a retry returned %+v, expected a duplicate of %s", retry, files[0].Accepted.ID)
	}
	f.acceptRequest(newRequest("grown")) // Its path is unlocked.
	f.restartStation()
	f.closeBundles()
}

func TestBurstNeedsRoomForAllOfItsFiles(t *testing.T) {
	f := newMemberFixture(t)
	f.options.QuotaBytes = 2500
	f.writeSources(1000, "a", "b", "c")
	f.requireBurstResult(newBurst(f.contents, "a", "b", "c"))
	f.requireBurstResult(newBurst(f.contents, "a", "b"), "a", "b")
	if _, err := f.Accept(t.Context(), newRequest("c")); !errors.Is(err, piece.ErrQuotaExceeded) {
		t.Errorf("Accept returned %v, expected %v", err, piece.ErrQuotaExceeded)
	}
}

func TestBurstNeedsABaseThatTakesBundles(t *testing.T) {
	f := newMemberFixture(t)
	f.conditions.IsBaseIncapable = true
	f.SetBundling(f.conditions)
	f.writeSources(10, "a", "b")
	f.requireBurstResult(newBurst(f.contents, "a", "b"))
}

func TestBurstLeavesAFileThatChangesDuringItsRead(t *testing.T) {
	f := newMemberFixture(t)
	f.writeSources(10, "a", "b")
	f.hook = func(op vfs.Op, path string) error {
		if op != vfs.OpRead || path != newRequest("a").SourcePath {
			return nil
		}
		return f.memory.Chtimes(path, testTime.Add(1e9))
	}
	f.requireBurstResult(newBurst(f.contents, "a", "b"), "b")
}

func TestFaultsDuringABurst(t *testing.T) {
	runFaultTrials(t, map[string]int{"empty": 0, "a": 9000, "b": 100}, func(trial *faultTrial, s *Station) error {
		s.SetBundling(newTestBundling())
		files := newBurst(trial.contents, "empty", "a", "b")
		s.AcceptBurst(context.Background(), Request{}, files)
		for _, file := range files {
			if file.Accepted != nil {
				trial.accepted[file.Path] = file.Accepted.ID
			} else {
				trial.acceptFiles(s, file.Path)
			}
		}
		return trial.acknowledgeFiles(s, "b")
	})
}

func TestBurstTellsDuplicatesFromLaterVersions(t *testing.T) {
	f := newMemberFixture(t)
	settled, pending := f.acceptMembers("settled", 1, 100)[0], f.acceptMembers("pending", 2, 100)[0]
	f.acknowledgeFiles(settled)
	previous, err := f.GetLatest("pending-001")
	requireNoError(t, err)
	f.writeSources(100, "new")
	f.contents["pending-001"] = generateContent("other", 100)
	requireNoError(t, writeSource(f.memory, "pending-001", f.contents["pending-001"]))
	files := newBurst(f.contents, "settled-000", "pending-000", "pending-001", "new")
	for index := range files {
		files[index].MayHaveVersion = true
	}
	f.requireBurstResult(files, "settled-000", "pending-000", "pending-001", "new")
	if latest, err := f.GetLatest("pending-001"); err != nil || files[2].IsDuplicate || latest.ID != files[2].Accepted.ID || latest.Version <= previous.Version {
		t.Errorf("GetLatest = %+v, %v, expected a version after %d with the ID %s", latest, err, previous.Version, files[2].Accepted.ID)
	}
	if files[0].Accepted.ID != settled.ID || files[1].Accepted.ID != pending.ID || !files[0].IsDuplicate || !files[1].IsDuplicate || files[3].IsDuplicate {
		t.Errorf("files = %+v, expected duplicates of %s and %s, and a new file", files, settled.ID, pending.ID)
	}
	files = []BurstFile{{SourcePath: files[1].SourcePath, Path: files[1].Path, SizeBytes: 100, MayHaveVersion: true}}
	if f.AcceptBurst(t.Context(), Request{Priority: manifest.PriorityBulk, LossTolerance: 9}, files); files[0].Accepted != nil {
		t.Errorf("a burst returned %+v, expected it to leave a file that keeps its higher priority", files[0].Accepted)
	}
}
