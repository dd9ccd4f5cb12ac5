// Package contact runs the protocol between two nodes over one authenticated connection.
//
// The protocol is symmetric. After a hello, each side sends the records that the other lacks, and
// keeps doing so as its ledger changes. Pieces move in four pipelined steps:
//
//	sender                        receiver
//	offer: manifest, indexes  ->
//	                          <-  request: the admitted indexes, and where each resumes
//	blocks, signatures        ->  (group commit)
//	                          <-  new holdings or acks, then a confirmation
//
// Nothing in the protocol deletes data or transfers responsibility, so the link may be cut at any
// byte.
//
// The event loop alone owns the protocol state, so that state has no lock. The other goroutines
// exchange values with it through channels and queues:
//
//	reader     decodes frames, writes blocks to the store, and passes everything else to the loop
//	writer     writes the messages that the loop has queued
//	streamer   reads requested pieces from the store and writes them to the connection
//	workers    verify one offer, or run one commit
package contact

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/scheduler"
	"courier/internal/storage/concurrency"
	"courier/internal/transport/link"
)

var (
	// ErrProtocol is wrapped by the error of a contact whose peer violated the protocol.
	ErrProtocol = errors.New("protocol violation")
	// ErrStalled is wrapped by the error of a contact whose peer is connected but makes no progress.
	ErrStalled = errors.New("peer is stalled")
)

const (
	tickInterval = time.Second
	// replanInterval is how often a lasting contact plans again only because time has passed.
	replanInterval = 5 * time.Second
	// windowPieceCount is the size of the offer window, in pieces of [Options.MinPieceBytes]. At the
	// default size that is 32 MiB, or 270 ms at 1 Gbit/s.
	windowPieceCount = 128
	// minWindowBytes keeps a fleet with very small pieces from needing a round trip for each file.
	minWindowBytes = 512 << 10
	maxWindowBytes = 256 << 20
	// maxQueuedEvents is how far the reader runs ahead of the event loop, and maxQueuedRecordFrames how
	// many of those events may be frames of records, which are large.
	maxQueuedEvents       = 64
	maxQueuedRecordFrames = 2
)

// Options configures a [Contact].
type Options struct {
	// Version is the protocol version that both nodes have agreed on. The default is the newest.
	Version int
	// Timeout ends the contact when the link has been silent for this long. In version 3, the peer's timeout
	// or one that follows from the round trip applies if it is longer.
	Timeout time.Duration
	// HandshakeDuration, unless 0, is the first estimate of the link's speed.
	HandshakeDuration time.Duration
	// Link, unless nil, has the limits and the budget of the connection, whose bytes the caller charges to it.
	Link *link.Session
	// OnUnaffordable, unless nil, is called under the node's mutex with an urgent file that exceeds the budget.
	OnUnaffordable func(manifest.Header)
	// PartialBlocks, unless nil, keeps a cut block for the next contact.
	PartialBlocks *PartialBlocks
	// OnRelease, unless nil, is called if the ended contact keeps waiting for deliveries. The next contact with the
	// peer may then start.
	OnRelease func()
	// MinPieceBytes is the fleet's smallest piece size, which scales the offer window.
	MinPieceBytes int64
	// Pushes is nil at a node that takes no part in them.
	Pushes Pushes
	// OnDone, unless nil, is called whenever the contact is found done. It must not block.
	OnDone func()
	// IsPreparingFiles, unless nil, reports whether the node is about to have more to send.
	IsPreparingFiles func() bool
	// GetAcceptance, unless nil, describes the files that the node takes in. The node signals a change of the result.
	GetAcceptance func() Acceptance
	// OnStoreError, unless nil, is called after a write has failed, and before the contact can be done.
	OnStoreError func()
}

// Conn is a stream whose Read and Write are encrypted and authenticated. ReadRaw and WriteRaw, which
// are neither, carry blocks between those bytes, because the station has already sealed them.
type Conn interface {
	net.Conn
	ReadRaw(buffer []byte) (int, error)
	WriteRaw(data []byte) (int, error)
}

// Contact is one connection to a peer.
type Contact struct {
	node    *node.Node
	peer    *identity.Certificate
	conn    Conn
	options Options
	logger  *slog.Logger

	// These fields are shared between goroutines, and are safe for that.
	workers       sync.WaitGroup
	inbound       inbound
	payload       payloadWriter
	outbound      *outbound
	streamer      streamer
	events        chan event
	recordSlots   concurrency.Semaphore
	commitResults chan commitResult
	snapshot      atomic.Pointer[snapshot]

	// The reader owns these.
	timeouts     timeoutAgreement
	socketTuner  socketTuner
	backoffLimit backoffLimit

	// The event loop owns the remaining fields. The peer's hello sets the first two.
	plan        *scheduler.Contact
	peerSummary *custody.Summary
	sender      sender
	receiver    receiver
	pushSender  pushSender
	ration      ration
	budget      fileBudget
	catalogues  catalogueQueue
	backoff     writeBackoff
	turn        turnState
	ackWait     ackWait

	peerKnewNode, peerKnewEarlierStore bool // before this contact

	peerEpoch fleet.Epoch
	// lostFeedVersion is that of the last record that the peer returns of a lost store, or zero.
	lostFeedVersion custody.Version
	// allStationsAt is when the facts of all stations were last compared, or zero.
	allStationsAt time.Time

	nodeChanged, wakeup <-chan struct{}
	flushWait           flushWait
	isNodeFlushed       bool
	hasConflict         bool // the result of [scheduler.Contact.HasConflict] at updatedAt
	needsUpdate         bool
	updatedAt           time.Time
	conflictsAgedAt     time.Time
	sourceWait          sourceWait

	sentCount, receivedCount   uint64
	sentIdle                   idleMessage
	peerIdle                   *idleMessage
	handledEventCount          uint64
	payloadStall, confirmStall stallTimer
	hasReportedInvalidData     bool
}

// event is what the reader passes to the event loop: a message, the outcome of payload, or the error
// that ended the reading.
type event struct {
	message message
	payload payloadResult
	err     error
}

// New returns the contact of self with the authenticated peer at the other end of conn.
func New(self *node.Node, peer *identity.Certificate, conn Conn, options Options) *Contact {
	options.Version = cmp.Or(options.Version, Version3)
	source, _ := self.Store.(piece.Source)
	sink, _ := self.Store.(piece.Sink)
	logger := self.Logger.With("peer", peer.Name)
	output := newOutbound(conn, options.Timeout)
	if options.Version != Version2 {
		output.window = newFlightWindow(options.HandshakeDuration)
	}
	return &Contact{
		node: self, peer: peer, conn: conn, options: options, logger: logger,
		payload:  payloadWriter{expected: make(chan *expectedPayload, maxOpenOffers), progressed: concurrency.NewSignal(), createdAt: time.Now()},
		inbound:  inbound{conn: conn, timeout: options.Timeout, keepsCutBlocks: options.Version != Version2},
		outbound: output,
		streamer: streamer{
			logger: logger, requests: make(chan *streamRequest, maxOpenOffers), output: output, readAheadSlots: self.ReadAheadSlots,
			session: options.Link, maxWindowBytes: min(max(windowPieceCount*options.MinPieceBytes, minWindowBytes), maxWindowBytes), windowOpened: concurrency.NewSignal(),
		},
		commitResults: make(chan commitResult, 1),
		events:        make(chan event, maxQueuedEvents),
		recordSlots:   concurrency.NewSemaphore(maxQueuedRecordFrames),
		sender:        sender{source: source, announcedRank: noRank, peerRank: noRank},
		ration:        ration{profileTimes: map[fleet.NodeID]time.Time{}},
		receiver:      receiver{sink: sink},
		ackWait:       newAckWait(self),
		turn:          turnState{changed: concurrency.NewSignal()},
		backoff:       writeBackoff{delays: concurrency.Backoff{Min: minRetryDelay, Max: maxRetryDelay}},
	}
}

// Run runs the contact until ctx ends or the connection fails, and returns the reason. When it
// returns, the connection is closed and all that was received has been committed.
func (c *Contact) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	c.node.WithState(func(s *node.State) { c.sendMessage(c.buildHello(s)) })
	c.outbound.promoteControl() // The hello is the first frame.
	if c.options.Version != Version2 {
		c.updateTimeout()
		if c.payload.cutBlocks = c.options.PartialBlocks.take(c.peer.ID); len(c.payload.cutBlocks) > 0 {
			c.announcePartialBlocks(c.payload.cutBlocks.describe())
		}
	}
	var connUsers sync.WaitGroup
	connUsers.Go(func() { c.runReader(ctx) })
	connUsers.Go(func() { cancel(c.outbound.run(ctx)) })
	connUsers.Go(func() { c.streamer.run(ctx) })

	cancel(c.runEventLoop(ctx))
	c.conn.Close()
	connUsers.Wait()
	c.finish()
	return context.Cause(ctx)
}

// runReader reads until ctx ends or the connection fails. Its error follows the messages before it.
func (c *Contact) runReader(ctx context.Context) {
	postEvent := func(e event) {
		c.inbound.eventCount.Add(1)
		select {
		case c.events <- e:
		case <-ctx.Done():
		}
	}
	frameCount := 0
	c.payload.retainBytes = c.inbound.retainBytes
	postEvent(event{err: c.inbound.run(ctx, func(m message) error {
		frameCount++
		if _, isHello := m.(helloMessage); isHello != (frameCount == 1) {
			return fmt.Errorf("%w: frame %d has type %d", ErrProtocol, frameCount, m.appendTo(nil)[0])
		}
		if err := c.checkVersion(m); err != nil {
			return err
		}
		switch m := m.(type) {
		case heartbeatMessage:
		case pingMessage, pongMessage, timeoutMessage:
			return c.handleLinkMessage(m)
		case blockMessage, fragmentMessage, signatureMessage, abortMessage:
			result, err := c.payload.handleMessage(m)
			if result.hasRequestEnded || result.storeErr != nil {
				postEvent(event{payload: result})
			}
			return err
		case helloMessage:
			if c.outbound.window != nil {
				c.outbound.queuePrompt(pingMessage{}) // The peer is reading, so this measures the link alone.
			}
			postEvent(event{message: helloMessage{m.clock, bytes.Clone(m.summary)}})
		case recordsMessage:
			select {
			case c.recordSlots <- struct{}{}:
				postEvent(event{message: m.clone()})
			case <-ctx.Done():
			}
		default:
			postEvent(event{message: m})
		}
		return nil
	})})
}

func (c *Contact) runEventLoop(ctx context.Context) error {
	c.publishStatus()
	for ticks := time.Tick(tickInterval); ; c.advanceProtocol() {
		var err error
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case e := <-c.events:
			err = c.handleEvents(ctx, e)
		case <-c.payload.progressed:
		case <-c.watchVerification():
			c.answerVerifiedOffers()
		case <-c.turn.changed:
			c.applyTurn()
		case result := <-c.commitResults:
			c.finishCommit(result)
		case <-c.wakeup:
			c.needsUpdate = true
		case <-c.streamer.windowOpened:
			c.sendOffers()
		case <-ticks:
			err = c.handleTick(time.Now())
		}
		if err := errors.Join(err, c.outbound.checkBacklog()); err != nil {
			return err
		}
	}
}

// handleEvents handles first and the events that are queued behind it, which then share one update.
func (c *Contact) handleEvents(ctx context.Context, first event) error {
	err := c.handleEvent(ctx, first)
	// The hello is answered alone: the peer's next records would withdraw the hints of its previous
	// run, which it needs back if it has lost its store.
	if _, isHello := first.message.(helloMessage); isHello {
		return err
	}
	for queuedCount := len(c.events); queuedCount > 0 && err == nil; queuedCount-- {
		err = c.handleEvent(ctx, <-c.events)
	}
	return err
}

// advanceProtocol does what the latest events and messages have made due.
func (c *Contact) advanceProtocol() {
	if c.needsUpdate && c.plan != nil && c.peerSummary.IsReady() {
		c.updatePeer()
	}
	c.continueComparison()
	c.sendRecords(nil, c.takeDueCatalogues(), false)
	if c.isCommitDue() {
		c.startCommit()
	}
	c.publishStatus()
}

func (c *Contact) handleTick(now time.Time) error {
	c.needsUpdate = c.needsUpdate || now.Sub(c.updatedAt) >= replanInterval
	if c.plan != nil {
		c.needsUpdate = c.needsUpdate || c.peerSummary.IsBacklogged || c.turn.isRoundDeferred
		c.ageConflictsIfDue(now)
	}
	c.endBackoffIfDue(now)
	c.announceUnloaded(now)
	c.renewYield(now)
	c.sender.preemptIfDue(now)
	if c.isCheckpointDue() {
		c.startCommit()
	}
	return cmp.Or(c.checkProgress(now), c.checkHangUp(now))
}

// updatePeer brings the peer up to date with the node. The order of the messages matters: the peer
// must have the holdings before the confirmation that ends its reservations, and before the first
// capacity message, which starts its planning.
func (c *Contact) updatePeer() {
	var (
		urgent, other           []*custody.Record
		isStored, needsCapacity bool
	)
	c.peerSummary.IsBacklogged = c.outbound.isBackgroundFull()
	usage, isFirst := c.node.Store.GetUsage(), c.updatedAt.IsZero()
	c.node.WithState(func(s *node.State) {
		s.Scheduler.SetUsage(usage)
		s.Scheduler.Publish(s.Now())
		isStored = c.releaseCommitted(s)
		c.updatePushes(s)
		if !c.deferRound(time.Now()) && c.isRoundDue() {
			urgent, other = s.Ledger.ListMissing(c.peerSummary)
		}
		c.replanIfOvertaken(s)
		c.inviteDeferredOffers()
		needsCapacity = c.plan.TakeRetry() || isFirst
		c.hasConflict = c.plan.HasConflict()
		c.nodeChanged, c.wakeup = s.Changed(), s.NextWakeup()
		c.isNodeFlushed = c.flushWait.checkFlushed(s, c.receivedCount, isStored || len(urgent)+len(other) > 0)
	})
	c.needsUpdate, c.updatedAt = false, time.Now()
	if isStored {
		c.backoff.delays.Reset()
		c.reportStoreResult(nil)
	}

	if other = c.queueCatalogues(other); isFirst {
		other = append(c.takeDueCatalogues(), other...)
	}
	c.sendRecords(urgent, other, isFirst)
	c.confirmCommitted()
	if c.receiver.sink != nil && needsCapacity {
		c.sendCapacity()
	}
	c.sendOffers()
	c.offerPush()
}

func (c *Contact) sendMessage(m message) {
	c.sentCount++
	c.outbound.queueControl(m)
}

func (c *Contact) handleEvent(ctx context.Context, e event) error {
	c.handledEventCount++
	switch m := e.message.(type) {
	case nil:
		c.handlePayloadResult(e.payload)
		return e.err
	case idleMessage:
		c.peerIdle = &m
	case unloadedMessage:
		if c.peer.Role == fleet.RoleBase {
			c.sender.unloaded = m
		}
	case yieldMessage:
		c.handleYield(m)
	case recordsMessage:
		c.receivedCount += uint64(len(m))
		c.needsUpdate = true
		c.handleRecords(m)
		c.recordSlots.Release()
		return c.refuseOutdatedPeer(ctx)
	default:
		c.receivedCount++
		c.needsUpdate = true
		return c.handleControl(ctx, m)
	}
	return nil
}

func (c *Contact) handleControl(ctx context.Context, m message) error {
	switch m := m.(type) {
	case helloMessage:
		if err := c.handleHello(m); err != nil {
			return err
		}
		return c.refuseOutdatedPeer(ctx)
	case comparisonMessage:
		return c.handleComparison(m)
	case capacityMessage:
		c.handleCapacity(m)
	case withholdingMessage:
		c.ration.peerWithholds = true
	case partialBlocksMessage:
		c.streamer.peerBlocks.Store(&m)
	case rankMessage:
		c.sender.peerRank = m
		c.node.WithState(func(*node.State) { c.plan.NotePeerRank(int32(min(max(m, noRank), -noRank-1))) })
	case offerMessage:
		return c.handleOffer(m)
	case requestMessage:
		return c.handleRequest(m)
	case confirmMessage:
		return c.handleConfirm(int(m))
	}
	return nil
}

// reportInvalidData logs once per contact, so that a peer cannot fill the log.
func (c *Contact) reportInvalidData(err error) {
	if !c.hasReportedInvalidData {
		c.hasReportedInvalidData = true
		c.logger.Warn("peer sent invalid data", "error", err)
	}
}
