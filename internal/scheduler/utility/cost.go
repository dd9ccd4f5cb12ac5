package utility

import (
	"math"
	"sync"
)

// Times and ages are multiples of the time scale, quantized by their square root.
const (
	tickCount    = 128
	ticksPerRoot = 32
	neverTick    = tickCount - 1
	ageCount     = 512
	agesPerRoot  = 24
)

// tick is a quantized time from now. All of the past is tick 0.
type tick uint8

func quantizeTime(time float32) tick {
	if time <= 0 {
		return 0
	}
	return tick(min(math.Ceil(ticksPerRoot*math.Sqrt(float64(time))), neverTick))
}

// costCurve is, for a file of one age, the expected cost per byte that is added if its present holders
// complete it at each tick instead of now.
type costCurve [tickCount]float32

// computeCostRate returns the cost of one more unit of time for a file of the given latency.
func computeCostRate(latency float64) float64 {
	return linearCost + math.Pow(min(latency, maxRateLatency), costExponent)
}

// newCostCurve integrates the cost rate, weighted by the probability that no copy from a later contact
// has arrived yet.
func newCostCurve(age, fallbackTime float64) *costCurve {
	var curve costCurve
	for t := 1; t < tickCount; t++ {
		start, end := square(float64(t-1)/ticksPerRoot), square(float64(t)/ticksPerRoot)
		middle := (start + end) / 2
		curve[t] = curve[t-1] + float32(computeCostRate(age+middle)*math.Exp(-middle/fallbackTime)*(end-start))
	}
	return &curve
}

func square(value float64) float64 { return value * value }

// costTable has the curve of each age, computed on first use.
type costTable [ageCount]func() *costCurve

// The costs for transfers to a relay and to the base.
var relayCosts, baseCosts = newCostTable(relayFallbackTime), newCostTable(baseFallbackTime)

func newCostTable(fallbackTime float64) *costTable {
	var table costTable
	for i := range table {
		table[i] = sync.OnceValue(func() *costCurve { return newCostCurve(square(float64(i)/agesPerRoot), fallbackTime) })
	}
	return &table
}

func (t *costTable) getCurve(age float32) *costCurve {
	return t[int(min(agesPerRoot*math.Sqrt(float64(age)), ageCount-1))]()
}
