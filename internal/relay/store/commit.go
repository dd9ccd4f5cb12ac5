package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/relay/pack"
)

// maxPrefixCount bounds the list that every contact exchanges. A cut contact leaves one prefix.
const maxPrefixCount = 64

// Commit implements [piece.Sink]. If the packs were synced and only the index was not, the pieces
// are kept, and reported by the next call that syncs the index. The blocks of open writers become
// durable too, and are a prefix after a restart.
func (s *Store) Commit(...manifest.FileID) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.mutex.Lock()
	writers, checkpoints := s.endedWriters, s.takeCheckpoints()
	s.endedWriters = nil
	s.mutex.Unlock()

	var outputs []*pack.Writer
	for _, w := range writers {
		outputs = append(outputs, w.output)
	}
	for _, c := range checkpoints {
		outputs = append(outputs, c.synced)
	}
	s.heap.Sync(outputs)
	var firstErr error
	for _, w := range s.indexWriters(writers) {
		if err := w.output.Err(); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("commit piece %s: %w", w.id, err)
		}
		w.discardRange()
	}
	s.logCheckpoints(checkpoints)
	return errors.Join(firstErr, s.syncIndex())
}

// indexWriters adds the pieces and prefixes of synced writers to the index. It returns the writers
// that failed or whose bytes are not needed.
func (s *Store) indexWriters(writers []*pieceWriter) (rejected []*pieceWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var completed, cut []*pieceWriter
	s.withdrawReplacedSuspects(writers)
	update := s.index.beginUpdate()
	for _, w := range writers {
		isUsable := w.output.Err() == nil && !s.isSettled(w.id.File)
		switch {
		case isUsable && !w.isComplete:
			cut = append(cut, w)
		case isUsable && update.addPiece(w.header, w.id.Index, w.extents):
			completed = append(completed, w)
		default:
			rejected = append(rejected, w)
		}
	}
	// Pieces are logged before their prefixes are removed, so that a crash keeps one of the two.
	update.logEntries()
	for _, w := range completed {
		s.unreported[w.id.File] = s.unreported[w.id.File].Union(piece.NewIndexSet(w.id.Index))
		if w.resumed != nil {
			s.index.removePrefix(w.id)
		} else {
			s.index.retirePrefix(w.id) // left by a concurrent writer
		}
		s.revokeCheckpoints(w)
	}
	for _, w := range cut {
		if !s.addPrefix(w) {
			rejected = append(rejected, w)
		}
	}
	if len(rejected) < len(writers) {
		s.index.logRecord(encodeGeneration(s.index.generation + 1))
	}
	return rejected
}

// isObsolete reports whether a prefix of id has no use. The caller holds mutex.
func (s *Store) isObsolete(id piece.ID) bool {
	return s.isSettled(id.File) || s.index.getExtents(id) != nil
}

// addPrefix indexes the blocks of a cut writer, unless they have no use. The caller holds mutex.
func (s *Store) addPrefix(w *pieceWriter) bool {
	if s.isObsolete(w.id) || len(w.extents) > maxFileExtentCount {
		return false
	}
	if s.index.prefixes[w.id] != w.resumed && !s.index.retirePrefix(w.id) {
		return false // a concurrent writer is extending another prefix of the piece
	}
	if w.resumed == nil && len(s.index.prefixes) >= maxPrefixCount {
		byAge := slices.SortedFunc(maps.Values(s.index.prefixes), func(a, b *prefixEntry) int { return cmp.Compare(a.generation, b.generation) })
		for _, oldest := range byAge[:len(byAge)-maxPrefixCount+1] {
			s.index.retirePrefix(oldest.ID)
		}
	}
	s.index.logRecord(s.index.encodePrefix(w.id, w.stripeCount, w.digest, w.extents))
	return true
}

// flushIndex is syncIndex for a caller that holds no lock.
func (s *Store) flushIndex() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.syncIndex()
}

// syncIndex makes the index durable, then reports the pieces that it gained and frees the extents
// that it lost. It does no I/O if nothing changed. The caller holds commitMutex.
func (s *Store) syncIndex() error {
	s.mutex.Lock()
	retiredCount, syncLog := len(s.index.retiredExtents), s.index.log.Sync
	if len(s.unreported) > 0 {
		syncLog = s.index.log.SyncWithMarker
	}
	s.mutex.Unlock()
	if err := syncLog(); err != nil {
		return err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durableGeneration = s.index.generation
	s.heap.Release(s.index.retiredExtents[:retiredCount])
	s.index.retiredExtents = s.index.retiredExtents[retiredCount:]
	for id, added := range s.unreported {
		entry := s.index.getFile(id)
		if held := added.Intersect(entry.getIndexes()); !held.IsEmpty() {
			s.options.Observer.AddPieces(entry.header, held)
		}
	}
	clear(s.unreported)
	if s.hasUnreportedFinds {
		s.hasUnreportedFinds = false
		s.options.OnPiecesFound()
	}
	return nil
}
