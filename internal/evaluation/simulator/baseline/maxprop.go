package baseline

import (
	"maps"
	"math"
	"slices"
	"sync"

	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	maxHopCount = 63
	// headStartContactCount is the number of recent contacts whose mean bytes set the head-start budget.
	headStartContactCount = 10
)

// maxProp is MaxProp (Burgess, Gallagher, Jensen and Levine, 2006). With one destination, all files
// on a node have the same path cost, so they go in order of hop count. The cost decides which
// direction of the link goes first, after the files of both that have a head start.
type maxProp struct {
	*epidemic
	peers map[fleet.NodeID]*maxProp
	// vectors has the newest known meeting vector of each node.
	vectors map[fleet.NodeID]meetingVector
}

// meetingVector is immutable. Its likelihoods sum to 1.
type meetingVector struct {
	version     int
	likelihoods map[fleet.NodeID]float64
}

func newMaxPropFactory(v Variant) scheduler.PolicyFactory {
	peers := map[fleet.NodeID]*maxProp{}
	return newFactory(func(state *nodeState[replica]) rules {
		peers[state.id] = &maxProp{newEpidemic(v, state), peers, map[fleet.NodeID]meetingVector{}}
		return peers[state.id]
	})
}

func (m *maxProp) beginContact(c *scheduler.Contact) scheduler.RankFunc {
	peer := m.peers[c.Peer().ID]
	m.recordMeeting(peer)
	rank := m.epidemic.beginContact(c)
	getThreshold := sync.OnceValue(func() int { return m.computeHeadStartThreshold(c.Scheduler()) })
	isPeerCheaper := sync.OnceValue(func() bool {
		base := c.Scheduler().BaseID()
		return m.computePathCost(peer.id, base) <= m.computePathCost(m.id, base)
	})
	return func(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
		class := m.getHopCount(f)
		if class >= getThreshold() {
			if class += maxHopCount + 1; !isPeerCheaper() {
				class += maxHopCount + 1
			}
		}
		proposal, ok := rank(c, f, demand)
		proposal.Rank += computeRank(f, class*(maxCopyCount+1), 0) - computeRank(f, 0, 0)
		return proposal, ok
	}
}

func (m *maxProp) getHopCount(f *scheduler.File) int {
	return min(int(m.getState(f).hopCount), maxHopCount)
}

// recordMeeting updates this node's vector and gives peer every vector that is new to it.
func (m *maxProp) recordMeeting(peer *maxProp) {
	own := m.vectors[m.id]
	likelihoods := map[fleet.NodeID]float64{peer.id: 1}
	if own.version > 0 {
		likelihoods = maps.Clone(own.likelihoods)
		likelihoods[peer.id]++
		for id := range likelihoods {
			likelihoods[id] /= 2
		}
	}
	m.vectors[m.id] = meetingVector{own.version + 1, likelihoods}
	for id, vector := range m.vectors {
		if vector.version > peer.vectors[id].version {
			peer.vectors[id] = vector
		}
	}
}

// computePathCost is Dijkstra's algorithm, with 1 minus the meeting likelihood as a link's cost.
func (m *maxProp) computePathCost(from, to fleet.NodeID) float64 {
	var queue scheduler.Queue[fleet.NodeID]
	isVisited := map[fleet.NodeID]bool{}
	for queue.Push(from, 0); queue.Len() > 0; {
		id, negatedCost := queue.Pop()
		if id == to {
			return -negatedCost
		}
		if !isVisited[id] {
			isVisited[id] = true
			for next, likelihood := range m.vectors[id].likelihoods {
				queue.Push(next, negatedCost-(1-likelihood))
			}
		}
	}
	return math.Inf(1)
}

// computeHeadStartThreshold returns the hop count below which a file has a head start.
func (m *maxProp) computeHeadStartThreshold(s *scheduler.Scheduler) int {
	profile := s.Ledger().GetProfile(m.id)
	var totalBytes, contactCount int64
	for _, visit := range slices.Backward(profile.Visits) {
		if visit.LinkBytes > 0 && contactCount < headStartContactCount {
			totalBytes, contactCount = totalBytes+visit.LinkBytes, contactCount+1
		}
	}
	meanBytes := totalBytes / max(contactCount, 1)
	var bytesByHopCount [maxHopCount + 1]int64
	for f := range s.Files() {
		bytesByHopCount[m.getHopCount(f)] += int64(countCopyPieces(f)) * f.SizeBytes / int64(f.K)
	}
	threshold, budgetBytes := 0, min(meanBytes, profile.Usage.QuotaBytes-meanBytes)
	for hopCount, byteCount := range bytesByHopCount {
		if budgetBytes > 0 && byteCount > 0 {
			threshold, budgetBytes = hopCount+1, budgetBytes-byteCount
		}
	}
	return threshold
}
