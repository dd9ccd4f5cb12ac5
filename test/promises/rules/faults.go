package rules

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// FaultKind names a fault.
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
	case FaultDiskFull, FaultFullRestart:
		node.hadFullDisk = node.hadFullDisk || e.Kind == FaultDiskFull
		node.fullDiskIndex = cmp.Or(node.fullDiskIndex, c.index)
	case FaultDestroy, FaultTheft, FaultWipe, FaultRollback:
		c.loseStore(e, node)
	default: // No other fault excuses anything.
	}
}

// A storeLoss takes what a node stored between two events.
type storeLoss struct{ snapshotIndex, faultIndex int }

func (l storeLoss) coversRange(startIndex, endIndex int) bool {
	return l.snapshotIndex < endIndex && l.faultIndex > startIndex
}

// countLosses returns how many faults can have taken something that the node stored between two events.
func (n *nodeState) countLosses(startIndex, endIndex int) (count int) {
	for _, loss := range n.losses {
		if loss.coversRange(startIndex, endIndex) {
			count++
		}
	}
	return count
}

// A doneContact is a contact of a relay with the base that became done.
type doneContact struct{ startIndex, endIndex int }

// canHaveLostCommand reports whether faults can have taken every copy of a push or a request that the base stored
// between two events. A relay has a copy after a contact that became done while the base had one, unless its disk was full.
// A flipped byte in a push shows only when the push is read, so a later contact need not replace it.
func (c *checker) canHaveLostCommand(startIndex, confirmationIndex int, isPush bool) bool {
	base := c.getNode(RoleBase)
	index := slices.IndexFunc(base.losses, func(loss storeLoss) bool { return loss.coversRange(startIndex, confirmationIndex) })
	if index < 0 {
		return false
	}
	offerEndIndex := base.losses[index].faultIndex
	if flipIndex := base.pushFlipIndexes[0]; isPush && flipIndex > startIndex && base.fullDiskIndex != 0 {
		offerEndIndex = min(offerEndIndex, max(flipIndex, base.fullDiskIndex)) // The repair from the mirror needs space.
	}
	for _, relay := range c.nodes {
		hadSpace := relay.fullDiskIndex == 0 || relay.fullDiskIndex > base.losses[index].faultIndex
		isDamaged := isPush && relay.pushFlipIndexes[0] > max(startIndex, relay.emptiedIndex)
		if hadSpace && !isDamaged && slices.ContainsFunc(relay.doneContacts, func(contact doneContact) bool {
			return contact.startIndex >= max(confirmationIndex, relay.damageIndex) && contact.endIndex < offerEndIndex
		}) {
			return false
		}
	}
	return true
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
