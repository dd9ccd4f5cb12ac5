package api

import (
	"fmt"

	"courier/internal/format/display"
)

// ErrNoLeader reports that the base runs on no member that the asked one can reach. It matches [ErrNotRunning].
var ErrNoLeader = fmt.Errorf("%w on any member of the base group", ErrNotRunning)

// Group is one member's view of its base group.
type Group struct {
	// Leader is empty while the member knows of none.
	Leader string `json:"leader"`
	Self   string `json:"self"`
	// IsMember is false before the group has reached Self, and after its removal.
	IsMember bool          `json:"is_member"`
	Members  []GroupMember `json:"members"`
}

// NewSingleGroup returns the group of a single base.
func NewSingleGroup(name, version string) Group {
	self := GroupMember{Name: name, IsVoter: true, IsCaughtUp: true, IsReachable: true, Version: version}
	return Group{Leader: name, Self: name, IsMember: true, Members: []GroupMember{self}}
}

// GroupMember describes one machine of a base group.
type GroupMember struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"`
	// IsVoter is false until a new member has caught up for the first time.
	IsVoter bool `json:"is_voter"`
	// IsCaughtUp reports that the member is reachable, and has everything but the changes of the last two seconds.
	IsCaughtUp  bool `json:"is_caught_up"`
	IsReachable bool `json:"is_reachable"`
	// IsCopying reports that the member copies another's directories, because the log is not enough.
	IsCopying bool `json:"is_copying"`
	// HasLostState reports that the member's disk is new or a copy, and that it has not caught up since.
	HasLostState bool `json:"has_lost_state"`
	// LagCommands and LackingFiles compare the member, as it last reported, with the newest one. They are 0 before its first report.
	LagCommands  int `json:"lag_commands"`
	LackingFiles int `json:"lacking_files"`
	// PinnedBytes is the content that the member keeps for the others.
	PinnedBytes int64  `json:"pinned_bytes"`
	Version     string `json:"version,omitempty"`
	Error       string `json:"error,omitempty"`
}

// GroupAddition is a member whose key has been issued.
type GroupAddition struct {
	ID      uint64 `json:"id,string"`
	Name    string `json:"name"`
	Address string `json:"address"`
}

// The endpoints of a base group. A single base has GroupStatusEndpoint and GroupFoundEndpoint.
var (
	GroupStatusEndpoint = Endpoint[Empty, Group]{Name: "group-status"}
	// GroupFoundEndpoint makes a single base restart as the first member of the group that 'courier group add' has prepared.
	GroupFoundEndpoint = Endpoint[Empty, Empty]{Name: "group-found"}
	// GroupAddEndpoint and GroupRemoveEndpoint fail with [ErrNotRunning] if the leader changes, and may be repeated.
	GroupAddEndpoint    = Endpoint[GroupAddition, Empty]{Name: "group-add"}
	GroupRemoveEndpoint = Endpoint[string, Empty]{Name: "group-remove"}
)

// DescribeRole returns "leader", "voter" or "learner".
func (g Group) DescribeRole(member GroupMember) string {
	switch {
	case member.Name == g.Leader:
		return "leader"
	case member.IsVoter:
		return "voter"
	}
	return "learner"
}

// DescribeMember returns one line.
func (g Group) DescribeMember(member GroupMember) string {
	description := fmt.Sprintf("%s, %s, %s", member.Name, g.DescribeRole(member), member.DescribeState())
	if !member.IsCaughtUp && member.HasReported() {
		description += fmt.Sprintf(", lacks %s and %s", display.FormatCount(member.LackingFiles, "file"), display.FormatCount(member.LagCommands, "command"))
	}
	if member.Name == g.Self {
		description += " (this machine)"
	}
	return description
}

// HasReported is false for a member that has been unreachable since the start of the one that describes it.
func (m GroupMember) HasReported() bool { return m.IsReachable || m.Version != "" }

// DescribeLack returns the number of lacking files, or "unknown".
func (m GroupMember) DescribeLack() string {
	if !m.HasReported() {
		return "unknown"
	}
	return display.FormatCount(m.LackingFiles, "file")
}

// DescribeState returns one or two words.
func (m GroupMember) DescribeState() string {
	switch {
	case !m.IsReachable:
		return "unreachable"
	case m.Error != "":
		return "failed"
	case m.IsCopying:
		return "copying"
	case !m.IsCaughtUp:
		return "behind"
	}
	return "caught up"
}
