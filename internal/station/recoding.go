package station

import (
	"cmp"
	"fmt"
	"slices"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/station/store"
)

// recodingSupport says whether the base decodes recoded JPEG files.
type recodingSupport int

const (
	recodingUnknown recodingSupport = iota
	recodingUnsupported
	recodingFullOnly // without the light model
	recodingSupported
)

// getRecodingSupport reads the release in the base's health report, which relays of every release carry.
// A base that is rolled back replaces that report. Release 0.3.0 added the decoder.
func getRecodingSupport(state *node.State) recodingSupport {
	health := state.Ledger.GetHealth(state.Scheduler.BaseID())
	if health == nil {
		return recodingUnknown
	}
	var major, minor int
	switch _, err := fmt.Sscanf(health.SoftwareVersion, "%d.%d", &major, &minor); {
	case err != nil:
		return recodingUnknown
	case major == 0 && minor < 3:
		return recodingUnsupported
	case !health.SupportsBundles(): // Bundles and the light model are of the same release.
		return recodingFullOnly
	}
	return recodingSupported
}

func (s *Service) getRecodingConditions() (conditions store.RecodingConditions) {
	isOnTrial := s.IsOnTrial != nil && s.IsOnTrial()
	s.Node.WithState(func(state *node.State) {
		support := getRecodingSupport(state)
		conditions.IsBaseCapable, conditions.IsBaseOutdated = support >= recodingFullOnly, support == recodingUnsupported
		conditions.MayUseLightModel = support == recodingSupported && !isOnTrial
		var baseVisits []custody.Visit
		if base := state.Ledger.GetProfile(state.Scheduler.BaseID()); base != nil {
			baseVisits = base.Visits
		}
		conditions.BaseIntakeRate = measureMeanRate(baseVisits)
		conditions.BaseDecodingRate = state.Ledger.GetHealth(state.Scheduler.BaseID()).GetDecodingRate()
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
