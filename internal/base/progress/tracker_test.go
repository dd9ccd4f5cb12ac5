package progress

import (
	"maps"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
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
	if err != nil || loaded.contactSeconds != expected.contactSeconds || loaded.observedAt != expected.observedAt || !maps.Equal(loaded.files, expected.files) {
		t.Errorf("Load returned %d files and the error %v, expected the %d that were saved", loaded.CountFiles(), err, len(files))
	}
}
