package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"slices"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

const (
	// After a hash mismatch, random subsets are tried until either limit is reached.
	maxRandomSubsets     = 1000
	maxRandomSubsetBytes = 4 << 30
)

var (
	errHashMismatch = errors.New("the pieces do not decode to the file's SHA-256")
	errTooFewBlocks = errors.New("a stripe has fewer than k intact blocks")
)

// isReadyForAssembly requires mutex.
func (s *Store) isReadyForAssembly(file *stagedFile) bool {
	return file.needsAssembly && !file.isVerified && !s.isUnconfirmed.Load() && file.isDecodable()
}

// assembleIfReady verifies a file that has enough blocks, so that the next commit delivers it.
func (s *Store) assembleIfReady(file *stagedFile) error {
	s.mutex.Lock()
	isReady := s.isReadyForAssembly(file)
	file.needsAssembly = file.needsAssembly && !isReady
	s.mutex.Unlock()
	if !isReady {
		return nil
	}
	file.ioMutex.Lock()
	defer file.ioMutex.Unlock()
	s.mutex.Lock()
	pieces, syncFailureCount, isVerified := slices.Clone(file.pieces), file.syncFailureCount, file.isVerified
	isHashed := file.takeArrivalHash()
	s.mutex.Unlock()
	if isVerified {
		return nil
	}
	err := s.assembleFile(file, pieces, isHashed)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.isDetached || s.lifetime.Err() != nil {
		return nil
	}
	s.markChanged(file)
	if err == nil && file.syncFailureCount != syncFailureCount {
		err = errors.New("an fsync failed during assembly")
	}
	switch {
	case err == nil:
		file.isVerified = true
		delete(s.mismatched, file.ID)
	case errors.Is(err, errTooFewBlocks):
		delete(s.failures, file.ID)
	case errors.Is(err, errHashMismatch):
		delete(s.failures, file.ID)
		s.mismatched[file.ID] = file
		extraCount := max(file.findCompletePieces(blockWritten).Len()-int(file.K), 0) + 1
		s.options.Logger.Warn("hash mismatch, pulling another piece", "file", file.ID, "extra_pieces", extraCount)
		s.options.Observer.RequireExtraPieces(file.ID, extraCount)
	default:
		return s.postponeDelivery(file, fmt.Errorf("assemble: %w", err))
	}
	return nil
}

// takeArrivalHash reports whether the whole file had its SHA-256 as it arrived, and has lost no block. Every
// later assembly reads the file. It requires ioMutex exclusively, and Store.mutex.
func (f *stagedFile) takeArrivalHash() bool {
	hash := f.arrivalHash
	f.arrivalHash = nil
	return hash != nil && hash.writtenBytes == f.SizeBytes && f.isDecodable() && !f.data.hasLostWrites() && hash.Matches()
}

// assembleFile makes file.data the complete file, with its final attributes.
func (s *Store) assembleFile(file *stagedFile, pieces []*stagedPiece, isHashed bool) (err error) {
	if !isHashed {
		dataFirst := slices.SortedFunc(slices.Values(pieces), func(a, b *stagedPiece) int { return cmp.Compare(a.index, b.index) })
		err = s.decodeFile(file, dataFirst, storeDecodedBlocks)
	}
	if errors.Is(err, errHashMismatch) && len(pieces) > int(file.K) {
		err = s.decodeOtherSubsets(file, pieces)
	}
	if err != nil {
		return err
	}
	return file.data.write(func(data vfs.File) error { return s.setAttributes(file, data) })
}

// decodeOtherSubsets overwrites received data blocks, so it writes only from a subset that has
// produced the right hash, and only once that subset is durable.
func (s *Store) decodeOtherSubsets(file *stagedFile, pieces []*stagedPiece) error {
	randomCount := int(min(maxRandomSubsets, maxRandomSubsetBytes/(file.SizeBytes+1)))
	for order := range generateOrders(pieces, int(file.K), randomCount) {
		err := s.decodeFile(file, order, discardDecodedBlocks)
		if errors.Is(err, errHashMismatch) {
			continue
		}
		if err == nil {
			err = s.commitChanges()
		}
		if err != nil {
			return err
		}
		return s.decodeFile(file, order, storeDecodedBlocks)
	}
	return errHashMismatch
}

// generateOrders yields permutations of pieces whose first k elements are distinct subsets. The
// rotations come first: one of them omits any single wrong piece, or any run of pieces that arrived
// together. Random permutations follow.
func generateOrders(pieces []*stagedPiece, k, randomCount int) iter.Seq[[]*stagedPiece] {
	return func(yield func([]*stagedPiece) bool) {
		random := rand.New(rand.NewPCG(uint64(len(pieces)), uint64(k)))
		isTried := map[piece.IndexSet]bool{}
		for attempt := range len(pieces) + randomCount {
			first := (len(pieces) - k + attempt) % len(pieces)
			order := slices.Concat(pieces[first:], pieces[:first])
			if attempt >= len(pieces) {
				random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			}
			var subset piece.IndexSet
			for _, p := range order[:k] {
				subset.Add(p.index)
			}
			if !isTried[subset] && !yield(order) {
				return
			}
			isTried[subset] = true
		}
	}
}

func (s *Store) setAttributes(file *stagedFile, data vfs.File) error {
	sizeBytes, err := data.Size()
	if err == nil && sizeBytes != file.SizeBytes {
		err = data.Truncate(file.SizeBytes)
	}
	if err != nil {
		return err
	}
	if err := ignoreUnsupportedMode(s.fs.Chmod(file.data.path, s.options.FileMode)); err != nil {
		return err
	}
	return s.fs.Chtimes(file.data.path, file.secret.ModTime)
}

// ignoreUnsupportedMode drops the error of Chmod on a file system that has no modes.
func ignoreUnsupportedMode(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// assembleReadyFiles retries, in the background, every file that has enough blocks.
func (s *Store) assembleReadyFiles() {
	var ready []*stagedFile
	s.mutex.Lock()
	for _, file := range s.files {
		if s.isReadyForAssembly(file) {
			ready = append(ready, file)
		}
	}
	s.mutex.Unlock()
	s.tasks.startTask(func() {
		for batch := range slices.Chunk(ready, maxUncommittedFiles) {
			assemblyErr := cmp.Or(runConcurrently(batch, s.assembleIfReady)...)
			if s.lifetime.Err() != nil {
				return
			}
			if err := cmp.Or(assemblyErr, s.commitChanges()); err != nil {
				s.options.Logger.Error("delivery failed", "error", err)
			}
		}
	})
}
