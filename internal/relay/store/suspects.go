package store

import (
	"errors"
	"time"

	"courier/internal/format/piece"
	"courier/internal/relay/pack"
	"courier/internal/storage/vfs"
)

// A loose cable or a bus reset fails every read for some time, and a bad sector fails the same read
// for good. A piece that the device cannot read is therefore only a suspect at first.
const (
	// minBadSectorAge is how long a piece must keep failing while the device reads other bytes.
	minBadSectorAge = 30 * time.Second
	// maxOutageDuration is how long a suspect stays in the holdings while the device reads nothing. Its
	// bytes stay for the whole outage.
	maxOutageDuration = 10 * time.Minute
	// suspectRetryInterval separates the checks of one suspect.
	suspectRetryInterval = 10 * time.Second
)

type suspect struct {
	firstFailedAt time.Time
	// lastCheckedAt ignores the reads of contacts, whose retries would postpone the next check.
	lastCheckedAt time.Time
	// isUnlisted is set while the piece is in the index but removed from the observer.
	isUnlisted bool
}

// CountSuspects returns the number of pieces that failed a read and may still be intact.
func (s *Store) CountSuspects() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.suspects)
}

// addSuspect records a device error in a piece. The caller holds mutex.
func (s *Store) addSuspect(id piece.ID) {
	if _, isKnown := s.suspects[id]; !isKnown {
		now := time.Now()
		s.suspects[id] = suspect{firstFailedAt: now, lastCheckedAt: now}
	}
}

// recheckSuspects reads suspects again, until one stays undecided. Those that are intact are cleared.
func (s *Store) recheckSuspects() error {
	for {
		id, isFound := s.selectSuspect()
		if !isFound {
			return nil
		}
		ranges := []piece.Range{{Index: id.Index}}
		extents := s.listExtents(id.File, ranges)
		wasDeviceReadable := s.heap.ProbeDevice(extents...)
		err := s.ReadPieces(id.File, ranges, func(piece.Range) piece.Writer { return piece.DiscardWriter{} })
		if err == nil || errors.Is(err, piece.ErrNotFound) {
			s.clearSuspect(id)
		} else if !vfs.IsUnreadable(err) || !s.confirmBadSector(id, wasDeviceReadable && s.heap.ProbeDevice(extents...), err) {
			return err
		}
	}
}

// confirmBadSector withdraws a suspect that has failed again with cause, and reports true, if the device
// has read other bytes for minBadSectorAge. isDeviceReadable is the result of the probes around that read.
func (s *Store) confirmBadSector(id piece.ID, isDeviceReadable bool, cause error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isDeviceReadable {
		s.lastOutageAt = time.Now()
	}
	entry, isSuspect := s.suspects[id]
	switch age := time.Since(entry.firstFailedAt); {
	case !isSuspect || s.index.getExtents(id) == nil:
	case min(age, time.Since(s.lastOutageAt)) >= minBadSectorAge:
		s.withdrawPiece(id, cause)
		return true
	case age >= maxOutageDuration && !entry.isUnlisted:
		entry.isUnlisted = true
		s.suspects[id] = entry
		s.options.Observer.RemovePieces(id.File, piece.NewIndexSet(id.Index))
	}
	return false
}

// clearSuspect forgets a suspect that is intact or gone. Open contacts offer an intact one again.
func (s *Store) clearSuspect(id piece.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index.getExtents(id) != nil {
		s.options.Observer.AddPieces(s.index.getFile(id.File).header, piece.NewIndexSet(id.Index))
		s.options.OnPiecesFound()
	}
	delete(s.suspects, id)
}

// withdrawReplacedSuspects deletes the unlisted pieces of which writers have synced a new copy. The
// caller holds mutex.
func (s *Store) withdrawReplacedSuspects(writers []*pieceWriter) {
	for _, w := range writers {
		if s.suspects[w.id].isUnlisted && w.isComplete && w.output.Err() == nil && s.index.getExtents(w.id) != nil {
			s.withdrawPiece(w.id, pack.ErrUnreadable)
		}
	}
}

// selectSuspect returns the suspect that has waited longest for its check, if that is due, and records the check.
func (s *Store) selectSuspect() (due piece.ID, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earliest := time.Now().Add(-suspectRetryInterval)
	for id, entry := range s.suspects {
		if !entry.lastCheckedAt.After(earliest) {
			due, earliest, isFound = id, entry.lastCheckedAt, true
		}
	}
	if entry := s.suspects[due]; isFound {
		entry.lastCheckedAt = time.Now()
		s.suspects[due] = entry
	}
	return due, isFound
}
