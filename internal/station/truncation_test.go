package station_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

// hasCopyAtBase reports whether a file below directory starts with content.
func (r *route) hasCopyAtBase(directory string, content []byte) bool {
	entries, _ := r.base.Disk.ReadDir(directory) // A file has no entries.
	for _, entry := range entries {
		path := directory + "/" + entry.Name()
		if stored, _ := vfs.ReadFile(r.base.Disk, path); bytes.HasPrefix(stored, content) || r.hasCopyAtBase(path, content) {
			return true
		}
	}
	return false
}

func (r *route) waitForAbandonedFile(content []byte) {
	r.t.Helper()
	r.clock.Advance(8 * 24 * time.Hour)
	roletest.WaitUntil(r.t, "the acked bytes are in versions/", func() bool { return r.hasCopyAtBase("/node/versions", content) })
}

func TestRewrittenGrowingFileKeepsItsAckedBytes(t *testing.T) {
	for name, test := range map[string]struct {
		header      []byte
		recordBytes int
		isSeenEmpty bool
	}{
		"equal header":        {bytes.Repeat([]byte("head"), 10_000), 40_000, false},
		"preallocated":        {make([]byte, 1<<20), 3000, false},
		"few records, shrunk": {bytes.Repeat([]byte("head"), 10_000), 1000, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			r.writeSource("day", 0, test.header)
			r.growFile("day", test.recordBytes)
			r.deliverAll()
			acked := r.readSource("day")
			r.expectAtBase(growingDirectory+"day", acked)
			if test.isSeenEmpty {
				r.truncateSource("day", 0)
				r.scanAfter(0)
			}
			r.writeSource("day", 0, test.header)
			r.writeRandom("day", len(test.header), 2*test.recordBytes)
			r.settleFiles()
			r.deliverAll()
			r.expectAtBase(deliveredDirectory+"day", r.readSource("day"))
			r.waitForAbandonedFile(acked)
		})
	}
}

func (r *route) truncateSource(name string, sizeBytes int64) {
	file, err := r.station.Disk.OpenFile(watchedDirectory+name, os.O_WRONLY, 0)
	r.requireNoError(err)
	r.requireNoError(file.Truncate(sizeBytes))
	r.requireNoError(file.Close())
}

func TestRevertedGrowingFileIsAbandoned(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 50_000)
	modTime := r.clock.Now()
	r.settleFiles()
	r.deliverAll()
	r.growFile("day", 10_000)
	r.deliverAll()
	acked := r.readSource("day")
	r.expectAtBase(growingDirectory+"day", acked)
	r.truncateSource("day", 50_000)
	r.requireNoError(r.station.Disk.Chtimes(watchedDirectory+"day", modTime))
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day")
	r.waitForAbandonedFile(acked)
}

func TestLostVersionIsRestoredFromItsGrownSource(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 200_000)
	r.settleFiles()
	r.requireNoError(r.station.Disk.Remove(r.findLargestStoredFile()))
	r.writeRandom("day", 200_000, 100_000)
	r.station.Restart()
	r.scanAfter(2 * time.Hour)
	r.deliverAll()
	r.expectFinished("day")
	if files := r.station.QueryFiles(api.FileQuery{State: fleet.FileDelivered}); len(files) != 2 {
		t.Errorf("delivered files = %+v, expected both versions", files)
	}
}
