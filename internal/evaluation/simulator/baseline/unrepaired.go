package baseline

import "courier/internal/scheduler"

// DisableRepair returns a policy that sends what newPolicy's does, but trusts every silent relay: no node
// copies a file to a relay while one that has been silent for a day holds k pieces. It can leave files
// undelivered.
func DisableRepair(newPolicy scheduler.PolicyFactory) scheduler.PolicyFactory {
	return func(s *scheduler.Scheduler) scheduler.Policy { return unrepairedPolicy{newPolicy(s)} }
}

type unrepairedPolicy struct{ scheduler.Policy }

func (p unrepairedPolicy) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	return unrepairedPlanner{p.Policy.NewPlanner(c), c}
}

type unrepairedPlanner struct {
	scheduler.Planner
	contact *scheduler.Contact
}

func (p unrepairedPlanner) Next() (scheduler.Proposal, bool) {
	for {
		if proposal, ok := p.Planner.Next(); !ok || !p.isRepair(proposal.File) {
			return proposal, ok
		}
	}
}

func (p unrepairedPlanner) isRepair(f *scheduler.File) bool {
	const silenceSeconds = 24 * 3600
	s, now := p.contact.Scheduler(), p.contact.Now()
	for holder := range s.Holders(f.ID) {
		if holder.Indexes.Len() >= int(f.K) && now-s.GetLastReportTime(holder.ID, now) > silenceSeconds {
			return p.contact.Peer().ID != s.BaseID()
		}
	}
	return false
}
