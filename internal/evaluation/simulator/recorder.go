package simulator

import (
	"fmt"

	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
)

const (
	sampleCount       = 300
	maxViolationCount = 100
)

// recorder accumulates the measures of a run. Nothing that it stores influences the run.
type recorder struct {
	Diagnostics
	traffic      scenario.Traffic
	backlogBytes int64
	// stopSeconds is the unprolonged time of the complying vehicles at fixed nodes.
	stopSeconds float64
	timeline    []Sample
	violations  []string
	roundTrips  []*roundTrip
}

func (sim *simulation) reportViolation(format string, arguments ...any) {
	if r := &sim.recorder; len(r.violations) < maxViolationCount {
		r.violations = append(r.violations, fmt.Sprintf("at %.0f s: %s", sim.nowSeconds, fmt.Sprintf(format, arguments...)))
	}
}

func (sim *simulation) scheduleMeasurements() {
	sim.recorder.roundTrips = sim.listRoundTrips()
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
	sample, pieceCount := Sample{Seconds: sim.nowSeconds, BacklogBytes: r.backlogBytes}, 0
	for _, n := range sim.nodes {
		if n.role == fleet.RoleBase && sim.options.ObserveBase != nil {
			sim.options.ObserveBase(n.buildBaseView())
		}
		if n.role != fleet.RoleRelay {
			continue
		}
		sample.RelayBytes += n.store.usedBytes
		r.PeakDiskShare = max(r.PeakDiskShare, float64(n.store.usedBytes)/float64(max(n.DiskBytes, 1)))
		for i := range n.store.files {
			stored := &n.store.files[i]
			pieceCount += stored.indexes.Len()
			if stored.file.isDelivered() {
				sample.StaleBytes += stored.usedBytes
			}
		}
	}
	r.PeakPieceCount = max(r.PeakPieceCount, pieceCount)
	r.timeline = append(r.timeline, sample)
}

func (r *recorder) recordContact(a, b *node, nowSeconds float64) {
	for _, trip := range r.roundTrips {
		r.RoundTripBytes += trip.recordContact(a, b, nowSeconds)
	}
}

func (r *recorder) recordAcks(ledger *custody.Ledger) {
	for _, record := range ledger.Facts() {
		if record.Body.Kind() == custody.KindAck {
			r.MaxAckBytes = max(r.MaxAckBytes, record.SizeBytes())
		}
	}
}

func (r *recorder) recordPayload(t *transfer, payloadBytes int64) {
	switch f := t.file; {
	case t.sender.peer.role == fleet.RoleBase:
		r.Payload.Delivery += payloadBytes
	case t.sender.role == fleet.RoleRelay:
		r.Payload.RelayCopy += payloadBytes
	default:
		firstCopyBytes := min(payloadBytes, max(int64(f.header.K)*f.header.PieceBytes()-f.stationSentBytes, 0))
		r.Payload.FirstCopy += firstCopyBytes
		r.Payload.Redundancy += payloadBytes - firstCopyBytes
		f.stationSentBytes += payloadBytes
	}
}

// recordPresentedPieces counts the pieces of undelivered files that a relay brings to the base.
// A piece on one relay counts once, however often that relay calls.
func (r *recorder) recordPresentedPieces(relayStore *store) {
	for i := range relayStore.files {
		stored := &relayStore.files[i]
		f := stored.file
		if f.isDelivered() || f.hasDuplicates {
			continue
		}
		f.presentedCount += max(stored.indexes.Len()-stored.presentedCount, 0)
		f.presentedIndexes = f.presentedIndexes.Union(stored.indexes)
		stored.presentedCount = stored.indexes.Len()
		if k := int(f.header.K); f.presentedCount >= k && f.presentedIndexes.Len() < k {
			f.hasDuplicates = true
			r.DuplicateFiles++
		}
	}
}

// recordRefusal counts a partly or wholly declined offer, unless the receiver had no use for the rest.
func (r *recorder) recordRefusal(t *transfer) {
	f, receiver := t.file, t.sender.peer
	if receiver.settled.Contains(f.header.ID) {
		return
	}
	covered := receiver.store.getIndexes(f).Union(receiver.scheduler.GetBaseHolding(f.header.ID).Indexes)
	for _, other := range f.transfers {
		if other.sender.peer.node == receiver.node {
			covered = covered.Union(other.admitted)
		}
	}
	missingCount := int(f.header.K) - covered.Len()
	usefulCount := min(t.offer.Count, t.offer.Indexes.Subtract(covered).Len(), missingCount)
	if t.admitted.Len() >= usefulCount {
		return
	}
	r.SpaceRefusals++
	switch {
	case usefulCount < missingCount:
	case receiver.role == fleet.RoleBase:
		r.BaseCompletingRefusals++
	default:
		r.RelayCompletingRefusals++
	}
}
