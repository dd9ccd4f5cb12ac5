package simulator

import (
	"courier/internal/custody"
	"courier/internal/fleet"
)

// allStationsSeconds is how often a lasting contact compares the facts of all stations, as in a daemon.
const allStationsSeconds = 3600

func (sim *simulation) findRole(id fleet.NodeID) fleet.Role { return sim.roleByID[id] }

// exchangeHellos gives each end the summary of the other. Each sends its hello before it has the peer's.
func (l *link) exchangeHellos() {
	var hellos [2][]byte
	for i, e := range l.listEnds() {
		e.scheduler.PublishHoldings()
		hellos[i] = e.ledger.AppendHello(nil, e.peer.id)
		l.sendControl(len(hellos[i]))
	}
	for i, e := range l.listEnds() {
		var err error
		if e.peerSummary, err = e.ledger.BeginExchange(e.role, e.peer.id, e.peer.role, e.peer.Kind, hellos[1-i]); err != nil {
			panic(err)
		}
	}
}

// openGossip compares the ledgers, which delays the payload by a round trip for each question, and sends what differs.
func (l *link) openGossip() {
	roundTripCount := max(l.compareLedgers(&l.ends[0]), l.compareLedgers(&l.ends[1]))
	l.busyUntilSeconds += float64(roundTripCount) * l.RTTMilliseconds / 1000
	l.exchangeGossip()
}

// compareLedgers has the peer of e answer all its questions, and returns their number.
func (l *link) compareLedgers(e *endpoint) (questionCount int) {
	for question := e.ledger.TakeQuestion(e.peerSummary); question != nil; question = e.ledger.TakeQuestion(e.peerSummary) {
		answer, err := e.peer.ledger.HandleComparison(e.peer.peerSummary, question)
		if err == nil {
			_, err = e.ledger.HandleComparison(e.peerSummary, answer)
		}
		if err != nil {
			panic(err)
		}
		l.sendControl(2*frameBytes + len(question) + len(answer))
		questionCount++
	}
	return questionCount
}

// listMissing returns the records that the peer of e lacks.
func (l *link) listMissing(e *endpoint) (urgent, other []*custody.Record) {
	if e.gossipedRevision == e.ledger.Revision() && !e.peerSummary.HasQuestion() {
		return nil, nil
	}
	e.gossipedRevision = e.ledger.Revision()
	for urgent, other = e.ledger.ListMissing(e.peerSummary); e.peerSummary.HasQuestion(); {
		l.compareLedgers(e)
		moreUrgent, moreOther := e.ledger.ListMissing(e.peerSummary)
		urgent, other = append(urgent, moreUrgent...), append(other, moreOther...)
	}
	return urgent, other
}

func (l *link) sendRecords(e *endpoint, records []*custody.Record) {
	for _, record := range records {
		if l.sendControl(frameBytes + record.PackedBytes()) {
			e.peer.peerSummary.Add(record)
			e.peer.ledger.Merge(record)
		}
	}
	e.peer.ledger.ShareAcks(e.ledger, records)
}

// exchangeGossip gives each end the records that it lacks, the urgent ones of both directions first.
func (l *link) exchangeGossip() {
	var urgent, other [2][]*custody.Record
	for i, e := range l.listEnds() {
		urgent[i], other[i] = l.listMissing(e)
	}
	for i, e := range l.listEnds() {
		l.sendRecords(e, urgent[i])
	}
	for i, e := range l.listEnds() {
		l.sendRecords(e, l.meter.limitThirdPartyHints(other[i]))
	}
	if first := &l.ends[0]; first.peerSummary.CarriesAllStations() && l.getSeconds() >= l.allStationsDueSeconds {
		if l.allStationsDueSeconds = l.getSeconds() + allStationsSeconds; !first.peerSummary.SendsAllStationsFirst() {
			first = first.peer
		}
		for _, e := range []*endpoint{first, first.peer} {
			e.peerSummary.QueueAllStations()
			urgent, other := l.listMissing(e)
			l.sendRecords(e, append(urgent, other...))
		}
	}
	for _, e := range l.listEnds() {
		e.removeSettled()
	}
}
