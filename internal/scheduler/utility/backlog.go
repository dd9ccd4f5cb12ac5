package utility

import "math"

// After an outage the time scale is long, so the cost rate hardly tells the oldest files from those
// half a day newer. Their rank therefore also grows with age^backlogExponent, from backlogOverdueShare of the
// overdue age up to maxBacklogScales time scales. See journal/backlog-order.md.
const (
	backlogExponent     float64 = 8
	backlogOverdueShare float32 = 0.5
	maxBacklogScales    float32 = 3.5
)

// computeBacklogFactor returns the factor, at least 1, on the rank of l. It changes the order of
// transfers, but not which are worth their price.
func computeBacklogFactor(l *load, scaleHours, overdueHours float32) float64 {
	ratio := min(l.precedence, maxBacklogScales*scaleHours) / max(scaleHours, backlogOverdueShare*overdueHours)
	return math.Pow(float64(max(ratio, 1)), backlogExponent)
}
