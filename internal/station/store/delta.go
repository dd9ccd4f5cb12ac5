package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/blockdiff"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/quota"
	"courier/internal/station/store/tips"
	"courier/internal/storage/vfs"
)

// This file decides whether an input is stored whole or as a [manifest.Delta], and stores a delta.
// journal/deltas-as-an-optimization.md has the alternatives.

const (
	// minDeltaBytes is the smallest payload that a version saves by a delta, which risks a round trip.
	// It does not apply after a pending increment, whose bytes would travel twice.
	minDeltaBytes = 32 << 10
	// maxLayerCount limits the layers of a version.
	maxLayerCount = 256
	// maxPaddingBytes limits the bytes that a version repeats if nothing has changed.
	maxPaddingBytes = 512
)

var (
	errNoDelta   = errors.New("the input cannot be stored as a delta")
	errUnrelated = fmt.Errorf("%w: it has other content", errNoDelta)
)

func isDeltaRefused(err error) bool {
	return errors.Is(err, errNoDelta) || errors.Is(err, piece.ErrQuotaExceeded)
}

// storeVersion stores the input as a new version, without the bytes that the base will have anyway.
func (s *Station) storeVersion(a *acceptance) (*source, error) {
	isSmall := a.Info.Size() < minDeltaBytes
	mayBeEdited := a.latest.SizeBytes > 0 && a.latest.SizeBytes <= a.Info.Size()
	if !a.Again && (!isSmall || s.countIncrements() > 0) {
		src, err := s.continueChain(a, manifest.DeltaVersion)
		if errors.Is(err, errNoDelta) && !errors.Is(err, errUnrelated) && !isSmall {
			src, err = s.storeRepeat(a)
		}
		if !isDeltaRefused(err) {
			return src, err
		}
		mayBeEdited = mayBeEdited && !errors.Is(err, errUnrelated)
	}
	switch {
	case isSmall || a.Again:
		return s.storeFile(a)
	case a.PredatesStore && !a.IsUnfinished:
		return s.storeInquiry(a)
	case (a.IsUnfinished || mayBeEdited) && s.mayFit(a, a.Info.Size()):
		return s.storeDelta(a, manifest.DeltaVersion, &tips.Tip{})
	default:
		return s.storeFile(a)
	}
}

// continueChain stores the input as the successor of the first tip that it resembles.
func (s *Station) continueChain(a *acceptance, kind manifest.DeltaKind) (*source, error) {
	name := tips.GetName(a.Path)
	a.pathTip = s.tips.ReadTip(name)
	if renamed := s.tips.FindName(vfs.GetStamp(a.Info).Inode); renamed != "" && renamed != name {
		s.deltas.renameMutex.RLock()
		src, err := s.continueTip(a, kind, s.tips.ReadTip(renamed))
		if err == nil {
			s.tips.RemoveTip(renamed)
		}
		s.deltas.renameMutex.RUnlock()
		if !errors.Is(err, errNoDelta) {
			return src, err
		}
	}
	if a.pathTip != nil && a.pathTip.Version >= a.latest.Version {
		return s.continueTip(a, kind, a.pathTip)
	}
	return s.continueTip(a, kind, s.findUnsentTip(a))
}

// findUnsentTip returns the latest version, without its hashes, if none of it has left the station. Its manifest
// can then still ask the base to keep its content.
func (s *Station) findUnsentTip(a *acceptance) *tips.Tip {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	src := s.findSource(a.latest.ID)
	if src == nil || src.ID.Epoch != s.epoch || src.wasSent || src.wasOfferedAlone || src.secret.Delta != nil && !src.secret.Delta.IsChained {
		return nil
	}
	t := &tips.Tip{ID: a.latest.ID, Version: a.latest.Version, Hashes: blockdiff.Hashes{SizeBytes: a.latest.SizeBytes}}
	for layer := range s.iterateLayers(src) {
		t.ChainBytes += layer.SizeBytes
	}
	if src.secret.Delta != nil {
		t.Basis = src.secret.Delta.Basis
	}
	return t
}

// continueTip accepts a nil tip. A tip from a backup may have a protected successor that the store has lost, whose
// basis a second successor would overwrite.
func (s *Station) continueTip(a *acceptance, kind manifest.DeltaKind, t *tips.Tip) (*source, error) {
	if t == nil || t.SizeBytes == 0 || t.SizeBytes > a.Info.Size() || a.PrecedesRestore != nil && a.PrecedesRestore(t.ID) {
		return nil, errNoDelta
	}
	if t.IsRewound() && (kind == manifest.DeltaIncrement || !s.exceedsAllowance(a.Info.Size())) {
		return nil, errNoDelta
	}
	s.mutex.Lock()
	isWorthwhile := kind == manifest.DeltaIncrement || t.ChainBytes >= minDeltaBytes || len(s.listIncrements(t.ID)) > 0
	s.mutex.Unlock()
	if !isWorthwhile || !s.claimTip(a, t.ID) {
		return nil, errNoDelta
	}
	defer s.releaseTip(t.ID)
	if t.Blocks == nil && s.findUnsentTip(a) == nil { // It was offered before the claim.
		return nil, errNoDelta
	}
	return s.storeDelta(a, kind, t)
}

// claimTip reports whether the input may refer to id, and if so keeps the layers of id until releaseTip.
// Every pending layer must arrive as soon and as surely as the input.
func (s *Station) claimTip(a *acceptance, id manifest.FileID) bool {
	isDelivered := s.options.IsDelivered(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	src := s.findSource(id)
	if !isDelivered && !src.isUnsettled() || s.deltas.claimedTips[id] || s.deltas.successors[id] != nil {
		return false
	}
	for length := 1; src.isUnsettled(); src, length = s.findPrevious(src), length+1 {
		if length == maxLayerCount || src.getLoss() != nil || src.LossTolerance < a.LossTolerance ||
			slices.Index(quota.PrioritiesByRank, src.Priority) > slices.Index(quota.PrioritiesByRank, a.Priority) {
			return false
		}
	}
	s.deltas.claimedTips[id] = true
	return true
}

func (s *Station) releaseTip(id manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.deltas.claimedTips, id)
	s.deltas.revision++
	if prefix := s.sources.Get(getPrefixID(id)); prefix != nil && s.deltas.successors[id] == nil {
		s.removeSource(prefix)
	}
}

// storeDelta stores the input as the successor of previous, or starts a chain if previous has no ID.
func (s *Station) storeDelta(a *acceptance, kind manifest.DeltaKind, previous *tips.Tip) (*source, error) {
	var prefixBytes int64
	if kind == manifest.DeltaVersion {
		prefixBytes = s.choosePrefixBytes(previous)
	}
	if !s.mayFit(a, prefixBytes+a.Info.Size()-previous.SizeBytes) {
		return nil, piece.ErrQuotaExceeded
	}
	delta := &manifest.Delta{Kind: kind, IsChained: true, Basis: previous.Basis, Previous: previous.ID}
	hashes, digest, err := s.compareInput(a, previous, delta)
	if err != nil {
		return nil, err
	}
	if kind == manifest.DeltaVersion && s.countIncrements() >= maxIncrementTotal && s.supersedeIncrements(previous.ID) {
		return nil, errNoDelta
	}
	if delta.Basis == (manifest.FileID{}) {
		delta.Basis = s.issueBasisID()
	}
	if kind == manifest.DeltaVersion {
		delta.PartBytes = previous.IncrementBytes
	}
	if prefixBytes > 0 {
		if _, err := s.storePrefix(a, previous.ID, prefixBytes); err != nil {
			return nil, err
		}
	}
	literals := a.deriveAcceptance(delta.ListLiterals(a.Info.Size())...)
	literals.delta, literals.contentDigest = delta, digest
	literals.latest.Version = max(a.latest.Version+1, previous.Version) - 1 // versions do not decrease along a chain
	if kind == manifest.DeltaVersion && delta.HasReference() {
		literals.replacementBytes = min(previous.ChainBytes+literals.Info.Size(), a.Info.Size())
	}
	src, err := s.storeFile(literals)
	if err != nil {
		return nil, err
	}

	next := &tips.Tip{
		Hashes: hashes, ID: src.ID, Basis: delta.Basis, Version: src.secret.Version, StoredAt: s.options.Now(),
		ModTime: src.secret.ModTime, ChainBytes: previous.ChainBytes + src.SizeBytes,
	}
	if kind == manifest.DeltaIncrement {
		next.IncrementBytes, next.RestartCount = previous.IncrementBytes+src.SizeBytes, previous.RestartCount
	}
	if kind == manifest.DeltaIncrement || a.IsUnfinished {
		next.Inode = vfs.GetStamp(a.Info).Inode
	}
	next.InheritRestarts(a.pathTip, delta)
	s.saveTip(a, next)
	return src, nil
}

// compareInput reads the input, and describes in delta how it differs from previous. It computes the
// SHA-256 only for a version.
func (s *Station) compareInput(a *acceptance, previous *tips.Tip, delta *manifest.Delta) (_ blockdiff.Hashes, digest [sha256.Size]byte, err error) {
	if previous.SizeBytes > 0 && previous.Blocks == nil {
		if previous.Hashes, err = s.hashStoredContent(a.Context, previous.ID); err != nil {
			return blockdiff.Hashes{}, digest, errors.Join(errNoDelta, err)
		}
	}
	c := blockdiff.NewComparison(previous.Hashes)
	if delta.Kind == manifest.DeltaVersion {
		digest, err = a.HashPrefix(a.Info.Size(), c)
	} else {
		err = a.CopyRange(c, 0, a.Info.Size())
	}
	if err != nil {
		return blockdiff.Hashes{}, digest, err
	}
	c.FinishBlock()
	c.DescribeChanges(delta)
	switch referencedBytes := delta.CountReferencedBytes(); {
	case !previous.IsContinuedBy(vfs.GetStamp(a.Info).Inode, c, delta):
		err = errUnrelated
	case referencedBytes == a.Info.Size():
		err = a.describeUnchanged(delta)
	}
	return c.Current, digest, err
}

// describeUnchanged leaves a few bytes to the payload, because an empty one would tell a relay that nothing has changed.
func (a *acceptance) describeUnchanged(delta *manifest.Delta) error {
	delta.KnownBytes, delta.Checksum = max(a.Info.Size()-1-rand.Int64N(maxPaddingBytes), 1), 0
	return a.CopyRange((*manifest.ChecksumWriter)(&delta.Checksum), 0, delta.KnownBytes)
}

// storeRepeat stores an input of which only the time has changed, as happens to a whole FAT card with summer time.
// It relies on the delivered file, which the base has not said it keeps, so the version counts as exposed.
func (s *Station) storeRepeat(a *acceptance) (*source, error) {
	isEligible := a.latest.SizeBytes == a.Info.Size() && !a.IsUnfinished && !a.PredatesStore && !a.latest.IsInquiry && a.Priority != manifest.PriorityUrgent
	if !isEligible || !s.mayFit(a, a.Info.Size()) || !s.claimTip(a, a.latest.ID) {
		return nil, errNoDelta
	}
	defer s.releaseTip(a.latest.ID)
	if isEqual, err := matchPrefix(a.Input, &a.latest); err != nil || !isEqual {
		return nil, cmp.Or(err, errNoDelta)
	}
	prefix, err := s.storePrefix(a, a.latest.ID, a.Info.Size())
	if err != nil || prefix.SizeBytes < minDeltaBytes {
		return nil, cmp.Or(err, errNoDelta)
	}
	delta := &manifest.Delta{Kind: manifest.DeltaVersion, Basis: s.issueBasisID(), Previous: a.latest.ID}
	if err := a.describeUnchanged(delta); err != nil {
		return nil, err
	}
	literals := a.deriveAcceptance(delta.ListLiterals(a.Info.Size())...)
	literals.delta, literals.contentDigest, literals.replacementBytes = delta, a.latest.SHA256, prefix.SizeBytes
	return s.storeFile(literals)
}

func (s *Station) storePrefix(a *acceptance, previous manifest.FileID, sizeBytes int64) (*source, error) {
	prefix := a.deriveAcceptance(manifest.Extent{End: sizeBytes})
	prefix.prefixID = getPrefixID(previous)
	return s.storeFile(prefix)
}

func (s *Station) countIncrements() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.totals.incrementCount
}

// supersedeIncrements gives up the increments that end with newest, and reports whether there were any.
func (s *Station) supersedeIncrements(newest manifest.FileID) (isSuperseded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := s.listIncrements(newest)
	for _, id := range ids {
		s.setStatus(s.sources.Get(id), statusObsolete)
	}
	return len(ids) > 0
}

func (s *Station) issueBasisID() manifest.FileID {
	return manifest.FileID{Station: s.options.Self, Epoch: s.epoch, Sequence: s.sequences.IssueBasis()}
}

// storeInquiry describes the input without copying it, because an archive may be larger than the store.
func (s *Station) storeInquiry(a *acceptance) (*source, error) {
	var checksum manifest.ChecksumWriter
	digest, err := a.HashPrefix(a.Info.Size(), &checksum)
	if err != nil {
		return nil, err
	}
	inquiry := a.deriveAcceptance()
	inquiry.delta = &manifest.Delta{Kind: manifest.DeltaInquiry, Basis: s.issueBasisID(), KnownBytes: a.Info.Size(), Checksum: uint32(checksum)}
	inquiry.delta.ChangedAt = max(fleet.ConvertTime(fleet.ClampTime(vfs.GetStamp(a.Info).ChangeTime)), 0)
	inquiry.contentDigest = digest
	if a.latest.SHA256 == digest {
		inquiry.delta.Previous = a.latest.ID
	}
	return s.storeFile(inquiry)
}

// deriveAcceptance returns an acceptance whose input is some extents of the input of a.
func (a *acceptance) deriveAcceptance(extents ...manifest.Extent) *acceptance {
	var content segmentReader
	for _, extent := range extents {
		content.appendSegment(a.File, extent)
	}
	in := ingest.NewDerivedInput(a.Context, a.Request, &content, content.sizeBytes, a.Info.ModTime())
	return &acceptance{
		Input: in, latest: a.latest, pathTip: a.pathTip, sparesCopies: a.sparesCopies,
		checkContent: func([sha256.Size]byte) error { return a.FinishReading() },
	}
}
