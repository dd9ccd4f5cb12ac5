package custody

// maxConflictsPerContact exceeds the conflicts of a node that restarts from an old or empty store:
// it meets its newest earlier incarnation once, or a few times if its first peers are out of date.
const maxConflictsPerContact = 4

// conflictCounter counts how often a node republishes above another incarnation of itself. Two
// machines with one key would do so without end, because each answers the other.
type conflictCounter struct {
	hasContact   bool // until then, incarnations come from the node's own archive
	totalCount   int
	contactCount int
}

// admitConflict reports whether the node may republish once more.
func (c *conflictCounter) admitConflict() bool {
	if c.hasContact {
		c.totalCount++
		c.contactCount++
	}
	return c.contactCount <= maxConflictsPerContact
}

// RenewConflictLimit is called at the start of a contact. Until the next call, this node republishes
// above other incarnations of itself only a few times.
func (l *Ledger) RenewConflictLimit() { l.conflicts.hasContact, l.conflicts.contactCount = true, 0 }

// SuspectsClone reports whether this node has met more incarnations of itself than a restored backup explains.
func (l *Ledger) SuspectsClone() bool { return l.conflicts.totalCount >= maxConflictsPerContact }
