package utility

// One set of values serves every fleet. Times are multiples of the time scale, which each node
// learns. journal/utility-ranking.md and journal/link-and-disk-price.md have the effect of each.
const (
	// One more unit of time costs linearCost + min(latency, maxRateLatency)^costExponent per byte.
	// The limit keeps a slight risk to very old files from displacing new ones.
	linearCost     float64 = 0.5
	costExponent   float64 = 3
	maxRateLatency float64 = 5
	// The fallback time is the mean time in which a copy that the sender does not know of would arrive.
	// It is shorter when the peer is the base, because copies made behind the sender are on their way.
	relayFallbackTime float64 = 1.5
	baseFallbackTime  float64 = 0.5

	// The time scale is the largest of three weighted times: the fleet's median delay, the mean age of
	// the bytes that the base is known to lack, and the age of that knowledge.
	delayWeight   float32 = 0.8
	backlogWeight float32 = 0.6
	newsWeight    float32 = 0.1
	// A station adds the weighted mean time for which its unsettled bytes have been waiting for their
	// first copy. A longer scale favors first copies over backups, which a queue needs to drain.
	queueWeight float32 = 3
	// A relay that does not meet both a station and the base multiplies the scale by legScaleFactor,
	// because it decides on one leg of the trip. That favors the files that are becoming late.
	legScaleFactor float32 = 0.65

	// A capacity factor corrects for the rollouts' order, oldest first: a relay in fact first delivers
	// what no other relay will bring, which makes better use of a window. A station also counts on
	// relays passing their excess to each other.
	relayCapacityFactor   float32 = 1.2
	stationCapacityFactor float32 = 1.45
	// partialCredit is the value of pieces that do not complete a file, relative to those that do.
	partialCredit float32 = 0.5
	bulkWeight    float32 = 0.05

	// The least gain per byte for which a node sends to a relay.
	stationPrice float64 = 0.05
	// forwardPrice applies if the peer is closer to the base than the sending relay.
	forwardPrice float64 = 0.05
	// Otherwise carrierPrice applies if the sender meets both a station and the base. Files on other
	// relays depend on which relay meets which next, so spreading them has the lower lateralPrice.
	carrierPrice float64 = 1.6
	lateralPrice float64 = 0.05
	// Those prices are 0 while at most idleCutShare of the fleet's contacts end during a transfer,
	// because flooding is then fastest and uses little link time. They apply in full from busyCutShare.
	idleCutShare float64 = 0.2
	busyCutShare float64 = 0.35
	// A relay's disk is free up to freeDiskShare. Beyond it a transfer must remove a share of its
	// files' possible cost, which rises to fullDiskPrice.
	freeDiskShare float32 = 0.5
	fullDiskPrice float32 = 0.6

	// A file is overdue after overdueDelays median delays, not counting the time, up to
	// maxNewsHours, for which the base has not been heard of.
	overdueDelays float32 = 6
	maxNewsHours  float32 = 168
	// guaranteedShare of a station's bytes goes to overdue files, whatever their holders claim.
	guaranteedShare float32 = 0.03
	// After a burst of one contact's capacity, or maxUrgentBurstBytes, urgent files get
	// urgentBytesRatio bytes for each byte of other files.
	urgentBytesRatio    float64 = 4
	maxUrgentBurstBytes float64 = 16e9
	// guaranteedDiskShare of a relay's quota is available to overdue files in each idle contact.
	guaranteedDiskShare float32 = 0.005
	// Without minHistoryHours of contact history the forecast is not trusted to withhold a transfer
	// from an idle link; the price of a disk applies after minDiskHistoryHours.
	minHistoryHours     float64 = 24
	minDiskHistoryHours float64 = 1

	stationSampleCount int = 96
	relaySampleCount   int = 24
	// A typical contact carries about cohortsPerContact cohorts in plansPerContact plans, unless the
	// inventory would then be split into more than maxCohortCount.
	cohortsPerContact float32 = 8
	plansPerContact   float32 = 1.5
	maxCohortCount    float32 = 256
)
