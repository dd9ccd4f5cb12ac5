package placement

import (
	"slices"

	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

// An open row is a version that its station had offered, and that has neither an ack nor an entry. An earlier base may have
// given it its path. See journal/restore-by-import.md.

// isUncertain reports whether an earlier base may have delivered a later version that the history lacks.
// A requested candidate is also written for its later duplicates, of which one may be known to be the newest. So is a copy
// that the station's source still matches.
func (in Input) isUncertain() bool {
	isCertain := func(version *history.Entry) bool {
		return in.mayBeNewest(version) && (in.Accepted.Contains(version.ID) || !slices.ContainsFunc(in.OpenRows, func(row *history.Entry) bool {
			return row.ContentKey() != version.ContentKey() && in.Order.IsNewer(row, version)
		}))
	}
	return !isCertain(in.Candidate) && !slices.ContainsFunc(in.Copies, func(other *history.Entry) bool {
		isLaterDuplicate := in.IsRequested && other.Outcome == history.Duplicate && in.Order.IsNewer(other, in.Candidate)
		return (isLaterDuplicate || in.Unchanged.Contains(other.ID)) && isCertain(other)
	})
}

// AwaitsHeldCopy reports whether an earlier base may have delivered the candidate under the ID of an open row.
func (in Input) AwaitsHeldCopy() bool { return in.HasHeldCopy && !in.IsRequested }

// MustWait reports whether the history leaves open if the candidate is a repeat, or the newest version. [Decide] returns [Wait] only then.
func (in Input) MustWait() bool {
	return in.AwaitsHeldCopy() || in.awaitsRunOrder() || !in.isSuperseded() && in.isUncertain()
}

// listLatestCopies returns in.Latest and its duplicates, each of which is the same version at another position.
func (in Input) listLatestCopies() []*history.Entry {
	copies := []*history.Entry{in.Latest}
	for _, other := range in.Competitors {
		if other.Outcome == history.Duplicate && other.ContentKey() == in.Latest.ContentKey() {
			copies = append(copies, other)
		}
	}
	return copies
}

// isFollowedByRow reports whether an open row with another content follows recorded, and does not follow in.Candidate.
func (in Input) isFollowedByRow(recorded *history.Entry) bool {
	return slices.ContainsFunc(in.OpenRows, func(row *history.Entry) bool {
		isBetween := in.Order.IsNewer(row, recorded) && (in.Candidate.ID == in.Latest.ID || !in.Order.IsNewer(row, in.Candidate))
		return isBetween && row.ContentKey() != recorded.ContentKey()
	})
}

// MayHaveReplacedLatest reports whether an earlier base may have delivered another content between in.Latest and the
// candidate, or after in.Latest if that is the candidate. The operator cannot rule that out, so a revert stays a revert.
func (in Input) MayHaveReplacedLatest() bool {
	if in.Latest == nil || !in.Accepted.IsEmpty() && !in.Latest.IsImported && !in.PrecedeAcceptance.Contains(in.Latest.ID) {
		return false // This base has delivered it since, in place of any such content.
	}
	return !slices.ContainsFunc(in.listLatestCopies(), func(recorded *history.Entry) bool {
		return in.provesLaterVersions(recorded, in.WasRestored) && !in.isFollowedByRow(recorded)
	})
}

// HasSignOfReplacement is [Input.MayHaveReplacedLatest] without the mere possibility of a delivery that has left no trace.
func (in Input) HasSignOfReplacement() bool {
	in.WasRestored = false
	return in.MayHaveReplacedLatest()
}

// MustHookWait reports whether an earlier base may have uploaded a later version than the candidate, which has its path.
func (in Input) MustHookWait() bool {
	return in.AwaitsImport(in.Candidate.ID) || in.Latest != nil && !slices.ContainsFunc(in.listLatestCopies(), func(recorded *history.Entry) bool {
		return in.Accepted.Contains(recorded.ID) || in.mayBeNewest(recorded) && !in.isFollowedByRow(recorded)
	})
}

// KnowsEveryOccupant returns [Input.IsPathRecorded]. It relies on no confirmation by the operator. The hook of an
// imported delivery may have left a stub that the base does not know.
func (in Input) KnowsEveryOccupant() bool {
	followsLatest := func(row *history.Entry) bool { return in.Latest == nil || in.Order.IsNewer(row, in.Latest) }
	if slices.ContainsFunc(in.OpenRows, followsLatest) || slices.ContainsFunc(in.Competitors, func(other *history.Entry) bool { return other.IsImported }) {
		return false
	}
	return in.knowsAllVersions() || in.Latest != nil && in.provesLaterVersions(in.Latest, true) &&
		(in.followsAnswer(in.Latest.ID) || slices.ContainsFunc(in.Exports, func(e export.Summary) bool { return e.Vouched.Contains(in.Latest.ID) }))
}

// MayInquireAboutLatest reports whether the candidate can be the question of a restored store whether the base has in.Latest.
func (in Input) MayInquireAboutLatest() bool {
	return in.Candidate.Version > restoredVersionGap && in.Candidate.ID.Epoch != in.Latest.ID.Epoch && in.Order.IsNewer(in.Candidate, in.Latest)
}

// FollowsLatestDirectly reports whether a complete export shows that no other content came between in.Latest and the candidate.
func (in Input) FollowsLatestDirectly() bool {
	return !in.isFollowedByRow(in.Latest) && slices.ContainsFunc(in.Exports, func(e export.Summary) bool {
		return e.Vouched.Contains(in.Latest.ID) || in.Latest.ID.Epoch == in.Candidate.ID.Epoch
	})
}

// ClassifyImport returns the outcome of a candidate that an earlier base has delivered. mayBeDuplicate reports that the
// output tree has no sign of its delivery, and that no hook awaits it. Any other outcome makes the base look for its file.
func ClassifyImport(in Input, mayBeDuplicate bool) history.Outcome {
	mayBeDuplicate = mayBeDuplicate && !in.Candidate.IsResend()
	isSuperseded := in.isSuperseded()
	switch {
	case mayBeDuplicate && (isSuperseded && len(in.Copies) > 0 || in.repeatsLatest() && !in.IsLatestDisplaced):
		return history.Duplicate
	case isSuperseded:
		return history.Late
	default:
		return history.Delivered
	}
}
