package bound

import "courier/internal/evaluation/scenario"

// The range of SearchLoad.
const (
	MinLoad = 1.0 / 16
	MaxLoad = 1024.0
)

// SearchLoad returns the largest multiple of the file sizes of s at which isSustained holds, within
// relativeTolerance. It returns 0 if MinLoad is not sustained, and at most MaxLoad.
func SearchLoad(s *scenario.Scenario, relativeTolerance float64, isSustained func(load float64) bool) float64 {
	low := 1.0
	for !isSustained(low) {
		if low /= 2; low < MinLoad {
			return 0
		}
	}
	for low >= 1 {
		if low >= MaxLoad || s.CheckFactor("load", 2*low) != nil {
			return low
		}
		if !isSustained(2 * low) {
			break
		}
		low *= 2
	}
	return bisect(low, 2*low, relativeTolerance, isSustained)
}

// bisect narrows an interval in which holds(low) is true and holds(high) is false, until its width
// is at most relativeTolerance times high, or 0.001. It returns the lower end.
func bisect(low, high, relativeTolerance float64, holds func(float64) bool) float64 {
	for high-low > max(relativeTolerance*high, 0.001) {
		if middle := (low + high) / 2; holds(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
