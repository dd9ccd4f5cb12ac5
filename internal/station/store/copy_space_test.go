package store

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// delayedSpaceFS reports no increase of the free space, as Btrfs does between two commits.
type delayedSpaceFS struct {
	vfs.FS
	lastFreeBytes, hiddenBytes int64
}

func (d *delayedSpaceFS) GetSpace(path string) (vfs.Space, error) {
	space, err := d.FS.GetSpace(path)
	d.hiddenBytes += max(space.FreeBytes-d.lastFreeBytes, 0)
	d.lastFreeBytes = space.FreeBytes
	space.FreeBytes -= d.hiddenBytes
	return space, err
}

// limitSpareDisk sets the reserve so that spareBytes remain, and returns the free space.
func (f *fixture) limitSpareDisk(spareBytes int64) int64 {
	space, err := f.memory.GetSpace(storeDirectory)
	requireNoError(f.t, err)
	f.options.ReserveBytes = space.FreeBytes - spareBytes
	return space.FreeBytes
}

// offerWatchedFile offers the source of path as a watch does.
func (f *fixture) offerWatchedFile(path string, priority manifest.Priority) error {
	request := newRequest(path)
	info, err := f.memory.Stat(request.SourcePath)
	requireNoError(f.t, err)
	request.Expected, request.Priority = info, priority
	_, err = f.Accept(context.Background(), request)
	return err
}

func (f *fixture) requireQuotaError(err error) {
	f.t.Helper()
	if !errors.Is(err, piece.ErrQuotaExceeded) {
		f.t.Fatalf("Accept returned %v, expected ErrQuotaExceeded", err)
	}
}

func TestDelayedFreeSpaceCostsNoFurtherCopies(t *testing.T) {
	f := newFixture(t)
	for index := range 10 {
		f.storeOnlyCopy(fmt.Sprint("copy-", index), 200e3)
	}
	for _, path := range []string{"a", "b"} {
		requireNoError(t, writeSource(f.memory, path, generateContent(path, 150e3)))
	}
	disk := &delayedSpaceFS{FS: f.options.FS, lastFreeBytes: f.limitSpareDisk(100e3)}
	f.options.FS = disk
	f.acceptRequest(newRequest("a"))
	f.runIdleMaintenance(1)
	_, err := f.Accept(context.Background(), newRequest("b"))
	f.requireQuotaError(err)
	if copyBytes := f.getCopyBytes(); copyBytes != 9*200e3 {
		t.Errorf("the copies have %d bytes, expected 9 files of 200 kB", copyBytes)
	}
	disk.hiddenBytes = 0 // The file system commits.
	f.acceptRequest(newRequest("b"))
	if copyBytes := f.getCopyBytes(); copyBytes != 8*200e3 {
		t.Errorf("the copies have %d bytes after the retry, expected 8 files of 200 kB", copyBytes)
	}
}

func TestNewFileNeverDropsARequestedCopy(t *testing.T) {
	for _, limit := range []string{"quota", "disk"} {
		t.Run(limit, func(t *testing.T) {
			f := newFixture(t)
			f.storeOnlyCopy("requested", 500e3)
			f.options.IsResendRequested = func(manifest.FileID) bool { return true }
			requireNoError(t, writeSource(f.memory, "new", generateContent("new", 300e3)))
			if limit == "quota" {
				f.options.QuotaBytes = 700e3
			} else {
				f.limitSpareDisk(200e3)
			}
			_, err := f.Accept(context.Background(), newRequest("new"))
			f.requireQuotaError(err)
			if copyBytes := f.getCopyBytes(); copyBytes != 500e3 {
				t.Errorf("the copies have %d bytes, expected 500000", copyBytes)
			}
			f.options.IsResendRequested = func(manifest.FileID) bool { return false }
			f.acceptRequest(newRequest("new"))
		})
	}
}

func TestSmallCopiesGiveWayToANewFile(t *testing.T) {
	f := newFixture(t)
	for index := range 40 {
		f.storeOnlyCopy(fmt.Sprint("copy-", index), 200)
	}
	requireNoError(t, writeSource(f.memory, "new", generateContent("new", 200e3)))
	f.limitSpareDisk(50e3)
	f.acceptRequest(newRequest("new"))
}

func TestRefusedFileClaimsTheSpaceOfCopies(t *testing.T) {
	f := newFixture(t)
	f.storeOnlyCopy("copy", 500e3)
	f.acceptContent("pending", generateContent("pending", 300e3))
	requireNoError(t, writeSource(f.memory, "large", generateContent("large", 700e3)))
	requireNoError(t, writeSource(f.memory, "later", generateContent("later", 100e3)))
	f.limitSpareDisk(100e3)
	f.requireQuotaError(f.offerWatchedFile("large", manifest.PriorityNormal))
	f.requireQuotaError(f.offerWatchedFile("later", manifest.PriorityNormal))
}

func TestBulkFileAboveItsLimitClaimsNothingBesideNormalFiles(t *testing.T) {
	f := newFixture(t)
	f.options.QuotaBytes = 1e6
	f.acceptContent("normal", generateContent("normal", 1000))
	requireNoError(t, writeSource(f.memory, "large", generateContent("large", 800e3)))
	requireNoError(t, writeSource(f.memory, "later", generateContent("later", 1000)))
	f.requireQuotaError(f.offerWatchedFile("large", manifest.PriorityBulk))
	requireNoError(t, f.offerWatchedFile("later", manifest.PriorityBulk))
}

func TestIncrementDropsNoCopy(t *testing.T) {
	f := newFixture(t)
	f.storeOnlyCopy("copy", 800e3)
	f.options.QuotaBytes = 1e6
	requireNoError(t, writeSource(f.memory, "log", generateContent("log", 300e3)))
	_ = f.AcceptIncrement(context.Background(), newRequest("log")) // It waits for space.
	if copyBytes, usedBytes := f.getCopyBytes(), f.GetUsage().UsedBytes; copyBytes != 800e3 || usedBytes != 0 {
		t.Errorf("the copies have %d bytes and the backlog %d, expected 800000 and 0", copyBytes, usedBytes)
	}
}
