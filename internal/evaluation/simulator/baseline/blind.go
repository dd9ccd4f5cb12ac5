package baseline

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// MakeIndexBlind returns a policy that sends a relay as many pieces as newPolicy's does, but picks
// them at random among those that the relay lacks, whoever else holds them. The station picks among
// the 2k pieces of a fixed code.
func MakeIndexBlind(newPolicy scheduler.PolicyFactory) scheduler.PolicyFactory {
	return func(s *scheduler.Scheduler) scheduler.Policy {
		policy := blindPolicy{newPolicy(s)}
		if observer, ok := policy.Policy.(scheduler.Observer); ok {
			return struct {
				blindPolicy
				scheduler.Observer
			}{policy, observer}
		}
		return policy
	}
}

type blindPolicy struct{ scheduler.Policy }

func (p blindPolicy) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	return blindPlanner{p.Policy.NewPlanner(c), c}
}

type blindPlanner struct {
	scheduler.Planner
	contact *scheduler.Contact
}

func (p blindPlanner) Next() (scheduler.Proposal, bool) {
	proposal, ok := p.Planner.Next()
	if !ok || p.contact.Peer().Role != fleet.RoleRelay {
		return proposal, ok
	}
	code := piece.NewIndexRange(0, 2*int(proposal.File.K))
	indexes := slices.Collect(p.contact.GetDemand(proposal.File).Indexes.Intersect(code).All())
	p.contact.Scheduler().Random().Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
	proposal.Indexes = piece.NewIndexSet(indexes[:min(proposal.Count, len(indexes))]...)
	return proposal, true
}
