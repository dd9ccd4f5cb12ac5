package compression

import (
	"math"
	"slices"
)

// findGain returns the factor by which an instrument multiplied its integer counts to get the float32
// values of probes, or zero if most values have no such factor.
func findGain(probes []probe) float64 {
	const minValueCount = 32
	const rounding = 1.0 / (1 << mantissaBits) // bounds the relative error of a float32
	magnitudes := make([]float64, 0, len(probes)*probeLength)
	for i := range probes {
		for _, value := range &probes[i].values {
			magnitudes = append(magnitudes, math.Abs(value))
		}
	}
	slices.Sort(magnitudes)
	if magnitudes = slices.Compact(magnitudes); len(magnitudes) < minValueCount {
		return 0
	}

	// The closest of the typical values are one count apart. Headers supply the smallest and the largest values.
	closest := len(magnitudes) / 4
	for i := closest; i < len(magnitudes)*3/4; i++ {
		if magnitudes[i]-magnitudes[i-1] < 0.75*(magnitudes[closest]-magnitudes[closest-1]) {
			closest = i
		}
	}
	gap, gapError := magnitudes[closest]-magnitudes[closest-1], 2*rounding*magnitudes[closest]
	low, high := gap-gapError, gap+gapError

	// Each value whose count is unambiguous narrows the interval, which settles the counts of larger values.
	matchCount := 0
	for _, magnitude := range magnitudes {
		halfStep := math.Ldexp(rounding, getBitLength(magnitude)-1)
		count := math.Ceil((magnitude - halfStep) / high)
		if count > 0 && count == math.Floor((magnitude+halfStep)/low) {
			low = max(low, (magnitude-halfStep)/count)
			high = min(high, (magnitude+halfStep)/count)
			matchCount++
		}
	}
	if matchCount < len(magnitudes)*2/3 {
		return 0
	}
	gain := (low + high) / 2
	if single := float64(float32(gain)); low <= single && single <= high {
		return single // most instruments compute in single precision
	}
	return gain
}
