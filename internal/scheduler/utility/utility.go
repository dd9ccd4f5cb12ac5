// Package utility is the scheduling policy that ranks every transfer by the expected cost that it saves.
//
// A plan has four steps, each in its own file:
//
//  1. cohort.go groups the files in flight by their holders.
//  2. market.go samples futures of the whole fleet from package forecast. In each, package booking routes
//     all cohorts and the data still to come, and so finds what a byte costs at each node.
//  3. gain.go compares a cohort's cost with and without a copy on the peer. First copies, backups, repair
//     and hand-offs are all cases of this one number.
//  4. classify.go gives each cohort a class and a reason, and planner.go proposes them in that order.
package utility

import (
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	secondsPerHour = 3600
	hoursPerDay    = 24
)

// policy keeps what the contacts of one node share.
type policy struct {
	scheduler *scheduler.Scheduler
	// snapshot and market are valid during a plan. The next plan reuses their memory.
	snapshot snapshot
	market   market
	// shares has the account of the link time for each role of peer. It belongs to the node, so that it
	// also works across short contacts.
	shares [fleet.RoleBase + 1]linkShares
}

// New is the [scheduler.PolicyFactory] of the utility policy.
func New(s *scheduler.Scheduler) scheduler.Policy {
	return &policy{scheduler: s, market: market{parameters: defaults}}
}

// NewPlanner implements [scheduler.Policy].
func (p *policy) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	return &planner{policy: p, contact: c, startedAt: c.Now(), sliced: map[*scheduler.File]batch{}}
}

func (p *policy) isStation() bool { return p.scheduler.Config().Role == fleet.RoleStation }

// isOlderThan also reports true if the clock has stepped back.
func isOlderThan(then, now, seconds fleet.Time) bool { return now < then || now-then >= seconds }

func convertToHours(seconds fleet.Time) float32 { return float32(seconds) / secondsPerHour }
