package simulator

import (
	"slices"

	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/scheduler/turns"
)

// A link advances in steps, each of which commits, gossips and plans. A daemon does so several times
// a second; longer steps make a run faster. A short contact has proportionally shorter ones.
const (
	maxStepSeconds     = 60.0
	minStepsPerContact = 4
	// wakesPerStep limits how often an idle link reacts to new files and records.
	wakesPerStep = 6
	// idleStepShare lengthens the steps of a link that stays idle, in proportion to its idle time.
	idleStepShare = 0.25
	// unconfirmedStepShare is the part of a step before a cut whose pieces the receiver stores
	// without the sender hearing of it.
	unconfirmedStepShare = 1.0 / 120
)

// link is a contact in progress.
type link struct {
	*scenario.Contact
	sim  *simulation
	ends [2]endpoint
	// meter is nil unless the link is metered.
	meter *meter

	// queue has the admitted transfers of both directions, in the order in which they use the link.
	queue []*transfer
	// busyUntilSeconds is when everything queued so far will have been transmitted.
	busyUntilSeconds float64
	// controlUntilSeconds is the same for control bytes alone.
	controlUntilSeconds float64
	// overtakenSeconds is the total link time of control bytes, each of which delays all queued payload.
	overtakenSeconds float64
	linkBytes        int64
	// allStationsDueSeconds is when the ends next compare the facts of all stations.
	allStationsDueSeconds float64

	stepSeconds                      float64
	lastStepSeconds, nextStepSeconds float64
	idleSinceSeconds                 float64
	// stepNumber identifies the scheduled step; an event with another number is obsolete.
	stepNumber int
	// stayedSeconds is by how much a stay has moved EndSeconds.
	stayedSeconds float64
}

// endpoint is one node's side of a link.
type endpoint struct {
	*node
	peer        *endpoint
	contact     *scheduler.Contact
	peerSummary *custody.Summary
	// gossipedRevision is the ledger revision up to which the peer has been sent every record.
	gossipedRevision uint64
	// nextOffer is planned and waits for the link, if hasNextOffer is set.
	nextOffer    scheduler.Transfer
	nextFile     *file
	hasNextOffer bool
	// tiedBytes is what this end has offered while both ends had equal ranks.
	tiedBytes int64
	// conflictsAgedSeconds is the time up to which ageConflicts has counted.
	conflictsAgedSeconds float64
	// isWakeScheduled is set if [link.wakeLater] has queued an event since the last step.
	isWakeScheduled bool
	// member is nil unless the node's contacts take turns.
	member *turns.Member
}

func (l *link) listEnds() [2]*endpoint { return [2]*endpoint{&l.ends[0], &l.ends[1]} }

// openLink performs the handshake, unless the contact is too short for it.
func (sim *simulation) openLink(contact *scenario.Contact, meter *meter) {
	a, b := sim.nodes[contact.NodeA], sim.nodes[contact.NodeB]
	l := &link{
		Contact:          contact,
		sim:              sim,
		meter:            meter,
		idleSinceSeconds: a.getSeconds(),
		busyUntilSeconds: a.getSeconds() + HandshakeRoundTrips*contact.RTTMilliseconds/1000,
		stepSeconds:      min(maxStepSeconds, (contact.EndSeconds-contact.StartSeconds)/minStepsPerContact),
	}
	l.controlUntilSeconds = l.busyUntilSeconds
	l.ends = [2]endpoint{{node: a, peer: &l.ends[1]}, {node: b, peer: &l.ends[0]}}
	if !l.sendControl(handshakeBytes) {
		return
	}
	a.meetings = append(a.meetings, meeting{a.getSeconds(), [2]int32{a.index, b.index}})
	var clocks [2]clock.Reading
	for i, e := range l.listEnds() {
		e.powerOn()
		clocks[i] = e.clock.Read()
		if e.role == fleet.RoleStation {
			e.updateBundlingPolicy()
			e.closeBundles(true)
		}
	}
	l.exchangeHellos()
	for i, e := range l.listEnds() {
		if e.links = append(e.links, l); !e.scheduler.HasContacts() {
			e.linkedSinceSeconds = a.getSeconds()
		}
		e.contact = e.scheduler.AcceptHello(e.clock, scheduler.Peer{ID: e.peer.id, Role: e.peer.role, Kind: e.peer.Kind, Limit: meter.getLimit()}, clocks[1-i], e.getUsage())
		e.conflictsAgedSeconds = a.getSeconds()
		l.joinTurns(e)
		if e.role == fleet.RoleRelay && e.peer.role == fleet.RoleBase {
			e.peer.recordPresentedPieces(e.store)
		}
	}
	l.openGossip()
	for _, e := range l.listEnds() {
		e.contact.TakeRetry() // the first state covers it
		l.sendPeerState(e)
		e.wakeLinks(l)
	}
	// The cut is queued now so that it precedes any contact of the pair that starts at the same time.
	l.scheduleEvent(l.EndSeconds, l.endWindow)
	l.runStep()
}

// sendControl occupies the link with byteCount control bytes, and reports whether they arrive
// before the cut. They overtake queued payload.
func (l *link) sendControl(byteCount int) bool {
	seconds := float64(byteCount) / l.BytesPerSecond()
	if l.controlUntilSeconds = max(l.controlUntilSeconds, l.getSeconds()) + seconds; l.controlUntilSeconds > l.EndSeconds || !l.meter.spendBytes(int64(byteCount)) {
		return false
	}
	l.busyUntilSeconds = max(l.busyUntilSeconds, l.getSeconds()) + seconds
	l.overtakenSeconds += seconds
	l.countBytes(int64(byteCount), 0)
	return true
}

func (l *link) countBytes(controlBytes, payloadBytes int64) {
	l.linkBytes += controlBytes + payloadBytes
	if l.meter != nil {
		l.ends[0].counters.MeteredBytes += controlBytes + payloadBytes
	}
	traffic := &l.ends[0].counters.traffic
	traffic.AddLinkBytes(l.ends[0].Role, l.ends[1].Role, controlBytes+payloadBytes)
	traffic.ControlBytes += controlBytes
}

func (l *link) sendPeerState(receiver *endpoint) {
	state := scheduler.PeerState{Usage: receiver.getUsage(), Prefixes: receiver.store.listPrefixes()}
	l.sendControl(peerStateBytes + prefixBytes*len(state.Prefixes))
	receiver.peer.contact.UpdatePeer(state)
}

func (l *link) runStep() {
	nowSeconds := l.getSeconds()
	revisions := [2]uint64{l.ends[0].ledger.Revision(), l.ends[1].ledger.Revision()}
	finished := l.receiveTransfers()
	l.exchangeGossip()
	for _, t := range finished {
		t.confirm()
	}
	for i, e := range l.listEnds() {
		e.closeBundles(false)
		l.ageConflicts(e)
		if e.contact.TakeRetry() {
			l.sendPeerState(e)
		}
		if e.ledger.Revision() != revisions[i] {
			e.wakeLinks(l)
		}
	}

	nextSeconds := nowSeconds + l.stepSeconds
	l.fillQueue(min(nextSeconds, l.EndSeconds))
	l.announceRanks()
	if len(l.queue) > 0 {
		nextSeconds = min(nextSeconds, l.busyUntilSeconds+l.RTTMilliseconds/1000+commitSeconds)
		l.idleSinceSeconds = nextSeconds
	} else {
		nextSeconds = max(nextSeconds, nowSeconds+(nowSeconds-l.idleSinceSeconds)*idleStepShare)
	}
	if lastSeconds := l.EndSeconds - l.stepSeconds*unconfirmedStepShare; nowSeconds < lastSeconds {
		nextSeconds = min(nextSeconds, lastSeconds)
	}
	l.lastStepSeconds = nowSeconds
	l.scheduleStep(nextSeconds)
	for _, e := range l.listEnds() {
		e.assignTurns()
	}
}

// ageConflicts calls [scheduler.Contact.AgeConflicts] as a daemon does: once for each contact timeout
// during which receiver expects no payload.
func (l *link) ageConflicts(receiver *endpoint) {
	expectsPayload := slices.ContainsFunc(l.queue, func(t *transfer) bool { return t.sender != receiver && !t.admitted.IsEmpty() })
	timeoutSeconds := config.DefaultContactTimeout.Seconds()
	for ; receiver.conflictsAgedSeconds+timeoutSeconds <= l.getSeconds(); receiver.conflictsAgedSeconds += timeoutSeconds {
		if !expectsPayload {
			receiver.contact.AgeConflicts()
		}
	}
}

// scheduleStep replaces the scheduled step.
func (l *link) scheduleStep(seconds float64) {
	l.stepNumber++
	l.nextStepSeconds, l.ends[0].isWakeScheduled, l.ends[1].isWakeScheduled = seconds, false, false
	if stepNumber := l.stepNumber; seconds < l.EndSeconds {
		l.scheduleEvent(seconds, func() {
			if l.stepNumber == stepNumber {
				l.runStep()
			}
		})
	}
}

// cut ends the link, unless it has ended. Receivers keep what has arrived, without confirming it.
func (l *link) cut() {
	if !slices.Contains(l.ends[0].links, l) {
		return
	}
	l.stepNumber++ // A fault can end a delayed or prolonged link before its next step.
	unconfirmed := l.receiveTransfers()
	if len(l.queue) > 0 {
		l.queue[0].keepPrefix()
	}
	for _, t := range slices.Concat(unconfirmed, l.queue) {
		t.sender.contact.ReturnUnsent(t.offer, t.admitted.Subtract(t.whole).Subtract(piece.CollectIndexes(t.resumed)))
		t.releaseDevices()
	}
	for _, e := range l.listEnds() {
		e.commit()
		if e.hasNextOffer {
			e.contact.ReturnUnsent(e.nextOffer, piece.IndexSet{})
		}
		e.contact.LeaveTurns()
		e.contact.End(e.getTime(), l.linkBytes)
		e.links = slices.DeleteFunc(e.links, func(other *link) bool { return other == l })
		if e.IsVehicle() && l.meter == nil && !e.scheduler.HasContacts() {
			e.counters.VehicleContactSeconds += l.getSeconds() - e.linkedSinceSeconds
		}
		e.assignTurns()
		e.scanProtection()
		e.wakeLinks(nil)
	}
}
