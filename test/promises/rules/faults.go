package rules

import (
	"math"
	"time"
)

// FaultKind names a fault. docs/testing.md says which trial injects which.
type FaultKind string

// The faults that take stored data, and so can excuse something.
const (
	FaultDestroy     FaultKind = "destroy"
	FaultAbandon     FaultKind = "abandon" // a station is destroyed and never replaced
	FaultTheft       FaultKind = "theft"
	FaultWipe        FaultKind = "wipe"
	FaultRollback    FaultKind = "rollback"  // of the store
	FaultRestore     FaultKind = "restore"   // of the node directory, and of the base's staging and delivery log
	FaultDiskLoss    FaultKind = "disk_loss" // a restore or a replacement of the base, without its delivered files
	FaultCorrupt     FaultKind = "corrupt"
	FaultIndexDamage FaultKind = "index_damage"
)

// The other faults of a node.
const (
	FaultCrash         FaultKind = "crash"
	FaultPowerLoss     FaultKind = "power_loss"
	FaultRecoveryCrash FaultKind = "crash_in_recovery"
	FaultFullRestart   FaultKind = "crash_with_disk_full"
	FaultPause         FaultKind = "pause"
	FaultClockSkew     FaultKind = "clock_skew"
	FaultDiskFull      FaultKind = "disk_full"
	FaultTerminate     FaultKind = "terminate"
	FaultHookFailure   FaultKind = "hook_failure"
	FaultHookRemoval   FaultKind = "hook_removal"
	FaultUpgrade       FaultKind = "upgrade"
	FaultUnplug        FaultKind = "unplug"
)

// The faults of links.
const (
	FaultCut           FaultKind = "cut"
	FaultSilence       FaultKind = "silence"
	FaultOneWaySilence FaultKind = "one_way_silence"
	FaultBlackout      FaultKind = "blackout"
)

// FaultEvent follows the start of a fault. After the loss of a store, it precedes the restart.
type FaultEvent struct {
	Node, Role string
	Kind       FaultKind
	// SnapshotIndex is the last event before the copy that a rollback or a restore brings back.
	SnapshotIndex int      `json:",omitempty"`
	FlippedBytes  int      `json:",omitempty"`
	FlippedPaths  []string `json:",omitempty"`
	// ExceedsParity reports that one payload file now has several flipped bytes.
	ExceedsParity bool `json:",omitempty"`
	// ClockStep is added to the node's wall clock.
	ClockStep time.Duration `json:",omitempty"`
}

func (e FaultEvent) applyTo(c *checker) {
	c.Counts[formatFaultCount(e.Role, e.Kind)]++
	if e.Role == RoleLink {
		c.Counts[CountLinkFaults]++
		return
	}
	c.Counts[CountNodeFaults]++
	node := c.getNode(e.Node)
	switch e.Kind {
	case FaultCorrupt:
		node.damageIndex = c.index
		c.recordPushDamage(node, e.FlippedPaths)
		node.flippedBytes += e.FlippedBytes
		node.exceedsParity = node.exceedsParity || e.ExceedsParity
	case FaultIndexDamage:
		node.hasLostNames = node.exceedsParity
	case FaultClockSkew:
		if e.ClockStep < 0 {
			node.clockSetBackIndex = c.index
		}
	case FaultDiskLoss:
		c.loseOutput()
		fallthrough
	case FaultRestore:
		node.restoreIndex = c.index
		if e.Node == RoleBase {
			c.forgetDeliveries(e.SnapshotIndex)
		}
		c.loseStore(e, node)
	case FaultAbandon:
		c.hasAbandonedStation = true
		for key, path := range c.paths {
			path.isRemoved = path.isRemoved || key.station == e.Node
		}
		c.loseStore(e, node)
	case FaultDiskFull:
		node.hadFullDisk = true
	case FaultDestroy, FaultTheft, FaultWipe, FaultRollback:
		c.loseStore(e, node)
	default: // No other fault excuses anything.
	}
}

// A storeLoss takes what a node stored between two events.
type storeLoss struct{ snapshotIndex, faultIndex int }

// countLosses returns how many faults can have taken something that the node stored between two events.
func (n *nodeState) countLosses(startIndex, endIndex int) (count int) {
	for _, loss := range n.losses {
		if loss.snapshotIndex < endIndex && loss.faultIndex > startIndex {
			count++
		}
	}
	return count
}

func (c *checker) loseStore(e FaultEvent, node *nodeState) {
	c.recordExposure(node)
	node.lossIndex, node.damageIndex = c.index, c.index
	node.losses = append(node.losses, storeLoss{e.SnapshotIndex, c.index})
	node.lines, node.doneIndex = nil, 0
	if e.Kind == FaultTheft || e.Kind == FaultDestroy || e.Kind == FaultAbandon {
		node.inbox = newInboxState()
	}
	if e.Kind == FaultTheft {
		node.damageIndex = math.MaxInt // what the thief collects before the revocation is lost too
	}
	// A rollback may restore damage, and the base stages pieces outside its store.
	if e.Kind != FaultRollback && e.Kind != FaultRestore && e.Role != RoleBase {
		node.emptiedIndex, node.flippedBytes, node.exceedsParity = c.index, 0, false
	}
	for _, id := range node.held {
		if id.heldIndex > e.SnapshotIndex {
			id.isStoreLost, id.lostUndelivered = true, id.file.appearanceIndex == 0
			delete(node.held, id.id)
		}
	}
}
