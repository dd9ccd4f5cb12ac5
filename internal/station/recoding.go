package station

import (
	"cmp"
	"slices"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/station/store"
)

// isBaseWithoutBundles reports a base that is known to run release 0.4.0, which has neither bundles nor the light JPEG model.
// A base that is rolled back replaces its health report.
func isBaseWithoutBundles(state *node.State) bool {
	health := state.Ledger.GetHealth(state.Scheduler.BaseID())
	return health != nil && !health.SupportsBundles()
}

func (s *Service) getRecodingConditions() (conditions store.RecodingConditions) {
	isOnTrial := s.IsOnTrial != nil && s.IsOnTrial()
	s.Node.WithState(func(state *node.State) {
		health := state.Ledger.GetHealth(state.Scheduler.BaseID())
		conditions.IsBaseCapable, conditions.MayUseLightModel = health != nil, health.SupportsBundles() && !isOnTrial
		var baseVisits []custody.Visit
		if base := state.Ledger.GetProfile(state.Scheduler.BaseID()); base != nil {
			baseVisits = base.Visits
		}
		conditions.BaseIntakeRate = measureMeanRate(baseVisits)
		conditions.BaseDecodingRate = health.GetDecodingRate()
		if conditions.IsConnected = state.Scheduler.HasContacts(); conditions.IsConnected {
			firstRate, lastRate := measureLinkRate(state.Scheduler.Visits())*float64(state.Scheduler.CountContacts()), measureLinkRate(baseVisits)
			conditions.SlowestRate = min(cmp.Or(firstRate, lastRate), cmp.Or(lastRate, firstRate))
		}
	})
	// Visits are timed by the node's clock, but the coders run on the computer's.
	speed := clock.GetSpeed(s.Clock)
	conditions.SlowestRate, conditions.BaseIntakeRate = conditions.SlowestRate*speed, conditions.BaseIntakeRate*speed
	return conditions
}

// measureLinkRate returns the bytes per second of the fastest visit, because a node's own disk may have slowed the others. It
// returns 0 unless a visit has ended during a transfer, since every link may otherwise have been idle.
func measureLinkRate(visits []custody.Visit) (rate float64) {
	if !slices.ContainsFunc(visits, func(visit custody.Visit) bool { return visit.IsCut }) {
		return 0
	}
	for _, visit := range visits {
		rate = max(rate, float64(visit.LinkBytes)/float64(max(visit.DurationSeconds, 1)))
	}
	return rate
}

// measureMeanRate returns the bytes per second of visits, including the time between them. A single visit says little about
// that time, so it counts as at least minMeanRateSeconds.
func measureMeanRate(visits []custody.Visit) float64 {
	const minMeanRateSeconds = 600
	var linkBytes float64
	var seconds fleet.Time = minMeanRateSeconds
	for _, visit := range visits {
		linkBytes, seconds = linkBytes+float64(visit.LinkBytes), max(seconds, visit.End()-visits[0].Start)
	}
	return linkBytes / float64(seconds)
}
