package station

import (
	"iter"
	"runtime"

	"courier/internal/buffer"
	"courier/internal/manifest"
	"courier/internal/piece"
	"courier/internal/spool"
)

// maxBlocksAhead limits the blocks that one ReadPieces call prepares concurrently.
const maxBlocksAhead = 8

// sourceReader reads the verified plaintext of one file. It is safe for concurrent use.
type sourceReader struct {
	*source
	station *Station
	content *spool.Reader
}

func (s *Station) openSource(id manifest.FileID) (*sourceReader, error) {
	src, err := s.getSource(id)
	if err != nil {
		return nil, err
	}
	content, err := s.openSpool(src.spool.name)
	if err != nil {
		if current, _ := s.getSource(id); current != src { // compacted or settled meanwhile
			return s.openSource(id)
		}
		return nil, s.handleReadError(src, err)
	}
	return &sourceReader{src, s, content}, nil
}

// acquireScratch returns length bytes, with the extra capacity that reading a spool needs.
func acquireScratch(length int) []byte { return buffer.Acquire(length + spool.ReadSlackBytes)[:length] }

// readPadded returns length bytes from offset, with zeros past the end of the file. The result is
// part of scratch, which comes from acquireScratch(length).
func (r *sourceReader) readPadded(scratch []byte, offset int64, length int) ([]byte, error) {
	offset = min(offset, r.SizeBytes)
	data, err := r.content.ReadContent(scratch, r.offset+offset, int(min(int64(length), r.SizeBytes-offset)))
	if err != nil {
		return nil, r.station.handleReadError(r.source, err)
	}
	clear(data[len(data):length])
	return data[:length], nil
}

// readStripe returns the k data blocks of a stripe, which are valid until scratch is released.
func (r *sourceReader) readStripe(stripe int) (blocks [][]byte, scratch []byte, err error) {
	scratch = acquireScratch(int(r.K) * r.BlockSize(stripe))
	data, err := r.readPadded(scratch, r.StripeOffset(stripe), len(scratch))
	if err != nil {
		buffer.Release(scratch)
		return nil, nil, err
	}
	return splitBlocks(data, int(r.K)), scratch, nil
}

func splitBlocks(data []byte, blockCount int) [][]byte {
	blocks := make([][]byte, blockCount)
	for i := range blocks {
		blocks[i] = data[i*(len(data)/blockCount):][:len(data)/blockCount]
	}
	return blocks
}

// blockReader returns the plaintext of one block, for which it may use scratch. It is safe for
// concurrent use.
type blockReader func(scratch []byte, index uint8, stripe int) ([]byte, error)

// newBlockReader returns the cheapest way to produce ranges, and a function that frees its resources.
func (r *sourceReader) newBlockReader(ranges []piece.Range) (readBlock blockReader, release func(), err error) {
	var parityIndexes piece.IndexSet
	for _, pieceRange := range ranges {
		if pieceRange.Index >= r.K {
			parityIndexes.Add(pieceRange.Index)
		}
	}
	if r.StripeCount() == 1 && !parityIndexes.IsEmpty() {
		blocks, stripeBuffer, err := r.readStripe(0)
		return func(scratch []byte, index uint8, _ int) ([]byte, error) {
			if index < r.K {
				return blocks[index], nil
			}
			return scratch, r.station.encoders.computeRows(blocks, piece.NewIndexSet(index), scratch)
		}, func() { buffer.Release(stripeBuffer) }, err
	}

	groups := r.station.cache.acquireGroups(r.Header, parityIndexes, r.station.measureCacheRoom())
	return func(scratch []byte, index uint8, stripe int) ([]byte, error) {
		if index < r.K {
			return r.readPadded(scratch, r.StripeOffset(stripe)+int64(index)*int64(len(scratch)), len(scratch))
		}
		for _, group := range groups {
			if group.indexes.Contains(index) && group.readBlock(r, scratch, index, stripe) {
				return scratch, nil
			}
		}
		return scratch, r.encodeStripe(stripe, piece.NewIndexSet(index), func(rows []byte) { copy(scratch, rows) })
	}, func() { r.station.cache.releaseGroups(groups) }, nil
}

// sealedBlock is a block that is being read, encrypted and hashed in the background.
type sealedBlock struct {
	pieceRange piece.Range
	stripe     int
	scratch    []byte

	done   chan struct{} // closed once the following fields are set
	sealed []byte
	hash   [32]byte
	err    error
}

// sealBlocks iterates over the blocks of ranges in order, while later ones are prepared on other
// cores. A block is valid until the iteration continues.
func sealBlocks(header manifest.Header, ranges []piece.Range, readBlock blockReader, cipher *piece.Cipher) iter.Seq[*sealedBlock] {
	sealBlock := func(b *sealedBlock) {
		defer close(b.done)
		scratch := acquireScratch(header.BlockSize(b.stripe))
		defer buffer.Release(scratch)
		var plaintext []byte
		if plaintext, b.err = readBlock(scratch, b.pieceRange.Index, b.stripe); b.err == nil {
			b.sealed = cipher.Seal(b.scratch[:0], b.pieceRange.Index, b.stripe, plaintext)
			b.hash = piece.HashBlock(b.sealed)
		}
	}
	return func(yield func(*sealedBlock) bool) {
		var queue []*sealedBlock
		isStopped := false
		drainQueue := func(maxLength int) {
			for ; len(queue) > maxLength; queue = queue[1:] {
				<-queue[0].done
				isStopped = isStopped || !yield(queue[0])
				buffer.Release(queue[0].scratch)
			}
		}
		for i, pieceRange := range ranges {
			for stripe := pieceRange.FirstStripe; stripe < header.StripeCount() && !isStopped; stripe++ {
				b := &sealedBlock{pieceRange: pieceRange, stripe: stripe,
					scratch: buffer.Acquire(header.SealedBlockSize(stripe)), done: make(chan struct{})}
				queue = append(queue, b)
				if len(queue) == 1 && i == len(ranges)-1 && stripe == header.StripeCount()-1 {
					sealBlock(b) // a lone block has nothing to overlap with
				} else {
					go sealBlock(b)
				}
				drainQueue(min(2*runtime.GOMAXPROCS(0), maxBlocksAhead))
			}
		}
		drainQueue(0)
	}
}

// ReadPieces implements [piece.Source]. It produces any of the 256 indexes. If the stored copy is
// beyond repair, it tells the observer and returns an error wrapping [piece.ErrNotFound].
func (s *Station) ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	reader, err := s.openSource(id)
	if err != nil {
		return err
	}
	defer reader.content.Close()
	cipher, err := piece.NewCipher(reader.Cipher, reader.secret.Key)
	if err != nil {
		return err
	}
	// The signature covers the whole piece, so the blocks before a resumed range are hashed again,
	// except for those that a cut transfer in this run has already hashed.
	computedRanges, chains := make([]piece.Range, len(ranges)), make([][]piece.Digest, len(ranges))
	for i, pieceRange := range ranges {
		if err := pieceRange.Validate(reader.Header); err != nil {
			return err
		}
		chains[i] = s.cutChains.getChain(piece.ID{File: id, Index: pieceRange.Index}, pieceRange.FirstStripe)
		computedRanges[i] = piece.Range{Index: pieceRange.Index, FirstStripe: len(chains[i]) - 1}
	}
	readBlock, release, err := reader.newBlockReader(ranges)
	if err != nil {
		return err
	}
	defer release()

	var writer piece.Writer
	for b := range sealBlocks(reader.Header, computedRanges, readBlock, cipher) {
		pieceID := piece.ID{File: id, Index: ranges[0].Index}
		if writer == nil {
			writer = open(ranges[0])
		}
		if err = b.err; err == nil && b.stripe >= ranges[0].FirstStripe {
			err = writer.WriteBlock(b.sealed)
		}
		if err != nil {
			writer.Abort()
			s.cutChains.saveChain(pieceID, chains[0])
			return err
		}
		digest := chains[0][b.stripe]
		digest.AddBlockHash(b.hash)
		chains[0] = append(chains[0], digest)
		if b.stripe == reader.StripeCount()-1 {
			if err := writer.Finish(digest.Sign(pieceID, s.options.Signer)); err != nil {
				return err
			}
			s.cache.markSent(pieceID)
			writer, ranges, chains = nil, ranges[1:], chains[1:]
		}
	}
	return nil
}
