package production

import (
	"slices"
	"sync"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// maxEncodingStripes limits the stripes that are in memory together with their parity.
	maxEncodingStripes = 6
	maxEncoderCount    = 1024
)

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
func (c *encoderCache) computeRows(dataBlocks [][]byte, indexes piece.IndexSet, rows []byte) error {
	encoder, err := c.getEncoder(encoderKey{len(dataBlocks), indexes})
	if err != nil {
		return err
	}
	return encoder.Apply(dataBlocks, splitBlocks(rows, indexes.Len()))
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

// encodeStripe reads a stripe once and passes its blocks at indexes to consume, which must not
// retain them.
func (r *sourceReader) encodeStripe(stripe int, indexes piece.IndexSet, consume func(rows []byte)) error {
	r.producer.encodingSlots.Acquire()
	defer r.producer.encodingSlots.Release()
	dataBlocks, scratch, err := r.readStripe(stripe)
	if err != nil {
		return err
	}
	rows := buffer.Acquire(indexes.Len() * r.BlockSize(stripe))
	defer buffer.Release(rows)
	err = r.producer.encoders.computeRows(dataBlocks, indexes, rows)
	buffer.Release(scratch)
	if err == nil {
		consume(rows)
	}
	return err
}

// parityGroup holds several parity pieces of a file that one pass over the file computes. A piece
// is sent from start to end before the next, so the others wait here, in memory or in a file. Each
// stripe is computed when it is first needed. The content is never synced: its checksums exist
// only in memory, and a block that fails them is computed again.
type parityGroup struct {
	header  manifest.Header
	indexes piece.IndexSet
	stripes []parityStripe

	memory []byte   // the content, if path is empty
	path   string   // the content's file
	file   vfs.File // open while useCount is positive
	// isTransient marks a file that is read and removed at once, and so need never leave the page cache.
	isTransient bool

	// These fields are guarded by parityCache.mutex.
	unsent    piece.IndexSet
	useCount  int
	isEvicted bool
}

type parityStripe struct {
	once      sync.Once
	checksums []uint32 // of each row; nil if the stripe could not be stored
}

func newParityGroup(header manifest.Header, indexes piece.IndexSet) *parityGroup {
	return &parityGroup{header: header, indexes: indexes, unsent: indexes, stripes: make([]parityStripe, header.StripeCount())}
}

// getStripeOffset returns the offset of a stripe's rows in the content, or for the stripe count its size.
func (g *parityGroup) getStripeOffset(stripe int) int64 {
	return g.header.PlainOffset(stripe) * int64(g.indexes.Len())
}

func (g *parityGroup) getSizeBytes() int64 { return g.getStripeOffset(len(g.stripes)) }

func (g *parityGroup) writeContent(data []byte, offset int64) (int, error) {
	switch {
	case g.path == "":
		return copy(g.memory[offset:], data), nil
	case g.isTransient:
		return g.file.WriteAt(data, offset)
	}
	return g.file.WriteBulkAt(data, offset)
}

func (g *parityGroup) readContent(data []byte, offset int64) (int, error) {
	switch {
	case g.path == "":
		return copy(data, g.memory[offset:]), nil
	case g.isTransient:
		return g.file.ReadAt(data, offset)
	}
	return g.file.ReadBulkAt(data, offset)
}

// fillStripe computes and stores a stripe's rows on the first call, and reports whether that succeeded.
func (g *parityGroup) fillStripe(reader *sourceReader, stripe int) bool {
	state := &g.stripes[stripe]
	state.once.Do(func() {
		// After an error the caller computes its block directly, which reports any read error.
		_ = reader.encodeStripe(stripe, g.indexes, func(rows []byte) {
			if _, err := g.writeContent(rows, g.getStripeOffset(stripe)); err != nil {
				return
			}
			for _, row := range splitBlocks(rows, g.indexes.Len()) {
				state.checksums = append(state.checksums, piece.ComputeChecksum(row))
			}
		})
	})
	return state.checksums != nil
}

// readBlock fills block, and reports whether it is intact.
func (g *parityGroup) readBlock(reader *sourceReader, block []byte, index uint8, stripe int) bool {
	if !g.fillStripe(reader, stripe) {
		return false
	}
	row := g.indexes.Intersect(piece.NewIndexRange(0, int(index))).Len()
	offset := g.getStripeOffset(stripe) + int64(row*len(block))
	if _, err := g.readContent(block, offset); err != nil {
		return false
	}
	return piece.ComputeChecksum(block) == g.stripes[stripe].checksums[row]
}
