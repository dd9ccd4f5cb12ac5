package store

import (
	"fmt"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/buffer"
)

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

func (r *sourceReader) readManifest() (*manifest.Manifest, error) {
	scratch := acquireScratch(r.manifestBytes)
	defer buffer.Release(scratch)
	encoded, err := r.content.ReadContent(scratch, r.offset+r.SizeBytes, r.manifestBytes)
	if err != nil {
		return nil, r.station.handleReadError(r.source, err)
	}
	decoded, err := manifest.Decode(encoded)
	if err != nil {
		return nil, r.station.handleReadError(r.source, fmt.Errorf("the manifest is %w: %w", spool.ErrDamaged, err))
	}
	return decoded, nil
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
	readCount, readBytes := int(r.K), r.BlockSize(stripe)
	if r.StripeCount() == 1 { // the blocks are adjacent
		readCount, readBytes = 1, int(r.K)*readBytes
	}
	strideBytes := buffer.AlignUp(readBytes) + spool.ReadSlackBytes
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
			return r.station.encoders.computeRows(blocks, piece.NewIndexSet(index), block)
		}, func() { buffer.Release(stripeBuffer) }, err
	}

	groups := r.station.cache.acquireGroups(r.Header, indexes, r.station.measureCacheRoom())
	return func(block []byte, index uint8, stripe int) error {
		for _, group := range groups {
			if group.indexes.Contains(index) && group.readBlock(r, block, index, stripe) {
				return nil
			}
		}
		return r.encodeStripe(stripe, piece.NewIndexSet(index), func(rows []byte) { copy(block, rows) })
	}, func() { r.station.cache.releaseGroups(groups) }, nil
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

// ReadPieces implements [piece.Source]. It produces any of the 256 indexes. If the stored copy is
// beyond repair, it tells the observer and returns an error wrapping [piece.ErrNotFound].
func (s *Station) ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	reader, err := s.openSource(id)
	if err != nil {
		return err
	}
	defer reader.content.Close()
	s.mutex.Lock()
	reader.wasSent = true
	s.mutex.Unlock()
	cipher, err := piece.NewCipher(reader.Cipher, reader.secret.Key)
	if err != nil {
		return err
	}
	// The signature covers the whole piece, so the blocks before a resumed range are hashed again,
	// except for those that a cut transfer has already hashed.
	computedRanges, chains := make([]piece.Range, len(ranges)), make([]digestChain, len(ranges))
	for i, pieceRange := range ranges {
		if err := pieceRange.Validate(reader.Header); err != nil {
			return err
		}
		chains[i] = s.chains.getChain(piece.ID{File: id, Index: pieceRange.Index}, pieceRange.FirstStripe)
		computedRanges[i] = piece.Range{Index: pieceRange.Index, FirstStripe: chains[i].countBlocks()}
	}
	readParity, release, err := reader.newParityReader(ranges)
	if err != nil {
		return err
	}
	defer release()

	var writer piece.Writer
	for b, err := range sealRanges(reader.Header, computedRanges, reader.newSpanReader(readParity), cipher) {
		pieceID := piece.ID{File: id, Index: ranges[0].Index}
		if writer == nil {
			writer = open(ranges[0])
		}
		if err == nil && b.stripe >= ranges[0].FirstStripe {
			err = writer.WriteBlock(b.sealed)
		}
		if err != nil {
			writer.Abort()
			s.chains.addChain(chains[0])
			return err
		}
		chains[0].addBlockHash(b.hash)
		if chains[0].countBlocks()%chainSaveInterval == 0 {
			s.chains.addChain(chains[0])
		}
		if b.stripe == reader.StripeCount()-1 {
			if err := writer.Finish(chains[0].getLast().Sign(pieceID, s.options.Signer)); err != nil {
				return err
			}
			s.cache.markSent(pieceID)
			if reader.StripeCount() >= chainSaveInterval {
				s.chains.markFinished(pieceID)
			}
			writer, ranges, chains = nil, ranges[1:], chains[1:]
		}
	}
	return nil
}
