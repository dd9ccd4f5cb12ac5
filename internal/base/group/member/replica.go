package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"courier/internal/base/group"
	"courier/internal/base/group/logfile"
	"courier/internal/base/group/mirror"
	"courier/internal/format/wire"
)

const (
	// handoverDelay is how long a leader may be unable to serve before it asks another member to take over.
	handoverDelay = time.Second
	// handoverTimeout limits the wait for that at a stop, and after a failure.
	handoverTimeout = 2 * time.Second
	// A member whose log is being synced repeats its heartbeats for up to maxSaveTime, so that a busy disk costs no election.
	maxSaveTime = 10 * time.Second
)

var (
	errRestart  = errors.New("the replica starts again to end its term")
	errDeposed  = fmt.Errorf("%w any more", group.ErrNotLeader)
	errStopping = errors.New("the member is stopping")
)

// A replicaRun is the life of one [group.Replica]. Its methods run on one goroutine.
type replicaRun struct {
	*Member
	replica *group.Replica
	file    *logfile.File
	// savedMembers stand for the members until the replica has heard of a leader.
	savedMembers group.Members
	lifetime     context.Context
	isSource     bool

	// leadingTerm is the latest in which the replica has led, and term its file system once that has been made.
	leadingTerm uint64
	term        *mirror.FS
	endTerm     context.CancelCauseFunc
	// usefulAt is the last time at which the leader could serve, or began to lead.
	usefulAt, handoverAt time.Time

	fetches           map[fetchKey]*fetch
	deferralExpiredAt time.Time

	heartbeatMutex sync.Mutex
	heartbeats     map[group.MemberID]sentHeartbeat
	saveStartedAt  time.Time // zero between two saves
}

type sentHeartbeat struct {
	body   []byte
	sentAt time.Time
}

func (m *Member) runReplica(ctx context.Context) error {
	r, err := m.startReplica()
	if err != nil {
		return err
	}
	defer r.file.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	lifetime, endLifetime := context.WithCancel(m.lifetime)
	defer endLifetime()
	r.lifetime = lifetime
	tasks.Go(r.repeatHeartbeats)
	defer func() {
		r.endTerm(errDeposed)
		r.publishView(view{Status: group.Status{Members: r.replica.GetStatus().Members, IsStale: r.replica.GetStatus().IsStale}})
	}()

	ticker := time.NewTicker(group.TickInterval)
	defer ticker.Stop()
	var stopDeadline time.Time
	for stop := ctx.Done(); ; {
		status, err := r.flush()
		if err != nil {
			return err
		}
		if stop == nil && (status.Leader != m.id || len(status.Members) == 1 || time.Now().After(stopDeadline)) {
			return nil
		}
		select {
		case <-stop:
			stop, stopDeadline = nil, time.Now().Add(handoverTimeout)
			r.endTerm(errStopping)
			if r.replica.TransferLeadership(); !r.hasSuccessor(status) {
				return nil
			}
		case <-ticker.C:
			r.replica.Tick()
		case <-m.wakeup:
		case call := <-m.calls:
			call(r.replica)
		case message := <-m.inbox:
			err = r.stepMessage(message)
		}
		for range len(m.inbox) { // What has arrived meanwhile shares the flush.
			err = cmp.Or(err, r.stepMessage(<-m.inbox))
		}
		for range len(m.calls) {
			(<-m.calls)(r.replica)
		}
		if err != nil {
			return err
		}
	}
}

func (r *replicaRun) hasSuccessor(status group.Status) bool {
	return slices.ContainsFunc(status.Members, func(other group.MemberStatus) bool { return other.ID != r.id && other.IsVoter && other.IsCaughtUp })
}

func (m *Member) startReplica() (*replicaRun, error) {
	file, log, err := logfile.Open(m.options.FS, m.options.Files.getLogPath())
	if err != nil {
		return nil, err
	}
	r := &replicaRun{
		Member: m, file: file, savedMembers: log.ListMembers(), endTerm: func(error) {},
		fetches: map[fetchKey]*fetch{}, heartbeats: map[group.MemberID]sentHeartbeat{},
	}
	r.replica, err = group.NewReplica(group.Options{ID: m.id, Nonce: rand.Uint64(), RetainedLogBytes: m.options.RetainedLogBytes}, log, m.mirror.GetProgress().Progress)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *replicaRun) stepMessage(message incomingMessage) error {
	if message.stream.Err() != nil { // A later run of its sender may have been heard.
		return nil
	}
	err := r.replica.Step(message.Message)
	if errors.Is(err, wire.ErrMalformed) {
		r.logger.Warn("a message of another member is malformed", "error", err)
		return nil
	}
	return err
}

func (r *replicaRun) saveLog(change group.LogChange) error {
	setStart := func(startedAt time.Time) {
		r.heartbeatMutex.Lock()
		defer r.heartbeatMutex.Unlock()
		r.saveStartedAt = startedAt
	}
	setStart(time.Now())
	defer setStart(time.Time{})
	return r.file.Save(change)
}

func (r *replicaRun) repeatHeartbeats() {
	for sleep(r.lifetime, group.TickInterval) {
		r.heartbeatMutex.Lock()
		if saveTime := time.Since(r.saveStartedAt); saveTime > group.TickInterval && saveTime < maxSaveTime {
			for id, heartbeat := range r.heartbeats {
				if r.saveStartedAt.Sub(heartbeat.sentAt) < maxSaveTime {
					r.sendMessage(id, heartbeat.body)
				}
			}
		}
		r.heartbeatMutex.Unlock()
	}
}

func (r *replicaRun) flush() (group.Status, error) {
	r.replica.ReportProgress(r.mirror.GetProgress().Progress)
	output, err := r.replica.Flush(r.saveLog)
	if err != nil {
		return group.Status{}, err
	}
	status := r.replica.GetStatus()
	if status.LeadingTerm != r.leadingTerm {
		r.endTerm(errDeposed) // first, because the commands may be another leader's
	}
	r.mirror.Release(status.ReleaseIndex, status.DroppedIndex)
	r.mirror.Enqueue(output.Commands)
	if output.RequiredIndex != 0 {
		r.mirror.RequestState(output.RequiredIndex)
	}
	progress := r.mirror.GetProgress()
	if status.Leader != 0 {
		r.savedMembers = nil
	} else if r.savedMembers != nil {
		status.Members = nil
		for _, member := range r.savedMembers {
			status.Members = append(status.Members, group.MemberStatus{Member: member})
		}
	}
	// Until it has got that far in this run, a crash may have left a part of a later command in the directories.
	r.isSource = r.isSource || status.Leader != 0 && status.HasCurrentCommit && progress.IsCurrent
	err = r.updateTerm(status, progress)
	r.publishView(view{Status: status, term: r.term, isSource: r.isSource})
	for _, message := range output.Messages {
		if r.sendMessage(message.To, message.Body); message.IsHeartbeat {
			r.heartbeatMutex.Lock()
			r.heartbeats[message.To] = sentHeartbeat{message.Body, time.Now()}
			r.heartbeatMutex.Unlock()
		}
	}
	r.startFetches(output.ContentRequests, progress.IsCopying)
	return status, err
}

// updateTerm starts the term's file system once the directories are current, and hands over if the base cannot run here.
func (r *replicaRun) updateTerm(status group.Status, progress mirror.Progress) error {
	if status.LeadingTerm != r.leadingTerm {
		r.leadingTerm, r.term, r.usefulAt = status.LeadingTerm, nil, time.Now()
	}
	if r.leadingTerm == 0 {
		return nil
	}
	if r.term == nil && progress.IsCurrent {
		var ctx context.Context
		ctx, r.endTerm = context.WithCancelCause(r.lifetime)
		r.term = r.mirror.Lead(ctx, r.leadingTerm, consensus{r.Member, r.leadingTerm})
	} else if r.term != nil && (progress.Err != nil || progress.IsCopying) {
		r.endTerm(cmp.Or(progress.Err, errors.New("its files must be compared with another member's")))
	}
	switch {
	case r.term != nil && r.term.GetLifetime().Err() == nil:
		r.usefulAt = time.Now()
	case r.term != nil && progress.IsCurrent && (time.Since(r.usefulAt) > handoverTimeout || !r.hasSuccessor(status)):
		return errRestart // A term has only one file system, because the earlier one's commands may yet be committed.
	case (r.term != nil || time.Since(r.usefulAt) > handoverDelay) && time.Since(r.handoverAt) > handoverTimeout && r.hasSuccessor(status):
		r.handoverAt = time.Now()
		r.replica.TransferLeadership()
		r.wakeup.Notify()
	}
	return nil
}

func (m *Member) publishView(next view) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.view
	m.view = next
	isSameMember := func(a, b group.MemberStatus) bool { return a.Member == b.Member }
	if next.Leader == previous.Leader && next.LeadingTerm == previous.LeadingTerm && next.term == previous.term && next.isSource == previous.isSource &&
		slices.EqualFunc(next.Members, previous.Members, isSameMember) {
		return
	}
	for _, status := range next.Members {
		m.ensurePeer(status.Member)
	}
	leader, isKnown := next.findMember(func(member group.Member) bool { return member.ID == next.Leader })
	if isKnown && (next.Leader != previous.Leader || !previous.hasMember(next.Leader)) {
		m.logger.Info("the base group has a leader", "leader", leader.Name)
	}
	m.notifyChange()
}

// consensus implements [mirror.Group].
type consensus struct {
	*Member
	term uint64
}

func (c consensus) Propose(ctx context.Context, command, contentDescription []byte, isOrdered bool) error {
	return c.callReplica(ctx, func(replica *group.Replica) error {
		if replica.GetStatus().LeadingTerm != c.term {
			return errDeposed
		} else if isOrdered {
			return replica.ProposeInOrder(command, contentDescription)
		}
		return replica.Propose(command, contentDescription)
	})
}
