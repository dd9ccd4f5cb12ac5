package simulator

import (
	"slices"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// node is one simulated daemon with its disk.
type node struct {
	scenario.Node
	sim   *simulation
	index int32 // in sim.nodes
	id    fleet.NodeID
	role  fleet.Role

	// eventSeconds is the time of the node's latest event in a parallel run.
	eventSeconds float64

	store *store
	// peakBytes is the highest use of the store so far.
	peakBytes int64
	// delivered is the base's delivery log, which is outside its store.
	delivered custody.IDSet
	// newlyDelivered is what the base has delivered since its last commit.
	newlyDelivered []manifest.FileID
	// The numbers of faults in effect that fill the disk and that stop the daemon.
	fullDiskCount, stopCount int

	epoch     fleet.Epoch
	ledger    *custody.Ledger
	scheduler *scheduler.Scheduler
	// newlySettled is what the ledger has settled and the store may still have.
	newlySettled []custody.IDSet

	links         []*link
	hardwareClock hardwareClock
	clock         *clock.Estimator

	stationState
	driverState
	deviceState
	nodeRecord
}

func newNode(sim *simulation, description scenario.Node) (*node, error) {
	role, err := fleet.ParseRole(string(description.Role))
	if err != nil {
		return nil, err
	}
	id := fleet.ComputeNodeID(description.Name)
	n := &node{Node: description, sim: sim, index: int32(len(sim.nodes)), id: id, role: role, store: newStore()}
	n.hardwareClock.node = n
	n.bundlingPolicy = sim.options.buildBundlingPolicy()
	n.complies = sim.options.Complies(description)
	return n, nil
}

// start begins a new run of the daemon from the store and the stored gossip records.
func (n *node) start(records []*custody.Record) {
	n.epoch, n.nextSequence, n.bundleCount = fleet.Epoch(n.sim.random.Uint64())&fleet.MaxEpoch, 0, 0
	n.ledger = custody.NewLedger(n.id, n.epoch, nil)
	n.ledger.FindRole = n.sim.findRole
	n.ledger.Merge(custody.NewFact(fleet.Authority, &custody.Certificate{Node: n.id, DER: make([]byte, certificateBytes)}, nil))
	for _, record := range records {
		n.ledger.Merge(record)
	}
	n.ledger.Acknowledge(n.delivered)
	n.restartClock()
	n.newlySettled = []custody.IDSet{n.ledger.Settled()}
	n.ledger.WatchSettled(func(added custody.IDSet) { n.newlySettled = append(n.newlySettled, added) })
	config := scheduler.Config{Self: n.id, Role: n.role, Kind: n.Kind, NewPolicy: n.sim.options.NewPolicy, Seed: n.sim.random.Uint64()}
	if config.IsNewestFirst = n.sim.options.IsNewestFirst; n.IsVehicle() {
		config.StayShare = n.sim.options.StayShare
	}
	n.scheduler = scheduler.New(config, n.ledger)
	for stored := range n.store.iterateFiles {
		if n.role == fleet.RoleStation {
			n.scheduler.AddSource(stored.file.header)
		} else {
			n.scheduler.AddPieces(stored.file.header, stored.indexes)
		}
	}
	n.removeSettled()
}

// listRecords returns the gossip records that the node has on disk.
func (n *node) listRecords() []*custody.Record { return slices.Collect(n.ledger.Records()) }

func (n *node) getUsage() piece.Usage {
	usage := piece.Usage{UsedBytes: n.store.usedBytes, QuotaBytes: n.DiskBytes}
	if n.fullDiskCount > 0 {
		usage.QuotaBytes = usage.UsedBytes
	}
	return usage
}

// removeSettled frees the space of the files whose ack is new, and reports the disk use.
func (n *node) removeSettled() {
	for _, acked := range n.newlySettled {
		for _, f := range n.store.removeFiles(acked) {
			if !f.isDelivered() {
				n.reportViolation("P4: %s dropped %s before its delivery", n.Name, f.Path)
			}
			if n.role == fleet.RoleStation {
				n.countAck(f)
			}
		}
	}
	n.newlySettled = nil
	n.scheduler.SetUsage(n.getUsage())
}

// receivePieces stores pieces of which the last arrived at arrivalSeconds. The base delivers a file
// once it has k.
func (n *node) receivePieces(f *file, indexes piece.IndexSet, arrivalSeconds float64) {
	if n.fullDiskCount > 0 || n.ledger.IsSettled(f.header.ID) && f.isDelivered() {
		return
	}
	storedCount := n.store.addPieces(f, indexes)
	n.scheduler.AddPieces(f.header, indexes)
	if n.role != fleet.RoleBase || f.isDelivered() {
		return
	}
	f.lastArrivalSeconds = max(f.lastArrivalSeconds, arrivalSeconds)
	switch {
	case storedCount < int(f.header.K) || f.isDecoding:
	case n.CodingMBPerSecond == 0:
		n.deliverFile(f, f.lastArrivalSeconds)
	default:
		f.isDecoding = true
		seconds := n.reserveCoding(f.lastArrivalSeconds, f.SizeBytes)
		n.scheduleEvent(max(seconds, n.getSeconds()), func() {
			if f.isDecoding = false; n.store.getIndexes(f.header.ID).Len() >= int(f.header.K) {
				n.deliverFile(f, seconds)
				n.commit()
				n.wakeLinks(nil)
			}
		})
	}
}

func (n *node) deliverFile(f *file, seconds float64) {
	n.newlyDelivered = append(n.newlyDelivered, f.header.ID)
	for _, member := range f.members {
		n.newlyDelivered = append(n.newlyDelivered, member.header.ID)
	}
	for _, offered := range f.listOffered() {
		if !offered.isDelivered() { // A station that was rolled back bundles its members again.
			offered.deliverySeconds = seconds
			n.counters.backlogBytes -= offered.SizeBytes
			n.sim.undeliveredCount--
		}
	}
	f.deliverySeconds = seconds
}

// discardPieces removes pieces and withdraws them from the scheduler.
func (n *node) discardPieces(f *file, indexes piece.IndexSet) {
	n.store.removePieces(f, indexes)
	n.scheduler.RemovePieces(f.header.ID, indexes)
}

// commit acks what was delivered and publishes what was stored since the last commit.
func (n *node) commit() {
	n.peakBytes = max(n.peakBytes, n.store.usedBytes)
	if n.store.usedBytes > n.DiskBytes {
		n.reportViolation("%s stores %d bytes, above its quota of %d", n.Name, n.store.usedBytes, n.DiskBytes)
	}
	if len(n.newlyDelivered) > 0 {
		ids := custody.NewIDSet(n.newlyDelivered...)
		n.delivered, n.newlyDelivered = n.delivered.Union(ids), n.newlyDelivered[:0]
		n.ledger.Acknowledge(ids)
		n.recordAcks(ids)
	}
	n.removeSettled()
	n.scheduler.Publish(n.getTime())
}
