package scheduler

import (
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// IsUrgent reports whether a file of the inventory is urgent or expedited.
func (s *Scheduler) IsUrgent(id manifest.FileID) bool {
	f := s.inventory.find(id)
	return f != nil && s.GetPriority(f) == manifest.PriorityUrgent
}

// CountUrgentArrivals increases whenever the node may have gained something urgent to send.
func (s *Scheduler) CountUrgentArrivals() int { return s.urgentArrivalCount + s.directiveCount }

// WithdrawTransfer reverses [Contact.PlanTransfer] for a transfer that was not offered.
func (c *Contact) WithdrawTransfer(transfer Transfer) {
	c.ReturnUnsent(transfer, piece.IndexSet{})
	c.removeOffer(transfer.Header)
	if transfer.peerStateCount == c.peerStateCount {
		c.setPeerFreeBytes(c.space.freeBytes + transfer.estimateBytes(transfer.Count))
	}
	if f := c.scheduler.inventory.find(transfer.Header.ID); f != nil {
		c.reconsiderFile(f)
	}
}

// ResumeTransfer plans the file of a preempted transfer again. It follows [Contact.FinishTransfer],
// which takes the unsent pieces for declined ones.
func (c *Contact) ResumeTransfer(transfer Transfer) {
	if f := c.scheduler.inventory.find(transfer.Header.ID); f != nil {
		c.reconsiderFile(f)
	}
}
