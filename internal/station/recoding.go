package station

import (
	"courier/internal/custody"
	"courier/internal/node"
	"courier/internal/station/store"
)

// firstRecodingRelease is the minor version from which a base decodes recoded JPEG files.
const firstRecodingRelease = 3

func (s *Service) getRecodingConditions() (conditions store.RecodingConditions) {
	s.Node.WithState(func(state *node.State) {
		support := getBaseSupport(state, firstRecodingRelease)
		conditions.IsBaseCapable, conditions.IsBaseOutdated = support == baseSupported, support == baseUnsupported
		conditions.IsConnected = state.Scheduler.HasContacts()
		if conditions.IsConnected {
			conditions.SlowestRate = findSlowestRate(state)
		}
	})
	return conditions
}

// findSlowestRate returns the bytes per second of the slower of the first and the last leg, or 0 if neither is known.
func findSlowestRate(state *node.State) float64 {
	rate := measureRate(state.Scheduler.Visits())
	if base := state.Ledger.GetProfile(state.Scheduler.BaseID()); base != nil {
		if baseRate := measureRate(base.Visits); baseRate > 0 && (rate == 0 || baseRate < rate) {
			return baseRate
		}
	}
	return rate
}

// measureRate returns the mean rate of the visits that ended during a transfer, or 0. The link was idle in the others.
func measureRate(visits []custody.Visit) float64 {
	var linkBytes, seconds float64
	for _, visit := range visits {
		if visit.IsCut {
			linkBytes, seconds = linkBytes+float64(visit.LinkBytes), seconds+float64(visit.DurationSeconds)
		}
	}
	if seconds == 0 {
		return 0
	}
	return linkBytes / seconds
}
