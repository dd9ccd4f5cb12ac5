package utility

import (
	"slices"

	"courier/internal/scheduler/forecast"
)

// journal/booking-uplinks.md has the effect of these values.
const (
	// uplinkTrust is the probability that an uplink which is up has no long outage.
	uplinkTrust = 0.95
	// foreignShare is the part of a gateway's unknown files that precede a known one.
	foreignShare = 0.1
	// closingShare is the last part of a slot's capacity, over which a cohort's chance of it falls to zero.
	closingShare = 0.3

	// firstCopyBonus, times the congestion, raises the gain of a first copy, which alone adds to the work that keeps the uplinks busy.
	firstCopyBonus = 2
)

var certainty = forecast.Curve{1, 1, 1, 1, 1, 1, 1, 1}

// booking divides the time of the uplinks among the cohorts, the most pressing first. A gateway whose next hours are taken
// by older files is thus worth little to a new one, and one that would be idle is worth much. It is empty without a gateway.
type booking struct {
	// schedules is parallel to [forecast.Model.Exits].
	schedules []uplinkSchedule
	// reached has the schedules of the exits at which a holder of the located cohort is, or will call.
	reached []*uplinkSchedule
	// congestion is [forecast.Model.GetCongestion].
	congestion float32
	// cohortBytes is the size of that cohort.
	cohortBytes float32
}

// uplinkSchedule has one value for the slot that ends at each horizon.
type uplinkSchedule struct {
	*forecast.Exit
	freeBytes forecast.Curve
	// absence is the expected share of the located cohort that no holder has brought. wholeAbsence counts only the
	// holders besides the peer that can complete it alone.
	absence, wholeAbsence forecast.Curve
	// slotBytes and arrival are buffers of [booking.bookCohort].
	slotBytes, arrival float32
}

func (b *booking) hasExits() bool { return len(b.schedules) > 0 }

// resetBooking books a part of the bytes that each gateway stores besides cohorts, such as those of other stations.
func (v *valuation) resetBooking(cohorts []cohort) {
	v.schedules, v.reached, v.congestion = v.schedules[:0], v.reached[:0], v.model.GetCongestion()
	if len(v.model.Exits) == 0 {
		return
	}
	knownBytes := make([]float32, len(v.model.Nodes))
	for i := range cohorts {
		for _, holder := range cohorts[i].members {
			knownBytes[holder.node] += cohorts[i].getBytes(holder.count)
		}
	}
	for i := range v.model.Exits {
		exit := &v.model.Exits[i]
		s := uplinkSchedule{Exit: exit, absence: certainty, wholeAbsence: certainty}
		foreignBytes := foreignShare * max(exit.QueueBytes-knownBytes[exit.Node], 0)
		for k, bytes := range &exit.Bytes {
			s.freeBytes[k], foreignBytes = max(bytes-foreignBytes, 0), max(foreignBytes-bytes, 0)
		}
		v.schedules = append(v.schedules, s)
	}
}

// computePresence returns the probability that a byte behind queuedBytes on a node is at an exit during each slot.
func (v *valuation) computePresence(visits *forecast.ExitVisits, node int32, queuedBytes float32) (presence forecast.Curve) {
	if node == v.schedules[visits.Exit].Node {
		return certainty
	}
	for k, share := range &visits.Presence {
		if share > 0 {
			presence[k] = visitTrust * share * visits.Bytes[k] / (visits.Bytes[k] + share*(1+queuedBytes/v.directQueueRatio))
		}
	}
	return presence
}

// locateCohort finds the exits that the holders of c reach.
func (v *valuation) locateCohort(c *cohort) {
	for _, s := range v.reached {
		s.absence, s.wholeAbsence = certainty, certainty
	}
	v.reached, v.cohortBytes = v.reached[:0], c.missingBytes
	for i := range c.members {
		holder := &c.members[i]
		exits := v.model.Nodes[holder.node].Reach.Exits
		for j := range exits {
			s := &v.schedules[exits[j].Exit]
			if !slices.Contains(v.reached, s) {
				v.reached = append(v.reached, s)
			}
			for k, presence := range v.computePresence(&exits[j], holder.node, v.getQueueBytes(holder.node)) {
				s.absence[k] *= 1 - presence*float32(holder.count)/float32(c.missingCount)
				if holder.count == c.missingCount && holder.node != v.peer {
					s.wholeAbsence[k] *= 1 - presence
				}
			}
		}
	}
}

// computeOpening returns the probability that s has time for the located cohort in slot k.
func (b *booking) computeOpening(s *uplinkSchedule, k int) float32 {
	return s.Availability[k] * min(s.freeBytes[k]/(1+b.cohortBytes+closingShare*s.Bytes[k]), 1)
}

// computeExitRisk returns the probability that s has not delivered the located cohort by each horizon.
func (b *booking) computeExitRisk(s *uplinkSchedule, absence *forecast.Curve) (risk forecast.Curve) {
	var arrival float32
	for k := range risk {
		arrival = max(arrival, (1-absence[k])*b.computeOpening(s, k))
		risk[k] = 1 - uplinkTrust*arrival
	}
	return risk
}

// computeWholeExitRisk returns the probability that no exit has delivered the located cohort from a whole copy besides the peer's.
func (b *booking) computeWholeExitRisk() forecast.Curve {
	total := certainty
	for _, s := range b.reached {
		for k, risk := range b.computeExitRisk(s, &s.wholeAbsence) {
			total[k] *= risk
		}
	}
	return total
}

// computeAddedArrival returns the share of that risk which the exits of node remove. Two vehicles that are
// bound for one gateway share its queue and its outages, so the second adds little.
func (v *valuation) computeAddedArrival(node int32, queuedBytes float32) (arrival forecast.Curve) {
	exits := v.model.Nodes[node].Reach.Exits
	for j := range exits {
		s := &v.schedules[exits[j].Exit]
		absence := s.wholeAbsence
		for k, presence := range v.computePresence(&exits[j], node, queuedBytes) {
			absence[k] *= 1 - presence
		}
		before, after := v.computeExitRisk(s, &s.wholeAbsence), v.computeExitRisk(s, &absence)
		for k := range arrival {
			arrival[k] = 1 - (1-arrival[k])*after[k]/before[k]
		}
	}
	return arrival
}

// bookCohort takes the time that the located cohort is expected to need. Exits that have it at once share it by their rates.
func (b *booking) bookCohort() {
	for _, s := range b.reached {
		s.arrival = 0
	}
	previousRisk := float32(1)
	for k := range forecast.Horizons {
		risk, totalBytes := float32(1), float32(0)
		for _, s := range b.reached {
			share := (1 - s.absence[k]) * b.computeOpening(s, k)
			s.arrival, s.slotBytes = max(s.arrival, share), share*s.Bytes[k]
			risk, totalBytes = risk*(1-s.arrival), totalBytes+s.slotBytes
		}
		for _, s := range b.reached {
			if s.slotBytes > 0 {
				s.freeBytes[k] = max(s.freeBytes[k]-b.cohortBytes*(previousRisk-risk)*(s.slotBytes/totalBytes), 0)
			}
		}
		previousRisk = risk
	}
}
