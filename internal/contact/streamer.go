package contact

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"courier/internal/manifest"
	"courier/internal/piece"
)

// minRawBlockBytes is the size from which a block bypasses TLS. Smaller blocks share system calls
// with other frames instead. See journal/payload-beside-tls.md.
const minRawBlockBytes = 16 << 10

// streamer reads requested ranges from the store and turns them into frames. It is the
// [piece.Writer] of all those ranges.
type streamer struct {
	source   piece.Source
	logger   *slog.Logger
	requests chan streamRequest
	output   chan<- *frameBuffer

	// unsentBytes counts the payload that has been offered, and neither declined nor read yet.
	unsentBytes atomic.Int64
	windowBytes int64
	// windowOpened is notified when unsentBytes falls below windowBytes.
	windowOpened signal
	sentBytes    atomic.Int64

	ctx            context.Context
	pending        *frameBuffer
	finishedRanges int
}

type streamRequest struct {
	header manifest.Header
	ranges []piece.Range
}

func (r streamRequest) countBytes() int64 {
	var total int64
	for _, requested := range r.ranges {
		total += r.header.PieceBytes() - r.header.SealedOffset(requested.FirstStripe)
	}
	return total
}

func (s *streamer) run(ctx context.Context) {
	s.ctx, s.pending = ctx, acquireFrameBuffer()
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-s.requests:
			s.streamRanges(request)
			if len(s.requests) == 0 && s.flushFrames() != nil {
				return
			}
		}
	}
}

func (s *streamer) streamRanges(request streamRequest) {
	expectedBytes := s.sentBytes.Load() + request.countBytes()
	s.finishedRanges = 0
	err := s.source.ReadPieces(request.header.ID, request.ranges, func(piece.Range) piece.Writer { return s })
	if s.finishedRanges < len(request.ranges) {
		s.pending.data = appendFrame(s.pending.data, abortMessage{})
		s.releaseWindow(expectedBytes - s.sentBytes.Load())
	}
	if err != nil && s.ctx.Err() == nil && !errors.Is(err, piece.ErrNotFound) {
		s.logger.Error("piece is unreadable", "file", request.header.ID, "error", err)
	}
}

func (s *streamer) releaseWindow(byteCount int64) {
	if unsent := s.unsentBytes.Add(-byteCount); unsent < s.windowBytes && unsent+byteCount >= s.windowBytes {
		s.windowOpened.notify()
	}
}

// WriteBlock implements [piece.Writer].
func (s *streamer) WriteBlock(sealed []byte) error {
	s.sentBytes.Add(int64(len(sealed)))
	s.releaseWindow(int64(len(sealed)))
	if len(sealed) >= minRawBlockBytes {
		s.pending.data = append(appendFrame(s.pending.data, rawBlockMessage(len(sealed))), sealed...)
		s.pending.rawBytes = len(sealed)
	} else if s.pending.data = appendFrame(s.pending.data, blockMessage(sealed)); len(s.pending.data) < writeBytes {
		return nil
	}
	return s.flushFrames()
}

// Finish implements [piece.Writer].
func (s *streamer) Finish(signature []byte) error {
	s.pending.data = appendFrame(s.pending.data, signatureMessage(signature))
	s.finishedRanges++
	return nil
}

// Abort implements [piece.Writer]. streamRanges tells the peer.
func (s *streamer) Abort() {}

func (s *streamer) flushFrames() error {
	select {
	case s.output <- s.pending:
		s.pending = acquireFrameBuffer()
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}
