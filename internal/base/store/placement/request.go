package placement

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/storage/history"
)

// IsRequested returns [Input.IsRequested]. isAgain is [manifest.Secret.Again]. requested are the recorded files
// that an operator has asked for again.
//
// A resend does not say who asked for it. It counts as an operator's unless a recorded copy accounts for it
// and no operator has asked since that copy. So a base that has lost requested still writes the first resend.
func IsRequested(in Input, isAgain bool, requested custody.IDSet) bool {
	return (isAgain || in.Candidate.IsResend()) && !slices.ContainsFunc(in.Copies, func(recorded *history.Entry) bool {
		return !requested.Contains(recorded.ID) && (in.Order.accountsFor(recorded, in.Candidate) || in.repeatsAnswer(recorded, requested))
	})
}

// repeatsAnswer reports whether the candidate resends recorded or an earlier duplicate, and recorded was written after the
// last request for its version.
// A station of release 0.1.0 does not mark its answer as a resend. A restored base may have lost a later request.
func (in Input) repeatsAnswer(recorded *history.Entry, requested custody.IDSet) bool {
	isResent := in.Candidate.ResendOf == recorded.ID || slices.ContainsFunc(in.Copies, func(other *history.Entry) bool {
		return other.ID == in.Candidate.ResendOf && other.Outcome == history.Duplicate && other.SettledAt < recorded.SettledAt &&
			slices.ContainsFunc(in.Copies, func(first *history.Entry) bool {
				return first.Outcome == history.Delivered && requested.Contains(first.ID)
			})
	})
	return !in.WasRestored && isResent && recorded.Outcome == history.Delivered && !recorded.IsResend() &&
		slices.ContainsFunc(in.Copies, func(other *history.Entry) bool { return requested.Contains(other.ID) })
}

// accountsFor reports whether candidate can follow its copy recorded without an operator's request.
func (o Order) accountsFor(recorded, candidate *history.Entry) bool {
	switch {
	case candidate.IsSameAcceptance(recorded):
		return true
	case !candidate.IsResend() || recorded.Outcome == history.Duplicate:
		return false
	case recorded.IsResend() && recorded.ID != candidate.ResendOf:
		// One request gets an answer for each ID of a version, and from each restored station.
		return true
	case o.compareIDs(recorded.ID, candidate.ResendOf) > 0: // The version has been written again since.
		return true
	default: // Release 0.4.0 itself asks for an unconfirmed version.
		return recorded.Outcome == history.Unconfirmed || recorded.IsRevision
	}
}
