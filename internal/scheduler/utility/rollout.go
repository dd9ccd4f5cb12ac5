package utility

import (
	"math"

	"courier/internal/scheduler/forecast"
)

// window is a [forecast.Window] within one rollout.
type window struct {
	// time orders windows more finely than tick, and also in the past.
	time      uint32
	freeBytes float32
	// uncommittedBytes is the capacity minus what the current plan has added for this window.
	uncommittedBytes float32
	// price is the cost that one more byte of capacity would save.
	price float32
	tick  tick
}

// windowStride is the number of windows per holder. The last one is at infinity and never fills.
const windowStride = forecast.WindowCount + 1

// future is a [forecast.Future] in the form that rollouts use.
type future [windowStride]window

func (f *future) convertSample(sample *forecast.Future, scaleHours, capacityFactor float32) {
	const maxHours, stepsPerHour = 1 << 16, 64
	for i, w := range sample {
		time := uint32((min(max(w.Hours, -maxHours), maxHours) + maxHours) * stepsPerHour)
		bytes := capacityFactor * w.Bytes
		f[i].time, f[i].freeBytes, f[i].uncommittedBytes = time, bytes, bytes
		f[i].tick = quantizeTime(w.Hours / scaleHours)
	}
	f[forecast.WindowCount] = window{time: math.MaxUint32, freeBytes: math.MaxFloat32, tick: neverTick}
}

// load is a cohort in the order of a rollout.
type load struct {
	*cohort
	curve  *costCurve
	weight float32
	// precedence is the sort key.
	precedence float32
}

func (l *load) computeCost(t tick) float32 { return l.weight * l.curve[t%tickCount] }

// outcome is how a cohort reaches the base in one rollout.
type outcome struct {
	// price is that of the window that completes the cohort.
	price float32
	// tick is when the cohort is complete.
	tick tick
}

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

// assignLoads assigns each load, in order, to the earliest windows of its holders that have capacity, and
// writes outcomes[i] for loads[i]. It then sets each full window's price to what its first excluded byte
// loses by taking the next best window, including the price of that one. These are the dual variables
// of the assignment, so they value a transfer by its effect on all files.
func (r *rollout) assignLoads(loads []load, windows []window, outcomes []outcome) {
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
				r.completions = append(r.completions, cursor)
				continue
			}
		}
		r.completions = append(r.completions, r.splitLoad(int32(i), c, windows))
	}
	for i := len(r.overflows) - 1; i >= 0; i-- {
		overflow := r.overflows[i]
		l, full, last := &loads[overflow.load], &windows[overflow.window], &windows[r.completions[overflow.load]]
		if full.tick > 0 && full != last {
			full.price = l.computeCost(last.tick) + last.price - l.computeCost(full.tick)
		}
	}
	for i, completion := range r.completions {
		outcomes[i] = outcome{windows[completion].price, windows[completion].tick}
	}
}

// findEarliest returns the position of the member whose next window is first. The position is packed
// below the time, which avoids a branch that the processor cannot predict.
func (r *rollout) findEarliest(members []member) int {
	earliest, times := uint64(math.MaxUint64), r.times
	for i := range members {
		earliest = min(earliest, uint64(times[members[i].holder])<<32|uint64(i))
	}
	return int(uint32(earliest))
}

// splitLoad assigns c to as many windows as it needs, and returns the one that completes it.
func (r *rollout) splitLoad(index int32, c *cohort, windows []window) int32 {
	const neverWindow = windowStride - 1
	members, missingBytes, partialBytes := c.members, c.missingBytes, c.partialBytes
	tolerance := missingBytes / 1024
	for isCopied := false; len(members) > 0; {
		earliest := r.findEarliest(members)
		m := members[earliest]
		cursor := r.cursors[m.holder]
		w := &windows[cursor]
		availableBytes := m.bytes
		if m.isPartial {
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
		if missingBytes <= tolerance {
			return cursor
		}
		if m.isPartial {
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
