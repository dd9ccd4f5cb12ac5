package baseline

import (
	"math"
	"slices"
	"sort"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// horizonSteps are the future times at which a timetable is evaluated, as multiples of horizon_hours.
var horizonSteps = [...]float64{0.125, 0.25, 0.375, 0.5625, 0.75, 1, 1.25, 1.625, 2, 2.5, 3.25, 4.25}

// trustByHopCount scales the trust in a relay with no known path, a direct one and an indirect one.
var trustByHopCount = [...]float64{0.1, 1, 0.4}

// survival is the probability, at each of horizonSteps, that a relay has not yet reached the base.
type survival [len(horizonSteps)]float64

// tripState classifies where a relay is on its trip.
type tripState struct {
	kind     string
	hopCount int // at most 2
	// lastRole is that of the last station or base that the relay met.
	lastRole fleet.Role
	// isDeparture is set by every second consecutive visit there, and hasLeft by a visit of a relay.
	isDeparture, hasLeft bool
}

// listTripStates returns the state of a relay after each of its visits.
func listTripStates(s *scheduler.Scheduler, id fleet.NodeID, profile *custody.Profile) []tripState {
	states := make([]tripState, len(profile.Visits))
	state := tripState{kind: profile.VehicleKind, hopCount: min(s.GetHopCount(id), 2), lastRole: fleet.RoleRelay}
	for i, visit := range profile.Visits {
		isRelay := visit.PeerRole == fleet.RoleRelay
		state.isDeparture = !isRelay && state.lastRole == visit.PeerRole && !state.hasLeft && !state.isDeparture
		state.hasLeft = isRelay
		if !isRelay {
			state.lastRole = visit.PeerRole
		}
		states[i] = state
	}
	return states
}

// timetable learns the distribution of the delay to the base from each [tripState]. The gain of a copy
// is the decrease of the expected cost of the earliest arrival, where cost grows with the cube of age.
type timetable struct {
	scheduler                     *scheduler.Scheduler
	ageHours, horizonHours, trust float64
	delayHours                    map[tripState][]float64 // ascending
}

func newTimetableFactory(v Variant) scheduler.PolicyFactory {
	return newLearnerFactory(v, func(s *scheduler.Scheduler) delayModel {
		t := &timetable{s, v.getNumber("age_hours"), v.getNumber("horizon_hours"), v.getNumber("trust"), map[tripState][]float64{}}
		for id, profile := range s.Ledger().Profiles() {
			if s.GetHopCount(id) != 1 {
				continue
			}
			states := listTripStates(s, id, profile)
			for index, hours := range iterateBaseDelays(profile.Visits) {
				t.delayHours[states[index]] = append(t.delayHours[states[index]], hours)
			}
		}
		for _, hours := range t.delayHours {
			slices.Sort(hours)
		}
		return t
	})
}

func (t *timetable) newGainFunc(now fleet.Time) gainFunc {
	survivals := map[fleet.NodeID]*survival{}
	getSurvival := func(id fleet.NodeID) *survival {
		if survivals[id] == nil {
			survivals[id] = t.computeSurvival(id, now)
		}
		return survivals[id]
	}
	var discountedHours survival
	previousStep := 0.0
	for i, step := range horizonSteps {
		discountedHours[i] = (step - previousStep) * t.horizonHours * math.Exp(-step)
		previousStep = step
	}
	return func(ageHours float64, holders []fleet.NodeID, peer fleet.NodeID) (gain float64) {
		waitingHours := discountedHours
		for _, id := range holders {
			for i, probability := range getSurvival(id) {
				waitingHours[i] *= probability
			}
		}
		for i, probability := range getSurvival(peer) {
			const maxRelativeAge = 5
			age := min((ageHours+horizonSteps[i]*t.horizonHours)/t.ageHours, maxRelativeAge)
			gain += waitingHours[i] * (1 - probability) * (0.5 + age*age*age)
		}
		return gain
	}
}

// computeSurvival conditions a relay's delay on its absence from the base up to the base's last report.
func (t *timetable) computeSurvival(id fleet.NodeID, now fleet.Time) *survival {
	s, state, lastVisitTime := t.scheduler, tripState{}, now
	if profile := s.Ledger().GetProfile(id); profile != nil && len(profile.Visits) > 0 {
		last := len(profile.Visits) - 1
		state, lastVisitTime = listTripStates(s, id, profile)[last], profile.Visits[last].Start
	}
	observed := t.delayHours[state]
	computeTail := func(hours float64) float64 {
		const priorCount, priorShape = 2, 1.3 // of a log-logistic distribution
		laterCount := float64(len(observed) - sort.SearchFloat64s(observed, hours))
		return (laterCount + priorCount/(1+math.Pow(hours/priorDelayHours, priorShape))) / float64(len(observed)+priorCount)
	}
	absentHours, elapsedHours := 0.0, max(countHours(lastVisitTime, now), 0)
	if base := s.Ledger().GetProfile(s.BaseID()); base != nil {
		absentHours = min(max(countHours(lastVisitTime, base.Time), 0), elapsedHours)
	}
	var result survival
	for i, step := range horizonSteps {
		arrivalProbability := 1 - computeTail(elapsedHours+step*t.horizonHours)/computeTail(absentHours)
		result[i] = 1 - t.trust*trustByHopCount[state.hopCount]*arrivalProbability
	}
	return &result
}
