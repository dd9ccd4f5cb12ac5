package simulator

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// diskImage is the content of a node's store directory.
type diskImage struct {
	store   *store
	records []*custody.Record
}

func (sim *simulation) scheduleFaults() {
	for _, fault := range sim.scenario.Faults {
		n := sim.nodes[fault.Node]
		image := &diskImage{store: newStore()}
		if imageSeconds := fault.TimeSeconds - fault.Value; fault.Kind == scenario.FaultRollback && imageSeconds >= 0 {
			sim.scheduleEvent(imageSeconds, func() { *image = diskImage{n.store.clone(), n.listRecords()} })
		}
		sim.scheduleEvent(fault.TimeSeconds, func() { n.beginFault(fault, image) })
		sim.scheduleEvent(fault.RecoverySeconds(), func() { n.countFault(fault.Kind, -1) })
	}
}

// beginFault applies fault. image is what a wipe or a rollback leaves on disk. A killed node is
// restarted at once, which has the same effect as a later restart because it has no contacts meanwhile.
func (n *node) beginFault(fault scenario.Fault, image *diskImage) {
	n.countFault(fault.Kind, 1)
	for n.stopCount > 0 && len(n.links) > 0 {
		n.links[0].cut()
	}
	switch fault.Kind {
	case scenario.FaultDestroy:
		if n.sim.options.DeathOracle && n.role == fleet.RoleRelay {
			n.announceDeath()
		}
		n.store = image.store
		n.start(nil) // releases the memory of its ledger
	case scenario.FaultCrash:
		n.start(n.listRecords())
	case scenario.FaultWipe, scenario.FaultRollback:
		if n.role != fleet.RoleBase { // the base stages pieces outside its store directory
			n.store = image.store
		}
		n.start(image.records)
	case scenario.FaultCorrupt:
		for range int(fault.Value) {
			n.corruptByte()
		}
	case scenario.FaultClockSkew:
		n.hardwareClock.offsetSeconds += fault.Value
	case scenario.FaultPause, scenario.FaultDiskFull: // countFault has applied them
	}
}

// countFault adds change to the number of faults of kind that are in effect.
func (n *node) countFault(kind scenario.FaultKind, change int) {
	if kind.StopsNode() {
		n.stopCount += change
	}
	if kind == scenario.FaultDiskFull {
		n.fullDiskCount += change
		n.scheduler.SetUsage(n.getUsage())
		n.wakeLinks(nil)
	}
}

// corruptByte damages the piece at a random offset of the stored payload. A relay finds the damage
// when it next reads the piece, and the base at once. A station heals its sources from parity.
func (n *node) corruptByte() {
	if n.role == fleet.RoleStation || n.store.usedBytes == 0 {
		return
	}
	offset := n.sim.random.Int64N(n.store.usedBytes)
	for stored := range n.store.iterateFiles {
		if offset >= stored.getUsedBytes() {
			offset -= stored.getUsedBytes()
			continue
		}
		damaged := piece.NewIndexSet(slices.Collect(stored.indexes.All())[offset/stored.file.header.PieceBytes()])
		if n.role == fleet.RoleBase {
			n.discardPieces(stored.file, damaged)
		} else {
			n.store.damaged[stored.file] = n.store.damaged[stored.file].Union(damaged)
		}
		return
	}
}

// announceDeath gives every node the mark with which an operator at the base declares n lost.
func (n *node) announceDeath() {
	base := n.sim.nodes[n.sim.scenario.BaseIndex()]
	mark := custody.NewFact(base.id, &custody.Mark{Relay: n.id, State: custody.RelayLost, Sequence: 1, Time: base.getTime()}, nil)
	for _, other := range n.sim.nodes {
		other.ledger.Merge(mark)
		other.wakeLinks(nil)
	}
}
