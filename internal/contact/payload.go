package contact

import (
	"fmt"
	"sync/atomic"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
)

// payloadWriter writes arriving blocks to the store. It runs on the reading goroutine, while each
// block is in that core's cache (journal/pipeline-speed.md). That goroutine owns all fields but the
// channels and the atomic ones.
type payloadWriter struct {
	// expected has the requests that the event loop has sent, oldest first, without the empty ones.
	expected chan *expectedPayload
	// progressed is notified after every minCommitBytes.
	progressed concurrency.Signal

	current *expectedPayload // nil between requests
	// writer stores the range that is arriving. It is nil before the range's first block, and after
	// an error, when the rest of the range is discarded.
	writer     piece.Writer
	blockCount int

	createdAt       time.Time
	byteCount       atomic.Int64
	firstBlockNanos atomic.Int64
	isWriting       atomic.Bool
}

// expectedPayload is the ranges of one request that have not ended yet.
type expectedPayload struct {
	header      manifest.Header
	createPiece piece.CreateFunc
	ranges      []piece.Range
}

// payloadResult tells the event loop what a payload message has led to. The zero value is nothing.
type payloadResult struct {
	// hasRequestEnded is set after the last range of a request, and isAborted if the sender gave it up.
	hasRequestEnded, isAborted bool
	// storeErr has cost one piece.
	storeErr error
}

// handleMessage applies a block, a signature or an abort to the oldest range that has not ended. The
// error is a violation of the protocol.
func (p *payloadWriter) handleMessage(m message) (result payloadResult, err error) {
	p.isWriting.Store(true)
	defer p.isWriting.Store(false)
	if p.current == nil {
		select {
		case p.current = <-p.expected:
		default:
			return result, fmt.Errorf("%w: payload without a request", ErrProtocol)
		}
	}
	header, stripe := p.current.header, p.current.ranges[0].FirstStripe+p.blockCount

	switch m := m.(type) {
	case blockMessage:
		if stripe == header.StripeCount() || len(m) != header.SealedBlockSize(stripe) {
			return result, fmt.Errorf("%w: block of %d bytes at stripe %d of file %s", ErrProtocol, len(m), stripe, header.ID)
		}
		return payloadResult{storeErr: p.writeBlock(m)}, nil
	case signatureMessage:
		if stripe != header.StripeCount() {
			return result, fmt.Errorf("%w: signature at stripe %d of file %s", ErrProtocol, stripe, header.ID)
		}
		if p.writer != nil {
			result.storeErr = p.writer.Finish(m)
			p.writer = nil
		}
	default:
		p.abortWriter()
		result.isAborted = true
	}
	p.blockCount = 0
	p.current.ranges = p.current.ranges[1:]
	if result.isAborted || len(p.current.ranges) == 0 {
		p.current = nil
		result.hasRequestEnded = true
	}
	return result, nil
}

func (p *payloadWriter) writeBlock(sealed []byte) error {
	p.countBlock(int64(len(sealed)))
	p.blockCount++
	if p.blockCount == 1 {
		writer, err := p.current.createPiece(p.current.ranges[0])
		if err != nil {
			return err
		}
		p.writer = writer
	}
	if p.writer == nil {
		return nil
	}
	err := p.writer.WriteBlock(sealed)
	if err != nil {
		p.abortWriter()
	}
	return err
}

func (p *payloadWriter) countBlock(sizeBytes int64) {
	totalBytes := p.byteCount.Add(sizeBytes)
	if totalBytes == sizeBytes {
		p.firstBlockNanos.Store(int64(time.Since(p.createdAt)))
	}
	if totalBytes%minCommitBytes < sizeBytes {
		p.progressed.Notify()
	}
}

func (p *payloadWriter) abortWriter() {
	if p.writer != nil {
		p.writer.Abort()
		p.writer = nil
	}
}
