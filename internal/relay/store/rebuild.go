package store

import (
	"context"
	"fmt"
	"sync"
	"time"

	"courier/internal/format/piece"
	"courier/internal/relay/pack"
	"courier/internal/storage/vfs"
)

const (
	// defaultRebuildStepBytes is how much a rebuild reads between two saves of its position.
	defaultRebuildStepBytes = 32 << 20
	// idleRebuildStepCount is the number of steps in one call of Maintain while no contact needs the disk.
	idleRebuildStepCount = 32
)

// rebuilder is the state of the search for the pieces that a damaged index has lost. The store serves
// meanwhile. The search's position is in the index, so it resumes after a restart.
type rebuilder struct {
	mutex sync.Mutex // taken before commitMutex
	// failingSince is when the current step first met an error on a device that reads other bytes.
	failingSince time.Time
}

// IsRebuilding reports whether the store is still searching its packs for pieces.
func (s *Store) IsRebuilding() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.rebuildPosition != nil || s.hasUnreportedFinds
}

func (s *Store) continueRebuild(ctx context.Context, isIdle bool) error {
	stepCount := 1
	if isIdle {
		stepCount = idleRebuildStepCount
	}
	for ; stepCount > 0 && ctx.Err() == nil && s.IsRebuilding(); stepCount-- {
		if err := s.runRebuildStep(); err != nil {
			return fmt.Errorf("rebuild index: %w", err)
		}
	}
	return nil
}

// runRebuildStep searches the next part of the packs, and takes custody of the intact pieces in it.
func (s *Store) runRebuildStep() error {
	r := &s.rebuilder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.mutex.Lock()
	isScanComplete := s.index.rebuildPosition == nil
	s.mutex.Unlock()
	if isScanComplete { // the last step failed to sync the index
		return s.flushIndex()
	}
	skipsDeviceErrors := !r.failingSince.IsZero() && time.Since(r.failingSince) >= minBadSectorAge
	reader := s.heap.NewReader()
	defer reader.Close()
	var found []*storedPiece
	result, err := s.heap.Scan(s.options.rebuildStepBytes, skipsDeviceErrors, func(extents []pack.Extent) (bool, error) {
		reader.ExpectExtents(extents)
		stored, err := openStoredPiece(reader, extents)
		if err == nil {
			err = stored.copyRange(0, piece.DiscardWriter{})
		}
		if err == nil {
			found = append(found, stored)
		} else if isDamage(err) && (!vfs.IsUnreadable(err) || skipsDeviceErrors && s.heap.ProbeDevice()) {
			return false, nil
		}
		return err == nil, err
	})
	if err != nil {
		if !s.heap.ProbeDevice() {
			r.failingSince = time.Time{}
		} else if r.failingSince.IsZero() {
			r.failingSince = time.Now()
		}
		return err
	}
	r.failingSince = time.Time{}

	s.indexFoundPieces(found, result)
	if result.Next == nil {
		s.heap.EndQuarantine()
		s.options.Logger.Info("rebuilt the relay index")
	}
	return s.flushIndex()
}

func (s *Store) indexFoundPieces(found []*storedPiece, result pack.ScanResult) {
	s.commitMutex.Lock() // a concurrent sync must not report pieces whose records it has missed
	defer s.commitMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update := s.index.beginUpdate()
	for _, stored := range found {
		if s.isSettled(stored.id.File) || !s.heap.ClaimQuarantined(stored.extents) {
			continue
		}
		if update.addPiece(stored.manifest.Header, stored.id.Index, stored.extents) {
			s.unreported[stored.id.File] = s.unreported[stored.id.File].Union(piece.NewIndexSet(stored.id.Index))
			s.hasUnreportedFinds = true
		} else {
			s.heap.Release(stored.extents)
		}
	}
	update.logEntries()
	s.index.logRecord(encodeGeneration(max(s.index.generation, result.Generation)))
	s.index.logRecord(encodeRebuildPosition(result.Next))
}
