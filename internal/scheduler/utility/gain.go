package utility

import (
	"math"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler/booking"
	"courier/internal/scheduler/forecast"
)

// quote is a member of a cohort with its route in one future.
type quote struct {
	*member
	booking.Route
}

// quoteBuffers is the memory that [market.valueCopies] reuses.
type quoteBuffers struct {
	// bySample has the quotes of all members in the first sample, then in the second, and so on.
	bySample []quote
	sorted   []quote
	// totalCosts has the sum over the samples for each member.
	totalCosts []float32
}

// insertSorted adds q to b.sorted, which ascends by cost.
func (b *quoteBuffers) insertSorted(q quote) {
	b.sorted = append(b.sorted, q)
	for i := len(b.sorted) - 1; i > 0 && b.sorted[i].Cost < b.sorted[i-1].Cost; i-- {
		b.sorted[i], b.sorted[i-1] = b.sorted[i-1], b.sorted[i]
	}
}

// outlook is what becomes of a cohort.
type outlook struct {
	// cost is the expected cost of a byte.
	cost float32
	// coveredShare is the probability that the cohort needs nothing more from its station, and
	// deliveredShare that the base already has it.
	coveredShare, deliveredShare float32
}

// copyOption is a choice of pieces for the peer.
type copyOption struct {
	count int
	// peer is the peer as a member, once it has the pieces.
	peer member
	// gain is the cost that one byte of the pieces saves.
	gain float32
}

// valueCopies sets the gain of each option, and returns the mean shares of l without any.
func (m *market) valueCopies(l *load, options []copyOption) (mean outlook) {
	b, weight := &m.quotes, 1/float32(len(m.samples))
	primaryCost := m.collectQuotes(l)
	failures := failureModel{missingCount: l.missingCount, fallbackCost: m.costs.ComputeCost(l.urgency, booking.Never)}
	if m.isStation() {
		failures.correlation = m.failureCorrelation * m.measureIndependence(l.cohort)
	}
	for sampleIndex, s := range m.samples {
		b.sorted = b.sorted[:0]
		for i, q := range b.bySample[sampleIndex*len(l.members):][:len(l.members)] {
			if m.isBystander(q.node) {
				continue
			}
			if m.isWaiting(q.member, b.totalCosts[i] > primaryCost) {
				q.Route = m.costs.ChooseRoute(l.urgency, &s.delayed[q.node])
			}
			if q.Cost < failures.fallbackCost {
				b.insertSorted(q)
			}
		}
		m.addRetry(l)
		before := failures.computeOutlook(b.sorted, quote{})
		mean.coveredShare += weight * before.coveredShare
		mean.deliveredShare += weight * before.deliveredShare
		peerRoute := m.costs.ChooseRoute(l.urgency, &s.prompt[m.peer])
		for i := range options {
			o := &options[i]
			after := failures.computeOutlook(b.sorted, quote{&o.peer, peerRoute})
			o.gain += weight * (before.cost - after.cost) * float32(l.missingCount) / float32(o.count)
		}
	}
	return mean
}

// addRetry adds a second attempt of the cheapest complete holder to m.quotes.sorted. A route that fails
// delays a file, and does not lose it.
func (m *market) addRetry(l *load) {
	for _, q := range m.quotes.sorted {
		if q.count == l.missingCount {
			q.Cost += m.costs.ComputeCost(l.urgency, max(q.ArrivalHours, 0)+m.retryTime*m.costs.ScaleHours) - m.costs.ComputeCost(l.urgency, q.ArrivalHours)
			q.ArrivalHours, q.Reliability = booking.Never, 1
			q.member = &retryMember
			m.quotes.insertSorted(q)
			return
		}
	}
}

// retryMember has every piece, and like a station does not count towards [outlook.coveredShare].
var retryMember = member{count: math.MaxInt}

// collectQuotes fills bySample and totalCosts of m.quotes. The members that complete l at the least
// total cost are its primary copy, and the result is the total cost of the last of them.
func (m *market) collectQuotes(l *load) (primaryCost float32) {
	b := &m.quotes
	b.bySample, b.sorted, b.totalCosts = b.bySample[:0], b.sorted[:0], resize(b.totalCosts, len(l.members))
	clear(b.totalCosts)
	for _, s := range m.samples {
		for i := range l.members {
			q := quote{&l.members[i], m.costs.ChooseRoute(l.urgency, &s.prompt[l.members[i].node])}
			b.bySample = append(b.bySample, q)
			b.totalCosts[i] += q.Cost
		}
	}
	for i := range l.members {
		b.insertSorted(quote{&l.members[i], booking.Route{Cost: b.totalCosts[i]}})
	}
	var indexes piece.IndexSet
	for _, q := range b.sorted {
		primaryCost, indexes = q.Cost, indexes.Union(q.indexes)
		if max(q.count, indexes.Len()) >= l.missingCount {
			break
		}
	}
	return primaryCost
}

// isWaiting reports whether a member sends only after the reaction time. In a sample a backup would leave
// exactly when the primary copy is about to fail, but a real node has to learn of the failure first.
func (m *market) isWaiting(holder *member, isBackup bool) bool {
	if holder.node == m.self {
		return isBackup && m.getHopCount(m.self) > 1
	}
	return holder.isStation() || isBackup && holder.isUpstream
}

// isBystander reports whether, in an encounter of two vehicles, node is a third vehicle that is behind the
// peer and not ahead of this one. Such holders do not count, or each would leave the hand-off to the others.
func (m *market) isBystander(node int32) bool {
	if nodes := m.model.Nodes; node == m.self || nodes[node].IsFixed || nodes[m.self].IsFixed || nodes[m.peer].IsFixed {
		return false
	}
	hopCount := m.getHopCount(node)
	return hopCount < forecast.NoRoute && hopCount > m.getHopCount(m.peer) && hopCount >= m.getHopCount(m.self)
}

// measureIndependence returns 0 if a holder of c has just left this station, and rises to 1 over half a
// time scale. A peer that leaves together with the holders is no remedy for a failure that they share.
func (m *market) measureIndependence(c *cohort) float32 {
	independence := float32(1)
	for _, holder := range c.members {
		if n := &m.model.Nodes[holder.node]; n.Profile.Role == fleet.RoleRelay && holder.node != m.peer && n.HopCount <= m.getHopCount(m.peer) {
			hours := convertToHours(m.contact.Now() - m.contact.Scheduler().GetLastReportTime(n.ID, m.contact.Now()))
			independence = min(independence, 2*hours/m.costs.ScaleHours)
		}
	}
	return independence
}

// failureModel combines the routes of a cohort's holders, each of which can fail.
type failureModel struct {
	missingCount int
	// fallbackCost applies if all routes fail.
	fallbackCost float32
	// correlation is [parameters.failureCorrelation], or 0 for independent failures.
	correlation float32
}

// computeOutlook tries the quotes, and added unless it is empty, in ascending order of cost. Partial
// holdings accumulate until they complete the file. Each completion works with the reliability of its
// routes, and the next one is the backup for it.
func (f *failureModel) computeOutlook(quotes []quote, added quote) (result outlook) {
	missingCount := f.missingCount
	var partial piece.IndexSet
	var partialCount int
	var partialCost, failureCount float32
	partialReliability, remainingShare := float32(1), float32(1)
	for len(quotes) > 0 || added.member != nil {
		var q quote
		isAdded := false
		if added.member != nil && (len(quotes) == 0 || added.Cost <= quotes[0].Cost) {
			q, added, isAdded = added, quote{}, true
		} else {
			q, quotes = quotes[0], quotes[1:]
		}
		if q.count < missingCount {
			union := partial.Union(q.indexes)
			if count := union.Len(); count < missingCount {
				if count > partialCount {
					partialCost += q.Cost * float32(count-partialCount)
					partialReliability *= q.Reliability
					partial, partialCount = union, count
				}
				continue
			}
			q.Reliability *= partialReliability
			partialReliability = 1
		}
		// Prices are paid per piece, and latency is that of the last piece. A cost is about half of each.
		meanCost := (partialCost + q.Cost*float32(missingCount-partialCount)) / float32(missingCount)
		if !isAdded && !q.isStation() {
			q.Reliability /= 1 + f.correlation*failureCount*failureCount
			failureCount++
		}
		share := remainingShare * q.Reliability
		remainingShare -= share
		result.cost += share * (meanCost + q.Cost) / 2
		if !q.isStation() {
			result.coveredShare += share
		}
		if q.ArrivalHours < 0 {
			result.deliveredShare += share
		}
	}
	result.cost += remainingShare * f.fallbackCost
	return result
}
