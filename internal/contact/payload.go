package contact

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
)

// minProgressInterval spares a fast link a wake-up of the event loop for each block.
const minProgressInterval = 5 * time.Millisecond

// payloadWriter writes arriving blocks to the store. It runs on the reading goroutine, while each
// block is in that core's cache (journal/pipeline-speed.md). That goroutine owns all fields but the
// channels and the atomic ones.
type payloadWriter struct {
	// expected has the requests that the event loop has sent, oldest first, without the empty ones.
	expected chan *expectedPayload
	// progressed is notified after minCommitBytes, but at most once in minProgressInterval.
	progressed   concurrency.Signal
	progressTime time.Time
	// retainBytes is [inbound.retainBytes].
	retainBytes func([]byte) []byte

	current *expectedPayload // nil between requests
	// writer stores the range that is arriving. It is nil before the range's first block, and while
	// isRangeLost, when the rest of the range is discarded after an error.
	writer      piece.Writer
	isRangeLost bool
	blockCount  int
	// fragments has the beginning of the arriving block, and cutBlocks that of interrupted ones.
	fragments []byte
	cutBlocks partialBlockList
	// hasProgressed is set once a block has been completed or continued.
	hasProgressed bool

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
	// totalBytes is the contact's payload at the end of the request.
	totalBytes int64
	// storeErr has cost one piece.
	storeErr error
	// partialBlocks, unless nil, is the new list for the peer.
	partialBlocks partialBlocksMessage
}

// handleMessage applies a block, a fragment, a signature or an abort to the oldest range that has not ended. The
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
		if stripe == header.StripeCount() || len(m) != header.SealedBlockSize(stripe) || len(p.fragments) > 0 {
			return result, fmt.Errorf("%w: block of %d bytes at stripe %d of file %s", ErrProtocol, len(m), stripe, header.ID)
		}
		p.countPayload(int64(len(m)))
		return payloadResult{storeErr: p.writeBlock(m)}, nil
	case fragmentMessage:
		isInOrder := len(m.data) > 0 && (len(p.fragments) == 0 || m.offset == len(p.fragments))
		if stripe == header.StripeCount() || m.offset+len(m.data) > header.SealedBlockSize(stripe) || !isInOrder {
			return result, fmt.Errorf("%w: fragment of %d bytes at offset %d of stripe %d of file %s", ErrProtocol, len(m.data), m.offset, stripe, header.ID)
		}
		return payloadResult{storeErr: p.addFragment(m, header.SealedBlockSize(stripe))}, nil
	case signatureMessage:
		if stripe != header.StripeCount() {
			return result, fmt.Errorf("%w: signature at stripe %d of file %s", ErrProtocol, stripe, header.ID)
		}
		if p.writer != nil {
			result.storeErr = p.writer.Finish(m)
			p.writer = nil
		}
	default:
		if p.interruptRange() {
			result.partialBlocks = p.cutBlocks.describe()
		}
		result.isAborted = true
	}
	p.blockCount, p.isRangeLost = 0, false
	p.current.ranges = p.current.ranges[1:]
	if result.isAborted || len(p.current.ranges) == 0 {
		p.current = nil
		result.hasRequestEnded, result.totalBytes = true, p.byteCount.Load()
	}
	return result, nil
}

func (p *payloadWriter) getBlockID() blockID {
	r := p.current.ranges[0]
	return blockID{ID: piece.ID{File: p.current.header.ID, Index: r.Index}, StripeCount: r.FirstStripe + p.blockCount}
}

// addFragment writes the block once it has blockBytes. A first fragment with an offset continues a cut block.
func (p *payloadWriter) addFragment(m fragmentMessage, blockBytes int) (err error) {
	p.countPayload(int64(len(m.data)))
	if len(p.fragments) == 0 && m.offset > 0 {
		if kept := p.cutBlocks.take(p.getBlockID()); len(kept) >= m.offset {
			p.fragments, p.hasProgressed = kept[:m.offset], true
		} else { // It was dropped while the peer's list was still current.
			p.fragments = make([]byte, m.offset)
			err = p.loseRange(fmt.Errorf("beginning of a block of file %s: %w", p.current.header.ID, piece.ErrNotFound))
		}
	}
	if p.fragments = append(p.fragments, m.data...); len(p.fragments) < blockBytes {
		return err
	}
	block := p.fragments
	p.fragments = p.fragments[:0]
	return cmp.Or(err, p.writeBlock(block))
}

func (p *payloadWriter) writeBlock(sealed []byte) error {
	p.cutBlocks.take(p.getBlockID())
	p.hasProgressed = true
	if p.blockCount++; p.isRangeLost {
		return nil
	}
	if p.writer == nil {
		writer, err := p.current.createPiece(p.current.ranges[0])
		if err != nil {
			return p.loseRange(err)
		}
		p.writer = addWriteBehind(writer, p.current.header, p.current.ranges[0], p.retainBytes)
	}
	if err := p.writer.WriteBlock(sealed); err != nil {
		return p.loseRange(err)
	}
	return nil
}

// loseRange discards the rest of the range, and returns cause.
func (p *payloadWriter) loseRange(cause error) error {
	p.abortWriter()
	p.isRangeLost = true
	return cause
}

// interruptRange keeps what has arrived of the range, and reports whether that includes a part of a block.
func (p *payloadWriter) interruptRange() (hasCutBlock bool) {
	p.abortWriter()
	if hasCutBlock = len(p.fragments) > 0 && !p.isRangeLost; hasCutBlock {
		p.cutBlocks.add(p.getBlockID(), p.fragments)
	}
	p.fragments = p.fragments[:0]
	return hasCutBlock
}

func (p *payloadWriter) countPayload(sizeBytes int64) {
	totalBytes := p.byteCount.Add(sizeBytes)
	if totalBytes == sizeBytes {
		p.firstBlockNanos.Store(int64(time.Since(p.createdAt)))
	}
	if totalBytes%minCommitBytes < sizeBytes && time.Since(p.progressTime) >= minProgressInterval {
		p.progressTime = time.Now()
		p.progressed.Notify()
	}
}

func (p *payloadWriter) abortWriter() {
	if p.writer != nil {
		p.writer.Abort()
		p.writer = nil
	}
}
