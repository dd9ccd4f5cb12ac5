package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is roughly the memory of an entry without its data.
const entryOverheadBytes = 128

func countEntryBytes(entry *raftpb.Entry) uint64 {
	return entryOverheadBytes + uint64(len(entry.GetData()))
}

// storage implements [raft.Storage] on the replica's copy of its log.
type storage struct{ *Replica }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.log.Term), Vote: new(uint64(s.log.Vote)), Commit: new(s.log.CommitIndex)}
	return state, s.log.Base.convertToRaft().GetMetadata().GetConfState(), nil
}

func (s storage) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if start <= s.log.Base.Index {
		return nil, raft.ErrCompacted
	} else if end > s.log.GetEnd().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := s.log.getEntriesAfter(start - 1)[:end-start]
	var sizeBytes uint64
	for index, entry := range entries {
		if sizeBytes += countEntryBytes(entry); sizeBytes > maxBytes && index > 0 {
			return slices.Clip(entries[:index]), nil
		}
	}
	return slices.Clip(entries), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if index < s.log.Base.Index {
		return 0, raft.ErrCompacted
	} else if index > s.log.GetEnd().Index {
		return 0, raft.ErrUnavailable
	}
	return s.log.getTerm(index), nil
}

func (s storage) LastIndex() (uint64, error)  { return s.log.GetEnd().Index, nil }
func (s storage) FirstIndex() (uint64, error) { return s.log.Base.Index + 1, nil }

// Snapshot returns the newest one, because a member refuses a snapshot from before it was added.
func (s storage) Snapshot() (*raftpb.Snapshot, error) { return s.applied.convertToRaft(), nil }

// planCompaction returns the change that drops the oldest entries, once the log has twice the retained size.
// It keeps the commands that the host has not made durable.
func (r *Replica) planCompaction() (change LogChange, isDue bool, err error) {
	var sizeBytes uint64
	for _, entry := range r.log.Entries {
		sizeBytes += countEntryBytes(entry)
	}
	if sizeBytes < 2*r.options.RetainedLogBytes {
		return change, false, nil
	}
	base := r.log.Base
	for _, entry := range r.log.Entries {
		next := base
		if _, err := next.applyEntry(entry); err != nil {
			return change, false, err
		}
		if sizeBytes <= r.options.RetainedLogBytes || next.Index > r.applied.Index || next.CommandIndex > r.progress.DurableIndex {
			break
		}
		base, sizeBytes = next, sizeBytes-countEntryBytes(entry)
	}
	return LogChange{r.log.State, &base, r.log.getEntriesAfter(base.Index), true}, base.Index > r.log.Base.Index, nil
}
