package baseline

import (
	"cmp"
	"math"

	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// The mean delays to the base that rapid assumes where it has observed none.
const (
	indirectDelayHours = 48  // of a relay that reaches the base through others, and of a file's future copies
	unknownDelayHours  = 200 // of a relay with no known path
)

// rapid follows RAPID (Balasubramanian, Levine and Venkataramani, 2007). Each holder reaches the base
// after an exponential delay with a learned mean. The gain of a copy is the decrease of the expected
// delay, weighted by a power of the file's age.
type rapid struct {
	ageHours, agePower float64
	arrivalsPerHour    map[fleet.NodeID]float64
}

func newRapidFactory(v Variant) scheduler.PolicyFactory {
	return newLearnerFactory(v, func(s *scheduler.Scheduler) delayModel {
		r := &rapid{v.getNumber("age_hours"), v.getNumber("age_power"), map[fleet.NodeID]float64{}}
		for id, profile := range s.Ledger().Profiles() {
			switch hopCount := s.GetHopCount(id); {
			case hopCount == 1:
				totalHours, delayCount := float64(priorDelayHours), 1.0
				for _, hours := range iterateBaseDelays(profile.Visits) {
					totalHours += hours
					delayCount++
				}
				r.arrivalsPerHour[id] = delayCount / totalHours
			case hopCount > 1:
				r.arrivalsPerHour[id] = 1.0 / indirectDelayHours
			}
		}
		return r
	})
}

func (r *rapid) newGainFunc(fleet.Time) gainFunc {
	getRate := func(id fleet.NodeID) float64 { return cmp.Or(r.arrivalsPerHour[id], 1.0/unknownDelayHours) }
	return func(ageHours float64, holders []fleet.NodeID, peer fleet.NodeID) float64 {
		rate := 1.0 / indirectDelayHours
		for _, id := range holders {
			rate += getRate(id)
		}
		return (1/rate - 1/(rate+getRate(peer))) * math.Pow(1+ageHours/r.ageHours, r.agePower)
	}
}
