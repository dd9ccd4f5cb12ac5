package test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// baseGroup is three members, and a station that dials all of them.
type baseGroup struct {
	*clitest.Fleet
	t       *testing.T
	members []*clitest.Node
	station *clitest.Node
	// sources has every file that was sent, as the trees should.
	sources   string
	sentCount int
	addresses map[string]string
}

func newBaseGroup(t *testing.T) *baseGroup {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	g := &baseGroup{Fleet: fleet, t: t, members: []*clitest.Node{fleet.Base}, sources: filepath.Join(t.TempDir(), "data"), addresses: map[string]string{}}
	var peers []string
	for _, name := range []string{"base", "second", "third"} {
		g.addresses[name] = clitest.NewFixedAddress(t)
		peers = append(peers, g.addresses[name])
	}
	g.station = fleet.AddNode("station", "station").Configure(func(settings *config.Config) { settings.Peers = peers }).Start()
	return g
}

func (g *baseGroup) startMember(member *clitest.Node) *clitest.Node {
	return member.Start("--listen", g.addresses[member.Name])
}

// growGroup adds two members to the base, and returns the leader.
func (g *baseGroup) growGroup() *clitest.Node {
	for _, name := range []string{"second", "third"} {
		g.members = append(g.members, g.AddMember(g.Base, name))
	}
	for _, member := range g.members {
		if !member.IsRunning() {
			g.startMember(member)
		}
	}
	return clitest.WaitForGroup(g.t, g.members...)
}

func (g *baseGroup) listOthers(excluded *clitest.Node) []*clitest.Node {
	return slices.DeleteFunc(slices.Clone(g.members), func(member *clitest.Node) bool { return member == excluded })
}

// sendFiles sends files that are packed, that travel as blobs, and that are copied ahead.
func (g *baseGroup) sendFiles(smallCount int) {
	for _, sizeBytes := range append(slices.Repeat([]int64{3000}, smallCount), 0, 1<<20, 9<<20) {
		g.sentCount++
		clitest.WriteRandomFile(g.t, filepath.Join(g.sources, fmt.Sprintf("%d/%d.tmp", g.sentCount%3, g.sentCount)), sizeBytes)
	}
	g.station.Send(g.sources)
}

// checkMembers requires each file once in the tree of each of members, and in the history and the events.
func (g *baseGroup) checkMembers(members ...*clitest.Node) {
	g.t.Helper()
	g.station.Wait(api.ConditionDelivered)
	clitest.WaitForGroup(g.t, members...)
	for _, member := range members {
		clitest.WaitUntil(g.t, member.Name+" has every file", func() bool {
			return len(clitest.SummarizeTree(g.t, filepath.Join(member.Directory, "delivered"))) >= g.sentCount
		})
		clitest.CompareTrees(g.t, member.GetDeliveredPath("station", "data"), g.sources)
		if _, err := os.Stat(filepath.Join(member.Directory, "set-aside")); err == nil {
			g.t.Errorf("%s has set files aside", member.Name)
		}
		status := member.GetStatus()
		for _, code := range api.ListWarningCodes(status.Warnings) {
			if !strings.HasPrefix(code, "group_member_") && code != "group_two_voters" && code != "disk_nearly_full" {
				g.t.Errorf("%s warns of %s: %+v", member.Name, code, status.Warnings)
			}
		}
	}
	if files := members[0].ListFiles(); len(files) != g.sentCount {
		g.t.Errorf("the history has %d files, expected %d", len(files), g.sentCount)
	}
	var deliveredCount int
	clitest.WaitUntil(g.t, "every delivery has its event", func() bool {
		deliveredCount = strings.Count(members[0].MustRun("events", "--json"), `"type":"delivered"`)
		return deliveredCount >= g.sentCount
	})
	if deliveredCount != g.sentCount {
		g.t.Errorf("the feed has %d deliveries, expected %d", deliveredCount, g.sentCount)
	}
}

func TestRunningBaseGrowsIntoAGroupThatSurvivesItsLeader(t *testing.T) {
	g := newBaseGroup(t)
	g.startMember(g.Base)
	g.sendFiles(50)
	g.checkMembers(g.Base)
	leader := g.growGroup()
	g.checkMembers(g.members...)

	g.sendFiles(300)
	leader.Kill()
	g.sendFiles(10)
	g.checkMembers(g.listOthers(leader)...)
	g.startMember(leader)
	g.checkMembers(g.members...)
}

func TestPausedLeaderDeliversNothingTwice(t *testing.T) {
	g := newBaseGroup(t)
	leader := g.growGroup()
	g.sendFiles(300)
	requireSuccess(t, leader.Process().Signal(syscall.SIGSTOP))
	g.sendFiles(10)
	g.checkMembers(g.listOthers(leader)...)
	requireSuccess(t, leader.Process().Signal(syscall.SIGCONT))
	g.checkMembers(g.members...)
}

func TestMemberWithoutAQuorumRefusesAndSaysWhy(t *testing.T) {
	g := newBaseGroup(t)
	leader := g.growGroup()
	followers := g.listOthers(leader)
	for _, follower := range followers {
		follower.Kill()
	}
	g.sendFiles(1)
	clitest.WaitUntil(t, "the leader has stepped down", func() bool { return leader.GetGroup().Leader == "" })
	clitest.WaitUntil(t, "the status names the dead members", func() bool {
		status := leader.GetStatus()
		return status.Departure.State == api.DepartureFault && strings.Contains(status.Departure.Message, "needs 2 of 3 voters, and cannot reach")
	})
	if files := clitest.SummarizeTree(t, filepath.Join(leader.Directory, "delivered")); len(files) > 0 || g.station.GetStatus().DeliveredFiles > 0 {
		t.Errorf("a member without a quorum has exposed %d files, or acked some", len(files))
	}
	checkContains(t, leader.MustRun("status"), followers[0].Name+", voter, unreachable", "refuses contacts")
	checkContains(t, fetchMemberPage(t, leader, "metrics"), `courier_group_has_leader{node="base",role="base"} 0`)
	checkContains(t, fetchMemberPage(t, leader, ""), "needs 2 of 3 voters")
	for _, follower := range followers {
		g.startMember(follower)
	}
	g.checkMembers(g.members...)
	leader = clitest.WaitForGroup(t, g.members...)
	for _, member := range g.members {
		checkContains(t, member.MustRun("status"), leader.Name+", leader", "(this machine)")
		checkContains(t, fetchMemberPage(t, member, "metrics"), `courier_group_member_info{member="`+leader.Name+`",member_role="leader"`, "courier_delivered_files_total")
		checkContains(t, fetchMemberPage(t, member, ""), "led by "+leader.Name)
	}
}

// fetchMemberPage accepts any status.
func fetchMemberPage(t *testing.T, node *clitest.Node, path string) string {
	t.Helper()
	response, err := http.Get(node.GetStatus().StatusURL + path)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return string(body)
}

// gzip refuses a file that has a second link, and replaces any other by its archive.
func TestFileThatTheHookRemovesGoesOnEveryMember(t *testing.T) {
	g, uploads := newBaseGroup(t), t.TempDir()
	g.Base.Configure(func(settings *config.Config) {
		settings.DeliveryHook = []string{"sh", "-c", `gzip -1 "$COURIER_DESTINATION" && mv "$COURIER_DESTINATION.gz" "$0"`, uploads}
	})
	leader := g.growGroup()
	absent := g.listOthers(leader)[0]
	absent.Stop()
	g.sendFiles(5)
	clitest.WaitUntil(t, "every file is uploaded", func() bool { return len(clitest.SummarizeTree(t, uploads)) == g.sentCount })
	g.startMember(absent)
	g.station.Wait(api.ConditionDelivered)
	clitest.WaitForGroup(t, g.members...)
	for _, member := range g.members {
		clitest.WaitUntil(t, member.Name+" has removed the files", func() bool {
			paths, err := filepath.Glob(member.GetDeliveredPath("station", "data/*/*"))
			return err == nil && len(paths) == 0
		})
		if log := member.ReadLog(); strings.Contains(log, "delivery hook failed") {
			t.Errorf("the hook of %s has failed:\n%s", member.Name, log)
		}
	}
}

func TestGroupKeepsItsPushesAndTakesNoneForItself(t *testing.T) {
	g := newBaseGroup(t)
	relay := g.AddNode("relay", "relay")
	leader := g.growGroup()
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "table"), 1000)
	requireExit(t, leader.Run("push", "--fleet", g.Directory, "--to", "base", source), 1, "the base is a group")
	follower := g.listOthers(leader)[0]
	follower.MustRun("push", "--fleet", g.Directory, "--to", "relay", source)
	leader.Kill()
	clitest.WaitForGroup(t, g.listOthers(leader)...)
	relay.Start("--peer", follower.Address)
	clitest.WaitUntil(t, "the push has arrived", func() bool {
		_, err := os.Stat(filepath.Join(relay.Directory, "inbox", "table"))
		return err == nil
	})
	if history := follower.GetStatus().PushHistory; len(history) != 1 || history[0].Label != "1 file" {
		t.Errorf("the next leader's pushes are %+v, expected the one of its predecessor", history)
	}
}

func TestGroupRestartsFromOneMemberAfterALostQuorum(t *testing.T) {
	g := newBaseGroup(t)
	leader := g.growGroup()
	g.sendFiles(20)
	g.checkMembers(g.members...)
	survivor, outdated := g.listOthers(leader)[0], g.listOthers(leader)[1]
	leader.Destroy()
	outdated.Kill()
	survivor.Kill()
	if output := survivor.MustRun("recover"); !strings.Contains(output, "--approve leave-group") {
		t.Fatalf("recover has printed %q, expected the step leave-group", output)
	}
	survivor.MustRun("recover", "--approve", "leave-group")
	g.startMember(survivor)
	clitest.WaitUntil(t, "the restored base has recovered", func() bool { return survivor.Run("recover", "--approve", "resume").ExitCode == 0 })

	g.startMember(outdated)
	survivor.Name = "base" // A first member has the node's name.
	g.addresses["fourth"] = g.addresses[leader.Name]
	g.members = []*clitest.Node{survivor, g.startMember(g.AddMember(survivor, "fourth"))}
	g.sendFiles(20)
	g.checkMembers(g.members...)
	if status := outdated.GetGroup(); status.Leader != "" {
		t.Errorf("a member of the old group follows %s", status.Leader)
	}
}

func TestFiveMembersSurviveTwoDeathsAndTwoNewDisks(t *testing.T) {
	g := newBaseGroup(t)
	g.growGroup()
	for _, name := range []string{"fourth", "fifth"} {
		g.addresses[name] = clitest.NewFixedAddress(t)
		g.members = append(g.members, g.startMember(g.AddMember(g.Base, name)))
	}
	g.station.Stop()
	g.station.Configure(func(settings *config.Config) { settings.Peers = slices.Collect(maps.Values(g.addresses)) }).Start()
	leader := clitest.WaitForGroup(t, g.members...)
	lost, survivors := []*clitest.Node{leader, g.listOthers(leader)[0]}, g.listOthers(leader)[1:]
	g.sendFiles(100)
	for _, member := range lost {
		member.Kill()
	}
	g.sendFiles(10)
	g.checkMembers(survivors...)
	for _, member := range lost {
		g.replaceDisk(member)
	}
	g.checkMembers(g.members...)
}

func (g *baseGroup) replaceDisk(member *clitest.Node) {
	for _, name := range []string{"store", "delivered", "delivery-log", "staging", "versions", "group"} {
		requireSuccess(g.t, os.RemoveAll(filepath.Join(member.Directory, name)))
	}
	member.MustRun("init", "store")
	g.startMember(member)
}

func TestMembersAreReplacedOneAtATime(t *testing.T) {
	g := newBaseGroup(t)
	leader := g.growGroup()
	g.sendFiles(20)
	g.checkMembers(g.members...)

	wiped := g.listOthers(leader)[0]
	wiped.Stop()
	g.sendFiles(20)
	g.replaceDisk(wiped)
	g.checkMembers(g.members...)

	leader = clitest.WaitForGroup(t, g.members...)
	leader.MustRun("group", "remove", leader.Name)
	clitest.WaitUntil(t, "the removed member knows it", func() bool {
		return slices.Contains(api.ListWarningCodes(leader.GetStatus().Warnings), "group_removed")
	})
	leader.Stop()
	g.members = g.listOthers(leader)
	g.members = append(g.members, g.startMember(g.AddMember(g.members[0], leader.Name)))
	g.sendFiles(20)
	g.checkMembers(g.members...)
}
