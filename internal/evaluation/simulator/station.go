package simulator

import (
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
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

	deliverySeconds    float64
	protectionSeconds  float64
	lastArrivalSeconds float64 // of a piece at the base
	isAcked            bool

	transfers        []*transfer // admitted and unfinished
	stationSentBytes int64

	// The pieces that relays have brought to the base, whether or not it took them.
	presentedCount   int
	presentedIndexes piece.IndexSet
	hasDuplicates    bool
}

func (f *file) isDelivered() bool { return !math.IsInf(f.deliverySeconds, 1) }

// stationState is the part of a node that only a station uses.
type stationState struct {
	nextSequence uint32
	refused      []*file // oldest first

	unprotected               []*file
	nextProtectionScanSeconds float64
}

func (sim *simulation) offerFile(f *file) {
	f.header = manifest.Header{
		SizeBytes:     f.SizeBytes,
		BlockBytes:    manifest.DefaultBlockBytes,
		K:             manifest.ChooseK(f.SizeBytes, sim.options.MinPieceBytes),
		Priority:      priorities[f.Priority],
		LossTolerance: uint8(f.LossTolerance),
	}
	sim.recorder.backlogBytes += f.SizeBytes
	station := sim.nodes[f.Station]
	if station.acceptFile(f) {
		return
	}
	sim.recorder.RefusedFiles++
	if station.refused = append(station.refused, f); len(station.refused) == 1 {
		station.scheduleRetry()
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
	f.header.ID = manifest.FileID{Station: n.id, Epoch: n.epoch, Sequence: n.nextSequence}
	f.header.AcceptedAt = n.getTime()
	n.nextSequence++
	n.sim.fileByID[f.header.ID] = f
	n.unprotected = append(n.unprotected, f)
	n.store.addSource(f)
	n.peakBytes = max(n.peakBytes, n.store.usedBytes)
	n.scheduler.AddSource(f.header)
	n.scheduler.SetUsage(n.getUsage())
	n.wakeLinks(nil)
	if f.header.Priority == manifest.PriorityUrgent { // its latency on an open link can be less than a step
		for _, l := range n.links {
			l.scheduleStep(n.sim.nowSeconds)
		}
	}
	return true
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
	return true
}

func (n *node) scanProtection() {
	if n.sim.nowSeconds >= n.nextProtectionScanSeconds {
		n.nextProtectionScanSeconds = n.sim.nowSeconds + protectionScanSeconds
		n.unprotected = slices.DeleteFunc(n.unprotected, n.checkProtection)
	}
}
