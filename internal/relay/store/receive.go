package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/relay/pack"
)

// ListPrefixes implements [piece.Sink]. A cut piece is listed from the next Commit on.
func (s *Store) ListPrefixes() []piece.Prefix {
	return s.selectPrefixes(func(manifest.FileID) bool { return true })
}

// ListResumable implements [piece.Sink].
func (s *Store) ListResumable(id manifest.FileID) []piece.Range {
	var ranges []piece.Range
	for _, prefix := range s.selectPrefixes(func(file manifest.FileID) bool { return file == id }) {
		ranges = append(ranges, piece.Range{Index: prefix.Index, FirstStripe: prefix.StripeCount})
	}
	return ranges
}

func (s *Store) selectPrefixes(isSelected func(manifest.FileID) bool) []piece.Prefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var prefixes []piece.Prefix
	for id, prefix := range s.index.prefixes {
		if isSelected(id.File) && !prefix.isOpen {
			prefixes = append(prefixes, prefix.Prefix)
		}
	}
	slices.SortFunc(prefixes, func(a, b piece.Prefix) int { return cmp.Or(a.File.Compare(b.File), cmp.Compare(a.Index, b.Index)) })
	return prefixes
}

// A pieceWriter receives one range of a piece.
type pieceWriter struct {
	store          *Store
	id             piece.ID
	header         manifest.Header
	resumed        *prefixEntry // nil if the range starts at stripe 0
	output         *pack.Writer
	digest         piece.Digest
	previousDigest piece.Digest  // before the latest block
	stripeCount    int           // including those of resumed
	extents        []pack.Extent // those of resumed and, once the writer has ended, its own
	isComplete     bool
	hasEnded       bool

	hasLoggedCheckpoint, areCheckpointsRevoked bool // guarded by Store.mutex
}

// createPiece is a [piece.CreateFunc]. It reserves the whole range at once: if that does not fit,
// the error wraps [piece.ErrQuotaExceeded]. If the prefix to resume is gone or open, it wraps
// [piece.ErrNotFound]. Commit drops a duplicate, and a piece of a file that is settled by then.
func (s *Store) createPiece(m *manifest.Manifest, r piece.Range) (piece.Writer, error) {
	w := &pieceWriter{store: s, id: piece.ID{File: m.ID, Index: r.Index}, header: m.Header, stripeCount: r.FirstStripe}
	if err := w.beginRange(m); err != nil {
		w.discardRange()
		return nil, fmt.Errorf("create piece %s at stripe %d: %w", w.id, r.FirstStripe, err)
	}
	return w, nil
}

// PrepareFile implements [piece.Sink]. A relay cannot open a manifest, so it has no such work.
func (s *Store) PrepareFile(m *manifest.Manifest) piece.CreateFunc {
	return func(r piece.Range) (piece.Writer, error) { return s.createPiece(m, r) }
}

func (w *pieceWriter) beginRange(m *manifest.Manifest) (err error) {
	s := w.store
	var preamble []byte
	if w.stripeCount == 0 {
		preamble, err = encodePreamble(m, w.id.Index), s.dropPrefix(w.id)
	} else {
		err = w.openPrefix()
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	generation := s.durableGeneration
	s.mutex.Unlock()
	sizeBytes := int64(len(preamble)) + getRemainingBytes(w.header, w.stripeCount)
	w.output, err = s.heap.Create(w.extents, sizeBytes, w.id.File.GetOverdraftBytes(), generation)
	if errors.Is(err, piece.ErrQuotaExceeded) {
		// Admission counts the file's other prefixes as free, because their sender may never return.
		for _, other := range s.ListResumable(w.id.File) {
			if err := s.dropPrefix(piece.ID{File: w.id.File, Index: other.Index}); err != nil {
				return err
			}
		}
		w.output, err = s.heap.Create(w.extents, sizeBytes, w.id.File.GetOverdraftBytes(), generation)
	}
	if err != nil {
		return err
	}
	return w.output.Append(preamble)
}

// dropPrefix removes any prefix of id and frees its space.
func (s *Store) dropPrefix(id piece.ID) error {
	s.mutex.Lock()
	isRetired := s.index.retirePrefix(id)
	s.mutex.Unlock()
	if !isRetired {
		return nil
	}
	return s.flushIndex()
}

func (w *pieceWriter) openPrefix() error {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	prefix := w.store.index.prefixes[w.id]
	if prefix == nil || prefix.isOpen || prefix.StripeCount != w.stripeCount || w.stripeCount >= w.header.StripeCount() {
		return fmt.Errorf("prefix %w", piece.ErrNotFound)
	}
	prefix.isOpen = true
	w.resumed, w.digest, w.extents = prefix, prefix.digest, prefix.extents
	return nil
}

// WriteBlock implements [piece.Writer].
func (w *pieceWriter) WriteBlock(sealed []byte) error {
	return w.WriteHashedBlock(sealed, piece.HashBlock(sealed))
}

// WriteHashedBlock implements [piece.HashingWriter].
func (w *pieceWriter) WriteHashedBlock(sealed []byte, hash [32]byte) error {
	if w.hasEnded || w.stripeCount == w.header.StripeCount() || len(sealed) != w.header.SealedBlockSize(w.stripeCount) {
		return fmt.Errorf("%w %s: unexpected block of %d bytes at stripe %d", piece.ErrCorrupt, w.id, len(sealed), w.stripeCount)
	}
	if err := w.writeSection(sealed); err != nil {
		return err
	}
	w.previousDigest = w.digest
	w.digest.AddBlockHash(hash)
	w.stripeCount++
	w.queueCheckpoint()
	return nil
}

func (w *pieceWriter) writeSection(section []byte) error {
	checksum := encodeChecksum(section, computeSalt(w.id, w.stripeCount))
	if err := cmp.Or(w.output.Append(section), w.output.Append(checksum)); err != nil {
		return fmt.Errorf("write piece %s: %w", w.id, err)
	}
	return nil
}

// Finish implements [piece.Writer]. A piece that the station did not sign is dropped with its
// prefix, and the error wraps [piece.ErrCorrupt].
func (w *pieceWriter) Finish(signature []byte) error {
	if w.hasEnded || w.stripeCount < w.header.StripeCount() {
		w.Abort()
		return fmt.Errorf("%w %s: unexpected signature at stripe %d", piece.ErrCorrupt, w.id, w.stripeCount)
	}
	w.hasEnded = true
	if err := w.digest.Verify(w.id, signature, w.store.options.Verifier); err != nil {
		w.discardRange()
		return errors.Join(err, w.store.dropPrefix(w.id))
	}
	if err := w.writeSection(signature); err != nil {
		w.discardRange()
		return err
	}
	w.isComplete = true
	w.queueForCommit(0)
	return nil
}

// Abort implements [piece.Writer].
func (w *pieceWriter) Abort() {
	if w.hasEnded {
		return
	}
	w.hasEnded = true
	var excessBytes int64
	if w.stripeCount == w.header.StripeCount() {
		// Only the signature is missing, but a range has at least one block.
		w.stripeCount, w.digest = w.stripeCount-1, w.previousDigest
		excessBytes = int64(w.header.SealedBlockSize(w.stripeCount)) + checksumBytes
	}
	if w.output.Err() != nil || w.stripeCount == 0 || w.resumed != nil && w.stripeCount == w.resumed.StripeCount {
		w.discardRange()
		return
	}
	w.queueForCommit(excessBytes)
}

// queueForCommit ends the writer without the last excessBytes that it wrote.
func (w *pieceWriter) queueForCommit(excessBytes int64) {
	w.extents = slices.Concat(w.extents, w.output.End(excessBytes))
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	delete(w.store.checkpoints, w)
	w.store.endedWriters = append(w.store.endedWriters, w)
}

// discardRange frees what the writer wrote, and leaves the prefix that it resumed as it was.
func (w *pieceWriter) discardRange() {
	var extents []pack.Extent
	if w.output != nil {
		extents = w.output.Abandon()
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	if w.store.revokeCheckpoints(w) {
		w.store.index.retiredExtents = append(w.store.index.retiredExtents, extents...)
	} else {
		w.store.heap.Release(extents)
	}
	if w.resumed != nil {
		w.resumed.isOpen = false
		if w.store.isObsolete(w.id) {
			w.store.index.retirePrefix(w.id)
		}
	}
}
