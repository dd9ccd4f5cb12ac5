package utility

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/manifest"
	"courier/internal/scheduler/forecast"
	"courier/internal/scheduler/tune"
)

var (
	saturation    = float32(tune.Get("sat", 0))
	satAll        = tune.Get("satall", 0) > 0
	floorPrice    = float32(tune.Get("floor", 0))
	partialCredit = float32(tune.Get("credit", 0.5))

	priorityWeights = [...]float32{manifest.PriorityUrgent: 1, manifest.PriorityNormal: 1, manifest.PriorityBulk: 0.05}
)

// valuation estimates what each cohort gains from a copy on the peer.
type valuation struct {
	snapshot
	isStation bool
	// loads are in the order in which the base is assumed to pull.
	loads        []load
	sampleCount  int
	shareCount   int
	handoffScale float32
	// outcomes is indexed by sample, then load.
	outcomes []outcome
	// peerWindows is indexed by sample.
	peerWindows [][forecast.WindowCount]window

	rollout rollout
	windows []window
}

// orderLoads sorts the cohorts by priority and age.
func (v *valuation) orderLoads(delayHours float32) {
	v.loads = v.loads[:0]
	for i := range v.cohorts {
		if c := &v.cohorts[i]; c.missingBytes > 0 {
			v.loads = append(v.loads, load{c, getCostCurve(c.ageHours / delayHours), priorityWeights[c.priority]})
		}
	}
	slices.SortFunc(v.loads, func(a, b load) int { return cmp.Compare(b.computeUrgency(), a.computeUrgency()) })
}

func (c *cohort) computeUrgency() float32 {
	switch c.priority {
	case manifest.PriorityUrgent:
		return c.ageHours + 1000
	case manifest.PriorityBulk:
		return c.ageHours / 4
	}
	return c.ageHours
}

// simulateFutures runs one rollout for each sample of getFutures.
func (v *valuation) simulateFutures(getFutures func(fleet.NodeID) []future) {
	futures := make([][]future, len(v.holders))
	futures[peerIndex] = getFutures(v.holders[peerIndex])
	for _, l := range v.loads {
		for _, m := range l.members {
			if futures[m.holder] == nil {
				futures[m.holder] = getFutures(v.holders[m.holder])
			}
		}
	}
	v.sampleCount = len(futures[peerIndex])
	v.outcomes = resize(v.outcomes, v.sampleCount*len(v.loads))
	v.peerWindows = resize(v.peerWindows, v.sampleCount)
	v.windows = resize(v.windows, len(v.holders)*windowStride)
	for sample := range v.sampleCount {
		for holder, samples := range futures {
			if samples != nil {
				*(*future)(v.windows[holder*windowStride:]) = samples[sample]
			}
		}
		if v.handoffScale != 1 {
			for i := range v.windows {
				if w := &v.windows[i]; w.isHandoff {
					w.freeBytes *= v.handoffScale
				}
			}
		}
		v.rollout.simulate(v.loads, v.windows, v.outcomes[sample*len(v.loads):][:len(v.loads)])
		copy(v.peerWindows[sample][:], v.windows[peerIndex*windowStride:])
	}
}

func resize[T any](elements []T, length int) []T { return slices.Grow(elements[:0], length)[:length] }

// computeSampleGain returns the gain per byte sent in one sample, and the peer's window that yields it.
func (v *valuation) computeSampleGain(index, share, sample int) (gain float32, best *window) {
	l, result := &v.loads[index], &v.outcomes[sample*len(v.loads)+index]
	for i := range v.peerWindows[sample] {
		w := &v.peerWindows[sample][i]
		if w.tick >= result.tick {
			break
		}
		if w.bytes <= 0 {
			continue
		}
		cost := l.computeCost(result.tick)
		saved := (cost - l.computeCost(w.tick)) * l.sizeBytes / l.missingBytes
		if sentBytes := shares[share] * l.demandBytes; sentBytes < l.missingBytes {
			completed := (cost - l.computeCost(max(w.tick, result.shareTicks[share]))) * l.sizeBytes / sentBytes
			saved = partialCredit*saved + (1-partialCredit)*completed
		}
		if net := saved + max(result.price, floorPrice) - w.price; net > gain {
			gain, best = net, w
		}
	}
	return gain, best
}

// computeGain returns the highest expected gain per byte of a load, and the share that has it.
func (v *valuation) computeGain(index int) (gain float32, bestShare int) {
	for share := range v.shareCount {
		var sum float32
		for sample := range v.sampleCount {
			sampleGain, _ := v.computeSampleGain(index, share, sample)
			sum += sampleGain
		}
		if mean := sum / float32(v.sampleCount); mean > gain*1.01 {
			gain, bestShare = mean, share
		}
	}
	if saturation > 0 && gain > 0 && (v.isStation || satAll) {
		var sum float32
		for sample := range v.sampleCount {
			result := &v.outcomes[sample*len(v.loads)+index]
			sum += v.loads[index].computeCost(result.tick) + result.price
		}
		before := max(sum/float32(v.sampleCount), gain)
		gain = saturation * float32(math.Log(float64((saturation+before)/(saturation+before-gain))))
	}
	return gain, bestShare
}

// commitLoad charges a transfer to the peer's windows, which lowers the gain of the loads that would
// need them in the same samples.
func (v *valuation) commitLoad(index, share int) {
	sentBytes := shares[share] * v.loads[index].demandBytes
	for sample := range v.sampleCount {
		if _, w := v.computeSampleGain(index, share, sample); w != nil {
			w.bytes -= sentBytes
		}
	}
}
