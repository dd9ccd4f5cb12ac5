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
	// scrubBytesPerCall, at one call a second, covers 2 TB in under six idle days.
	scrubBytesPerCall = 4 << 20
	// scrubSeekBytes is charged for each piece, which limits the seeks of a store of small pieces.
	scrubSeekBytes = 64 << 10
	// scrubPauseCalls separates two passes, so that a small store is not read continuously.
	scrubPauseCalls = 30
)

// A scrubber is the position of a pass over all pieces. It is not stored, because an idle relay
// does not write. Each pass has a new random order, so frequent restarts neglect no file.
type scrubber struct {
	mutex          sync.Mutex
	pauseCallCount int
	pendingFiles   []manifest.FileID
	pendingPieces  []piece.ID // of the current file
	stripe         int        // of pendingPieces[0]
}

// Maintain implements [piece.Store]. It finishes any reclamation, and on an idle store verifies
// the next 4 MiB of pieces and withdraws the damaged ones.
func (s *Store) Maintain(ctx context.Context, isIdle bool) error {
	err := s.reclaimSpace()
	if isIdle {
		err = errors.Join(err, s.scrubPieces(ctx))
	}
	return err
}

func (s *Store) scrubPieces(ctx context.Context) error {
	position := &s.scrubber
	position.mutex.Lock()
	defer position.mutex.Unlock()
	if len(position.pendingFiles)+len(position.pendingPieces) == 0 {
		s.beginScrubPass()
	}
	reader := s.heap.NewReader()
	defer reader.Close()
	for budgetBytes := scrubBytesPerCall; budgetBytes > 0 && ctx.Err() == nil && s.findScrubPiece(); {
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

// beginScrubPass queues every file, once the pause after the previous pass is over.
func (s *Store) beginScrubPass() {
	position := &s.scrubber
	if position.pauseCallCount > 0 {
		position.pauseCallCount--
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fileCount := len(s.index.files); fileCount > 0 {
		position.pendingFiles = slices.AppendSeq(make([]manifest.FileID, 0, fileCount), maps.Keys(s.index.files))
		position.pauseCallCount = scrubPauseCalls
	}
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
	for ; position.stripe <= stored.manifest.StripeCount(); position.stripe++ {
		if *budgetBytes <= 0 {
			return false, nil
		}
		section, err := stored.readSection(position.stripe)
		if err != nil {
			return false, s.handleReadError(stored.id, stored.extents, err)
		}
		*budgetBytes -= len(section)
	}
	return true, nil
}
