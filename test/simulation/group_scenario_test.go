package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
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

// A relay is in contact with a leader that is cut off from the other members, and with its successor. The former sees the
// records of a run that it does not know, and must not announce a takeover. The two terms overlap only after some election timeouts.
func TestScenarioDeposedLeaderAnnouncesNoTakeover(test *testing.T) {
	runGroupScenario(test, nil, func(t *trial, first *machine, followers []*machine) {
		g, relay := t.group, t.relays[0]
		t.startContact(relay, first, &link{minDuration: 10 * time.Second})
		t.passTime(time.Second)
		t.openLinks.Clear() // The relay has a second contact with a node of that name.
		end := time.Now().Add(10 * time.Second)
		first.mutedUntil, first.deafUntil = end, end
		for g.base == first && time.Now().Before(end) {
			time.Sleep(5 * time.Millisecond)
			if index := slices.IndexFunc(followers, func(m *machine) bool { return !m.isFollower() }); index >= 0 {
				g.base = followers[index]
			}
		}
		t.runContact(relay, g.base)
		status, err := statusEndpoint.Call(context.Background(), g.base.getClient(), api.Empty{})
		t.requireSuccess(err)
		t.requireCondition(!slices.ContainsFunc(status.Warnings, func(warning rules.Warning) bool {
			return warning.Code == "history_lost" || warning.Code == "cloned_identity"
		}), "the base has taken its former leader for another base")
	})
}
