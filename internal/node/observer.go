package node

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// AddSource implements [piece.Observer].
func (n *Node) AddSource(header manifest.Header) {
	n.WithState(func(s *State) {
		if header.ID.Epoch == n.Epoch && !s.hasAccepted {
			s.hasAccepted = true
			s.unoffered.isChanged = true
			n.declareRun()
		}
		if !n.scheduleRemovalIfSettled(header.ID) {
			s.Scheduler.AddSource(header)
			s.NotifyChange()
		}
	})
}

// AddPieces implements [piece.Observer]. It notifies nobody: the contact that committed the pieces
// publishes them all at once.
func (n *Node) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	n.WithState(func(s *State) {
		if !n.scheduleRemovalIfSettled(header.ID) {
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

// EvictFile implements [piece.Observer].
func (n *Node) EvictFile(id manifest.FileID) {
	n.WithState(func(s *State) {
		s.Scheduler.EvictFile(id)
		s.NotifyChange()
	})
}

// SetHeld is [scheduler.Scheduler.SetHeld].
func (n *Node) SetHeld(id manifest.FileID, isHeld bool) {
	n.WithState(func(s *State) {
		s.Scheduler.SetHeld(id, isHeld)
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

// MarkDelivered acks files that the base has durably delivered.
func (n *Node) MarkDelivered(files custody.IDSet) {
	n.WithState(func(s *State) {
		s.Ledger.Acknowledge(files)
		s.recorded = s.recorded.Union(files.SelectFiles())
	})
}
