package group

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"courier/internal/format/wire"
)

// Raft assumes that a member never forgets a vote or an entry, but a disk can be replaced or set back to an image,
// and the member cannot tell an image from the original. So after every start it probes the other members, and takes no
// part until all have answered. It then adopts their highest term, and votes as if it had the newest of their logs,
// which is its floor. Whatever it has forgotten, the member that it had promised it to still has.
//
// A dead member never answers. A member without evidence of a loss therefore trusts its disk after
// rejoinTimeoutTicks. A stale member never does. See journal/base-group-rejoin.md.

// rejoinTimeoutTicks is 30 s.
const rejoinTimeoutTicks = 300

// An answer describes the log of a member after it has received a probe.
type answer struct {
	term    uint64
	end     Position
	isStale bool
	// isVoter is true if the member knows that it is a voter. The lists also cover the uncommitted changes.
	isVoter         bool
	members, voters []MemberID
	// match is the last entry that the probing member has confirmed to this one as its leader, or zero.
	// Its term is 0 if that is unknown.
	match Position
}

type rejoin struct {
	// answers has an entry for each known member, which is nil until it has answered. Raft messages are accepted only after the answer.
	answers map[MemberID]*answer
	// floor is zero once the log has reached it.
	floor Position
	// minTerm makes a leader step down that would never send again what this member has lost.
	minTerm uint64
	// waitTickCount counts the ticks without a leader.
	waitTickCount int
}

func (j *rejoin) addPeer(id MemberID) {
	if _, isKnown := j.answers[id]; !isKnown {
		j.answers[id] = nil
	}
}

func (r *Replica) sendProbes() {
	for _, member := range r.applied.Members {
		r.rejoin.addPeer(member.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(r.rejoin.answers)) {
		// A member that was stale may since have become a voter, and one that never answers may since have been removed.
		if r.rejoin.answers[id] == nil || r.node == nil && id != r.options.ID {
			r.sendBody(id, wire.AppendUint64([]byte{typeProbe}, r.options.Nonce))
		}
	}
}

func (r *Replica) describeLog() (*answer, error) {
	a := &answer{term: r.log.Term, end: r.log.GetEnd(), isStale: r.log.IsStale}
	committed, uncommitted := r.log.Base.Members, Members(nil)
	for _, entry := range r.log.Entries {
		if !isMemberChange(entry) {
			continue
		}
		_, members, err := decodeMemberChange(entry)
		if err != nil {
			return nil, err
		} else if entry.GetIndex() <= r.log.CommitIndex {
			committed = members
		} else {
			uncommitted = append(uncommitted, members...)
		}
	}
	a.isVoter = slices.Contains(committed.ListVoters(), r.options.ID)
	for _, member := range slices.Concat(committed, uncommitted) {
		if !slices.Contains(a.members, member.ID) {
			a.members = append(a.members, member.ID)
		}
		if member.IsVoter && !slices.Contains(a.voters, member.ID) {
			a.voters = append(a.voters, member.ID)
		}
	}
	return a, nil
}

// answerProbe defers the answer to the end of the next flush, so that it covers every earlier message.
func (r *Replica) answerProbe(from MemberID, nonce uint64) {
	r.forgetHolder(from)
	delete(r.reports, from)
	r.probeNonces[from] = nonce
}

func (r *Replica) sendAnswers() error {
	for _, id := range slices.Sorted(maps.Keys(r.probeNonces)) {
		a, err := r.describeLog()
		if err != nil {
			return err
		}
		a.match = r.matches[id]
		r.sendBody(id, appendAnswer(wire.AppendUint64([]byte{typeAnswer}, r.probeNonces[id]), a))
	}
	clear(r.probeNonces)
	return nil
}

func (r *Replica) handleAnswer(from MemberID, nonce uint64, a *answer) {
	if nonce != r.options.Nonce || r.rejoin.answers[from] != nil && r.node != nil {
		return
	}
	r.rejoin.answers[from] = a
	for _, id := range a.members {
		r.rejoin.addPeer(id)
	}
	term := r.log.getTerm(a.match.Index)
	if a.term < r.log.Term || a.match.Index <= r.log.CommitIndex || term != 0 && term == a.match.Term {
		return
	}
	r.stopNode()
	r.rejoin.minTerm = max(r.rejoin.minTerm, a.term+1)
	r.hasLostWrites = r.hasLostWrites || term == 0 || a.match.Term != 0
}

// planRejoin returns the state with which Raft may start, if that is safe by now.
func (r *Replica) planRejoin() (state State, isReady bool, err error) {
	state, answers := r.log.State, r.rejoin.answers
	if answers[r.options.ID], err = r.describeLog(); err != nil {
		return state, false, err
	}
	newest, term, floor := answers[r.options.ID], r.rejoin.minTerm, Position{}
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		if a := answers[id]; a != nil {
			term = max(term, a.term)
			if a.end.Compare(newest.end) > 0 {
				newest = a
			}
			if a.isVoter && a.end.Compare(floor) > 0 {
				floor = a.end
			}
		}
	}
	hasAnswered := func(id MemberID) bool { return answers[id] != nil }
	haveAnswered := func(ids []MemberID) bool {
		return !slices.ContainsFunc(ids, func(id MemberID) bool { return !hasAnswered(id) })
	}
	switch isLate := r.rejoin.waitTickCount >= rejoinTimeoutTicks; {
	case isLate && !state.IsStale:
		isReady, floor = true, Position{}
	case !slices.Contains(newest.voters, r.options.ID):
		// A majority would know if this member had ever voted.
		isReady = isMajority(newest.voters, func(id MemberID) bool { return hasAnswered(id) && !answers[id].isStale })
	// A learner may have become a voter after the image.
	case haveAnswered(newest.members) || isLate && haveAnswered(newest.voters):
		// If a majority is stale, no member may be left that has the last commits.
		isReady = !isMajority(newest.voters, func(id MemberID) bool { return answers[id].isStale })
	}
	if term > state.Term || state.Vote == 0 {
		state.Term, state.Vote = term, r.options.ID // It may have voted in this term, and must not vote again.
	}
	r.rejoin.floor = floor
	return state, isReady, nil
}

func (r *Replica) updateFloor(save func(LogChange) error) error {
	state := r.log.State
	if r.log.GetEnd().Compare(r.rejoin.floor) < 0 && (state.IsStale || r.rejoin.waitTickCount < rejoinTimeoutTicks) {
		return nil
	}
	if r.rejoin.floor = (Position{}); !state.IsStale {
		return nil
	}
	state.IsStale = false
	return save(LogChange{State: state, NeedsSync: true})
}

func (r *Replica) canVote() bool { return r.node != nil && r.rejoin.floor == Position{} }

// isBelowFloor reports whether message would elect a member whose log is older than the floor.
func (r *Replica) isBelowFloor(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return Position{message.GetLogTerm(), message.GetIndex()}.Compare(r.rejoin.floor) < 0
	default:
		return message.GetType() == raftpb.MsgTimeoutNow && !r.canVote()
	}
}

func appendAnswer(b []byte, a *answer) []byte {
	b = appendPosition(appendPosition(wire.AppendUvarint(b, a.term), a.end), a.match)
	b = wire.AppendBool(wire.AppendBool(b, a.isStale), a.isVoter)
	return wire.AppendList(wire.AppendList(b, a.members, wire.AppendUvarint), a.voters, wire.AppendUvarint)
}

func readAnswer(d *wire.Decoder) *answer {
	return &answer{
		term: d.ReadUvarint(), end: readPosition(d), match: readPosition(d), isStale: d.ReadBool(), isVoter: d.ReadBool(),
		members: wire.ReadList(d, readMemberID), voters: wire.ReadList(d, readMemberID),
	}
}

func readMemberID(d *wire.Decoder) MemberID { return MemberID(d.ReadUvarint()) }
