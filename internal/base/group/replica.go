package group

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// TickInterval is the time between two calls of [Replica.Tick], on a clock that nobody sets.
	TickInterval = 100 * time.Millisecond
	// electionTicks is the least silence of a leader before an election. Raft waits up to twice as long.
	electionTicks = 10
	// repeatTicks separates two reports, probes or requests for content.
	repeatTicks             = 5
	defaultRetainedLogBytes = 16 << 20
	maxMessageBytes         = 1 << 20
	maxInflightMessageCount = 64
)

// ErrDiverged reports a leader whose log contradicts a committed entry, which takes more lost disks than a group survives.
var ErrDiverged = errors.New("the members of the base group have different histories")

// Options configures a [Replica].
type Options struct {
	ID MemberID
	// Peers are members to ask in addition to those in the log, which may be empty.
	Peers []MemberID
	// Nonce is random, and differs at each start.
	Nonce uint64
	// RetainedLogBytes is how much of the log stays for slow members. The default is 16 MiB.
	RetainedLogBytes uint64
}

// Command is a committed command. Indexes ascend, with gaps.
type Command struct {
	Index uint64
	Data  []byte
}

// Output is the work of the host.
type Output struct {
	// Commands are applied in order, before anything else. The host skips those whose index it already has. If its state
	// lacks [Status.DroppedIndex], it first copies another host's.
	Commands        []Command
	Messages        []Message
	ContentRequests []ContentRequest
	// RequiredIndex, unless 0, asks the host to copy the effect of the commands up to it from another member's host, because
	// the leader's log no longer has them. It is repeated until [Progress.DurableIndex] has reached it.
	RequiredIndex uint64
}

// Replica is one member's part of the protocol. It is not safe for concurrent use.
type Replica struct {
	options   Options
	log       Log           // as it was saved
	node      *raft.RawNode // nil until the member has rejoined
	applied   Snapshot
	progress  Progress
	output    Output
	tickCount int
	leader    MemberID
	// leaderTickCount is tickCount at the leader's last heartbeat, and termTickCount at the last change of the term.
	leaderTickCount, termTickCount int

	rejoin        rejoin
	hasLostWrites bool // until the log says so
	probeNonces   map[MemberID]uint64
	// heldSnapshot waits for the host's state.
	heldSnapshot     *raftpb.Message
	heldCommandIndex uint64

	reports map[MemberID]report
	// recentCommandIndexes has applied.CommandIndex at the last reports, oldest first.
	recentCommandIndexes [4]uint64

	// The remaining fields are those of a leader.
	matches               map[MemberID]Position
	leadingTerm           uint64
	inheritedCommandIndex uint64
	isChangingMembers     bool
	proposals             []*proposal
	proposalCount         uint64
}

// NewReplica returns the replica with a saved log, for a host that has got as far as progress.
func NewReplica(options Options, saved Log, progress Progress) (*Replica, error) {
	options.RetainedLogBytes = cmp.Or(options.RetainedLogBytes, defaultRetainedLogBytes)
	saved.Entries = slices.Clip(saved.Entries)
	r := &Replica{
		options: options, log: saved, applied: saved.Base, progress: progress,
		rejoin:      rejoin{answers: map[MemberID]*answer{}},
		probeNonces: map[MemberID]uint64{}, reports: map[MemberID]report{}, matches: map[MemberID]Position{},
	}
	own, err := r.describeLog()
	if err != nil {
		return nil, err
	}
	r.rejoin.answers[options.ID] = own
	for _, id := range slices.Concat(options.Peers, own.members) {
		r.rejoin.addPeer(id)
	}
	r.sendProbes()
	return r, nil
}

// Tick advances the replica's time by [TickInterval].
func (r *Replica) Tick() {
	if r.tickCount++; r.leader == 0 {
		r.rejoin.waitTickCount++
	}
	if r.tickCount%repeatTicks == 0 {
		r.sendProbes()
		r.sendReports()
		for _, p := range r.proposals {
			r.requestContent(p)
		}
	}
	if r.canVote() {
		r.node.Tick()
		r.promoteLearner()
	} else if r.node != nil && r.tickCount-r.leaderTickCount > electionTicks {
		_ = r.node.ForgetLeader() // Without ticks Raft never campaigns, but would also refuse every candidate.
	}
}

func (r *Replica) stepRaft(message *raftpb.Message) error {
	from := MemberID(message.GetFrom())
	a := r.rejoin.answers[from]
	if r.node == nil || a == nil || r.isBelowFloor(message) {
		return nil
	}
	if message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= r.log.Term {
		if message.GetTerm() < a.term {
			return nil // Its commit index relies on a match that the answer no longer has.
		}
		r.leaderTickCount = r.tickCount
	}
	if message.GetType() == raftpb.MsgApp && message.GetTerm() >= r.log.Term {
		if err := r.checkHistory(message); err != nil {
			return err
		}
	}
	if message.GetType() == raftpb.MsgSnap {
		snapshot, err := decodeSnapshot(message.GetSnapshot())
		if err != nil {
			return err
		} else if snapshot.CommandIndex > r.progress.DurableIndex && !r.blocksFirstCommit(message.GetTerm(), snapshot) {
			// The first one stays, because under load the host would never reach the newest.
			if r.heldSnapshot == nil {
				r.heldSnapshot, r.heldCommandIndex = message, snapshot.CommandIndex
			}
			r.output.RequiredIndex = snapshot.CommandIndex
			return nil
		}
	}
	_ = r.node.Step(message) // It refuses only messages that it may ignore, such as the answer of a removed member.
	return nil
}

// blocksFirstCommit reports whether the leader of term, which has sent snapshot, has committed nothing for electionTicks. No
// restarted host supplies its state before that commit, so the member must accept the snapshot without the state.
func (r *Replica) blocksFirstCommit(term uint64, snapshot Snapshot) bool {
	return snapshot.Term < term && term == r.log.Term && r.tickCount-r.termTickCount > electionTicks
}

// checkHistory compares the leader's entries with the committed ones, which Raft would skip unread.
func (r *Replica) checkHistory(message *raftpb.Message) error {
	positions := []Position{{message.GetLogTerm(), message.GetIndex()}}
	for _, entry := range message.GetEntries() {
		positions = append(positions, Position{entry.GetTerm(), entry.GetIndex()})
	}
	for _, position := range positions {
		if term := r.log.getTerm(position.Index); position.Index <= r.log.CommitIndex && term != 0 && term != position.Term {
			return fmt.Errorf("%w: entry %d has the term %d at member %d, expected %d", ErrDiverged, position.Index, position.Term, message.GetFrom(), term)
		}
	}
	return nil
}

// Flush calls save for each change of the log, and then returns the host's work. After an error, which includes
// any error of save, the host must discard r, and start a new replica from what is on its disk.
func (r *Replica) Flush(save func(LogChange) error) (Output, error) {
	if err := r.advance(func(change LogChange) error {
		if err := save(change); err != nil {
			return fmt.Errorf("save the log of the base group: %w", err)
		}
		if change.Term != r.log.Term {
			clear(r.matches) // Until then, a delayed heartbeat can still rely on them.
			r.termTickCount = r.tickCount
		}
		r.log.Apply(change)
		return nil
	}); err != nil {
		return Output{}, err
	}
	output := r.output
	r.output = Output{}
	return output, nil
}

func (r *Replica) advance(save func(LogChange) error) error {
	if r.node == nil {
		if err := r.startNode(save); err != nil || r.node == nil {
			return cmp.Or(err, r.sendAnswers())
		}
	}
	if r.heldSnapshot != nil && r.heldCommandIndex <= r.progress.DurableIndex {
		_, r.heldSnapshot = r.node.Step(r.heldSnapshot), nil
	}
	if err := r.drainNode(save); err != nil {
		return err
	}
	if err := r.updateFloor(save); err != nil {
		return err
	}
	// The only voter need not wait for a timeout.
	if r.leader == 0 && r.canVote() && slices.Equal(r.applied.Members.ListVoters(), []MemberID{r.options.ID}) {
		if err := cmp.Or(r.node.Campaign(), r.drainNode(save)); err != nil {
			return err
		}
	}
	change, isDue, err := r.planCompaction()
	if isDue {
		err = save(change)
	}
	return cmp.Or(err, r.sendAnswers())
}

func (r *Replica) drainNode(save func(LogChange) error) error {
	for r.appendProposals(); r.node.HasReady(); r.appendProposals() {
		if err := r.handleReady(r.node.Ready(), save); err != nil {
			return err
		}
	}
	r.updateRole() // A confirmation that follows its commit changes a match, and nothing else.
	return nil
}

func (r *Replica) startNode(save func(LogChange) error) error {
	if state := r.log.State; r.hasLostWrites {
		state.IsStale, r.hasLostWrites = true, false
		if err := save(LogChange{State: state, NeedsSync: true}); err != nil {
			return err
		}
	}
	state, isReady, err := r.planRejoin()
	if err != nil || !isReady {
		return err
	}
	if err := save(LogChange{State: state, NeedsSync: true}); err != nil {
		return err
	}
	r.applied = r.log.Base
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: uint64(r.options.ID), ElectionTick: electionTicks, HeartbeatTick: 1, Storage: storage{r}, Applied: r.applied.Index,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessageCount, MaxUncommittedEntriesSize: maxUncommittedBytes,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	return err
}

func (r *Replica) stopNode() {
	r.node, r.heldSnapshot, r.leader = nil, nil, 0
	r.stopLeading()
}

func (r *Replica) stopLeading() { r.leadingTerm, r.isChangingMembers, r.proposals = 0, false, nil }

// isLeading is also false if a message since the last flush has ended the term.
func (r *Replica) isLeading() bool {
	if r.leadingTerm == 0 {
		return false
	}
	status := r.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == r.leadingTerm
}

func (r *Replica) handleReady(ready raft.Ready, save func(LogChange) error) error {
	change := LogChange{State: r.log.State, Entries: ready.Entries}
	if !raft.IsEmptyHardState(ready.HardState) {
		change.Term, change.Vote, change.CommitIndex = ready.GetTerm(), MemberID(ready.GetVote()), ready.GetCommit()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		base, err := decodeSnapshot(ready.Snapshot)
		if err != nil {
			return err
		}
		change.Base, r.applied = &base, base
	}
	// A member that forgot the commit of a change of members would count a majority of the old ones.
	change.NeedsSync = ready.MustSync || change.Base != nil || slices.ContainsFunc(ready.CommittedEntries, isMemberChange)
	if change.NeedsSync || change.State != r.log.State {
		if err := save(change); err != nil {
			return err
		}
	}
	for _, entry := range ready.CommittedEntries {
		if err := r.applyEntry(entry); err != nil {
			return err
		}
	}
	r.node.Advance(ready)
	for _, message := range ready.Messages {
		if err := r.sendRaftMessage(message); err != nil {
			return err
		}
		if message.GetType() == raftpb.MsgSnap {
			r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish) // If it is lost, the member refuses the next entries.
		}
	}
	r.updateRole()
	return nil
}

func (r *Replica) applyEntry(entry *raftpb.Entry) error {
	isCommand, err := r.applied.applyEntry(entry)
	if isCommand {
		r.output.Commands = append(r.output.Commands, Command{entry.GetIndex(), entry.GetData()})
	} else if err == nil && isMemberChange(entry) {
		change, _, _ := decodeMemberChange(entry)
		r.node.ApplyConfChange(change)
		r.isChangingMembers = false
		if change.GetType() == raftpb.ConfChangeRemoveNode && MemberID(change.GetNodeId()) != r.options.ID {
			delete(r.rejoin.answers, MemberID(change.GetNodeId()))
		}
	}
	return err
}

func (r *Replica) updateRole() {
	status := r.node.BasicStatus()
	if r.leader = MemberID(status.Lead); !r.isLeading() {
		r.stopLeading()
	}
	if status.RaftState != raft.StateLeader {
		return
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		// The term is noted now, because the entry may be compacted before the member probes.
		if r.matches[MemberID(id)].Index != progress.Match {
			r.matches[MemberID(id)] = Position{r.log.getTerm(progress.Match), progress.Match}
		}
	})
	if r.leadingTerm == 0 && r.applied.Term == status.GetTerm() {
		r.leadingTerm, r.inheritedCommandIndex = r.applied.Term, r.applied.CommandIndex
	}
}
