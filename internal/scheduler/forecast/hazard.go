package forecast

import "math"

// Durations are binned on a logarithmic scale, so a constant rate per bin is a power-law tail.
const (
	binCount      = 38 // up to 68 days
	binsPerOctave = 3
	unitHours     = 0.25
)

var binStartHours = func() (hours [binCount + 1]float64) {
	for bin := range hours {
		hours[bin] = unitHours * (math.Exp2(float64(bin)/binsPerOctave) - 1)
	}
	return hours
}()

// position is a duration in units of bins.
type position float64

func convertHours(hours float64) position {
	if hours <= 0 {
		return 0
	}
	return position(min(binsPerOctave*math.Log2E*math.Log(1+hours/unitHours), binCount-1e-6))
}

func (p position) split() (bin int, fraction float64) { return int(p), float64(p) - float64(int(p)) }

// observations counts durations that ended with an event or were censored.
type observations struct {
	eventCounts [binCount]float32
	exitCounts  [binCount]float32
	// exitExposures sums the part of its last bin that each duration covered.
	exitExposures [binCount]float32
}

func (o *observations) addDuration(end position, isEvent bool) {
	bin, fraction := end.split()
	o.exitCounts[bin]++
	o.exitExposures[bin] += float32(fraction)
	if isEvent {
		o.eventCounts[bin]++
	}
}

// hazard is the cumulative hazard of a duration at the start of each bin.
type hazard [binCount + 1]float64

// newLogLogistic returns a heavy-tailed prior. weight scales its rate.
func newLogLogistic(medianHours, weight float64) *hazard {
	var h hazard
	for bin, hours := range binStartHours {
		h[bin] = weight * math.Log1p(math.Pow(hours/medianHours, priorShape))
	}
	return &h
}

// fitHazard returns the posterior mean of a piecewise exponential model with a gamma prior per bin.
func (o *observations) fitHazard(prior *hazard) *hazard {
	var h hazard
	var survivorCount float32
	for _, count := range o.exitCounts {
		survivorCount += count
	}
	for bin := range binCount {
		survivorCount -= o.exitCounts[bin]
		eventCount := float64(o.eventCounts[bin]) + priorExposure*(prior[bin+1]-prior[bin])
		h[bin+1] = h[bin] + eventCount/(float64(survivorCount+o.exitExposures[bin])+priorExposure)
	}
	return &h
}

func (h *hazard) evaluateAt(p position) float64 {
	bin, fraction := p.split()
	return h[bin] + fraction*(h[bin+1]-h[bin])
}

// findHours returns the duration at which the cumulative hazard reaches target, or infinity.
func (h *hazard) findHours(target float64) float64 {
	if target >= h[binCount] {
		return math.Inf(1)
	}
	const stride = 6
	low := stride * h.countReached(target, 0, binCount, stride)
	low += h.countReached(target, low, min(low+stride, binCount), 1)
	high := low + 1
	return binStartHours[low] + (target-h[low])/(h[high]-h[low])*(binStartHours[high]-binStartHours[low])
}

// countReached counts the bins first+stride, first+2*stride, ... below end that start at or below target.
// Unlike a binary search, it has no branch that depends on the random target.
func (h *hazard) countReached(target float64, first, end, stride int) (count int) {
	for bin := first + stride; bin < end; bin += stride {
		count += int(^math.Float64bits(target-h[bin]) >> 63)
	}
	return count
}
