package backlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// addRandomStation announces files of two runs of station 3, with gaps, steps of the clock, inquiries and overlapping bundles.
func addRandomStation(t *testing.T, x *Index, random *rand.Rand) {
	ranges := map[manifest.FileID][]catalogue.Entry{}
	entry := catalogue.Entry{State: fleet.FileAccepted, AcceptedAt: 1_800_000_000}
	for index := range 6000 {
		entry.ID, entry.Path = manifest.FileID{Station: 3, Epoch: fleet.Epoch(1 + index/3000), Sequence: uint32(index)}, fmt.Sprint("file-", index)
		entry.AcceptedAt += fleet.Time(random.IntN(120))
		entry.SizeBytes, entry.ModTime, entry.Reason = 900+random.Int64N(101), entry.AcceptedAt-fleet.Time(random.IntN(100)), ""
		switch random.IntN(400) {
		case 0:
			continue
		case 1:
			entry.AcceptedAt -= 5000
		case 2:
			entry.ModTime = fleet.Time(-random.IntN(2) * 100_000)
		case 3:
			entry.K, entry.LossTolerance, entry.Priority = uint8(random.IntN(16)), uint8(random.IntN(3)), manifest.Priority(random.IntN(3))
		case 4:
			entry.Reason = catalogue.ReasonInquiry
		case 5, 6:
			id := manifest.FileID{Station: 3, Epoch: 1, Sequence: manifest.FirstBundleSequence + entry.ID.Sequence}
			members := catalogue.EncodeMembers(custody.NewIDRange(entry.ID, 1+random.IntN(400)))
			ranges[catalogue.LocateRange(id)] = append(ranges[catalogue.LocateRange(id)], catalogue.Entry{ID: id, Path: members, State: fleet.FileAccepted})
		}
		ranges[catalogue.LocateRange(entry.ID)] = append(ranges[catalogue.LocateRange(entry.ID)], entry)
	}
	for _, entries := range ranges {
		body, err := catalogue.SealRange(entries, x.baseKey.PublicKey())
		if err != nil {
			t.Fatal(err)
		}
		x.setRecord(&custody.Record{Author: 3, Body: body}, true)
	}
}

func TestRunsCoverEachEntryOnceAndJoinOnlyEqualOnes(t *testing.T) {
	const freeBytes = 1000
	for seed := range uint64(8) {
		x, _ := newTestIndex(t)
		addRandomStation(t, x, rand.New(rand.NewPCG(seed, 0)))
		view, omitted := x.GetView(3), custody.NewIDRange(manifest.FileID{Station: 3, Epoch: 1, Sequence: 100}, 70)
		entries := map[manifest.FileID]*catalogue.Entry{}
		for entry := range view.IterateOrdinary(history.Filter{}, omitted.Union(view.CollectUnusualIDs())) {
			entries[entry.ID] = entry
		}
		describe := func(entry *catalogue.Entry) string {
			file := api.File{AcceptedAt: entry.AcceptedAt.UTC()}
			if entry.ModTime != 0 {
				file.ModifiedAt = entry.ModTime.UTC()
			}
			return fmt.Sprint(file.ListDates(), slices.Collect(view.IterateBundles(entry.ID)), entry.K, entry.LossTolerance, entry.Priority,
				entry.Reason, entry.SizeBytes >= freeBytes, entry.ID.Sequence/500)
		}
		limits := RunLimits{BaseFreeBytes: freeBytes, CountAlike: func(id manifest.FileID) int { return 500 - int(id.Sequence%500) }}
		runCount := 0
		for run := range view.IterateRuns(omitted, limits) {
			if path := view.ReadPath(run); path != fmt.Sprint("file-", run.ID.Sequence) {
				t.Fatalf("seed %d: the run from %s has the path %q", seed, run.ID, path)
			}
			var totalBytes int64
			for id := range custody.NewIDRange(run.ID, run.FileCount).All() {
				if entry := entries[id]; entry == nil || describe(entry) != describe(&run.Entry) || entry.AcceptedAt < run.AcceptedAt {
					t.Fatalf("seed %d: the run %+v has the entry %+v", seed, run, entry)
				}
				totalBytes += entries[id].SizeBytes
				delete(entries, id)
			}
			if runCount++; totalBytes != run.TotalBytes {
				t.Fatalf("seed %d: the run %+v has %d bytes", seed, run, totalBytes)
			}
		}
		if len(entries) > 0 || runCount > 400 {
			t.Errorf("seed %d: %d runs leave out %d entries, expected at most 400 runs with all", seed, runCount, len(entries))
		}
	}
}

func TestPathsAreFoundInTheirRecordsOnly(t *testing.T) {
	x, _ := newTestIndex(t)
	var paths []string
	for entry := range x.GetView(0).IteratePaths(1, []string{"day/301", "absent"}, history.Filter{}, custody.IDSet{}) {
		paths = append(paths, entry.Path)
	}
	if !slices.Contains(paths, "day/301") || len(paths) > catalogue.RangeSize {
		t.Errorf("found %d paths, expected day/301 and at most the others of its record", len(paths))
	}
}

func TestSearchPastItsDeadlineSaysThatItSkippedEntries(t *testing.T) {
	x, _ := newTestIndex(t)
	for _, record := range sealRecords(t, x.baseKey.PublicKey(), 3, 70_000) {
		x.setRecord(record, true)
	}
	for deadline, isCutShort := range map[time.Time]bool{time.Unix(1, 0): true, {}: false} {
		cursor, count := history.Cursor{Deadline: deadline}, 0
		for range x.GetView(3).IterateOrdinary(history.Filter{Cursor: &cursor}, custody.IDSet{}) {
			count++
		}
		if cursor.HasSkippedPending != isCutShort || (count < 63_000) != isCutShort {
			t.Errorf("the deadline %s gives %d of 63000 entries and HasSkippedPending = %t", deadline, count, cursor.HasSkippedPending)
		}
	}
}
