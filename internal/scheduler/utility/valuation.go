package utility

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/forecast"
)

// valuation estimates what each cohort of a snapshot gains from a copy on the peer.
type valuation struct {
	// loads are in the order in which the base is assumed to pull.
	loads []load
	// outcomes is indexed by sample, then load.
	outcomes []outcome
	// peerWindows is indexed by sample.
	peerWindows [][forecast.WindowCount]window

	rollout rollout
	windows []window
}

// orderLoads sorts the cohorts by priority and age.
func (v *valuation) orderLoads(s *snapshot, costs *costTable, scaleHours float32) {
	v.loads = resizeSlice(v.loads, len(s.cohorts))
	for i := range s.cohorts {
		c := &s.cohorts[i]
		v.loads[i] = load{cohort: c, curve: costs.getCurve(c.ageHours / scaleHours), weight: 1, precedence: c.ageHours}
		switch c.priority {
		case manifest.PriorityUrgent:
			v.loads[i].precedence += 100 * scaleHours
		case manifest.PriorityBulk:
			// The weight grows once the cost rate is at its limit, so that bulk files do not starve.
			v.loads[i].weight = min(bulkWeight*max(c.ageHours/scaleHours/float32(maxRateLatency), 1), 1)
			v.loads[i].precedence /= 3
		case manifest.PriorityNormal:
		}
	}
	slices.SortFunc(v.loads, func(a, b load) int { return cmp.Compare(b.precedence, a.precedence) })
}

// simulateFutures runs one rollout for each sample.
func (v *valuation) simulateFutures(s *snapshot, getFutures func(fleet.NodeID) []future) {
	futures := make([][]future, len(s.holders))
	futures[peerIndex] = getFutures(s.holders[peerIndex])
	for _, m := range s.members {
		if futures[m.holder] == nil {
			futures[m.holder] = getFutures(s.holders[m.holder])
		}
	}
	v.peerWindows = resizeSlice(v.peerWindows, len(futures[peerIndex]))
	v.outcomes = resizeSlice(v.outcomes, len(v.peerWindows)*len(v.loads))
	v.windows = resizeSlice(v.windows, len(s.holders)*windowStride)
	for sample := range v.peerWindows {
		for holder, samples := range futures {
			if samples != nil {
				*(*future)(v.windows[holder*windowStride:]) = samples[sample]
			}
		}
		v.rollout.assignLoads(v.loads, v.windows, v.outcomes[sample*len(v.loads):][:len(v.loads)])
		copy(v.peerWindows[sample][:], v.windows[peerIndex*windowStride:])
	}
}

func resizeSlice[T any](elements []T, length int) []T {
	return slices.Grow(elements[:0], length)[:length]
}

// computeSampleGain returns the gain per byte sent in one sample, and the peer's window that yields it.
func (v *valuation) computeSampleGain(index, sample int) (gain float32, best *window) {
	l, result := &v.loads[index], v.outcomes[sample*len(v.loads)+index]
	for i := range v.peerWindows[sample] {
		w := &v.peerWindows[sample][i]
		if w.tick >= result.tick {
			break
		}
		savedCost := (l.computeCost(result.tick) - l.computeCost(w.tick)) * l.sizeBytes / l.missingBytes
		if netGain := savedCost + result.price - w.price; netGain > gain && w.uncommittedBytes > 0 {
			gain, best = netGain, w
		}
	}
	return gain, best
}

// computeGain returns the expected gain per byte of sending a load to the peer.
func (v *valuation) computeGain(index int) (gain float32) {
	if v.loads[index].demandBytes == 0 {
		return 0
	}
	for sample := range v.peerWindows {
		sampleGain, _ := v.computeSampleGain(index, sample)
		gain += sampleGain
	}
	if !v.loads[index].isCompleting {
		gain *= partialCredit
	}
	return gain / float32(len(v.peerWindows))
}

// commitLoad charges a transfer to the peer's windows, which lowers the gain of the loads that would
// need them in the same samples.
func (v *valuation) commitLoad(index int) {
	for sample := range v.peerWindows {
		if _, w := v.computeSampleGain(index, sample); w != nil {
			w.uncommittedBytes -= v.loads[index].demandBytes
		}
	}
}
