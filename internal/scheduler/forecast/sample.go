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
}

// Future is one sample of a relay's next windows in ascending order of time. Unused elements are at
// infinity.
type Future [WindowCount]Window

// NoFuture is the future of a relay that never delivers.
var NoFuture = func() (future Future) {
	for i := range future {
		future[i] = Window{float32(math.Inf(1)), UnlimitedBytes}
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
			expected.selectState(interval.state)[e] += model.getHazard(e).evaluateAt(interval.durations[e])
		}
		if interval.event != eventNone {
			observed.selectState(interval.state)[interval.event]++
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
	model  *Model
	random *rand.Rand
	relay  *relayModel
	// nowHours is the exception: it counts from the epoch.
	nowHours  float64
	newsHours [eventCount]float64
	// root is the relay's last known state, which it entered at startHours.
	root       *step
	startHours float64
	conditions conditions
}

// conditions are what sample i of every relay has in common. Hand-offs go to the same few carriers, so
// independent draws would make many holders far from the base look as good as one near it.
type conditions struct {
	// handoffShare is the share of a hand-off that reaches the base.
	handoffShare float32
	// onwardHazard is the cumulative hazard at which it does.
	onwardHazard float64
}

// computeConditions returns point index of a Fibonacci lattice of count points, which covers both
// distributions evenly.
func computeConditions(index, count int) conditions {
	center := float64(index) + 0.5
	shareQuantile := center / float64(count)
	_, delayQuantile := math.Modf(center * math.Phi)
	return conditions{
		handoffShare: float32(maxHandoffShare * max(shareQuantile-handoffFailureProbability, 0) / (1 - handoffFailureProbability)),
		onwardHazard: -math.Log1p(-delayQuantile),
	}
}

// step is a node in the tree of event sequences, which the samples of one relay share.
type step struct {
	tracker tracker
	clock   *dailyClock
	hazards [eventCount]*hazard
	rates   *[eventCount]float64
	next    [eventCount]*step
	// silences caches the cumulative hazards that news excludes, for a state entered at startHours.
	silences   [eventCount]float64
	startHours float64
}

// SampleFutures returns sampleCount samples for a relay, conditioned on the newest
// knowledge, which may be newer than the model.
func (m *Model) SampleFutures(id fleet.NodeID, now fleet.Time, sampleCount int) []Future {
	s := m.newSampler(id, now)
	failedProbability, futures := s.computeFailure(), slices.Repeat([]Future{NoFuture}, sampleCount)
	for i := range futures {
		s.conditions = computeConditions(i, sampleCount)
		if s.random.Float64() >= failedProbability {
			futures[i] = s.sampleFuture()
		}
	}
	return futures
}

func (m *Model) newSampler(id fleet.NodeID, now fleet.Time) *sampler {
	profile := m.knowledge.Ledger().GetProfile(id)
	if profile == nil {
		profile = &custody.Profile{}
	}
	s := &sampler{model: m, random: m.knowledge.Random(), relay: m.relays[id], nowHours: subtractHours(now, 0)}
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
	s.root = s.newStep(t)
	s.startHours = subtractHours(m.knowledge.Ledger().GetMark(id).GetReturnTime(min(t.since, now)), now)
	return s
}

// computeFailure returns the posterior of failureProbability, given that the relay has not reached the
// base since startHours. It is limited, so that silence never amounts to a verdict.
func (s *sampler) computeFailure() float64 {
	const maxProbability = 0.5
	silence := s.root.rates[eventBase] * s.integrateHazard(s.root, eventBase, s.startHours, s.newsHours[eventBase])
	return min(failureProbability/(failureProbability+(1-failureProbability)*math.Exp(-silence)), maxProbability)
}

// integrateHazard returns the cumulative hazard of e up to endHours, for a state entered at startHours.
func (s *sampler) integrateHazard(current *step, e event, startHours, endHours float64) float64 {
	if endHours <= startHours {
		return 0
	}
	hours := current.clock.convertToOperational(s.nowHours+endHours) - current.clock.convertToOperational(s.nowHours+startHours)
	return current.hazards[e].evaluateAt(convertHours(hours))
}

func (s *sampler) newStep(t tracker) *step {
	next := &step{tracker: t, startHours: math.Inf(-1), rates: s.relay.getRates().selectState(t.state)}
	next.clock = s.relay.kind.getClock(t.getPhase())
	model := s.relay.kind.ensureState(t.state)
	for e := range eventCount {
		next.hazards[e] = model.getHazard(e)
	}
	return next
}

func (s *sampler) sampleFuture() Future {
	future, current, hours := NoFuture, s.root, s.startHours
	for stepCount, windowCount := 0, 0; stepCount < maxStepCount && windowCount < WindowCount; stepCount++ {
		var e event
		if e, hours = s.sampleEvent(current, hours); hours > horizonDelays*s.model.delayHours {
			break
		}
		switch e {
		case eventBase:
			future.Insert(Window{float32(hours), s.relay.kind.getCapacity(e).sampleBytes(s.random)})
			windowCount++
		case eventHandoff:
			if s.conditions.handoffShare > 0 {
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

// sampleEvent returns the first of the competing events of a state that was entered at hours, and its
// time, which is infinite if there is none.
func (s *sampler) sampleEvent(current *step, hours float64) (event, float64) {
	if start := min(hours, 0); start != current.startHours {
		current.startHours = start
		for e := range eventCount {
			current.silences[e] = s.integrateHazard(current, e, start, s.newsHours[e])
		}
	}
	first, waitHours := eventNone, math.Inf(1)
	for e, h := range current.hazards {
		if h[binCount] == 0 {
			continue
		}
		if candidate := h.findHours(current.silences[e] + s.random.ExpFloat64()/current.rates[e]); candidate < waitHours {
			first, waitHours = event(e), candidate
		}
	}
	if first == eventNone {
		return eventNone, math.Inf(1)
	}
	return first, current.clock.convertToReal(current.clock.convertToOperational(s.nowHours+hours)+waitHours) - s.nowHours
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
	hours += delay.findHours(delay.evaluateAt(convertHours(s.newsHours[eventBase]-hours)) + s.conditions.onwardHazard)
	return Window{float32(hours), s.conditions.handoffShare * kind.getCapacity(eventHandoff).sampleBytes(random)}
}
