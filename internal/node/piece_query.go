package node

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// checkedStore is a store that can hold pieces which it has not reported to the scheduler.
type checkedStore interface {
	IsRebuilding() bool
	CountSuspects() int
}

// deltaStore is the store of a base.
type deltaStore interface {
	ListWaitingDeltas() []custody.WaitingDelta
}

// answerPieceQueries answers each new [custody.PieceQuery], unless the inventory may be incomplete. The caller
// must not hold the mutex.
func (n *Node) answerPieceQueries() {
	if n.Identity.Role == fleet.RoleStation {
		return
	}
	var stations []fleet.NodeID
	n.WithState(func(s *State) { stations = s.Ledger.ListUnansweredStations() })
	if len(stations) == 0 || n.Store == nil {
		return
	}
	if store, isChecked := n.Store.(checkedStore); isChecked && (store.IsRebuilding() || store.CountSuspects() > 0) {
		return
	}
	var waiting []custody.WaitingDelta
	if store, isBase := n.Store.(deltaStore); isBase {
		waiting = store.ListWaitingDeltas()
	}
	n.WithState(func(s *State) {
		for _, station := range stations {
			s.Ledger.AnswerPieceQuery(station, waiting, func(id manifest.FileID) custody.StoredPieces {
				if file := s.Scheduler.FindFile(id); file != nil {
					return custody.StoredPieces{K: file.K, Indexes: file.Indexes}
				}
				return custody.StoredPieces{}
			})
		}
	})
}
