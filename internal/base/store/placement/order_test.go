package placement

import (
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/knownbug"
	"courier/internal/storage/history"
)

func TestIsNewerOrdersIncrementsAndVersions(t *testing.T) {
	const part, restored = manifest.FirstPartSequence, 2 * restoredVersionGap
	describe := func(epoch fleet.Epoch, sequence uint32, version uint64, acceptedAt fleet.Time) *history.Entry {
		return &history.Entry{ID: manifest.FileID{Station: 7, Epoch: epoch, Sequence: sequence}, Version: version, AcceptedAt: acceptedAt}
	}
	for name, test := range map[string]struct{ older, newer *history.Entry }{
		"two increments":                       {describe(1, part, 5, 9), describe(1, part+1, 5, 8)},
		"increment after a version":            {describe(1, 3, 5, 9), describe(1, part, 6, 8)},
		"increment after a raised version":     {describe(1, 3, restored+99, 8), describe(1, part, restored+6, 9)},
		"higher version of a clock set back":   {describe(1, part, 5, 9), describe(1, 3, 6, 8)},
		"version after an increment":           {describe(1, part, 5, 8), describe(1, 3, 6, 9)},
		"version after the clock was set back": {describe(1, part, 5, 9), describe(1, 3, 5, 8)},
		"version of a later run":               {describe(1, part, 6, 9), describe(2, 3, 5, 8)},
		"increment of an unordered run":        {describe(1, 3, 5, 9), describe(3, part, 6, 8)},
	} {
		if order := Order(compareRuns); !order.IsNewer(test.newer, test.older) || order.IsNewer(test.older, test.newer) {
			t.Errorf("%s: expected %+v to be newer than %+v, and not the reverse", name, test.newer, test.older)
		}
	}
}

func TestResendOfAnOlderVersionWithTheSameBytesIsNotNewer(t *testing.T) {
	newResend := func(sequence, originalSequence uint32) *history.Entry {
		return &history.Entry{
			ID: manifest.FileID{Sequence: sequence}, ResendOf: manifest.FileID{Sequence: originalSequence}, ModTime: time.Unix(int64(originalSequence), 0),
		}
	}
	if older, newer := newResend(5, 1), newResend(4, 3); Order(nil).IsNewer(older, newer) || !Order(nil).IsNewer(newer, older) {
		t.Error("the resends have the order of their IDs, expected that of their originals")
	}
}

func TestLateResendKeepsNoNewerVersionFromItsPath(t *testing.T) {
	old := &history.Entry{ID: manifest.FileID{Sequence: 1}, Outcome: history.Delivered}
	newest := &history.Entry{ID: manifest.FileID{Sequence: 2}, SHA256: [32]byte{1}}
	secondResend := &history.Entry{ID: manifest.FileID{Sequence: 4}, ResendOf: manifest.FileID{Sequence: 3}, Outcome: history.Late}
	if decision := Decide(Input{Knowledge: &Knowledge{}, IsRunOrderAwaited: isNeverAwaited, Candidate: newest, Latest: old, Competitors: []*history.Entry{old, secondResend}}); decision != TakePath {
		t.Errorf("the decision is %d, expected %d", decision, TakePath)
	}
}

func TestVersionOfARestoredStoreFollowsItsIncrementAfterTheClockIsSetBack(t *testing.T) {
	knownbug.Expect(t, "increment-outranks-version", "the increment is newer")
	increment := &history.Entry{ID: manifest.FileID{Sequence: manifest.FirstPartSequence}, Version: 2*restoredVersionGap + 5, AcceptedAt: 9}
	version := &history.Entry{ID: manifest.FileID{Sequence: 3}, Version: increment.Version + 1, AcceptedAt: 8}
	if Order(compareRuns).IsNewer(increment, version) {
		t.Error("the increment is newer, expected the version")
	}
}

// A store that runs from a disk image adds no offset to its numbers. If its clock is behind, the base raises that of its version.
func TestIncrementFollowsARaisedVersionOfADiskImage(t *testing.T) {
	knownbug.Expect(t, "raised-version-outranks-increment", "the version is newer")
	version := &history.Entry{ID: manifest.FileID{Sequence: 3}, Version: 99, AcceptedAt: 8}
	increment := &history.Entry{ID: manifest.FileID{Sequence: manifest.FirstPartSequence}, Version: 6, AcceptedAt: 9}
	if Order(compareRuns).IsNewer(version, increment) {
		t.Error("the version is newer, expected the increment")
	}
}
