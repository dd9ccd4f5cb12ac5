package scheduler

import "courier/internal/format/piece"

// PolicyFactory creates the policy of one node.
type PolicyFactory func(*Scheduler) Policy

// Policy orders the transfers of one node. It may also implement [Observer].
type Policy interface {
	// NewPlanner is called when any contact begins, before the profile is published and before gossip.
	NewPlanner(c *Contact) Planner
}

// Observer is a [Policy] that learns from the outcome of contacts.
type Observer interface {
	// ObserveTransfer reports the indexes, possibly none, that the peer stored of a transfer of f.
	ObserveTransfer(c *Contact, f *File, stored piece.IndexSet)
	// ObserveEnd reports the end of a contact.
	ObserveEnd(c *Contact, linkBytes int64)
}

// Planner orders the transfers of one contact.
type Planner interface {
	// Reset considers every file. It is called before the first Next, and periodically while the
	// contact is idle.
	Reset()
	// Update reports that f has a [Demand] and that its rank may have risen.
	Update(f *File)
	// Next removes and returns the best proposal. Between two calls of Reset it proposes a file a
	// bounded number of times for each Update.
	Next() (Proposal, bool)
}

// Class says what entitles a proposal to link time.
type Class uint8

const (
	// ClassGain is for proposals that compete by their rank.
	ClassGain Class = iota
	// ClassUrgent precedes the others.
	ClassUrgent
	// ClassSpare uses a link that would otherwise be idle.
	ClassSpare
	// ClassAged guarantees progress when hints or forecasts are wrong.
	ClassAged
	// ClassCount is the number of classes.
	ClassCount
)

func (c Class) String() string { return [...]string{"gain", "urgent", "spare", "aged"}[c] }

// Reason names the rule of a policy that made a proposal. A policy with one rule leaves it empty.
type Reason string

// Proposal asks to send Count pieces of File. The contact reduces it to the peer's [Demand].
type Proposal struct {
	File   *File
	Count  int
	Class  Class
	Reason Reason
	Rank   float64
	// Indexes, unless empty, restricts the indexes that the contact selects.
	Indexes piece.IndexSet
}

// RankFunc returns the proposal for a file of which the peer can use demand.Count > 0 pieces, or false
// to send none. It has no side effects. As a [Policy], it sends the proposals in descending order of
// rank.
type RankFunc func(c *Contact, f *File, demand Demand) (Proposal, bool)

// NewPlanner implements [Policy].
func (rank RankFunc) NewPlanner(c *Contact) Planner { return &rankPlanner{contact: c, rank: rank} }

// rankPlanner is a lazy greedy search: a queued rank is an upper bound, which is computed again when
// its file reaches the head of the queue.
type rankPlanner struct {
	contact *Contact
	rank    RankFunc
	queue   Queue[*File]
}

func (p *rankPlanner) proposeFile(f *File) (Proposal, bool) {
	demand := p.contact.GetDemand(f)
	if demand.Count == 0 {
		return Proposal{}, false
	}
	return p.rank(p.contact, f, demand)
}

func (p *rankPlanner) Reset() {
	p.queue.Clear()
	for f := range p.contact.scheduler.Files() {
		p.Update(f)
	}
}

func (p *rankPlanner) Update(f *File) {
	if proposal, ok := p.proposeFile(f); ok {
		p.queue.Push(f, proposal.Rank)
	}
}

func (p *rankPlanner) Next() (Proposal, bool) {
	for p.queue.Len() > 0 {
		f, queuedRank := p.queue.Pop()
		proposal, ok := p.proposeFile(f)
		if !ok {
			continue
		}
		if proposal.Rank >= queuedRank || proposal.Rank >= p.queue.PeekRank() {
			return proposal, true
		}
		p.queue.Push(f, proposal.Rank)
	}
	return Proposal{}, false
}
