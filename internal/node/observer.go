package node

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// AddSource implements [piece.Observer].
func (n *Node) AddSource(header manifest.Header) {
	n.WithState(func(s *State) {
		if n.checkUnsettled(header.ID) {
			s.Scheduler.AddSource(header)
			s.NotifyChange()
		}
	})
}

// AddPieces implements [piece.Observer]. It notifies nobody: the contact that committed the pieces
// publishes them all at once.
func (n *Node) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	n.WithState(func(s *State) {
		if n.checkUnsettled(header.ID) {
			s.Scheduler.AddPieces(header, indexes)
		}
	})
}

// RemoveSource implements [piece.Observer].
func (n *Node) RemoveSource(id manifest.FileID) {
	n.WithState(func(s *State) {
		s.Scheduler.RemoveSource(id)
		s.NotifyChange()
	})
}

// RemovePieces implements [piece.Observer].
func (n *Node) RemovePieces(id manifest.FileID, indexes piece.IndexSet) {
	n.WithState(func(s *State) {
		s.Scheduler.RemovePieces(id, indexes)
		s.DamagedPieceCount += indexes.Len()
		s.NotifyChange()
	})
}

// RequireExtraPieces implements [piece.Observer].
func (n *Node) RequireExtraPieces(id manifest.FileID, count int) {
	n.WithState(func(s *State) {
		s.Scheduler.RequireExtraPieces(id, count)
		s.NotifyChange()
	})
}

// MarkDelivered implements [piece.Observer].
func (n *Node) MarkDelivered(ids []manifest.FileID) {
	files := custody.NewIDSet(ids...)
	n.WithState(func(s *State) { s.Ledger.Acknowledge(files) })
}

// checkUnsettled reports whether a file that the store has just reported is still in flight. If its
// ack overtook it, the store is asked to remove it. The caller holds the mutex.
func (n *Node) checkUnsettled(id manifest.FileID) bool {
	if !n.state.Ledger.Settled().Contains(id) {
		return true
	}
	n.state.needsRemoval = true
	n.RequestFlush()
	return false
}
