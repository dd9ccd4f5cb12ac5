package delivery

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// A SettlementReader is a [RestoreState] that can answer for a whole batch at once.
type SettlementReader interface {
	// ReadSettlement returns ListDelivered and ListSettled of one moment, and whether no base had taken over by then.
	ReadSettlement() (acked, settled custody.IDSet, isUndisturbed bool)
}

// A Settlement is what a batch needs of the [RestoreState] in a fleet without a takeover. The zero value proves nothing.
type Settlement struct {
	isUndisturbed             bool
	acked, settled, undecided custody.IDSet
}

// ReadSettlement waits for the node's mutex once.
func (r *Registry) ReadSettlement() (s Settlement) {
	if reader, canRead := r.options.Restore.(SettlementReader); canRead {
		s.acked, s.settled, s.isUndisturbed = reader.ReadSettlement()
		s.undecided = r.ListUndecided()
	}
	return s
}

// IsReleased proves that id was not held, not undecided and awaited no import.
func (s *Settlement) IsReleased(id manifest.FileID) bool {
	return s.isUndisturbed && !s.acked.Contains(id) && !s.undecided.Contains(id)
}
