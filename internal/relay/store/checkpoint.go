package store

import (
	"slices"

	"courier/internal/format/piece"
	"courier/internal/relay/pack"
)

// maxCheckpointExtentCount bounds the record that every commit repeats for an open piece.
const maxCheckpointExtentCount = 1 << 14

// A checkpoint is the progress of an open writer. Commit logs it as a prefix, so that a power loss
// costs only the blocks since then. The record takes effect at the next start: until then the
// extents belong to the writer, and the index in memory does not have them.
type checkpoint struct {
	writer      *pieceWriter
	stripeCount int
	digest      piece.Digest
	position    pack.Checkpoint
	synced      *pack.Writer // set by takeCheckpoints
}

// queueCheckpoint offers the blocks so far to the next Commit. A prefix never has the last block.
func (w *pieceWriter) queueCheckpoint() {
	if w.stripeCount == w.header.StripeCount() {
		return
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.store.checkpoints[w] = checkpoint{writer: w, stripeCount: w.stripeCount, digest: w.digest, position: w.output.GetCheckpoint()}
}

// takeCheckpoints returns the checkpoints that were queued since the last call. The caller holds mutex.
func (s *Store) takeCheckpoints() (taken []checkpoint) {
	for _, c := range s.checkpoints {
		c.synced = c.position.PrepareSync()
		taken = append(taken, c)
	}
	clear(s.checkpoints)
	return taken
}

// logCheckpoints queues the records of the checkpoints that were synced.
func (s *Store) logCheckpoints(checkpoints []checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range checkpoints {
		w, extents := c.writer, c.position.ListExtents()
		if w.resumed != nil {
			extents = slices.Concat(w.resumed.extents, extents)
		}
		if c.synced.Err() != nil || w.areCheckpointsRevoked || s.isObsolete(w.id) || len(extents) > maxCheckpointExtentCount {
			continue
		}
		if other := s.index.prefixes[w.id]; other != nil && other.StripeCount >= c.stripeCount {
			continue // a concurrent writer has left more
		}
		w.hasLoggedCheckpoint = true
		s.index.appendRecord(s.index.encodePrefix(w.id, c.stripeCount, c.digest, extents))
	}
}

// revokeCheckpoints makes the log agree with the index in memory about the prefix of w's piece. If it
// returns true, w's extents must not be reused before the log is synced. The caller holds mutex.
func (s *Store) revokeCheckpoints(w *pieceWriter) (wasLogged bool) {
	delete(s.checkpoints, w)
	w.areCheckpointsRevoked = true
	if w.hasLoggedCheckpoint {
		s.index.restatePrefix(w.id)
	}
	return w.hasLoggedCheckpoint
}
