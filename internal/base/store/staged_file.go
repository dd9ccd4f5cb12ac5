package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// errBlockDamaged is wrapped by errors that report a staged block that no longer has its bytes.
var errBlockDamaged = errors.New("staged block is damaged")

type blockState uint8

const (
	blockMissing blockState = iota
	blockWritten
	blockSyncing // written before the running fsync began
	blockDurable
)

type block struct {
	checksum uint32
	state    blockState
}

// A stagedPiece tracks each block separately, so damage to one leaves the others usable.
type stagedPiece struct {
	blocks      []block // by stripe
	writerCount int
	index       uint8
	slot        uint8 // the position of a parity piece in the parity payload
}

// countPrefixBlocks returns the number of leading blocks that have reached minState.
func (p *stagedPiece) countPrefixBlocks(minState blockState) int {
	if stripe := slices.IndexFunc(p.blocks, func(b block) bool { return b.state < minState }); stripe >= 0 {
		return stripe
	}
	return len(p.blocks)
}

// A stagedFile is an undelivered file of which the base has, or is receiving, blocks.
type stagedFile struct {
	manifest.Header
	secret       manifest.Secret
	data, parity payload
	content      payload // used only if the file is encoded
	// stationName is set only for an abandoned file, whose basis can outlast every copy of the certificate.
	stationName string
	// verifiedStamp is that of the deliverable before its read-back, or zero. The owner of the file accesses it.
	verifiedStamp vfs.Stamp

	// The remaining fields are guarded by Store.mutex.
	state            fileState
	err              error          // why a file that has enough blocks is not delivered
	accessCount      int            // the running writes, fsyncs and reads of the scrub
	pieces           []*stagedPiece // in the order of arrival
	reported         piece.IndexSet // what the observer knows
	delivery         *delivery      // set from stateRenamed on
	syncFailureCount int
	isJournaled      bool
	signerGeneration uint64 // of the key that signed the manifest, or 0 if unknown

	deltaProgress
}

// getOrAddPiece requires Store.mutex.
func (f *stagedFile) getOrAddPiece(index uint8) *stagedPiece {
	var usedSlots piece.IndexSet
	for _, p := range f.pieces {
		if p.index == index {
			return p
		}
		if p.index >= f.K {
			usedSlots.Add(p.slot)
		}
	}
	p := &stagedPiece{index: index, blocks: make([]block, f.StripeCount())}
	for usedSlots.Contains(p.slot) {
		p.slot++
	}
	f.pieces = append(f.pieces, p)
	return p
}

// findCompletePieces returns the pieces whose blocks have all reached minState. It requires Store.mutex.
func (f *stagedFile) findCompletePieces(minState blockState) piece.IndexSet {
	var complete piece.IndexSet
	for _, p := range f.pieces {
		if p.countPrefixBlocks(minState) == len(p.blocks) {
			complete.Add(p.index)
		}
	}
	return complete
}

// isDecodable reports whether every stripe has k blocks. It requires Store.mutex.
func (f *stagedFile) isDecodable() bool {
	if f.isAbandoned() {
		return true
	}
	for stripe := f.StripeCount() - 1; stripe >= 0; stripe-- {
		blockCount := 0
		for _, p := range f.pieces {
			if p.blocks[stripe].state != blockMissing {
				blockCount++
			}
		}
		if blockCount < int(f.K) {
			return false
		}
	}
	return true
}

// locateBlock returns where a block is stored.
func (f *stagedFile) locateBlock(p *stagedPiece, stripe int) (target *payload, offset int64, sizeBytes int) {
	if p.index >= f.K {
		return &f.parity, int64(p.slot)*f.PlainPieceBytes() + f.PlainOffset(stripe), f.BlockSize(stripe)
	}
	offset, sizeBytes = f.locateData(p.index, stripe)
	return &f.data, offset, sizeBytes
}

// locateData returns the range of the file in a data block, which excludes padding.
func (f *stagedFile) locateData(index uint8, stripe int) (offset int64, sizeBytes int) {
	offset = min(f.BlockOffset(index, stripe), f.SizeBytes)
	return offset, int(min(int64(f.BlockSize(stripe)), f.SizeBytes-offset))
}

func (f *stagedFile) writeDecoded(index uint8, stripe int, content []byte) error {
	offset, sizeBytes := f.locateData(index, stripe)
	return f.data.write(func(file vfs.File) error {
		_, err := file.WriteAt(content[:sizeBytes], offset)
		return err
	})
}

// readBlock fills content with a block and its padding.
func (f *stagedFile) readBlock(p *stagedPiece, stripe int, checksum uint32, content []byte) error {
	source, offset, sizeBytes := f.locateBlock(p, stripe)
	clear(content[sizeBytes:])
	if sizeBytes == 0 {
		return nil
	}
	err := source.read(func(file vfs.File) error {
		_, err := file.ReadAt(content[:sizeBytes], offset)
		return err
	})
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err):
		return fmt.Errorf("%w: %w", errBlockDamaged, err)
	case err == nil && piece.ComputeChecksum(content[:sizeBytes]) != checksum:
		return fmt.Errorf("%w: checksum mismatch at offset %d of %s", errBlockDamaged, offset, source.path)
	}
	return err
}

func (f *stagedFile) removePayloads() error {
	return errors.Join(f.data.remove(), f.parity.remove(), f.content.remove())
}

// setBlock changes a block and accounts for its bytes. It requires mutex.
func (s *Store) setBlock(file *stagedFile, p *stagedPiece, stripe int, b block) {
	wasMissing := p.blocks[stripe].state == blockMissing
	p.blocks[stripe] = b
	if wasMissing == (b.state == blockMissing) {
		return
	}
	_, _, changeBytes := file.locateBlock(p, stripe)
	if !wasMissing {
		changeBytes = -changeBytes
	}
	if file.state == stateHeld {
		s.dependencies.heldBytes += int64(changeBytes)
	}
	if p.index < file.K {
		s.dataBytes += int64(changeBytes)
	} else {
		s.parityBytes += int64(changeBytes)
	}
}

// discardBlock forgets a block, and withdraws its piece so that the base pulls a replacement.
// It requires mutex.
func (s *Store) discardBlock(file *stagedFile, p *stagedPiece, stripe int) {
	s.setBlock(file, p, stripe, block{})
	if file.reported.Contains(p.index) && file.state.hasBlocks() {
		file.reported.Remove(p.index)
		s.options.Observer.RemovePieces(file.ID, piece.NewIndexSet(p.index))
	}
}

// loadBlock returns a block, or nil if it is missing. A damaged block is discarded and counts as
// missing. The caller assembles the file or has begun an access.
func (s *Store) loadBlock(file *stagedFile, p *stagedPiece, stripe int) ([]byte, error) {
	s.mutex.Lock()
	stored := p.blocks[stripe]
	s.mutex.Unlock()
	if stored.state == blockMissing {
		return nil, nil
	}
	content := buffer.Acquire(file.BlockSize(stripe))
	err := file.readBlock(p, stripe, stored.checksum, content)
	if err == nil {
		return content, nil
	}
	buffer.Release(content)
	if !errors.Is(err, errBlockDamaged) {
		return nil, err
	}
	s.options.Logger.Warn("staged block discarded", "file", file.ID, "index", p.index, "stripe", stripe, "error", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardBlock(file, p, stripe)
	s.needsCompaction = true // Otherwise the journal would restore the block at the next start.
	return nil, nil
}
