package custody

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

func TestPatternsOfTheLatestBaseApply(t *testing.T) {
	const station = 9
	for _, ids := range [][2]fleet.NodeID{{1, 2}, {2, 1}} {
		replaced, spare, ledger := NewLedger(ids[0], 1, nil), NewLedger(ids[1], 1, nil), NewLedger(station, 1, nil)
		replaced.PublishTakeover(7)
		replaced.Publish(&StandingPatterns{SourceDigest: []byte("old")})
		for record := range replaced.Records() {
			spare.Merge(record)
		}
		spare.PublishTakeover(3)
		if digest := string(spare.GetStandingPatterns(0).SourceDigest); digest != "old" {
			t.Errorf("bases %v: digest = %q before a change, expected the inherited patterns", ids, digest)
		}
		spare.Publish(&StandingPatterns{SourceDigest: []byte("new")})
		for record := range spare.Records() {
			ledger.Merge(record)
		}
		for _, l := range []*Ledger{spare, ledger} {
			if digest := string(l.GetStandingPatterns(0).SourceDigest); digest != "new" {
				t.Errorf("bases %v: digest = %q at node %s, expected new", ids, digest, l.self.id)
			}
		}
	}
}

func mergeAllRecords(source *Ledger, merge func(*Record) bool) {
	for record := range source.Records() {
		merge(record)
	}
}

func TestSecondBaseCancelsAnInheritedRequest(t *testing.T) {
	const station = 9
	cancelled := NewIDSet(manifest.FileID{Station: station, Epoch: 1, Sequence: 1})
	kept := NewIDSet(manifest.FileID{Station: station, Epoch: 1, Sequence: 2})
	added := NewIDSet(manifest.FileID{Station: station, Epoch: 1, Sequence: 3})
	for _, ids := range [][2]fleet.NodeID{{1, 2}, {2, 1}} {
		replaced, spare, ledger := NewLedger(ids[0], 1, nil), NewLedger(ids[1], 1, nil), NewLedger(station, 1, nil)
		checkRequests := func(base *Ledger, expected IDSet) {
			t.Helper()
			mergeAllRecords(base, ledger.Merge)
			for _, l := range []*Ledger{base, ledger} {
				if actual := l.ResendRequested(); !actual.Equal(expected) {
					t.Errorf("bases %v: requests = %v at node %s, expected %v", ids, actual, l.self.id, expected)
				}
			}
		}
		replaced.ChangeRequests(func(all *Request) { all.Resend = cancelled.Union(kept) })
		mergeAllRecords(replaced, spare.MergeAtBase)
		spare.ChangeRequests(func(all *Request) { all.Resend = all.Resend.Subtract(cancelled).Union(added) })
		mergeAllRecords(spare, ledger.Merge)
		spare.PublishTakeover(3)
		checkRequests(spare, kept.Union(added))

		// The first base returns. Its disk still lacks the files that it requested.
		mergeAllRecords(spare, replaced.MergeAtBase)
		replaced.PublishTakeover(7)
		checkRequests(replaced, cancelled.Union(kept).Union(added))
	}
}

func TestRestoredBaseInheritsARequestBesideItsMarks(t *testing.T) {
	requested := NewIDSet(manifest.FileID{Station: 9, Epoch: 1, Sequence: 1})
	marks := NewIDSet(manifest.MarkUnusable(manifest.FileID{Station: 9, Epoch: 1, Sequence: 2}))
	for _, isCancelled := range []bool{false, true} {
		lost, restored, expected := NewLedger(1, 1, nil), NewLedger(1, 2, nil), marks.Union(requested)
		lost.ChangeRequests(func(all *Request) { all.Resend = requested })
		if isCancelled {
			restored.ChangeRequests(func(all *Request) { all.Resend = requested })
			expected = marks
		}
		restored.ChangeRequests(func(all *Request) { all.Resend = marks })
		if mergeAllRecords(lost, restored.MergeAtBase); !restored.ResendRequested().Equal(expected) {
			t.Errorf("isCancelled %t: requests = %v, expected %v", isCancelled, restored.ResendRequested(), expected)
		}
	}
}

func TestReturningBaseAdoptsThePatternsOfItsSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		isNew, hasTakeover, isChangedLater bool
		expectedDigest                     string
	}{
		"first base returns":           {expectedDigest: "other"},
		"spare has its first contact":  {isNew: true, expectedDigest: "own"},
		"spare hears of the first one": {hasTakeover: true, expectedDigest: "own"},
		"operator changes the list":    {isChangedLater: true, expectedDigest: "later"},
	} {
		base, other, station := NewLedger(1, 1, nil), NewLedger(2, 1, nil), NewLedger(9, 1, nil)
		base.Publish(&StandingPatterns{SourceDigest: []byte("own")})
		if !test.isNew {
			station.Publish(&Profile{Role: fleet.RoleStation})
			mergeAllRecords(station, base.MergeAtBase)
		}
		if test.hasTakeover {
			base.PublishTakeover(3)
		}
		other.PublishTakeover(7)
		mergeAllRecords(other, base.MergeAtBase)
		base.PublishTakeover(5)
		if test.isChangedLater {
			base.Publish(&StandingPatterns{SourceDigest: []byte("later")})
		}
		for _, digest := range []string{"intermediate", "other"} {
			other.Publish(&StandingPatterns{SourceDigest: []byte(digest)})
			mergeAllRecords(other, base.MergeAtBase)
		}
		if digest := string(base.GetStandingPatterns(0).SourceDigest); digest != test.expectedDigest {
			t.Errorf("%s: digest = %q, expected %q", name, digest, test.expectedDigest)
		}
	}
}
