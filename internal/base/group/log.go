package group

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"courier/internal/format/wire"
)

// Position names an entry of the log.
type Position struct{ Term, Index uint64 }

// Compare orders the ends of two logs as an election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Snapshot stands for the entries up to a position. The host's state is not part of it.
type Snapshot struct {
	Position
	// CommandIndex is the index of the last command among those entries.
	CommandIndex uint64
	Members      Members
}

// applyEntry advances s over the next entry, and reports whether that is a command.
func (s *Snapshot) applyEntry(entry *raftpb.Entry) (isCommand bool, err error) {
	s.Position = Position{entry.GetTerm(), entry.GetIndex()}
	if entry.GetType() == raftpb.EntryConfChange {
		_, s.Members, err = decodeMemberChange(entry)
		return false, err
	}
	if isCommand = len(entry.GetData()) > 0; isCommand {
		s.CommandIndex = s.Index
	}
	return isCommand, nil
}

func (s *Snapshot) convertToRaft() *raftpb.Snapshot {
	state := &raftpb.ConfState{}
	for _, member := range s.Members {
		if member.IsVoter {
			state.Voters = append(state.Voters, uint64(member.ID))
		} else {
			state.Learners = append(state.Learners, uint64(member.ID))
		}
	}
	return &raftpb.Snapshot{Data: AppendSnapshot(nil, *s), Metadata: &raftpb.SnapshotMetadata{ConfState: state, Index: new(s.Index), Term: new(s.Term)}}
}

// AppendSnapshot appends the encoding of s.
func AppendSnapshot(b []byte, s Snapshot) []byte {
	return appendMembers(wire.AppendUvarint(appendPosition(b, s.Position), s.CommandIndex), s.Members)
}

// ReadSnapshot reverses [AppendSnapshot].
func ReadSnapshot(d *wire.Decoder) Snapshot {
	return Snapshot{Position: readPosition(d), CommandIndex: d.ReadUvarint(), Members: readMembers(d)}
}

func decodeSnapshot(snapshot *raftpb.Snapshot) (Snapshot, error) {
	d := wire.NewDecoder(snapshot.GetData())
	return ReadSnapshot(d), d.Finish()
}

func appendPosition(b []byte, p Position) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, p.Term), p.Index)
}

func readPosition(d *wire.Decoder) Position { return Position{d.ReadUvarint(), d.ReadUvarint()} }

// State is what a member stores beside its entries.
type State struct {
	Term        uint64
	Vote        MemberID
	CommitIndex uint64
	// IsStale reports that the member is known to have lost writes, and has not caught up since. The host sets it
	// for a log that is missing, damaged or a copy.
	IsStale bool
}

// Log is all that a member stores.
type Log struct {
	State
	Base Snapshot
	// Entries follow Base.
	Entries []*raftpb.Entry
}

// NewLog returns the log that makes first the only member of a new group. Its host's state has the commands up to commandIndex.
func NewLog(first Member, commandIndex uint64) Log {
	first.IsVoter = true
	position := Position{Term: 1, Index: commandIndex + 1}
	return Log{State: State{Term: position.Term, CommitIndex: position.Index}, Base: Snapshot{position, commandIndex, Members{first}}}
}

// LogChange is an atomic change of a [Log].
type LogChange struct {
	State
	// Base, unless nil, replaces the base and all entries.
	Base *Snapshot
	// Entries replace those from the index of the first one.
	Entries []*raftpb.Entry
	// NeedsSync is false if the change may be lost in a crash.
	NeedsSync bool
}

// Apply changes l. The entries of change must leave no gap.
func (l *Log) Apply(change LogChange) {
	l.State = change.State
	if change.Base != nil {
		l.Base, l.Entries = *change.Base, nil
	}
	if len(change.Entries) == 0 {
		return
	}
	if keptCount := int(change.Entries[0].GetIndex() - l.Base.Index - 1); keptCount < len(l.Entries) {
		l.Entries = slices.Clip(l.Entries[:keptCount]) // A message may still refer to the replaced ones.
	}
	l.Entries = append(l.Entries, change.Entries...)
}

// ListMembers returns the members after the last entry, which may not be committed.
func (l *Log) ListMembers() Members {
	end := l.Base
	for _, entry := range l.Entries {
		_, _ = end.applyEntry(entry) // [NewReplica] reports a malformed one.
	}
	return end.Members
}

// ListCommands returns the commands of all entries, committed or not.
func (l *Log) ListCommands() (commands []Command) {
	var end Snapshot
	for _, entry := range l.Entries {
		if isCommand, _ := end.applyEntry(entry); isCommand {
			commands = append(commands, Command{entry.GetIndex(), entry.GetData()})
		}
	}
	return commands
}

// GetEnd returns the position of the last entry.
func (l *Log) GetEnd() Position {
	index := l.Base.Index + uint64(len(l.Entries))
	return Position{l.getTerm(index), index}
}

// getTerm returns 0 for an index that the log does not have.
func (l *Log) getTerm(index uint64) uint64 {
	if index == l.Base.Index {
		return l.Base.Term
	} else if entries := l.getEntriesAfter(index - 1); index > l.Base.Index && len(entries) > 0 {
		return entries[0].GetTerm()
	}
	return 0
}

func (l *Log) getEntriesAfter(index uint64) []*raftpb.Entry {
	return l.Entries[min(max(index, l.Base.Index)-l.Base.Index, uint64(len(l.Entries))):]
}
