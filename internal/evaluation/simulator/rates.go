package simulator

import (
	"cmp"
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/scheduler/turns"
)

// turnDelaySeconds passes between the end of one contact's turn and the first offer of the next.
const turnDelaySeconds = 0.05

// The devices that all contacts of a node share.
const (
	deviceRadio = iota
	deviceDisk
	deviceCount
)

// deviceSeconds is a time for each device of a node.
type deviceSeconds [deviceCount]float64

// deviceState is the part of a node that has [scenario.Rates]. Each device serves transfers in the order of their offers.
type deviceState struct {
	busyUntil          deviceSeconds
	codingUntilSeconds float64
}

func invertRate(megabytesPerSecond float64) (secondsPerByte float64) {
	if megabytesPerSecond == 0 {
		return 0
	}
	return 1e-6 / megabytesPerSecond
}

func (n *node) hasSharedDevice() bool {
	return n.Rates != scenario.Rates{CodingMBPerSecond: n.CodingMBPerSecond}
}

// computeByteCost returns the time of the devices of e for one byte of some pieces of a file with k data pieces.
func (e *endpoint) computeByteCost(isSender bool, indexes piece.IndexSet, k uint8) deviceSeconds {
	cost := deviceSeconds{deviceRadio: invertRate(e.RadioMbitPerSecond / 8), deviceDisk: invertRate(e.WriteMBPerSecond)}
	if isSender {
		cost[deviceDisk] = invertRate(e.ReadMBPerSecond)
	}
	if isSender && e.role == fleet.RoleStation && !indexes.IsEmpty() {
		parityShare := float64(indexes.Subtract(piece.NewIndexRange(0, int(k))).Len()) / float64(indexes.Len())
		cost[deviceDisk] += parityShare * (invertRate(cmp.Or(e.ParityMBPerSecond, e.ReadMBPerSecond)) - cost[deviceDisk])
	}
	return cost
}

// reserveDevices slows a transfer, for which the link alone would need linkSeconds, to its slowest device. It also
// delays the link until the transfer can end in each device's order.
func (t *transfer) reserveDevices(linkSeconds float64) {
	l := t.link
	if linkSeconds == 0 || !t.sender.hasSharedDevice() && !t.sender.peer.hasSharedDevice() {
		return
	}
	endSeconds := l.busyUntilSeconds + linkSeconds
	for _, e := range l.listEnds() {
		for device, cost := range e.computeByteCost(e == t.sender, t.admitted, t.file.header.K) {
			if cost > 0 {
				e.busyUntil[device] = max(e.busyUntil[device], l.getSeconds()) + cost*linkSeconds*l.BytesPerSecond()
				endSeconds, t.slowdown = max(endSeconds, e.busyUntil[device]), max(t.slowdown, cost*l.BytesPerSecond())
			}
		}
	}
	l.busyUntilSeconds = max(l.busyUntilSeconds, endSeconds-t.slowdown*linkSeconds)
}

// releaseDevices returns the time of the pieces that a cut has prevented.
func (t *transfer) releaseDevices() {
	unsentBytes := max(t.getRemainingSeconds()-t.getElapsedSeconds(), 0) * t.link.BytesPerSecond() / t.slowdown
	for _, e := range t.link.listEnds() {
		for device, cost := range e.computeByteCost(e == t.sender, t.admitted, t.file.header.K) {
			e.busyUntil[device] -= cost * unsentBytes
		}
	}
}

// reserveCoding returns when a station has accepted, or the base has verified, a payload that is ready at seconds.
func (n *node) reserveCoding(seconds float64, sizeBytes int64) float64 {
	n.codingUntilSeconds = max(n.codingUntilSeconds, seconds) + float64(sizeBytes)*invertRate(n.CodingMBPerSecond)
	return n.codingUntilSeconds
}

// joinTurns lets the contacts of a node with a shared device take turns. The trials of a daemon find that any other
// node needs none.
func (l *link) joinTurns(e *endpoint) {
	if !e.hasSharedDevice() || l.meter != nil {
		return
	}
	e.member = e.contact.JoinTurns(func() (out, in scheduler.Flow) { return l.describeFlow(e), l.describeFlow(e.peer) }, func() {
		if seconds := l.getSeconds() + turnDelaySeconds; (e.hasNextOffer || e.peer.hasNextOffer) && seconds < l.nextStepSeconds {
			l.scheduleStep(seconds)
		}
	})
}

func (l *link) describeFlow(sender *endpoint) (flow scheduler.Flow) {
	if sender.hasNextOffer {
		flow.WaitingBytes = int64(sender.nextOffer.Count) * sender.nextOffer.Header.PieceBytes()
	}
	if last := len(l.queue) - 1; last >= 0 && l.queue[last].sender == sender {
		flow.StartedBytes = int64(max(l.busyUntilSeconds-l.getSeconds(), 0) * l.BytesPerSecond() / l.queue[last].slowdown)
	}
	return flow
}

// assignTurns gives the arbiter the result of its trials, which are shorter than a step: contacts run until their links' rates fill a device.
func (n *node) assignTurns() {
	if !n.hasSharedDevice() {
		return
	}
	n.scheduler.Turns().Assign(func(running []*turns.Member) bool {
		var load deviceSeconds
		for _, l := range n.links {
			for _, e := range l.listEnds() {
				if e.node != n || !slices.Contains(running, e.member) {
					continue
				}
				isSender := n.role != fleet.RoleBase && e.peer.role != fleet.RoleStation
				for device, cost := range e.computeByteCost(isSender, e.nextOffer.Indexes, e.nextOffer.Header.K) {
					load[device] += cost * l.BytesPerSecond()
				}
			}
		}
		return slices.Max(load[:]) >= 1
	})
}

// hasTurn reports whether both ends permit the next offer of sender.
func hasTurn(sender *endpoint) bool {
	receiver := sender.peer
	for _, e := range [...]*endpoint{sender, receiver} {
		if e.member != nil && e.member.IsOutdated() {
			e.assignTurns()
		}
	}
	isHeld := receiver.role == fleet.RoleBase && receiver.member != nil && !receiver.member.GetTurn().MayStartPrimary
	return sender.contact.MayStart(sender.nextOffer) && (!isHeld || sender.nextOffer.Class == scheduler.ClassUrgent)
}
