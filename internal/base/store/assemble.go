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
	if err := s.syncData(file); err != nil {
		return err
	}
	return s.expandFile(file)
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

// finishDeliverable sets the attributes of the deliverable, syncs it and reads it back.
func (s *Store) finishDeliverable(file *stagedFile) error {
	deliverable := file.getDeliverable()
	if err := deliverable.Write(func(data vfs.File) error { return s.setAttributes(file, data) }); err != nil {
		return err
	}
	// The payload stays open from here on, because opening it again would reset a read-only mode.
	return deliverable.Read(func(data vfs.File) error {
		if file.isEncoded() {
			if err := deliverable.Sync(); err != nil {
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

func (s *Store) setAttributes(file *stagedFile, data vfs.File) error {
	sizeBytes, err := data.Size()
	if err == nil && sizeBytes != file.getContentBytes() {
		err = data.Truncate(file.getContentBytes())
	}
	if err != nil {
		return err
	}
	if err := tree.IgnoreUnsupportedMode(s.fs.Chmod(file.getDeliverable().Path, s.options.FileMode)); err != nil {
		return err
	}
	return s.fs.Chtimes(file.getDeliverable().Path, file.secret.ModTime)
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
	decoder.SyncData = func() error { return s.syncData(file) }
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
