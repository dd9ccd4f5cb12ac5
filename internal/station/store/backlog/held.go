package backlog

import (
	"maps"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// A member is held if the fleet rejects it in the last bundle that has it, which a revoked key has signed. An operator may
// have cut it off on purpose, so the present key must not sign the member without an approval.

// SetRejected sets the members that the fleet rejects, by the ID of their bundle. Those under the zero ID are held unless
// a bundle has them. The map must not change afterwards.
func (b *Backlog) SetRejected(rejected map[manifest.FileID]custody.IDSet) {
	b.mutex.Lock()
	isUnchanged := maps.EqualFunc(rejected, b.rejected, custody.IDSet.Equal)
	b.mutex.Unlock()
	if isUnchanged {
		return
	}
	held := rejected[manifest.FileID{}]
	for _, closed := range b.listClosed() {
		held = held.Subtract(closed.Members).Union(rejected[closed.ID])
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rejected, b.held = rejected, held
}

// GetHeldIDs returns the pending members that are held.
func (b *Backlog) GetHeldIDs() custody.IDSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.held.Intersect(b.pending)
}

// ApproveMembers lets the held members among ids enter a new bundle. Only that bundle records the approval.
func (b *Backlog) ApproveMembers(ids custody.IDSet) {
	b.mutex.Lock()
	ids = ids.Intersect(b.held)
	b.held = b.held.Subtract(ids)
	b.mutex.Unlock()
	b.RetireBundles(func(bundle Bundle) bool { return !bundle.Members.Intersect(ids).IsEmpty() })
}
