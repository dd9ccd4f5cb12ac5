package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"courier/internal/api"
	"courier/test/promises/workload"
)

func (t *trial) listGroupSteps() []step {
	if t.group == nil {
		return nil
	}
	onMember := func(action func(*machine)) func() {
		return func() {
			t.group.ensureLeader()
			action(workload.SelectOne(t.random, append([]*machine{t.base}, t.group.members...)))
		}
	}
	return []step{
		{8, "", onMember((*machine).scheduleMemberCrash)},
		{2, "", onMember((*machine).switchOff)},
		{4, "", onMember((*machine).isolateMember)},
		{2, "", onMember((*machine).stallDisk)},
		{2, "", onMember((*machine).pauseMember)},
		{2, featureWrongClock, onMember((*machine).skewClock)},
		{3, "", onMember((*machine).takeImage)},
		{2, "", t.group.changeMembers},
		{2, featureFullDisk, onMember((*machine).fillDisk)},
		{3, "", onMember((*machine).loseMemberDisk)},
		{1, "", t.group.cutPower},
		{1, "", t.group.rotateOutage},
	}
}

func (m *machine) addGroupFault(description string) {
	m.trial.history.IncrementCount("group: " + description)
	m.trial.group.recoveredAt = time.Now().Add(maxFaultTime)
	m.trial.trace.addEvent("member %s: %s", m.memberKey.Name, description)
}

func (m *machine) scheduleMemberCrash() {
	if m.process != nil {
		m.addGroupFault("crash")
		m.process.mutationsUntilKill.Store(1 + m.trial.random.Int64N(120))
	}
}

func (m *machine) switchOff() {
	m.addGroupFault("switched off")
	m.killProcess()
	m.offUntil = time.Now().Add(m.trial.drawDuration(40 * time.Second))
}

// isolateMember holds the packets of one direction or of both, and leaves the contacts alone.
func (m *machine) isolateMember() {
	m.addGroupFault("partition")
	end, kind := time.Now().Add(m.trial.drawDuration(20*time.Second)), m.trial.random.IntN(4)
	if kind != 0 {
		m.mutedUntil = end
	}
	if kind != 1 {
		m.deafUntil = end
	}
}

func (m *machine) stallDisk() {
	m.addGroupFault("stalled disk")
	m.stalledUntil = time.Now().Add(m.trial.drawDuration(15 * time.Second))
}

// pauseMember holds the packets of both directions and the disk. The timers of a process cannot be held.
func (m *machine) pauseMember() {
	m.addGroupFault("pause")
	end := time.Now().Add(m.trial.drawDuration(15 * time.Second))
	m.mutedUntil, m.deafUntil, m.stalledUntil = end, end, end
}

func (g *baseGroup) cutPower() {
	g.base.addGroupFault("all are killed")
	for _, m := range g.members {
		if m.process != nil {
			m.process.kill()
		}
	}
}

// rotateOutage requires every majority to serve. One minority misses some commands, and returns once another has stopped
// and the remaining members have restarted. In half of the calls, those then stop during a copy, and the second minority returns.
func (g *baseGroup) rotateOutage() {
	g.waitUntilCaughtUp()
	members, minorityCount := slices.Clone(g.members), (len(g.members)-1)/2
	g.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	first, second, remaining := members[:minorityCount], members[minorityCount:2*minorityCount], members[2*minorityCount:]
	g.base.addGroupFault("rotating outage")
	stopMembers(first...)
	workload.SelectOne(g.random, g.stations).sendRandomFiles()
	g.makeRoundTrip()
	g.startContact(g.relays[0], g.base, &link{})
	g.passTime(g.drawDuration(100 * time.Millisecond))
	stopMembers(second...)
	g.passTime(g.drawDuration(time.Second))
	stopMembers(remaining...)
	g.startMembers(slices.Concat(first, remaining)...)
	if g.drawChance(2) && g.waitUntilCopyOrLeader(first[0]) {
		stopMembers(remaining[:1]...)
		g.startMembers(second[0])
	}
	g.ensureLeader()
	g.startMembers(members...)
	g.recoveredAt = time.Now().Add(maxFaultTime)
}

// stopMembers keeps them off until [baseGroup.startMembers].
func stopMembers(members ...*machine) {
	for _, m := range members {
		m.trial.trace.addEvent("member %s stays off", m.memberKey.Name)
		m.killProcess()
		m.offUntil = time.Now().Add(day)
	}
}

func (g *baseGroup) startMembers(members ...*machine) {
	for _, m := range members {
		m.offUntil = time.Time{}
	}
	g.maintainMembers()
}

// waitUntilCopyOrLeader reports whether m has begun to copy the files of another member before any member serves.
func (g *baseGroup) waitUntilCopyOrLeader(m *machine) bool {
	getCopyCount := func() int {
		g.archive.mutex.Lock()
		defer g.archive.mutex.Unlock()
		return m.tree.copyCount
	}
	for deadline, copyCount := time.Now().Add(maxLeaderlessTime), getCopyCount(); getCopyCount() == copyCount; time.Sleep(5 * time.Millisecond) {
		if g.findLeader() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// takeImage keeps what a power loss would leave of the running member.
func (m *machine) takeImage() {
	m.trial.archive.observeDeliveries()
	m.image = m.tree.clone()
	m.image.imageDisk = m.disk.Crash(m.trial.random)
	m.image.imageDisk.SetCapacity(diskCapacityBytes)
}

// loseMemberDisk strikes m, and among five sometimes a second member, once no member is missing anything.
func (m *machine) loseMemberDisk() {
	t, g := m.trial, m.trial.group
	for _, other := range g.members {
		other.cancelCrash()
	}
	g.waitUntilCaughtUp()
	victims := []*machine{m}
	if other := workload.SelectOne(t.random, g.members); len(g.members) == maxMemberCount && other != m && t.drawChance(2) {
		victims = append(victims, other)
	}
	hasImage := false
	for _, victim := range victims {
		victim.killProcess()
		victim.freeDisk()
		hasImage = victim.replaceDisk() || hasImage
	}
	if hasImage { // docs/promises.md requires the others to be reachable when it starts.
		g.waitUntilCaughtUp()
	}
}

func (m *machine) replaceDisk() (isImage bool) {
	t, original := m.trial, m.disk
	t.archive.observeDeliveries()
	switch kind := t.random.IntN(5); {
	case kind < 2 && m.image != nil:
		m.addGroupFault("restored image")
		m.tree, m.disk, m.image = m.image, m.image.imageDisk, nil
		return true
	case kind == 2:
		m.addGroupFault("new store")
		t.removeTree(m.disk, storeDirectory)
		m.initializeStore(false)
		t.requireSuccess(m.disk.SyncFileSystem("/"))
	case kind == 3:
		m.addGroupFault("copied disk")
		m.createDisk(false)
		t.copyTree(original, m.disk, nodeDirectory)
		t.copyTree(original, m.disk, "/archive")
		m.tree, m.isRebuilding, t.group.hasCopiedDisk = newMemberTree(), true, true
		t.archive.observeDeliveries()
	default:
		m.addGroupFault("lost disk")
		m.createDisk(false)
		m.tree = newMemberTree()
	}
	return false
}

// changeMembers adds a member or removes one. It repeats the command until the group has made the change, while the other faults go on.
func (g *baseGroup) changeMembers() {
	isAdded := len(g.members) == minMemberCount || len(g.members) < maxMemberCount && g.drawChance(2)
	removed := workload.SelectOne(g.random, g.members)
	var addition api.GroupAddition
	if isAdded && g.createdCount == memberKeyCount {
		return
	} else if isAdded {
		addition = g.createMember()
		g.members[len(g.members)-1].addGroupFault("added")
	} else {
		removed.addGroupFault("removed")
	}
	for deadline := time.Now().Add(maxLeaderlessTime); ; time.Sleep(groupPollInterval) {
		var err error
		if client := g.base.getClient(); isAdded {
			_, err = api.GroupAddEndpoint.Call(context.Background(), client, addition)
		} else if _, err = api.GroupRemoveEndpoint.Call(context.Background(), client, removed.memberKey.Name); err != nil && !g.listsMember(removed) {
			err = nil
		}
		if err == nil {
			break
		} else if time.Now().After(deadline) {
			g.requireSuccess(fmt.Errorf("the members have not changed after %s: %w", maxLeaderlessTime, err))
			return
		}
	}
	if g.recoveredAt = time.Now().Add(maxFaultTime); !isAdded {
		removed.killProcess()
		g.members = slices.DeleteFunc(slices.Clone(g.members), func(m *machine) bool { return m == removed })
		g.ensureLeader()
	}
}

// listsMember is also true if the leader does not answer.
func (g *baseGroup) listsMember(m *machine) bool {
	status, err := api.GroupStatusEndpoint.Call(context.Background(), g.base.getClient(), api.Empty{})
	return err != nil || slices.ContainsFunc(status.Members, func(listed api.GroupMember) bool { return listed.Name == m.memberKey.Name })
}
