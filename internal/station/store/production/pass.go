package production

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
)

// A stripe has a block of each of the k data pieces, which lie far apart in the payload. A pass reads consecutive
// stripes so that it needs few seeks. journal/long-runs.md has the reasons for these limits.
const (
	// A pass of up to maxWindowStripeCount stripes has them all in memory, and reads one piece after the other. If those are
	// all stripes, that is one sequential read. A longer pass has one run of each piece in memory.
	maxWindowStripeCount = 18
	// A pass has up to maxPassStripeCount stripes, and all that wait together about maxRoundStripeCount, so that each
	// contact gets payload before its peer's timeout.
	maxPassStripeCount  = 64
	maxRoundStripeCount = 256
	minPassStripeCount  = 2

	// passMemoryBytes is shared by all passes, except that those of one stripe have stripeMemoryBytes and so never
	// wait for a long one.
	passMemoryBytes   = 84 << 20
	stripeMemoryBytes = 16 << 20

	// maxEncodingCount stripes are encoded at once, each into up to maxRowCount blocks at a time.
	maxEncodingCount = 4
	maxRowCount      = 16
	maxEncoderCount  = 1024
)

// passResources is what the passes of a station share.
type passResources struct {
	passMemory, stripeMemory *buffer.Account
	waitingCount             atomic.Int32 // for passMemory
	encodingSlots            concurrency.Semaphore
	encoders                 encoderCache
}

func newPassResources(memory Memory) *passResources {
	return &passResources{
		passMemory: memory.passes, stripeMemory: memory.stripes,
		encodingSlots: concurrency.NewSemaphore(maxEncodingCount),
	}
}

// reservePass waits for the memory of a pass over at most maxStripeCount stripes, and returns how many it may have.
func (p *passResources) reservePass(ctx context.Context, header manifest.Header, maxStripeCount int) (stripeCount int, release func(), err error) {
	stripeCount = min(maxStripeCount, maxPassStripeCount)
	stripeBytes, runBytes := int64(header.K)*int64(header.BlockSize(0)), min(header.SizeBytes, maxRunBytes)
	memory, sizeBytes := p.passMemory, min(int64(stripeCount)*stripeBytes+runBytes, passMemoryBytes)
	if stripeCount == 1 {
		memory, sizeBytes = p.stripeMemory, min(sizeBytes, stripeMemoryBytes)
	} else {
		p.waitingCount.Add(1)
		defer p.waitingCount.Add(-1)
	}
	grantedBytes, err := memory.AcquireUpTo(ctx, min(sizeBytes, minPassStripeCount*stripeBytes+runBytes), sizeBytes)
	if err != nil {
		return 0, nil, err
	}
	if grantedBytes < sizeBytes { // The next pass finds that other work has made room.
		stripeCount = min(stripeCount, int((grantedBytes-runBytes)/stripeBytes), maxWindowStripeCount)
	}
	fairCount := max(maxRoundStripeCount/max(int(p.waitingCount.Load()), 1), minPassStripeCount)
	return min(stripeCount, fairCount), func() { memory.Release(grantedBytes) }, nil
}

// runPass reads the stripes from firstStripe to endStripe, for which the caller has reserved memory. It calls consume
// concurrently with the data blocks of each, which are valid during that call.
func (r *sourceReader) runPass(ctx context.Context, firstStripe, endStripe int, consume func(stripe int, dataBlocks [][]byte) error) error {
	readers, windowCount := r.newRunReaders(firstStripe, endStripe), endStripe-firstStripe
	if windowCount > maxWindowStripeCount {
		windowCount = 1
	}
	encodings, encodingContext := errgroup.WithContext(ctx)
	slots := r.producer.passes.encodingSlots
	turn := diskTurn{queue: &r.producer.disk}
	var err error
	for windowStart := firstStripe; windowStart < endStripe && err == nil && encodingContext.Err() == nil; windowStart += windowCount {
		var window [][]byte
		window, err = r.readWindow(ctx, &turn, readers, windowStart, windowCount)
		for i, stripeBuffer := range window {
			select {
			case slots <- struct{}{}:
			default:
				turn.end()
				slots.Acquire()
			}
			encodings.Go(func() error {
				defer slots.Release()
				defer buffer.Release(stripeBuffer)
				return consume(windowStart+i, splitBlocks(stripeBuffer, int(r.K)))
			})
		}
	}
	turn.end()
	for _, reader := range readers {
		reader.releaseMemory()
	}
	return cmp.Or(encodings.Wait(), err, ctx.Err())
}

// newRunReaders returns the reader of each data piece. If their ranges are adjacent and fit in one window, they share one.
func (r *sourceReader) newRunReaders(firstStripe, endStripe int) []*runReader {
	if endStripe-firstStripe == r.StripeCount() && r.StripeCount() <= maxWindowStripeCount {
		return slices.Repeat([]*runReader{{source: r, endOffset: r.BlockOffset(r.K, 0)}}, int(r.K))
	}
	readers := make([]*runReader, r.K)
	for index := range r.K {
		readers[index] = &runReader{source: r, offset: r.BlockOffset(index, firstStripe), endOffset: r.BlockOffset(index, endStripe)}
	}
	return readers
}

// readWindow returns a buffer with the data blocks of each of stripeCount stripes, or none after an error.
func (r *sourceReader) readWindow(ctx context.Context, turn *diskTurn, readers []*runReader, firstStripe, stripeCount int) ([][]byte, error) {
	window := make([][]byte, stripeCount)
	for i := range window {
		window[i] = buffer.Acquire(int(r.K) * r.BlockSize(firstStripe+i))
	}
	err := turn.runRead(ctx, stripeCount*len(window[0]), func() error {
		for index, reader := range readers {
			for _, stripeBuffer := range window {
				blockBytes := len(stripeBuffer) / len(readers)
				if err := cmp.Or(reader.copyBytes(stripeBuffer[index*blockBytes:][:blockBytes]), ctx.Err()); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		for _, stripeBuffer := range window {
			buffer.Release(stripeBuffer)
		}
		return nil, err
	}
	return window, nil
}

// computeBlock fills block with the parity at index and stripe, at the cost of reading the whole stripe.
func (r *sourceReader) computeBlock(ctx context.Context, block []byte, index uint8, stripe int) error {
	_, release, err := r.producer.passes.reservePass(ctx, r.Header, 1)
	if err != nil {
		return err
	}
	defer release()
	return r.runPass(ctx, stripe, stripe+1, func(_ int, dataBlocks [][]byte) error {
		return r.producer.passes.encoders.computeRows(dataBlocks, piece.NewIndexSet(index), [][]byte{block})
	})
}

func splitBlocks(data []byte, blockCount int) [][]byte {
	blocks := make([][]byte, blockCount)
	for i := range blocks {
		blocks[i] = data[i*(len(data)/blockCount):][:len(data)/blockCount]
	}
	return blocks
}

// encoderCache keeps the transforms that were built recently. It is safe for concurrent use.
type encoderCache struct {
	mutex    sync.Mutex
	encoders map[encoderKey]*erasure.Transform
}

type encoderKey struct {
	k       int
	indexes piece.IndexSet
}

// computeRows fills rows with the blocks at indexes, in ascending order.
func (c *encoderCache) computeRows(dataBlocks [][]byte, indexes piece.IndexSet, rows [][]byte) error {
	encoder, err := c.getEncoder(encoderKey{len(dataBlocks), indexes})
	if err != nil {
		return err
	}
	return encoder.Apply(dataBlocks, rows)
}

func (c *encoderCache) getEncoder(key encoderKey) (*erasure.Transform, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if encoder := c.encoders[key]; encoder != nil {
		return encoder, nil
	}
	if c.encoders == nil || len(c.encoders) == maxEncoderCount {
		c.encoders = map[encoderKey]*erasure.Transform{}
	}
	encoder, err := erasure.NewEncoder(key.k, slices.Collect(key.indexes.All()))
	c.encoders[key] = encoder
	return encoder, err
}
