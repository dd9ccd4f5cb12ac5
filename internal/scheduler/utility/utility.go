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
	"courier/internal/format/manifest"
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
	// outages has one element per sample at a station, and is nil elsewhere.
	outages []forecast.Outage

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
	return &planner{policy: p, contact: c}
}

func (p *policy) isStation() bool { return p.scheduler.Config().Role == fleet.RoleStation }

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
	if p.isStation() && p.silenceRule != assumeDelivering {
		p.outages = p.model.SampleOutages(p.scheduler.Visits(), now, stationSampleCount)
	}
	p.scaleHours = p.computeScaleHours(s, float32(now-baseNews)/secondsPerHour)
	return p.scaleHours
}

// computeScaleHours returns the time scale, given the age of the news of the base.
func (p *policy) computeScaleHours(s *snapshot, newsHours float32) float32 {
	hasRoute := func(m member) bool { return p.scheduler.GetHopCount(s.holders[m.holder]) > 0 }
	var backlog, queue weightedMean
	for i := range s.cohorts {
		c := &s.cohorts[i]
		if c.priority == manifest.PriorityBulk {
			continue
		}
		if c.ageHours > newsHours {
			backlog.addValue(c.ageHours-newsHours, c.missingBytes)
		}
		if p.isStation() && !slices.ContainsFunc(c.members, hasRoute) {
			queue.addValue(c.ageHours, c.missingBytes)
		} else {
			queue.addValue(0, c.missingBytes)
		}
	}
	scaleHours := max(delayWeight*float32(p.model.DelayHours()), backlogWeight*backlog.getMean(), newsWeight*min(newsHours, maxNewsHours))
	switch {
	case p.isStation():
		return scaleHours + queueWeight*queue.getMean()
	case p.model.MeetsStationAndBase(p.scheduler.Config().Self):
		return scaleHours
	}
	return legScaleFactor * scaleHours
}

type weightedMean struct{ sum, weight float32 }

func (m *weightedMean) addValue(value, weight float32) {
	m.sum, m.weight = m.sum+value*weight, m.weight+weight
}

func (m *weightedMean) getMean() float32 { return m.sum / max(m.weight, 1) }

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
	sampleCount, capacityFactor := relaySampleCount, relayCapacityFactor
	if p.isStation() {
		sampleCount, capacityFactor = stationSampleCount, stationCapacityFactor
	}
	futures, samples := make([]future, sampleCount), p.sampleFutures(node, sampleCount)
	for i := range samples {
		futures[i].convertSample(&samples[i], p.scaleHours, capacityFactor)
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
		futures := p.model.SampleFutures(node, p.sampledAt, sampleCount)
		for i, outage := range p.outages {
			outage.RemoveWindows(node, &futures[i])
		}
		return futures
	}
	return slices.Repeat([]forecast.Future{certain}, sampleCount)
}
