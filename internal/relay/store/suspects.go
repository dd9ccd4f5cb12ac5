package store

import (
	"errors"
	"time"

	"courier/internal/format/piece"
)

// A loose cable or a bus reset fails every read for some seconds, and a bad sector fails the same read
// for good. A piece that the device cannot read is therefore only a suspect at first.
const (
	// minBadSectorAge is how long a piece must keep failing while the disk reads other pieces.
	minBadSectorAge = 30 * time.Second
	// maxOutageDuration is how long it must keep failing while the disk reads nothing.
	maxOutageDuration = 10 * time.Minute
	// suspectRetryInterval separates the checks of one suspect.
	suspectRetryInterval = 10 * time.Second
)

type suspect struct {
	firstFailedAt, lastFailedAt time.Time
	// readCount is Store.intactReadCount at the last failure.
	readCount uint64
}

// confirmBadSector records a device error in a piece, and reports whether it has lasted long enough
// to give the piece up. The caller holds mutex.
func (s *Store) confirmBadSector(id piece.ID) bool {
	now, readCount := time.Now(), s.intactReadCount.Load()
	previous, isKnown := s.suspects[id]
	if !isKnown {
		previous.firstFailedAt = now
	}
	s.suspects[id] = suspect{previous.firstFailedAt, now, readCount}
	age := now.Sub(previous.firstFailedAt)
	return age >= maxOutageDuration || age >= minBadSectorAge && readCount != previous.readCount
}

// recheckSuspects reads suspects again, until one still fails. Those that are intact are cleared.
func (s *Store) recheckSuspects() error {
	for {
		id, other, isFound := s.selectSuspect()
		if !isFound {
			return nil
		}
		reader := s.heap.NewReader()
		_, _ = s.openPiece(reader, other) // Only its effect on intactReadCount matters.
		reader.Close()
		err := s.ReadPieces(id.File, []piece.Range{{Index: id.Index}}, func(piece.Range) piece.Writer { return piece.DiscardWriter{} })
		if err != nil && !errors.Is(err, piece.ErrNotFound) {
			return err
		}
		s.mutex.Lock()
		delete(s.suspects, id)
		s.mutex.Unlock()
	}
}

// selectSuspect returns a suspect that is due, and another piece with which to test the disk, if any.
func (s *Store) selectSuspect() (due, other piece.ID, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, suspect := range s.suspects {
		if time.Since(suspect.lastFailedAt) < suspectRetryInterval {
			continue
		}
		for entry := range s.index.iterateFiles() {
			for index := range entry.getIndexes().All() {
				if other := (piece.ID{File: entry.header.ID, Index: index}); other != id {
					return id, other, true
				}
			}
		}
		return id, piece.ID{}, true
	}
	return piece.ID{}, piece.ID{}, false
}
