package simulator

import (
	"cmp"
	"slices"
	"time"

	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
)

// memberQueue has the members of one class that wait for their bundle, oldest first.
type memberQueue struct {
	class bundling.Class
	bundling.Queue
	members         []*file
	closedAtSeconds float64
}

// buildBundlingPolicy scales the default sizes like the pieces, so that a scaled scenario has the same bundles.
func (o *Options) buildBundlingPolicy() bundling.Policy {
	policy, factor := bundling.NewPolicy(), float64(o.MinPieceBytes)/manifest.DefaultMinPieceBytes
	policy.MaxBundleBytes = cmp.Or(o.MaxBundleBytes, scenario.ScaleBytes(policy.MaxBundleBytes, factor))
	policy.MaxMemberBytes = cmp.Or(o.MaxMemberBytes, scenario.ScaleBytes(policy.MaxMemberBytes, factor))
	policy.FullBytes = cmp.Or(o.MaxBundleBytes, scenario.ScaleBytes(policy.FullBytes, factor))
	policy.MaxSingleCount = cmp.Or(o.MaxSingleCount, policy.MaxSingleCount)
	return policy
}

// updateBundlingPolicy applies the relays that the station has heard of, and its contacts.
func (n *node) updateBundlingPolicy() {
	n.bundlingPolicy = n.sim.options.buildBundlingPolicy()
	for id, profile := range n.ledger.Profiles() {
		if profile.Role == fleet.RoleRelay && slices.Contains(profile.Stations, n.id) && !n.scheduler.IsMissing(id) {
			n.bundlingPolicy = n.bundlingPolicy.LimitToRelay(profile.Usage.QuotaBytes)
		}
	}
	n.bundlingPolicy = n.bundlingPolicy.LimitToContacts(n.scheduler.Visits())
}

func (n *node) fitBundlingPolicy() bundling.Policy {
	return n.bundlingPolicy.FitToBacklog(n.scheduler.FileBytes(), n.scheduler.FileCount())
}

// isMember reports whether an accepted file waits for a bundle. A link that carries urgent files may afford only one of them.
func (n *node) isMember(f *file) bool {
	travelsAlone := n.hasUrgentLink && f.header.Priority == manifest.PriorityUrgent
	return f.mayBeMember && !travelsAlone && n.fitBundlingPolicy().IsMember(f.contentBytes, n.store.sourceCount)
}

// addMember stores an accepted file until a bundle takes it.
func (n *node) addMember(f *file) {
	s, class := n.store, bundling.Class{Priority: f.header.Priority, LossTolerance: f.header.LossTolerance}
	index := slices.IndexFunc(s.queues, func(q memberQueue) bool { return q.class == class })
	if index < 0 {
		index, s.queues = len(s.queues), append(s.queues, memberQueue{class: class})
	}
	q := &s.queues[index]
	q.members, q.MemberCount, q.PayloadBytes = append(q.members, f), q.MemberCount+1, q.PayloadBytes+f.SizeBytes
	s.usedBytes += f.SizeBytes
	s.sourceCount++
	n.closeBundles(false)
}

// closeBundles applies the bundling rule at a station.
func (n *node) closeBundles(isContactStarting bool) {
	if len(n.store.queues) == 0 {
		return
	}
	contact := bundling.Contact{IsOpen: n.scheduler.CountContacts() > 0, IsStarting: isContactStarting, IgnoredPriorities: n.scheduler.ListIgnoredPriorities()}
	for index := range n.store.queues {
		q := &n.store.queues[index]
		sinceLastClose := time.Duration(min(n.getSeconds()-q.closedAtSeconds, scenario.Day) * float64(time.Second))
		for n.fitBundlingPolicy().IsDue(q.class, q.Queue, contact, sinceLastClose) {
			q.closedAtSeconds = n.getSeconds()
			n.addSource(n.takeBundle(q))
		}
	}
}

// takeBundle removes the oldest members from q and from the store, and returns their bundle.
func (n *node) takeBundle(q *memberQueue) *file {
	var taken bundling.Queue
	for taken.MemberCount < q.MemberCount && n.fitBundlingPolicy().HasRoom(taken, q.members[taken.MemberCount].SizeBytes) {
		taken = bundling.Queue{MemberCount: taken.MemberCount + 1, PayloadBytes: taken.PayloadBytes + q.members[taken.MemberCount].SizeBytes}
	}
	oldest := q.members[0]
	description := *oldest.File
	description.SizeBytes = taken.PayloadBytes
	bundle := &file{File: &description, outcome: new(newOutcome())}
	bundle.header, bundle.members = n.sim.buildHeader(&description), slices.Clone(q.members[:taken.MemberCount])
	bundle.header.ID = manifest.FileID{Station: n.id, Epoch: n.epoch, Sequence: manifest.FirstBundleSequence + n.bundleCount}
	bundle.header.AcceptedAt = oldest.header.AcceptedAt
	n.bundleCount++
	q.members, q.MemberCount, q.PayloadBytes = q.members[taken.MemberCount:], q.MemberCount-taken.MemberCount, q.PayloadBytes-taken.PayloadBytes
	n.store.usedBytes -= taken.PayloadBytes
	n.store.sourceCount -= taken.MemberCount
	return bundle
}

// listOffered returns the files of the scenario that travel as f.
func (f *file) listOffered() []*file {
	if f.members != nil {
		return f.members
	}
	return []*file{f}
}

func cloneQueues(queues []memberQueue) []memberQueue {
	clones := slices.Clone(queues)
	for index := range clones {
		clones[index].members = slices.Clone(clones[index].members)
	}
	return clones
}
