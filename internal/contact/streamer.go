package contact

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"courier/internal/concurrency"
	"courier/internal/manifest"
	"courier/internal/piece"
)

const (
	// maxStreamsAhead limits the requests that are being read while an earlier one is sent, so that
	// the link does not wait for the disk at the start of each file.
	maxStreamsAhead = 4
	// minRawBlockBytes is the size from which a block bypasses TLS. Smaller blocks share system calls
	// with other frames instead. See journal/payload-beside-tls.md.
	minRawBlockBytes = 16 << 10
)

// streamer reads the ranges of several requests from the store at once, each into a [stream].
type streamer struct {
	source   piece.Source
	logger   *slog.Logger
	requests chan streamRequest
	// output receives the frames of each request, in the order of the requests.
	output chan<- chan *frameBuffer

	// unsentBytes counts the payload that has been offered, and neither declined nor sent yet.
	unsentBytes atomic.Int64
	windowBytes int64
	// windowOpened is notified when unsentBytes falls below windowBytes.
	windowOpened concurrency.Signal
	sentBytes    atomic.Int64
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
	var readers sync.WaitGroup
	defer readers.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-s.requests:
			output := &stream{ctx: ctx, frames: make(chan *frameBuffer, pipelineDepth), pending: acquireFrameBuffer()}
			readers.Go(func() { s.streamRanges(request, output) })
			if sendUnlessDone(ctx, s.output, output.frames) != nil {
				return
			}
		}
	}
}

func (s *streamer) streamRanges(request streamRequest, output *stream) {
	defer close(output.frames)
	err := s.source.ReadPieces(request.header.ID, request.ranges, func(piece.Range) piece.Writer { return output })
	if output.finishedRanges < len(request.ranges) {
		output.appendMessage(abortMessage{})
		s.releaseWindow(request.countBytes() - output.payloadBytes)
	}
	if err != nil && output.ctx.Err() == nil && !errors.Is(err, piece.ErrNotFound) {
		s.logger.Error("piece is unreadable", "file", request.header.ID, "error", err)
	}
	_ = sendUnlessDone(output.ctx, output.frames, output.pending) // fails only if the contact has ended
}

// countSentPayload is called when blocks leave their stream for the connection.
func (s *streamer) countSentPayload(byteCount int64) {
	s.sentBytes.Add(byteCount)
	s.releaseWindow(byteCount)
}

func (s *streamer) releaseWindow(byteCount int64) {
	if unsent := s.unsentBytes.Add(-byteCount); unsent < s.windowBytes && unsent+byteCount >= s.windowBytes {
		s.windowOpened.Notify()
	}
}

// stream turns the ranges of one request into frames. It is the [piece.Writer] of all of them.
type stream struct {
	ctx            context.Context
	frames         chan *frameBuffer
	pending        *frameBuffer
	payloadBytes   int64
	finishedRanges int
}

// WriteBlock implements [piece.Writer].
func (s *stream) WriteBlock(sealed []byte) error {
	s.payloadBytes += int64(len(sealed))
	s.pending.payloadBytes += int64(len(sealed))
	if len(sealed) >= minRawBlockBytes {
		s.appendMessage(rawBlockMessage(len(sealed)))
		s.pending.data, s.pending.rawBytes = append(s.pending.data, sealed...), len(sealed)
	} else if s.appendMessage(blockMessage(sealed)); len(s.pending.data) < writeBytes {
		return nil
	}
	frames := s.pending
	s.pending = acquireFrameBuffer()
	return sendUnlessDone(s.ctx, s.frames, frames)
}

// Finish implements [piece.Writer].
func (s *stream) Finish(signature []byte) error {
	s.appendMessage(signatureMessage(signature))
	s.finishedRanges++
	return nil
}

// Abort implements [piece.Writer]. streamRanges tells the peer.
func (s *stream) Abort() {}

func (s *stream) appendMessage(m message) { s.pending.data = appendFrame(s.pending.data, m) }

// sendUnlessDone sends nothing once ctx has ended, so a receiver never sees the successor of a value
// that was dropped.
func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) error {
	if ctx.Err() == nil {
		select {
		case channel <- value:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
