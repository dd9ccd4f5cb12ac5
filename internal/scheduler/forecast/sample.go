package forecast

import (
	"math"
	"math/rand/v2"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// WindowCount is the number of windows in a [Future].
const WindowCount = 3

// maxStepCount limits the events of one sample.
const maxStepCount = 8

// Window is an opportunity to deliver Bytes to the base, Hours from now. Hours is negative if the
// window has passed without news of it.
type Window struct {
	Hours float32
	Bytes float32
	// IsHandoff is true if the delivery is through other relays.
	IsHandoff bool
}

// Future is one sample of a relay's next windows in ascending order of time. Unused elements are at
// infinity.
type Future [WindowCount]Window

// NoFuture is the future of a relay that never delivers.
var NoFuture = func() (future Future) {
	for i := range future {
		future[i] = Window{float32(math.Inf(1)), UnlimitedBytes, false}
	}
	return future
}()

// Insert adds a window and drops the latest one.
func (f *Future) Insert(window Window) {
	for i := range f {
		if window.Hours < f[i].Hours {
			f[i], window = window, f[i]
		}
	}
}

// relativeRates are one relay's hazards relative to those of its kind, by last event, repetition and
// next event.
type relativeRates [eventCount + 1][2][eventCount]float64

func (r *relativeRates) selectState(s state) *[eventCount]float64 {
	if s.isRepeat {
		return &r[s.lastEvent][1]
	}
	return &r[s.lastEvent][0]
}

// getRates returns the ratios of observed to expected events, shrunk towards 1.
func (r *relayModel) getRates() *relativeRates {
	if r.rates != nil {
		return r.rates
	}
	var observed, expected relativeRates
	for _, interval := range r.intervals {
		if interval.state.stopCount > 0 {
			continue // overlaps the interval that began at the last event
		}
		model := r.kind.ensureState(interval.state)
		for e := range eventCount {
			expected.selectState(interval.state)[e] += model.getHazard(e).evaluateAt(interval.ends[e])
		}
		if interval.event != eventNone {
			observed.selectState(interval.state)[interval.event]++
		}
	}
	if poolRates > 0 {
		for _, r := range []*relativeRates{&observed, &expected} {
			r[0][0][0] += r[1][0][1]
			r[1][0][1] = r[0][0][0]
		}
	}
	for i := range observed {
		for j := range observed[i] {
			for e := range eventCount {
				observed[i][j][e] = (observed[i][j][e] + priorEventCount) / (expected[i][j][e] + priorEventCount)
			}
		}
	}
	r.rates = &observed
	return r.rates
}

// sampler draws the futures of one relay. Its times are hours from now.
type sampler struct {
	model              *Model
	random             *rand.Rand
	relay              *relayModel
	newsHours          [eventCount]float64
	handoffShare       float32
	onward             float64
	nowHour, holdHours float64
	first              [eventCount]float64
	isFirst            bool
	motion             *rand.Rand
}

// step is a node in the tree of event sequences, which the samples of one relay share.
type step struct {
	tracker   tracker
	clock     *dailyClock
	holdHours float64
	hazards   [eventCount]*hazard
	rates     *[eventCount]float64
	next      [eventCount]*step
	// silences caches the cumulative hazards that news excludes, for a state entered at startHours.
	silences   [eventCount]float64
	startHours float64
}

// SampleFutures returns sampleCount samples for a relay, conditioned on the newest
// knowledge, which may be newer than the model.
func (m *Model) SampleFutures(id fleet.NodeID, now fleet.Time, sampleCount int) []Future {
	profile := m.knowledge.Ledger().GetProfile(id)
	if profile == nil {
		profile = &custody.Profile{}
	}
	s := sampler{model: m, random: m.knowledge.Random(), relay: m.relays[id]}
	if s.relay == nil {
		s.relay = &relayModel{kind: m.ensureKind(profile.VehicleKind)}
	}
	for e, news := range m.getNewsTimes(id, profile, now) {
		s.newsHours[e] = subtractHours(news, now)
	}
	t, hopCount := tracker{state: state{lastEvent: eventNone}, since: now}, m.knowledge.GetHopCount(id)
	for _, visit := range profile.Visits {
		t.applyVisit(visit, hopCount, m.knowledge.GetHopCount(visit.Peer))
	}
	root, start := s.newStep(t), m.knowledge.Ledger().GetMark(id).GetReturnTime(min(t.since, now))
	startHours := subtractHours(start, now)
	failedProbability, futures := s.computeFailure(root, startHours), slices.Repeat([]Future{NoFuture}, sampleCount)
	s.nowHour = getHourOfDay(now)
	leader := id
	if s.relay.leader != 0 {
		leader = s.relay.leader
	}
	source := rand.NewPCG(uint64(leader), uint64(now))
	s.motion = rand.New(source)
	var strata [eventCount][]int
	for e := range strata {
		strata[e] = s.motion.Perm(sampleCount)
	}
	seed := source.Uint64()
	stormProbability := storm / (storm + math.Exp(-s.relay.kind.missed))
	for i := range futures {
		source.Seed(seed+uint64(i)*0x9e3779b97f4a7c15, seed^uint64(i)*0xd1342543de82ef95)
		if s.isFirst = stratify > 0; s.isFirst {
			for e := range strata {
				s.first[e] = -math.Log1p(-(float64(strata[e][i]) + s.motion.Float64()) / float64(sampleCount))
			}
		}
		s.holdHours = math.Inf(-1)
		if _, u := math.Modf((float64(i) + 0.5) * math.Sqrt2); u < stormProbability {
			s.holdHours = -math.Log(u/stormProbability) * min(max(subtractHours(now, s.relay.kind.lastDeparture), 12), 36)
		}
		quantile := (float64(i) + 0.5) / float64(sampleCount)
		s.handoffShare = float32(maxHandoffShare * max(quantile-handoffFailureProbability, 0) / (1 - handoffFailureProbability))
		s.handoffShare = max(s.handoffShare, float32(minShare))
		_, u := math.Modf((float64(i) + 0.5) * math.Phi)
		if common == 2 {
			u = commonQ
		}
		s.onward = -math.Log1p(-u)
		if s.random.Float64() >= failedProbability {
			futures[i] = s.sampleFuture(root, startHours)
		}
	}
	return futures
}

// computeFailure returns the posterior of failureProbability, given that the relay has not reached the
// base since startHours. It is limited, so that silence never amounts to a verdict.
func (s *sampler) computeFailure(root *step, startHours float64) float64 {
	const maxProbability = 0.5
	silence := root.rates[eventBase] * root.hazards[eventBase].evaluateAt(convertHours(root.clock.measureHours(s.nowHour+startHours, s.nowHour+s.newsHours[eventBase])))
	return min(failureProbability/(failureProbability+(1-failureProbability)*math.Exp(-silence)), maxProbability)
}

func (s *sampler) newStep(t tracker) *step {
	next := &step{tracker: t, clock: s.relay.kind.getClock(t.state), startHours: math.Inf(-1), rates: s.relay.getRates().selectState(t.state)}
	model := s.relay.kind.ensureState(t.state)
	for e := range eventCount {
		next.hazards[e] = model.getHazard(e)
	}
	return next
}

func (s *sampler) sampleFuture(current *step, hours float64) Future {
	future := NoFuture
	for stepCount, windowCount := 0, 0; stepCount < maxStepCount && windowCount < WindowCount; stepCount++ {
		e, waitHours := s.sampleEvent(current, hours)
		if hours = current.clock.addHours(s.nowHour+hours, waitHours) - s.nowHour; hours > horizonDelays*s.model.delayHours {
			break
		}
		switch e {
		case eventBase:
			future.Insert(Window{float32(hours), s.relay.kind.getCapacity(e).sampleBytes(s.random), false})
			windowCount++
		case eventHandoff:
			if s.handoffShare > 0 {
				future.Insert(s.sampleHandoff(hours))
			}
			windowCount++
		}
		if current.next[e] == nil {
			t := current.tracker
			t.applyEvent(e)
			current.next[e] = s.newStep(t)
		}
		current = current.next[e]
	}
	return future
}

// sampleEvent returns the first of the competing events of a state that was entered at hours.
func (s *sampler) sampleEvent(current *step, hours float64) (first event, waitHours float64) {
	hold := math.Inf(-1)
	if current.tracker.isStay() {
		hold = s.holdHours
	}
	isFirst := s.isFirst
	s.isFirst = false
	if start := min(hours, max(hold, 0)); start != current.startHours || hold != current.holdHours {
		current.startHours, current.holdHours = start, hold
		for e, h := range current.hazards {
			current.silences[e] = h.evaluateAt(convertHours(current.clock.measureHours(s.nowHour+start, s.nowHour+max(s.newsHours[e], hold))))
		}
	}
	first, waitHours = eventNone, math.Inf(1)
	for e, h := range current.hazards {
		if h[binCount] == 0 {
			continue
		}
		draw := s.first[e]
		if !isFirst {
			draw = s.motion.ExpFloat64()
		}
		if candidate := h.findHours(current.silences[e] + draw/current.rates[e]); candidate < waitHours {
			first, waitHours = event(e), candidate
		}
	}
	return first, waitHours
}

func (s *sampler) sampleHandoff(hours float64) Window {
	const minHandoffCount = 8
	random, handoffs := s.random, s.relay.handoffs
	if len(handoffs) < minHandoffCount {
		handoffs = s.model.handoffs
	}
	delay, kind := likelyPrior, s.relay.kind
	if len(handoffs) > 0 {
		c := handoffs[random.IntN(len(handoffs))]
		if c.delay == nil {
			c.delay = c.observations.fitHazard(likelyPrior)
		}
		delay, kind = c.delay, c.kind
	}
	onward := s.onward
	if common == 0 || common == 3 && s.relay.hopCount <= 2 {
		onward = random.ExpFloat64()
	}
	hours += delay.findHours(delay.evaluateAt(convertHours(s.newsHours[eventBase]-hours)) + onward)
	return Window{float32(hours), s.handoffShare * kind.getCapacity(eventHandoff).sampleBytes(random), true}
}
