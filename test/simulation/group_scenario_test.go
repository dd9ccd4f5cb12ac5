package simulation

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/storage/vfs"
)

// runGroupScenario runs script on a group of three that retains 4 KiB of its log.
func runGroupScenario(test *testing.T, features []feature, script func(t *trial, leader *machine, followers []*machine)) {
	defer func(previous uint64) { *firstSeed = previous }(*firstSeed)
	*firstSeed = 1
	runScenario(test, append(features, featureBaseGroup), func(t *trial) {
		script(t, t.base, slices.DeleteFunc(slices.Clone(t.group.members), func(m *machine) bool { return m == t.base }))
		t.group.startMembers(t.group.members...)
	})
}

// In each case, the majority that runs can commit an entry only with a member that is behind the leader's log.
func TestScenarioRestartedLeaderSuppliesAMemberBehindItsLog(test *testing.T) {
	for name, scenario := range map[string]struct{ hasUncommittedCommand, stopsDuringCopy bool }{
		"idle":                {},
		"uncommitted command": {hasUncommittedCommand: true},
		"stop during copy":    {hasUncommittedCommand: true, stopsDuringCopy: true},
	} {
		test.Run(name, func(test *testing.T) {
			runGroupScenario(test, nil, func(t *trial, leader *machine, followers []*machine) {
				g, station := t.group, t.stations[0]
				stopMembers(followers[0])
				for number := range 8 {
					station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(number, 1000))
					t.runContactRound(time.Second)
				}
				t.passTime(5 * time.Second)
				stopMembers(followers[1])
				if scenario.hasUncommittedCommand {
					t.startContact(t.relays[0], leader, &link{})
					t.passTime(3 * time.Second)
				}
				stopMembers(leader)
				g.startMembers(leader, followers[0])
				if scenario.stopsDuringCopy {
					g.waitUntilCopyOrLeader(followers[0])
					stopMembers(leader)
					g.startMembers(followers[1])
				}
				if t.passTime(2 * time.Minute); g.findLeader() == nil {
					t.requireSuccess(fmt.Errorf("no member serves although a majority runs: %s", g.describeMembers()))
				}
			})
		})
	}
}

func TestScenarioBundleFitsASmallBase(test *testing.T) {
	defer func(previous uint64) { *firstSeed = previous }(*firstSeed)
	*firstSeed = 6 // No file travels alone, and a bundle can have 8 members.
	runScenario(test, []feature{featureBundles, featureSmallBase}, func(t *trial) {
		station := t.stations[0]
		t.runContactRound(time.Second)
		t.runContactRound(time.Second)
		for number := range 8 {
			station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(number, t.getMaxFileBytes()-1000))
		}
	})
}

// killBeforeMutation applies to the running process of m.
func (m *machine) killBeforeMutation(isDue func(vfs.Op) bool) {
	m.trial.archive.mutex.Lock()
	defer m.trial.archive.mutex.Unlock()
	p := m.process
	m.beforeMutation = func(op vfs.Op) {
		if isDue(op) {
			p.kill()
		}
	}
}

// The first leader dies with the file in staging. The second delivers it, and dies before it has logged that. A power loss then
// undoes the removals by which the first has emptied its staging directory, and it leads again.
func TestScenarioFormerLeaderRepeatsNoDeliveryOfItsSuccessor(test *testing.T) {
	runGroupScenario(test, nil, func(t *trial, first *machine, followers []*machine) {
		g, station := t.group, t.stations[0]
		source := station.newSource("sent", "")
		station.sendVersion(source, newIncompressibleContent(1, 1000))
		t.runContact(t.relays[0], station)
		stopMembers(followers[0])
		first.killBeforeMutation(func(op vfs.Op) bool { return op == vfs.OpChtimes })
		t.runContact(t.relays[0], first)
		staged := vfs.NewMemory()
		t.copyTree(first.disk, staged, stagingDirectory)
		stopMembers(first)
		g.startMembers(followers[0])
		second := g.ensureLeader().machine
		g.startMembers(first)
		g.waitUntilCaughtUp()
		third := followers[1-slices.Index(followers, second)]
		stopMembers(third)
		secondDisk := second.disk
		second.killBeforeMutation(func(vfs.Op) bool {
			_, err := secondDisk.Stat(filepath.Join(outputDirectory, station.Name, source.path))
			return err == nil
		})
		t.runContact(t.relays[0], second)
		stopMembers(second, first)
		t.copyTree(staged, first.disk, stagingDirectory)
		g.startMembers(first, third)
		g.ensureLeader()
	})
}

// An acked file is on the leader, which stops, and on a member that loses its disk. The third member must not be elected.
func TestScenarioEmptyMemberElectsNobody(test *testing.T) {
	runGroupScenario(test, nil, func(t *trial, leader *machine, followers []*machine) {
		g, station, wiped := t.group, t.stations[0], followers[1]
		stopMembers(followers[0])
		station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(1, 1000))
		t.runContactRound(time.Second)
		t.runContactRound(time.Second)
		stopMembers(leader, wiped)
		wiped.createDisk(false)
		wiped.tree = newMemberTree()
		g.startMembers(followers...)
		if t.passTime(time.Minute); g.findLeader() != nil {
			t.requireSuccess(fmt.Errorf("a member serves without the acked file: %s", g.describeMembers()))
		}
	})
}
