// Package utility is the scheduling policy that ranks every transfer by the expected cost of delay that it saves.
//
// A plan has four steps:
//
//  1. Package forecast estimates, for each node, when and how much it can bring to the base.
//  2. cohort.go groups the files in flight by their holders.
//  3. gain.go queues the cohorts on their holders, oldest first, and compares the probability that each is
//     late with and without a copy on the peer. booking.go queues them on the uplinks, and cost.go prices that lateness.
//  4. classify.go gives each cohort a class and a reason, and planner.go proposes them in that order.
//
// Link time has no price, because a worse transfer only follows the better ones. Only the peer's disk has one.
package utility

import (
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

const (
	secondsPerHour = 3600
	hoursPerDay    = 24
	// maxIdleModelNodes is the size up to which a model, which takes about 20 kB for each node, is kept between contacts.
	maxIdleModelNodes = 80
	// stationHopCount is above the hop count of every relay.
	stationHopCount = forecast.NoRoute + 1
)

// policy keeps what the contacts of one node share.
type policy struct {
	scheduler  *scheduler.Scheduler
	parameters *parameters

	model forecast.Model
	// hasReach is true once the model has sampled its futures.
	hasReach bool
	// modelDirectiveCount is [scheduler.Scheduler.DirectiveCount] at the time of the fit.
	modelDirectiveCount int

	// snapshot and valuation are valid during a plan, outside of which snapshot is nil.
	snapshot  *snapshot
	valuation valuation
	// shares has the account of the link time for each role of peer. It belongs to the node, so that it
	// also works across short contacts.
	shares [fleet.RoleBase + 1]linkShares
	// largeFirstCopies are those that a station may still be sending, oldest first.
	largeFirstCopies []*scheduler.File
}

// New is the [scheduler.PolicyFactory] of the utility policy.
func New(s *scheduler.Scheduler) scheduler.Policy {
	p := &policy{scheduler: s, parameters: &relayParameters}
	if p.isStation() {
		p.parameters = &stationParameters
	}
	p.valuation.model = &p.model
	return p
}

// NewPlanner implements [scheduler.Policy].
func (p *policy) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	return &planner{policy: p, contact: c, startedAt: c.Now(), sliced: map[*scheduler.File]batch{}}
}

// ObserveTransfer implements [scheduler.Observer].
func (p *policy) ObserveTransfer(*scheduler.Contact, *scheduler.File, piece.IndexSet) {}

// ObserveEnd implements [scheduler.Observer]. It frees a large model after the last contact.
func (p *policy) ObserveEnd(*scheduler.Contact, int64) {
	if len(p.model.Nodes) > maxIdleModelNodes && p.scheduler.CountContacts() == 0 {
		p.model.Release()
		p.valuation = valuation{model: &p.model}
	}
}

func (p *policy) isStation() bool { return p.scheduler.Config().Role == fleet.RoleStation }

// fitModel begins a plan for the contact c.
func (p *policy) fitModel(c *scheduler.Contact) {
	peer, _ := p.model.FindNode(c.Peer().ID)
	if !p.model.IsValidFor(c.Peer().ID) || isOlderThan(p.model.Nodes[peer].ReportTime, c.Now(), fleet.Time(forecastHours*secondsPerHour)) || p.modelDirectiveCount != p.scheduler.DirectiveCount() {
		p.model.Fit(p.scheduler, c.Now(), c.Peer())
		p.hasReach, p.modelDirectiveCount = false, p.scheduler.DirectiveCount()
	}
	p.valuation.self, _ = p.model.FindNode(p.scheduler.Config().Self)
	p.valuation.peer, _ = p.model.FindNode(c.Peer().ID)
}

// beginValuation follows fitModel.
func (p *policy) beginValuation(c *scheduler.Contact) {
	v := &p.valuation
	if !p.hasReach {
		p.model.EstimateReach(p.scheduler.Random(), p.parameters.sampleCount, [2]int32{v.self, v.peer})
		p.hasReach = true
	}
	v.reset(p.parameters, convertToHours(c.Now()-p.scheduler.GetLastReportTime(p.scheduler.BaseID(), c.Now())), p.snapshot.cohorts)
}

func (p *policy) getHopCount(node int32) int {
	if p.model.Nodes[node].Role == fleet.RoleStation {
		return stationHopCount
	}
	return p.model.Nodes[node].HopCount
}

// countHops returns the least hop count within which the members of c together complete its files.
func (p *policy) countHops(c *cohort) int {
	var indexes [stationHopCount + 1]piece.IndexSet
	for i := range c.members {
		hopCount := p.getHopCount(c.members[i].node)
		indexes[hopCount] = indexes[hopCount].Union(c.members[i].indexes)
	}
	var closer piece.IndexSet
	for hopCount := 1; hopCount < stationHopCount; hopCount++ {
		if closer = closer.Union(indexes[hopCount]); closer.Len() >= c.missingCount {
			return hopCount
		}
	}
	return stationHopCount
}

// isOlderThan also reports true if the clock has stepped back.
func isOlderThan(then, now, seconds fleet.Time) bool { return now < then || now-then >= seconds }

func convertToHours(seconds fleet.Time) float32 { return float32(seconds) / secondsPerHour }
