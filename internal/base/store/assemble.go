package store

import (
	"cmp"
	"errors"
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

// assembleFile makes the deliverable the complete file: durable, with its final attributes, and read
// back from the device. Only a file that fails the read-back is examined block by block.
func (s *Store) assembleFile(file *stagedFile) error {
	if err := s.decodeMissingData(file); err != nil {
		return err
	}
	if err := s.finishFile(file); !errors.Is(err, errReadBack) {
		return err
	}
	pieces, err := s.findMatchingOrder(file)
	if err != nil {
		return err
	}
	// Decoding may overwrite received data blocks, so the pieces that replace them must be durable.
	if err := s.commitFiles(func(other *stagedFile) bool { return other == file }); err != nil {
		return err
	}
	if err := s.rebuildData(file, pieces); err != nil {
		return err
	}
	return s.finishFile(file)
}

func (s *Store) decodeMissingData(file *stagedFile) error {
	s.mutex.Lock()
	missing := piece.NewIndexRange(0, int(file.K)).Subtract(file.findCompletePieces(blockWritten))
	s.mutex.Unlock()
	if missing.IsEmpty() {
		return nil
	}
	if s.mustDecodeInPlace() {
		return s.decodeInPlace(file)
	}
	return s.rebuildData(file, sortDataFirst(s.listPieces(file)))
}

// finishFile follows the last write to the content of file.data.
func (s *Store) finishFile(file *stagedFile) error {
	if !file.isEncoded() {
		return s.finishDeliverable(file)
	}
	if err := s.syncData(file); err != nil {
		return err
	}
	return s.expandFile(file)
}

func (s *Store) syncData(file *stagedFile) error {
	err := file.data.sync()
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.discardUnsynced(file)
	}
	return err
}

// finishDeliverable sets the attributes of the deliverable, syncs it and reads it back.
func (s *Store) finishDeliverable(file *stagedFile) error {
	deliverable := file.getDeliverable()
	if err := deliverable.write(func(data vfs.File) error { return s.setAttributes(file, data) }); err != nil {
		return err
	}
	// The payload stays open from here on, because opening it again would reset a read-only mode.
	return deliverable.read(func(data vfs.File) error {
		if file.isEncoded() {
			if err := deliverable.sync(); err != nil {
				return err
			}
			return file.verifyStamped(data, s.readBackContent)
		}
		if err := s.syncData(file); err != nil {
			return err
		}
		return file.verifyStamped(data, s.readBack)
	})
}

// verifyStamped sets verifiedStamp and calls readBack, so that a write during the call also changes the stamp.
func (f *stagedFile) verifyStamped(data vfs.File, readBack func(*stagedFile, vfs.File) error) error {
	info, err := data.Stat()
	if err != nil {
		return err
	}
	f.verifiedStamp = vfs.GetStamp(info)
	return readBack(f, data)
}

// listPieces returns the pieces in the order of their arrival.
func (s *Store) listPieces(file *stagedFile) []*stagedPiece {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(file.pieces)
}

func sortDataFirst(pieces []*stagedPiece) []*stagedPiece {
	return slices.SortedFunc(slices.Values(pieces), func(a, b *stagedPiece) int { return cmp.Compare(a.index, b.index) })
}

// findMatchingOrder discards damaged blocks, and returns an order of the pieces that decodes to the
// file's SHA-256.
func (s *Store) findMatchingOrder(file *stagedFile) ([]*stagedPiece, error) {
	pieces := s.listPieces(file)
	dataFirst := sortDataFirst(pieces)
	if err := s.checkDecodedHash(file, dataFirst); !errors.Is(err, errHashMismatch) || len(pieces) == int(file.K) {
		return dataFirst, err
	}
	randomCount := int(min(maxRandomSubsets, maxRandomSubsetBytes/(file.SizeBytes+1)))
	for order := range generateOrders(pieces, int(file.K), randomCount) {
		if err := s.checkDecodedHash(file, order); !errors.Is(err, errHashMismatch) {
			return order, err
		}
	}
	return nil, errHashMismatch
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
	if err == nil && sizeBytes != file.getContentBytes() {
		err = data.Truncate(file.getContentBytes())
	}
	if err != nil {
		return err
	}
	if err := ignoreUnsupportedMode(s.fs.Chmod(file.getDeliverable().path, s.options.FileMode)); err != nil {
		return err
	}
	return s.fs.Chtimes(file.getDeliverable().path, file.secret.ModTime)
}

// ignoreUnsupportedMode drops the error of Chmod on a file system that has no modes.
func ignoreUnsupportedMode(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
