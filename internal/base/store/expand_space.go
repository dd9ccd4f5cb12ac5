package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"courier/internal/format/display"
	"courier/internal/format/manifest"
)

var errNoExpansionSpace = fmt.Errorf("no room to expand the file: %w", syscall.ENOSPC)

// reserveSpace sets e.isConsuming and e.reservedBytes.
func (e *expansion) reserveSpace() error {
	s := e.store
	s.space.reserveMutex.Lock()
	defer s.space.reserveMutex.Unlock()
	availableBytes, _ := s.getAvailableSpace()
	requiredBytes := e.file.getContentBytes() - e.writtenBytes
	if e.writtenBytes > 0 && requiredBytes+e.file.basisBytes > availableBytes { // A payload is consumed from its start.
		if err := e.content.Truncate(0); err != nil {
			return err
		}
		availableBytes, _ = s.getAvailableSpace()
		requiredBytes, e.writtenBytes, e.submittedBytes = e.file.getContentBytes(), 0, 0
	}
	if e.isConsuming = requiredBytes+e.file.basisBytes > availableBytes && s.space.canPunchHoles && !e.file.isMember(); e.isConsuming {
		requiredBytes -= e.file.SizeBytes
	}
	if err := s.makeRoomFrom(availableBytes, e.file, requiredBytes+e.file.basisBytes); err != nil {
		e.file.expansionBytes = requiredBytes + e.file.basisBytes + e.file.SizeBytes
		return err
	}
	e.file.expansionBytes = 0
	e.reservedBytes = requiredBytes
	s.expandingBytes.Add(requiredBytes)
	return nil
}

// makeRoom makes requiredBytes available to the assembly of file. Admission knows only the sizes of payloads, so
// staging can fill with files of which none has room for its content. Some are then evicted.
func (s *Store) makeRoom(file *stagedFile, requiredBytes int64) error {
	availableBytes, _ := s.getAvailableSpace()
	return s.makeRoomFrom(availableBytes, file, requiredBytes)
}

// makeRoomFrom is makeRoom for a caller that has just read the available space.
func (s *Store) makeRoomFrom(availableBytes int64, file *stagedFile, requiredBytes int64) error {
	if availableBytes < requiredBytes {
		availableBytes = s.chains.reclaimSpace(requiredBytes, file.getBasisID())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if requiredBytes > availableBytes {
		victims := s.chooseVictims(file, requiredBytes-availableBytes)
		if victims == nil {
			return fmt.Errorf("%w: %s required, %s available", errNoExpansionSpace, display.FormatBytes(requiredBytes), display.FormatBytes(availableBytes))
		}
		for _, victim := range victims {
			if err := s.evictFile(victim, file.ID); err != nil {
				return err
			}
		}
	}
	if errors.Is(file.err, errNoExpansionSpace) {
		file.err = nil
	}
	return nil
}

// chooseVictims returns the smallest of the evictable files, and of those that wait for room to expand,
// that together hold missingBytes. It returns nil if all of them hold less. It requires mutex.
func (s *Store) chooseVictims(forFile *stagedFile, missingBytes int64) []*stagedFile {
	if forFile.state == stateRemoved {
		return nil
	}
	var candidates []*stagedFile
	stagedBytes := map[*stagedFile]int64{}
	for _, file := range s.files {
		isWaiting := (file.state == statePostponed || file.state == stateAssembling) && errors.Is(file.err, errNoExpansionSpace)
		if file != forFile && (s.isEvictable(file) || isWaiting && !file.HasWriter() && !s.intents[file.ID]) && !file.IsEmpty() {
			candidates = append(candidates, file)
			stagedBytes[file] = file.CountStagedBytes()
		}
	}
	slices.SortFunc(candidates, func(a, b *stagedFile) int {
		return cmp.Or(cmp.Compare(stagedBytes[a], stagedBytes[b]), b.ID.Compare(a.ID))
	})
	for i, file := range candidates {
		if missingBytes -= stagedBytes[file]; missingBytes <= 0 {
			return candidates[:i+1]
		}
	}
	return nil
}

// awaitsExpansionSpace reports a complete file that admission may evict as if it were held. An unusable delta
// stays, because its station is replacing it. It requires mutex.
func (s *Store) awaitsExpansionSpace(file *stagedFile) bool {
	return file.state == statePostponed && errors.Is(file.err, errNoExpansionSpace) && file.expansionBytes > 0 &&
		!s.intents[file.ID] && s.dependencies.unusable[file.ID] == nil
}

// checkExpansionHold keeps such a file held after its eviction until it could be expanded. Two of them would
// otherwise evict each other for as long as a contact lasts. It requires mutex.
func (s *Store) checkExpansionHold(file *stagedFile) error {
	if file.state != stateHeld || !errors.Is(file.err, errNoExpansionSpace) || file.isDecodable() {
		return nil
	}
	availableBytes, _ := s.getAvailableSpace()
	missingBytes := file.expansionBytes - file.CountStagedBytes() - availableBytes - s.GetSpareBytes()
	if missingBytes <= 0 || missingBytes <= s.dataBytes+s.parityBytes && s.chooseVictims(file, missingBytes) != nil {
		return nil
	}
	return file.err
}

// retryEvictedExpansions ends the holds of checkExpansionHold for which the disk now has room.
func (s *Store) retryEvictedExpansions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waiting := maps.Clone(s.filesByState[stateHeld])
	maps.DeleteFunc(waiting, func(_ manifest.FileID, file *stagedFile) bool { return !errors.Is(file.err, errNoExpansionSpace) })
	for _, file := range waiting.listSorted() {
		s.startAssemblyIfReady(file)
	}
}
