package utility

import (
	"math"
	"sync"

	"courier/internal/scheduler/tune"
)

// Times are in units of the fleet's median delay, and quantized by their square root.
const (
	tickCount    = 128
	ticksPerRoot = 32
	neverTick    = tickCount - 1
	agesPerRoot  = 24
)

var (
	costExponent   = tune.Get("exponent", 3)
	linearCost     = tune.Get("linear", 0.5)
	costKnee       = tune.Get("knee", 1000)
	kneeSlope      = tune.Get("kneeslope", 0.5)
	fallbackDelays = tune.Get("fallback", 1)
)

// tick is a quantized time from now.
type tick uint8

func convertDelays(delays float32) tick {
	if delays <= 0 {
		return 0
	}
	return tick(min(math.Ceil(ticksPerRoot*math.Sqrt(float64(delays))), neverTick))
}

// costCurve is, for a file of one age, the expected cost per byte that is added if its present holders
// complete it at each tick instead of now.
type costCurve [tickCount]float32

// computeCostRate returns the cost of one more unit of time for a file of the given latency.
func computeCostRate(latency float64) float64 {
	if latency > costKnee {
		return computeCostRate(costKnee) * math.Pow(latency/costKnee, kneeSlope)
	}
	return linearCost + math.Pow(latency, costExponent)
}

// newCostCurve discounts each instant by the probability that no copy made in a later contact has
// arrived by then.
func newCostCurve(age float64) *costCurve {
	var curve costCurve
	for t := 1; t < tickCount; t++ {
		start, end := math.Pow(float64(t-1)/ticksPerRoot, 2), math.Pow(float64(t)/ticksPerRoot, 2)
		middle := (start + end) / 2
		survival := math.Exp(-math.Pow(middle/fallbackDelays, tune.Get("fshape", 1)))
		curve[t] = curve[t-1] + float32(computeCostRate(age+middle)*survival*(end-start))
	}
	return &curve
}

var costCurves = func() (curves [512]func() *costCurve) {
	for i := range curves {
		curves[i] = sync.OnceValue(func() *costCurve { return newCostCurve(math.Pow(float64(i)/agesPerRoot, 2)) })
	}
	return curves
}()

func getCostCurve(age float32) *costCurve {
	return costCurves[int(min(agesPerRoot*math.Sqrt(float64(age)), float64(len(costCurves)-1)))]()
}
