package group

import "courier/internal/format/wire"

// Progress is how far a host has got. Each value is the index of a command, and covers all earlier ones.
type Progress struct {
	// DurableIndex is the last command that the host's state has after a crash.
	DurableIndex uint64
	// CompleteIndex is the last command whose content the host has fsynced too.
	CompleteIndex uint64
}

// A report is what another member has last said about itself.
type report struct {
	completeIndex uint64
	canVote       bool
	tickCount     int // at its arrival
}

// Status is a member's view of its group.
type Status struct {
	// Leader is 0 if none is known.
	Leader MemberID
	// LeadingTerm is 0 unless this member is the leader and its host has been given every earlier command. Only then
	// may the host serve. Another leader may already exist, so it must still commit a command before each effect.
	LeadingTerm uint64
	// AppliedTerm is the term of the newest entry that this member knows to be committed.
	AppliedTerm uint64
	// HasCurrentCommit reports that AppliedTerm is the newest term that this member knows.
	HasCurrentCommit bool
	// DroppedIndex is the last command that this member's log no longer has.
	DroppedIndex uint64
	// IsStale is [State.IsStale].
	IsStale bool
	// ReleaseIndex is the last command whose content every member has reported. The host must be able to send later content.
	ReleaseIndex uint64
	Members      []MemberStatus
}

// MemberStatus describes one member.
type MemberStatus struct {
	Member
	// IsCaughtUp reports that the member is reachable, may vote, and has all content but that of the last seconds.
	IsCaughtUp bool
	// CompleteIndex is its last reported [Progress.CompleteIndex], or 0.
	CompleteIndex uint64
}

// ReportProgress tells the replica how far its host has got.
func (r *Replica) ReportProgress(progress Progress) { r.progress = progress }

// GetStatus returns the status as of the last [Replica.Flush].
func (r *Replica) GetStatus() Status {
	status := Status{Leader: r.leader, LeadingTerm: r.leadingTerm, AppliedTerm: r.applied.Term, ReleaseIndex: r.applied.CommandIndex}
	status.HasCurrentCommit, status.IsStale = r.applied.Term == r.log.Term, r.log.IsStale
	status.DroppedIndex = r.log.Base.CommandIndex
	for _, member := range r.applied.Members {
		completeIndex := r.getReport(member.ID).completeIndex
		status.Members = append(status.Members, MemberStatus{member, r.isCaughtUp(member.ID), completeIndex})
		status.ReleaseIndex = min(status.ReleaseIndex, completeIndex)
	}
	return status
}

func (r *Replica) getReport(id MemberID) report {
	if id == r.options.ID {
		return report{r.progress.CompleteIndex, r.canVote(), r.tickCount}
	}
	return r.reports[id]
}

func (r *Replica) isCaughtUp(id MemberID) bool {
	last := r.getReport(id)
	return last.canVote && r.tickCount-last.tickCount <= 2*electionTicks && last.completeIndex >= r.recentCommandIndexes[0]
}

func (r *Replica) sendReports() {
	copy(r.recentCommandIndexes[:], r.recentCommandIndexes[1:])
	r.recentCommandIndexes[len(r.recentCommandIndexes)-1] = r.applied.CommandIndex
	for _, member := range r.applied.Members {
		if member.ID != r.options.ID {
			r.sendBody(member.ID, wire.AppendBool(wire.AppendUvarint([]byte{typeReport}, r.progress.CompleteIndex), r.canVote()))
		}
	}
}
