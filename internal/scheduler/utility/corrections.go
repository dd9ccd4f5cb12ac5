package utility

import (
	"math"

	"courier/internal/scheduler/booking"
)

// computeAgeFactor favors old files that are not delivered yet. Under congestion prices make up most of a
// cost, and the gains of all ages are nearly equal.
func (m *market) computeAgeFactor(l *load, o outlook) float32 {
	exponent := m.relayAgeExponent
	if m.isStation() {
		exponent = m.stationAgeExponent
	}
	return computePower(1+l.ageHours/m.costs.ScaleHours, exponent*(1-o.deliveredShare))
}

// computeBackupDiscount keeps the backups of old files from creating the queue that makes files old.
// queueHours is the station's queue of first copies, or 0 at a relay.
func (m *market) computeBackupDiscount(l *load, o outlook, queueHours float32) float32 {
	const maxQueueExponent = 1.5
	scaleHours := m.costs.ScaleHours
	// A sample assumes that no later contact carries a backup, so it underestimates a queue's life.
	factor := computePower(max(1-o.coveredShare, 1e-3), min(m.queueWeight*queueHours/scaleHours, maxQueueExponent))
	if !m.isStation() && m.peer != m.model.Base {
		factor /= 1 + m.rivalWeight*m.countRivalCopies(l.cohort)
	}

	// A file that is probably delivered does not age while its ack cannot have returned.
	if blindHours := min(l.ageHours, m.baseReportHours) - scaleHours; blindHours > 0 {
		computeDelayCost := func(ageHours float32) float32 {
			u := booking.Urgency{AgeHours: ageHours, Weight: 1}
			return m.costs.ComputeCost(u, 2*scaleHours) - m.costs.ComputeCost(u, scaleHours)
		}
		factor *= computeDelayCost(l.ageHours-o.deliveredShare*blindHours) / computeDelayCost(l.ageHours)
	}
	return factor
}

// countRivalCopies returns the number of copies of c on third relays that are as close to the base as the peer.
func (m *market) countRivalCopies(c *cohort) (count float32) {
	peerHopCount := m.getHopCount(m.peer)
	if m.model.Nodes[m.peer].MayMeetBase() {
		peerHopCount = 1
	}
	for _, holder := range c.members {
		if holder.node != m.self && holder.node != m.peer && m.getHopCount(holder.node) <= peerHopCount {
			count += float32(holder.count) / float32(c.missingCount)
		}
	}
	return count
}

// getPeerDiskPrice returns the mean price of a byte on the peer's disk.
func (m *market) getPeerDiskPrice() (price float32) {
	for _, s := range m.samples {
		price += s.peerDiskPrice / float32(len(m.samples))
	}
	return price
}

func computePower(base, exponent float32) float32 {
	return float32(math.Pow(float64(base), float64(exponent)))
}
