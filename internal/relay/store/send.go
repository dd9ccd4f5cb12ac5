package store

import (
	"errors"
	"fmt"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/relay/pack"
	"courier/internal/storage/vfs"
)

// GetManifest reads the manifest from the first intact piece of the file. If there is none, the
// error wraps [piece.ErrNotFound].
func (s *Store) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	reader := s.heap.NewReader()
	defer reader.Close()
	lastErr := fmt.Errorf("file %s: %w", id, piece.ErrNotFound)
	for index := range s.getIndexes(id).All() {
		stored, err := s.openPiece(reader, piece.ID{File: id, Index: index})
		if err == nil {
			return stored.manifest, nil
		}
		if !errors.Is(err, piece.ErrNotFound) {
			lastErr = err
		}
	}
	return nil, lastErr
}

// PrefetchPieces implements [piece.Prefetcher].
func (s *Store) PrefetchPieces(id manifest.FileID, indexes piece.IndexSet) {
	var ranges []piece.Range
	for index := range indexes.All() {
		ranges = append(ranges, piece.Range{Index: index})
	}
	reader := s.heap.NewReader()
	defer reader.Close()
	reader.PrefetchExtents(s.listExtents(id, ranges))
}

// ReadPieces implements [piece.Source]. It checks every block before passing it on. A damaged piece
// is withdrawn from custody, and the error wraps both [piece.ErrNotFound] and the damage.
func (s *Store) ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	reader := s.heap.NewReader()
	defer reader.Close()
	reader.ExpectExtents(s.listExtents(id, ranges))
	for _, r := range ranges {
		stored, err := s.openPiece(reader, piece.ID{File: id, Index: r.Index})
		if err != nil {
			return err
		}
		if err := r.Validate(stored.manifest.Header); err != nil {
			return err
		}
		if err := stored.copyRange(r.FirstStripe, open(r)); errors.As(err, new(readError)) {
			return s.handleReadError(stored.id, stored.extents, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) listExtents(id manifest.FileID, ranges []piece.Range) (extents []pack.Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range ranges {
		extents = append(extents, s.index.getExtents(piece.ID{File: id, Index: r.Index})...)
	}
	return extents
}

func (s *Store) getIndexes(id manifest.FileID) piece.IndexSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.getFile(id).getIndexes()
}

func (s *Store) openPiece(reader *pack.Reader, id piece.ID) (*storedPiece, error) {
	s.mutex.Lock()
	extents := s.index.getExtents(id)
	s.mutex.Unlock()
	if extents == nil {
		return nil, fmt.Errorf("piece %s: %w", id, piece.ErrNotFound)
	}
	stored, err := openStoredPiece(reader, extents)
	if err == nil && stored.id != id {
		err = fmt.Errorf("%w: its extents hold piece %s", piece.ErrCorrupt, stored.id)
	}
	if err != nil {
		return nil, s.handleReadError(id, extents, err)
	}
	return stored, nil
}

// handleReadError withdraws the piece that was read from extents if err reports wrong or missing bytes,
// and makes it a suspect after a device error. The result wraps piece.ErrNotFound if the store no longer has that copy.
func (s *Store) handleReadError(id piece.ID, extents []pack.Extent, err error) error {
	if !isDamage(err) {
		return fmt.Errorf("read piece %s: %w", id, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(s.index.getExtents(id), extents) {
		return fmt.Errorf("piece %s was removed during the read: %w", id, piece.ErrNotFound)
	}
	if vfs.IsUnreadable(err) {
		s.addSuspect(id)
		return fmt.Errorf("read piece %s: %w", id, err)
	}
	s.withdrawPiece(id, err)
	return fmt.Errorf("piece %s is %w: withdrawn: %w", id, piece.ErrNotFound, err)
}

// withdrawPiece deletes a stored piece that has failed with cause. The caller holds mutex.
func (s *Store) withdrawPiece(id piece.ID, cause error) {
	delete(s.suspects, id)
	indexes := piece.NewIndexSet(id.Index)
	s.index.retiredExtents = append(s.index.retiredExtents, s.index.removePieces(s.index.getFile(id.File), indexes)...)
	s.options.Observer.RemovePieces(id.File, indexes)
	s.options.Logger.Warn("withdrew a damaged piece", "piece", id.String(), "error", cause)
}
