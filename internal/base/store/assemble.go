package store

import (
	"errors"
	"slices"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

const (
	// After a hash mismatch, random subsets are tried until either limit is reached.
	maxRandomSubsets     = 1000
	maxRandomSubsetBytes = 4 << 30
)

var errHashMismatch = errors.New("the pieces do not decode to the file's SHA-256")

// assembleFile makes the deliverable the complete file: durable, with its final attributes, and read
// back from the device. Only a file that fails the read-back is examined block by block.
func (s *Store) assembleFile(file *stagedFile) error {
	if file.isMember() {
		return s.expandFile(file)
	}
	if err := s.decodeMissingData(file); err != nil {
		return err
	}
	if err := s.finishFile(file); !errors.Is(err, tree.ErrReadBack) {
		return err
	}
	pieces, err := s.findMatchingOrder(file)
	if err != nil {
		return err
	}
	if err := s.replaceData(file, pieces); err != nil {
		return err
	}
	return s.finishFile(file)
}

// replaceData may overwrite received data blocks, so it first makes the pieces that replace them durable.
func (s *Store) replaceData(file *stagedFile, pieces []*staging.Piece) error {
	if err := s.commitFiles(func(other *stagedFile) bool { return other == file }); err != nil {
		return err
	}
	return s.rebuildData(file, pieces)
}

func (s *Store) decodeMissingData(file *stagedFile) error {
	s.mutex.Lock()
	missing := piece.NewIndexRange(0, int(file.K)).Subtract(file.FindCompletePieces(staging.BlockWritten))
	s.mutex.Unlock()
	if missing.IsEmpty() {
		return nil
	}
	if s.mustDecodeInPlace() {
		return s.decodeInPlace(file)
	}
	return s.rebuildData(file, staging.SortDataFirst(s.listPieces(file)))
}

// finishFile follows the last write to the content of file.Data.
func (s *Store) finishFile(file *stagedFile) error {
	if !file.isEncoded() {
		return s.finishDeliverable(file)
	}
	return s.expandFile(file) // The payload needs no fsync, so it reaches the disk only if the page cache is too small.
}

func (s *Store) syncData(file *stagedFile) error {
	err := file.Data.Sync()
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.discardUnsynced(file)
	}
	return err
}

// listPieces returns the pieces in the order of their arrival.
func (s *Store) listPieces(file *stagedFile) []*staging.Piece {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(file.Pieces)
}

// findMatchingOrder discards damaged blocks, and returns an order of the pieces that decodes to the
// file's SHA-256.
func (s *Store) findMatchingOrder(file *stagedFile) ([]*staging.Piece, error) {
	pieces := s.listPieces(file)
	dataFirst := staging.SortDataFirst(pieces)
	if err := s.checkDecodedHash(file, dataFirst); !errors.Is(err, errHashMismatch) || len(pieces) == int(file.K) {
		return dataFirst, err
	}
	randomCount := int(min(maxRandomSubsets, maxRandomSubsetBytes/(file.SizeBytes+1)))
	for order := range staging.GenerateOrders(pieces, int(file.K), randomCount) {
		if err := s.checkDecodedHash(file, order); !errors.Is(err, errHashMismatch) {
			return order, err
		}
	}
	return nil, errHashMismatch
}

func (s *Store) setSizeAndMode(file *stagedFile, data vfs.File) error {
	sizeBytes, err := data.Size()
	if err == nil && sizeBytes != file.getContentBytes() {
		err = data.Truncate(file.getContentBytes())
	}
	if err != nil {
		return err
	}
	return tree.IgnoreUnsupportedMode(s.fs.Chmod(file.getDeliverable().Path, s.options.FileMode))
}

func (s *Store) newDecoder(file *stagedFile, pieces []*staging.Piece) *staging.Decoder {
	return &staging.Decoder{
		File: &file.File, Pieces: pieces, Memory: s.selectPool(file).memory,
		LoadBlock: func(p *staging.Piece, stripe int) ([]byte, error) { return s.loadBlock(file, p, stripe) },
	}
}

// rebuildData writes the data blocks that are not among the first k of pieces.
func (s *Store) rebuildData(file *stagedFile, pieces []*staging.Piece) error {
	decoder := s.newDecoder(file, pieces)
	if !file.isEncoded() {
		decoder.SyncData = func() error { return s.syncData(file) }
	}
	return decoder.ProcessStripes(s.lifetime, 0, file.StripeCount())
}

// checkDecodedHash returns [errHashMismatch] unless pieces decode to the file. It writes nothing.
func (s *Store) checkDecodedHash(file *stagedFile, pieces []*staging.Piece) (err error) {
	decoder := s.newDecoder(file, pieces)
	if decoder.Check, err = manifest.NewHashCheck(file.Header, &file.secret); err == nil {
		err = decoder.ProcessStripes(s.lifetime, 0, file.StripeCount())
	}
	if err == nil && !decoder.Check.Matches() {
		return errHashMismatch
	}
	return err
}
