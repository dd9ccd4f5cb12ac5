package store

import (
	"errors"
	"fmt"
	"io/fs"

	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/relay/pack"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// errIndexMismatch reports an index that is intact but contradicts the packs.
var errIndexMismatch = errors.New("index does not match the packs")

// recoverIndex sets s.index and s.heap, after a rebuild if the index cannot be trusted.
func (s *Store) recoverIndex() error {
	err := s.loadIndex()
	if !needsRebuild(err) {
		return err
	}
	s.options.Logger.Warn("rebuilding the relay index from the packs", "error", err)
	if err := s.rebuildIndex(); err != nil {
		return fmt.Errorf("rebuild index: %w", err)
	}
	return s.loadIndex()
}

func needsRebuild(err error) bool {
	return vfs.IsUnreadable(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, recordlog.ErrDamaged) ||
		errors.Is(err, wire.ErrMalformed) || errors.Is(err, errIndexMismatch)
}

func (s *Store) openHeap() (err error) {
	s.heap, err = pack.Open(pack.Options{
		FS:         s.options.FS,
		Directory:  s.getPath(packDirectoryName),
		QuotaBytes: s.options.QuotaBytes,
		PackBytes:  s.options.packBytes,
		GenerateID: s.options.generatePackID,
	})
	return err
}

func (s *Store) loadIndex() error {
	if err := s.openHeap(); err != nil {
		return err
	}
	s.index = newIndex()
	var scratch fileEntry
	log, recovery, err := recordlog.Open(s.options.FS, s.getPath(indexFileName), indexFormat,
		func(_ int64, record []byte) error { return s.index.applyRecord(record, &scratch) })
	if err != nil {
		return err
	}
	s.index.log, s.durableGeneration = log, s.index.generation
	if recovery.DamagedBytes > 0 {
		err = fmt.Errorf("%w: %d bytes fail their checksum", recordlog.ErrDamaged, recovery.DamagedBytes)
	} else {
		err = s.claimExtents()
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	return nil
}

// claimExtents tells the heap what the index references, and checks that the two agree.
func (s *Store) claimExtents() error {
	for id, prefix := range s.index.prefixes {
		// A crash can separate the record of a completed piece from the removal of its prefix.
		if s.index.getExtents(id) != nil || !s.heap.Claim(prefix.extents) {
			s.index.removePrefix(id)
		}
	}
	missingCount := s.claimPieces()
	if err := s.heap.FinishClaims(); err != nil {
		return fmt.Errorf("%w: %w", errIndexMismatch, err)
	}
	isOutdated, err := s.heap.FindNewerGeneration(s.index.generation)
	if isOutdated {
		return fmt.Errorf("%w: they were written after generation %d", errIndexMismatch, s.index.generation)
	}
	if missingCount > 0 {
		s.options.Logger.Warn("dropped pieces whose pack is missing or truncated", "piece_count", missingCount)
	}
	return err
}

// claimPieces claims every complete piece, and removes those that lie outside the pack files.
func (s *Store) claimPieces() (missingCount int) {
	var extents []pack.Extent
	for entry := range s.index.iterateFiles() {
		indexes := entry.getIndexes()
		if extents = entry.appendExtents(extents[:0], indexes); s.heap.Claim(extents) {
			continue
		}
		for index := range indexes.All() {
			if single := piece.NewIndexSet(index); !s.heap.Claim(entry.appendExtents(nil, single)) {
				s.index.removePieces(entry, single)
				missingCount++
			}
		}
	}
	return missingCount
}

// rebuildIndex replaces the index file with one that lists every intact piece in the packs.
// Prefixes are dropped. A crash leaves the old index or none, so the next start rebuilds again.
func (s *Store) rebuildIndex() error {
	if err := s.openHeap(); err != nil {
		return err
	}
	rebuilt, pieceCount := newIndex(), 0
	reader := s.heap.NewReader()
	defer reader.Close()
	generation, err := s.heap.Scan(func(extents []pack.Extent) (bool, error) {
		reader.ExpectExtents(extents)
		stored, err := openStoredPiece(reader, extents)
		if err == nil {
			err = stored.copyRange(0, piece.DiscardWriter{})
		}
		if isDamage(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if update := rebuilt.beginUpdate(); update.addPiece(stored.manifest.Header, stored.id.Index, extents) {
			update.logEntries()
			pieceCount++
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	rebuilt.generation = generation
	s.options.Logger.Info("scanned the relay packs", "piece_count", pieceCount)
	// On a full disk the new index needs the space of the old one.
	if err := vfs.RemoveIfExists(s.options.FS, s.getPath(indexFileName)); err != nil {
		return err
	}
	return recordlog.Write(s.options.FS, s.getPath(indexFileName), indexFormat, rebuilt.writeSnapshot)
}
