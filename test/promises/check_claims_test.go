package promises

import (
	"maps"
	"slices"
)

// checkStatedProtection checks that the holders in a station's own line justify the state protected.
func (c *checker) checkStatedProtection(id *idState, line fileLine) {
	if line.State != stateProtected {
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
func (auditEvent) applyTo(c *checker) {
	c.checkStatusCounts(&c.verdict)
	for _, station := range c.nodes {
		for text, id := range station.held {
			line := station.lines[text]
			if line.State != stateProtected || id.isSettledBefore(c.index) {
				continue
			}
			var holders [][]int
			for name, node := range c.nodes {
				if indexes := node.lines[text].PieceIndexes; len(indexes) > 0 && name != roleBase {
					holders = append(holders, indexes)
				}
			}
			c.checkRule(ruleProtection, survivesLosses(nil, holders, id.lossTolerance, line.RequiredPieces),
				"%s is protected with k = %d and the loss tolerance %d, but the relays have the indexes %v", id, line.RequiredPieces, id.lossTolerance, holders)
		}
	}
}

func (c *checker) checkStatusCounts(v *verdict) {
	for name, node := range c.nodes {
		if node.lines == nil {
			continue // the machine has left the fleet
		}
		stated, listed := node.listing.StatusCounts, node.listing.ListedCounts
		switch node.listing.Role {
		case roleStation:
			listed.PieceCount = stated.PieceCount // a station stores files, not pieces
		case roleBase: // it also lists files that it knows only from the catalogue
			listed.PendingFiles, listed.UnprotectedFiles, listed.ExpiredFiles = stated.PendingFiles, stated.UnprotectedFiles, stated.ExpiredFiles
		default: // a relay lists no settled files and does not judge protection
			listed.DeliveredFiles, listed.UnprotectedFiles, listed.ExpiredFiles = stated.DeliveredFiles, stated.UnprotectedFiles, stated.ExpiredFiles
		}
		v.checkRule(ruleStatus, stated == listed, "the status of %s has %+v, but it lists %+v", name, stated, listed)
	}
}

func (e waitEvent) applyTo(c *checker) {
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
		if id := c.getID(text); line.State == stateSourceLost && id.file != nil && !id.isSettledBefore(c.index) {
			unsettled = append(unsettled, text)
		}
	}
	if e.IsFinal {
		c.checkRule(ruleWait, e.ExitCode == 0, "wait at %s exited with %d although every file is settled", e.Station, e.ExitCode)
	} else if e.IsIsolated || len(unsettled) > 0 {
		c.checkRule(ruleWait, e.ExitCode != 0, "wait at %s succeeded (isolated: %t) with the unsettled files %v", e.Station, e.IsIsolated, unsettled)
	}
}

func (e contactDoneEvent) applyTo(c *checker) { c.getNode(e.Relay).doneIndex = e.StartIndex }

// The results of "verify --json".
const (
	resultIntact  = "intact"
	resultChanged = "changed"
	// resultUnknown is expected where a restored base may record an older version than the disk has.
	resultUnknown = "unknown"
)

func (e verificationEvent) applyTo(c *checker) {
	for destination, expected := range e.ExpectedResults {
		c.checkRuleUnless(expected == resultUnknown && e.Results[destination] != "", ruleVerify, e.Results[destination] == expected,
			"verify calls %s %q, expected %q", destination, e.Results[destination], expected)
	}
	for destination, result := range e.Results {
		if e.ExpectedResults[destination] == "" {
			c.checkRule(ruleVerify, result != resultIntact, "verify calls %s intact, but it does not exist", destination)
		}
	}
	if slices.Contains(slices.Collect(maps.Values(e.ExpectedResults)), resultChanged) {
		c.checkRule(ruleVerify, e.ExitCode == exitFailure, "verify exited with %d although a file has changed", e.ExitCode)
	}
}
