package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/bundle"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// A bundle has no hash of its whole payload, so a wrong piece shows only in the table or in a member. The ack frees the
// relays' other pieces, and therefore needs proof that none of them would help.

// errUndecodable reports that the station has itself sent the wrong bytes.
var errUndecodable = errors.New("every choice of pieces gives the same wrong bytes")

// readTable returns nil and no error if the table is proven undecodable.
func (u *unpacking) readTable() (*bundle.Bundle, error) {
	file := u.file
	table, err := bundle.Read(u.payload, file.Header, &file.secret)
	if errors.Is(err, bundle.ErrWrongHash) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || vfs.IsUnreadable(err) {
		if err = u.discardDamagedBlocks(); err == nil {
			err = u.repairSection(file.ID, 0, file.secret.MemberTableBytes, &file.secret)
		}
		if err == nil {
			return u.readTable()
		}
	}
	if errors.Is(err, errUndecodable) || errors.Is(err, wire.ErrMalformed) {
		u.store.options.Logger.Error("cannot read the member table of a bundle", "bundle", file.ID, "error", err)
		u.isUndecodable[file.ID] = true
		return nil, nil
	}
	return table, err
}

// repairMembers returns nil if another attempt can settle more of the members.
func (u *unpacking) repairMembers(mismatched []placedMember) error {
	if err := u.discardDamagedBlocks(); err != nil {
		return err
	}
	for _, member := range mismatched {
		err := u.repairSection(member.ID, member.offset, member.PayloadBytes, &member.Secret)
		if !errors.Is(err, errUndecodable) {
			return err // A repair has probably mended the others too.
		}
		u.store.options.Logger.Error("a member of a bundle does not have its SHA-256", "path", member.Secret.Path, "file", member.ID)
		u.isUndecodable[member.ID] = true
	}
	return nil
}

// discardDamagedBlocks returns [staging.ErrTooFewBlocks] if the rest cannot be decoded.
func (u *unpacking) discardDamagedBlocks() error {
	s := u.store
	for stripe := range u.file.StripeCount() {
		if _, err := s.checkStripe(u.file, stripe); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !u.file.isDecodable() {
		return staging.ErrTooFewBlocks
	}
	return nil
}

// repairSection rebuilds the data blocks from pieces that decode a section of the payload to the hash in secret. It returns
// errUndecodable if no piece can, and errHashMismatch if it takes another to tell.
func (u *unpacking) repairSection(id manifest.FileID, offset, sizeBytes int64, secret *manifest.Secret) error {
	s, file := u.store, u.file
	if u.wasRepaired[id] {
		return fmt.Errorf("file %s: %w", id, tree.ErrReadBack)
	}
	s.mutex.Lock()
	hasSparePiece := file.FindCompletePieces(staging.BlockWritten).Len() > int(file.K)
	s.mutex.Unlock()
	pieces, checksums := s.listPieces(file), map[uint32]bool{}
	// Each block of the section takes a whole stripe.
	randomCount := int(min(maxRandomSubsets, maxRandomSubsetBytes/(sizeBytes*int64(file.K)+file.StripeBytes())))
	attemptCount := 0
	for order := range staging.GenerateOrders(pieces, int(file.K), randomCount) {
		section := io.NewSectionReader(s.newDecoder(file, order).NewReader(), offset, sizeBytes)
		checksum, digest := manifest.NewChecksum(), sha256.New()
		if _, err := io.Copy(checksum, section); err != nil {
			return err
		}
		if !checksums[checksum.Sum32()] {
			checksums[checksum.Sum32()] = true
			if err := s.decodePayload(digest, section, sizeBytes, secret.Encoding); err != nil && !errors.Is(err, compression.ErrMalformed) {
				return err
			} else if err == nil && [sha256.Size]byte(digest.Sum(nil)) == secret.SHA256 {
				u.wasRepaired[id] = true
				return s.replaceData(file, order)
			}
		}
		// The rotations come first, and omit each piece.
		attemptCount++
		isUnanimous := hasSparePiece && attemptCount == len(pieces) && len(checksums) == 1
		if isUnanimous || !secret.Encoding.IsZero() && checksum.Sum32() == secret.Encoding.Checksum {
			return errUndecodable
		}
	}
	return errHashMismatch
}
