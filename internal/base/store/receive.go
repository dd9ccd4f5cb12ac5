package store

import (
	"fmt"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

const (
	// maxTaskCount bounds the runs whose writes or assembly are still running.
	maxTaskCount = 128
	// maxUncommittedFiles bounds the open descriptors.
	maxUncommittedFiles = 1024
)

// PrepareFile implements [piece.Sink]. The pieces of a delivered or settled file are discarded.
func (s *Store) PrepareFile(m *manifest.Manifest) piece.CreateFunc {
	offer := &offerWriter{store: s}
	secret, err := m.Open(s.options.Key)
	if err == nil {
		offer.cipher, err = piece.NewCipher(m.Cipher, secret.Key)
	}
	return func(r piece.Range) (piece.Writer, error) {
		if err != nil {
			return nil, err
		}
		return s.createWriter(m, secret, offer, r)
	}
}

func (s *Store) createWriter(m *manifest.Manifest, secret manifest.Secret, offer *offerWriter, r piece.Range) (piece.Writer, error) {
	if err := r.Validate(m.Header); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	uncommittedCount := len(s.changed)
	s.mutex.Unlock()
	if uncommittedCount >= maxUncommittedFiles {
		if err := s.commitChanges(); err != nil {
			return nil, err
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unlogged[m.ID] != nil || s.history.Contains(m.ID) || s.isSettled(m.ID) {
		return piece.DiscardWriter{}, nil
	}
	file := s.files[m.ID]
	if file == nil {
		file = s.newStagedFile(m.Header, secret)
		s.files[m.ID] = file
	}
	if file.Header != m.Header {
		return nil, fmt.Errorf("receive file %s: header %+v differs from the staged header %+v", m.ID, m.Header, file.Header)
	}
	if r == (piece.Range{}) && file.isEmpty() {
		check, err := manifest.NewHashCheck(file.Header, &file.secret)
		if err != nil {
			return nil, err
		}
		file.arrivalHash = &arrivalHash{HashCheck: check}
		offer.arrivalHash = file.arrivalHash
	}
	p := file.getOrAddPiece(r.Index)
	p.writerCount++
	return &pieceWriter{offerWriter: offer, file: file, piece: p, nextStripe: r.FirstStripe}, nil
}

// markChanged requires mutex.
func (s *Store) markChanged(file *stagedFile) {
	if !file.isDetached {
		s.changed[file.ID] = file
	}
}

// ListPrefixes implements [piece.Sink].
func (s *Store) ListPrefixes() []piece.Prefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var prefixes []piece.Prefix
	for id, file := range s.files {
		for _, r := range file.listResumable() {
			prefixes = append(prefixes, piece.Prefix{ID: piece.ID{File: id, Index: r.Index}, StripeCount: r.FirstStripe})
		}
	}
	return prefixes
}

// ListResumable implements [piece.Sink].
func (s *Store) ListResumable(id manifest.FileID) []piece.Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := s.files[id]; file != nil {
		return file.listResumable()
	}
	return nil
}

func (f *stagedFile) listResumable() []piece.Range {
	var ranges []piece.Range
	for _, p := range f.pieces {
		if p.writerCount > 0 || f.reported.Contains(p.index) {
			continue
		}
		if blockCount := p.countPrefixBlocks(blockWritten); blockCount > 0 && blockCount < len(p.blocks) {
			ranges = append(ranges, piece.Range{Index: p.index, FirstStripe: blockCount})
		}
	}
	return ranges
}
