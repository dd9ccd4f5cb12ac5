package utility

// parameters are the values that tune the policy. One set serves every fleet, because times are
// multiples of the time scale that each node learns, and prices are in the unit of [booking.Costs].
// journal/path-booking.md has the effect of each.
type parameters struct {
	// stationSampleCount and relaySampleCount are the numbers of futures in a plan.
	stationSampleCount, relaySampleCount int
	// horizon is the length of a future.
	horizon float32
	// maxScaleHours limits the time scale, unless even an empty fleet is slower. The scale would otherwise
	// grow with a backlog, and so tolerate it.
	maxScaleHours float32
	// reactionTime is how long a holder takes to learn that a copy closer to the base has failed.
	reactionTime float32
	// retryTime is the delay that a failed route causes if no other copy arrives.
	retryTime float32

	// A risk is the probability that a contact in a sampled future does not carry a byte that the
	// booking assigns to it, because its sender knows less. It depends on the other end.
	baseRisk, depotRisk, encounterRisk float32
	// failureCorrelation makes each failure of a station's earlier copies predict the next, because relays
	// that leave one after another share a route and its weather.
	failureCorrelation float32

	// linkPrice is the least gain for which a byte is sent. A relay requires lateralPrice instead if
	// the peer is no closer to the base.
	linkPrice, lateralPrice float32
	// fullDiskPrice is added for a peer whose disk is full. It falls with the cube of the used share.
	fullDiskPrice float32

	// queueWeight discounts a station's backups while files wait for their first copy.
	queueWeight float32
	// rivalWeight discounts a hand-off for each copy that is already as close to the base as the peer.
	rivalWeight float32
	// stationAgeExponent and relayAgeExponent favor older files where prices make gains nearly equal.
	stationAgeExponent, relayAgeExponent float32
	// bulkWeight is the cost of a bulk file's latency, relative to a normal file's.
	bulkWeight float32
	// protectionGain is the gain of a byte that works towards a file's loss tolerance.
	protectionGain float32
	// overdueAge is how long a file is known to be undelivered before no holder is trusted.
	overdueAge float32
}

var defaults = parameters{
	stationSampleCount: 8,
	relaySampleCount:   4,
	horizon:            5,
	maxScaleHours:      18,
	reactionTime:       0.6,
	retryTime:          3,
	baseRisk:           0.05,
	depotRisk:          0.15,
	encounterRisk:      0.25,
	failureCorrelation: 2,
	linkPrice:          0.02,
	lateralPrice:       0.15,
	fullDiskPrice:      0.8,
	queueWeight:        6,
	rivalWeight:        0.3,
	stationAgeExponent: 1.2,
	relayAgeExponent:   0.8,
	bulkWeight:         0.2,
	protectionGain:     0.1,
	overdueAge:         6,
}
