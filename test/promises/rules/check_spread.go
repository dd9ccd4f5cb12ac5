package rules

import (
	"cmp"
	"slices"
)

// recordSpread records the holders of an accepted version if the relays' own listings meet its loss tolerance.
// No listing names a delta's predecessors, so every pending version of the path and every part counts as one.
func (c *checker) recordSpread(station *nodeState, id *idState, line FileLine) {
	// Only a count of 0 exposed files shows that the base guarantees the basis.
	if line.State != StateAccepted || station.listing.ExposedFiles > 0 {
		return
	}
	payloads := slices.Clone(station.listing.Parts)
	for _, other := range station.lines {
		if other.Path == line.Path {
			payloads = append(payloads, other)
		}
	}
	names, startIndex := map[string]bool{}, station.listing.StartIndex
	for _, payload := range payloads {
		var holders [][]int
		for name, node := range c.nodes {
			if indexes := node.getPieceIndexes(cmp.Or(payload.BundleID, payload.ReplacementID, payload.ID)); len(indexes) > 0 && name != RoleBase {
				holders = append(holders, indexes)
				names[name], startIndex = true, min(startIndex, node.listing.StartIndex)
			}
		}
		if !survivesLosses(nil, holders, id.lossTolerance, max(payload.RequiredPieces, 1)) {
			return
		}
	}
	id.spreadIndex, id.spreadHolders = startIndex, names
}

// isChainWithinTolerance reports whether the payloads that recordSpread found, and their basis, must still rebuild id.
func (c *checker) isChainWithinTolerance(id *idState) bool {
	if id.spreadHolders == nil || c.diskLossIndex > id.file.path.versions[0].creationIndex {
		return false
	}
	for _, other := range c.ids {
		if other != id && other.expiryIndex != 0 && other.file != nil && other.file.path == id.file.path {
			return false
		}
	}
	damagedCount := 0
	for name := range id.spreadHolders {
		// A relay lists a piece with a flipped byte until it reads it, so the audit may have counted one.
		if node := c.getNode(name); node.damageIndex > id.spreadIndex || node.flippedBytes > 0 && node.damageIndex > id.file.path.versions[0].creationIndex {
			damagedCount++
		}
	}
	return damagedCount <= id.lossTolerance
}
