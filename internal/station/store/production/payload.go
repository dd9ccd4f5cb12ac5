package production

import (
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/buffer"
)

// ScratchSlackBytes is how much longer than the requested bytes the scratch of [Payload.ReadBytes] is.
const ScratchSlackBytes = spool.ReadSlackBytes

// A Payload is the verified bytes that travel for a file or a bundle. Its reads are safe for concurrent use, and never
// extend past the header's SizeBytes.
type Payload interface {
	// ReadBytes returns length bytes from offset as a part of scratch that starts within its first page. scratch is
	// aligned for direct I/O, and has a capacity of at least length + [ScratchSlackBytes].
	ReadBytes(scratch []byte, offset int64, length int) ([]byte, error)
	// ChooseReadLength returns the length, from 1 to maxLength, at which a read from offset should end. For spool content
	// that is [spool.ChooseReadLength]. Any result is correct, but a poor one costs seeks.
	ChooseReadLength(offset int64, maxLength int) int
	Close() error
}

// sourceReader reads the blocks of one payload. It is safe for concurrent use.
type sourceReader struct {
	manifest.Header
	payload  Payload
	producer *Producer
}

// acquireScratch returns length bytes, with the extra capacity that [Payload.ReadBytes] needs.
func acquireScratch(length int) []byte { return buffer.Acquire(length + ScratchSlackBytes)[:length] }

// readPadded returns length bytes from offset, with zeros past the end of the payload. The result is
// part of scratch, which comes from acquireScratch(length).
func (r *sourceReader) readPadded(scratch []byte, offset int64, length int) ([]byte, error) {
	offset = min(offset, r.SizeBytes)
	data, err := r.payload.ReadBytes(scratch, offset, int(min(int64(length), r.SizeBytes-offset)))
	if err != nil {
		return nil, err
	}
	clear(data[len(data):length])
	return data[:length], nil
}

// readStripe returns the k data blocks of a stripe, which are valid until scratch is released.
func (r *sourceReader) readStripe(stripe int) (blocks [][]byte, scratch []byte, err error) {
	readCount, readBytes := int(r.K), r.BlockSize(stripe)
	if r.StripeCount() == 1 { // the blocks are adjacent
		readCount, readBytes = 1, int(r.K)*readBytes
	}
	strideBytes := buffer.AlignUp(readBytes) + ScratchSlackBytes
	scratch = buffer.Acquire(readCount * strideBytes)
	for i := range readCount {
		data, err := r.readPadded(scratch[i*strideBytes:], r.BlockOffset(uint8(i), stripe), readBytes)
		if err != nil {
			buffer.Release(scratch)
			return nil, nil, err
		}
		blocks = append(blocks, splitBlocks(data, int(r.K)/readCount)...)
	}
	return blocks, scratch, nil
}

func splitBlocks(data []byte, blockCount int) [][]byte {
	blocks := make([][]byte, blockCount)
	for i := range blocks {
		blocks[i] = data[i*(len(data)/blockCount):][:len(data)/blockCount]
	}
	return blocks
}

// parityReader fills block with the parity at index and stripe. It is safe for concurrent use.
type parityReader func(block []byte, index uint8, stripe int) error

// newParityReader returns the cheapest way to produce the parity of ranges, and a function that frees
// its resources.
func (r *sourceReader) newParityReader(ranges []piece.Range) (readParity parityReader, release func(), err error) {
	indexes := piece.CollectIndexes(ranges).Subtract(piece.NewIndexRange(0, int(r.K)))
	if r.StripeCount() == 1 && !indexes.IsEmpty() {
		blocks, stripeBuffer, err := r.readStripe(0)
		return func(block []byte, index uint8, _ int) error {
			return r.producer.encoders.computeRows(blocks, piece.NewIndexSet(index), block)
		}, func() { buffer.Release(stripeBuffer) }, err
	}

	groups := r.producer.cache.acquireGroups(r.Header, indexes, r.producer.options.MeasureCacheRoom())
	return func(block []byte, index uint8, stripe int) error {
		for _, group := range groups {
			if group.indexes.Contains(index) && group.readBlock(r, block, index, stripe) {
				return nil
			}
		}
		return r.encodeStripe(stripe, piece.NewIndexSet(index), func(rows []byte) { copy(block, rows) })
	}, func() { r.producer.cache.releaseGroups(groups) }, nil
}

func (r *sourceReader) newSpanReader(readParity parityReader) spanReader {
	return func(scratch []byte, span *blockSpan) ([]byte, error) {
		if span.blocks[0].index < r.K {
			return r.readPadded(scratch, span.offset, span.plainBytes)
		}
		for _, b := range span.blocks {
			block := scratch[r.BlockOffset(b.index, b.stripe)-span.offset:][:r.BlockSize(b.stripe)]
			if err := readParity(block, b.index, b.stripe); err != nil {
				return nil, err
			}
		}
		return scratch, nil
	}
}
