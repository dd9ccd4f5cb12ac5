package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
