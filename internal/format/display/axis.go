package display

import (
	"math"
	"strconv"
)

// Unit is a unit of a chart's axis. Size is in the unit of the data.
type Unit struct {
	Name string
	Size float64
}

// The units of the quantities that charts show, in ascending order.
var (
	SecondUnits   = []Unit{{"s", 1}, {"min", 60}, {"h", 3600}, {"days", 86400}}
	ByteUnits     = []Unit{{"B", 1}, {"kB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}}
	FractionUnits = []Unit{{"%", 0.01}}
	CountUnits    = []Unit{{"", 1}}
)

// Axis runs from 0 over IntervalCount intervals, each a round whole number of its unit.
type Axis struct {
	Unit          Unit
	IntervalCount int
	step          float64
}

// NewAxis returns the finest axis of at most maxIntervalCount intervals that includes maxValue.
func NewAxis(units []Unit, maxValue float64, maxIntervalCount int) Axis {
	unit, countLimit := units[0], float64(maxIntervalCount)
	for _, candidate := range units {
		if maxValue >= countLimit*candidate.Size {
			unit = candidate
		}
	}
	top := max(maxValue/unit.Size, 1)
	magnitude, step := math.Pow10(int(math.Log10(max(top/countLimit, 1)))), 0.0
	for _, multiple := range []float64{10, 5, 2, 1} {
		if multiple*magnitude*countLimit >= top {
			step = multiple * magnitude
		}
	}
	return Axis{Unit: unit, IntervalCount: int(math.Ceil(top / step)), step: step}
}

// GetLimit returns the end of the axis in the unit of the data.
func (a Axis) GetLimit() float64 { return float64(a.IntervalCount) * a.step * a.Unit.Size }

// IterateTicks yields each tick's position as a fraction of the axis, and its label without the unit.
func (a Axis) IterateTicks(yield func(fraction float64, label string) bool) {
	for index := range a.IntervalCount + 1 {
		if !yield(float64(index)/float64(a.IntervalCount), strconv.FormatFloat(float64(index)*a.step, 'f', 0, 64)) {
			return
		}
	}
}
