package node

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// SettledRemover is a store whose work for an ack follows the files that the ack adds.
type SettledRemover interface {
	// RemoveNewlySettled is [piece.Store.RemoveSettled] for a store of which only files are newly settled. files has every
	// settled ID that no earlier successful call had, and those that the store has reported since they were settled.
	RemoveNewlySettled(files custody.IDSet, isSettled func(manifest.FileID) bool) error
}

// removeSettled frees the space of settled. The store has reported overtaken after their acks or expiries.
// The caller holds flushMutex.
func (n *Node) removeSettled(settled custody.IDSet, overtaken []manifest.FileID) error {
	store, isIncremental := n.Store.(SettledRemover)
	if !isIncremental {
		return n.Store.RemoveSettled(settled.Contains)
	}
	n.removed = n.removed.Subtract(custody.NewIDSet(overtaken...))
	err := store.RemoveNewlySettled(settled.Subtract(n.removed), settled.Contains)
	if err == nil {
		n.removed = settled
	}
	return err
}

// scheduleRemovalIfSettled reports whether an ack or an expiry has overtaken a file that the store has
// just reported, and if so asks the store to remove it. The caller holds the mutex.
func (n *Node) scheduleRemovalIfSettled(id manifest.FileID) bool {
	isSettled := n.state.Ledger.IsSettled(id)
	if isSettled {
		n.state.needsRemoval, n.state.overtaken = true, append(n.state.overtaken, id)
		n.RequestFlush()
	}
	return isSettled
}
