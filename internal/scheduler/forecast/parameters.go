package forecast

// One set of values serves every fleet. journal/utility-forecast.md has the effect of each.
const (
	daily               int     = 0
	arrivalClock        int     = 0
	priorDepartureCount float64 = 4
	storm               float64 = 0
	stratify            int     = 0
	convoys             int     = 0
	mirror              int     = 0
	smooth              float64 = 0
	firstFlag           int     = 0
	quickRoute          int     = 0
	stopCap             int     = 2
	poolRates           int     = 0
	fineExposure        float64 = 1.5
	coarseFeeder        int     = 0
	common              int     = 0
	commonQ             float64 = 0.5
	minShare            float64 = 0
	// The prior of every duration is log-logistic.
	priorMedianHours float64 = 12
	priorShape       float64 = 1.3
	// priorExposure is the weight of a prior, in observed durations.
	priorExposure float64 = 1.5
	// priorEventCount is the weight of a kind's rates against one relay's own, in events.
	priorEventCount float64 = 5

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
