package store

import (
	"cmp"
	"fmt"

	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/history/export"
	"courier/internal/storage/vfs"
)

// maxUncommittedFiles bounds the open descriptors, of which a file has up to four.
var maxUncommittedFiles = min(2*vfs.GetDescriptorShare(16), bundlePoolWorkers)

// PrepareFile implements [piece.Sink]. The pieces of a delivered or settled file are discarded.
func (s *Store) PrepareFile(m *manifest.Manifest) piece.CreateFunc {
	offer := &offerWriter{store: s}
	secret, err := m.Open(s.options.Key)
	if fileID := secret.GetFileID(m.Header); fileID != m.ID && (fileID.Station != m.ID.Station || !fileID.IsFile() || m.ID.IsFile()) {
		err = fmt.Errorf("receive file %s: %w: it cannot replace %s", m.ID, piece.ErrCorrupt, fileID)
	}
	if err == nil && secret.IsBundle() != m.ID.IsBundle() {
		err = fmt.Errorf("receive file %s: %w: only a bundle may have the ID of one", m.ID, piece.ErrCorrupt)
	}
	if isPlain := secret.Delta == nil && secret.Encoding.IsZero() && m.SizeBytes <= export.MaxBytes; err == nil && (secret.IsExport != m.ID.IsExport() || secret.IsExport && !isPlain) {
		err = fmt.Errorf("receive file %s: %w: only a plain export of up to %d bytes may have the ID of one", m.ID, piece.ErrCorrupt, export.MaxBytes)
	}
	if err == nil {
		offer.cipher, err = piece.NewCipher(m.Cipher, secret.Key)
	}
	return func(r piece.Range) (piece.Writer, error) {
		if err != nil {
			return nil, err
		}
		writer, err := s.createWriter(m, secret, offer, r)
		if staged, isStaged := writer.(*pieceWriter); isStaged {
			s.chains.makeRoomForPieces(staged.file.getBasisID())
		}
		return writer, err
	}
}

func (s *Store) createWriter(m *manifest.Manifest, secret manifest.Secret, offer *offerWriter, r piece.Range) (piece.Writer, error) {
	if err := r.Validate(m.Header); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.limitUncommitted(), s.checkInodes(m.ID)); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[m.ID]
	if file != nil && (!file.state.hasBlocks() || file.isAbandoned() || file.isMember()) || s.history.Contains(m.ID) || s.isSettled(m.ID) ||
		s.dependencies.acknowledgeIfReplaced(m.ID, secret.GetFileID(m.Header)) {
		return piece.DiscardWriter{}, nil
	}
	if file == nil {
		file = s.addFile(m.Header, secret)
		if s.options.Keys != nil {
			file.signerGeneration = s.options.Keys.FindSignerGeneration(m)
		}
	}
	if file.Header != m.Header {
		return nil, fmt.Errorf("receive file %s: header %+v differs from the staged header %+v", m.ID, m.Header, file.Header)
	}
	if r == (piece.Range{}) && file.IsEmpty() {
		offer.isSequential = true
	}
	p := file.GetOrAddPiece(r.Index)
	p.WriterCount++
	s.incomingBytes += file.PlainPieceBytes()
	return &pieceWriter{offerWriter: offer, file: file, piece: p, nextStripe: r.FirstStripe}, nil
}

// limitUncommitted returns once another file may have open payloads. That slows a link that is faster
// than the assemblies.
func (s *Store) limitUncommitted() error {
	s.mutex.Lock()
	for len(s.uncommitted) >= maxUncommittedFiles && len(s.filesByState[stateAssembling]) >= maxUncommittedFiles/2 {
		s.stateChanged.Wait()
	}
	isFull := len(s.uncommitted) >= maxUncommittedFiles
	s.mutex.Unlock()
	if isFull {
		return s.commitChanges()
	}
	return nil
}

// ListPrefixes implements [piece.Sink].
func (s *Store) ListPrefixes() []piece.Prefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var prefixes []piece.Prefix
	for _, files := range s.filesByState[:stateAssembling] { // The other states take no block, and can have tens of thousands of members.
		for id, file := range files {
			for _, r := range file.listResumable() {
				prefixes = append(prefixes, piece.Prefix{ID: piece.ID{File: id, Index: r.Index}, StripeCount: r.FirstStripe})
			}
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
	for _, p := range f.Pieces {
		if p.WriterCount > 0 || f.reported.Contains(p.Index) {
			continue
		}
		if blockCount := p.CountPrefixBlocks(staging.BlockWritten); blockCount > 0 && blockCount < len(p.Blocks) {
			ranges = append(ranges, piece.Range{Index: p.Index, FirstStripe: blockCount})
		}
	}
	return ranges
}
