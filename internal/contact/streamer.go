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
)

// minRawBlockBytes is the size from which a block bypasses TLS. Smaller blocks share system calls
// with other frames instead. See journal/payload-beside-tls.md.
const minRawBlockBytes = 16 << 10

// streamer reads the ranges of several requests from the store at once, each into a [stream].
type streamer struct {
	logger   *slog.Logger
	requests chan *streamRequest
	output   *outbound
	// readAheadSlots is [node.Node.ReadAheadSlots].
	readAheadSlots concurrency.Semaphore

	// unsentBytes counts the payload that has been offered, and neither declined nor sent yet.
	unsentBytes atomic.Int64
	windowBytes int64
	// windowOpened is notified when unsentBytes falls below windowBytes.
	windowOpened concurrency.Signal
	sentBytes    atomic.Int64
}

// streamRequest is shared by the event loop and one [stream].
type streamRequest struct {
	source pieceSource
	header manifest.Header
	ranges []piece.Range
	// isPreempted makes the stream abort before its next block.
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
			output := &stream{streamer: s, turn: turn, nextTurn: make(chan struct{}), request: request}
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
		err = request.source.ReadPieces(request.header.ID, request.ranges, func(piece.Range) piece.Writer { return output })
	}
	if int(request.finishedCount.Load()) == len(request.ranges) {
		return
	}
	output.appendMessage(abortMessage{})
	s.releaseWindow(countRangeBytes(request.header, request.ranges) - output.payloadBytes)
	if output.endTurn() == nil && !errors.Is(err, piece.ErrNotFound) && !errors.Is(err, errPreempted) {
		s.logger.Error("piece is unreadable", "file", request.header.ID, "error", err)
	}
}

func (s *streamer) releaseWindow(byteCount int64) {
	if unsent := s.unsentBytes.Add(-byteCount); unsent < s.windowBytes && unsent+byteCount >= s.windowBytes {
		s.windowOpened.Notify()
	}
}

// stream writes the ranges of one request to the connection, straight from the store's buffers. It is
// the [piece.Writer] of all of them.
type stream struct {
	streamer *streamer
	request  *streamRequest
	// turn is closed when the previous request has been written, and nextTurn when this one has.
	turn, nextTurn chan struct{}
	// pending frames share the next write.
	pending                 []byte
	payloadBytes, sentBytes int64
}

// WriteBlock implements [piece.Writer].
func (s *stream) WriteBlock(sealed []byte) error {
	if s.request.isPreempted.Load() {
		return errPreempted
	}
	s.payloadBytes += int64(len(sealed))
	if len(sealed) >= minRawBlockBytes {
		s.appendMessage(rawBlockMessage(len(sealed)))
		return s.writePending(sealed)
	}
	if s.appendMessage(blockMessage(sealed)); len(s.pending) >= writeBytes {
		return s.writePending(nil)
	}
	return nil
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

func (s *stream) writePending(rawBlock []byte) error {
	<-s.turn
	s.streamer.sentBytes.Add(s.payloadBytes - s.sentBytes)
	s.streamer.releaseWindow(s.payloadBytes - s.sentBytes)
	err := s.streamer.output.writeInTurn(s.pending, rawBlock)
	s.pending, s.sentBytes = s.pending[:0], s.payloadBytes
	return err
}

func (s *stream) endTurn() error {
	defer close(s.nextTurn)
	return s.writePending(nil)
}
