package placement

import (
	"slices"
	"strings"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// compareRuns knows only that run 2 follows run 1.
func compareRuns(_ fleet.NodeID, a, b fleet.Epoch) int {
	return map[[2]fleet.Epoch]int{{2, 1}: 1, {1, 2}: -1}[[2]fleet.Epoch{a, b}]
}

func newID(sequence uint32) manifest.FileID {
	return manifest.FileID{Station: 7, Epoch: 1, Sequence: sequence}
}

func newIDSet(sequences ...uint32) (ids custody.IDSet) {
	for _, sequence := range sequences {
		ids = ids.Union(custody.NewIDSet(newID(sequence)))
	}
	return ids
}

func newEntry(sequence uint32, content byte) *history.Entry {
	return &history.Entry{ID: newID(sequence), Path: "a", SHA256: [32]byte{content}, Version: uint64(sequence)}
}

// newInput returns candidate 5 with content A, after the recorded versions, of which the first is the latest.
func newInput(recorded ...*history.Entry) Input {
	in := Input{Order: compareRuns, Candidate: newEntry(5, 'A')}
	for _, entry := range recorded {
		in.Latest = recorded[0]
		if entry.SHA256 == in.Latest.SHA256 {
			in.Competitors = append(in.Competitors, entry)
		}
		if entry.SHA256 == in.Candidate.SHA256 {
			in.Copies = append(in.Copies, entry)
		}
	}
	return in
}

func editInput(in Input, edit func(*Input)) Input {
	edit(&in)
	return in
}

// setOldResend makes the candidate a resend of file 3 that its station cannot call the newest version.
func setOldResend(in *Input) {
	in.IsOldResend = true
	in.Candidate.ResendOf, in.Candidate.Position = newID(3), newID(3)
}

// TestEveryDecision has, for each history, a row for an ordinary and one for a requested candidate. A row has
// one group for each completeness, and a group has one letter for each occupant.
func TestEveryDecision(t *testing.T) {
	const letters = "PADLCU" // Path, Adopt, Duplicate, Late, Conflict, Unconfirmed
	const (
		// never restored; restored with no, a possible and a known gap after the candidate
		open          = "PPCCPCC PPAPPPC UUAUUUC LLLLLLL"
		openRequested = "PPPPPCC PPPPPPC UUUUUUC LLLLLLL"
		reverted      = "PPDDPDD PPAPPPD UUAUUUD DDDDDDD"
		repeated      = "PADDPDD PAAPPPD UAAUUUD DDDDDDD"
		late          = "LLLLLLL LLLLLLL LLLLLLL LLLLLLL"
		duplicate     = "DDDDDDD DDDDDDD DDDDDDD DDDDDDD"
	)
	for name, test := range map[string]struct {
		in                  Input
		ordinary, requested string
	}{
		"no version":                    {newInput(), open, "PPCCPCC PPPPPPC UUUUUUC LLLLLLL"},
		"B, A":                          {newInput(newEntry(4, 'B')), open, openRequested},
		"B, gap, A":                     {editInput(newInput(newEntry(3, 'B')), func(in *Input) { in.GapAfterLatest = KnownGap }), open, openRequested},
		"A, B, A":                       {newInput(newEntry(4, 'B'), newEntry(3, 'A')), "PPCCPCC PPAPPPC UUAUUUC DDDDDDD", openRequested},
		"A, A":                          {newInput(newEntry(4, 'A')), "DDDDDDD DDAPDPD DDAUDUD DDDDDDD", openRequested},
		"A, gap, A":                     {editInput(newInput(newEntry(3, 'A')), func(in *Input) { in.GapAfterLatest = KnownGap }), repeated, openRequested},
		"A, possible gap, A":            {editInput(newInput(newEntry(3, 'A')), func(in *Input) { in.GapAfterLatest = PossibleGap }), repeated, openRequested},
		"displaced A, A":                {editInput(newInput(newEntry(3, 'A')), func(in *Input) { in.IsLatestDisplaced = true }), repeated, openRequested},
		"unfinished A, A":               {editInput(newInput(newEntry(4, 'A')), func(in *Input) { in.Latest.IsUnfinished = true }), reverted, openRequested},
		"newer B":                       {newInput(newEntry(6, 'B')), late, late},
		"newer A":                       {newInput(newEntry(6, 'A')), duplicate, late},
		"older A, newer B":              {newInput(newEntry(6, 'B'), newEntry(4, 'A')), duplicate, late},
		"newer duplicate of an older B": {newInput(newEntry(4, 'B'), newEntry(6, 'B')), late, late},
		"B of a later run":              {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Latest.ID.Epoch = 2 }), late, late},
		"B of an earlier run":           {editInput(newInput(newEntry(6, 'B')), func(in *Input) { in.Candidate.ID.Epoch = 2 }), open, openRequested},
		"lower B of an unordered run":   {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Latest.ID.Epoch = 3 }), open, openRequested},
		"equal B of an unordered run":   {editInput(newInput(newEntry(5, 'B')), func(in *Input) { in.Latest.ID.Epoch = 3 }), late, late},
		"resend of a file before B":     {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Candidate.ResendOf = newID(3) }), late, late},
		"B, unconfirmed A, A": {editInput(newInput(newEntry(3, 'B'), newEntry(4, 'A')), func(in *Input) {
			in.UnconfirmedCopy = in.Copies[0]
		}), duplicate, openRequested},
		"B, unconfirmed A, its resend": {editInput(newInput(newEntry(3, 'B'), newEntry(4, 'A')), func(in *Input) {
			in.UnconfirmedCopy = in.Copies[0]
			in.Candidate.ResendOf = newID(4)
		}), duplicate, openRequested},
		"B, resend of the old A":                {editInput(newInput(newEntry(4, 'B'), newEntry(3, 'A')), setOldResend), duplicate, late},
		"B, old resend of an unrecorded A":      {editInput(newInput(newEntry(4, 'B')), setOldResend), late, late},
		"A, its old resend":                     {editInput(newInput(newEntry(3, 'A')), setOldResend), duplicate, openRequested},
		"old resend without a recorded version": {editInput(newInput(), setOldResend), open, "PPCCPCC PPPPPPC UUUUUUC LLLLLLL"},
		"B, A with a recorded path": {
			editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.IsPathRecorded = true }),
			"PPCCPCC PPACPCC UUACUCC LLLLLLL", "PPPPPCC PPPPPCC UUUUUCC LLLLLLL",
		},
		"second resend": {editInput(newInput(newEntry(4, 'A')), func(in *Input) {
			in.Candidate.ResendOf = newID(3)
			in.Latest.ResendOf = newID(3)
		}), duplicate, openRequested},
		"abandoned growing file": {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Candidate.ID.Sequence = 1<<32 - 1 }), late, late},
	} {
		for isRequested, expected := range map[bool]string{false: test.ordinary, true: test.requested} {
			var groups []string
			for index, gap := range []Gap{NoGap, NoGap, PossibleGap, KnownGap} {
				in, group := test.in, ""
				in.IsRequested = isRequested
				in.WasRestored = index > 0
				in.GapAfterCandidate = gap
				for in.Occupant = range Unusable + 1 {
					group += string(letters[Decide(in)])
				}
				groups = append(groups, group)
			}
			if !slices.Equal(groups, strings.Fields(expected)) {
				t.Errorf("%s, requested: %t: decisions are %s, expected [%s]", name, isRequested, groups, expected)
			}
		}
	}
}

func TestFindGap(t *testing.T) {
	// Files 5, 6 and 8 are versions of one path, and the station has lost file 9.
	answer := custody.TakeoverAnswer{VersionLists: []*custody.VersionList{{
		Known: newIDSet(4, 5, 6, 7, 8), Covered: newIDSet(5, 6, 7, 8),
		Successors: []custody.Successor{{File: newID(5), Next: newID(6)}, {File: newID(6), Next: newID(8)}},
	}}}
	cleared := answer
	cleared.Cleared = newIDSet(6, 8)
	file, resend, ofLaterRun := newEntry(5, 'A'), newEntry(10, 'A'), newEntry(0, 'A')
	resend.ResendOf = file.ID
	ofLaterRun.ID.Epoch = 2
	ofUnorderedRun := custody.NewIDSet(manifest.FileID{Station: 7, Epoch: 3})
	newAnswer := func(firstSequence uint32) custody.TakeoverAnswer {
		return custody.TakeoverAnswer{FirstNewIDs: []manifest.FileID{newID(firstSequence)}}
	}
	original, restored := &custody.VersionList{Epoch: 2, Known: newIDSet(5)}, &custody.VersionList{Epoch: 2, Known: newIDSet(5), WasRestored: true}
	requireAnswer := func(lists ...*custody.VersionList) Completeness {
		return Completeness{IsAnswerRequired: true, Answer: custody.TakeoverAnswer{HasClearance: true, VersionLists: lists}}
	}
	for name, test := range map[string]struct {
		entry        *history.Entry
		completeness Completeness
		expected     Gap
	}{
		"complete history": {file, Completeness{}, NoGap},
		"accepted after its station lost a run of unknown order": {file, Completeness{
			Unrecorded: ofUnorderedRun, Answer: custody.TakeoverAnswer{VersionLists: []*custody.VersionList{{SinceRestore: newIDSet(5)}}},
		}, NoGap},
		"no answer yet":                       {file, Completeness{IsAnswerRequired: true}, PossibleGap},
		"answer of release 0.2.0":             {file, requireAnswer(), NoGap},
		"known to the original store":         {file, requireAnswer(original), NoGap},
		"unknown to the original store":       {newEntry(6, 'A'), requireAnswer(original), PossibleGap},
		"known only to a restored store":      {file, requireAnswer(restored), PossibleGap},
		"known to both stores":                {file, requireAnswer(restored, original), NoGap},
		"accepted by the answering run":       {ofLaterRun, requireAnswer(restored), NoGap},
		"answer waived by the operator":       {file, Completeness{Answer: requireAnswer(restored).Answer}, NoGap},
		"earlier unrecorded file":             {file, Completeness{Unrecorded: newIDSet(4)}, NoGap},
		"later unrecorded file":               {file, Completeness{Unrecorded: newIDSet(7)}, PossibleGap},
		"unrecorded file of an earlier run":   {ofLaterRun, Completeness{Unrecorded: newIDSet(7)}, NoGap},
		"unrecorded file of an unordered run": {file, Completeness{Unrecorded: ofUnorderedRun}, PossibleGap},
		"accepted after the answer":           {file, Completeness{Unrecorded: ofUnorderedRun, Answer: newAnswer(5)}, NoGap},
		"accepted in a run after the answer":  {ofLaterRun, Completeness{Unrecorded: ofUnorderedRun, Answer: newAnswer(5)}, NoGap},
		"accepted before the answer":          {file, Completeness{Unrecorded: ofUnorderedRun, Answer: newAnswer(6)}, PossibleGap},
		"accepted by the operator":            {file, Completeness{Unrecorded: newIDSet(7), Accepted: newIDSet(5)}, NoGap},
		"listed as another path":              {file, Completeness{Unrecorded: newIDSet(7), Answer: cleared}, NoGap},
		"listed as a later version":           {file, Completeness{Unrecorded: newIDSet(8), Answer: answer, Accepted: newIDSet(5)}, KnownGap},
		"later version was offered":           {file, Completeness{Answer: answer}, PossibleGap},
		"later versions have expired":         {file, Completeness{Answer: answer, Settled: newIDSet(6, 8)}, PossibleGap},
		"later versions are recorded":         {file, Completeness{Answer: answer, Acked: newIDSet(6, 8)}, KnownGap},
		"unknown to the station":              {file, Completeness{Unrecorded: newIDSet(9), Answer: cleared}, PossibleGap},
		"not covered by the list":             {newEntry(4, 'A'), Completeness{Unrecorded: newIDSet(7), Answer: cleared}, PossibleGap},
		"resend of a settled file":            {resend, Completeness{Unrecorded: newIDSet(5, 7), Settled: newIDSet(5, 7)}, NoGap},
		"replacement of a pending file":       {resend, Completeness{Unrecorded: newIDSet(7)}, PossibleGap},
	} {
		test.completeness.Order = compareRuns
		if gap := test.completeness.FindGap(test.entry, test.entry.ID); gap != test.expected {
			t.Errorf("%s: FindGap() = %d, expected %d", name, gap, test.expected)
		}
	}
}
