package group_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"courier/internal/base/group"
	"courier/internal/format/wire"
)

// newGroup returns a healthy group of three: its leader, and then its followers.
func newGroup(t *testing.T, seed uint64) (w *world, leader, first, second *machine) {
	w = newWorld(t, seed)
	w.growGroup(3)
	return w, w.machines[0], w.machines[1], w.machines[2]
}

func TestAnotherMemberAcksWithinFiveSeconds(t *testing.T) {
	for name, fail := range map[string]func(*machine){
		"death":             (*machine).crash,
		"pause":             func(m *machine) { m.isPaused = true },
		"partition":         func(m *machine) { m.isolate(m, true, true) },
		"no incoming bytes": func(m *machine) { m.isolate(m, false, true) },
		"full disk":         func(m *machine) { m.isFull = true; _ = m.replica.Propose(version(0).encode(), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var tickCounts []int
			for seed := range *trialCount {
				w, leader, _, _ := newGroup(t, *firstSeed+seed)
				fail(leader)
				tickCounts = append(tickCounts, w.waitForAck(200))
			}
			slices.Sort(tickCounts)
			// Two members can campaign at once, and then wait for another timeout.
			if tickCount := tickCounts[len(tickCounts)*9/10]; tickCount > 50 {
				t.Errorf("the 90th percentile is %d ticks, expected at most 50", tickCount)
			}
			t.Logf("ticks: median %d, 99th percentile %d, maximum %d", tickCounts[len(tickCounts)/2], tickCounts[len(tickCounts)*99/100], slices.Max(tickCounts))
		})
	}
}

// loseLastAck leaves an acked version only on the leader, which is cut off, because first has returned with the
// disk that replace makes of its older one.
func loseLastAck(t *testing.T, replace func(*machine, disk)) (w *world, leader, first *machine) {
	w, leader, first, second := newGroup(t, 1)
	w.isolate(second, true, true)
	older := first.disk.clone()
	w.waitForAck(50)
	first.crash()
	replace(first, older)
	w.isolate(second, false, false)
	w.isolate(leader, true, true)
	first.start()
	return w, leader, first
}

func TestMemberWithoutItsWritesElectsNobody(t *testing.T) {
	for name, test := range map[string]struct {
		replace   func(*machine, disk)
		tickCount int
	}{
		"empty disk": {func(m *machine, _ disk) { m.disk = newDisk() }, 2000},
		"copy":       {func(m *machine, older disk) { m.disk, m.isCopy = older, true }, 2000},
		"image":      {func(m *machine, older disk) { m.disk = older }, 200},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, _ := loseLastAck(t, test.replace)
			leaderCount := len(w.leaders)
			if w.runTicks(test.tickCount); len(w.leaders) != leaderCount {
				w.failf("%d leaders, expected %d", len(w.leaders), leaderCount)
			}
			w.requireConvergence()
		})
	}
}

func TestMemberThatHasProbedStillElectsNobodyBeforeItCatchesUp(t *testing.T) {
	w, leader, first := loseLastAck(t, func(m *machine, _ disk) { m.disk = newDisk() })
	w.isBlocked[link{first.id, leader.id}], w.isBlocked[link{leader.id, first.id}] = false, false
	w.runUntil("answer", 20, func() bool { return first.getSavedTerm() > 0 })
	w.isolate(leader, true, true)
	leaderCount := len(w.leaders)
	if w.runTicks(2000); len(w.leaders) != leaderCount {
		w.failf("%d leaders, expected %d", len(w.leaders), leaderCount)
	}
	w.requireConvergence()
}

// This history is indistinguishable from a restart of one member beside a dead one, which the group must survive.
func TestImageBesideALongPartitionIsReportedAsDivergence(t *testing.T) {
	w, leader, first := loseLastAck(t, func(m *machine, older disk) { m.disk = older })
	w.isProducing, w.pending = false, nil
	w.runUntil("new leader", 500, func() bool { return w.findLeader() != nil && w.findLeader() != leader })
	w.runTicks(5)
	w.isDivergenceExpected = true
	w.heal()
	w.runUntil("report", 100, func() bool { return leader.replica == nil || first.replica == nil })
}

func TestGroupWithMostDisksLostDoesNotStart(t *testing.T) {
	w, leader, first, _ := newGroup(t, 1)
	for _, m := range []*machine{leader, first} {
		m.crash()
		m.disk, m.peers = newDisk(), []group.MemberID{3}
		m.start()
	}
	if w.runTicks(2000); w.findLeader() != nil {
		w.failf("the group has a leader, expected it to wait for an operator")
	}
}

func TestSingleMemberCommitsWithoutWaiting(t *testing.T) {
	w := newWorld(t, 1)
	m := w.machines[0]
	for v := range version(3) {
		m.offerVersion(v)
		if m.flush(); !m.offerVersion(v) {
			w.failf("version %d is not acked after one flush", v)
		}
		m.crash()
		m.start()
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	w, leader, first, second := newGroup(t, 1)
	second.crash()
	w.runTicks(40)
	for name, test := range map[string]struct{ err, expected error }{
		"command at a follower":         {first.replica.Propose([]byte{1}, nil), group.ErrNotLeader},
		"addition at a follower":        {first.replica.AddMember(group.Member{ID: 9}), group.ErrNotLeader},
		"removal that costs the quorum": {leader.replica.RemoveMember(first.id), group.ErrBusy},
		"truncated message":             {leader.replica.Step(group.Message{From: first.id, Body: []byte{3, 0}}), wire.ErrMalformed},
		"message of a later release":    {leader.replica.Step(group.Message{From: first.id, Body: []byte{200, 0}}), nil},
	} {
		if !errors.Is(test.err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, test.err, test.expected)
		}
	}
	for index, err := range []error{
		leader.replica.Propose(nil, nil), leader.replica.Propose(make([]byte, group.MaxCommandBytes+1), nil),
		leader.replica.AddMember(group.Member{ID: 9, Name: first.describe().Name}), leader.replica.AddMember(group.Member{}), leader.replica.RemoveMember(9),
	} {
		if err == nil {
			t.Errorf("request %d succeeded, expected an error", index)
		}
	}
	w.requireConvergence()
}

func TestRemovalWaitsForTheLastCopyOfSomeContent(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			w, leader, first, second := newGroup(t, seed)
			w.repairRate = 0
			second.isIgnoringRequests = true
			w.waitForAck(50)
			// Only the leader and first have that content, and each removal is repeated until it succeeds.
			for _, m := range []*machine{first, leader} {
				for range 400 {
					if w.runStep(); w.changeMembers(m, false) {
						m.crash()
						m.isDestroyed = true
						break
					}
				}
			}
			w.repairRate, second.isIgnoringRequests = 10, false
			w.requireConvergence()
		})
	}
}

// offerAndStore makes the leader propose a new version, whose content only holder fetches.
func (w *world) offerAndStore(leader, holder *machine) version {
	for _, m := range w.machines {
		m.isIgnoringRequests = m != holder
	}
	w.versionCount++
	v := w.versionCount
	w.pending = append(w.pending, v)
	leader.offerVersion(v)
	w.runUntil("copy", 50, func() bool { return holder.disk.hasContent(v) })
	return v
}

func TestConfirmationOfAWipedMemberNoLongerCounts(t *testing.T) {
	w := newWorld(t, 1)
	w.growGroup(5)
	wiped := w.machines[1]
	v := w.offerAndStore(w.machines[0], wiped)
	w.runTicks(2)
	wiped.crash()
	wiped.disk, wiped.isIgnoringRequests = newDisk(), true
	wiped.start()
	w.runTicks(2)
	w.machines[2].isIgnoringRequests = false
	if w.runTicks(200); w.hasRow[v] {
		w.failf("version %d is committed with its content on 2 of 5 members", v)
	}
}

func TestConfirmationOfALeavingMemberDoesNotCount(t *testing.T) {
	w, leader, leaving, _ := newGroup(t, 1)
	v := w.offerAndStore(leader, leaving)
	w.requireSuccess(leader.replica.RemoveMember(leaving.id)) // The confirmation is on its way.
	if w.runTicks(200); w.hasRow[v] {
		w.failf("version %d is committed with its content on 1 of 2 members", v)
	}
}

func TestLearnerStartsAfterAnotherLearnerHasAnsweredAsStale(t *testing.T) {
	w := newWorld(t, 1)
	w.growGroup(1)
	leader, early, late := w.machines[0], w.addMachine(), w.addMachine()
	late.peers = append(late.peers, early.id)
	w.isolate(leader, true, true)
	for _, m := range []*machine{early, late} {
		m.start()
		w.runUntil("new member", 100, func() bool { return w.changeMembers(m, true) })
	}
	w.runTicks(20)
	w.isBlocked[link{leader.id, early.id}], w.isBlocked[link{early.id, leader.id}] = false, false
	w.runUntil("first promotion", 300, early.isVoter)
	w.heal()
	w.runUntil("second promotion", 300, late.isVoter)
}

func TestWipedMemberRejoinsOnceADeadOneIsRemoved(t *testing.T) {
	w := newWorld(t, 1)
	w.growGroup(5)
	wiped, dead := w.machines[3], w.machines[4]
	dead.crash()
	wiped.crash()
	wiped.disk = newDisk()
	wiped.start()
	w.runTicks(20)
	w.runUntil("removal", 200, func() bool { return w.changeMembers(dead, false) })
	w.runUntil("rejoin", 1000, func() bool { return wiped.getSavedTerm() > 0 })
}

func TestOrderedCommandWaitsForTheContentOfAnEarlierOne(t *testing.T) {
	w, leader, first, second := newGroup(t, 1)
	w.isProducing, first.isIgnoringRequests, second.isIgnoringRequests = false, true, true
	withContent, ordered, unordered := w.versionCount+1, w.versionCount+2, w.versionCount+3
	for _, m := range w.machines {
		m.disk.contents[withContent], m.disk.contents[ordered], m.disk.contents[unordered] = leader.status.LeadingTerm, leader.status.LeadingTerm, leader.status.LeadingTerm
	}
	w.requireSuccess(errors.Join(leader.replica.ProposeInOrder(withContent.encode(), withContent.encode()),
		leader.replica.ProposeInOrder(ordered.encode(), nil), leader.replica.Propose(unordered.encode(), nil)))
	w.runTicks(20)
	first.isIgnoringRequests = false
	w.runUntil("commit", 100, func() bool { return leader.hasRow[ordered] && leader.hasRow[withContent] })
	var versions []version
	for _, r := range leader.rows {
		if r.version >= withContent {
			versions = append(versions, r.version)
		}
	}
	if expected := []version{unordered, withContent, ordered}; !slices.Equal(versions, expected) {
		t.Errorf("the log has the versions %v, expected %v", versions, expected)
	}
}

// A confirmation that follows the commit gives the leader nothing to save or to send, but its next heartbeat relies on it.
func TestImageThatStartsRightAfterALateConfirmationRejoins(t *testing.T) {
	for seed := range uint64(20) {
		w, _, _, second := newGroup(t, seed)
		older := second.disk.clone()
		w.isolate(second, true, true)
		w.waitForAck(50)
		w.isProducing = false
		w.runTicks(5)
		w.isolate(second, false, false)
		w.runUntil("confirmation", 50, func() bool { return len(second.rows) == len(w.rows) })
		second.crash()
		second.disk = older
		second.start()
		w.requireConvergence()
	}
}
