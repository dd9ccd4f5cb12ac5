package forecast

// One set of values serves every fleet. journal/utility-forecast.md has the effect of each.
const (
	// The prior of every duration is log-logistic.
	priorMedianHours float64 = 12
	priorShape       float64 = 1.3
	// priorExposure is the weight of a prior, in observed durations.
	priorExposure float64 = 1.5
	// priorEventCount is the weight of a kind's rates against one relay's own, in events.
	priorEventCount float64 = 5
	// priorHourlyCount is the weight of the prior rate of one hour of the day, in contacts.
	priorHourlyCount float64 = 8

	// failureProbability covers what no history shows, such as a damaged disk or false custody.
	failureProbability float64 = 0.03
	// horizonDelays ends a sample, in multiples of the median delay.
	horizonDelays float64 = 16

	// A hand-off competes with the receiver's own load, and such congestion affects all relays at
	// once. So the share that reaches the base is the same in sample i of every relay: 0 with
	// handoffFailureProbability, and otherwise uniform up to maxHandoffShare.
	handoffFailureProbability float64 = 0.25
	maxHandoffShare           float64 = 1
)
