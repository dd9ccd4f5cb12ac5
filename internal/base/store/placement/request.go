package placement

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/storage/history"
)

// IsRequested returns [Input.IsRequested]. isAgain is [manifest.Secret.Again], copies is [Input.Copies], and
// requested are the recorded files that an operator has asked for again.
//
// A resend does not say who asked for it. It counts as an operator's unless a recorded copy accounts for it
// and no operator has asked since that copy. So a base that has lost requested still writes the first resend.
func IsRequested(candidate *history.Entry, isAgain bool, copies []*history.Entry, requested custody.IDSet) bool {
	return (isAgain || candidate.IsResend()) && !slices.ContainsFunc(copies, func(recorded *history.Entry) bool {
		return !requested.Contains(recorded.ID) && accountsFor(recorded, candidate)
	})
}

// accountsFor reports whether candidate can follow its copy recorded without an operator's request.
func accountsFor(recorded, candidate *history.Entry) bool {
	switch {
	case candidate.IsSameAcceptance(recorded):
		return true
	case !candidate.IsResend() || recorded.Outcome == history.Duplicate:
		return false
	case recorded.IsResend() && recorded.ID != candidate.ResendOf:
		// One request gets an answer for each ID of a version, and from each restored station.
		return true
	default: // The base itself asks for an unconfirmed version.
		return recorded.Outcome == history.Unconfirmed || recorded.IsRevision
	}
}
