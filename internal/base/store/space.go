package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"

	"courier/internal/base/store/staging"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

const (
	// Pieces leave this much of the disk, at most, to logs, gossip and the directories of the output tree.
	maxLogReserveBytes = 64 << 20
	maxReserveInodes   = 1024
	// decodeReserveBytes is one stripe, which is all that decoding in place needs.
	decodeReserveBytes = manifest.DefaultK * manifest.DefaultBlockBytes
	// maxWindowStripes are decoded in place with one commit.
	maxWindowStripes = 16
)

// diskSpace is the state with which a file is decoded on a disk that has no room for it beside its parity.
type diskSpace struct {
	canPunchHoles bool       // constant once the store is open
	reserveMutex  sync.Mutex // held by the assembly that uses decodeReserveBytes or reserves space; taken before all other locks
}

// probeHolePunching changes nothing, because the hole is beyond the end of the journal.
func (s *Store) probeHolePunching() error {
	file, err := s.fs.OpenFile(s.layout.GetJournalPath(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	s.space.canPunchHoles = !errors.Is(file.PunchHole(s.journal.Size()+decodeReserveBytes, vfs.BulkAlignmentBytes), errors.ErrUnsupported)
	return file.Close()
}

// getAvailableSpace returns the free space of the output disk beyond the reserves.
func (s *Store) getAvailableSpace() (availableBytes int64, availableInodes uint64) {
	space, err := s.fs.GetSpace(s.layout.GetStagingDirectory())
	if err != nil {
		return 0, math.MaxUint64 // the next write reports the cause
	}
	availableBytes = max(0, space.FreeBytes-min(maxLogReserveBytes, space.TotalBytes/50)-s.expandingBytes.Load())
	if space.TotalInodes == 0 {
		return availableBytes, math.MaxUint64
	}
	return availableBytes, space.FreeInodes - min(space.FreeInodes, maxReserveInodes, space.TotalInodes/5)
}

// checkInodes fails if staging id as a new file could leave a delivery without inodes for its directories.
func (s *Store) checkInodes(id manifest.FileID) error {
	s.mutex.Lock()
	isStaged, unwrittenCount := s.files[id] != nil, len(s.unflushed)+s.runs.CountRunning() // each may create a payload
	s.mutex.Unlock()
	if isStaged {
		return nil
	}
	if _, availableInodes := s.getAvailableSpace(); availableInodes <= uint64(unwrittenCount) {
		return s.newInodeError()
	}
	return nil
}

func (s *Store) newInodeError() error {
	return fmt.Errorf("the disk of %s has too few free inodes: %w", s.layout.OutputDirectory, syscall.ENOSPC)
}

// GetUsage implements [piece.Store]. The reported free space includes the spare basis files. It leaves room for
// decoding, so admitted pieces can always complete their files. Without holes, that is one byte for each byte of parity.
func (s *Store) GetUsage() piece.Usage {
	availableBytes, availableInodes := s.getAvailableSpace()
	availableBytes += s.GetSpareBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usedBytes := s.dataBytes + s.parityBytes
	freeBytes := max(0, availableBytes-s.parityBytes) / 2
	switch {
	case availableInodes == 0:
		freeBytes = 0
	case s.space.canPunchHoles:
		freeBytes = max(freeBytes, availableBytes-decodeReserveBytes)
	}
	return piece.Usage{UsedBytes: usedBytes, QuotaBytes: min(s.options.QuotaBytes, usedBytes+freeBytes)}
}

// countRequiredBytes returns the available space with which GetUsage reports payloadBytes as free.
func (d *diskSpace) countRequiredBytes(payloadBytes int64) int64 {
	if d.canPunchHoles {
		return payloadBytes + min(payloadBytes, decodeReserveBytes)
	}
	return 2 * payloadBytes
}

// mustDecodeInPlace leaves a margin for the pieces that arrive during the decoding.
func (s *Store) mustDecodeInPlace() bool {
	availableBytes, _ := s.getAvailableSpace()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.space.canPunchHoles && availableBytes < 2*s.parityBytes
}

// decodeInPlace replaces a file's parity with the missing data blocks, a window of stripes at a time.
func (s *Store) decodeInPlace(file *stagedFile) error {
	for first := 0; first < file.StripeCount(); {
		end, err := s.decodeWindow(file, first)
		if errors.Is(err, staging.ErrTooFewBlocks) && first > 0 {
			s.discardAllBlocks(file) // its parity pieces are now partial, and leave no room for others
		}
		if err != nil {
			return err
		}
		first = end
	}
	return nil
}

// decodeWindow frees the parity of the stripes from first up to end once their data is durable.
func (s *Store) decodeWindow(file *stagedFile, first int) (end int, err error) {
	s.space.reserveMutex.Lock()
	defer s.space.reserveMutex.Unlock()
	availableBytes, _ := s.getAvailableSpace()
	windowStripes := min(max(1, availableBytes/2/file.StripeBytes()), maxWindowStripes)
	end = min(first+int(windowStripes), file.StripeCount())

	pieces := staging.SortDataFirst(s.listPieces(file))
	decoder := s.newDecoder(file, pieces)
	decoder.AddBlock = func(index uint8, stripe int, content []byte) { s.addDecodedBlock(file, index, stripe, content) }
	if err := decoder.ProcessStripes(s.lifetime, first, end); err != nil {
		return 0, err
	}
	if err := s.commitFiles(func(other *stagedFile) bool { return other == file }); err != nil {
		return 0, err
	}
	for _, p := range pieces {
		if p.Index >= file.K {
			err = cmp.Or(err, s.freeParity(file, p, first, end))
		}
	}
	return end, err
}

// addDecodedBlock records a written block as if it had been received.
func (s *Store) addDecodedBlock(file *stagedFile, index uint8, stripe int, content []byte) {
	_, sizeBytes := file.LocateData(index, stripe)
	checksum := piece.ComputeChecksum(content[:sizeBytes])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.state.hasBlocks() {
		s.setBlock(file, file.GetOrAddPiece(index), stripe, staging.Block{Checksum: checksum, State: staging.BlockWritten})
		s.markUncommitted(file)
	}
}

func (s *Store) freeParity(file *stagedFile, p *staging.Piece, first, end int) error {
	s.mutex.Lock()
	for stripe := first; stripe < end; stripe++ {
		s.setBlock(file, p, stripe, staging.Block{})
	}
	s.mutex.Unlock()
	_, offset, _ := file.LocateBlock(p, first)
	return file.Parity.Write(func(parity vfs.File) error {
		return parity.PunchHole(offset, max(1, file.PlainOffset(end)-file.PlainOffset(first))) // 0 is invalid
	})
}

func (s *Store) discardAllBlocks(file *stagedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range file.Pieces {
		for stripe := range p.Blocks {
			s.discardBlock(file, p, stripe)
		}
	}
}

// EvictFiles implements [piece.Evictor].
func (s *Store) EvictFiles(eviction piece.Eviction) (err error) {
	selected := custody.NewIDSet(eviction.Files...)
	s.mutex.Lock() // also during the removals, because a new piece would create payloads with the same names
	defer s.mutex.Unlock()
	for _, file := range s.files {
		isSelected := selected.Contains(file.ID) || file.ID != eviction.ForFile && file.state != stateHeld && file.FindCompletePieces(staging.BlockWritten).IsEmpty()
		if isSelected && s.isEvictable(file) {
			if file.state == statePostponed {
				s.setState(file, stateHeld) // See checkExpansionHold.
			}
			err = cmp.Or(err, s.evictFile(file, eviction.ForFile))
		}
	}
	return err
}

// isEvictable reports whether file is incomplete, held or without room to expand, and nothing is using its payloads.
// It requires mutex.
func (s *Store) isEvictable(file *stagedFile) bool {
	return (file.state <= stateHeld || s.awaitsExpansionSpace(file)) && !file.HasWriter() && file.accessCount == 0 && s.uncommitted[file.ID] == nil && !s.intents[file.ID]
}

// evictFile keeps a held file without its blocks, so that the base declines it until the hold ends. It requires mutex.
func (s *Store) evictFile(file *stagedFile, forFile manifest.FileID) error {
	s.options.Logger.Warn("staged file evicted to make room, its pieces will be pulled again",
		"file", file.ID, "pieces", file.reported.Len(), "for_file", forFile)
	if file.state == stateHeld {
		s.forgetBlocks(file)
		file.Pieces, file.early = nil, earlyExpansion{}
		file.reported = piece.IndexSet{}
		file.isJournaled = false
		if errors.Is(file.err, errAwaitsPrevious) { // Its pieces may keep the predecessor off the relays.
			s.dependencies.setUnusable(file, true)
		}
	} else {
		s.setState(file, stateRemoved)
	}
	s.options.Observer.EvictFile(file.ID)
	s.needsCompaction = true
	return file.removePayloads()
}
