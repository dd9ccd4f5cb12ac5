package node

import "courier/internal/custody"

// ReadSettlement returns [Node.ListDelivered] and [Node.ListSettled] of one moment. isUndisturbed reports that no base had taken
// over by then, so that [Node.IsHeld] was true only for the acked files, and [Node.GetTakeoverAnswer] zero for every station.
// A batch of deliveries thus waits for the node's mutex once, instead of several times for each file.
func (n *Node) ReadSettlement() (acked, settled custody.IDSet, isUndisturbed bool) {
	n.WithState(func(s *State) {
		acked, settled = s.Ledger.Delivered(), s.Ledger.Settled()
		isUndisturbed = s.Ledger.GetTakeover() == nil && n.computeScope() == DeliverAll && !n.Lineage.GetState().NeedsAnswers
	})
	return acked, settled, isUndisturbed
}
