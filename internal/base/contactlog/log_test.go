package contactlog

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

const today = 20_000 * secondsPerDay

type profiles = map[fleet.NodeID]*custody.Profile

func newProfile(visits ...custody.Visit) *custody.Profile {
	return &custody.Profile{Time: today + 5000, Visits: visits}
}

func newVisit(peer fleet.NodeID, startSeconds fleet.Time, linkBytes int64, isCut bool) custody.Visit {
	return custody.Visit{Peer: peer, Start: today + startSeconds, DurationSeconds: 100, LinkBytes: linkBytes, IsCut: isCut}
}

func addAndList(t *testing.T, log *Log, added profiles, since fleet.Time) []Contact {
	t.Helper()
	if err := log.AddProfiles(added, today); err != nil {
		t.Fatal(err)
	}
	contacts, err := log.ListContacts(since, 2*today)
	if err != nil {
		t.Fatal(err)
	}
	return contacts
}

func TestLogOutlivesProfilesAndCountsEachContactOnce(t *testing.T) {
	disk := vfs.NewMemory()
	addAndList(t, New(disk, "/contacts"), profiles{
		1: newProfile(newVisit(2, -50, 9000, true), newVisit(3, 1000, 100, false), custody.Visit{Peer: 2, Start: today + 4950}),
		3: newProfile(newVisit(2, 500, 4000, true)),
		4: newProfile(newVisit(5, 2000, 700, false), newVisit(5, 3000, 100, false)),
		5: newProfile(newVisit(4, 2500, 700, false)), // its clock is 500 s ahead
	}, 0)
	restarted := New(disk, "/contacts")
	contacts := addAndList(t, restarted, profiles{1: newProfile(newVisit(2, 4950, 300, false))}, today)
	expected := []Contact{
		{[2]fleet.NodeID{1, 2}, today - 50, 100, 9000, 90, api.RateMeasured},
		{[2]fleet.NodeID{2, 3}, today + 500, 100, 4000, 40, api.RateMeasured},
		{[2]fleet.NodeID{1, 3}, today + 1000, 100, 100, 40, api.RateEstimated},
		{[2]fleet.NodeID{4, 5}, today + 2000, 100, 700, 7, api.RateLowerBound},
		{[2]fleet.NodeID{4, 5}, today + 3000, 100, 100, 7, api.RateLowerBound},
		{[2]fleet.NodeID{1, 2}, today + 4950, 100, 300, 90, api.RateEstimated},
	}
	if !slices.Equal(contacts, expected) {
		t.Errorf("ListContacts = %v, expected %v", contacts, expected)
	}
}

func TestFailedWriteIsRepeatedAndAnUnchangedProfileIsNotRead(t *testing.T) {
	var injected error = syscall.ENOSPC
	log := New(vfs.Inject(vfs.NewMemory(), func(vfs.Op, string) error { return injected }), "/contacts")
	added := profiles{1: newProfile(newVisit(2, 0, 5, false))}
	if err := log.AddProfiles(added, today); !errors.Is(err, injected) {
		t.Fatalf("AddProfiles on a full disk returned %v", err)
	}
	injected = nil
	if contacts := addAndList(t, log, added, 0); len(contacts) != 1 {
		t.Errorf("after a failed write the log has %v, expected 1 contact", contacts)
	}
	injected = syscall.EIO
	if err := log.AddProfiles(profiles{1: newProfile(added[1].Visits...)}, today); err != nil {
		t.Errorf("AddProfiles without a new visit did I/O: %v", err)
	}
}

func TestLogIsBounded(t *testing.T) {
	log := New(vfs.NewMemory(), "/contacts")
	visits := []custody.Visit{newVisit(3, -today, 5, false), newVisit(3, 9*secondsPerDay, 5, false)}
	for index := range fleet.NodeID(2 * maxDailyRecordCount) {
		visits = append(visits, newVisit(10+index, 0, 5, false))
	}
	if count := len(addAndList(t, log, profiles{1: newProfile(visits...)}, 0)); count != maxDailyRecordCount {
		t.Errorf("a faulty node has %d contacts in the log, expected %d", count, maxDailyRecordCount)
	}
	for day := range fleet.Time(maxDayCount + 5) {
		if err := log.AddProfiles(profiles{2: newProfile(newVisit(3, day*secondsPerDay, 5, false))}, today+day*secondsPerDay); err != nil {
			t.Fatal(err)
		}
	}
	if days, err := log.listDays(); err != nil || len(days) != maxDayCount || days[0] != today+5*secondsPerDay {
		t.Errorf("the log has %d days and the error %v, expected the last %d", len(days), err, maxDayCount)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(entry{1, newVisit(2, 3, 4, true)}.encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		if e, err := decodeEntry(record); err == nil {
			if again, err := decodeEntry(e.encode()); err != nil || again != e {
				t.Errorf("%+v decodes again as %+v, %v", e, again, err)
			}
		}
	})
}
