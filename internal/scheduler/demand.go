package scheduler

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// Demand is what the peer can use of a file.
type Demand struct {
	// Indexes are those that this node can send and that neither the peer nor the base has.
	Indexes piece.IndexSet
	// Count is how many of them the peer needs to complete the file at the base without any other
	// relay. It is 0 while the file has an unconfirmed or a declined transfer on this contact.
	Count int
	// IsCompleting is true if Indexes has enough for that.
	IsCompleting bool
}

// holdingsCache keeps the records of the chunk used last, because planners visit files in order.
type holdingsCache struct {
	chunk      custody.Chunk
	revision   uint64
	peer, base *custody.Holdings
	// holderOffsets has the files of each holder, once [Contact.CountOtherHolders] has needed them.
	holderOffsets    []piece.IndexSet
	hasHolderOffsets bool
}

func (c *Contact) loadHoldings(f *File) (cache *holdingsCache, offset uint8) {
	ledger := c.scheduler.ledger
	chunk, offset := custody.LocateFile(f.ID)
	if c.holdings.chunk != chunk || c.holdings.revision != ledger.Revision() {
		peer, base := ledger.GetHoldings(c.peer.ID, chunk), ledger.GetHoldings(c.scheduler.baseID, chunk)
		c.holdings = holdingsCache{chunk: chunk, revision: ledger.Revision(), peer: peer, base: base, holderOffsets: c.holdings.holderOffsets[:0]}
	}
	return &c.holdings, offset
}

// GetPeerIndexes returns the pieces of f that the peer has published.
func (c *Contact) GetPeerIndexes(f *File) piece.IndexSet {
	holdings, offset := c.loadHoldings(f)
	return holdings.peer.FindIndexes(offset)
}

// GetDemand returns what the peer can use of f. No policy can send more.
func (c *Contact) GetDemand(f *File) Demand {
	holdings, offset := c.loadHoldings(f)
	base := holdings.base.Find(offset)
	held := holdings.peer.FindIndexes(offset)
	demand := Demand{Indexes: f.Indexes.Subtract(base.Indexes).Subtract(held)}
	missingCount := base.CountMissing(f.K, base.Indexes.Union(c.scheduler.selectUseful(f.ID, c.peer.ID, held, c.now)))
	if missingCount <= 0 {
		return demand
	}
	if !c.IsOffered(f) && !c.declined[f] {
		demand.Count = min(missingCount, demand.Indexes.Len())
		demand.IsCompleting = demand.Count == missingCount
	}
	return demand
}

// selectIndexes chooses count of candidates for a relay, first those of which it has a prefix.
func (c *Contact) selectIndexes(f *File, candidates piece.IndexSet, count int) piece.IndexSet {
	if candidates.Len() == count {
		return candidates
	}
	s := c.scheduler
	resumed := candidates.Intersect(c.prefixes[f.ID]).TakeLowest(count)
	candidates, count = candidates.Subtract(resumed), count-resumed.Len()
	if s.config.Role != fleet.RoleStation {
		return resumed.Union(s.selectRarest(f, candidates, count))
	}
	issued := s.inventory.getIssued(f)
	if issued.IsEmpty() {
		issued = s.estimateIssuedIndexes(f)
	}
	if candidates.Subtract(issued).Len() < count {
		issued = piece.IndexSet{}
	}
	selected := resumed.Union(s.selectRarest(f, candidates.Subtract(issued), count))
	s.inventory.setIssued(f, issued.Union(selected))
	return selected
}

// selectRarest returns the count candidates with the fewest holders. Ties go to the lowest index,
// so a station issues data pieces before parity.
func (s *Scheduler) selectRarest(f *File, candidates piece.IndexSet, count int) piece.IndexSet {
	var exceeding [4]piece.IndexSet // exceeding[n] has the indexes with more than n holders
	for holder := range s.Holders(f.ID) {
		for n := len(exceeding) - 1; n > 0; n-- {
			exceeding[n] = exceeding[n].Union(exceeding[n-1].Intersect(holder.Indexes))
		}
		exceeding[0] = exceeding[0].Union(holder.Indexes)
	}
	var selected piece.IndexSet
	for _, excluded := range exceeding {
		selected = extendSelection(selected, candidates.Subtract(excluded), count)
	}
	return extendSelection(selected, candidates, count)
}

// extendSelection adds the lowest candidates to selected until it has count indexes.
func extendSelection(selected, candidates piece.IndexSet, count int) piece.IndexSet {
	return selected.Union(candidates.Subtract(selected).TakeLowest(count - selected.Len()))
}
