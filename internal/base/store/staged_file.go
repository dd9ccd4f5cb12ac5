package store

import (
	"errors"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// A stagedFile is an undelivered file of which the base has, or is receiving, blocks.
type stagedFile struct {
	staging.File // its pieces are guarded by Store.mutex
	secret       manifest.Secret
	content      staging.Payload // used only if the file is encoded
	// stationName is set only for an abandoned file, whose basis can outlast every copy of the certificate.
	stationName string
	// verifiedStamp is that of the deliverable before its read-back, or zero. The owner of the file accesses it.
	verifiedStamp vfs.Stamp

	// The remaining fields are guarded by Store.mutex.
	state            fileState
	err              error              // why a file that has enough blocks is not delivered
	accessCount      int                // the running writes, fsyncs and reads of the scrub
	reported         piece.IndexSet     // what the observer knows
	delivery         *delivery.Delivery // set in stateDeferred, and from stateRenamed on
	syncFailureCount int
	unsyncedBytes    int64 // received since the last commit of the file began
	unsyncedSince    time.Time
	pieceEndTime     time.Time     // when the latest piece was finished
	isListed         bool          // by listDeliverable, in its present state
	changed          chan struct{} // nil unless a goroutine is in waitForChange
	isJournaled      bool
	signerGeneration uint64 // of the key that signed the manifest, or 0 if unknown

	early earlyExpansion
	deltaProgress
	bundleProgress
}

func (f *stagedFile) removePayloads() error {
	return errors.Join(f.Data.Remove(), f.Parity.Remove(), f.content.Remove())
}

// setBlock changes a block and accounts for its bytes. It requires mutex.
func (s *Store) setBlock(file *stagedFile, p *staging.Piece, stripe int, b staging.Block) {
	wasMissing := p.Blocks[stripe].State == staging.BlockMissing
	p.Blocks[stripe] = b
	if wasMissing == (b.State == staging.BlockMissing) {
		return
	}
	_, _, changeBytes := file.LocateBlock(p, stripe)
	if !wasMissing {
		changeBytes = -changeBytes
	}
	if file.state == stateHeld {
		s.dependencies.heldBytes += int64(changeBytes)
	}
	if p.Index < file.K {
		s.dataBytes += int64(changeBytes)
	} else {
		s.parityBytes += int64(changeBytes)
	}
}

// discardBlock forgets a block, and withdraws its piece so that the base pulls a replacement.
// It requires mutex.
func (s *Store) discardBlock(file *stagedFile, p *staging.Piece, stripe int) {
	s.setBlock(file, p, stripe, staging.Block{})
	if file.reported.Contains(p.Index) && file.state.hasBlocks() {
		file.reported.Remove(p.Index)
		s.options.Observer.RemovePieces(file.ID, piece.NewIndexSet(p.Index))
	}
}

// loadBlock returns a block, or nil if it is missing. A damaged block is discarded and counts as
// missing. The caller assembles the file or has begun an access.
func (s *Store) loadBlock(file *stagedFile, p *staging.Piece, stripe int) ([]byte, error) {
	s.mutex.Lock()
	stored := p.Blocks[stripe]
	s.mutex.Unlock()
	if stored.State == staging.BlockMissing {
		return nil, nil
	}
	content := buffer.Acquire(file.BlockSize(stripe))
	err := file.ReadBlock(p, stripe, stored.Checksum, content)
	if err == nil {
		return content, nil
	}
	buffer.Release(content)
	if !errors.Is(err, staging.ErrBlockDamaged) {
		return nil, err
	}
	s.options.Logger.Warn("staged block discarded", "file", file.ID, "index", p.Index, "stripe", stripe, "error", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardBlock(file, p, stripe)
	s.needsCompaction = true // Otherwise the journal would restore the block at the next start.
	return nil, nil
}

// isDecodable requires Store.mutex.
func (f *stagedFile) isDecodable() bool {
	return f.isAbandoned() || f.isMember() || f.HasEnoughBlocks()
}
