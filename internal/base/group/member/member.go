// Package member runs one member of a base group: it connects a [group.Replica] to its log file, to its
// [mirror.Mirror] and to the other members, and says when the base may run on this machine.
package member

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"courier/internal/base/group"
	"courier/internal/base/group/mirror"
	"courier/internal/identity"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	restartInterval = time.Second
	// busyRetryInterval separates the attempts at a request that the group cannot take yet.
	busyRetryInterval = 20 * time.Millisecond
	inboxCapacity     = 1024
)

// Options configures [Open].
type Options struct {
	Key    *identity.Member
	FS     vfs.FS
	Files  Files
	Logger *slog.Logger
	// Listener accepts the other members, and Dial reaches them.
	Listener net.Listener
	Dial     func(ctx context.Context, network, address string) (net.Conn, error)
	// Handler serves the requests of [Member.RoundTrip].
	Handler http.Handler
	Version string
	// HasHook is that of [mirror.Options].
	HasHook bool
	// Only tests set RetainedLogBytes, which is that of [group.Options], and OnApply, which is that of [mirror.Options].
	RetainedLogBytes uint64
	OnApply          func(index uint64, isCopy bool)
}

// Member is safe for concurrent use.
type Member struct {
	options Options
	id      group.MemberID
	logger  *slog.Logger
	mirror  *mirror.Mirror
	// lifetime ends when [Member.Run] has handed over, and tasks are the goroutines that end with it.
	lifetime    context.Context
	endLifetime context.CancelFunc
	tasks       sync.WaitGroup

	inbox  chan incomingMessage
	calls  chan func(*group.Replica)
	wakeup concurrency.Signal

	mutex sync.Mutex
	view  view
	peers map[group.MemberID]*peer
	// contactAddress is where the base accepts contacts while it runs here.
	contactAddress string
	freeBytes      int64
	changed        chan struct{}
}

// view is what the replica's goroutine has last published.
type view struct {
	group.Status
	// term is nil unless the base may run here.
	term *mirror.FS
	// isSource is [mirror.Peer.IsSource].
	isSource bool
	// err has stopped the replica.
	err error
}

// Open reads the member's files. It distrusts the directories if some of those are missing or are copies.
func Open(options Options) (*Member, error) {
	m := &Member{
		options: options, id: group.MemberID(options.Key.ID), logger: options.Logger, peers: map[group.MemberID]*peer{}, changed: make(chan struct{}),
		inbox: make(chan incomingMessage, inboxCapacity), calls: make(chan func(*group.Replica), inboxCapacity), wakeup: concurrency.NewSignal(),
	}
	err := options.Files.checkOrigin(options.FS, options.Key, options.Logger)
	if err == nil {
		m.mirror, err = mirror.Open(mirror.Options{
			FS: options.FS, Layout: options.Files.Layout, Peers: network{m}, Logger: m.logger, HasHook: options.HasHook, OnProgress: m.wakeup.Notify, OnApply: options.OnApply,
			MinFreeBytes: minFreeBytes,
			ReadDigests: func(visit func([sha256.Size]byte)) error {
				return history.ReadDigests(options.FS, options.Files.HistoryPath, visit)
			},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("open the member of the base group: %w", err)
	}
	m.lifetime, m.endLifetime = context.WithCancel(context.Background())
	return m, nil
}

// Run takes part in the group until ctx ends. A leader then hands over, so the caller must have stopped its base.
func (m *Member) Run(ctx context.Context) error {
	m.tasks.Go(m.serveMembers)
	m.tasks.Go(func() { m.mirror.Run(m.lifetime) })
	m.tasks.Go(m.pollFreeSpace)
	for ctx.Err() == nil {
		err := m.runReplica(ctx)
		if errors.Is(err, errRestart) {
			continue
		}
		m.mutex.Lock()
		if err != nil && (m.view.err == nil || m.view.err.Error() != err.Error()) {
			m.logger.Error("this member takes no part in the base group", "error", err)
		}
		m.view.err = err
		m.mutex.Unlock()
		sleep(ctx, restartInterval)
	}
	m.mutex.Lock()
	m.endLifetime() // No peer starts after it.
	m.mutex.Unlock()
	m.tasks.Wait()
	return m.mirror.Close()
}

// sleep reports whether ctx has lasted for duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// notifyChange requires mutex.
func (m *Member) notifyChange() {
	close(m.changed)
	m.changed = make(chan struct{})
}

// waitUntil calls isMet under mutex, after each change of the leader, of the members or of a peer's report.
func (m *Member) waitUntil(ctx context.Context, isMet func() bool) error {
	for {
		m.mutex.Lock()
		isDone, changed := isMet(), m.changed
		m.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		}
	}
}

// WaitForTerm returns once this member leads and has applied every earlier command. The caller runs the base on the
// result until its lifetime ends, and then closes it.
func (m *Member) WaitForTerm(ctx context.Context) (term *mirror.FS, err error) {
	err = m.waitUntil(ctx, func() bool {
		term = m.view.term
		return term != nil && term.GetLifetime().Err() == nil
	})
	if err == nil {
		term.PrepareTree()
	}
	return term, err
}

// WaitForOtherLeader returns once another member leads.
func (m *Member) WaitForOtherLeader(ctx context.Context) error {
	return m.waitUntil(ctx, func() bool { return m.view.Leader != 0 && m.view.Leader != m.id })
}

// ListSources is [mirror.Mirror.ListSources].
func (m *Member) ListSources() map[string]bool { return m.mirror.ListSources() }

// SetContactAddress tells the followers that the base runs here and accepts contacts at address, or no longer does.
func (m *Member) SetContactAddress(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contactAddress = address
	m.notifyChange()
}

// callReplica runs call on the replica's goroutine, and repeats it while it fails with [group.ErrBusy].
func (m *Member) callReplica(ctx context.Context, call func(*group.Replica) error) error {
	var lastErr error
	for result := make(chan error, 1); ; {
		select {
		case <-ctx.Done():
			return cmp.Or(lastErr, context.Cause(ctx))
		case m.calls <- func(replica *group.Replica) {
			if ctx.Err() == nil {
				result <- call(replica)
			}
		}:
		}
		select {
		case <-ctx.Done():
			return cmp.Or(lastErr, context.Cause(ctx))
		case lastErr = <-result:
			if !errors.Is(lastErr, group.ErrBusy) || !sleep(ctx, busyRetryInterval) {
				return lastErr
			}
		}
	}
}

func (v *view) findMember(isMatch func(group.Member) bool) (group.MemberStatus, bool) {
	index := slices.IndexFunc(v.Members, func(status group.MemberStatus) bool { return isMatch(status.Member) })
	if index < 0 {
		return group.MemberStatus{}, false
	}
	return v.Members[index], true
}

func (v *view) hasMember(id group.MemberID) bool {
	_, isMember := v.findMember(func(member group.Member) bool { return member.ID == id })
	return isMember
}

// AddMember returns once the group has the member as a learner. It requires this member to lead.
func (m *Member) AddMember(ctx context.Context, added group.Member) error {
	return m.changeMembers(ctx, added.ID, true, func(replica *group.Replica) error { return replica.AddMember(added) })
}

// RemoveMember returns once the group no longer has the member. If that is this one, it hands over and returns [group.ErrNotLeader].
func (m *Member) RemoveMember(ctx context.Context, name string) error {
	m.mutex.Lock()
	removed, isMember := m.view.findMember(func(member group.Member) bool { return member.Name == name })
	memberCount := len(m.view.Members)
	m.mutex.Unlock()
	if !isMember {
		return fmt.Errorf("the base group has no member %q", name)
	} else if memberCount == 1 {
		return fmt.Errorf("%q is the only member of the base group", name)
	}
	return m.changeMembers(ctx, removed.ID, false, func(replica *group.Replica) error { return replica.RemoveMember(removed.ID) })
}

func (m *Member) changeMembers(ctx context.Context, id group.MemberID, isAdded bool, propose func(*group.Replica) error) error {
	var term uint64
	err := m.callReplica(ctx, func(replica *group.Replica) error {
		current := view{Status: replica.GetStatus()}
		if term = current.LeadingTerm; current.hasMember(id) == isAdded {
			return nil
		}
		return propose(replica)
	})
	if err != nil {
		return err
	}
	var isChanged bool
	if err := m.waitUntil(ctx, func() bool {
		isChanged = m.view.hasMember(id) == isAdded
		return isChanged || m.view.LeadingTerm != term
	}); err != nil || isChanged {
		return err
	}
	return group.ErrNotLeader
}
