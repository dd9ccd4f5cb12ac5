package backlog

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// A member is held if the last bundle that has it is rejected, because a revoked key has signed it. An operator may have
// cut that key off on purpose, so the present key must not sign the member without an approval.

// SetRejected sets the bundles that the fleet rejects.
func (b *Backlog) SetRejected(bundleIDs custody.IDSet) {
	b.mutex.Lock()
	isUnchanged := bundleIDs.Equal(b.rejected)
	b.mutex.Unlock()
	if isUnchanged {
		return
	}
	var held custody.IDSet
	for _, closed := range b.listClosed() {
		if held = held.Subtract(closed.Members); bundleIDs.Contains(closed.ID) {
			held = held.Union(closed.Members)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rejected, b.held = bundleIDs, held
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
	b.RetireBundles(func(bundle manifest.Header) bool { return !b.GetMembers(bundle.ID).Intersect(ids).IsEmpty() })
}
