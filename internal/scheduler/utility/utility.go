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

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
	"courier/internal/scheduler/tune"
)

const secondsPerHour = 3600

var (
	stationSampleCount = int(tune.Get("ssamples", 96))
	relaySampleCount   = int(tune.Get("rsamples", 24))
	modelSeconds       = fleet.Time(tune.Get("refit", 3*secondsPerHour))
)

const futureSeconds = 900

// policy keeps the forecasts that the contacts of one node share.
type policy struct {
	scheduler *scheduler.Scheduler

	model            *forecast.Model
	fittedAt         fleet.Time
	fittedVisitCount int

	futures    map[fleet.NodeID]sampledFutures
	sampledAt  fleet.Time
	scaleHours float32
	baseNews   fleet.Time
}

type sampledFutures struct {
	profile *custody.Profile
	mark    custody.Mark
	samples []future
}

// New is a [scheduler.PolicyFactory].
func New(s *scheduler.Scheduler) scheduler.Policy {
	return &policy{scheduler: s, futures: map[fleet.NodeID]sampledFutures{}}
}

// NewPlanner implements [scheduler.Policy].
func (p *policy) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	return &planner{policy: p, contact: c}
}

func isOlderThan(then, now, seconds fleet.Time) bool { return now < then || now-then >= seconds }

// refreshForecast discards the model and the samples if time or gossip has outdated them.
func (p *policy) refreshForecast(now fleet.Time) {
	visitCount := 0
	for _, profile := range p.scheduler.Ledger().Profiles() {
		visitCount += len(profile.Visits)
	}
	baseNews := p.scheduler.GetNewsTime(p.scheduler.BaseID(), now)
	isModelStale := p.model == nil || isOlderThan(p.fittedAt, now, modelSeconds) || visitCount > p.fittedVisitCount*9/8
	if isModelStale {
		p.model, p.fittedAt, p.fittedVisitCount = forecast.Fit(p.scheduler, now), now, visitCount
	}
	if isModelStale || isOlderThan(p.sampledAt, now, futureSeconds) || isOlderThan(p.baseNews, baseNews, futureSeconds) {
		clear(p.futures)
		p.scaleHours = 0
		p.sampledAt, p.baseNews = now, baseNews
	}
}

func (p *policy) getFutures(node fleet.NodeID, now fleet.Time) []future {
	s := p.scheduler
	cached, profile, mark := p.futures[node], s.Ledger().GetProfile(node), s.Ledger().GetMark(node)
	if cached.samples != nil && cached.profile == profile && cached.mark == mark {
		return cached.samples
	}
	sampleCount := relaySampleCount
	if s.Config().Role == fleet.RoleStation {
		sampleCount = stationSampleCount
	}
	samples := make([]forecast.Future, sampleCount)
	if node == s.BaseID() {
		for i := range samples {
			samples[i] = forecast.NoFuture
			samples[i].Insert(forecast.Window{Bytes: math.MaxFloat32})
		}
	} else {
		p.model.SampleFutures(node, now, samples)
	}
	futures := make([]future, sampleCount)
	for i, sample := range samples {
		futures[i] = convertFuture(sample, p.scaleHours)
	}
	p.futures[node] = sampledFutures{profile, mark, futures}
	return futures
}
