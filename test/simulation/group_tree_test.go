package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"courier/internal/base"
	"courier/internal/base/group/member"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
)

// The rules judge each delivery of a group where it first appears. This file requires each member to show it at most once
// and in order, and to end with the same files as the others. The mutex of [archive] guards its state.

const setAsideDirectory = "/archive/set-aside"

// A groupDelivery is the file that one command has placed at one path. The members name that command, so one that
// repeated a delivery under another index would show the rules a second appearance.
type groupDelivery struct {
	number, commandIndex uint64
	key                  appearanceKey // of its first appearance
	// recordedPaths are those at which the rules have seen it.
	recordedPaths map[string]bool
	isTaken       bool // by the uplink of any member
}

type commandPath struct {
	commandIndex uint64
	path         string
}

type appearanceKey struct {
	rules.FileKey
	inVersions bool
}

type keyedDelivery struct {
	*groupDelivery
	appearedIndex uint64
}

type groupDeliveries struct {
	byCommand map[commandPath]*groupDelivery
	// byKey identifies the files of a copy. It is in the order of the first appearances.
	byKey map[appearanceKey][]keyedDelivery
}

func newGroupDeliveries() groupDeliveries {
	return groupDeliveries{map[commandPath]*groupDelivery{}, map[appearanceKey][]keyedDelivery{}}
}

type deliveryPath struct {
	*groupDelivery
	path string
}

type fileLink struct {
	path  string
	inode uint64
}

// memberTree is what has appeared in one member's tree.
type memberTree struct {
	// The member is applying commandIndex, or with isCopy copying the files up to it.
	commandIndex uint64
	isCopy       bool
	copyCount    int
	// inodes has the files of the last scan of scannedDisk.
	inodes                 map[string]uint64
	scannedDisk, imageDisk *vfs.Memory
	byInode                map[uint64]*groupDelivery
	// byLink keeps the delivery of a name whose inode a copy has since attributed to a later one.
	byLink map[fileLink]*groupDelivery
	// shown has the inode under which each has appeared, and newestIndexes the last command of each path of the output.
	shown         map[deliveryPath]uint64
	newestIndexes map[string]uint64
	isTaken       map[*groupDelivery]bool
}

func newMemberTree() *memberTree {
	return &memberTree{
		commandIndex: math.MaxUint64, isCopy: true, byLink: map[fileLink]*groupDelivery{},
		byInode: map[uint64]*groupDelivery{}, shown: map[deliveryPath]uint64{}, newestIndexes: map[string]uint64{}, isTaken: map[*groupDelivery]bool{},
	}
}

func (t *memberTree) clone() *memberTree {
	copied := *t
	copied.byInode, copied.shown, copied.newestIndexes, copied.isTaken = maps.Clone(t.byInode), maps.Clone(t.shown), maps.Clone(t.newestIndexes), maps.Clone(t.isTaken)
	copied.byLink = maps.Clone(t.byLink)
	return &copied
}

// findDelivery returns nil for an inode that has not appeared.
func (t *memberTree) findDelivery(path string, inode uint64) *groupDelivery {
	return cmp.Or(t.byLink[fileLink{path, inode}], t.byInode[inode])
}

// ObserveCommand implements daemon.GroupHost.
func (p *process) ObserveCommand(index uint64, isCopy bool) {
	m, a := p.machine, p.machine.trial.archive
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if p.isKilled.Load() {
		return
	}
	if m.recordTreeIfChanged(); m.tree.isCopy && !isCopy {
		m.identifyUnchangedFiles()
	}
	if m.tree.commandIndex, m.tree.isCopy = index, isCopy; isCopy {
		m.tree.copyCount++
	}
}

// observeMemberMutation sees each delivery before the member can replace it. A majority has a file durably before it appears.
func (m *machine) observeMemberMutation(op vfs.Op, path string) {
	if m.beforeMutation != nil {
		m.beforeMutation(op)
	}
	if op != vfs.OpWrite {
		m.recordTreeIfChanged()
	}
	if (op == vfs.OpRename || op == vfs.OpLink) && (strings.HasPrefix(path, outputDirectory) || strings.HasPrefix(path, versionsDirectory)) {
		m.hasNewNames = true
	}
}

func (m *machine) recordTreeIfChanged() {
	if m.hasNewNames || m.disk != m.tree.scannedDisk {
		m.recordTree()
	}
}

func (m *machine) recordTree() {
	t, inodes := m.tree, map[string]uint64{}
	m.hasNewNames = false
	var added []func()
	for _, root := range []string{outputDirectory, versionsDirectory} {
		walkFiles(m.disk, root, func(path string, info fs.FileInfo) {
			inode := vfs.GetStamp(info).Inode
			if inodes[path] = inode; t.shown[deliveryPath{t.findDelivery(path, inode), path}] == inode {
				return
			}
			if content, err := vfs.ReadFile(m.disk, path); err == nil {
				key := appearanceKey{rules.NewFileKey(strings.TrimPrefix(path, root+"/"), info.ModTime(), content), root == versionsDirectory}
				added = append(added, func() { m.recordAppearance(path, key, inode) })
			}
		})
	}
	for path, inode := range t.inodes {
		if m.disk != t.scannedDisk && inodes[path] != inode { // A power loss has undone it, and no program has taken it.
			delete(t.shown, deliveryPath{t.findDelivery(path, inode), path})
			delete(t.newestIndexes, path)
		}
	}
	t.inodes, t.scannedDisk = inodes, m.disk
	for _, record := range added {
		record()
	}
}

// findCopied returns the delivery that a copy up to commandIndex has with key, or nil.
func (g *baseGroup) findCopied(key appearanceKey, commandIndex uint64) *groupDelivery {
	for _, earlier := range slices.Backward(g.byKey[key]) {
		if earlier.appearedIndex <= commandIndex {
			return earlier.groupDelivery
		}
	}
	return nil
}

// identifyUnchangedFiles follows a copy, which keeps a file if a later delivery has the same bytes and time.
func (m *machine) identifyUnchangedFiles() {
	t := m.tree
	for path, inode := range t.inodes {
		if strings.HasPrefix(path, versionsDirectory) {
			t.byLink[fileLink{path, inode}] = t.findDelivery(path, inode)
		}
	}
	for path, inode := range t.inodes {
		if d := t.byInode[inode]; d != nil && strings.HasPrefix(path, outputDirectory) {
			t.byInode[inode] = cmp.Or(m.trial.group.findCopied(d.key, t.commandIndex), d)
		}
	}
	for path, inode := range t.inodes {
		t.shown[deliveryPath{t.findDelivery(path, inode), path}] = inode
	}
}

func (m *machine) identifyDelivery(path string, key appearanceKey, inode uint64) *groupDelivery {
	t, g := m.tree, m.trial.group
	if d := t.findDelivery(path, inode); d != nil {
		return d
	}
	if d := g.findCopied(key, t.commandIndex); d != nil && t.isCopy {
		return d
	}
	placement := commandPath{t.commandIndex, path}
	if g.byCommand[placement] == nil {
		g.byCommand[placement] = &groupDelivery{number: uint64(len(g.byCommand) + 1), commandIndex: t.commandIndex, key: key, recordedPaths: map[string]bool{}}
	}
	return g.byCommand[placement]
}

func (m *machine) recordAppearance(path string, key appearanceKey, inode uint64) {
	t, g, d := m.tree, m.trial.group, m.identifyDelivery(path, key, inode)
	g.trace.addEvent("member %s has %s of command %d, at command %d (copy: %t)", m.memberKey.Name, path, d.commandIndex, t.commandIndex, t.isCopy)
	g.history.IncrementCount("group: appearances in a member's tree")
	if t.shown[deliveryPath{d, path}] != 0 {
		g.requireSuccess(fmt.Errorf("%s of command %d has appeared twice at member %s", path, d.commandIndex, m.memberKey.Name))
	} else if !key.inVersions && d.commandIndex < t.newestIndexes[path] {
		g.requireSuccess(fmt.Errorf("%s of command %d follows that of command %d at member %s", path, d.commandIndex, t.newestIndexes[path], m.memberKey.Name))
	}
	t.byInode[inode], t.shown[deliveryPath{d, path}], t.newestIndexes[path] = cmp.Or(t.byInode[inode], d), inode, d.commandIndex
	if !d.recordedPaths[path] {
		d.recordedPaths[path], g.byKey[key] = true, append(g.byKey[key], keyedDelivery{d, t.commandIndex})
		g.recordEvent(rules.AppearanceEvent{FileKey: key.FileKey, InVersions: key.inVersions, Inode: d.number})
	}
}

// takeFile is the uplink of a member.
func (m *machine) takeFile(path string, inode uint64) {
	if d := m.tree.byInode[inode]; d != nil && !m.isRebuilding {
		d.isTaken, m.tree.isTaken[d] = true, true
		if kept := m.trial.group.findCopied(d.key, m.tree.commandIndex); kept != nil && m.tree.isCopy { // See identifyUnchangedFiles.
			kept.isTaken, m.tree.isTaken[kept] = true, true
		}
		m.trial.trace.addEvent("member %s has an uplink", m.memberKey.Name)
		m.trial.archive.removeFile(m.disk, path)
	}
}

// noteHookRun lets the member lack what its hook has removed, if the term ends before the group must have saved that.
func (p *process) noteHookRun(path string) {
	m, startedAt := p.machine, time.Now()
	m.trial.archive.observeDeliveries()
	tree := m.tree
	if d := tree.byInode[tree.inodes[path]]; d != nil && m.trial.hasFeature(featureMovingHook) {
		excuse := func() {
			if time.Since(startedAt) < maxFaultTime {
				d.isTaken, tree.isTaken[d] = true, true
			}
		}
		if term := p.contacts.ctx; term != nil {
			context.AfterFunc(term, excuse)
		} else { // The hook precedes the listener, which shows the end of the term.
			context.AfterFunc(p.lifetime, excuse)
			p.contacts.callAfterFirstClose(excuse)
		}
	}
}

// compareMembers requires that the members have the same files, except for what a fault or an uplink has done to one of them.
func (g *baseGroup) compareMembers() {
	g.waitUntilCaughtUp()
	files, err := base.BuildGroupFiles(nodeDirectory, g.base.loadSettings())
	g.requireSuccess(err)
	var differences error
	// The leader keeps writing, so a follower may be a moment behind.
	for attemptCount := 0; attemptCount == 0 || differences != nil && attemptCount < 100; attemptCount++ {
		time.Sleep(groupPollInterval)
		g.archive.observeDeliveries()
		differences = g.listDifferences(files)
	}
	g.requireSuccess(differences)
	g.history.IncrementCount(fmt.Sprintf("group: comparisons of %d members", len(g.members)))
	time.Sleep(2 * time.Second)
	for _, m := range g.members {
		walkFiles(m.disk, files.Directory+"/content", func(path string, info fs.FileInfo) {
			if time.Since(vfs.GetStamp(info).ChangeTime) > 10*time.Second {
				g.requireSuccess(fmt.Errorf("member %s still keeps %s", m.memberKey.Name, path))
			}
		})
		// A member cannot tell an older version from a user's file in a copy of its tree, or if the leader's was taken first.
		mayConfuse := g.hasCopiedDisk || g.hasFeature(featureUplink) || g.hasFeature(featureMovingHook) && m.tree.copyCount > 0
		walkFiles(m.disk, setAsideDirectory, func(path string, _ fs.FileInfo) {
			if g.history.IncrementCount("group: files set aside"); !mayConfuse {
				g.requireSuccess(fmt.Errorf("member %s has set %s aside", m.memberKey.Name, path))
			}
		})
	}
}

func (g *baseGroup) listDifferences(files member.Files) (differences error) {
	contents := make([]map[string][]byte, len(g.members))
	for index, m := range g.members {
		contents[index] = m.readSharedFiles(files)
	}
	for index, m := range g.members {
		for _, path := range slices.Sorted(maps.Keys(contents[index])) {
			for otherIndex, other := range g.members {
				expected, actual := contents[index][path], contents[otherIndex][path]
				if actual == nil && !other.mayLack(path, m.tree.findDelivery(path, m.tree.inodes[path])) || actual != nil && countDifferentBytes(actual, expected) > g.flipCounts[path] {
					differences = errors.Join(differences, fmt.Errorf("%s has %d bytes at member %s (exists: %t), and %d at member %s",
						path, len(actual), other.memberKey.Name, actual != nil, len(expected), m.memberKey.Name))
				}
			}
		}
	}
	return differences
}

// mayLack reports whether a fault has deleted path, or an uplink has taken d from m or from a source of m's copy. d may be nil.
func (m *machine) mayLack(path string, d *groupDelivery) bool {
	return m.trial.group.isDeleted[path] || d != nil && (m.tree.isTaken[d] || d.isTaken && m.tree.copyCount > 0)
}

// countDifferentBytes returns [math.MaxInt] if the lengths differ.
func countDifferentBytes(first, second []byte) (count int) {
	if len(first) != len(second) {
		return math.MaxInt
	} else if bytes.Equal(first, second) {
		return 0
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
	for _, area := range files.Areas {
		walkFiles(m.disk, area.Path, func(path string, _ fs.FileInfo) {
			isLocal := slices.ContainsFunc(files.LocalPaths, func(local string) bool { return strings.HasPrefix(path, local) }) || strings.HasSuffix(path, vfs.TemporarySuffix)
			if content, err := vfs.ReadFile(m.disk, path); err == nil && !isLocal {
				contents[path] = append([]byte{}, content...)
			}
		})
	}
	return contents
}
