package placement

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Gap says whether an earlier base has delivered a later version of a file's path, which the history lacks.
type Gap uint8

// The gaps, in ascending order of evidence.
const (
	NoGap Gap = iota
	PossibleGap
	KnownGap
)

// Completeness is what the base knows about the deliveries from one station that its history lacks.
// Without unrecorded files and without a takeover, it finds no gap.
type Completeness struct {
	Order Order
	// Settled are the files with an ack or an expiry. Unrecorded are those of Acked without an entry.
	Settled, Acked, Unrecorded custody.IDSet
	// Answer is the station's answer to the base's takeover.
	Answer custody.TakeoverAnswer
	// IsAnswerAwaited reports that there is none yet, so that Unrecorded may lack any file.
	IsAnswerAwaited bool
	// Accepted are the files for which the operator has ruled out a possible gap.
	Accepted custody.IDSet
}

// FindGap returns the gap after entry. ignoredID, which is being delivered, does not count as a later version.
func (c *Completeness) FindGap(entry *history.Entry, ignoredID manifest.FileID) Gap {
	id := entry.GetPosition()
	if c.Settled.Contains(id) { // A station resends a settled file only if it is still the newest version.
		id = entry.ID
	}
	isPossible, suspects := c.IsAnswerAwaited, c.Unrecorded
	for _, list := range c.Answer.VersionLists {
		if !list.Covered.Contains(id) {
			continue
		}
		suspects = suspects.Subtract(list.Known)
		for later := range list.IterateLaterVersions(id) {
			if c.Unrecorded.Contains(later) {
				return KnownGap
			}
			// Its ack may still be on a relay, even if it has expired.
			isPossible = isPossible || later != ignoredID && !c.Acked.Contains(later) && !c.Answer.Cleared.Contains(later)
		}
	}
	// A file from after the answer, or after the station's own restore, also follows the runs whose order every node has lost.
	isNew := slices.ContainsFunc(c.Answer.FirstNewIDs, func(first manifest.FileID) bool { return id == first || c.Order.compareIDs(id, first) > 0 })
	isNew = isNew || slices.ContainsFunc(c.Answer.VersionLists, func(list *custody.VersionList) bool { return list.SinceRestore.Contains(id) })
	for _, last := range suspects.Ranges() {
		order := c.Order.compareIDs(id, last)
		isPossible = isPossible || order < 0 || order == 0 && !isNew
	}
	if isPossible && !c.Accepted.Contains(entry.ID) {
		return PossibleGap
	}
	return NoGap
}
