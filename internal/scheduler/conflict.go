package scheduler

import (
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// A conflict is an offer that was declined because another contact had reserved pieces of its file.
// maxConflictAge is the number of calls of [Contact.AgeConflicts] after which the reservation is ignored.
const maxConflictAge = 3

// AgeConflicts is called periodically while the peer has no payload to send. It ends the wait for a
// reservation whose owner is slow, or keeps renewing it, at the cost of duplicates on an idle link.
// The caller then checks [Contact.TakeRetry].
func (c *Contact) AgeConflicts() {
	c.ageBaseRound()
	for id, age := range c.conflictAges {
		switch {
		case c.scheduler.ledger.IsSettled(id):
			delete(c.conflictAges, id)
		case age < maxConflictAge:
			c.conflictAges[id] = age + 1
			c.isRetryDue = c.isRetryDue || age+1 == maxConflictAge
		}
	}
}

// HasConflict reports whether an offer of the peer waits for the reservation of another contact, which may yet fail.
func (c *Contact) HasConflict() bool {
	for id := range c.conflictAges {
		if !c.scheduler.ledger.IsSettled(id) && !c.getConflictingIndexes(id).IsEmpty() {
			return true
		}
	}
	return false
}

// getConflictingIndexes returns the reservations of other contacts that c has to respect.
func (c *Contact) getConflictingIndexes(id manifest.FileID) (indexes piece.IndexSet) {
	for _, other := range c.scheduler.reservingContacts[id] {
		if other != c && c.conflictAges[id] < maxConflictAge {
			indexes = indexes.Union(other.admitted[id].indexes)
		}
	}
	return indexes
}

// noteConflict records the outcome of an offer. A repeated conflict keeps its age.
func (c *Contact) noteConflict(id manifest.FileID, isConflict bool) {
	if _, isKnown := c.conflictAges[id]; !isConflict {
		delete(c.conflictAges, id)
	} else if !isKnown {
		c.conflictAges[id] = 0
	}
}
