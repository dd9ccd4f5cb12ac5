package rules

import (
	"cmp"
	"slices"
	"strings"
)

// A carrier is a bundle or an improved payload. Relays list it under an ID of its own, so the rules
// for a version's pieces apply to the carriers that its station has listed.

// BundleEvent is a station's report that it offers a bundle. Real processes have none, so their rules know only the
// bundles of a listing.
type BundleEvent struct {
	ID        string
	MemberIDs []string
}

func (e BundleEvent) applyTo(c *checker) {
	c.getID(e.ID).hasLoggedMembers = true
	for _, text := range e.MemberIDs {
		c.recordCarrier(c.getID(text), FileLine{BundleID: e.ID})
	}
}

// BundleExpiryEvent is a station's report that it gives up a retired bundle. If that IsUseful, it could still have arrived,
// so the station claims that each pending member is protected without it.
type BundleExpiryEvent struct {
	ID       string
	IsUseful bool
}

func (e BundleExpiryEvent) applyTo(c *checker) {
	bundle := c.getID(e.ID)
	bundle.replacementIndex = cmp.Or(bundle.replacementIndex, c.index)
	for _, member := range bundle.listUnsettledMembers(c.index) {
		if e.IsUseful && member.currentCarrier != bundle {
			member.protectingID = cmp.Or(member.currentCarrier, member)
		}
	}
}

// isProtectionImplied reports whether the station has expired a bundle of id because the payload in line was protected, and
// no node can have lost a piece of that.
func (c *checker) isProtectionImplied(id *idState, line FileLine) bool {
	for _, node := range c.nodes {
		if max(node.damageIndex, node.lossIndex) > id.file.creationIndex {
			return false
		}
	}
	return id.protectingID != nil && id.protectingID.id == cmp.Or(line.BundleID, line.ReplacementID, line.ID)
}

// isObsoleteBundle reports whether the present base has acked each member of id, in whichever payload it arrived.
func (c *checker) isObsoleteBundle(id *idState) bool {
	return id.hasLoggedMembers && !slices.ContainsFunc(id.members, func(member *idState) bool {
		return member.file == nil || c.hasStationLostStore(member.file) || !c.wasAckedBy(member, c.index)
	})
}

// recordCarrier records the carrier that line names for the version id, if any.
func (c *checker) recordCarrier(id *idState, line FileLine) {
	text := cmp.Or(line.BundleID, line.ReplacementID)
	if id.currentCarrier = nil; !hasSequenceFrom(text, firstImprovementSequence) {
		return
	}
	carrier := c.getID(text)
	if id.currentCarrier = carrier; !slices.Contains(id.carriers, carrier) {
		carrier.members, id.carriers = append(carrier.members, id), append(id.carriers, carrier)
	}
}

func (id *idState) listUnsettledMembers(index int) []*idState {
	return slices.DeleteFunc(slices.Clone(id.members), func(member *idState) bool { return member.isSettledBefore(index) })
}

// wasAckedBetween reports whether the base listed the ack of id after the event at firstIndex and by that at lastIndex.
// For a carrier, that is the ack of each member, provided that nothing else can have delivered it.
func (id *idState) wasAckedBetween(firstIndex, lastIndex int) bool {
	if len(id.members) == 0 {
		return id.baseAckIndex > firstIndex && id.baseAckIndex <= lastIndex
	}
	return !slices.ContainsFunc(id.members, func(member *idState) bool {
		return len(member.carriers) > 1 || member.currentCarrier != id || !member.wasAckedBetween(firstIndex, lastIndex)
	})
}

// isAckedCarrier reports whether the present base has acked every member of id.
func (c *checker) isAckedCarrier(id *idState) bool {
	return len(id.members) > 0 && c.wasAckedBy(id, c.index)
}

// wasAckedBy reports whether the present base listed the ack of id by the event at index. A station that has lost its store
// may not have listed all members of a carrier, but it has logged them.
func (c *checker) wasAckedBy(id *idState, index int) bool {
	hasAllMembers := len(id.members) == 0 || id.hasLoggedMembers || id.members[0].file != nil && !c.hasStationLostStore(id.members[0].file)
	if id.mayLackOwnAck && id.members[0].file != nil && c.hasStationLostStore(id.members[0].file) {
		return false // The next leader lacks the staged pieces, and no station can send them again or expire the bundle.
	}
	return hasAllMembers && id.wasAckedBetween(c.getNode(RoleBase).lossIndex, index)
}

// mayHaveSettledMember reports whether no listing has named a member of the bundle id, and a version that its station has lost
// without naming its carrier was settled before the event at index.
func (c *checker) mayHaveSettledMember(id *idState, index int) bool {
	if len(id.members) > 0 || !hasSequenceFrom(id.id, firstBundleSequence) {
		return false
	}
	station, _, _ := strings.Cut(id.id, "-")
	for text, version := range c.ids {
		if other, _, _ := strings.Cut(text, "-"); other == station && version.file != nil && c.hasStationLostStore(version.file) && len(version.carriers) == 0 && version.isSettledBefore(index) {
			return true
		}
	}
	return false
}

// findCarrierExemption excuses the withdrawal w from a carrier only if it can excuse that for each unsettled member.
func (c *checker) findCarrierExemption(w withdrawal) (exemption Exemption) {
	for _, member := range w.piece.id.listUnsettledMembers(w.eventIndex) {
		hasLeftBundle := member.currentCarrier != w.piece.id && hasSequenceFrom(w.piece.id.id, firstBundleSequence)
		if bundle := w.piece.id; bundle.hasLoggedMembers {
			hasLeftBundle = bundle.replacementIndex != 0 && bundle.replacementIndex < w.eventIndex
		}
		exemption = cmp.Or(exemptionReplacedBundle.grantIf(hasLeftBundle), c.findWithdrawalExemption(member, w.eventIndex))
		if exemption == "" {
			break
		}
	}
	return exemption
}
