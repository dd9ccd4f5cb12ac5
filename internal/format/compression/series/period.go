package series

import (
	"math/bits"
	"slices"
)

const (
	// maxPeriod is the longest row, trace or frame of channels that findPeriods detects.
	maxPeriod = 16384
	// findPeriods compares probeCount words of 64 signs with the signs before them.
	probeCount = 32
	// Among that many independent signs, an excess of minExcessCount is five standard deviations.
	minExcessCount = 113
	// A series below minPeriodicLength gains less than the search costs.
	minPeriodicLength = 8192
)

// adjacentLags select the samples just before the predicted one.
var adjacentLags = []int{groupLength, 2 * groupLength, 3 * groupLength, 4 * groupLength}

// chooseLags returns the lags of the groups that predict values best, in order of importance.
func (f *fitter) chooseLags(values []int64) []int {
	if len(values) < minPeriodicLength {
		return adjacentLags
	}
	lags := []int{groupLength}
	for _, period := range f.findPeriods(values) {
		lags = append(lags, period+groupLength/2)
	}
	if len(lags) == 1 {
		return adjacentLags
	}
	lags = append(lags, adjacentLags[1:]...)[:maxGroupCount]
	start := max(slices.Max(lags), historyLength)
	p, periodicBits := f.fitPredictor(values, start, len(values), lags)
	if _, adjacentBits := f.fitPredictor(values, start, len(values), adjacentLags); periodicBits < adjacentBits {
		return lags[:p.groupCount]
	}
	return adjacentLags
}

// findPeriods returns up to two distances at which the errors of a short predictor are correlated,
// such as the width of an image. It correlates only their signs, 64 at a time.
func (f *fitter) findPeriods(values []int64) (periods []int) {
	const wordsPerProbe = 8
	var signBuffer [maxPeriod/64 + probeCount*wordsPerProbe + 1]uint64
	signs := signBuffer[:min(len(signBuffer), (len(values)-historyLength)/64)]
	start := (historyLength + len(values) - 64*len(signs)) / 2
	p, _ := f.fitPredictor(values, start, start+64*len(signs), adjacentLags[:1])
	var sums [64]int64
	for i := range 64 * len(signs) {
		if i%64 == 0 {
			sumGroups(sums[:], p.groups[:1], values, start+i)
		}
		// An exact prediction takes a pseudorandom sign, so that flat areas correlate with nothing.
		doubledError := 2*(values[start+i]-sums[i%64]>>fractionBits) - int64(bits.OnesCount32(uint32(i)*0x9e3779b9)&1)
		signs[i/64] |= uint64(doubledError) >> 63 << (i % 64)
	}

	periodWordCount := min(maxPeriod/64, len(signs)/2)
	var excessBuffer [maxPeriod]int16
	excessCounts := excessBuffer[:64*periodWordCount] // by period
	for probe := range probeCount {
		index := periodWordCount + probe*(len(signs)-1-periodWordCount)/probeCount
		var shifted [64]uint64
		for shift := range shifted {
			shifted[shift] = signs[index]>>shift | signs[index+1]<<(64-shift)
		}
		for distance := range periodWordCount {
			earlier, counts := signs[index-distance], (*[64]int16)(excessCounts[64*distance:])
			for shift, word := range &shifted {
				counts[shift] += int16(bits.OnesCount64(word ^ earlier))
			}
		}
	}
	for period, count := range excessCounts {
		excessCounts[period] = max(count-probeCount*32, probeCount*32-count)
	}

	clear(excessCounts[:2*groupLength+groupLength/2]) // adjacent groups reach these
	for len(periods) < 2 && slices.Max(excessCounts) >= minExcessCount {
		period := slices.Index(excessCounts, slices.Max(excessCounts))
		periods = append(periods, period)
		clear(excessCounts[period-groupLength/2 : min(period+groupLength/2+1, len(excessCounts))])
	}
	return periods
}
