package store

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/vfs"
)

var indexPath = filepath.Join(storeDirectory, indexFileName)

func TestOpenNeverCreatesAStore(t *testing.T) {
	memory := vfs.NewMemory()
	requireNoError(t, memory.Mkdir(storeDirectory, 0o700))
	_, err := Open(new(testNode).newOptions(memory))
	if entries, _ := memory.ReadDir(storeDirectory); !errors.Is(err, fs.ErrNotExist) || len(entries) > 0 {
		t.Errorf("Open of an empty mount point: error %v, entries %v, expected %v and none", err, entries, fs.ErrNotExist)
	}
}

func TestOpenReadsNoSpoolFile(t *testing.T) {
	f := newFixture(t)
	f.acceptBatch(100, "a", "b")
	if readCount := f.countSpoolReads(f.restartStation); readCount != 0 {
		t.Errorf("a restart took %d reads of spool files, expected 0", readCount)
	}
}

func TestIndexIsRebuiltFromSpoolFiles(t *testing.T) {
	for name, damageStore := range map[string]func(f *fixture){
		"missing index":   func(f *fixture) { requireNoError(f.t, f.memory.Remove(indexPath)) },
		"empty index":     func(f *fixture) { requireNoError(f.t, vfs.WriteFileAtomic(f.memory, indexPath, nil, 0o600)) },
		"damaged header":  func(f *fixture) { f.flipBytes(indexPath, 0, 10, 20) },
		"missing history": func(f *fixture) { requireNoError(f.t, f.memory.Remove(filepath.Join(storeDirectory, historyFileName))) },
		"damaged record and spool directory": func(f *fixture) {
			f.flipBytes(indexPath, f.index.Size()-100)
			paths, _ := f.listPayloadFiles(spoolSuffix)
			f.flipBytes(paths[0], spool.PageBytes-100)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			results := f.acceptBatch(100, "a", "b\xff")
			requireNoError(t, f.Close())
			damageStore(f)
			f.openStation()
			for _, result := range results {
				f.requireState(result.ID, fleet.FileAccepted)
				requireNoError(t, checkRebuild(f.Station, result.ID, 0, generateContent(result.Path, 100)))
			}
			f.runIdleMaintenance(1)
			if readCount := f.countSpoolReads(f.restartStation); readCount != 0 || f.index.IsDamaged {
				t.Errorf("next start: %d spool reads, index damaged %t, expected a complete index", readCount, f.index.IsDamaged)
			}
		})
	}
}

func TestUnreadableSpoolIsKeptAndReported(t *testing.T) {
	f := newFixture(t)
	path := f.spoolDirectory.GetPath("000000000001-0000000000.spool")
	requireNoError(t, vfs.WriteFileAtomic(f.memory, path, generateContent("a", 5*spool.PageBytes), 0o600))
	f.restartStation()
	f.runIdleMaintenance(minIdleCalls)
	paths, _ := f.listPayloadFiles(spoolSuffix)
	if reported := f.GetStatistics().UnreadableSpools; len(paths) != 1 || len(reported) != 1 || reported[0] != path {
		t.Errorf("spool files %v, reported %v, expected %s in both", paths, reported, path)
	}
}

func TestScrubRepairsTheSpoolFile(t *testing.T) {
	f := newFixture(t)
	f.acceptContent("a", generateContent("a", 9_000_000))
	paths, _ := f.listPayloadFiles(spoolSuffix)
	intact, _ := vfs.ReadFile(f.memory, paths[0])
	f.flipBytes(paths[0], 5000, 9000, spool.SegmentDataBytes+1, 9_000_000) // four different columns
	f.runIdleMaintenance(minIdleCalls)
	stored, _ := vfs.ReadFile(f.memory, paths[0])
	if pageCount := f.GetStatistics().RepairedPageCount; pageCount != 4 || !bytes.Equal(stored, intact) {
		t.Errorf("repaired %d pages, file restored %t, expected 4 and true", pageCount, bytes.Equal(stored, intact))
	}
}

func TestLostSourceIsNamedAndRestoredBySend(t *testing.T) {
	const sizeBytes = 5 * spool.PageBytes
	for name, damageSpool := range map[string]func(f *fixture, path string){
		"two pages of a column": func(f *fixture, path string) { f.flipBytes(path, 0, spool.PageBytes) },
		"deleted":               func(f *fixture, path string) { requireNoError(f.t, f.memory.Remove(path)) },
		"emptied":               func(f *fixture, path string) { requireNoError(f.t, vfs.WriteFileAtomic(f.memory, path, nil, 0o600)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			content := generateContent("a", sizeBytes)
			lost := f.acceptContent("event.mseed", content)
			paths, _ := f.listPayloadFiles(spoolSuffix)
			damageSpool(f, paths[0])
			if err := checkRebuild(f.Station, lost.ID, 0, content); !errors.Is(err, piece.ErrNotFound) || !strings.Contains(err.Error(), lost.Path) {
				t.Errorf("read error = %v, expected %v with the path", err, piece.ErrNotFound)
			}
			f.requireState(lost.ID, fleet.FileSourceLost)
			f.restartStation()
			f.requireState(lost.ID, fleet.FileSourceLost)

			f.options.QuotaBytes = sizeBytes
			if restored := f.acceptRequest(newRequest(lost.Path)); restored.ID != lost.ID {
				t.Errorf("restored ID = %s, expected %s", restored.ID, lost.ID)
			}
			for range 2 {
				f.requireState(lost.ID, fleet.FileAccepted)
				requireNoError(t, checkRebuild(f.Station, lost.ID, 0, content))
				f.restartStation()
			}
			f.acknowledgeFiles(lost)
			f.requireEmptyStore()
		})
	}
}

func TestDamagedManifestIsSealedAgainWithItsOriginalContent(t *testing.T) {
	const sizeBytes = 5_000_000
	f := newFixture(t)
	id := f.acceptContent("a", generateContent("a", sizeBytes)).ID
	openManifest := func() (manifest.Header, manifest.Secret) {
		m, err := f.GetManifest(id)
		requireNoError(t, err)
		secret, err := m.Open(testBaseKey)
		requireNoError(t, err)
		return m.Header, secret
	}
	expectedHeader, expectedSecret := openManifest()
	f.options.MinPieceBytes = sizeBytes / 2
	f.restartStation()
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, vfs.WriteFileAtomic(f.memory, paths[0], nil, 0o600))
	if _, err := f.GetManifest(id); !errors.Is(err, piece.ErrNotFound) {
		t.Errorf("GetManifest = %v, expected %v", err, piece.ErrNotFound)
	}
	f.requireState(id, fleet.FileSourceLost)
	f.acceptRequest(newRequest("a"))
	f.restartStation()
	if header, secret := openManifest(); header != expectedHeader || secret != expectedSecret {
		t.Errorf("restored manifest has %+v and %+v, expected %+v and %+v", header, secret, expectedHeader, expectedSecret)
	}
}

func TestSourceReturnsAfterTransientReadError(t *testing.T) {
	f := newFixture(t)
	result := f.acceptContent("a", []byte("content"))
	f.hook = func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return syscall.EIO
		}
		return nil
	}
	f.runIdleMaintenance(minIdleCalls)
	f.requireState(result.ID, fleet.FileSourceLost)
	f.hook = nil
	f.runIdleMaintenance(retryIntervalCalls)
	f.requireState(result.ID, fleet.FileAccepted)
}

func TestCompactionFreesAPartlySettledSpool(t *testing.T) {
	const sizeBytes = 600_000
	f := newFixture(t)
	results := f.acceptBatch(sizeBytes, "a", "b", "c", "d")
	if paths, _ := f.listPayloadFiles(spoolSuffix); len(paths) != 1 {
		t.Fatalf("spool files = %v, expected one for the batch", paths)
	}
	f.acknowledgeFiles(results[0], results[1], results[3])
	f.runIdleMaintenance(minIdleCalls)
	if _, spoolBytes := f.listPayloadFiles(spoolSuffix); spoolBytes > spool.EstimateFileBytes(sizeBytes) {
		t.Errorf("spool files have %d bytes, expected those of one file of %d", spoolBytes, sizeBytes)
	}
	f.restartStation()
	f.requireState(results[2].ID, fleet.FileAccepted)
	requireNoError(t, checkRebuild(f.Station, results[2].ID, 9, generateContent("c", sizeBytes)))
	f.acknowledgeFiles(results[2])
	f.requireEmptyStore()
}

func TestUnreadableIndexIsRebuilt(t *testing.T) {
	f := newFixture(t)
	result := f.acceptContent("a", generateContent("a", 1000))
	var isReplaced atomic.Bool
	f.hook = func(op vfs.Op, path string) error {
		if op == vfs.OpRename {
			isReplaced.Store(true)
		} else if op == vfs.OpRead && path == indexPath && !isReplaced.Load() {
			return syscall.EIO
		}
		return nil
	}
	f.restartStation()
	f.requireState(result.ID, fleet.FileAccepted)
}

func TestRevertToALostVersionRestoresItAndTakesThePath(t *testing.T) {
	f := newFixture(t)
	content := generateContent("older", spool.PageBytes)
	older := f.acceptContent("day", content)
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[0]))
	newerRequest := newRequest("newer")
	requireNoError(t, writeSource(f.memory, newerRequest.Path, []byte("newer")))
	newerRequest.Path = older.Path
	newer := f.acceptRequest(newerRequest)
	f.restartStation()
	f.requireState(older.ID, fleet.FileSourceLost)

	reverted := f.acceptRequest(newRequest(older.Path))
	if latest, err := f.GetLatest(older.Path); err != nil || latest.ID != reverted.ID || reverted.Version <= newer.Version {
		t.Errorf("GetLatest = %+v, %v, expected the new version %+v", latest, err, reverted)
	}
	requireNoError(t, checkRebuild(f.Station, reverted.ID, 0, content))
	requireNoError(t, checkRebuild(f.Station, older.ID, 0, content))
}

func TestAckOnAFullDiskLeavesARecordOfEachID(t *testing.T) {
	f := newFixture(t)
	indexed := f.acceptContent("indexed", []byte("content"))
	f.runIdleMaintenance(1)
	unindexed := f.acceptContent("unindexed", []byte("content"))
	f.hook = func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	f.acknowledgeFiles(indexed, unindexed)
	if paths, _ := f.listPayloadFiles(spoolSuffix); len(paths) != 1 {
		t.Errorf("the spool files are %q, expected only the one that the index lacks", paths)
	}
	requireNoError(t, f.Close())
	f.memory, f.hook = f.memory.Crash(nil), nil
	f.openStation()
	for _, accepted := range []Result{indexed, unindexed} {
		if repeated := f.acceptRequest(newRequest(accepted.Path)); repeated.ID != accepted.ID {
			t.Errorf("sending %q again returned ID %s, expected %s", accepted.Path, repeated.ID, accepted.ID)
		}
	}
	f.acknowledgeFiles(indexed, unindexed)
	if paths, _ := f.listPayloadFiles(spoolSuffix); len(paths) > 0 {
		t.Errorf("with free space the spool files are %q, expected none", paths)
	}
}
