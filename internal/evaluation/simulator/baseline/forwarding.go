package baseline

import (
	"math"

	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// forwarding is the family of baselines in which the station issues a fixed number of pieces and
// each holder passes a piece on once, to a relay that is fewer hops from the base. A holder starts
// again when no ack has come within the resend timeout.
type forwarding struct {
	*nodeState[forwardedPieces]
	// The station issues expansion times k pieces, and gives one relay at most 1/shareCount of them.
	expansion, shareCount float64
	isCoded               bool
	resendSeconds         float64
	// isNearestOnly makes the station use only those of its visitors with the fewest hops to the base.
	isNearestOnly bool
	// isLeastSentFirst puts new files before resent ones.
	isLeastSentFirst bool
}

type forwardedPieces struct {
	resendTimer
	indexes     piece.IndexSet
	resendCount int
}

// newCustodyFactory is custody transfer as in NNCP or the Bundle Protocol: one uncoded copy.
func newCustodyFactory(v Variant) scheduler.PolicyFactory {
	return newForwardingFactory(v, forwarding{expansion: 1, shareCount: 1})
}

// newFixedCodeFactory is the fixed-rate erasure code of Wang, Jain, Martonosi and Fall (2005).
func newFixedCodeFactory(v Variant) scheduler.PolicyFactory {
	return newForwardingFactory(v, forwarding{expansion: v.getNumber("expansion"), shareCount: v.getNumber("shares"), isCoded: true})
}

func newForwardingFactory(v Variant, settings forwarding) scheduler.PolicyFactory {
	settings.resendSeconds, settings.isNearestOnly = v.getSeconds("resend_hours"), v.getText("relays") == "nearest"
	settings.isLeastSentFirst = v.getText("order") == "least-sent"
	return newFactory(func(state *nodeState[forwardedPieces]) rules {
		r := settings
		r.nodeState = state
		return &r
	})
}

func (r *forwarding) beginContact(*scheduler.Contact) scheduler.RankFunc {
	return func(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
		forwarded := r.getForwarded(c, f)
		if !r.isLeastSentFirst {
			forwarded.resendCount = 0
		}
		proposal := scheduler.Proposal{File: f, Rank: computeRank(f, forwarded.resendCount, float64(f.AcceptedAt))}
		if r.isStation && r.isCoded {
			totalCount := math.Ceil(r.expansion * float64(f.K))
			proposal.Count = min(int(totalCount)-forwarded.indexes.Len(), int(math.Ceil(totalCount/r.shareCount))-c.GetPeerIndexes(f).Len())
			return proposal, proposal.Count > 0
		}
		if proposal.Indexes = demand.Indexes.Subtract(forwarded.indexes); !r.isCoded {
			proposal.Indexes = proposal.Indexes.Intersect(listDataIndexes(f))
		}
		proposal.Count = proposal.Indexes.Len()
		return proposal, proposal.Count > 0
	}
}

func listDataIndexes(f *scheduler.File) piece.IndexSet { return piece.NewIndexRange(0, int(f.K)) }

// isNextHop uses the hop counts that the scheduler derives from gossiped visits, in place of the
// routes that an operator would configure.
func (r *forwarding) isNextHop(c *scheduler.Contact) bool {
	s := c.Scheduler()
	peerHopCount := s.GetHopCount(c.Peer().ID)
	if !r.isStation {
		return isNearer(peerHopCount, s.GetHopCount(s.Config().Self))
	}
	for _, visit := range s.Ledger().GetProfile(s.Config().Self).Visits {
		if r.isNearestOnly && isNearer(s.GetHopCount(visit.Peer), peerHopCount) {
			return false
		}
	}
	return true
}

// isNearer compares hop counts, of which 0 means that no path is known.
func isNearer(hopCount, otherHopCount int) bool {
	return hopCount > 0 && (otherHopCount == 0 || hopCount < otherHopCount)
}

// getForwarded returns what has been passed on since the last timeout.
func (r *forwarding) getForwarded(c *scheduler.Contact, f *scheduler.File) forwardedPieces {
	state := r.getState(f)
	if !state.indexes.IsEmpty() && state.hasExpired(c.Now(), r.resendSeconds) {
		return forwardedPieces{resendCount: min(state.resendCount+1, maxCopyCount)}
	}
	return *state
}

func (r *forwarding) recordCopy(c *scheduler.Contact, f *scheduler.File, stored piece.IndexSet) {
	forwarded := r.getForwarded(c, f)
	forwarded.sentAt, forwarded.indexes = c.Now(), forwarded.indexes.Union(stored)
	*r.getState(f) = forwarded
}
