package placement

import (
	"slices"
	"strings"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

// compareRuns knows only that run 2 follows run 1.
func compareRuns(_ fleet.NodeID, a, b fleet.Epoch) int {
	return map[[2]fleet.Epoch]int{{2, 1}: 1, {1, 2}: -1}[[2]fleet.Epoch{a, b}]
}

func isNeverAwaited(fleet.NodeID, fleet.Epoch, fleet.Epoch) bool { return false }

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
	in := Input{Knowledge: &Knowledge{Order: compareRuns}, Candidate: newEntry(5, 'A'), IsRunOrderAwaited: isNeverAwaited}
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

func addRowBetween(in *Input) { in.OpenRows = []*history.Entry{newEntry(4, 'C')} }

func addAckBetween(in *Input) {
	in.Unexplained, in.Answer.FirstNewIDs = newIDSet(4), []manifest.FileID{newID(5)}
}

// TestEveryDecision has, for each history, a row for an ordinary and one for a requested candidate. A row has
// one group for each state of the base, and a group has one letter for each occupant.
func TestEveryDecision(t *testing.T) {
	const letters = "PADLCW" // Path, Adopt, Duplicate, Late, Conflict, Wait
	const (
		// never restored; restored without a later version, with an open row of one, and with an imported one
		open          = "PPCCPCC PPAPPPC WWAWWWC LLLLLLL"
		openRequested = "PPPPPCC PPPPPPC WWWWWWC LLLLLLL"
		reverted      = "PPDDPDD PPAPPPD WWAWWWD DDDDDDD"
		repeated      = "PADDPDD PAAPPPD WAAWWWD DDDDDDD"
		late          = "LLLLLLL LLLLLLL LLLLLLL LLLLLLL"
		duplicate     = "DDDDDDD DDDDDDD DDDDDDD DDDDDDD"
	)
	for name, test := range map[string]struct {
		in                  Input
		ordinary, requested string
	}{
		"no version":                            {newInput(), open, "PPCCPCC PPPPPPC WWWWWWC LLLLLLL"},
		"B, A":                                  {newInput(newEntry(4, 'B')), open, openRequested},
		"B, open C, A":                          {editInput(newInput(newEntry(3, 'B')), addRowBetween), open, openRequested},
		"A, B, A":                               {newInput(newEntry(4, 'B'), newEntry(3, 'A')), "PPCCPCC PPAPPPC WWAWWWC DDDDDDD", openRequested},
		"A, A":                                  {newInput(newEntry(4, 'A')), "DDDDDDD DDAPDPD DDAWDWD DDDDDDD", openRequested},
		"A, open C, A":                          {editInput(newInput(newEntry(3, 'A')), addRowBetween), repeated, openRequested},
		"A, unexplained ack, A":                 {editInput(newInput(newEntry(3, 'A')), addAckBetween), repeated, openRequested},
		"displaced A, A":                        {editInput(newInput(newEntry(3, 'A')), func(in *Input) { in.IsLatestDisplaced = true }), repeated, openRequested},
		"unfinished A, A":                       {editInput(newInput(newEntry(4, 'A')), func(in *Input) { in.Latest.IsUnfinished = true }), reverted, openRequested},
		"newer B":                               {newInput(newEntry(6, 'B')), late, late},
		"newer A":                               {newInput(newEntry(6, 'A')), duplicate, late},
		"older A, newer B":                      {newInput(newEntry(6, 'B'), newEntry(4, 'A')), duplicate, late},
		"newer duplicate of an older B":         {newInput(newEntry(4, 'B'), newEntry(6, 'B')), late, late},
		"B of a later run":                      {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Latest.ID.Epoch = 2 }), late, late},
		"B of an earlier run":                   {editInput(newInput(newEntry(6, 'B')), func(in *Input) { in.Candidate.ID.Epoch = 2 }), open, openRequested},
		"lower B of an unordered run":           {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Latest.ID.Epoch = 3 }), open, openRequested},
		"equal B of an unordered run":           {editInput(newInput(newEntry(5, 'B')), func(in *Input) { in.Latest.ID.Epoch = 3 }), late, late},
		"resend of a file before B":             {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Candidate.ResendOf = newID(3) }), late, late},
		"B, resend of the old A":                {editInput(newInput(newEntry(4, 'B'), newEntry(3, 'A')), setOldResend), duplicate, late},
		"B, old resend of an unrecorded A":      {editInput(newInput(newEntry(4, 'B')), setOldResend), late, late},
		"A, its old resend":                     {editInput(newInput(newEntry(3, 'A')), setOldResend), duplicate, openRequested},
		"old resend without a recorded version": {editInput(newInput(), setOldResend), open, "PPCCPCC PPPPPPC WWWWWWC LLLLLLL"},
		"B, A with a recorded path": {
			editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.IsPathRecorded = true }),
			"PPCCPCC PPACPCC WWACWCC LLLLLLL", "PPPPPCC PPPPPCC WWWWWCC LLLLLLL",
		},
		"second resend": {editInput(newInput(newEntry(4, 'A')), func(in *Input) {
			in.Candidate.ResendOf = newID(3)
			in.Latest.ResendOf = newID(3)
		}), duplicate, openRequested},
		"abandoned growing file": {editInput(newInput(newEntry(4, 'B')), func(in *Input) { in.Candidate.ID.Sequence = 1<<32 - 1 }), late, late},
	} {
		for isRequested, expected := range map[bool]string{false: test.ordinary, true: test.requested} {
			var groups []string
			for index := range 4 {
				in, group := test.in, ""
				in.IsRequested = isRequested
				if in.WasRestored = index > 0; in.WasRestored {
					in.Knowledge = new(*in.Knowledge)
					in.Exports = []export.Summary{{Vouched: custody.NewEpochSet(7, 1)}}
				}
				later := newEntry(9, 'Z')
				if later.ID.Epoch = in.Candidate.ID.Epoch; index == 2 {
					in.OpenRows = append(slices.Clip(in.OpenRows), later)
				} else if index == 3 {
					in.Competitors = append(slices.Clip(in.Competitors), later)
				}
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

func TestKnowsLaterVersions(t *testing.T) {
	file, resend, ofLaterRun := newEntry(5, 'A'), newEntry(10, 'A'), newEntry(0, 'A')
	resend.ResendOf = file.ID
	ofLaterRun.ID.Epoch = 2
	ofUnorderedRun := custody.NewIDSet(manifest.FileID{Station: 7, Epoch: 3})
	newAnswer := func(firstSequence uint32) custody.TakeoverAnswer {
		return custody.TakeoverAnswer{FirstNewIDs: []manifest.FileID{newID(firstSequence)}}
	}
	original, restored := export.Summary{Vouched: newIDSet(5)}, export.Summary{Vouched: custody.NewEpochSet(7, 2), WasRestored: true}
	requireExport := func(exports ...export.Summary) Knowledge { return Knowledge{IsExportRequired: true, Exports: exports} }
	for name, test := range map[string]struct {
		entry     *history.Entry
		knowledge Knowledge
		expected  bool
	}{
		"complete history": {file, Knowledge{}, true},
		"accepted after its station lost a run of unknown order": {ofLaterRun, Knowledge{Unexplained: ofUnorderedRun, Exports: []export.Summary{restored}}, true},
		"no export yet":                       {file, requireExport(), false},
		"known to the original store":         {file, requireExport(original), true},
		"unknown to the original store":       {newEntry(6, 'A'), requireExport(original), false},
		"from before the station's restore":   {file, requireExport(restored), false},
		"known to one of two stores":          {file, requireExport(restored, original), true},
		"accepted by the exporting run":       {ofLaterRun, requireExport(restored), true},
		"export waived by the operator":       {file, Knowledge{Exports: []export.Summary{restored}}, true},
		"unexplained ack of its own run":      {file, Knowledge{Unexplained: newIDSet(4), Exports: []export.Summary{original}}, false},
		"unexplained ack of an earlier run":   {ofLaterRun, Knowledge{Unexplained: newIDSet(7)}, true},
		"unexplained ack of a later run":      {file, Knowledge{Unexplained: custody.NewIDSet(ofLaterRun.ID), Exports: []export.Summary{original}}, false},
		"unexplained ack of an unordered run": {file, Knowledge{Unexplained: ofUnorderedRun}, false},
		"accepted after the answer":           {file, Knowledge{Unexplained: ofUnorderedRun, Answer: newAnswer(5)}, true},
		"accepted in a run after the answer":  {ofLaterRun, Knowledge{Unexplained: ofUnorderedRun, Answer: newAnswer(5)}, true},
		"accepted before the answer":          {file, Knowledge{Unexplained: ofUnorderedRun, Answer: newAnswer(6)}, false},
		"accepted by the operator":            {file, Knowledge{Unexplained: newIDSet(7), Accepted: newIDSet(5)}, true},
		"unchanged in a watch":                {file, Knowledge{IsExportRequired: true, Unexplained: newIDSet(7), Unchanged: newIDSet(5)}, true},
		"resend of a settled file":            {resend, Knowledge{IsExportRequired: true, Answer: newAnswer(6), Settled: newIDSet(5)}, true},
		"replacement of a pending file":       {resend, Knowledge{IsExportRequired: true, Answer: newAnswer(6)}, false},
	} {
		test.knowledge.Order = compareRuns
		if actual := test.knowledge.mayBeNewest(test.entry); actual != test.expected {
			t.Errorf("%s: mayBeNewest() = %t, expected %t", name, actual, test.expected)
		}
	}
}
