package baseline

import (
	"math/rand/v2"

	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// maxCopyCount limits the copy count that affects a rank.
const maxCopyCount = 1<<10 - 1

// epidemic copies every file to every relay that lacks it. The other replicating baselines filter
// or reorder its proposals. The station issues fresh parity for each copy, so the parts of cut
// copies complement each other.
type epidemic struct {
	*nodeState[replica]
	isLeastSentFirst, isRandomOrder bool
}

// replica is the header of one node's copy of a file.
type replica struct {
	// copyCount is the number of copies made along this copy's path, and sentCount the number of
	// pieces sent towards the next.
	copyCount, sentCount uint16
	hopCount             uint16
	// Only spray uses these.
	tokenCount uint16
	resendTimer
}

func newEpidemic(v Variant, state *nodeState[replica]) *epidemic {
	return &epidemic{state, v.getText("order") == "least-sent", v.getText("order") == "random"}
}

func newEpidemicFactory(v Variant) scheduler.PolicyFactory {
	return newFactory(func(state *nodeState[replica]) rules { return newEpidemic(v, state) })
}

func (e *epidemic) beginContact(c *scheduler.Contact) scheduler.RankFunc {
	seed := c.Scheduler().Random().Uint64()
	return func(_ *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
		count, level, key := demand.Count, 0, float64(f.AcceptedAt)
		if e.isRandomOrder {
			key = float64(rand.NewPCG(seed, uint64(f.ID.Station)<<32|uint64(f.ID.Sequence)).Uint64() >> 32)
		}
		if e.isLeastSentFirst {
			state := e.getState(f)
			count, level = min(count, max(countCopyPieces(f)-int(state.sentCount), 1)), int(state.copyCount)
		}
		return scheduler.Proposal{File: f, Count: count, Rank: computeRank(f, level, key)}, true
	}
}

func (*epidemic) isNextHop(*scheduler.Contact) bool { return true }

// countCopyPieces returns the number of pieces in a full copy of what the node holds of f.
func countCopyPieces(f *scheduler.File) int { return min(f.Indexes.Len(), int(f.K)) }

func (e *epidemic) recordCopy(c *scheduler.Contact, f *scheduler.File, stored piece.IndexSet) {
	e.countCopy(c, f, stored)
}

// countCopy updates both replicas, and reports whether stored completes a copy.
func (e *epidemic) countCopy(c *scheduler.Contact, f *scheduler.File, stored piece.IndexSet) bool {
	own, peer := e.getState(f), e.getPeerState(c, f)
	nextCopyCount := min(own.copyCount+1, maxCopyCount)
	if peer.hopCount == 0 {
		peer.copyCount, peer.hopCount = nextCopyCount, own.hopCount+1
	}
	delivered := c.Scheduler().GetBaseHolding(f.ID).Indexes
	own.sentCount += uint16(stored.Len())
	if int(own.sentCount) < min(f.Indexes.Subtract(delivered).Len(), int(f.K)-delivered.Len()) {
		return false
	}
	own.copyCount, own.sentCount = nextCopyCount, 0
	return true
}
