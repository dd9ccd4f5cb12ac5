// Package utility is the scheduling policy that ranks every transfer by its expected reduction of
// latency cost per byte.
//
// A plan groups the files in flight into cohorts, samples futures of their holders from package
// forecast, and simulates in each future what the base would pull through windows of limited
// capacity. The gain of a transfer is how much earlier the peer would complete the cohort, plus the
// capacity that it frees on other relays, minus the capacity that it takes on the peer. New data,
// redundancy, repair and hand-offs are all cases of this one number.
package utility

import (
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/manifest"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

const (
	secondsPerHour = 3600
	// The longest use of a fitted model, and of sampled futures.
	modelSeconds  = 3 * secondsPerHour
	futureSeconds = 900
)

// silenceRule is how a policy treats a holder that is long overdue at the base.
type silenceRule uint8

const (
	conditionOnSilence silenceRule = iota
	assumeDead
	assumeDelivering
)

// policy keeps what the contacts of one node share.
type policy struct {
	scheduler   *scheduler.Scheduler
	silenceRule silenceRule

	model            *forecast.Model
	fittedAt         fleet.Time
	fittedVisitCount int

	// futures are relative to sampledAt, in units of scaleHours, given news of the base up to baseNews.
	futures    map[fleet.NodeID]sampledFutures
	sampledAt  fleet.Time
	scaleHours float32
	baseNews   fleet.Time

	// guaranteedBytes is what a station owes to overdue files.
	guaranteedBytes float32
	// excessUrgentBytes is, by the peer's role, what urgent files have had beyond their share since a
	// contact last ran out of them.
	excessUrgentBytes [fleet.RoleBase + 1]float64
}

type sampledFutures struct {
	profile *custody.Profile
	mark    custody.Mark
	samples []future
}

// New is the [scheduler.PolicyFactory] of the utility policy.
func New(s *scheduler.Scheduler) scheduler.Policy { return &policy{scheduler: s} }

// NewRepairEverything is a variant for comparisons, which declares every overdue holder dead.
func NewRepairEverything(s *scheduler.Scheduler) scheduler.Policy {
	return &policy{scheduler: s, silenceRule: assumeDead}
}

// NewNeverRepair is a variant for comparisons, which trusts every overdue holder to deliver. It can
// leave files undelivered.
func NewNeverRepair(s *scheduler.Scheduler) scheduler.Policy {
	return &policy{scheduler: s, silenceRule: assumeDelivering}
}

// NewPlanner implements [scheduler.Policy].
func (p *policy) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	return &planner{policy: p, contact: c, isStation: p.scheduler.Config().Role == fleet.RoleStation}
}

// isOlderThan also reports true if the clock has stepped back.
func isOlderThan(then, now, seconds fleet.Time) bool { return now < then || now-then >= seconds }

func (p *policy) getBaseNews(now fleet.Time) fleet.Time {
	return p.scheduler.GetNewsTime(p.scheduler.BaseID(), now)
}

// refreshModel fits the model again if time or gossip has outdated it.
func (p *policy) refreshModel(now fleet.Time) *forecast.Model {
	visitCount := 0
	for _, profile := range p.scheduler.Ledger().Profiles() {
		visitCount += len(profile.Visits)
	}
	if p.model == nil || isOlderThan(p.fittedAt, now, modelSeconds) || visitCount > p.fittedVisitCount*9/8 {
		p.model, p.fittedAt, p.fittedVisitCount, p.futures = forecast.Fit(p.scheduler, now), now, visitCount, nil
	}
	return p.model
}

// refreshFutures discards outdated samples, and returns the time scale.
func (p *policy) refreshFutures(now fleet.Time, s *snapshot) (scaleHours float32) {
	baseNews := p.getBaseNews(now)
	if p.futures != nil && !isOlderThan(p.sampledAt, now, futureSeconds) && !isOlderThan(p.baseNews, baseNews, futureSeconds) {
		return p.scaleHours
	}
	p.futures, p.sampledAt, p.baseNews = map[fleet.NodeID]sampledFutures{}, now, baseNews
	newsHours := float32(now-baseNews) / secondsPerHour
	var byteHours, totalBytes float32
	for i := range s.cohorts {
		if c := &s.cohorts[i]; c.ageHours > newsHours && c.priority != manifest.PriorityBulk {
			byteHours += c.missingBytes * (c.ageHours - newsHours)
			totalBytes += c.missingBytes
		}
	}
	p.scaleHours = max(delayWeight*float32(p.model.DelayHours()), backlogWeight*byteHours/max(totalBytes, 1))
	p.scaleHours = max(p.scaleHours, newsWeight*min(newsHours, maxNewsHours))
	return p.scaleHours
}

func (p *policy) getOverdueHours(now fleet.Time) float32 {
	if p.silenceRule == assumeDelivering {
		return math.MaxFloat32
	}
	return overdueDelays*float32(p.model.DelayHours()) + min(float32(now-p.getBaseNews(now))/secondsPerHour, maxNewsHours)
}

// getFutures returns the same number of samples for every node.
func (p *policy) getFutures(node fleet.NodeID) []future {
	ledger := p.scheduler.Ledger()
	cached, profile, mark := p.futures[node], ledger.GetProfile(node), ledger.GetMark(node)
	if cached.samples != nil && cached.profile == profile && cached.mark == mark {
		return cached.samples
	}
	sampleCount := relaySampleCount
	if p.scheduler.Config().Role == fleet.RoleStation {
		sampleCount = stationSampleCount
	}
	futures, samples := make([]future, sampleCount), p.sampleFutures(node, sampleCount)
	for i := range samples {
		futures[i].convertSample(&samples[i], p.scaleHours)
	}
	p.futures[node] = sampledFutures{profile, mark, futures}
	return futures
}

func (p *policy) sampleFutures(node fleet.NodeID, sampleCount int) []forecast.Future {
	silentHours := float64(p.baseNews-p.scheduler.GetNewsTime(node, p.sampledAt)) / secondsPerHour
	isOverdue, certain := silentHours > 2*p.model.DelayHours(), forecast.NoFuture
	switch {
	case node == p.scheduler.BaseID(), isOverdue && p.silenceRule == assumeDelivering:
		certain.Insert(forecast.Window{Bytes: forecast.UnlimitedBytes})
	case isOverdue && p.silenceRule == assumeDead:
	default:
		return p.model.SampleFutures(node, p.sampledAt, sampleCount)
	}
	return slices.Repeat([]forecast.Future{certain}, sampleCount)
}
