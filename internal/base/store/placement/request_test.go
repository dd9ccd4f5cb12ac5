package placement

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/storage/history"
)

// The operator has asked for a delivery and its duplicate, and another acceptance of the version was still on a relay.
func TestResendOfADuplicateIsNotRequestedOnceAnotherCopyHasAnswered(t *testing.T) {
	newCopy := func(sequence uint32, outcome history.Outcome, settledAt fleet.Time) *history.Entry {
		entry := newEntry(sequence, 'A')
		entry.Outcome, entry.SettledAt = outcome, settledAt
		return entry
	}
	first, duplicate, answer := newCopy(1, history.Delivered, 10), newCopy(3, history.Duplicate, 20), newCopy(2, history.Delivered, 30)
	for name, test := range map[string]struct {
		recorded  []*history.Entry
		requested custody.IDSet
		expected  bool
	}{
		"unanswered":                    {[]*history.Entry{first, duplicate}, custody.NewIDSet(first.ID, duplicate.ID), true},
		"only the duplicate is asked":   {[]*history.Entry{first, duplicate}, custody.NewIDSet(duplicate.ID), true},
		"answered":                      {[]*history.Entry{answer, first, duplicate}, custody.NewIDSet(first.ID, duplicate.ID), false},
		"asked again after that answer": {[]*history.Entry{answer, first, duplicate}, custody.NewIDSet(first.ID, duplicate.ID, answer.ID), true},
	} {
		in := newInput(test.recorded...)
		in.Candidate.ResendOf = duplicate.ID
		if isRequested := IsRequested(in, true, test.requested); isRequested != test.expected {
			t.Errorf("%s: IsRequested = %t, expected %t", name, isRequested, test.expected)
		}
	}
}
