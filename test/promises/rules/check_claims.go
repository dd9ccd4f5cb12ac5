package rules

import (
	"cmp"
	"maps"
	"slices"
)

// checkStatedProtection checks that the holders in a station's own line justify the state protected.
func (c *checker) checkStatedProtection(id *idState, line FileLine) {
	if line.State != StateProtected {
		return
	}
	id.protectedBy = line.Holders
	var pieceCounts []int
	for _, relay := range line.Holders {
		pieceCounts = append(pieceCounts, relay.PieceCount)
	}
	slices.Sort(pieceCounts)
	survivingCount := 0
	for _, count := range pieceCounts[:max(len(pieceCounts)-id.lossTolerance, 0)] {
		survivingCount += count
	}
	c.checkRule(ruleProtection, survivingCount >= line.RequiredPieces,
		"%s has the loss tolerance %d and is listed as %+v", id, id.lossTolerance, line)
}

// survivesLosses reports whether kept and holders have requiredCount distinct indexes after the loss of any lossCount holders.
func survivesLosses(kept []int, holders [][]int, lossCount, requiredCount int) bool {
	if len(holders) == 0 {
		return len(slices.Compact(slices.Sorted(slices.Values(kept)))) >= requiredCount
	}
	return (lossCount == 0 || survivesLosses(kept, holders[1:], lossCount-1, requiredCount)) &&
		survivesLosses(slices.Concat(kept, holders[0]), holders[1:], lossCount, requiredCount)
}

// An audit compares each claim of protection with the pieces that the relays themselves list.
func (AuditEvent) applyTo(c *checker) {
	c.checkStatusCounts(&c.Verdict)
	for _, station := range c.nodes {
		for text, id := range station.held {
			line := station.lines[text]
			c.recordSpread(station, id, line)
			// A holder that has lost its pieces counts until the station hears of that.
			isDamaged := func(relay Holder) bool { return c.getNode(relay.Name).damageIndex > id.file.creationIndex }
			if line.State != StateProtected && !c.isProtectionImplied(id, line) || id.isSettledBefore(c.index) {
				continue
			}
			var holders [][]int
			for name, node := range c.nodes {
				if indexes := node.getPieceIndexes(cmp.Or(line.BundleID, line.ReplacementID, text)); len(indexes) > 0 && name != RoleBase {
					holders = append(holders, indexes)
				}
			}
			// Each such holder excuses one loss, and the others must still tolerate the rest.
			remainingTolerance := id.lossTolerance - len(line.Holders) + len(slices.DeleteFunc(slices.Clone(line.Holders), isDamaged))
			exemption := exemptionDamagedHolder.grantIf(remainingTolerance < 0 ||
				remainingTolerance < id.lossTolerance && survivesLosses(nil, holders, remainingTolerance, line.RequiredPieces))
			c.checkRuleUnless(exemption, ruleProtection, survivesLosses(nil, holders, id.lossTolerance, line.RequiredPieces),
				"%s is protected with k = %d and the loss tolerance %d, but the relays have the indexes %v", id, line.RequiredPieces, id.lossTolerance, holders)
		}
	}
}

// getPieceIndexes returns the pieces of a version or a part in the node's latest listing.
func (n *nodeState) getPieceIndexes(id string) []int {
	if index := slices.IndexFunc(n.listing.Parts, func(part FileLine) bool { return part.ID == id }); index >= 0 && n.lines != nil {
		return n.listing.Parts[index].PieceIndexes
	}
	return n.lines[id].PieceIndexes
}

// An exposure is what a station last said before it lost its store.
type exposure struct {
	listing ListingEvent
	pending []*idState
}

func (c *checker) recordExposure(station *nodeState) {
	var pending []*idState
	for text, id := range station.held {
		if station.lines[text].isPending() && id.heldIndex <= station.listing.StartIndex {
			pending = append(pending, id)
		}
	}
	if len(pending) > 0 {
		c.exposures = append(c.exposures, exposure{station.listing, pending})
	}
}

// checkExposures compares exposed_files with the files that were lost although no other node lost data.
func (c *checker) checkExposures(v *Verdict) {
	damageIndex := 0
	for _, node := range c.nodes {
		if node.listing.Role != RoleStation {
			damageIndex = max(damageIndex, node.damageIndex)
		}
	}
	for _, e := range c.exposures {
		lost := slices.DeleteFunc(slices.Clone(e.pending), func(id *idState) bool {
			isExpired := id.expiryIndex != 0 && !id.wasLostBeforeExpiry
			return id.file.appearanceIndex != 0 || isExpired || damageIndex > id.file.path.versions[0].creationIndex
		})
		v.checkRule(ruleExposure, len(lost) <= e.listing.ExposedFiles, "%s counted %d exposed files, and then lost %v", e.listing.Node, e.listing.ExposedFiles, lost)
	}
}

func (c *checker) checkStatusCounts(v *Verdict) {
	for name, node := range c.nodes {
		if node.lines == nil {
			continue // the machine has left the fleet
		}
		stated, listed := node.listing.StatusCounts, node.listing.ListedCounts
		// The status also counts the pieces of parts, which no listing shows. checkEmptiness judges those.
		if !c.isCleanedUp || c.hasAbandonedStation {
			listed.PieceCount = max(listed.PieceCount, stated.PieceCount)
		}
		switch node.listing.Role {
		case RoleStation:
			listed.PieceCount = stated.PieceCount // a station stores files, not pieces
			for _, line := range node.lines {
				if line.State == StateSourceLost && line.SHA256 != "" { // a damaged file still counts
					listed.PendingFiles = max(listed.PendingFiles, min(listed.PendingFiles+1, stated.PendingFiles))
					listed.UnprotectedFiles = max(listed.UnprotectedFiles, min(listed.UnprotectedFiles+1, stated.UnprotectedFiles))
				}
			}
		case RoleBase: // it also lists files that it knows only from the catalogue
			listed.PendingFiles, listed.UnprotectedFiles, listed.ExpiredFiles = stated.PendingFiles, stated.UnprotectedFiles, stated.ExpiredFiles
		default: // a relay lists no settled files and does not judge protection
			listed.DeliveredFiles, listed.UnprotectedFiles, listed.ExpiredFiles = stated.DeliveredFiles, stated.UnprotectedFiles, stated.ExpiredFiles
		}
		v.checkRule(ruleStatus, stated == listed, "the status of %s has %+v, but it lists %+v", name, stated, listed)
	}
}

func (e WaitEvent) applyTo(c *checker) {
	station := c.getNode(e.Station)
	var unsettled []string
	for text, id := range station.held {
		if e.ExitCode == 0 && id.heldIndex <= e.StartIndex { // which claims an ack
			c.creditEquivalentDelivery(id.file)
		}
		if id.heldIndex <= e.StartIndex && !id.isSettledBefore(c.index) {
			unsettled = append(unsettled, text)
		}
	}
	for text, line := range station.lines {
		if id := c.getID(text); line.State == StateSourceLost && id.file != nil && !id.isSettledBefore(c.index) {
			unsettled = append(unsettled, text)
		}
	}
	if e.IsFinal {
		c.checkRule(ruleWait, e.ExitCode == 0, "wait at %s exited with %d although every file is settled", e.Station, e.ExitCode)
	} else if e.IsIsolated || len(unsettled) > 0 {
		c.checkRule(ruleWait, e.ExitCode != 0, "wait at %s succeeded (isolated: %t) with the unsettled files %v", e.Station, e.IsIsolated, unsettled)
	}
}

func (e ContactDoneEvent) applyTo(c *checker) {
	relay := c.getNode(e.Relay)
	relay.doneIndex = e.StartIndex
	relay.doneContacts = append(relay.doneContacts, doneContact{e.StartIndex, c.index})
}

// The results of "verify --json".
const (
	ResultIntact  = "intact"
	ResultChanged = "changed"
	// ResultUnknown is expected where a restored base may record an older version than the disk has.
	ResultUnknown = "unknown"
)

func (e VerificationEvent) applyTo(c *checker) {
	for destination, expected := range e.ExpectedResults {
		c.checkRuleUnless(exemptionForgottenOccupant.grantIf(expected == ResultUnknown && e.Results[destination] != ""), ruleVerify, e.Results[destination] == expected,
			"verify calls %s %q, expected %q", destination, e.Results[destination], expected)
	}
	for destination, result := range e.Results {
		if e.ExpectedResults[destination] == "" {
			c.checkRule(ruleVerify, result != ResultIntact, "verify calls %s intact, but it does not exist", destination)
		}
	}
	if slices.Contains(slices.Collect(maps.Values(e.ExpectedResults)), ResultChanged) {
		c.checkRule(ruleVerify, e.ExitCode == ExitFailure, "verify exited with %d although a file has changed", e.ExitCode)
	}
}
