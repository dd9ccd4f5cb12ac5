package policy

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

const secondsPerDay = 24 * 3600

// priorityDays is the age that each priority adds to a file.
var priorityDays = [...]float64{manifest.PriorityUrgent: 30, manifest.PriorityNormal: 0, manifest.PriorityBulk: -3}

// rankFirst is the simplest policy that keeps the promises. It offers every peer a whole copy of every
// file, oldest first, and each copy on a relay counts as one day less of age. No verdict on a holder
// is needed for repair: a file whose holders are lost or lie falls behind by a bounded number of days.
// The base first gets the files that this node completes.
func rankFirst(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
	s := c.Scheduler()
	rank := priorityDays[s.GetPriority(f)] - float64(f.AcceptedAt)/secondsPerDay
	if c.Peer().Role != fleet.RoleBase {
		for holder := range s.Holders(f.ID) {
			if holder.ID != c.Peer().ID && s.Ledger().GetMark(holder.ID).GetReturnTime(c.Now()) == c.Now() {
				rank -= min(float64(holder.Indexes.Len())/float64(f.K), 1)
			}
		}
	} else if c.GetPeerIndexes(f).Len()+demand.Count < int(f.K) {
		rank--
	}
	return scheduler.Proposal{File: f, Count: demand.Count, Rank: rank}, true
}

// rankExactData sends only the k data pieces. It is for benchmarks of the data path.
func rankExactData(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
	proposal, ok := rankFirst(c, f, demand)
	proposal.Indexes = piece.NewIndexRange(0, int(f.K))
	return proposal, ok
}

// rankExactParity sends only the first k parity pieces. It is for benchmarks of the erasure code.
func rankExactParity(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
	proposal, ok := rankFirst(c, f, demand)
	proposal.Indexes = piece.NewIndexRange(f.K, int(f.K))
	return proposal, ok
}
