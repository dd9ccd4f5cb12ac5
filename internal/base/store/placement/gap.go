package placement

import (
	"iter"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Gap says whether a later version of a file's path was delivered. An earlier base may have given that version
// the path, even if this base has recorded another outcome.
type Gap uint8

// The gaps, in ascending order of evidence.
const (
	NoGap Gap = iota
	// PossibleGap: no node can rule out a later version.
	PossibleGap
	KnownGap
)

// NeedsConfirmation reports whether the base cannot tell if the file is the newest version.
func (g Gap) NeedsConfirmation() bool { return g == PossibleGap }

// IsSuspected reports whether there may be a later version. Only then is a repeat of the file written again.
func (g Gap) IsSuspected() bool { return g != NoGap }

// Completeness is what the base knows about the deliveries from one station that its history lacks.
// Without unrecorded files and without a takeover, it finds no gap.
type Completeness struct {
	Order Order
	// Settled are the files with an ack or an expiry. Unrecorded are those of Acked without an entry.
	Settled, Acked, Unrecorded custody.IDSet
	// Answer is the station's answer to the base's takeover.
	Answer custody.TakeoverAnswer
	// IsAnswerRequired reports that Unrecorded may lack any file, because an ack can be lost or late.
	IsAnswerRequired bool
	// Accepted are the files that the operator has confirmed.
	Accepted custody.IDSet
}

// IsAnswerAwaited reports whether a required answer has not arrived.
func (c *Completeness) IsAnswerAwaited() bool { return c.IsAnswerRequired && !c.Answer.HasClearance }

// FindGap returns the gap after entry. ignoredID, which is being delivered, does not count as a later version.
func (c *Completeness) FindGap(entry *history.Entry, ignoredID manifest.FileID) Gap {
	return c.findGap(entry, ignoredID, (*custody.VersionList).IterateLaterVersions)
}

// FindShownGap is FindGap without a gap that rests only on a missing answer.
func (c *Completeness) FindShownGap(entry *history.Entry, ignoredID manifest.FileID) Gap {
	waived := *c
	waived.IsAnswerRequired = false
	return waived.FindGap(entry, ignoredID)
}

// FindGapUntil returns the gap between entry and the candidate endID. Only another content in between can make
// that candidate a revert, and not a repeat, of entry.
func (c *Completeness) FindGapUntil(entry *history.Entry, endID manifest.FileID) Gap {
	return c.findGap(entry, endID, func(list *custody.VersionList, id manifest.FileID) iter.Seq[manifest.FileID] {
		return list.IterateChanges(id, endID)
	})
}

// HasUnexplainedAcks reports whether the station has answered, and has itself lost the record of an unrecorded file.
func (c *Completeness) HasUnexplainedAcks() bool {
	unexplained := c.Unrecorded
	for _, list := range c.Answer.VersionLists {
		unexplained = unexplained.Subtract(list.Known)
	}
	return len(c.Answer.VersionLists) > 0 && !unexplained.IsEmpty()
}

// SkipRepeats returns the last ID of the run of versions with equal content that starts at id. A station lists the resend
// of an old version just before its original, so the result has the position of that version even if id is such a resend.
func (c *Completeness) SkipRepeats(id manifest.FileID) manifest.FileID {
	for _, list := range c.Answer.VersionLists {
		id = list.SkipRepeats(id)
	}
	return id
}

// IsPathRecorded returns [Input.IsPathRecorded]. latest may be nil. It relies only on the station's version lists, and on
// no confirmation by the operator.
func (c *Completeness) IsPathRecorded(latest, candidate *history.Entry) bool {
	strict := *c
	strict.IsAnswerRequired, strict.Accepted = true, custody.IDSet{}
	if len(c.Answer.VersionLists) == 0 || strict.FindGap(candidate, candidate.ID) != NoGap {
		return false
	}
	if latest != nil {
		return strict.FindGapUntil(latest, candidate.ID) == NoGap
	}
	return c.Unrecorded.IsEmpty() && slices.ContainsFunc(c.Answer.VersionLists, func(list *custody.VersionList) bool {
		return !list.WasRestored && list.Known.Subtract(c.Answer.Cleared).Subtract(c.Acked).Subtract(custody.NewIDSet(candidate.ID)).IsEmpty()
	})
}

// A versionSelector iterates over some of the versions that follow a file.
type versionSelector func(*custody.VersionList, manifest.FileID) iter.Seq[manifest.FileID]

func (c *Completeness) findGap(entry *history.Entry, ignoredID manifest.FileID, selectVersions versionSelector) Gap {
	id := entry.GetPosition()
	if c.Settled.Contains(id) && !entry.HasPosition() { // The station has resent the file as its newest version.
		id = entry.ID
	}
	gap := max(c.findListedGap(id, selectVersions, entry.ID, ignoredID), c.findUnlistedGap(id))
	if gap.NeedsConfirmation() && c.Accepted.Contains(entry.ID) {
		return NoGap
	}
	return gap
}

// findListedGap examines the later versions of id that the station has listed.
func (c *Completeness) findListedGap(id manifest.FileID, selectVersions versionSelector, ignoredIDs ...manifest.FileID) (gap Gap) {
	for _, list := range c.Answer.VersionLists {
		for later := range selectVersions(list, id) {
			switch {
			case c.Unrecorded.Contains(later):
				return KnownGap
			case slices.Contains(ignoredIDs, later):
			case c.Acked.Contains(later):
				return KnownGap
			case !c.Answer.Cleared.Contains(later) && !c.followsAnswer(later):
				gap = PossibleGap // Its ack may still be on a relay, even if it has expired.
			}
		}
	}
	return gap
}

// findUnlistedGap examines whether a file that the station has not listed may be a later version of id.
func (c *Completeness) findUnlistedGap(id manifest.FileID) Gap {
	if c.IsAnswerAwaited() {
		return PossibleGap
	}
	suspects, isNew := c.Unrecorded, c.followsAnswer(id)
	isChecked := isNew || !c.IsAnswerRequired || len(c.Answer.VersionLists) == 0 // Release 0.2.0 has no lists.
	for _, list := range c.Answer.VersionLists {
		if list.Covered.Contains(id) {
			suspects = suspects.Subtract(list.Known)
		}
		isNew = isNew || list.FollowsUnknownFiles(id)
		isChecked = isChecked || list.KnowsLaterVersions(id)
	}
	for _, last := range suspects.Ranges() {
		// A new file also follows the runs whose order every node has lost.
		if order := c.Order.compareIDs(id, last); order < 0 || order == 0 && !isNew {
			return PossibleGap
		}
	}
	if !isChecked { // The station has lost the store that would know of one.
		return PossibleGap
	}
	return NoGap
}

// followsAnswer reports whether the station accepted id after it had heard of the takeover.
func (c *Completeness) followsAnswer(id manifest.FileID) bool {
	return slices.ContainsFunc(c.Answer.FirstNewIDs, func(first manifest.FileID) bool { return id == first || c.Order.compareIDs(id, first) > 0 })
}
