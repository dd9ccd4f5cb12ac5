package contact

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
	"courier/internal/transport/link"
)

// minRawBlockBytes is the size from which a block bypasses TLS. Smaller blocks share system calls
// with other frames instead. See journal/payload-beside-tls.md.
const minRawBlockBytes = 16 << 10

// streamer reads the ranges of several requests from the store at once, each into a [stream].
type streamer struct {
	logger   *slog.Logger
	requests chan *streamRequest
	output   *outbound
	// session is [Options.Link].
	session *link.Session
	// readAheadSlots is [node.Node.ReadAheadSlots].
	readAheadSlots concurrency.Semaphore

	// unsentBytes counts the payload that has been offered, and neither declined nor sent yet.
	unsentBytes    atomic.Int64
	maxWindowBytes int64
	// awaitsParity reports that the next offer is of parity that this node computes.
	awaitsParity atomic.Bool
	// windowOpened is notified when unsentBytes falls below the result of getWindowBytes, and when that may have grown.
	windowOpened concurrency.Signal
	sentBytes    atomic.Int64
	// peerBlocks is the peer's latest list, or nil.
	peerBlocks atomic.Pointer[partialBlocksMessage]
}

// flightsPerOfferWindow lets the offers last while the next ones are answered.
const flightsPerOfferWindow = 8

// parityWindowFactor lets a station read a whole payload, which its first parity piece needs, while the link carries earlier ones.
const parityWindowFactor = 3

// getWindowBytes returns the limit of unsentBytes. On a slow link, more offers would only delay the payload.
func (s *streamer) getWindowBytes() int64 {
	windowBytes := s.maxWindowBytes
	if s.awaitsParity.Load() {
		windowBytes *= parityWindowFactor
	}
	return min(windowBytes, flightsPerOfferWindow*s.output.window.getSizeBytes())
}

func (s *streamer) getPeerBlocks() partialBlocksMessage {
	if blocks := s.peerBlocks.Load(); blocks != nil {
		return *blocks
	}
	return nil
}

// streamRequest is shared by the event loop and one [stream].
type streamRequest struct {
	source pieceSource
	header manifest.Header
	ranges []piece.Range
	// isPreempted makes the stream abort before its next block or fragment.
	isPreempted atomic.Bool
	// finishedCount is the number of ranges that have been read completely.
	finishedCount atomic.Int32
}

func countRangeBytes(header manifest.Header, ranges []piece.Range) (totalBytes int64) {
	for _, r := range ranges {
		totalBytes += header.PieceBytes() - header.SealedOffset(r.FirstStripe)
	}
	return totalBytes
}

func (s *streamer) run(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	turn := make(chan struct{})
	close(turn)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case request := <-s.requests:
			output := &stream{streamer: s, ctx: ctx, turn: turn, nextTurn: make(chan struct{}), request: request}
			// A request is read when its turn has come, or earlier if a slot is free until then.
			select {
			case <-output.turn:
			case s.readAheadSlots <- struct{}{}:
				readers.Go(func() {
					<-output.turn
					s.readAheadSlots.Release()
				})
			}
			turn = output.nextTurn
			readers.Go(func() { s.streamRanges(request, output) })
		}
	}
}

func (s *streamer) streamRanges(request *streamRequest, output *stream) {
	err := errPreempted
	if !request.isPreempted.Load() {
		err = request.source.ReadPieces(request.header.ID, request.ranges, output.openRange)
	}
	if int(request.finishedCount.Load()) == len(request.ranges) {
		return
	}
	output.appendMessage(abortMessage{})
	s.releaseWindow(countRangeBytes(request.header, request.ranges) - output.payloadBytes)
	if output.endTurn() == nil && output.ctx.Err() == nil && !errors.Is(err, piece.ErrNotFound) && !errors.Is(err, errPreempted) && !errors.Is(err, errOverBudget) {
		s.logger.Error("piece is unreadable", "file", request.header.ID, "error", err)
	}
}

func (s *streamer) releaseWindow(byteCount int64) {
	windowBytes := s.getWindowBytes()
	if unsent := s.unsentBytes.Add(-byteCount); unsent < windowBytes && unsent+byteCount >= windowBytes {
		s.windowOpened.Notify()
	}
}

// stream writes the ranges of one request to the connection, straight from the store's buffers. It is
// the [piece.Writer] of all of them.
type stream struct {
	streamer *streamer
	ctx      context.Context
	request  *streamRequest
	// turn is closed when the previous request has been written, and nextTurn when this one has.
	turn, nextTurn chan struct{}
	nextBlock      blockID
	// pending frames share the next write. They have pendingBytes of payload.
	pending      []byte
	pendingBytes int64
	// payloadBytes are those of the request that are written, pending or already at the peer.
	payloadBytes int64
}

func (s *stream) openRange(r piece.Range) piece.Writer {
	s.nextBlock = blockID{ID: piece.ID{File: s.request.header.ID, Index: r.Index}, StripeCount: r.FirstStripe}
	return s
}

// Context implements [piece.CancelableWriter].
func (s *stream) Context() context.Context { return s.ctx }

// WriteBlock implements [piece.Writer].
func (s *stream) WriteBlock(sealed []byte) error {
	if s.request.isPreempted.Load() {
		return errPreempted
	}
	window, offset := s.streamer.output.window, s.streamer.getPeerBlocks().findOffset(s.nextBlock, sealed)
	s.nextBlock.StripeCount++
	if offset > 0 {
		s.payloadBytes += int64(offset)
		s.streamer.releaseWindow(int64(offset))
	} else if len(sealed) < minRawBlockBytes && len(s.pending)+len(sealed) < min(writeBytes, window.getFragmentBytes()) {
		s.appendPayload(sealed, 0, len(sealed))
		return nil
	}
	for offset < len(sealed) {
		if s.waitForWindow(); s.request.isPreempted.Load() {
			return errPreempted
		}
		length := min(len(sealed)-offset, window.getFragmentBytes())
		if session := s.streamer.session; session != nil && session.GetOverdraftBytes() < int64(length) {
			return errOverBudget
		}
		if err := s.writePending(s.appendPayload(sealed, offset, length)); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// appendPayload appends the frame for length bytes of sealed, and returns them if they must follow it outside TLS.
func (s *stream) appendPayload(sealed []byte, offset, length int) (raw []byte) {
	data := sealed[offset : offset+length]
	s.payloadBytes += int64(length)
	s.pendingBytes += int64(length)
	switch isWhole, isRaw := length == len(sealed), length >= minRawBlockBytes; {
	case isWhole && isRaw:
		s.appendMessage(rawBlockMessage(length))
	case isRaw:
		s.appendMessage(rawFragmentMessage{offset, length})
	case isWhole:
		s.appendMessage(blockMessage(data))
		return nil
	default:
		s.appendMessage(fragmentMessage{offset, data})
		return nil
	}
	return data
}

// waitForWindow returns when the request has its turn and the link has room, or the contact has ended.
func (s *stream) waitForWindow() {
	<-s.turn
	if window := s.streamer.output.window; window != nil && !window.isOpen(window.payloadMayProceed) {
		select {
		case <-window.payloadMayProceed:
		case <-s.ctx.Done():
		}
	}
}

// Finish implements [piece.Writer].
func (s *stream) Finish(signature []byte) error {
	s.appendMessage(signatureMessage(signature))
	if int(s.request.finishedCount.Add(1)) == len(s.request.ranges) {
		return s.endTurn() // the link does not wait while the store removes its temporary files
	}
	return nil
}

// Abort implements [piece.Writer]. streamRanges tells the peer.
func (s *stream) Abort() {}

func (s *stream) appendMessage(m message) { s.pending = appendFrame(s.pending, m) }

func (s *stream) writePending(raw []byte) error {
	<-s.turn
	s.streamer.sentBytes.Add(s.pendingBytes)
	s.streamer.releaseWindow(s.pendingBytes)
	err := s.streamer.output.writeInTurn(write{frames: s.pending, raw: raw})
	s.pending, s.pendingBytes = s.pending[:0], 0
	return err
}

func (s *stream) endTurn() error {
	defer close(s.nextTurn)
	if s.pendingBytes > 0 {
		s.waitForWindow()
	}
	return s.writePending(nil)
}
