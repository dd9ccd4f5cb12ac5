package utility

import "math"

// journal/backlog-order.md has the effect of these values.
const (
	// A station has spare capacity while under saturatedCutShare of its link bytes are in contacts that
	// end during a transfer. The exponent of age in its ranks then rises to maxAgeExponent at spareCutShare.
	saturatedCutShare = 0.8
	spareCutShare     = 0.5
	maxAgeExponent    = 4
	// Ages under lateDelays median delays count as equal.
	lateDelays = 4
)

// ageOrder moves a station's ranking towards oldest first. With spare capacity, a backlog comes from a
// gap between contacts and drains at once, so a backup of the oldest file delays no queue. The zero
// value changes no rank.
type ageOrder struct {
	exponent               float64
	lateHours, oldestHours float32
}

func (p *planner) computeAgeOrder() (order ageOrder) {
	// Links are also idle when disks are the limit.
	if !p.policy.isStation() || float32(p.policy.scheduler.FileBytes()) > freeDiskShare*p.prices.quotaBytes {
		return order
	}
	var idleShare weightedMean
	for _, visit := range p.policy.scheduler.Visits() {
		if visit.IsCut {
			idleShare.addValue(0, float32(visit.LinkBytes))
		} else {
			idleShare.addValue(1, float32(visit.LinkBytes))
		}
	}
	cutShare := 1 - float64(idleShare.getMean())
	order.exponent = maxAgeExponent * computeRamp(cutShare, saturatedCutShare, spareCutShare)
	order.lateHours = lateDelays * float32(p.policy.model.DelayHours())
	order.oldestHours = order.lateHours
	for i := range p.snapshot.cohorts {
		order.oldestHours = max(order.oldestHours, p.snapshot.cohorts[i].ageHours)
	}
	return order
}

// getFactor returns the factor, at most 1, on the rank of l.
func (o ageOrder) getFactor(l *load) float64 {
	return math.Pow(float64(max(l.precedence, o.lateHours)/o.oldestHours), o.exponent)
}

// computeRamp returns 0 up to start, 1 from end, and interpolates between them.
func computeRamp(value, start, end float64) float64 { return min(max((value-start)/(end-start), 0), 1) }
