package scheduler

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// backlogSeconds is how long a file may wait for its first copy before the station has a backlog.
const backlogSeconds = 2 * 24 * 3600

// publishBacklogOrder tells the relays the station's order. With [Config.IsNewestFirst], a file that has waited
// for too long makes every present file part of the backlog, so that the files after an outage do not queue behind
// those of its last days.
func (s *Scheduler) publishBacklogOrder(now fleet.Time) {
	if s.config.Role != fleet.RoleStation {
		return
	}
	published, order := s.ledger.GetBacklogOrder(s.config.Self), custody.BacklogOrder{}
	if s.config.IsNewestFirst {
		order = custody.BacklogOrder{IsNewestFirst: true, BacklogEnd: min(published.BacklogEnd, now)}
		if s.hasUnsentFile(order.BacklogEnd, now-backlogSeconds) {
			order.BacklogEnd = now
		}
	}
	if order != published {
		s.ledger.Publish(&order)
	}
}

// hasUnsentFile reports whether no relay has a piece of some file that was accepted after start and before end.
// Bulk files are expected to wait.
func (s *Scheduler) hasUnsentFile(start, end fleet.Time) bool {
	for f := range s.Files() {
		if f.AcceptedAt > start && f.AcceptedAt < end && s.inventory.getIssued(f).IsEmpty() && f.Priority != manifest.PriorityBulk && !s.hasHolder(f) {
			return true
		}
	}
	return false
}

func (s *Scheduler) hasHolder(f *File) bool {
	for range s.Holders(f.ID) {
		return true
	}
	return false
}
