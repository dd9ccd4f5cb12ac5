package utility

import (
	"math"

	"courier/internal/scheduler/forecast"
	"courier/internal/scheduler/tune"
)

var priceWeight = float32(tune.Get("dual", 1))

// window is a [forecast.Window] within one rollout.
type window struct {
	// time increases with the window's time, also in the past.
	time      uint32
	bytes     float32
	freeBytes float32
	// price is the cost that one more byte of capacity would save.
	price     float32
	tick      tick
	isHandoff bool
}

// windowStride is the number of windows per holder. The last one is at infinity and never fills.
const windowStride = forecast.WindowCount + 1

// future is a [forecast.Future] in the form that rollouts use.
type future [windowStride]window

func convertFuture(sample forecast.Future, delayHours float32) (converted future) {
	const maxHours, stepsPerHour = 1 << 16, 64
	for i, w := range sample {
		time := uint32((min(max(w.Hours, -maxHours), maxHours) + maxHours) * stepsPerHour)
		converted[i] = window{isHandoff: w.IsHandoff, time: time, bytes: w.Bytes, freeBytes: w.Bytes, tick: convertDelays(w.Hours / delayHours)}
	}
	converted[forecast.WindowCount] = window{time: math.MaxUint32, freeBytes: math.MaxFloat32, tick: neverTick}
	return converted
}

// load is a cohort in the order of a rollout.
type load struct {
	*cohort
	curve  *costCurve
	weight float32
}

func (l *load) computeCost(t tick) float32 { return l.weight * l.curve[t%tickCount] }

// outcome is how a cohort reaches the base in one rollout.
type outcome struct {
	// price is that of the window that completes the cohort.
	price float32
	// tick is when the cohort is complete, and shareTicks when each share of the demand is all that it lacks.
	tick       tick
	shareTicks [len(shares)]tick
}

// shares are the parts of the peer's demand that one step can send.
var shares = [...]float32{1, 0.5, 0.25}

// rollout simulates the base's pulls in one sampled future. It holds only scratch memory.
type rollout struct {
	// cursors has the first window of each holder that is not full, and times its time.
	cursors []int32
	times   []uint32
	// completions has the window that completes each load.
	completions []int32
	overflows   []overflow
	remaining   []member
}

// overflow records the load that filled a window.
type overflow struct {
	window, load int32
}

// simulate assigns each load, in order, to the earliest windows of its holders that have capacity, and
// writes outcomes[i] for loads[i]. It then sets each full window's price to what its first excluded byte
// loses by taking the next best window, including the price of that one. These are the dual variables
// of the assignment, so they value a transfer by its effect on all files.
func (r *rollout) simulate(loads []load, windows []window, outcomes []outcome) {
	r.cursors, r.times, r.completions, r.overflows = r.cursors[:0], r.times[:0], r.completions[:0], r.overflows[:0]
	for i := 0; i < len(windows); i += windowStride {
		r.cursors, r.times = append(r.cursors, int32(i)), append(r.times, windows[i].time)
	}
	for i := range loads {
		c := loads[i].cohort
		if len(c.members) > 0 { // the usual case: the earliest window takes the whole cohort
			m := &c.members[r.findEarliest(c.members)]
			if cursor := r.cursors[m.holder]; !m.isPartial && windows[cursor].freeBytes >= c.missingBytes {
				windows[cursor].freeBytes -= c.missingBytes
				outcomes[i], r.completions = newOutcome(windows[cursor].tick), append(r.completions, cursor)
				continue
			}
		}
		r.completions = append(r.completions, r.assignLoad(int32(i), c, windows, &outcomes[i]))
	}
	for i := len(r.overflows) - 1; i >= 0; i-- {
		overflow := r.overflows[i]
		l, full, last := &loads[overflow.load], &windows[overflow.window], &windows[r.completions[overflow.load]]
		if full.tick > 0 && full != last {
			full.price = priceWeight * (l.computeCost(last.tick) + last.price - l.computeCost(full.tick))
		}
	}
	for i, completion := range r.completions {
		outcomes[i].price = windows[completion].price
	}
}

func newOutcome(t tick) outcome { return outcome{tick: t, shareTicks: [len(shares)]tick{t, t, t}} }

// findEarliest returns the position of the member whose next window is first. The position is packed
// below the time, which avoids a branch that the processor cannot predict.
func (r *rollout) findEarliest(members []member) int {
	earliest, times := uint64(math.MaxUint64), r.times
	for i := range members {
		earliest = min(earliest, uint64(times[members[i].holder])<<32|uint64(i))
	}
	return int(uint32(earliest))
}

// assignLoad returns the window that completes c.
func (r *rollout) assignLoad(index int32, c *cohort, windows []window, result *outcome) int32 {
	const neverWindow = windowStride - 1
	members, missingBytes, partialBytes := c.members, c.missingBytes, c.partialBytes
	tolerance := missingBytes / 1024
	*result = newOutcome(neverTick)
	for isCopied := false; len(members) > 0; {
		earliest := r.findEarliest(members)
		m := members[earliest]
		cursor := r.cursors[m.holder]
		w := &windows[cursor]
		availableBytes := m.bytes
		isPartial := m.isPartial
		if isPartial {
			availableBytes = min(availableBytes, partialBytes)
		}
		takenBytes := min(missingBytes, availableBytes)
		if takenBytes > w.freeBytes {
			takenBytes = w.freeBytes
			r.cursors[m.holder], r.times[m.holder] = cursor+1, windows[cursor+1].time
			r.overflows = append(r.overflows, overflow{cursor, index})
		}
		w.freeBytes -= takenBytes
		missingBytes -= takenBytes
		for i, share := range shares {
			if missingBytes <= share*c.demandBytes+tolerance {
				result.shareTicks[i] = min(result.shareTicks[i], w.tick)
			}
		}
		if missingBytes <= tolerance {
			result.tick = w.tick
			return cursor
		}
		if isPartial {
			partialBytes -= takenBytes
		}
		if !isCopied {
			r.remaining = append(r.remaining[:0], members...)
			members, isCopied = r.remaining, true
		}
		if members[earliest].bytes = availableBytes - takenBytes; members[earliest].bytes <= tolerance {
			members[earliest] = members[len(members)-1]
			members = members[:len(members)-1]
		}
	}
	return neverWindow
}
