package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// counts holds the figures of one or more trials, by name.
type counts map[string]int

const (
	countAccepted   = "files accepted"
	countDelivered  = "files delivered"
	countExpired    = "files expired"
	countExcused    = "files excused by the loss of a station's store"
	countNodeFaults = "node faults"
	countLinkFaults = "link faults"
)

func formatFaultCount(role string, kind faultKind) string {
	return fmt.Sprint("fault: ", role, " ", kind)
}

func (c counts) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%10d  %s\n", c[name], name)
	}
	return text.String()
}

// survivingPieces are the pieces of one ID in the latest listings of the relays and the base.
type survivingPieces struct {
	requiredCount int
	indexes       map[int]bool
	nodeNames     []string
}

func (p *survivingPieces) isDeliverable() bool { return p != nil && len(p.indexes) >= p.requiredCount }

func (c *checker) collectPieces() map[string]*survivingPieces {
	pieces := map[string]*survivingPieces{}
	for name, node := range c.nodes {
		for id, line := range node.lines {
			if len(line.PieceIndexes) == 0 {
				continue
			}
			if pieces[id] == nil {
				pieces[id] = &survivingPieces{requiredCount: line.RequiredPieces, indexes: map[int]bool{}}
			}
			pieces[id].nodeNames = append(pieces[id].nodeNames, name)
			for _, index := range line.PieceIndexes {
				pieces[id].indexes[index] = true
			}
		}
	}
	return pieces
}

// listOutstanding returns what the fleet has yet to do, according to the latest listings. Each item
// becomes a violation if contacts continue without faults and it remains.
func (c *checker) listOutstanding() (outstanding []violation) {
	pieces := c.collectPieces()
	for _, file := range c.files {
		if c.classifyFile(file, pieces) == "" && (file.isAccepted || c.isWatchedNow(file)) {
			outstanding = append(outstanding, newViolation(ruleLost, "%s was not delivered; its IDs are %v", file.fileKey, file.ids))
		}
	}
	isExpired := map[string]bool{}
	for name, node := range c.nodes {
		for id, line := range node.lines {
			if node.role == roleStation && line.isPending() {
				outstanding = append(outstanding, newViolation(ruleStalled, "%s has no ack for %s", name, id))
			}
			isExpired[id] = isExpired[id] || node.role == roleStation && line.State == stateExpired
		}
	}
	for id, surviving := range pieces {
		if surviving.isDeliverable() || c.getID(id).isAcked || isExpired[id] {
			outstanding = append(outstanding, newViolation(ruleStalled, "%v still hold %d of %d pieces of %s (acked: %t, expired: %t)",
				surviving.nodeNames, len(surviving.indexes), surviving.requiredCount, id, c.getID(id).isAcked, isExpired[id]))
		}
	}
	return outstanding
}

func (id *idState) String() string { return id.id }

// isWatchedNow reports whether file is the current content of a watched path.
func (c *checker) isWatchedNow(file *fileState) bool {
	return file.IsWatched && len(c.listNewerVersions(file)) == 0
}

// classifyFile returns countDelivered, countExpired, countExcused, or "" for a file that is still due.
func (c *checker) classifyFile(file *fileState, pieces map[string]*survivingPieces) (outcome string) {
	if file.appearanceIndex != 0 {
		return countDelivered
	}
	for _, id := range file.ids {
		switch {
		case id.expiryIndex != 0 && !id.isCleanedUp:
			outcome = countExpired
		case !id.isStoreLost || pieces[id.id].isDeliverable() || c.isWithinTolerance(id):
			return ""
		}
	}
	// A station accepts a watched file again after it has lost its store.
	if outcome == "" && len(file.ids) > 0 && !c.isWatchedNow(file) {
		return countExcused
	}
	return outcome
}

// isWithinTolerance reports whether id was protected, and faults have struck no more of its holders
// than it tolerates.
func (c *checker) isWithinTolerance(id *idState) bool {
	isDamaged := func(name string) bool { return c.getNode(name).damageIndex > id.file.creationIndex }
	damagedCount := 0
	for _, relay := range id.protectedBy {
		if isDamaged(relay.Name) {
			damagedCount++
		}
	}
	return id.protectedBy != nil && damagedCount <= id.file.lossTolerance && !isDamaged(roleBase)
}

// computeVerdict returns the figures and the violations of a history that has ended.
func (c *checker) computeVerdict() (counts, []violation) {
	figures, pieces := maps.Clone(c.counts), c.collectPieces()
	violations := slices.Concat(c.violations, c.listEarlyWithdrawals(), c.listOutstanding())
	for _, file := range c.files {
		if !file.isAccepted && file.appearanceIndex == 0 {
			continue
		}
		if !file.IsWatched && !file.mayBeAccepted {
			violations = append(violations, newViolation(ruleQuota, "%s was stored although every send refused it", file.fileKey))
		}
		figures[countAccepted]++
		if outcome := c.classifyFile(file, pieces); outcome != "" {
			figures[outcome]++
		}
		if file.IsWatched {
			figures["files accepted from watched directories"]++
		}
		if file.Version > 0 {
			figures["files accepted as a later version"]++
		}
	}
	for _, found := range violations {
		figures["violations: "+string(found.rule)]++
	}
	figures["violations"] = len(violations)
	return figures, violations
}

// listEarlyWithdrawals returns the pieces that were dropped before their file was settled.
func (c *checker) listEarlyWithdrawals() (violations []violation) {
	for name, node := range c.nodes {
		excused, emptiedIndex := map[pieceID]bool{}, 0
		for _, w := range node.withdrawals {
			if w.emptiedIndex != emptiedIndex {
				excused, emptiedIndex = map[pieceID]bool{}, w.emptiedIndex
			}
			switch {
			case w.piece.id.isSettledBefore(w.eventIndex) || excused[w.piece]:
			case len(excused) < w.flippedBytes:
				excused[w.piece] = true
			default:
				violations = append(violations, newViolation(ruleRetention, "event %d: %s dropped piece %d of %s", w.eventIndex, name, w.piece.index, w.piece.id))
			}
		}
	}
	return violations
}
