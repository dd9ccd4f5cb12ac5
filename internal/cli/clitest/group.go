package clitest

import (
	"net"
	"path/filepath"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/config"
)

// NewFixedAddress returns a free port of a random loopback host, which no other listener will take.
func NewFixedAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", NewListenAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// AddMember runs "group add" at the base or member existing, and returns the new member without starting it.
func (f *Fleet) AddMember(existing *Node, name string) *Node {
	f.t.Helper()
	existing.Configure(func(settings *config.Config) {
		if settings.GroupListen == "" {
			settings.GroupListen = NewFixedAddress(f.t)
		}
	})
	directory := filepath.Join(f.t.TempDir(), name)
	existing.MustRun("group", "add", directory, "--fleet", f.Directory, "--name", name, "--address", NewFixedAddress(f.t))
	return OpenNode(f.t, name, directory)
}

// GetGroup runs "group status --json".
func (n *Node) GetGroup() api.Group {
	n.t.Helper()
	return DecodeLines[api.Group](n.t, n.MustRun("group", "status", "--json"))[0]
}

// WaitForGroup returns the leader, once all of members are voters that have caught up and agree on one among them.
func WaitForGroup(t testing.TB, members ...*Node) (leader *Node) {
	t.Helper()
	WaitUntil(t, "the members have caught up", func() bool {
		leader = nil
		for _, member := range members {
			status := member.GetGroup()
			index := slices.IndexFunc(members, func(other *Node) bool { return other.Name == status.Leader })
			if index < 0 || leader != nil && leader != members[index] || slices.ContainsFunc(members, func(other *Node) bool {
				return !slices.ContainsFunc(status.Members, func(m api.GroupMember) bool {
					return m.Name == other.Name && m.IsVoter && m.IsCaughtUp && m.LackingFiles == 0
				})
			}) {
				return false
			}
			leader = members[index]
		}
		return true
	})
	return leader
}
