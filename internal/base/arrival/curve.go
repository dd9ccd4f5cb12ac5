package arrival

import (
	"math"
	"slices"
	"sort"

	"courier/internal/fleet"
)

// sample has the latency of a delivered file, or the age of a pending one, which is a lower bound.
type sample struct {
	File
	seconds fleet.Time
}

// survivalCurve is a Kaplan-Meier estimate, with one step for each delivery in ascending order of latency.
type survivalCurve []step

type step struct {
	latency fleet.Time
	// survival is the probability that a file takes longer than latency.
	survival float64
	// batchCount counts the distinct batches of this and all later steps.
	batchCount int
	// effectiveCount is the number of independent deliveries that would be as informative (Kish's formula).
	effectiveCount float64
}

// fitCurve requires samples in ascending order of their seconds. Deliveries within the same
// correlationSeconds are not independent.
func fitCurve(samples []sample, correlationSeconds fleet.Time) survivalCurve {
	curve, deliveryTimes := make(survivalCurve, 0, len(samples)), make([]fleet.Time, 0, len(samples))
	survival := 1.0
	for index, s := range samples {
		if s.DeliveredAt != 0 {
			survival *= 1 - 1/float64(len(samples)-index)
			curve = append(curve, step{latency: s.seconds, survival: survival})
			deliveryTimes = append(deliveryTimes, s.DeliveredAt)
		}
	}
	hasBatch := map[fleet.Time]bool{}
	sizeByGroup, sumOfSquares := map[fleet.Time]float64{}, 0.0
	for index, deliveredAt := range slices.Backward(deliveryTimes) {
		hasBatch[deliveredAt/batchSeconds] = true
		group := deliveredAt / correlationSeconds
		sumOfSquares += 2*sizeByGroup[group] + 1
		sizeByGroup[group]++
		fileCount := float64(len(deliveryTimes) - index)
		curve[index].batchCount = len(hasBatch)
		curve[index].effectiveCount = fileCount * fileCount / sumOfSquares
	}
	return curve
}

// estimateArrival returns false unless minCount batches took longer than the wait so far.
func (c survivalCurve) estimateArrival(now, waitingSince fleet.Time, minCount int) (Estimate, bool) {
	age := now - waitingSince
	first := sort.Search(len(c), func(index int) bool { return c[index].latency > age })
	if first == len(c) || c[first].batchCount < minCount {
		return Estimate{}, false
	}
	survivalAtAge := 1.0
	if first > 0 {
		survivalAtAge = c[first-1].survival
	}
	findQuantile := func(probability float64) fleet.Time {
		target := survivalAtAge * (1 - probability)
		if index := sort.Search(len(c), func(index int) bool { return c[index].survival <= target }); index < len(c) {
			return waitingSince + c[index].latency
		}
		// Files are pending beyond the longest latency. They are assumed to arrive at the mean rate so far.
		last := c[len(c)-1]
		return now + fleet.Time(float64(last.latency-age)*math.Log(1-probability)/math.Log(last.survival/survivalAtAge))
	}
	// The central share q of n observations holds a further one with the probability q*n/(n+1).
	n := c[first].effectiveCount
	tail := max((1-coverage*(n+1)/n)/2, minTailProbability)
	return Estimate{Earliest: findQuantile(tail), Median: findQuantile(0.5), Latest: findQuantile(1 - tail)}, true
}
