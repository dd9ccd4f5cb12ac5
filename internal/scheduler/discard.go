package scheduler

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/manifest"
)

// refusalSeconds is the interval at which a lasting contact adds to [blockage.refusalCount].
const refusalSeconds = 3600

// blockage ends a deadlock in which the base is full of incomplete files, and the relays that could
// complete them are full of other files. The base then discards the files that make no progress,
// which loses nothing: stations and relays keep them until their ack.
type blockage struct {
	// file is the first that a peer could have completed but for the space of others.
	file manifest.FileID
	// refusalCount counts such refusals until file is settled. The base discards at each power of two
	// from 2 on, so two files that displace each other get ever longer turns.
	refusalCount int
	// extended has the unsettled files that gained pieces since the previous power of two.
	extended map[manifest.FileID]bool
	// kept is not empty while a discard is due.
	kept custody.IDSet
}

// noteBlockedFile records that the base refused a completing offer that would fit an empty store.
func (c *Contact) noteBlockedFile(id manifest.FileID) {
	s, b := c.scheduler, &c.scheduler.blockage
	if max(s.publishedAt-c.refusedAt, c.refusedAt-s.publishedAt) < refusalSeconds {
		return
	}
	c.refusedAt = s.publishedAt
	switch b.refusalCount++; {
	case b.refusalCount == 1:
		b.file, b.extended = id, map[manifest.FileID]bool{}
	case b.refusalCount&(b.refusalCount-1) == 0:
		kept := slices.AppendSeq([]manifest.FileID{id}, maps.Keys(b.extended))
		for _, other := range s.contacts {
			kept = slices.AppendSeq(kept, maps.Keys(other.admitted))
		}
		b.kept = custody.NewIDSet(kept...)
		clear(b.extended)
	}
}

func (b *blockage) noteProgress(id manifest.FileID) {
	if b.refusalCount > 0 {
		b.extended[id] = true
	}
}

func (b *blockage) removeSettled(settled custody.IDSet) {
	if settled.Contains(b.file) {
		*b = blockage{}
	}
	maps.DeleteFunc(b.extended, func(id manifest.FileID, _ bool) bool { return settled.Contains(id) })
}

// TakeDiscard reports, once, that the base must discard its incomplete files other than kept. The
// caller checks it after [Contact.Admit], and reports each discarded file to [Scheduler.RemoveFile].
func (s *Scheduler) TakeDiscard() (kept custody.IDSet, isDue bool) {
	kept, s.blockage.kept = s.blockage.kept, custody.IDSet{}
	return kept, !kept.IsEmpty()
}
