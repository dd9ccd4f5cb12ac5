package utility

import (
	"courier/internal/scheduler"
)

// The reasons of proposals. docs/scheduler.md describes each.
const (
	reasonUrgent     scheduler.Reason = "urgent"
	reasonDelivery   scheduler.Reason = "delivery"
	reasonFirstCopy  scheduler.Reason = "first-copy"
	reasonCloser     scheduler.Reason = "closer"
	reasonBackup     scheduler.Reason = "backup"
	reasonComplement scheduler.Reason = "complement"
	reasonProtection scheduler.Reason = "protection"
	reasonOldest     scheduler.Reason = "oldest"
	reasonAged       scheduler.Reason = "aged"
	reasonLivePath   scheduler.Reason = "live-path"
	reasonHelp       scheduler.Reason = "help"
	reasonHedge      scheduler.Reason = "hedge"
	reasonRetired    scheduler.Reason = "retired"
	reasonNoHistory  scheduler.Reason = "no-history"
	reasonIdleLink   scheduler.Reason = "idle-link"
)

// batch is files that are sent for the same reason.
type batch struct {
	class  scheduler.Class
	reason scheduler.Reason
	// gain orders the batches of a class.
	gain float32
	// The files are file, or else the elements of chunk at offsets.
	file    *scheduler.File
	chunk   *scheduler.ChunkFiles
	offsets offsetSet
	// holderCount is the number of relays besides the peer that had pieces when the gain was computed.
	holderCount int
	// isNewestFirst reverses the order of offsets.
	isNewestFirst bool
}

// getRank orders all classes, because it decides which end of a link sends.
func (b *batch) getRank() float64 {
	switch b.class {
	case scheduler.ClassUrgent:
		return urgentRank
	case scheduler.ClassGain:
		return min(max(float64(b.gain), idleRank), urgentRank/4)
	default:
		return idleRank
	}
}

const urgentRank, idleRank = 1e9, 1e-12

// isOptional reports whether b has so little value that it must leave half of the peer's disk free.
func (b *batch) isOptional() bool {
	return b.reason == reasonIdleLink || b.reason == reasonAged
}

// takeFile removes and returns a file of b that is still in the inventory, or nil.
func (b *batch) takeFile() (f *scheduler.File) {
	if f, b.file = b.file, nil; f != nil {
		return f
	}
	for !b.offsets.IsEmpty() {
		candidates := b.offsets
		if b.isNewestFirst {
			candidates = candidates.Subtract(candidates.TakeLowest(candidates.Len() - 1))
		}
		for offset := range candidates.All() {
			b.offsets.Remove(offset)
			if f := b.chunk.Get(offset); f != nil {
				return f
			}
		}
	}
	return nil
}

// batchQueue has the batches of one class.
type batchQueue struct {
	current batch
	waiting scheduler.Queue[batch]
}

func (q *batchQueue) isEmpty() bool {
	return q.waiting.Len() == 0 && q.current.file == nil && q.current.offsets.IsEmpty()
}

// takeFile removes and returns the next file, which belongs to q.current, or nil.
func (q *batchQueue) takeFile() *scheduler.File {
	for {
		if f := q.current.takeFile(); f != nil || q.waiting.Len() == 0 {
			return f
		}
		q.current, _ = q.waiting.Pop()
	}
}
