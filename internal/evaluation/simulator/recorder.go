package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
)

const (
	sampleCount       = 300
	maxViolationCount = 100
)

// recorder accumulates the measures of the whole fleet. Nothing that it stores influences the run.
type recorder struct {
	Diagnostics
	timeline []Sample
}

// nodeRecord accumulates the measures of one node's events, which can run beside those of other nodes.
type nodeRecord struct {
	counters   counters
	meetings   []meeting
	violations []violation
}

// counters are the measures that are sums over the nodes.
type counters struct {
	Counters
	traffic      scenario.Traffic
	backlogBytes int64
	// stopSeconds is the unprolonged time of the complying vehicles at fixed nodes.
	stopSeconds float64
}

func (sim *simulation) sumCounters() (sum counters) {
	for _, n := range sim.nodes {
		c := &n.counters
		sum.addCounters(&c.Counters)
		sum.traffic.StationLinkBytes += c.traffic.StationLinkBytes
		sum.traffic.RelayLinkBytes += c.traffic.RelayLinkBytes
		sum.traffic.BaseLinkBytes += c.traffic.BaseLinkBytes
		sum.traffic.ControlBytes += c.traffic.ControlBytes
		sum.backlogBytes += c.backlogBytes
		sum.stopSeconds += c.stopSeconds
	}
	return sum
}

type violation struct {
	seconds float64
	text    string
}

func (n *node) reportViolation(format string, arguments ...any) {
	if len(n.violations) < maxViolationCount {
		n.violations = append(n.violations, violation{n.getSeconds(), fmt.Sprintf(format, arguments...)})
	}
}

// listViolations returns the earliest violations of all nodes.
func (sim *simulation) listViolations() (texts []string) {
	var violations []violation
	for _, n := range sim.nodes {
		violations = append(violations, n.violations...)
	}
	slices.SortStableFunc(violations, func(a, b violation) int { return cmp.Compare(a.seconds, b.seconds) })
	for _, v := range violations[:min(len(violations), maxViolationCount)] {
		texts = append(texts, fmt.Sprintf("at %.0f s: %s", v.seconds, v.text))
	}
	return texts
}

func (sim *simulation) scheduleMeasurements() {
	endSeconds := sim.scenario.EndSeconds()
	for index := range sampleCount + 1 {
		sim.scheduleEvent(endSeconds*float64(index)/sampleCount, sim.recordSample)
	}
	if dropout := findDropout(sim.scenario); dropout != nil {
		sim.recorder.Dropout = dropout
		sim.scheduleEvent(dropout.TimeSeconds, func() { dropout.recordHeldFiles(sim) })
	}
}

func (sim *simulation) recordSample() {
	r := &sim.recorder
	sample, pieceCount := Sample{Seconds: sim.nowSeconds, BacklogBytes: sim.sumCounters().backlogBytes}, 0
	var (
		staleBytes atomic.Int64
		workers    sync.WaitGroup
	)
	for _, n := range sim.nodes {
		if n.role == fleet.RoleBase && sim.options.ObserveBase != nil {
			sim.options.ObserveBase(n.buildBaseView())
		}
		if n.role != fleet.RoleRelay {
			continue
		}
		sample.RelayBytes, pieceCount = sample.RelayBytes+n.store.usedBytes, pieceCount+n.store.pieceCount
		r.PeakDiskShare = max(r.PeakDiskShare, float64(n.store.usedBytes)/float64(max(n.DiskBytes, 1)))
		if countStale := func() { staleBytes.Add(n.store.countStaleBytes()) }; sim.isParallel {
			workers.Go(countStale)
		} else {
			countStale()
		}
	}
	workers.Wait()
	sample.StaleBytes, r.PeakPieceCount = staleBytes.Load(), max(r.PeakPieceCount, pieceCount)
	r.timeline = append(r.timeline, sample)
}

// countStaleBytes returns the space of the delivered files.
func (s *store) countStaleBytes() (staleBytes int64) {
	for stored := range s.iterateFiles {
		if stored.file.isDelivered() {
			staleBytes += stored.getUsedBytes()
		}
	}
	return staleBytes
}

// recordAcks follows the base's ack of files.
func (n *node) recordAcks(files custody.IDSet) {
	for _, station := range files.ListStations() {
		for _, record := range n.ledger.ListAcks(station) {
			n.sim.recorder.MaxAckBytes = max(n.sim.recorder.MaxAckBytes, record.SizeBytes())
		}
	}
}

func (r *nodeRecord) recordPayload(t *transfer, payloadBytes int64) {
	switch f := t.file; {
	case t.sender.peer.role == fleet.RoleBase:
		r.counters.Payload.Delivery += payloadBytes
	case t.sender.role == fleet.RoleRelay:
		r.counters.Payload.RelayCopy += payloadBytes
	default:
		firstCopyBytes := min(payloadBytes, max(int64(f.header.K)*f.header.PieceBytes()-f.stationSentBytes, 0))
		r.counters.Payload.FirstCopy += firstCopyBytes
		r.counters.Payload.Redundancy += payloadBytes - firstCopyBytes
		f.stationSentBytes += payloadBytes
	}
}

// recordPresentedPieces counts the pieces of undelivered files that a relay brings to the base.
// A piece on one relay counts once, however often that relay calls.
func (r *nodeRecord) recordPresentedPieces(relayStore *store) {
	for stored := range relayStore.iterateFiles {
		f := stored.file
		if f.isDelivered() || f.hasDuplicates {
			continue
		}
		f.presentedCount += max(stored.indexes.Len()-int(stored.presentedCount), 0)
		f.presentedIndexes = f.presentedIndexes.Union(stored.indexes)
		stored.presentedCount = int32(stored.indexes.Len())
		if k := int(f.header.K); f.presentedCount >= k && f.presentedIndexes.Len() < k {
			f.hasDuplicates = true
			r.counters.DuplicateFiles++
		}
	}
}

// recordRefusal counts a partly or wholly declined offer, unless the receiver had no use for the rest.
func (r *nodeRecord) recordRefusal(t *transfer) {
	f, receiver := t.file, t.sender.peer
	if receiver.ledger.IsSettled(f.header.ID) {
		return
	}
	covered := receiver.store.getIndexes(f.header.ID).Union(receiver.scheduler.GetBaseHolding(f.header.ID).Indexes)
	covered = covered.Union(receiver.scheduler.GetReservedIndexes(f.header.ID).Subtract(t.admitted))
	missingCount := int(f.header.K) - covered.Len()
	usefulCount := min(t.offer.Count, t.offer.Indexes.Subtract(covered).Len(), missingCount)
	if t.admitted.Len() >= usefulCount {
		return
	}
	r.counters.SpaceRefusals++
	switch {
	case usefulCount < missingCount:
	case receiver.role == fleet.RoleBase:
		r.counters.BaseCompletingRefusals++
	default:
		r.counters.RelayCompletingRefusals++
	}
}
