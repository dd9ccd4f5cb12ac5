package staging

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	// maxConcurrentStripes of one file are decoded and hashed at once.
	maxConcurrentStripes = 6
	// writebackStripeCount stripes are written back together, so that each piece gets large disk requests.
	writebackStripeCount = 16
	// prefetchStripeCount stripes are read piece by piece. Each block would otherwise cost a hard disk a seek.
	prefetchStripeCount = 16
)

// ErrTooFewBlocks reports that a file cannot be decoded until another piece arrives.
var ErrTooFewBlocks = errors.New("a stripe has fewer than k intact blocks")

// Memory bounds the buffers of concurrent operations.
type Memory struct {
	*semaphore.Weighted
	SizeBytes int64
}

// NewMemory returns a budget of sizeBytes.
func NewMemory(sizeBytes int64) Memory { return Memory{semaphore.NewWeighted(sizeBytes), sizeBytes} }

// A Decoder makes one pass over a file. In each stripe it uses the first k of Pieces that have an intact block.
type Decoder struct {
	File   *File
	Pieces []*Piece
	Memory Memory
	// LoadBlock returns a block in a buffer of package buffer, or nil if it is missing.
	LoadBlock func(p *Piece, stripe int) ([]byte, error)
	// Check, if not nil, receives the data blocks, and nothing is written.
	Check *manifest.HashCheck
	// AddBlock, if not nil, is called for each written block.
	AddBlock func(index uint8, stripe int, content []byte)
	// SyncData, if not nil, is called after each writebackStripeCount written stripes. Calls do not overlap.
	SyncData func() error

	isReadOnly   bool
	isIncomplete atomic.Bool
	syncSlot     concurrency.Semaphore

	mutex      sync.Mutex
	transforms map[piece.IndexSet]*erasure.Transform // by input indexes
}

// ProcessStripes decodes the stripes from first up to end in parallel. It reserves memory in stripe
// order, so the stripe that the others wait for always has some.
func (d *Decoder) ProcessStripes(ctx context.Context, first, end int) error {
	d.syncSlot, d.transforms = concurrency.NewSemaphore(1), map[piece.IndexSet]*erasure.Transform{}
	bufferCount := int64(d.File.K)
	for _, p := range d.Pieces[:d.File.K] {
		if p.Index >= d.File.K {
			bufferCount++
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStripes)
	nextTurns := make(chan struct{})
	close(nextTurns)
	for stripe := first; stripe < end; stripe++ {
		if (stripe-first)%prefetchStripeCount == 0 && end-stripe > 1 {
			d.prefetchStripes(stripe, min(stripe+prefetchStripeCount, end))
		}
		memoryBytes := min(bufferCount*int64(d.File.BlockSize(stripe)), d.Memory.SizeBytes)
		if err := d.Memory.Acquire(ctx, memoryBytes); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		turns, hashed := nextTurns, make(chan struct{}, d.File.K)
		nextTurns = hashed
		group.Go(func() error {
			defer d.Memory.Release(memoryBytes)
			return d.processStripe(stripe, turns, hashed)
		})
	}
	if err := group.Wait(); err != nil || !d.isIncomplete.Load() {
		return err
	}
	return ErrTooFewBlocks
}

func (d *Decoder) prefetchStripes(first, end int) {
	for _, p := range d.Pieces {
		source, offset, _ := d.File.LocateBlock(p, first)
		_ = source.Read(func(file vfs.File) error { // The reads of the blocks report any error.
			vfs.Prefetch(file, offset, d.File.PlainOffset(end)-d.File.PlainOffset(first))
			return nil
		})
	}
}

// processStripe hashes each data block after the previous stripe's block of that piece. It receives k
// values from turns and sends k to hashed. The pass continues after an incomplete stripe, so that it
// finds all damage at once.
func (d *Decoder) processStripe(stripe int, turns <-chan struct{}, hashed chan<- struct{}) error {
	var buffers [][]byte
	blocks, err := d.decodeStripe(stripe, &buffers)
	for index := range d.File.K {
		<-turns
		if blocks != nil && d.Check != nil {
			offset, sizeBytes := d.File.LocateData(index, stripe)
			d.Check.AddContent(blocks[index][:sizeBytes], offset)
		}
		hashed <- struct{}{}
	}
	for _, b := range buffers {
		buffer.Release(b)
	}
	if blocks == nil {
		d.isIncomplete.Store(true)
	} else if err == nil && d.SyncData != nil && (stripe+1)%writebackStripeCount == 0 {
		err = d.syncDecoded()
	}
	return err
}

// syncDecoded waits for the disk, which bounds the writes that another file's fsync queues behind.
func (d *Decoder) syncDecoded() error {
	d.syncSlot.Acquire()
	defer d.syncSlot.Release()
	return d.SyncData()
}

// decodeStripe returns the data blocks of a stripe, or nil if it has fewer than k intact blocks.
// It appends the buffers that it acquires to buffers.
func (d *Decoder) decodeStripe(stripe int, buffers *[][]byte) ([][]byte, error) {
	data := make([][]byte, d.File.K)
	var inputs, outputs [][]byte
	var inputIndexes, outputIndexes []uint8
	for _, p := range d.Pieces {
		content, err := d.LoadBlock(p, stripe)
		if err != nil {
			return nil, err
		}
		if content == nil {
			continue
		}
		*buffers = append(*buffers, content)
		inputs, inputIndexes = append(inputs, content), append(inputIndexes, p.Index)
		if len(inputs) == len(data) {
			break
		}
	}
	if len(inputs) < len(data) {
		return nil, nil
	}
	for index := range d.File.K {
		if position := slices.Index(inputIndexes, index); position >= 0 {
			data[index] = inputs[position]
			continue
		}
		content := buffer.Acquire(d.File.BlockSize(stripe))
		*buffers = append(*buffers, content)
		data[index] = content
		outputs, outputIndexes = append(outputs, content), append(outputIndexes, index)
	}
	if len(outputs) == 0 {
		return data, nil
	}
	transform, err := d.getTransform(inputIndexes, outputIndexes)
	if err == nil {
		err = transform.Apply(inputs, outputs)
	}
	for i := 0; i < len(outputs) && err == nil && d.Check == nil && !d.isReadOnly; i++ {
		err = d.File.writeDecoded(outputIndexes[i], stripe, outputs[i])
		if err == nil && d.AddBlock != nil {
			d.AddBlock(outputIndexes[i], stripe, outputs[i])
		}
	}
	return data, err
}

func (d *Decoder) getTransform(inputIndexes, outputIndexes []uint8) (transform *erasure.Transform, err error) {
	key := piece.NewIndexSet(inputIndexes...)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.transforms[key] == nil {
		d.transforms[key], err = erasure.NewTransform(inputIndexes, outputIndexes)
	}
	return d.transforms[key], err
}

func SortDataFirst(pieces []*Piece) []*Piece {
	return slices.SortedFunc(slices.Values(pieces), func(a, b *Piece) int { return cmp.Compare(a.Index, b.Index) })
}

// GenerateOrders yields permutations of pieces whose first k elements are distinct subsets. The
// rotations come first: one of them omits any single wrong piece, or any run of pieces that arrived
// together. Random permutations follow.
func GenerateOrders(pieces []*Piece, k, randomCount int) iter.Seq[[]*Piece] {
	return func(yield func([]*Piece) bool) {
		random := rand.New(rand.NewPCG(uint64(len(pieces)), uint64(k)))
		isTried := map[piece.IndexSet]bool{}
		for attempt := range len(pieces) + randomCount {
			first := (len(pieces) - k + attempt) % len(pieces)
			order := slices.Concat(pieces[first:], pieces[:first])
			if attempt >= len(pieces) {
				random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			}
			var subset piece.IndexSet
			for _, p := range order[:k] {
				subset.Add(p.Index)
			}
			if !isTried[subset] && !yield(order) {
				return
			}
			isTried[subset] = true
		}
	}
}

// NewReader returns the payload that d decodes to, without writing it. Calls of ReadAt must not overlap.
func (d *Decoder) NewReader() io.ReaderAt {
	d.isReadOnly, d.transforms = true, map[piece.IndexSet]*erasure.Transform{}
	return &decodingReader{decoder: d}
}

// A decodingReader keeps the stripe that it decoded last.
type decodingReader struct {
	decoder *Decoder
	stripe  int
	blocks  [][]byte
}

func (r *decodingReader) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	file := r.decoder.File
	for byteCount < len(data) {
		position := offset + int64(byteCount)
		if position >= file.SizeBytes {
			return byteCount, io.EOF
		}
		index, stripe := uint8(position/file.PlainPieceBytes()), int(position%file.PlainPieceBytes()/int64(file.BlockBytes))
		if r.blocks == nil || stripe != r.stripe {
			r.stripe = stripe
			if r.blocks, err = r.decoder.decodeStripe(stripe, new([][]byte)); r.blocks == nil || err != nil {
				r.blocks = nil
				return byteCount, cmp.Or(err, ErrTooFewBlocks)
			}
		}
		start, sizeBytes := file.LocateData(index, stripe)
		byteCount += copy(data[byteCount:], r.blocks[index][position-start:sizeBytes])
	}
	return byteCount, nil
}
