package base

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"courier/internal/buffer"
	"courier/internal/erasure"
	"courier/internal/piece"
)

const (
	// All assemblies share one memory budget.
	assemblyBytesPerCore = 16 << 20
	maxAssemblyBytes     = 64 << 20
	// readAheadStripes is how far decoding runs ahead of SHA-256, which only one core can compute.
	readAheadStripes = 3
)

type decodeMode bool

const (
	storeDecodedBlocks   decodeMode = true
	discardDecodedBlocks decodeMode = false
)

// A fileDecoder makes one pass over a file. In each stripe it uses the first k pieces that have an
// intact block.
type fileDecoder struct {
	store  *Store
	file   *stagedFile
	pieces []*stagedPiece
	mode   decodeMode

	mutex      sync.Mutex
	transforms map[piece.IndexSet]*erasure.Transform // by input indexes
}

type decodedStripe struct {
	done        chan struct{}
	blocks      [][]byte // the k data blocks
	buffers     [][]byte
	memoryBytes int64
	err         error
}

// decodeFile decodes stripes in parallel and hashes them in order. It returns [errHashMismatch]
// unless the result is the file. The caller holds file.ioMutex exclusively.
func (s *Store) decodeFile(file *stagedFile, pieces []*stagedPiece, mode decodeMode) error {
	ctx, cancel := context.WithCancelCause(s.lifetime)
	defer cancel(nil)
	d := &fileDecoder{store: s, file: file, pieces: pieces, mode: mode, transforms: map[piece.IndexSet]*erasure.Transform{}}
	stripes := make(chan *decodedStripe, readAheadStripes-1)
	go d.startStripes(ctx, stripes)

	hash, remainingBytes, isIncomplete := sha256.New(), file.SizeBytes, false
	for stripe := range stripes {
		<-stripe.done
		if stripe.err != nil {
			cancel(stripe.err)
		}
		// The pass continues after an incomplete stripe, so that it finds all damage at once.
		isIncomplete = isIncomplete || stripe.blocks == nil
		for _, content := range stripe.blocks {
			content = content[:min(int64(len(content)), remainingBytes)]
			hash.Write(content)
			remainingBytes -= int64(len(content))
		}
		for _, b := range stripe.buffers {
			buffer.Release(b)
		}
		s.assemblyMemory.Release(stripe.memoryBytes)
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case isIncomplete:
		return errTooFewBlocks
	case [sha256.Size]byte(hash.Sum(nil)) != file.secret.SHA256:
		return errHashMismatch
	}
	return nil
}

// startStripes reserves memory in stripe order, so the stripe that the hash waits for always has some.
func (d *fileDecoder) startStripes(ctx context.Context, stripes chan<- *decodedStripe) {
	defer close(stripes)
	bufferCount := int64(d.file.K)
	for _, p := range d.pieces[:d.file.K] {
		if p.index >= d.file.K {
			bufferCount++
		}
	}
	for stripe := range d.file.StripeCount() {
		result := &decodedStripe{
			done:        make(chan struct{}),
			memoryBytes: min(bufferCount*int64(d.file.BlockSize(stripe)), d.store.assemblyBytes),
		}
		if d.store.assemblyMemory.Acquire(ctx, result.memoryBytes) != nil {
			return
		}
		go func() {
			result.blocks, result.err = d.decodeStripe(stripe, &result.buffers)
			if result.blocks != nil && result.err == nil && d.mode == storeDecodedBlocks {
				result.err = d.file.startWriteback(stripe)
			}
			close(result.done)
		}()
		stripes <- result
	}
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
	for i := 0; i < len(outputs) && err == nil && d.mode == storeDecodedBlocks; i++ {
		_, err = d.file.writeBlock(&stagedPiece{index: outputIndexes[i]}, stripe, outputs[i])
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
