package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// This file decides whether an input is stored whole or as a [manifest.Delta]. snapshot.go stores a delta.
// journal/growing-files.md has the alternatives.

const (
	// minDeltaBytes is the smallest content that is worth the risk of a round trip for a refill.
	minDeltaBytes = 32 << 10
	// A version refers to a basis only if that has at least 1/minKnownDivisor of its bytes.
	minKnownDivisor = 32
	// Bases take at most a third of the quota, so that there is room to refill any of them.
	basisShareDivisor = 3
	// maxConcurrentSnapshots bounds the memory of the versions' patches.
	maxConcurrentSnapshots = 8
	// refillMemory is how long after a refill the station assumes that an uplink removes delivered files.
	refillMemory = 30 * 24 * time.Hour
)

var (
	errNoDelta      = errors.New("the input cannot be stored as a delta")
	errKnownContent = errors.New("another file has the input's content")
)

// storeVersion stores the input as a new version, without the bytes that the base will have anyway.
func (s *Station) storeVersion(a *acceptance) (*source, error) {
	wasLost := a.lost != nil
	if wasLost && a.lost.secret.Delta != nil { // its payload cannot be reproduced
		a.lost = nil
	}
	if a.info.Size() >= minDeltaBytes && !a.Again && !wasLost {
		if src, err := s.storeRelatedVersion(a); !isDeltaRefused(err) {
			return src, err
		}
		a.mayBeKnown = a.Priority != manifest.PriorityUrgent
	}
	src, err := s.storeFile(a)
	if errors.Is(err, errKnownContent) {
		if src, err := s.storeSnapshot(a, s.createBasis(a), a.known); !isDeltaRefused(err) {
			return src, err
		}
		a.mayBeKnown = false
		src, err = s.storeFile(a)
	}
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.retireBasis(a.Path)
	}
	return src, err
}

func isDeltaRefused(err error) bool {
	return errors.Is(err, errNoDelta) || errors.Is(err, piece.ErrQuotaExceeded)
}

// storeRelatedVersion tries the deltas that can be recognized without the input's hash.
func (s *Station) storeRelatedVersion(a *acceptance) (*source, error) {
	if b := s.claimBasis(a); b != nil {
		if src, err := s.storeSnapshot(a, b, nil); !errors.Is(err, errNoDelta) {
			return src, err
		}
	}
	if a.IsArchived && !a.IsUnfinished {
		return s.storeInquiry(a)
	}
	prefix, err := s.findPrefix(a)
	if err != nil {
		return nil, err
	}
	if prefix == nil && !a.IsUnfinished { // an unfinished version starts a basis for the next
		return nil, errNoDelta
	}
	return s.storeSnapshot(a, s.createBasis(a), prefix)
}

// findPrefix returns the previous version if the input starts with it and the base probably keeps it.
func (s *Station) findPrefix(a *acceptance) (*File, error) {
	s.mutex.Lock()
	isTakenByUplink := s.options.Now().Sub(s.bases.refilledAt).Abs() < refillMemory
	s.mutex.Unlock()
	sizeBytes := a.latest.SizeBytes
	if sizeBytes < max(minDeltaBytes, a.info.Size()/minKnownDivisor) || sizeBytes >= a.info.Size() ||
		isTakenByUplink || a.Priority == manifest.PriorityUrgent || !s.isReliable(a, &a.latest) {
		return nil, nil
	}
	digest, err := a.hashPrefix(sizeBytes)
	if err != nil || digest != a.latest.SHA256 {
		return nil, err
	}
	return &a.latest, nil
}

// isReliable reports whether the input may refer to the content of file.
func (s *Station) isReliable(a *acceptance, file *File) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	src := s.sources.Get(file.ID)
	return file.State == fleet.FileDelivered || src != nil && !file.IsInquiry && a.mayRelyOn(src)
}

// checkKnownContent returns errKnownContent, and sets a.known, if the input need not travel.
func (s *Station) checkKnownContent(a *acceptance, digest [sha256.Size]byte) error {
	if !a.mayBeKnown {
		return nil
	}
	s.mutex.Lock()
	pending := s.bases.pendingContent[[8]byte(digest[:])].describeState()
	s.mutex.Unlock()
	delivered, _ := s.history.FindDelivered(digest) // after an error the file travels whole
	// The previous version comes first, because the base then delivers the versions of a path in order.
	for _, file := range []*File{&a.latest, s.describeSettled(delivered), pending} {
		if file != nil && file.SHA256 == digest && s.isReliable(a, file) {
			a.known = file
			return errKnownContent
		}
	}
	return nil
}

// storeInquiry describes the input without copying it, because an archive may be larger than the store.
func (s *Station) storeInquiry(a *acceptance) (*source, error) {
	var checksum manifest.ChecksumWriter
	digest, err := a.hashPrefix(a.info.Size(), &checksum)
	if err == nil {
		err = a.finishReading()
	}
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	delta := &manifest.Delta{Kind: manifest.DeltaInquiry, Basis: s.issueBasisID(), KnownBytes: a.info.Size(), Checksum: uint32(checksum)}
	s.mutex.Unlock()
	if a.latest.SHA256 == digest {
		delta.Previous = a.latest.ID
	}
	return s.storeLiterals(a, delta, digest, literals{File: a.file})
}

// AcceptIncrement stores what a growing file has gained since its last increment or version as a part,
// which lets the base show a prefix of the file. It accepts no version. It does nothing if the file has not
// grown, has been changed beyond its header, or if the station is half full.
func (s *Station) AcceptIncrement(ctx context.Context, request Request) error {
	request.IsGrowing = true
	err := s.useInput(ctx, request, func(in *input) error { return s.storeIncrement(&acceptance{input: in, isIncrement: true}) })
	if err != nil && !isDeltaRefused(err) && !errors.Is(err, ErrChanged) {
		return fmt.Errorf("store an increment of %q: %w", request.Path, err)
	}
	return nil
}

func (s *Station) storeIncrement(a *acceptance) error {
	latest, err := s.GetLatest(a.Path)
	if usage := s.GetUsage(); err != nil || usage.UsedBytes > usage.QuotaBytes/2 || latest != nil && latest.MatchesAttributes(a.info) {
		return err
	}
	if latest != nil {
		a.latest = *latest
	}
	if b := s.claimBasis(a); b != nil {
		// A file that diverges after every increment would otherwise be sent whole each time.
		isReplaced := a.info.Size() < b.sizeBytes || b.inode != vfs.GetStamp(a.info).Inode && b.length != 1
		if _, err := s.storeSnapshot(a, b, nil); !errors.Is(err, errDiverged) || !isReplaced {
			return err
		}
	}
	prefix, err := s.findPrefix(a)
	if err == nil {
		_, err = s.storeSnapshot(a, s.createBasis(a), prefix)
	}
	return err
}
