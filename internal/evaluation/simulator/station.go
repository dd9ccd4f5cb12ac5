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

// file is the true state of an offered file, which no node sees.
type file struct {
	*scenario.File
	header manifest.Header // its ID is set on acceptance

	deliverySeconds     float64
	protectionSeconds   float64
	lastArrivalSeconds  float64 // of a piece at the base
	isAcked, isDecoding bool
	// mayBeMember is set for a finished file, whose size before compression is contentBytes. members is nil except in a bundle.
	mayBeMember  bool
	contentBytes int64
	members      []*file

	transfers        []*transfer // admitted and unfinished
	stationSentBytes int64

	// The pieces that relays have brought to the base, whether or not it took them.
	presentedCount   int
	presentedIndexes piece.IndexSet
	hasDuplicates    bool
}

func newFile(description *scenario.File) file {
	return file{File: description, deliverySeconds: math.Inf(1), protectionSeconds: math.Inf(1)}
}

func (f *file) isDelivered() bool { return !math.IsInf(f.deliverySeconds, 1) }

// stationState is the part of a node that only a station uses.
type stationState struct {
	nextSequence, bundleCount uint32
	refused                   []*file // oldest first
	bundlingPolicy            bundling.Policy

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

func (sim *simulation) offerFile(f *file) {
	f.header = sim.buildHeader(f.File)
	sim.recorder.backlogBytes += f.SizeBytes
	if station := sim.nodes[f.Station]; station.CodingMBPerSecond == 0 {
		station.acceptOrRetry(f)
	} else if f.header.Priority == manifest.PriorityUrgent { // It does not wait for other files.
		station.reserveCoding(sim.nowSeconds, f.SizeBytes)
		sim.scheduleEvent(sim.nowSeconds+float64(f.SizeBytes)*invertRate(station.CodingMBPerSecond), func() { station.acceptOrRetry(f) })
	} else {
		sim.scheduleEvent(station.reserveCoding(sim.nowSeconds, f.SizeBytes), func() { station.acceptOrRetry(f) })
	}
}

func (n *node) acceptOrRetry(f *file) {
	if n.acceptFile(f) {
		return
	}
	n.sim.recorder.RefusedFiles++
	if n.refused = append(n.refused, f); len(n.refused) == 1 {
		n.scheduleRetry()
	}
}

func (n *node) scheduleRetry() {
	n.sim.scheduleEvent(n.sim.nowSeconds+scenario.RetryIntervalSeconds, func() {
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
	if f.mayBeMember && n.bundlingPolicy.IsMember(f.contentBytes, n.store.sourceCount) {
		n.addMember(f)
	} else {
		n.addSource(f)
	}
	n.peakBytes = max(n.peakBytes, n.store.usedBytes)
	return true
}

// addSource lets the scheduler send a file or a bundle.
func (n *node) addSource(f *file) {
	n.sim.fileByID[f.header.ID] = f
	n.unprotected = append(n.unprotected, f)
	n.store.addSource(f)
	n.scheduler.AddSource(f.header)
	n.scheduler.SetUsage(n.getUsage())
	n.wakeLinks(nil)
	if f.header.Priority == manifest.PriorityUrgent { // its latency on an open link can be less than a step
		for _, l := range n.links {
			l.scheduleStep(n.sim.nowSeconds)
		}
	}
}

// countAck follows the removal of f from its station.
func (n *node) countAck(f *file) {
	for _, offered := range f.listOffered() {
		if n.store.sourceCount--; !offered.isAcked {
			offered.isAcked = true
			n.sim.unackedCount--
		}
	}
}

// checkProtection reports whether f is delivered or has been protected, and records when the
// station first sees the latter.
func (n *node) checkProtection(f *file) bool {
	if f.isDelivered() || f.protectionSeconds <= n.sim.nowSeconds {
		return true
	}
	if !n.scheduler.IsProtected(f.header) {
		return false
	}
	f.protectionSeconds = n.sim.nowSeconds
	for _, member := range f.members {
		member.protectionSeconds = min(member.protectionSeconds, f.protectionSeconds)
	}
	return true
}

func (n *node) scanProtection() {
	if n.sim.nowSeconds >= n.nextProtectionScanSeconds {
		n.nextProtectionScanSeconds = n.sim.nowSeconds + protectionScanSeconds
		n.unprotected = slices.DeleteFunc(n.unprotected, n.checkProtection)
	}
}
