// Package placement decides where the base puts a file: at its path, in the versions directory, or
// nowhere because it is a duplicate. It does no I/O.
package placement

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/storage/history"
)

// Occupant says what the output tree has at the candidate's path, or in place of one of its ancestors.
type Occupant uint8

// The occupants.
const (
	// Vacant: nothing is in the way.
	Vacant Occupant = iota
	// LatestFile: the path has the file of [Input.Latest].
	LatestFile
	// IdenticalFile: the path has the candidate's content and modification time, and the history does not say so.
	IdenticalFile
	// UnknownFile: the path has any other regular file.
	UnknownFile
	// RecordedTree: the path is a directory or an ancestor is a file, and the history describes every file there.
	RecordedTree
	// UnknownTree is RecordedTree with a regular file that the history does not describe.
	UnknownTree
	// Unusable: the file system rejects the name, or a symbolic link or a special file is in the way.
	Unusable
)

// Input is all that a decision depends on. No list contains the candidate.
type Input struct {
	*Knowledge
	Candidate *history.Entry
	// IsRequested reports that the candidate must be written even if its content was delivered before.
	IsRequested bool
	// IsOldResend reports a resend that the station could not call the newest version. It may still be the newest
	// delivered one, which its [history.Entry.Position] decides.
	IsOldResend bool
	// IsRunOrderAwaited is [custody.Ledger.IsRunOrderAwaited].
	IsRunOrderAwaited func(station fleet.NodeID, a, b fleet.Epoch) bool

	// Latest is the recorded version that last took the path, or nil.
	Latest *history.Entry
	// IsLatestDisplaced reports that a newer file has an ancestor or a descendant of the path of Latest.
	IsLatestDisplaced bool
	// Competitors are Latest, the results of [history.History.ListRivals], the recorded files of the occupant, and the
	// duplicates of all. A duplicate is a version too, which a file that was accepted before it must not replace.
	Competitors []*history.Entry
	// Copies are the recorded files with the candidate's path, modification time and hash.
	Copies []*history.Entry
	// OpenRows have the path, an ancestor or a descendant.
	OpenRows []*history.Entry
	// HasHeldCopy reports that one of OpenRows has the candidate's content, and waits for its ack or for the operator.
	HasHeldCopy bool

	// WasRestored reports that a file which the history does not describe may be a delivery.
	WasRestored bool
	// IsPathRecorded reports that the history of a restored base has every delivery that can occupy the path,
	// except perhaps one of the candidate itself.
	IsPathRecorded bool

	Occupant Occupant
}

// Decision is what the base does with a candidate. It acks the candidate unless that must wait.
type Decision uint8

// The decisions.
const (
	// TakePath: the candidate takes its path, and any occupant moves to the versions directory.
	TakePath Decision = iota
	// AdoptOccupant: the occupant has the candidate's content, and is recorded as its delivery.
	AdoptOccupant
	// DropDuplicate: the candidate's content was delivered before, and nothing is written.
	DropDuplicate
	// KeepAsLate: the candidate goes to the versions directory, because it is not the newest version.
	KeepAsLate
	// KeepAsConflict: the candidate goes to the versions directory, because its path is unavailable.
	KeepAsConflict
	// Wait: the candidate stays staged, and is decided again when the base knows more.
	Wait
)

// GetOutcome returns how the history records the decision. It does not record [Wait], which claims no path.
func (d Decision) GetOutcome() history.Outcome {
	return [...]history.Outcome{
		TakePath: history.Delivered, AdoptOccupant: history.Delivered, DropDuplicate: history.Duplicate,
		KeepAsLate: history.Late, KeepAsConflict: history.Conflict, Wait: history.Late,
	}[d]
}

// Decide returns the decision of the first rule that applies.
func Decide(in Input) Decision {
	switch {
	case !in.Candidate.ID.IsFile(): // the increments of an abandoned growing file
		return KeepAsLate
	case in.IsOldResend && len(in.Copies) > 0 && !in.IsRequested:
		return DropDuplicate
	case in.isRepeatedResend() || in.repeatsLatest() && in.isLatestCurrent():
		return DropDuplicate
	case in.AwaitsHeldCopy():
		return Wait
	case in.awaitsRunOrder():
		return in.dropIfDelivered(Wait)
	case in.isSuperseded():
		return in.dropIfDelivered(KeepAsLate)
	case !in.mayReplaceOccupant() && !slices.ContainsFunc(in.Copies, in.isRetained):
		return KeepAsConflict
	case !in.mayReplaceOccupant():
		return in.dropIfDelivered(KeepAsConflict)
	case in.Occupant == IdenticalFile && !in.IsRequested:
		return AdoptOccupant
	case in.Occupant == LatestFile && in.repeatsLatest(): // The hook may have uploaded a version in between.
		return AdoptOccupant
	case in.isUncertain():
		return Wait
	default:
		return TakePath
	}
}

// isRepeatedResend reports whether the history has another answer to the candidate's request, or has the
// candidate under the other ID of a reissue.
func (in Input) isRepeatedResend() bool {
	return !in.IsRequested && slices.ContainsFunc(in.Copies, func(other *history.Entry) bool {
		return other.IsResend() && other.ResendOf == in.Candidate.ResendOf || in.Candidate.IsSameAcceptance(other)
	})
}

func (in Input) repeatsLatest() bool {
	return !in.IsRequested && isSameVersion(in.Candidate, in.Latest)
}

// isSameVersion reports whether candidate is the same version as recorded, which may be nil. It is false for a
// finished candidate after an unfinished version, which an uplink may have skipped.
func isSameVersion(candidate, recorded *history.Entry) bool {
	return recorded != nil && recorded.ContentKey() == candidate.ContentKey() && (candidate.IsUnfinished || !recorded.IsUnfinished)
}

// isLatestCurrent reports whether no delivery has taken the path from in.Latest.
func (in Input) isLatestCurrent() bool {
	return !in.IsLatestDisplaced && !in.MayHaveReplacedLatest() && !in.mayHaveUnrecordedOccupant()
}

func (in Input) hasUnknownOccupant() bool {
	return in.Occupant == IdenticalFile || in.Occupant == UnknownFile || in.Occupant == UnknownTree
}

// mayHaveUnrecordedOccupant reports whether the occupant may be a delivery that the history lacks.
func (in Input) mayHaveUnrecordedOccupant() bool {
	return in.WasRestored && in.hasUnknownOccupant() && (!in.IsPathRecorded || in.Occupant == IdenticalFile)
}

func (in Input) isSuperseded() bool {
	return slices.ContainsFunc(in.Competitors, in.isSupersededBy)
}

func (in Input) isSupersededBy(other *history.Entry) bool {
	// A late resend may repeat another, whose ID is not the position of their version.
	isLateResend := other.Outcome == history.Late && other.IsResend()
	// A duplicate has written nothing, so it cannot stand in for a requested delivery of the same version.
	isDroppedCopy := in.IsRequested && other.Outcome == history.Duplicate && other.ContentKey() == in.Candidate.ContentKey()
	return !isLateResend && !isDroppedCopy && !in.Order.IsNewer(in.Candidate, other)
}

// awaitsRunOrder reports whether the candidate is superseded only by the version numbers of runs that its station has yet to order.
func (in Input) awaitsRunOrder() (isAwaited bool) {
	candidate := in.Candidate
	if candidate.IsResend() || !in.isSuperseded() || in.Accepted.Contains(candidate.ID) {
		return false
	}
	for _, other := range in.Competitors {
		// The order can arrive between these two calls, and must then be seen by the second.
		isUnordered := candidate.ID.Epoch != other.ID.Epoch && in.IsRunOrderAwaited(candidate.ID.Station, candidate.ID.Epoch, other.GetPosition().Epoch)
		if !in.isSupersededBy(other) {
			continue
		}
		if !isUnordered || isFromLaterStore(other, candidate) {
			return false
		}
		isAwaited = true
	}
	return isAwaited
}

// mayReplaceOccupant protects the files of other programs. An unknown file may instead be a delivery that
// the history lacks, or a damaged one that the operator has asked for again.
func (in Input) mayReplaceOccupant() bool {
	if in.hasUnknownOccupant() {
		return in.mayHaveUnrecordedOccupant() || in.IsRequested && in.Latest != nil && in.Occupant != UnknownTree
	}
	return in.Occupant != Unusable
}

// isRetained reports whether the base wrote a file for recorded that no pruning can have deleted.
func (in Input) isRetained(recorded *history.Entry) bool {
	return recorded.Outcome == history.Conflict || in.Latest != nil && recorded.ID == in.Latest.ID
}

// dropIfDelivered keeps a second copy of a content out of the versions directory.
func (in Input) dropIfDelivered(decision Decision) Decision {
	if len(in.Copies) > 0 && !in.IsRequested {
		return DropDuplicate
	}
	return decision
}
