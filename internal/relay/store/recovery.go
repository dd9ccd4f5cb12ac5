package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/relay/pack"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// errIndexMismatch reports an index that is intact but contradicts the packs.
var errIndexMismatch = errors.New("index does not match the packs")

// recoverIndex sets s.index and s.heap. If the index cannot be trusted, it keeps what it can of it and
// begins a rebuild.
func (s *Store) recoverIndex() error {
	err := s.loadIndex()
	if !needsRebuild(err) {
		return err
	}
	s.options.Logger.Warn("rebuilding the relay index from the packs", "error", err)
	if err := s.salvageIndex(errors.Is(err, recordlog.ErrDamaged)); err != nil {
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
	if packIDs := s.heap.FinishClaims(); len(packIDs) > 0 {
		return fmt.Errorf("%w: pieces overlap in pack %08x", errIndexMismatch, packIDs[0])
	}
	if s.index.rebuildPosition != nil {
		return nil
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

// salvageIndex replaces the index file with one whose rebuild is at its start. With keepsEntries, the
// new index has the pieces that s.index has loaded, so that the rebuild reads only the space between
// them. Prefixes are dropped. A crash leaves the old index or none.
func (s *Store) salvageIndex(keepsEntries bool) error {
	if !keepsEntries || s.index == nil {
		s.index = newIndex()
	}
	s.index.log, s.index.rebuildPosition = nil, &pack.Position{}
	clear(s.index.prefixes)
	if err := s.openHeap(); err != nil {
		return err
	}
	s.claimPieces()
	// Entries overlap if the record of a removal is lost. The rebuild finds out which is stale.
	conflictingPackIDs := s.heap.FinishClaims()
	for entry := range s.index.iterateFiles() {
		if slices.ContainsFunc(entry.extents, func(extent pieceExtent) bool { return slices.Contains(conflictingPackIDs, extent.PackID) }) {
			s.index.setFileRecord(entry.header.ID, nil)
		}
	}
	// On a full disk the new index needs the space of the old one.
	if err := vfs.RemoveIfExists(s.options.FS, s.getPath(indexFileName)); err != nil {
		return err
	}
	return recordlog.Write(s.options.FS, s.getPath(indexFileName), indexFormat, s.index.writeSnapshot)
}
