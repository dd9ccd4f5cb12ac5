package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/base/group/member"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
	"courier/test/promises/workload"
)

const (
	// maxLeaderlessTime exceeds every fault of a group, and the rejoin after it.
	maxLeaderlessTime              = 5 * time.Minute
	maxFaultTime                   = 45 * time.Second
	groupPollInterval              = 50 * time.Millisecond
	minMemberCount, maxMemberCount = 3, 5
	// memberKeyCount limits the additions of a trial.
	memberKeyCount = 9
)

// TestGroupHistories runs a few of the histories of "-enable base-group", and requires the first to take the same course after the others.
func TestGroupHistories(t *testing.T) {
	if !isRuntimeSeeded {
		t.Skip("needs the runtime that test/simulation/run builds")
	}
	defer func(previous string) { *enabled = previous }(*enabled)
	*enabled = string(featureBaseGroup)
	keys := prepareProcess(t)
	const seedCount = 20
	var digests []string
	for index := range uint64(seedCount + 1) {
		current := newTrial(keys, index%seedCount, drawFeatures(t, index%seedCount))
		current.reportVerdict(t, current.runInBubble(t, (*trial).runRandomHistory))
		digests = append(digests, current.trace.getDigest())
	}
	if digests[seedCount] != digests[0] {
		t.Errorf("seed 0 has the trace %s, and had %s", digests[seedCount], digests[0])
	}
}

// A baseGroup is the machines of a base. [trial.base] is the one that has last been found to lead.
type baseGroup struct {
	*trial
	members []*machine
	// createdCount machines have been members.
	createdCount int
	groupDeliveries
	hasCopiedDisk bool
	// Faults have flipped bytes in these files of one member, or deleted them. A repair appends, and a copy spreads the damage.
	flipCounts map[string]int
	isDeleted  map[string]bool
	// recoveredAt is when the latest fault no longer keeps a leader from working.
	recoveredAt time.Time
}

// memberState is the part of a machine that is a member.
type memberState struct {
	memberKey *identity.Member
	// The machine is off until offUntil. Its packets are held until mutedUntil, and those to it until deafUntil.
	offUntil, mutedUntil, deafUntil time.Time
	// stalledUntil holds its disk.
	stalledUntil time.Time
	tree         *memberTree
	// hasNewNames is set from a rename or a link in the tree until its next scan.
	hasNewNames bool
	// image is the tree of an earlier image of the disk, or nil.
	image *memberTree
	// isRebuilding keeps the uplink away from a copy of a tree, which does not say what it once had.
	isRebuilding bool
	// beforeMutation, unless nil, is called under the mutex of [archive].
	beforeMutation func(vfs.Op)
}

// createGroup does what "courier group add" does, and returns once all members vote. A quarter of the groups start with five.
func (t *trial) createGroup() {
	g := &baseGroup{trial: t, members: []*machine{t.base}, createdCount: 1, groupDeliveries: newGroupDeliveries(), flipCounts: map[string]int{}, isDeleted: map[string]bool{}}
	t.base.memberKey, t.base.tree = t.keys.members[0], newMemberTree()
	founding := member.Founding{IsDue: true}
	for range workload.SelectOne(t.random, []int{2, 2, 2, 4}) {
		founding.Additions = append(founding.Additions, g.createMember())
	}
	files, err := base.BuildGroupFiles(nodeDirectory, t.base.loadSettings())
	t.requireSuccess(err, files.WriteFounding(t.base.disk, founding))
	t.group = g
	g.waitUntilCaughtUp()
}

func (g *baseGroup) createMember() api.GroupAddition {
	m, key := &machine{Identity: g.keys.base, trial: g.trial, quotaBytes: g.base.quotaBytes, listedDelivered: g.base.listedDelivered}, g.keys.members[g.createdCount]
	m.createDisk(false)
	m.memberKey, m.tree, g.members, g.createdCount = key, newMemberTree(), append(g.members, m), g.createdCount+1
	return api.GroupAddition{ID: key.ID, Name: key.Name, Address: key.Address}
}

// maintainMembers does what systemd and the passing of time do.
func (g *baseGroup) maintainMembers() {
	for _, m := range g.members {
		if m.isFull && time.Now().After(m.fullUntil) {
			m.freeDisk()
		}
		if m.process != nil && m.process.hasEnded() {
			m.stopProcess()
		}
		if m.process == nil && !time.Now().Before(m.offUntil) {
			m.bootedAt = m.getTrueTime()
			m.process = m.startProcess()
		}
	}
}

// isFollower requires a process.
func (m *machine) isFollower() bool { return m.memberKey != nil && !m.process.contacts.isListening() }

func (p *process) hasEnded() bool {
	select {
	case <-p.exited:
		return true
	default:
		return p.isKilled.Load()
	}
}

// findLeader starts the members that are due, and returns one that serves, or nil.
func (g *baseGroup) findLeader() *machine {
	g.maintainMembers()
	for _, m := range g.members {
		if p := m.process; p != nil && !p.isKilled.Load() && p.contacts.isListening() && p.api.isListening() {
			return m
		}
	}
	if now := time.Now(); now.After(g.recoveredAt) {
		g.recoveredAt = now
	}
	return nil
}

// ensureLeader returns the process of a member that believes to lead.
func (g *baseGroup) ensureLeader() *process {
	for deadline := time.Now().Add(maxLeaderlessTime); ; time.Sleep(groupPollInterval) {
		if leader := g.findLeader(); leader != nil {
			g.base = leader
			return leader.process
		}
		if time.Now().After(deadline) {
			if *traceLevel > 0 {
				fmt.Print(g.trace.events.String())
			}
			panic(fmt.Sprintf("seed %d: the base group has had no leader for %s: %s", g.seed, maxLeaderlessTime, g.describeMembers()))
		}
	}
}

func (g *baseGroup) describeMembers() (description string) {
	for _, m := range g.members {
		status, err := m.getGroupStatus()
		description += fmt.Sprintf("\n%+v %v", status, err)
	}
	return description
}

// isCaughtUp asks every member, because the leader may not have noticed a fault yet.
func (g *baseGroup) isCaughtUp() bool {
	g.ensureLeader()
	return !slices.ContainsFunc(g.members, func(m *machine) bool {
		status, err := m.getGroupStatus()
		return err != nil || len(status.Members) != len(g.members) ||
			slices.ContainsFunc(status.Members, func(listed api.GroupMember) bool {
				return !listed.IsVoter || !listed.IsCaughtUp || m == g.base && listed.LagCommands > 0
			})
	})
}

func (m *machine) getGroupStatus() (api.Group, error) {
	if m.process == nil {
		return api.Group{}, api.ErrNotRunning
	}
	return api.GroupStatusEndpoint.Call(m.process.lifetime, api.NewInProcessClient(m.Name, m.process), api.Empty{})
}

func (g *baseGroup) waitUntilCaughtUp() {
	for deadline := time.Now().Add(maxLeaderlessTime); !g.isCaughtUp(); time.Sleep(groupPollInterval) {
		if time.Now().After(deadline) {
			g.requireSuccess(fmt.Errorf("the members have not caught up after %s: %s", maxLeaderlessTime, g.describeMembers()))
			return
		}
	}
	for _, m := range g.members {
		m.isRebuilding = false
	}
}

func (g *baseGroup) endFaults() {
	for _, m := range g.members {
		m.cancelCrash()
		m.freeDisk()
	}
	g.waitUntilCaughtUp()
}
