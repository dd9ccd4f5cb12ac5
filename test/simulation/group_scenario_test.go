package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"courier/internal/knownbug"
)

func TestScenarioRestartedLeaderSuppliesAMemberBehindItsLog(test *testing.T) {
	restartLeaderWithMemberBehindItsLog(test, false)
}

func TestScenarioRestartedLeaderWithUncommittedCommandSuppliesAMemberBehindItsLog(test *testing.T) {
	knownbug.Expect(test, "group-copy-waits-for-commit", "no member serves")
	restartLeaderWithMemberBehindItsLog(test, true)
}

// restartLeaderWithMemberBehindItsLog leaves a majority that needs a copy of the leader's files before it can commit an entry.
func restartLeaderWithMemberBehindItsLog(test *testing.T, hasUncommittedCommand bool) {
	defer func(previous uint64) { *firstSeed = previous }(*firstSeed)
	*firstSeed = 1 // Its group has three members, and an odd seed retains 4 KiB of the log.
	runScenario(test, []feature{featureBaseGroup}, func(t *trial) {
		g, station := t.group, t.stations[0]
		leader := g.base
		followers := slices.DeleteFunc(slices.Clone(g.members), func(m *machine) bool { return m == leader })
		stopMember := func(m *machine) {
			m.killProcess()
			m.offUntil = time.Now().Add(time.Hour)
		}
		stopMember(followers[0])
		for number := range 8 {
			station.sendVersion(station.newSource("sent", ""), newIncompressibleContent(number, 1000))
			t.runContactRound(time.Second)
		}
		t.passTime(5 * time.Second)
		stopMember(followers[1])
		if hasUncommittedCommand {
			t.startContact(t.relays[0], leader, &link{})
			t.passTime(3 * time.Second)
		}
		stopMember(leader)
		leader.offUntil, followers[0].offUntil = time.Time{}, time.Time{}
		g.maintainMembers()
		t.passTime(2 * time.Minute)
		if leader.isFollower() && followers[0].isFollower() {
			t.requireSuccess(fmt.Errorf("no member serves although a majority runs: %s", g.describeMembers()))
		}
		followers[1].offUntil = time.Time{}
	})
}
