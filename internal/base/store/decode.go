package store

import (
	"cmp"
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

const (
	// maxConcurrentStripes of one file are decoded and hashed at once.
	maxConcurrentStripes = 6
	// writebackStripeCount stripes are written back together, so that each piece gets large disk requests.
	writebackStripeCount = 16
)

// A fileDecoder makes one pass over a file. In each stripe it uses the first k pieces that have an
// intact block.
type fileDecoder struct {
	store        *Store
	file         *stagedFile
	pieces       []*stagedPiece
	check        *manifest.HashCheck // if nil, the decoded blocks are written instead of hashed
	isInPlace    bool                // the written blocks become pieces of the file, and so outlive its parity
	isIncomplete atomic.Bool
	syncSlot     concurrency.Semaphore // serializes the fsyncs of file.data

	mutex      sync.Mutex
	transforms map[piece.IndexSet]*erasure.Transform // by input indexes
}

func (s *Store) newDecoder(file *stagedFile, pieces []*stagedPiece, check *manifest.HashCheck) *fileDecoder {
	return &fileDecoder{
		store: s, file: file, pieces: pieces, check: check,
		syncSlot: concurrency.NewSemaphore(1), transforms: map[piece.IndexSet]*erasure.Transform{},
	}
}

// rebuildData writes the data blocks that are not among the first k of pieces.
func (s *Store) rebuildData(file *stagedFile, pieces []*stagedPiece) error {
	return s.newDecoder(file, pieces, nil).processStripes(0, file.StripeCount())
}

// checkDecodedHash returns [errHashMismatch] unless pieces decode to the file. It writes nothing.
func (s *Store) checkDecodedHash(file *stagedFile, pieces []*stagedPiece) error {
	check, err := manifest.NewHashCheck(file.Header, &file.secret)
	if err == nil {
		err = s.newDecoder(file, pieces, check).processStripes(0, file.StripeCount())
	}
	if err == nil && !check.Matches() {
		return errHashMismatch
	}
	return err
}

// processStripes decodes the stripes from first up to end in parallel. It reserves memory in stripe
// order, so the stripe that the others wait for always has some.
func (d *fileDecoder) processStripes(first, end int) error {
	pool := d.store.selectPool(d.file)
	bufferCount := int64(d.file.K)
	for _, p := range d.pieces[:d.file.K] {
		if p.index >= d.file.K {
			bufferCount++
		}
	}
	group, ctx := errgroup.WithContext(d.store.lifetime)
	group.SetLimit(maxConcurrentStripes)
	nextTurns := make(chan struct{})
	close(nextTurns)
	for stripe := first; stripe < end; stripe++ {
		memoryBytes := min(bufferCount*int64(d.file.BlockSize(stripe)), pool.memoryBytes)
		if err := pool.memory.Acquire(ctx, memoryBytes); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		turns, hashed := nextTurns, make(chan struct{}, d.file.K)
		nextTurns = hashed
		group.Go(func() error {
			defer pool.memory.Release(memoryBytes)
			return d.processStripe(stripe, turns, hashed)
		})
	}
	if err := group.Wait(); err != nil || !d.isIncomplete.Load() {
		return err
	}
	return errTooFewBlocks
}

// processStripe hashes each data block after the previous stripe's block of that piece. It receives k
// values from turns and sends k to hashed. The pass continues after an incomplete stripe, so that it
// finds all damage at once.
func (d *fileDecoder) processStripe(stripe int, turns <-chan struct{}, hashed chan<- struct{}) error {
	var buffers [][]byte
	blocks, err := d.decodeStripe(stripe, &buffers)
	for index := range d.file.K {
		<-turns
		if blocks != nil && d.check != nil {
			offset, sizeBytes := d.file.locateData(index, stripe)
			d.check.AddContent(blocks[index][:sizeBytes], offset)
		}
		hashed <- struct{}{}
	}
	for _, b := range buffers {
		buffer.Release(b)
	}
	if blocks == nil {
		d.isIncomplete.Store(true)
	} else if err == nil && d.check == nil && !d.isInPlace && (stripe+1)%writebackStripeCount == 0 {
		err = d.syncDecoded()
	}
	return err
}

// syncDecoded waits for the disk, which bounds the writes that another file's fsync queues behind.
func (d *fileDecoder) syncDecoded() error {
	d.syncSlot.Acquire()
	defer d.syncSlot.Release()
	return d.store.syncData(d.file)
}

// decodeStripe returns the data blocks of a stripe, or nil if it has fewer than k intact blocks.
// It appends the buffers that it acquires to buffers.
func (d *fileDecoder) decodeStripe(stripe int, buffers *[][]byte) ([][]byte, error) {
	data := make([][]byte, d.file.K)
	var inputs, outputs [][]byte
	var inputIndexes, outputIndexes []uint8
	for _, p := range d.pieces {
		content, err := d.store.loadBlock(d.file, p, stripe)
		if err != nil {
			return nil, err
		}
		if content == nil {
			continue
		}
		*buffers = append(*buffers, content)
		inputs, inputIndexes = append(inputs, content), append(inputIndexes, p.index)
		if len(inputs) == len(data) {
			break
		}
	}
	if len(inputs) < len(data) {
		return nil, nil
	}
	for index := range d.file.K {
		if position := slices.Index(inputIndexes, index); position >= 0 {
			data[index] = inputs[position]
			continue
		}
		content := buffer.Acquire(d.file.BlockSize(stripe))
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
	for i := 0; i < len(outputs) && err == nil && d.check == nil; i++ {
		err = d.file.writeDecoded(outputIndexes[i], stripe, outputs[i])
		if err == nil && d.isInPlace {
			d.store.addDecodedBlock(d.file, outputIndexes[i], stripe, outputs[i])
		}
	}
	return data, err
}

func (d *fileDecoder) getTransform(inputIndexes, outputIndexes []uint8) (transform *erasure.Transform, err error) {
	key := piece.NewIndexSet(inputIndexes...)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.transforms[key] == nil {
		d.transforms[key], err = erasure.NewTransform(inputIndexes, outputIndexes)
	}
	return d.transforms[key], err
}
