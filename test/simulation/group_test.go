package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/base/group/member"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const (
	// maxLeaderlessTime exceeds every fault of a group, and the rejoin after it.
	maxLeaderlessTime = 5 * time.Minute
	maxFaultTime      = 45 * time.Second
	groupPollInterval = 50 * time.Millisecond
	setAsideDirectory = "/archive/set-aside"
)

// TestGroupHistories runs a few of the histories of "-enable base-group".
func TestGroupHistories(t *testing.T) {
	if !isRuntimeSeeded {
		t.Skip("needs the runtime that test/simulation/run builds")
	}
	defer func(previous string) { *enabled = previous }(*enabled)
	*enabled = string(featureBaseGroup)
	keys := prepareProcess(t)
	for seed := range uint64(10) {
		current := newTrial(keys, seed, drawFeatures(t, seed))
		current.reportVerdict(t, current.runInBubble(t, (*trial).runRandomHistory))
	}
}

// A baseGroup is the machines of a base. [trial.base] is the one that has last been found to lead.
type baseGroup struct {
	*trial
	members []*machine
	// appearances has the inodes under which the rules know the appearances of each file. Archive.mutex guards it.
	appearances map[appearanceKey][]uint64
	inodeCount  uint64
	hasLostDisk bool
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
	tree         memberTree
	// isRebuilding keeps the uplink away from a tree whose member has forgotten what that once had.
	isRebuilding bool
}

// memberTree is what has appeared in one member's tree.
type memberTree struct {
	// seen has every inode that each path has had. A power loss can undo a rename, which the member then repeats.
	seen          map[pathInode]bool
	counts        map[appearanceKey]int
	logicalInodes map[uint64]uint64
}

type pathInode struct {
	path  string
	inode uint64
}

type appearanceKey struct {
	rules.FileKey
	inVersions bool
}

func newMemberTree() memberTree {
	return memberTree{map[pathInode]bool{}, map[appearanceKey]int{}, map[uint64]uint64{}}
}

// createGroup does what "courier group add" does, and returns once all members vote.
func (t *trial) createGroup() {
	g := &baseGroup{trial: t, appearances: map[appearanceKey][]uint64{}}
	founding := member.Founding{IsDue: true}
	for index, key := range t.keys.members {
		m := t.base
		if index > 0 {
			m = &machine{Identity: t.keys.base, trial: t, quotaBytes: m.quotaBytes, listedDelivered: m.listedDelivered}
			m.createDisk(false)
			founding.Additions = append(founding.Additions, api.GroupAddition{ID: key.ID, Name: key.Name, Address: key.Address})
		}
		m.memberKey, m.tree, g.members = key, newMemberTree(), append(g.members, m)
	}
	files, err := base.BuildGroupFiles(nodeDirectory, t.base.loadSettings())
	t.requireSuccess(err, files.WriteFounding(t.base.disk, founding))
	t.group = g
	g.waitUntilCaughtUp()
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

func (p *process) hasEnded() bool {
	select {
	case <-p.exited:
		return true
	default:
		return p.isKilled.Load()
	}
}

// ensureLeader returns the process of a member that believes to lead.
func (g *baseGroup) ensureLeader() *process {
	for deadline := time.Now().Add(maxLeaderlessTime); ; time.Sleep(groupPollInterval) {
		g.maintainMembers()
		for _, m := range g.members {
			if p := m.process; p != nil && !p.isKilled.Load() && p.contacts.isListening() && p.api.isListening() {
				g.base = m
				return p
			}
		}
		if time.Now().After(deadline) {
			panic(fmt.Sprintf("seed %d: the base group has had no leader for %s", g.seed, maxLeaderlessTime))
		}
	}
}

func (g *baseGroup) isCaughtUp() bool {
	p := g.ensureLeader()
	status, err := api.GroupStatusEndpoint.Call(p.lifetime, api.NewInProcessClient(g.base.Name, p), api.Empty{})
	return err == nil && len(status.Members) == len(g.members) &&
		!slices.ContainsFunc(status.Members, func(m api.GroupMember) bool { return !m.IsVoter || !m.IsCaughtUp || m.LagCommands > 0 })
}

func (g *baseGroup) waitUntilCaughtUp() {
	for deadline := time.Now().Add(maxLeaderlessTime); !g.isCaughtUp(); time.Sleep(groupPollInterval) {
		if time.Now().After(deadline) {
			g.requireSuccess(fmt.Errorf("the members have not caught up after %s", maxLeaderlessTime))
			return
		}
	}
	for _, m := range g.members {
		m.isRebuilding = false
	}
}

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
		{2, featureFullDisk, onMember((*machine).fillDisk)},
		{2, "", onMember((*machine).loseMemberDisk)},
		{1, "", t.group.cutPower},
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

func (g *baseGroup) cutPower() {
	g.base.addGroupFault("all are killed")
	for _, m := range g.members {
		if m.process != nil {
			m.process.kill()
		}
	}
}

// loseMemberDisk destroys the disk, or replaces it by a copy of its files, once no other member is missing anything.
func (m *machine) loseMemberDisk() {
	t, g := m.trial, m.trial.group
	for _, other := range g.members {
		other.cancelCrash()
	}
	g.waitUntilCaughtUp()
	t.archive.observeDeliveries()
	m.killProcess()
	m.freeDisk()
	if t.drawChance(2) {
		m.addGroupFault("lost disk")
		m.createDisk(false)
	} else {
		m.addGroupFault("copied disk")
		original := m.disk
		m.createDisk(false)
		t.copyTree(original, m.disk, nodeDirectory)
		t.copyTree(original, m.disk, "/archive")
	}
	m.tree, m.isRebuilding, g.hasLostDisk = newMemberTree(), true, true
}

// recordMemberTrees records a file as often as it has appeared in any one tree. It requires the mutex of the archive.
func (g *baseGroup) recordMemberTrees() {
	for _, m := range g.members {
		for _, root := range []string{outputDirectory, versionsDirectory} {
			walkFiles(m.disk, root, func(path string, info fs.FileInfo) {
				if inode := vfs.GetStamp(info).Inode; !m.tree.seen[pathInode{path, inode}] {
					if content, err := vfs.ReadFile(m.disk, path); err == nil {
						m.tree.seen[pathInode{path, inode}] = true
						g.recordAppearance(m, appearanceKey{rules.NewFileKey(strings.TrimPrefix(path, root+"/"), info.ModTime(), content), root == versionsDirectory}, inode)
					}
				}
			})
		}
	}
}

func (g *baseGroup) recordAppearance(m *machine, key appearanceKey, inode uint64) {
	index, known := m.tree.counts[key], g.appearances[key]
	m.tree.counts[key]++
	if m.tree.logicalInodes[inode] == 0 && index < len(known) {
		m.tree.logicalInodes[inode] = known[index]
	} else if m.tree.logicalInodes[inode] == 0 {
		g.inodeCount++
		m.tree.logicalInodes[inode] = g.inodeCount
	}
	if index == len(known) {
		g.appearances[key] = append(known, m.tree.logicalInodes[inode])
		g.trace.addEvent("member %s has a new file", m.memberKey.Name)
		g.recordEvent(rules.AppearanceEvent{FileKey: key.FileKey, InVersions: key.inVersions, Inode: m.tree.logicalInodes[inode]})
	}
}

func (g *baseGroup) endFaults() {
	for _, m := range g.members {
		m.cancelCrash()
		m.freeDisk()
	}
	g.waitUntilCaughtUp()
}

// compareMembers stops the members, and requires that they have the same files. Only an uplink makes their trees differ.
func (g *baseGroup) compareMembers() {
	g.waitUntilCaughtUp()
	files, err := base.BuildGroupFiles(nodeDirectory, g.base.loadSettings())
	g.requireSuccess(err)
	var differences error
	// The leader keeps writing, so a follower may be a moment behind.
	for attemptCount := 0; attemptCount == 0 || differences != nil && attemptCount < 100; attemptCount++ {
		time.Sleep(groupPollInterval)
		differences = nil
		expected := g.base.readSharedFiles(files)
		for _, m := range g.members {
			actual := m.readSharedFiles(files)
			for _, path := range slices.Concat(slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected))) {
				// A repair appends the damaged entries, and leaves the flipped bytes on their member.
				hasFlips := strings.HasSuffix(path, "/index.log") && countDifferentBytes(actual[path], expected[path]) <= g.countIndexFlips()
				if (actual[path] == nil) != (expected[path] == nil) || !bytes.Equal(actual[path], expected[path]) && !hasFlips {
					differences = errors.Join(differences, fmt.Errorf("%s has %d bytes at member %s (exists: %t), and %d at the leader %s (exists: %t)",
						path, len(actual[path]), m.memberKey.Name, actual[path] != nil, len(expected[path]), g.base.memberKey.Name, expected[path] != nil))
				}
			}
		}
	}
	g.requireSuccess(differences)
	g.history.IncrementCount("group: comparisons of the members")
	time.Sleep(2 * time.Second)
	for _, m := range g.members {
		walkFiles(m.disk, files.Directory+"/content", func(path string, _ fs.FileInfo) {
			if info, err := m.disk.Stat(path); err == nil && time.Since(vfs.GetStamp(info).ChangeTime) > 10*time.Second {
				g.requireSuccess(fmt.Errorf("member %s still keeps %s", m.memberKey.Name, path))
			}
		})
	}
}

func (g *baseGroup) countIndexFlips() (count int) {
	for _, m := range g.members {
		count += m.indexFlipCount
	}
	return count
}

// countDifferentBytes returns [math.MaxInt] if the lengths differ.
func countDifferentBytes(first, second []byte) (count int) {
	if len(first) != len(second) {
		return math.MaxInt
	}
	for index := range first {
		if first[index] != second[index] {
			count++
		}
	}
	return count
}

func (m *machine) readSharedFiles(files member.Files) map[string][]byte {
	contents := map[string][]byte{}
	hasUplink := m.trial.hasFeature(featureUplink)
	var roots []string
	// A copy of the directories sets aside a version that the member had got beyond its checkpoint.
	if !hasUplink && m.process.GetRetainedLogBytes() == 0 && !m.trial.group.hasLostDisk {
		roots = append(roots, setAsideDirectory)
	}
	for _, area := range files.Areas {
		if !hasUplink || area.Path != outputDirectory && area.Path != versionsDirectory {
			roots = append(roots, area.Path)
		}
	}
	// A deposed leader may have linked a file into versions/ that no other file has superseded since.
	isCurrent := map[uint64]bool{}
	walkFiles(m.disk, outputDirectory, func(_ string, info fs.FileInfo) { isCurrent[vfs.GetStamp(info).Inode] = true })
	for _, root := range roots {
		walkFiles(m.disk, root, func(path string, info fs.FileInfo) {
			if root == versionsDirectory && isCurrent[vfs.GetStamp(info).Inode] || m.trial.hasFeature(featureBitRot) && strings.HasSuffix(path, ".pack") {
				return
			}
			isLocal := slices.ContainsFunc(files.LocalPaths, func(local string) bool { return strings.HasPrefix(path, local) }) || strings.HasSuffix(path, vfs.TemporarySuffix)
			if content, err := vfs.ReadFile(m.disk, path); err == nil && (!isLocal || root == setAsideDirectory) {
				contents[path] = append([]byte{}, content...)
			}
		})
	}
	return contents
}
