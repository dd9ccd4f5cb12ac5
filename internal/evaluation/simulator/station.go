package simulator

import (
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler/bundling"
)

// protectionScanSeconds is how often a station looks for files that copies between relays have protected.
const protectionScanSeconds = scenario.Hour

var priorities = map[scenario.Priority]manifest.Priority{
	scenario.PriorityUrgent: manifest.PriorityUrgent,
	scenario.PriorityNormal: manifest.PriorityNormal,
	scenario.PriorityBulk:   manifest.PriorityBulk,
}

// outcome is what remains of a file when no node has it any more. Only the base writes deliverySeconds, and only the station the rest.
type outcome struct {
	deliverySeconds, protectionSeconds float64
	isAcked                            bool
}

func newOutcome() outcome {
	return outcome{deliverySeconds: math.Inf(1), protectionSeconds: math.Inf(1)}
}

// file is the true state of an offered file, which no node sees.
type file struct {
	*scenario.File
	*outcome
	header manifest.Header // its ID is set on acceptance
	// pieceBytes and stripeCount are those of header, for which each call would need four divisions.
	pieceBytes  int64
	stripeCount int

	lastArrivalSeconds float64 // of a piece at the base
	isDecoding         bool
	// mayBeMember is set for a finished file, whose size before compression is contentBytes. members is nil except in a bundle.
	mayBeMember  bool
	contentBytes int64
	members      []*file

	stationSentBytes int64

	// The pieces that relays have brought to the base, whether or not it took them.
	presentedCount   int
	presentedIndexes piece.IndexSet
	hasDuplicates    bool
}

func (f *file) isDelivered() bool { return !math.IsInf(f.deliverySeconds, 1) }

// stationState is the part of a node that only a station uses.
type stationState struct {
	nextSequence, bundleCount uint32
	refused                   []*file // oldest first
	bundlingPolicy            bundling.Policy
	hasUrgentLink             bool

	unprotected               []*file
	nextProtectionScanSeconds float64
}

func (sim *simulation) buildHeader(f *scenario.File) manifest.Header {
	return manifest.Header{
		SizeBytes:     f.SizeBytes,
		BlockBytes:    manifest.DefaultBlockBytes,
		K:             manifest.ChooseK(f.SizeBytes, sim.options.MinPieceBytes),
		Priority:      priorities[f.Priority],
		LossTolerance: uint8(f.LossTolerance),
	}
}

func (sim *simulation) offerFile(index int) {
	f, original := &file{File: &sim.scenario.Files[index], outcome: &sim.outcomes[index]}, sim.payloads.GetOriginal(index)
	f.header, f.mayBeMember, f.contentBytes = sim.buildHeader(f.File), original.GrowthSeconds == 0, original.SizeBytes
	if sim.observedFiles != nil {
		sim.observedFiles[index] = f
	}
	station := sim.nodes[f.Station]
	if station.counters.backlogBytes += f.SizeBytes; station.CodingMBPerSecond == 0 {
		station.acceptOrRetry(f)
	} else if f.header.Priority == manifest.PriorityUrgent { // It does not wait for other files.
		station.reserveCoding(station.getSeconds(), f.SizeBytes)
		station.scheduleEvent(station.getSeconds()+float64(f.SizeBytes)*invertRate(station.CodingMBPerSecond), func() { station.acceptOrRetry(f) })
	} else {
		station.scheduleEvent(station.reserveCoding(station.getSeconds(), f.SizeBytes), func() { station.acceptOrRetry(f) })
	}
}

func (n *node) acceptOrRetry(f *file) {
	if n.acceptFile(f) {
		return
	}
	n.counters.RefusedFiles++
	if n.refused = append(n.refused, f); len(n.refused) == 1 {
		n.scheduleRetry()
	}
}

func (n *node) scheduleRetry() {
	n.scheduleEvent(n.getSeconds()+scenario.RetryIntervalSeconds, func() {
		if n.refused = slices.DeleteFunc(n.refused, n.acceptFile); len(n.refused) > 0 {
			n.scheduleRetry()
		}
	})
}

// acceptFile stores f at the station, and returns false if the station is down or full.
func (n *node) acceptFile(f *file) bool {
	freeBytes := n.DiskBytes - n.store.usedBytes
	if f.header.Priority != manifest.PriorityUrgent {
		freeBytes -= manifest.ComputeUrgentReserve(n.DiskBytes)
	}
	if n.stopCount > 0 || n.fullDiskCount > 0 || f.header.SizeBytes > freeBytes {
		return false
	}
	f.header.ID, f.header.AcceptedAt = manifest.FileID{Station: n.id, Epoch: n.epoch, Sequence: n.nextSequence}, n.getTime()
	n.nextSequence++
	if n.isMember(f) {
		n.addMember(f)
	} else {
		n.addSource(f)
	}
	n.peakBytes = max(n.peakBytes, n.store.usedBytes)
	return true
}

// addSource lets the scheduler send a file or a bundle.
func (n *node) addSource(f *file) {
	f.pieceBytes, f.stripeCount = f.header.PieceBytes(), f.header.StripeCount()
	n.unprotected = append(n.unprotected, f)
	n.store.addSource(f)
	n.scheduler.AddSource(f.header)
	n.scheduler.SetUsage(n.getUsage())
	n.wakeLinks(nil)
	if f.header.Priority == manifest.PriorityUrgent && !n.sim.isParallel { // its latency on an open link can be less than a step
		for _, l := range n.links {
			l.scheduleStep(n.getSeconds())
		}
	}
}

// countAck follows the removal of f from its station.
func (n *node) countAck(f *file) {
	for _, offered := range f.listOffered() {
		if n.store.sourceCount--; !offered.isAcked {
			offered.isAcked = true
			n.sim.unackedCount.Add(-1)
		}
	}
}

// checkProtection reports whether f is acked or has been protected, and records when the
// station first sees the latter.
func (n *node) checkProtection(f *file) bool {
	if f.isAcked || n.ledger.IsSettled(f.header.ID) || f.protectionSeconds <= n.getSeconds() {
		return true
	}
	if !n.scheduler.IsProtected(f.header) {
		return false
	}
	f.protectionSeconds = n.getSeconds()
	for _, member := range f.members {
		member.protectionSeconds = min(member.protectionSeconds, f.protectionSeconds)
	}
	return true
}

func (n *node) scanProtection() {
	if n.getSeconds() >= n.nextProtectionScanSeconds {
		n.nextProtectionScanSeconds = n.getSeconds() + protectionScanSeconds
		n.unprotected = slices.DeleteFunc(n.unprotected, n.checkProtection)
	}
}
