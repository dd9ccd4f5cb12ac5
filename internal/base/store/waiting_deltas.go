package store

import (
	"errors"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// isWaitingDelta requires Store.mutex.
func (f *stagedFile) isWaitingDelta() bool {
	return f.state == stateHeld && f.secret.Delta.HasReference() && (errors.Is(f.err, errAwaitsPrevious) || errors.Is(f.err, errUnusable))
}

// ListWaitingDeltas returns the complete deltas that lack earlier content. A station that has lost its store cannot
// tell which of its payloads are deltas, or what they need.
func (s *Store) ListWaitingDeltas() (deltas []custody.WaitingDelta) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.filesByState[stateHeld].listSorted() {
		if !file.isWaitingDelta() {
			continue
		}
		needed := file.secret.Delta.Previous
		awaitsOperator := needed != (manifest.FileID{}) && !s.isSettled(needed) && !s.dependencies.isAcked(needed) && s.options.Restore.IsHeld(needed)
		deltas = append(deltas, custody.WaitingDelta{ID: file.ID, Needed: needed, IsUnusable: file.lacksContent && !awaitsOperator})
	}
	return deltas
}
