package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"courier/internal/base/group"
	"courier/internal/base/group/mirror"
	"courier/internal/format/wire"
	"courier/internal/storage/concurrency"
)

const (
	// A member sends a report at least every reportInterval, and is unreachable after silenceTimeout without one.
	reportInterval = 250 * time.Millisecond
	silenceTimeout = 2500 * time.Millisecond

	minRedialInterval = 50 * time.Millisecond
	maxRedialInterval = 500 * time.Millisecond
	outboxCapacity    = 1024
	maxIdleConnCount  = 32
	idleConnTimeout   = time.Minute
)

var errSilent = fmt.Errorf("it has been silent for %v", silenceTimeout)

// A peer is another member, or a machine that claims to be one.
type peer struct {
	group.Member
	transport *http.Transport
	outbox    chan []byte
	// dialNow ends the wait before the next attempt.
	dialNow concurrency.Signal

	// Member.mutex guards the fields below.

	// report is nil while the peer is unreachable, and connection lasts until it is.
	report     *report
	connection context.Context
	// lastReport outlasts the connection, and err says what has ended that.
	lastReport report
	reportedAt time.Time
	err        error
	// incoming is the peer's own stream of messages, or nil.
	incoming      context.Context
	closeIncoming context.CancelFunc
}

// isResponsive reports whether p has missed no report, and has no error. It requires Member.mutex.
func (p *peer) isResponsive() bool {
	return p.report != nil && p.report.Error == "" && !p.report.IsCopying && time.Since(p.reportedAt) < reportInterval*5/4
}

// ensurePeer requires mutex. It returns nil for this member, and once the member has stopped.
func (m *Member) ensurePeer(member group.Member) *peer {
	if m.peers[member.ID] == nil && member.ID != m.id && m.lifetime.Err() == nil {
		p := &peer{Member: member, outbox: make(chan []byte, outboxCapacity), dialNow: concurrency.NewSignal(), transport: &http.Transport{
			DialContext: m.options.Dial, TLSClientConfig: m.options.Key.NewTLSConfig(uint64(member.ID)), TLSHandshakeTimeout: silenceTimeout,
			MaxIdleConnsPerHost: maxIdleConnCount, IdleConnTimeout: idleConnTimeout, DisableCompression: true,
		}}
		m.peers[member.ID] = p
		m.tasks.Go(func() { m.runPeer(p) })
	}
	return m.peers[member.ID]
}

// sendMessage drops the message if the peer is unknown or too slow.
func (m *Member) sendMessage(to group.MemberID, body []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := m.peers[to]; p != nil {
		select {
		case p.outbox <- body:
		default:
		}
	}
}

// runPeer keeps a connection to p while that is a member or has one of its own.
func (m *Member) runPeer(p *peer) {
	backoff := concurrency.Backoff{Min: minRedialInterval, Max: maxRedialInterval}
	for {
		err := m.streamMessages(p)
		p.transport.CloseIdleConnections()
		m.mutex.Lock()
		wasReachable, isNeeded := p.report != nil, m.lifetime.Err() == nil && (m.view.hasMember(p.ID) || p.closeIncoming != nil)
		if p.report, p.err = nil, err; !isNeeded {
			delete(m.peers, p.ID)
		}
		m.notifyChange()
		m.mutex.Unlock()
		if !isNeeded {
			return
		} else if wasReachable {
			m.logger.Warn("a member of the base group is unreachable", "member", p.Name, "error", err)
			backoff.Reset()
		}
		for range len(p.outbox) {
			<-p.outbox
		}
		select {
		case <-m.lifetime.Done():
		case <-p.dialNow:
		case <-time.After(backoff.NextDelay()):
		}
	}
}

// streamMessages sends messages in the body of one request, and reads the peer's reports from the response.
func (m *Member) streamMessages(p *peer) error {
	ctx, cancel := context.WithCancelCause(m.lifetime)
	defer cancel(nil)
	watchdog := time.AfterFunc(silenceTimeout, func() { cancel(errSilent) })
	defer watchdog.Stop()
	body := &messageReader{ctx: ctx, outbox: p.outbox, isAccepted: make(chan struct{})}
	response, err := p.post(ctx, messagesPath, body)
	if err != nil {
		return describeFailure(ctx, err)
	}
	defer response.Close()
	defer cancel(nil) // first, because Close waits for the request's body
	close(body.isAccepted)
	for reports := json.NewDecoder(response); ; {
		next := &report{}
		if err := reports.Decode(next); err != nil {
			return describeFailure(ctx, err)
		} else if err := next.checkFormat(); err != nil {
			return err
		}
		watchdog.Reset(silenceTimeout)
		m.mutex.Lock()
		for _, member := range next.Members {
			if m.view.Leader == 0 {
				m.ensurePeer(group.Member{ID: member.ID, Name: member.Name, Address: member.Address})
			}
		}
		if p.report == nil {
			m.logger.Info("a member of the base group is reachable", "member", p.Name)
		}
		isNews := p.report == nil || p.report.ContactAddress != next.ContactAddress
		if p.report, p.lastReport, p.reportedAt, p.connection, p.err = next, *next, time.Now(), ctx, nil; isNews {
			m.notifyChange()
		}
		m.mutex.Unlock()
	}
}

func describeFailure(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("it has closed the connection")
	}
	return err
}

// A messageReader is the body of a request: each message after its 32-bit length. It sends none before the peer has accepted the
// request, so one that was delayed in the network cannot bring old messages after those of a later one.
type messageReader struct {
	ctx        context.Context
	outbox     <-chan []byte
	isAccepted chan struct{}
	unread     []byte
}

func (r *messageReader) Read(data []byte) (int, error) {
	select {
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	case <-r.isAccepted:
	}
	for len(r.unread) == 0 || len(r.unread) < len(data) && len(r.outbox) > 0 {
		select {
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		case message := <-r.outbox:
			r.unread = append(wire.AppendUint32(r.unread, uint32(len(message))), message...)
		}
	}
	readBytes := copy(data, r.unread)
	r.unread = r.unread[readBytes:]
	return readBytes, nil
}

func (p *peer) post(ctx context.Context, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+p.Address+path, body)
	if err != nil {
		return nil, err
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		const maxErrorBytes = 1024
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return nil, fmt.Errorf("member %s: %s", p.Name, bytes.TrimSpace(text))
	}
	return response.Body, nil
}

// bindToConnection returns a context that also ends when p becomes unreachable. It requires mutex, and p to be reachable.
func (p *peer) bindToConnection(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(p.connection, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// A boundBody ends its request's context when it is closed.
type boundBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b boundBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// getReport requires mutex. It returns nil if the member is unreachable.
func (m *Member) getReport(id group.MemberID) *report {
	if p := m.peers[id]; p != nil {
		return p.report
	}
	return nil
}

// network implements [mirror.Peers].
type network struct{ *Member }

func (n network) ListPeers() (peers []mirror.Peer) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		if r := n.peers[id].report; r != nil && (n.view.hasMember(id) || r.ListsPeer) {
			peers = append(peers, mirror.Peer{ID: id, CompleteIndex: r.CompleteIndex, IsLeader: r.IsLeader, IsSource: r.IsSource, IsResponsive: n.peers[id].isResponsive()})
		}
	}
	return peers
}

func (n network) Request(ctx context.Context, to group.MemberID, request []byte) (io.ReadCloser, error) {
	n.mutex.Lock()
	p := n.peers[to]
	if p == nil || p.report == nil {
		n.mutex.Unlock()
		return nil, fmt.Errorf("member %d is unreachable", to)
	}
	ctx, cancel := p.bindToConnection(ctx)
	n.mutex.Unlock()
	body, err := p.post(ctx, mirrorPath, bytes.NewReader(request))
	if err != nil {
		cancel()
		return nil, err
	}
	return boundBody{body, cancel}, nil
}
