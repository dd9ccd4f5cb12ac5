package progress

import (
	"slices"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

func TestFindStall(t *testing.T) {
	const hour, day = 3600, 24 * 3600
	id, otherID := manifest.FileID{Station: 7}, manifest.FileID{Station: 7, Sequence: 1}
	for name, test := range map[string]struct {
		gapSeconds fleet.Time
		hasReports bool
		// listFiles returns the pending files after a contact, which is counted from 0.
		listFiles func(contactIndex uint16) []File
		// expectedIndex is the first contact after which id is stalled, or -1 if none of 40 is.
		expectedIndex int
	}{
		"daily contacts":                {day, false, func(uint16) []File { return []File{{ID: id}} }, 3},
		"a blackout counts as one day":  {30 * day, false, func(uint16) []File { return []File{{ID: id}} }, 3},
		"the clock runs backwards":      {-day, false, func(uint16) []File { return []File{{ID: id}} }, -1},
		"reports without progress":      {0, true, func(uint16) []File { return []File{{ID: id}} }, 5},
		"on a slow relay":               {hour, true, func(uint16) []File { return []File{{ID: id, IsInTransit: true}} }, -1},
		"one piece per contact":         {day, true, func(index uint16) []File { return []File{{ID: id, Level: index}} }, -1},
		"pieces are dropped and resent": {day, false, func(index uint16) []File { return []File{{ID: id, Level: 8 - index%2}} }, 3},
		"behind a file that moves":      {6 * hour, true, func(index uint16) []File { return []File{{ID: id}, {ID: otherID, Level: index}} }, 12},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, report, stalledIndex := &Tracker{}, &custody.Profile{}, -1
			for index := 0; index < 40 && stalledIndex < 0; index++ {
				if test.hasReports {
					report = &custody.Profile{}
				}
				tracker = tracker.ObserveContact(1e9+fleet.Time(index)*test.gapSeconds, test.listFiles(uint16(index)), map[fleet.NodeID]Station{7: {Report: report}})
				if _, isStalled := tracker.FindStall(id, 72*time.Hour); isStalled {
					stalledIndex = index
				}
			}
			if stalledIndex != test.expectedIndex {
				t.Errorf("stalled after contact %d, expected %d", stalledIndex, test.expectedIndex)
			}
		})
	}
}

func TestLoadReversesSave(t *testing.T) {
	var files []File
	for sequence := range uint32(2*filesPerRecord + 1) {
		files = append(files, File{ID: manifest.FileID{Station: 7, Sequence: sequence}, Level: uint16(sequence % 300)})
	}
	expected, disk := new(Tracker).ObserveContact(1e9, files[:10], nil).ObserveContact(1e9+500, files, nil), vfs.NewMemory()
	if err := expected.Save(disk, "/progress"); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(disk, "/progress")
	if err != nil || loaded.contactSeconds != expected.contactSeconds || loaded.observedAt != expected.observedAt || !slices.Equal(loaded.ranges, expected.ranges) {
		t.Errorf("Load returned %d files and the error %v, expected the %d that were saved", loaded.CountFiles(), err, len(files))
	}
}

func TestConsecutiveFilesShareARangeUntilTheirProgressDiffers(t *testing.T) {
	observe := func(tracker *Tracker, now fleet.Time, getLevel func(sequence uint32) uint16) *Tracker {
		var list FileList
		for sequence := range uint32(1000) {
			for station := range fleet.NodeID(2) {
				list.AddFile(File{ID: manifest.FileID{Station: station, Sequence: sequence}, Level: getLevel(sequence)})
			}
		}
		return tracker.ObserveContact(now, list.Files, nil)
	}
	tracker := observe(new(Tracker), 1000, func(sequence uint32) uint16 { return uint16(sequence / 500) })
	tracker = observe(tracker, 2000, func(uint32) uint16 { return 1 })
	if len(tracker.ranges) != 4 || tracker.CountFiles() != 2000 {
		t.Errorf("%d ranges with %d files, expected 4 with 2000", len(tracker.ranges), tracker.CountFiles())
	}
	for sequence, expected := range map[uint32]fleet.Time{0: 2000, 499: 2000, 500: 1000, 999: 1000, 1000: 0} {
		if since, _ := tracker.FindStall(manifest.FileID{Station: 1, Sequence: sequence}, time.Hour); since != expected {
			t.Errorf("file %d last progressed at %d, expected %d", sequence, since, expected)
		}
	}
}

func TestLoadReadsTheFormatWithoutCounts(t *testing.T) {
	disk, id := vfs.NewMemory(), manifest.FileID{Station: 7, Sequence: 3}
	err := recordlog.Write(disk, "/progress", singleFileFormat, func(appendRecord recordlog.AppendFunc) error {
		record := manifest.AppendFileID(wire.AppendVarint(wire.AppendSize(nil, 100), int64(5000)), id)
		_, err := appendRecord(wire.AppendVarint(append(record, 2, 0, 90), int64(700)))
		return err
	})
	tracker, loadErr := Load(disk, "/progress")
	if since, isStalled := tracker.FindStall(id, time.Minute); err != nil || loadErr != nil || since != 4300 || !isStalled {
		t.Errorf("FindStall = %d, %t (errors %v, %v), expected 4300, true", since, isStalled, err, loadErr)
	}
}
