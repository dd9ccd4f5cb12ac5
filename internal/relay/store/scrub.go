package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/relay/pack"
)

const (
	// scrubPassCalls spreads one pass over a week of idle time, at one call a second.
	scrubPassCalls = 7 * 24 * 3600
	// A batch of reads is a minute's share of a pass, within these limits. Each batch wastes some read-ahead.
	minScrubBatchBytes = 4 << 20
	maxScrubBatchBytes = 64 << 20
	// scrubSeekBytes is charged to the batch for each piece, which limits the seeks in a store of small pieces.
	scrubSeekBytes = 64 << 10
)

// A scrubber is the position of a pass over all pieces. It is not stored, because an idle relay
// does not write. Each pass has a new random order, so frequent restarts neglect no file.
type scrubber struct {
	mutex sync.Mutex
	// advanceBytes is how far the scrub is ahead of its pace.
	advanceBytes  float64
	pendingFiles  []manifest.FileID
	pendingPieces []piece.ID // of the current file
	stripe        int        // of pendingPieces[0]
}

// Maintain implements [piece.Store]. It finishes any reclamation and continues any rebuild. An idle
// store verifies all its pieces once a week, and withdraws the damaged ones.
func (s *Store) Maintain(ctx context.Context, isIdle bool) error {
	err := errors.Join(s.continueRebuild(ctx, isIdle), s.recheckSuspects(), s.reclaimSpace())
	if isIdle && err == nil {
		err = s.scrubPieces(ctx)
	}
	return err
}

func (s *Store) scrubPieces(ctx context.Context) error {
	position := &s.scrubber
	position.mutex.Lock()
	defer position.mutex.Unlock()
	bytesPerCall := float64(s.heap.GetUsedBytes()) / scrubPassCalls
	position.advanceBytes = max(position.advanceBytes-bytesPerCall, 0)
	if position.advanceBytes > 0 {
		return nil
	}
	if len(position.pendingFiles)+len(position.pendingPieces) == 0 {
		s.beginScrubPass()
	}
	reader := s.heap.NewReader()
	defer reader.Close()
	budgetBytes := int(min(max(60*bytesPerCall, minScrubBatchBytes), maxScrubBatchBytes))
	for budgetBytes > 0 && ctx.Err() == nil && s.findScrubPiece() {
		budgetBytes -= scrubSeekBytes
		isDone, err := s.scrubSections(reader, &budgetBytes)
		if isDone || err != nil {
			position.pendingPieces, position.stripe = position.pendingPieces[1:], 0
		}
		if err != nil && !errors.Is(err, piece.ErrNotFound) {
			return err
		}
	}
	return nil
}

// beginScrubPass queues every file.
func (s *Store) beginScrubPass() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scrubber.pendingFiles = slices.AppendSeq(make([]manifest.FileID, 0, len(s.index.files)), maps.Keys(s.index.files))
}

// findScrubPiece fills pendingPieces. It returns false at the end of the pass.
func (s *Store) findScrubPiece() bool {
	position := &s.scrubber
	for len(position.pendingPieces) == 0 && len(position.pendingFiles) > 0 {
		id := position.pendingFiles[0]
		position.pendingFiles = position.pendingFiles[1:]
		for index := range s.getIndexes(id).All() {
			position.pendingPieces = append(position.pendingPieces, piece.ID{File: id, Index: index})
		}
	}
	return len(position.pendingPieces) > 0
}

// scrubSections verifies the current piece until its end or that of budgetBytes.
func (s *Store) scrubSections(reader *pack.Reader, budgetBytes *int) (isDone bool, err error) {
	position := &s.scrubber
	stored, err := s.openPiece(reader, position.pendingPieces[0])
	if err != nil {
		return false, err
	}
	reader.ExpectExtents(stored.extents)
	position.advanceBytes += float64(stored.preambleBytes)
	for ; position.stripe <= stored.manifest.StripeCount(); position.stripe++ {
		if *budgetBytes <= 0 {
			return false, nil
		}
		section, err := stored.readSection(position.stripe)
		if err != nil {
			return false, s.handleReadError(stored.id, stored.extents, err)
		}
		*budgetBytes -= len(section)
		position.advanceBytes += float64(len(section))
	}
	return true, nil
}
