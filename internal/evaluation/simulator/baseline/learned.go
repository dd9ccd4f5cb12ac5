package baseline

import (
	"iter"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

const (
	secondsPerHour = 3600
	// refitSeconds is the age at which a node fits its delay model again.
	refitSeconds = 3 * secondsPerHour
	// priorDelayHours is the delay to the base that a model assumes before it has observations.
	priorDelayHours = 12
)

// priorityWeights separate the ranks of the priorities.
var priorityWeights = [...]float64{manifest.PriorityUrgent: 1e20, manifest.PriorityNormal: 1, manifest.PriorityBulk: 1e-20}

// gainFunc returns how much a copy on peer lowers the expected cost of a file that holders can
// each complete.
type gainFunc func(ageHours float64, holders []fleet.NodeID, peer fleet.NodeID) float64

// delayModel is what a node has learned from the gossiped visits about the delays of relays to the base.
type delayModel interface {
	newGainFunc(now fleet.Time) gainFunc
}

// learner is the family of baselines that copy the file with the highest gain first. They read only
// the node's own ledger, and have no model of capacity.
type learner struct {
	fitModel func(*scheduler.Scheduler) delayModel
	// minLateralGain is the gain below which a relay gives no copy to one that is not closer to the base.
	minLateralGain float64

	model    delayModel
	fittedAt fleet.Time
	holders  []fleet.NodeID // reused by listCompletingHolders
}

func newLearnerFactory(v Variant, fitModel func(*scheduler.Scheduler) delayModel) scheduler.PolicyFactory {
	return func(*scheduler.Scheduler) scheduler.Policy {
		return &learner{fitModel: fitModel, minLateralGain: v.getNumber("lateral_gain")}
	}
}

// NewPlanner implements [scheduler.Policy].
func (l *learner) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	var computeGain gainFunc // created after gossip
	return scheduler.RankFunc(func(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
		ageHours := max(countHours(f.AcceptedAt, c.Now()), 0)
		gain, minGain := 1+ageHours, 0.0
		if c.Peer().Role != fleet.RoleBase {
			if computeGain == nil {
				computeGain = l.getModel(c).newGainFunc(c.Now())
			}
			gain = computeGain(ageHours, l.listCompletingHolders(c, f), c.Peer().ID)
			if c.Scheduler().Config().Role == fleet.RoleRelay && !c.IsPeerCloser() && f.Priority != manifest.PriorityUrgent {
				minGain = l.minLateralGain
			}
		}
		return scheduler.Proposal{File: f, Count: demand.Count, Rank: gain * priorityWeights[f.Priority]}, gain > minGain
	}).NewPlanner(c)
}

func (l *learner) getModel(c *scheduler.Contact) delayModel {
	if l.model == nil || c.Now()-l.fittedAt >= refitSeconds {
		l.model, l.fittedAt = l.fitModel(c.Scheduler()), c.Now()
	}
	return l.model
}

// listCompletingHolders returns the relays, except the peer, whose pieces would complete f at the
// base. The slice is valid until the next call.
func (l *learner) listCompletingHolders(c *scheduler.Contact, f *scheduler.File) []fleet.NodeID {
	l.holders = l.holders[:0]
	base := c.Scheduler().GetBaseHolding(f.ID)
	for holder := range c.Scheduler().Holders(f.ID) {
		if holder.ID != c.Peer().ID && base.CountMissing(f.K, holder.Indexes) <= 0 {
			l.holders = append(l.holders, holder.ID)
		}
	}
	return l.holders
}

func countHours(start, end fleet.Time) float64 { return float64(end-start) / secondsPerHour }

// iterateBaseDelays yields the index of each visit that a visit of the base follows, and the hours until then.
func iterateBaseDelays(visits []custody.Visit) iter.Seq2[int, float64] {
	return func(yield func(int, float64) bool) {
		index := 0
		for baseIndex, visit := range visits {
			for ; visit.PeerRole == fleet.RoleBase && index < baseIndex; index++ {
				if !yield(index, max(countHours(visits[index].Start, visit.Start), 0)) {
					return
				}
			}
		}
	}
}
