package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// A station reads a data piece once, and the whole file for a parity piece. It therefore sends each data piece before
// any parity, also across cut contacts and contacts that wait for their turns.

// StartTransfer returns the final form of a planned transfer, which the caller offers at once. It replaces parity with
// the data pieces that no relay has been offered, and gives that parity to the waiting transfers that had them.
func (c *Contact) StartTransfer(planned Transfer) Transfer {
	s, id := c.scheduler, planned.Header.ID
	transfer, f := c.offered[id], s.inventory.find(id)
	transfer.isStarted = true
	if f != nil && s.config.Role == fleet.RoleStation && c.peer.Role == fleet.RoleRelay {
		data := piece.NewIndexRange(0, int(f.K))
		if parity := transfer.Indexes.Subtract(data).Subtract(c.prefixes[id]); !parity.IsEmpty() {
			c.replaceParity(f, &transfer, parity, s.SelectUnheld(f, data.Intersect(transfer.candidates).Subtract(transfer.Indexes)))
		}
	}
	c.offered[id] = transfer
	return transfer
}

// SelectUnheld returns those of indexes that neither a relay nor the base has published, and no contact has offered.
func (s *Scheduler) SelectUnheld(f *File, indexes piece.IndexSet) piece.IndexSet {
	for holder := range s.publishedHolders(f.ID) {
		indexes = indexes.Subtract(holder.Indexes)
	}
	for _, c := range s.contacts {
		if transfer := c.offered[f.ID]; transfer.isStarted {
			indexes = indexes.Subtract(transfer.Indexes)
		}
	}
	return indexes.Subtract(s.GetBaseHolding(f.ID).Indexes)
}

func (c *Contact) replaceParity(f *File, transfer *Transfer, parity, unheld piece.IndexSet) {
	exchange := func(data piece.IndexSet) (released piece.IndexSet) {
		released = parity.TakeLowest(data.Len())
		transfer.Indexes, parity, unheld = transfer.Indexes.Subtract(released).Union(data), parity.Subtract(released), unheld.Subtract(data)
		return released
	}
	issued := c.scheduler.inventory.getIssued(f)
	unissued := unheld.Subtract(issued).TakeLowest(parity.Len())
	c.scheduler.inventory.setIssued(f, issued.Subtract(exchange(unissued)).Union(unissued))
	for _, other := range c.scheduler.contacts {
		waiting, isPlanned := other.offered[f.ID]
		if other == c || !isPlanned || other.peer.Role != fleet.RoleRelay || !parity.Subtract(waiting.candidates.Subtract(waiting.Indexes)).IsEmpty() {
			continue
		}
		taken := waiting.Indexes.Intersect(unheld).Subtract(other.prefixes[f.ID]).TakeLowest(parity.Len())
		waiting.Indexes = waiting.Indexes.Subtract(taken).Union(exchange(taken))
		other.offered[f.ID] = waiting
	}
}

// NoteCutPiece reports, before [Contact.ReturnUnsent], that the peer may have stored a prefix of a piece.
func (c *Contact) NoteCutPiece(id piece.ID) {
	c.prefixes[id.File] = c.prefixes[id.File].Union(piece.NewIndexSet(id.Index))
}

// ReturnUnsent reports, before [Contact.End], that only the pieces in sent of an unconfirmed transfer have left
// completely. The station issues its other indexes again, except those of which the peer has a prefix: the peer
// resumes them in its next contact, so another relay would carry a duplicate.
func (c *Contact) ReturnUnsent(transfer Transfer, sent piece.IndexSet) {
	offered, isOffered := c.offered[transfer.Header.ID]
	if f := c.scheduler.inventory.find(transfer.Header.ID); isOffered && f != nil && c.peer.Role == fleet.RoleRelay {
		c.scheduler.inventory.returnIssued(f, offered.Indexes.Subtract(sent).Subtract(c.prefixes[f.ID]))
		if offered.IsPrimary && sent.Len() < offered.Count {
			c.promoteTransfer(f)
		}
		offered.Indexes = sent
		c.offered[f.ID] = offered
	}
}
