package group

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"courier/internal/format/wire"
)

// MaxMemberCount allows five voters and their replacements.
const MaxMemberCount = 10

// ErrBusy is wrapped by the error of a request that can succeed later.
var ErrBusy = errors.New("the base group is not ready")

// MemberID identifies a member. It is not zero, is below 2^63, and is never used for another member.
type MemberID uint64

// Member is one machine of a group.
type Member struct {
	ID            MemberID
	Name, Address string
	IsVoter       bool
}

// Members is an immutable list of a group's members.
type Members []Member

func (m Members) findIndex(id MemberID) int {
	return slices.IndexFunc(m, func(member Member) bool { return member.ID == id })
}

// ListVoters returns the IDs of the voters.
func (m Members) ListVoters() (ids []MemberID) {
	for _, member := range m {
		if member.IsVoter {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func isMajority(voters []MemberID, isIncluded func(MemberID) bool) bool {
	var count int
	for _, id := range voters {
		if isIncluded(id) {
			count++
		}
	}
	return count > len(voters)/2
}

// AddMember proposes a new member. It starts as a learner, and becomes a voter once it has caught up.
// Like a command, the change is lost if the leader fails. It has succeeded when [Status.Members] shows it.
func (r *Replica) AddMember(member Member) error {
	if err := r.checkMemberChange(); err != nil {
		return err
	}
	members := r.applied.Members
	if slices.ContainsFunc(members, func(m Member) bool { return m.ID == member.ID || m.Name == member.Name || m.Address == member.Address }) {
		return fmt.Errorf("add member %q at %s: another member has that ID, name or address", member.Name, member.Address)
	} else if len(members) == MaxMemberCount || int64(member.ID) <= 0 {
		return fmt.Errorf("add member %q with the ID %d: expected a positive ID and at most %d members", member.Name, member.ID, MaxMemberCount)
	}
	member.IsVoter = false
	return r.proposeMembers(raftpb.ConfChangeAddLearnerNode, member.ID, append(slices.Clone(members), member))
}

// RemoveMember proposes the removal of a member, unless that would cost the quorum or the last copy of some content.
// A leader that is asked to remove itself hands over to another member, which must be asked again.
func (r *Replica) RemoveMember(id MemberID) error {
	if err := r.checkMemberChange(); err != nil {
		return err
	}
	index := r.applied.Members.findIndex(id)
	if index < 0 {
		return fmt.Errorf("remove member %d: the group has no such member", id)
	}
	name, remaining := r.applied.Members[index].Name, slices.Delete(slices.Clone(r.applied.Members), index, index+1)
	switch {
	case !isMajority(remaining.ListVoters(), r.isCaughtUp):
		return fmt.Errorf("remove member %q: %w: no majority of the other voters is reachable and has caught up", name, ErrBusy)
	case id == r.options.ID:
		r.TransferLeadership()
		return fmt.Errorf("remove member %q: %w", name, ErrNotLeader)
	case r.progress.CompleteIndex < r.inheritedCommandIndex:
		// A leader has the content of its own commands.
		return fmt.Errorf("remove member %q: %w: the leader still lacks content", name, ErrBusy)
	}
	return r.proposeMembers(raftpb.ConfChangeRemoveNode, id, remaining)
}

// TransferLeadership asks another voter that has caught up to take over, if this member is the leader.
func (r *Replica) TransferLeadership() {
	for _, id := range r.applied.Members.ListVoters() {
		if id != r.options.ID && r.isCaughtUp(id) {
			r.TransferLeadershipTo(id)
			return
		}
	}
}

// TransferLeadershipTo asks the voter id to take over, if this member is the leader.
func (r *Replica) TransferLeadershipTo(id MemberID) {
	if r.isLeading() {
		r.node.TransferLeader(uint64(id))
	}
}

func (r *Replica) promoteLearner() {
	index := slices.IndexFunc(r.applied.Members, func(member Member) bool { return !member.IsVoter && r.isCaughtUp(member.ID) })
	if index >= 0 && r.checkMemberChange() == nil {
		members := slices.Clone(r.applied.Members)
		members[index].IsVoter = true
		_ = r.proposeMembers(raftpb.ConfChangeAddNode, members[index].ID, members) // The next tick tries again.
	}
}

func (r *Replica) checkMemberChange() error {
	if !r.isLeading() {
		return ErrNotLeader
	} else if r.isChangingMembers {
		return fmt.Errorf("%w: an earlier change of its members is not committed", ErrBusy)
	}
	return nil
}

// proposeMembers puts the whole new list in the entry, so that reading it needs no earlier state.
func (r *Replica) proposeMembers(changeType raftpb.ConfChangeType, id MemberID, members Members) error {
	if err := r.node.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(id)), Context: appendMembers(nil, members)}); err != nil {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	r.isChangingMembers = true
	return nil
}

func isMemberChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

func decodeMemberChange(entry *raftpb.Entry) (*raftpb.ConfChange, Members, error) {
	change := &raftpb.ConfChange{}
	err := proto.Unmarshal(entry.GetData(), change)
	d := wire.NewDecoder(change.GetContext())
	members := readMembers(d)
	if err := errors.Join(err, d.Finish()); err != nil {
		return nil, nil, fmt.Errorf("decode the members in entry %d: %w", entry.GetIndex(), err)
	}
	return change, members, nil
}

func appendMembers(b []byte, members Members) []byte {
	return wire.AppendList(b, members, func(b []byte, m Member) []byte {
		return wire.AppendBool(wire.AppendBytes(wire.AppendBytes(wire.AppendUvarint(b, m.ID), m.Name), m.Address), m.IsVoter)
	})
}

func readMembers(d *wire.Decoder) Members {
	return wire.ReadBoundedList(d, MaxMemberCount, func(d *wire.Decoder) Member {
		return Member{ID: MemberID(d.ReadUvarint()), Name: d.ReadString(), Address: d.ReadString(), IsVoter: d.ReadBool()}
	})
}
