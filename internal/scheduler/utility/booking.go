package utility

import (
	"slices"

"courier/internal/format/manifest"
"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

var (
	tBook    = forecast.Tune("BOOK", 1)
tExp = forecast.Tune("EXP", 2.5)
tFirst = forecast.Tune("FIRST", 1)
	tSoft    = forecast.Tune("SOFT", 0.3)
	tTrust   = forecast.Tune("TRUST", 0.95)
	tVisit   = forecast.Tune("VISIT", 0.99)
	tForeign = forecast.Tune("FOREIGN", 0.2)
	tInd     = forecast.Tune("IND", 1)
	tPool    = forecast.Tune("POOL", 1)
	tCap     = forecast.Tune("CAP", 1)
	tUnload  = forecast.Tune("UNLOAD", 1)
)

// exitQueue is the schedule of one uplink.
type exitQueue struct {
	freeBytes forecast.Curve
	// openShare is the probability that the selected cohort gets each slot.
	openShare forecast.Curve
	// absence is the probability that no holder has brought the selected cohort.
	absence      forecast.Curve
	wholeAbsence forecast.Curve
	weight       float32
}

type booking struct {
spare []forecast.Curve
price float32
	exits []exitQueue
	// used has the exits at which the selected cohort may be present.
	used      []int
	poolShare forecast.Curve
}

var ones = forecast.Curve{1, 1, 1, 1, 1, 1, 1, 1}

func (v *valuation) hasExits() bool { return len(v.model.Exits) > 0 && tBook > 0 }

func (v *valuation) resetBooking() {
	v.exits = v.exits[:0]
	for i := range v.model.Exits {
		exit := &v.model.Exits[i]
		q := exitQueue{freeBytes: exit.Bytes, absence: ones, wholeAbsence: ones}
		foreignBytes := v.queues[exit.Node].foreignBytes / foreignShare * tForeign
		for k := range q.freeBytes {
			q.freeBytes[k] *= tCap
			bytes := min(foreignBytes, q.freeBytes[k])
			q.freeBytes[k], foreignBytes = q.freeBytes[k]-bytes, foreignBytes-bytes
		}
		v.exits = append(v.exits, q)
	}
	var total float32
	for i := range v.model.Nodes {
		if n := &v.model.Nodes[i]; n.Uplink == nil && int32(i) != v.model.Base {
			for _, visits := range n.Reach.Exits {
				v.exits[visits.Exit].weight += visits.Presence[5]
				total += visits.Presence[5]
			}
		}
	}
	for i := range v.exits {
		v.exits[i].weight /= max(total, 1e-6)
	}
	v.used = v.used[:0]
}

func (v *valuation) computePresence(visits *forecast.ExitVisits, node int32, queuedBytes float32) (presence forecast.Curve) {
	if v.model.Nodes[node].Uplink != nil {
		return ones
	}
	queue := 1 + tUnload*queuedBytes/v.directQueueRatio
	for k, share := range &visits.Presence {
		presence[k] = tVisit * share * visits.Bytes[k] / (visits.Bytes[k] + queue*share)
		if share == 0 {
			presence[k] = 0
		}
	}
	return presence
}

// computeRisk returns the probability that the exit has not delivered by each horizon.
func (q *exitQueue) computeRisk(absence *forecast.Curve) (risk forecast.Curve) {
	var arrival float32
	for k := range risk {
		arrival = max(arrival, (1-absence[k])*q.openShare[k])
		risk[k] = 1 - tTrust*arrival
	}
	return risk
}

// locateCohort finds the slots that are open to c, and the exits that its holders reach.
func (v *valuation) locateCohort(c *cohort) {
	for _, index := range v.used {
		v.exits[index].absence, v.exits[index].wholeAbsence = ones, ones
	}
	v.used, v.poolShare = v.used[:0], forecast.Curve{}
	for i := range v.exits {
		q, exit := &v.exits[i], &v.model.Exits[i]
		var best float32
		for k := range q.openShare {
			q.openShare[k] = exit.Availability[k] * min(q.freeBytes[k]/(1+c.missingBytes+tSoft*exit.Bytes[k]), 1)
			best = max(best, q.openShare[k])
			v.poolShare[k] += q.weight * best
		}
	}
	for i := range c.members {
		holder := &c.members[i]
		exits := v.model.Nodes[holder.node].Reach.Exits
		for j := range exits {
			q := &v.exits[exits[j].Exit]
			if !slices.Contains(v.used, exits[j].Exit) {
				v.used = append(v.used, exits[j].Exit)
			}
			share := float32(holder.count) / float32(c.missingCount)
			for k, presence := range v.computePresence(&exits[j], holder.node, v.getQueueBytes(holder.node)) {
				if q.absence[k] *= 1 - share*presence; holder.count == c.missingCount && holder.node != v.peer {
					q.wholeAbsence[k] *= 1 - presence
				}
			}
		}
	}
}

// bookCohort takes the slots of the located cohort.
func (v *valuation) bookCohort(c *cohort) {
	var arrivals [64]float32
	previousRisk := float32(1)
	for k := range forecast.Horizons {
		risk, totalWeight := float32(1), float32(0)
		var weights [64]float32
		for i, index := range v.used {
			q := &v.exits[index]
			share := (1 - q.absence[k]) * q.openShare[k]
			arrivals[i] = max(arrivals[i], share)
			risk *= 1 - arrivals[i]
			weights[i] = share * v.model.Exits[index].Bytes[k]
			totalWeight += weights[i]
		}
		if totalWeight > 0 {
			for i, index := range v.used {
				q := &v.exits[index]
				q.freeBytes[k] = max(q.freeBytes[k]-c.missingBytes*(previousRisk-risk)*(weights[i]/totalWeight), 0)
			}
		}
		previousRisk = risk
	}
}

// computeAddedArrival returns the probability that node delivers the located cohort if no whole holder's visit of an exit does.
func (v *valuation) computeAddedArrival(node int32, queuedBytes float32, isWhole bool) (arrival forecast.Curve) {
	reach, risk := &v.model.Nodes[node].Reach, ones
	for j := 0; j < len(reach.Exits) && !isWhole; j++ {
		q := &v.exits[reach.Exits[j].Exit]
		absence := q.wholeAbsence
		for k, presence := range v.computePresence(&reach.Exits[j], node, queuedBytes) {
			absence[k] *= 1 - presence
		}
		before, after := q.computeRisk(&q.wholeAbsence), q.computeRisk(&absence)
		for k := range risk {
			risk[k] *= after[k] / before[k]
		}
	}
	indirect, indirectQueue := &reach.Indirect, 1+queuedBytes/v.indirectQueueRatio
	for k := range arrival {
		handOff := tInd * v.queues[node].handOffTrust * indirect.Probability[k] * indirect.Bytes[k] / (indirect.Bytes[k] + indirectQueue)
if node == v.peer {
handOff = min(handOff*tPeerInd/tInd, 0.95)
}
		arrival[k] = 1 - risk[k]*(1-handOff*(1-tPool+tPool*v.poolShare[k]))
	}
	return arrival
}

var tSamples = forecast.Tune("SAMPLES", 1)
var tUp = forecast.Tune("UP", 0)
var tUpCap = forecast.Tune("UPCAP", 24)
var tUpW = forecast.Tune("UPW", 1)

func (p *planner) computeWaitElsewhere(c *cohort) float32 {
	hours := tUpCap
	for i := range c.members {
		m := &c.members[i]
		if u := p.model.Nodes[m.node].Uplink; u != nil && m.node != p.valuation.self && u.IsUp() {
			share := float32(m.count) / float32(c.missingCount)
			hours = min(hours, share*u.QueueBytes/u.BytesPerHour+(1-share)*tUpCap)
		}
	}
	return tUpW * hours
}

// planUplink ranks by the booked wait.
func (p *planner) planUplink() {
	v := &p.valuation
	p.beginValuation(p.contact)
	for _, c := range p.snapshot.sortByPrecedence() {
		v.enqueueCohort(c)
		v.locateCohort(c)
		if c.demand.Count > 0 {
			risk := ones
			for _, index := range v.used {
				if v.model.Exits[index].Node != v.self {
					for k, r := range v.exits[index].computeRisk(&v.exits[index].absence) {
						risk[k] *= r
					}
				}
			}
			var hours float32
			for k := 1; k < len(risk); k++ {
				hours += (risk[k] + risk[k-1]) / 2 * (min(v.stretch*forecast.Horizons[k], tUpCap) - min(v.stretch*forecast.Horizons[k-1], tUpCap))
			}
			class := scheduler.ClassGain
			if c.priority == manifest.PriorityUrgent {
				class = scheduler.ClassUrgent
			}
			p.queueCohort(c, class, reasonDelivery, c.getPrecedence()+tUpW*hours)
		}
		v.bookCohort(c)
	}
}

var tLambda = forecast.Tune("LAMBDA", 0)
var tUnf = forecast.Tune("UNF", 1)
var tPrice = forecast.Tune("PRICE", 1)
var tPeerInd = forecast.Tune("PIND", 1)
var tRunway = forecast.Tune("RUNWAY", 0)
var tMinGain = forecast.Tune("MINGAIN", 0)

func (v *valuation) priceUplinks(cohorts []*cohort) {
	if !v.hasExits() || tLambda == 0 {
		return
	}
	var age forecast.Mean
	for _, c := range cohorts {
		v.enqueueCohort(c)
		v.locateCohort(c)
		v.bookCohort(c)
		age.Add(c.ageHours, c.missingBytes)
	}
	v.spare = v.spare[:0]
	for i := range v.exits {
		var spare forecast.Curve
		for k := range spare {
			spare[k] = v.exits[i].freeBytes[k] / (1 + v.model.Exits[i].Bytes[k])
			if u := v.model.Nodes[v.model.Exits[i].Node].Uplink; u != nil && tRunway > 0 {
				r := u.QueueBytes / u.BytesPerHour / tRunway
				spare[k] = 1 / (1 + r*r)
			}
		}
		v.spare = append(v.spare, spare)
	}
	for i := range v.queues {
		v.queues[i].bytes = 0
	}
	v.resetBooking()
	v.price = 0
	for _, cost := range v.computeCosts(age.Get(0)) {
		v.price += tLambda * cost
	}
}

func (v *valuation) computeRelief() (relief float32) {
	if !v.hasExits() || tLambda == 0 {
		return 0
	}
	reach := &v.model.Nodes[v.peer].Reach
	for j := range reach.Exits {
		q := &v.exits[reach.Exits[j].Exit]
		absence := q.wholeAbsence
		for k, presence := range v.computePresence(&reach.Exits[j], v.peer, v.peerQueueWeight*v.queues[v.peer].bytes) {
			absence[k] *= 1 - presence
		}
		before, after := q.computeRisk(&q.wholeAbsence), q.computeRisk(&absence)
		var previous, sum float32
		for k := range before {
			added := 1 - after[k]/before[k]
			sum += max(added-previous, 0) * v.spare[reach.Exits[j].Exit][k] * v.wholeRisk[k] * v.shortfall[k]
			previous = max(previous, added)
		}
		relief = max(relief, sum)
	}
	return v.price * relief
}
