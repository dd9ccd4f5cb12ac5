package store

import (
	"testing"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/store/ingest"
	"courier/internal/storage/vfs"
)

func TestReplacementDropsCopiesOnlyForDiskSpace(t *testing.T) {
	for limit, expectedBytes := range map[string]int64{"quota": 500e3, "disk": 0} {
		t.Run(limit, func(t *testing.T) {
			f := newFixture(t)
			f.storeOnlyCopy("copy", 500e3)
			ids := []manifest.FileID{f.acceptContent("blocking", generateContent("blocking", 400e3)).ID}
			f.options.QuotaBytes = 1e6
			if limit == "disk" {
				f.limitFreeDisk(100e3)
			}
			f.ReplacePayloads(t.Context(), ids)
			if payload := f.GetPayload(ids[0]); payload.ID == ids[0] {
				t.Error("the payload was not replaced")
			}
			if copyBytes := f.getCopyBytes(); copyBytes != expectedBytes {
				t.Errorf("the copies have %d bytes, expected %d", copyBytes, expectedBytes)
			}
		})
	}
}

func TestNewFileBesideAReplacementDropsNoCopy(t *testing.T) {
	for _, phase := range []string{"reserved", "committed"} {
		t.Run(phase, func(t *testing.T) {
			f := newFixture(t)
			f.storeOnlyCopy("copy", 500e3)
			id := f.acceptContent("blocking", generateContent("blocking", 400e3)).ID
			f.options.QuotaBytes = 1e6
			if phase == "committed" {
				f.ReplacePayloads(t.Context(), []manifest.FileID{id})
			} else if _, err := f.reserveSpace(&acceptance{Input: ingest.NewDerivedInput(t.Context(), newRequest("blocking"), nil, 400e3, time.Time{}), replaced: f.sources.Get(id)}, 400e3); err != nil {
				t.Fatal(err)
			}
			f.acceptContent("small", generateContent("small", 100))
			if copyBytes := f.getCopyBytes(); copyBytes != 500e3 {
				t.Errorf("the copies have %d bytes, expected 500000", copyBytes)
			}
			f.acceptContent("large", generateContent("large", 150e3))
			if copyBytes := f.getCopyBytes(); copyBytes != 0 {
				t.Errorf("the copies have %d bytes beside 550100 pending bytes, expected 0", copyBytes)
			}
		})
	}
}

func TestPayloadWithoutRoomBlocksNoSmallerReplacement(t *testing.T) {
	f := newFixture(t)
	large, small := f.acceptContent("large", generateContent("large", 900e3)), f.acceptContent("small", generateContent("small", 100e3))
	f.limitFreeDisk(400e3)
	f.ReplacePayloads(t.Context(), []manifest.FileID{large.ID, small.ID})
	if f.GetPayload(large.ID).ID != large.ID || f.GetPayload(small.ID).ID == small.ID {
		t.Error("expected the replacement of only the small payload")
	}
}

// limitFreeDisk hides all but freeBytes of the free space, and leaves no reserve that a replacement could borrow.
func (f *fixture) limitFreeDisk(freeBytes int64) {
	f.options.FS = reducedSpaceFS{f.options.FS, f.limitSpareDisk(0) - freeBytes}
	f.options.ReserveBytes = 1
}

// reducedSpaceFS reports hiddenBytes less free space.
type reducedSpaceFS struct {
	vfs.FS
	hiddenBytes int64
}

func (r reducedSpaceFS) GetSpace(path string) (vfs.Space, error) {
	space, err := r.FS.GetSpace(path)
	space.FreeBytes -= r.hiddenBytes
	return space, err
}
