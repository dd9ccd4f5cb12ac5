package utility

// parameters calibrate the gains on one kind of link. They were fitted offline on simulated fleets, with and without stays,
// trips, plans and links, and one set serves every fleet. journal/arrival-curves.md and journal/planner-refit.md have the method.
type parameters struct {
	// sampleCount is the number of futures in a forecast.
	sampleCount int

	// A forecast assumes that every node seizes its chances to hand a byte on. These are the shares of that
	// probability that count for this node, for the peer, for another holder, and for a holder that is farther
	// from the base than the peer. With more trust, each holder would leave the hand-off to the others.
	selfTrust, peerTrust, holderTrust, upstreamTrust float32
	// A byte has half of its chance on a path if the queue before it is this multiple of the path's capacity.
	directQueueRatio, indirectQueueRatio float32
	// peerQueueWeight is the share of the peer's queue that precedes a new copy.
	peerQueueWeight float32

	// The cost of an hour's delay grows with a file's age to the power of ageExponent, up to about
	// saturationHours. horizonExponent discounts distant horizons, before which other contacts can act.
	ageExponent, saturationHours, horizonExponent float32

	// fullDiskPrice is the least gain for the last byte of a disk that all pending files would just fill.
	fullDiskPrice float32
}

var (
	stationParameters = parameters{
		sampleCount:        6,
		selfTrust:          0.95,
		peerTrust:          0.61,
		holderTrust:        0.91,
		upstreamTrust:      0.65,
		directQueueRatio:   1.1,
		indirectQueueRatio: 15,
		peerQueueWeight:    0.04,
		ageExponent:        3,
		saturationHours:    47,
		horizonExponent:    1.35,
		fullDiskPrice:      0.001,
	}
	relayParameters = parameters{
		sampleCount:        3,
		selfTrust:          0.85,
		peerTrust:          0.33,
		holderTrust:        0.87,
		upstreamTrust:      0.2,
		directQueueRatio:   2.2,
		indirectQueueRatio: 55,
		peerQueueWeight:    0.19,
		ageExponent:        2.5,
		saturationHours:    75,
		horizonExponent:    0.85,
		fullDiskPrice:      0.021,
	}
)

const (
	// visitTrust is the probability that a forecast visit of the base happens. It keeps a second copy from being
	// worthless when all samples agree.
	visitTrust float32 = 0.99
	// outageProbability is the chance that the relays which leave a station after a given moment are all stopped
	// by one cause, and outageHours the mean length of such a run of departures.
	outageProbability float32 = 0.05
	outageHours       float32 = 12
	// unforeseenRate is the probability per hour that the peer delivers in a way that no forecast shows.
	unforeseenRate float32 = 0.00005
	// knownAgeWeight raises saturationHours for each hour for which a file is known to be undelivered, so
	// that the oldest of a backlog still goes first.
	knownAgeWeight float32 = 0.55
	// maxAckHours is the longest time for which the lack of a report of the base excuses a missing ack.
	maxAckHours float32 = 7 * hoursPerDay
	// savedContactWeight raises a station's gain by this share for a file that no relay is expected to deliver. Unlike a
	// backup, such a copy also saves the link time of a later contact.
	savedContactWeight float32 = 0.9
	// bulkWeight is the cost of a bulk file's latency, relative to a normal file's.
	bulkWeight float32 = 0.2
	// protectionWeight is the gain of a byte that works towards a file's loss tolerance, relative to a first copy.
	protectionWeight float32 = 0.15
	// rivalHours is how much younger a file counts at the base with each doubling of the carriers that hold it.
	rivalHours float32 = 4
)

// These values trade the precision of a plan for CPU time.
const (
	// A contact carries about cohortsPerContact cohorts, unless the inventory would then be split into
	// more than maxCohortCount.
	cohortsPerContact float32 = 6
	maxCohortCount    float32 = 300
	// contactsPerPlan is how many typical contacts' bytes one plan may propose.
	contactsPerPlan float32 = 1.5
	// A forecast serves the contacts with a peer until the report of that peer in it is forecastHours old.
	forecastHours float32 = 1
	// A relay sends a demand below idleShare of a typical contact without a forecast, if the price of the
	// peer's disk is below negligiblePrice.
	idleShare       float32 = 0.3
	negligiblePrice float32 = 0.002
)
