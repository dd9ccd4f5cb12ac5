package member

import (
	"context"
	"fmt"
	"strings"
	"time"

	"courier/internal/api"
)

const changesTimeout = 30 * time.Second

// GetStatus returns this member's view of its group.
func (m *Member) GetStatus() api.Group {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := api.Group{Self: m.options.Key.Name, Members: []api.GroupMember{}}
	var newest report
	reports := make([]report, len(m.view.Members))
	for index, member := range m.view.Members {
		described := api.GroupMember{Name: member.Name, Address: member.Address, IsVoter: member.IsVoter, IsCaughtUp: member.IsCaughtUp}
		if p := m.peers[member.ID]; member.ID == m.id {
			reports[index], described.IsReachable = m.describeSelf(0), true
		} else if p != nil {
			if reports[index], described.IsReachable = p.lastReport, p.report != nil; p.err != nil {
				reports[index].Error = p.err.Error()
			}
		}
		r := reports[index]
		described.IsCaughtUp = described.IsCaughtUp && described.IsReachable && r.Error == "" && r.IsSource && !r.IsStale
		described.Version, described.IsCopying, described.PinnedBytes, described.Error = r.Version, r.IsCopying, r.PinnedBytes, r.Error
		described.HasLostState = r.IsStale
		newest.CompleteIndex, newest.FileCount = max(newest.CompleteIndex, r.CompleteIndex), max(newest.FileCount, r.FileCount)
		if member.ID == m.view.Leader {
			status.Leader = member.Name
		}
		status.Members = append(status.Members, described)
	}
	for index, r := range reports {
		if member := &status.Members[index]; member.HasReported() {
			member.LagCommands, member.LackingFiles = int(newest.CompleteIndex-r.CompleteIndex), int(newest.FileCount-r.FileCount)
		}
	}
	status.IsMember = m.view.hasMember(m.id)
	for _, p := range m.peers {
		if p.report != nil && p.report.IsLeader && !p.report.ListsPeer {
			status.IsMember, status.Leader = false, p.Name
		}
	}
	return status
}

// WaitForChanges returns once this member has applied the commands that the leader has by now, or after changesTimeout.
func (m *Member) WaitForChanges(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout)
	defer cancel()
	var leaderIndex uint64
	for dueAt := time.Now().Add(reportInterval); leaderIndex == 0 || m.mirror.GetProgress().CompleteIndex < leaderIndex; {
		if !sleep(ctx, busyRetryInterval) {
			return
		}
		m.mutex.Lock()
		if p := m.findServingLeader(); leaderIndex == 0 && p != nil && p.reportedAt.After(dueAt) {
			leaderIndex = p.report.CompleteIndex
		}
		m.mutex.Unlock()
	}
}

// AddWarnings adds the warnings about status.Group.
func AddWarnings(status *api.Status) {
	g := status.Group
	var voterCount int
	var unreachable, emptied []string
	for _, member := range g.Members {
		if member.IsVoter {
			voterCount++
		}
		if !member.IsReachable {
			unreachable = append(unreachable, member.Name)
		} else if member.HasLostState {
			emptied = append(emptied, member.Name)
		}
	}
	switch {
	case !g.IsMember && g.Leader != "":
		status.AddFault("group_removed", "%s is no member of the base group that %s leads; stop it and delete its keys", g.Self, g.Leader)
		return
	case len(g.Members) == 0:
		status.AddFault("group_no_quorum", "%s refuses contacts until the base group has reached it; check that the other members run and can dial its group_listen", g.Self)
	case g.Leader == "":
		status.AddFault("group_no_quorum", "the base group has no leader, so %s refuses contacts: %s; start the other members, or see \"A lost quorum\" in docs/group.md",
			g.Self, describeQuorum(unreachable, emptied, voterCount))
	case voterCount == 2:
		status.AddWarning("group_two_voters", "a base group with two voters stops if either fails; add a third with 'courier group add'")
	}
	for _, member := range g.Members {
		switch {
		case !member.HasReported():
			status.AddWarning("group_member_unreachable", "member %s at %s is unreachable: %s", member.Name, member.Address, member.Error)
		case !member.IsReachable:
			status.AddWarning("group_member_unreachable", "member %s at %s is unreachable and lacks %d files: %s", member.Name, member.Address, member.LackingFiles, member.Error)
		case member.Error != "":
			status.AddWarning("group_member_failed", "member %s lacks %d files: %s", member.Name, member.LackingFiles, member.Error)
		case !member.IsCaughtUp && g.Leader != "":
			status.AddWarning("group_member_behind", "member %s is catching up, and lacks %d files", member.Name, member.LackingFiles)
		}
	}
}

func describeQuorum(unreachable, emptied []string, voterCount int) string {
	var causes []string
	if len(unreachable) > 0 {
		causes = append(causes, "cannot reach "+strings.Join(unreachable, " or "))
	}
	if len(emptied) > 0 {
		causes = append(causes, "has lost the state of "+strings.Join(emptied, " and "))
	}
	if len(causes) == 0 {
		return "an election is under way"
	}
	return fmt.Sprintf("it needs %d of %d voters, and %s", voterCount/2+1, voterCount, strings.Join(causes, ", and "))
}
