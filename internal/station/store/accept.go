package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"unique"

	"courier/internal/fleet"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/effort"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/quota"
	"courier/internal/station/store/tips"
	"courier/internal/storage/vfs"
)

// Result describes an accepted file.
type Result struct {
	File
	// IsDuplicate reports that the file already had its ID before this call.
	IsDuplicate bool
	// IsDatabase reports an SQLite database. The caller must then call [ClearSidecars].
	IsDatabase bool
}

// acceptance is one call of Accept that has to store a copy.
type acceptance struct {
	*ingest.Input
	latest        File      // the previous version of the path, or the zero value
	lost          *source   // a lost copy with the input's size and modification time, or nil
	pathTip       *tips.Tip // set by continueChain; nil if the path has none
	reservedBytes int64
	encoded       compression.Result // set by encodeInput
	improvement   *effort.Entry      // set by encodeInput, without an ID; nil if the payload is final
	releaseSpace  func()             // requires Station.mutex

	// checkContent, if not nil, replaces [input.finishReading]. It receives the hash of the input.
	checkContent  func(digest [sha256.Size]byte) error
	replaced      *source // set if the input is a replacement
	isLight       bool    // an improvement recodes JPEG scans with the light model
	isReissue     bool    // the replacement is a file of its own; see [Station.ReissueLight]
	version       uint64  // if not zero, replaces the next number of the path
	sparesCopies  bool    // no kept copy may be dropped for the input
	isKeptCopy    bool
	isImprovement bool
	isMember      bool            // it gets no manifest, and its ID only at its commit
	prefixID      manifest.FileID // set if the input is a prefix
	// replacementBytes is the disk space that must stay free for a replacement of the input's version.
	replacementBytes int64
	// If delta is not nil, the input is its literals, and contentDigest is the hash of the whole file.
	delta         *manifest.Delta
	contentDigest [sha256.Size]byte
}

func (a *acceptance) isReplacement() bool { return a.replaced != nil && !a.isReissue }

// Accept copies a file into the spool and returns once the copy and its description are durable. If
// the newest version of request.Path has the same modification time and content, Accept
// returns that version instead, after restoring its copy if that was lost. The error wraps
// [piece.ErrQuotaExceeded], [ErrChanged], [ErrTooLarge] or [manifest.ErrInvalidPath] where one
// applies. Concurrent calls share commits, and their memory is bounded.
func (s *Station) Accept(ctx context.Context, request Request) (Result, error) {
	result, err := s.acceptFile(ctx, request)
	for errors.Is(err, piece.ErrQuotaExceeded) && s.improvements.WaitForProgress(ctx) {
		result, err = s.acceptFile(ctx, request)
	}
	if vfs.IsNoSpace(err) {
		s.producer.EvictCache(s.producer.GetCacheBytes())
		err = fmt.Errorf("disk %w: %w", piece.ErrQuotaExceeded, err)
	}
	if err != nil {
		return Result{}, fmt.Errorf("accept %q: %w", request.Path, err)
	}
	return result, nil
}

func (s *Station) acceptFile(ctx context.Context, request Request) (result Result, err error) {
	err = s.useInput(ctx, request, func(in *ingest.Input) error {
		result, err = s.acceptInput(in)
		result.IsDatabase = in.IsDatabase
		return err
	})
	return result, err
}

// useInput calls use with the open source of request, and with its path locked.
func (s *Station) useInput(ctx context.Context, request Request, use func(*ingest.Input) error) error {
	if err := manifest.ValidatePath(request.Path); err != nil {
		return err
	}
	resumeImprovements := s.preemptImprovement(request.Path)
	unlockPath, err := s.lockedPaths.Lock(ctx, request.Path)
	resumeImprovements()
	if err != nil {
		return err
	}
	defer unlockPath()
	return s.inputs.UseInput(ctx, request, use)
}

func (s *Station) acceptInput(in *ingest.Input) (Result, error) {
	a := &acceptance{Input: in}
	if isDuplicate, err := s.compareWithLatest(a); isDuplicate || err != nil {
		return Result{File: a.latest, IsDuplicate: true}, err
	}
	if a.lost != nil {
		src, err := s.restoreVersion(a)
		switch {
		case errors.Is(err, errContentDiffers):
		case err != nil:
			return Result{}, err
		case src.secret.Version >= a.latest.Version:
			a.latest = src.describeFile()
			if !a.raiseOptions() {
				return Result{File: a.latest, IsDuplicate: src.getFileID() == a.lost.getFileID()}, nil
			}
		}
		// The restored version is older than the latest, or has a lower priority or loss tolerance than the input.
		a.ReadBytes = 0
		a = &acceptance{Input: in, latest: a.latest}
	}
	src, err := s.storeVersion(a)
	if err != nil {
		return Result{}, err
	}
	return Result{File: src.describeFile()}, nil
}

// restoreVersion stores the input in the place of a.lost. The payload of a delta cannot be reproduced.
func (s *Station) restoreVersion(a *acceptance) (*source, error) {
	if a.lost.secret.Delta != nil {
		return s.storeReplacement(a.Input, a.lost)
	}
	return s.storeFile(a)
}

// compareWithLatest sets a.latest and a.lost, and reports whether the input is identical to a
// latest version that is delivered, or has an intact copy and at least the requested priority and loss tolerance.
func (s *Station) compareWithLatest(a *acceptance) (isDuplicate bool, err error) {
	latest, err := s.GetLatest(a.Path)
	if err != nil || latest == nil {
		return false, err
	}
	a.latest = *latest
	if a.compareDataSet(); a.Again {
		return false, nil
	}
	if latest.MatchesAttributes(a.Info) {
		if displacing, err := s.ListDisplacing(latest); len(displacing) > 0 || err != nil {
			return false, err
		}
	}
	if latest.State == fleet.FileExpired || latest.State == fleet.FileSourceLost || !latest.MatchesAttributes(a.Info) {
		a.lost = s.findLostCopy(a)
		return false, nil
	}
	if latest.IsInquiry || latest.IsUnfinished && !a.IsUnfinished || a.PrecedesRestore != nil && a.PrecedesRestore(latest.GetPosition()) {
		return false, nil
	}
	if a.MayCorrect && latest.PredatesStore { // A correction from a lost store may have the path.
		return false, nil
	}

	// Equal attributes prove nothing: cameras reuse names, and FAT timestamps step by 2 s.
	if a.Info.Size() > maxSmallFileBytes {
		releaseStream, err := s.acquireStream(a.Input)
		if err != nil {
			return false, err
		}
		defer releaseStream()
	}
	if isDuplicate, err = matchPrefix(a.Input, latest); !isDuplicate || err != nil || latest.State != fleet.FileAccepted {
		return isDuplicate, err
	}
	return !a.raiseOptions(), nil
}

// raiseOptions gives a at least the priority and the loss tolerance of a.latest, and reports whether either is
// higher. That needs a new ID, because a header is signed and relays store it.
func (a *acceptance) raiseOptions() (isHigher bool) {
	if slices.Index(quota.PrioritiesByRank, a.latest.Priority) < slices.Index(quota.PrioritiesByRank, a.Priority) {
		a.Priority = a.latest.Priority
	}
	a.LossTolerance = max(a.LossTolerance, a.latest.LossTolerance)
	return a.Priority != a.latest.Priority || a.LossTolerance != a.latest.LossTolerance
}

// findLostCopy returns a lost version of the input's path that has the input's attributes, or nil.
func (s *Station) findLostCopy(a *acceptance) (lost *source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a.latest.State == fleet.FileSourceLost && a.latest.MatchesAttributes(a.Info) {
		return s.findSource(a.latest.ID)
	}
	for _, src := range s.lostSources {
		if src.isListed() && src.secret.Path == a.Path && src.describeState().MatchesAttributes(a.Info) &&
			(lost == nil || src.secret.Version > lost.secret.Version) {
			lost = src
		}
	}
	return lost
}

// storeFile admits the input and copies it.
func (s *Station) storeFile(a *acceptance) (src *source, err error) {
	if err := s.admitInput(a); err != nil {
		return nil, err
	}
	defer s.beginStoring(a)()
	if a.Info.Size() <= maxSmallFileBytes {
		src, err = s.storeSmallFile(a)
	} else {
		src, err = s.storeLargeFile(a)
	}
	if err == nil {
		s.queueImprovement(a, src)
	}
	return src, err
}

// beginStoring pauses the background work. finish resumes it, and ends the reservation of a.
func (s *Station) beginStoring(a *acceptance) (finish func()) {
	s.idleCallCount.Store(0)
	resumeImprovements := func() {}
	if !a.isImprovement {
		resumeImprovements = s.improvements.Pause()
	}
	return func() {
		resumeImprovements()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		a.releaseSpace()
	}
}

// chooseHeader returns the input's header, still without an ID and a time.
func (s *Station) chooseHeader(a *acceptance, payloadBytes int64) manifest.Header {
	k := manifest.ChooseK(payloadBytes, s.options.MinPieceBytes)
	if a.lost != nil {
		k = a.lost.K // the checkpoints of a restored copy must fit its original pieces
	}
	return manifest.Header{
		SizeBytes:     payloadBytes,
		BlockBytes:    manifest.DefaultBlockBytes,
		K:             k,
		Priority:      a.Priority,
		LossTolerance: a.LossTolerance,
		Cipher:        piece.ChooseCipher(),
	}
}

// createSource gives a completely read input its ID and manifest.
func (s *Station) createSource(a *acceptance, hasher *manifest.Hasher) (*source, error) {
	digest, checkpoints := hasher.Sum()
	checkContent := a.checkContent
	if checkContent == nil {
		checkContent = func([sha256.Size]byte) error { return a.FinishReading() }
	}
	if err := checkContent(digest); err != nil {
		return nil, err
	}
	if a.delta.IsSpliced() {
		digest = a.contentDigest
	}
	header, secret := s.identifyFile(a, digest)
	if !secret.IsEncoded() {
		secret.Checkpoints = checkpoints
	}
	if a.isMember {
		return &source{Header: header, secret: secret, origin: unique.Make(encodeOrigin(a.Request))}, nil
	}
	m, err := manifest.Seal(header, secret, s.options.BaseKey, s.options.Signer)
	if err != nil {
		return nil, err
	}
	return newSource(m, secret, encodeOrigin(a.Request)), nil
}

// identifyFile returns a new ID, version and key, unless the input restores a lost copy. That keeps
// its own, so that the pieces that are already on relays stay useful.
func (s *Station) identifyFile(a *acceptance, digest [sha256.Size]byte) (manifest.Header, manifest.Secret) {
	hasLostContent := a.lost != nil && a.lost.secret.SHA256 == digest
	if hasLostContent && a.lost.secret.Encoding == a.encoded.Encoding && a.lost.SizeBytes == a.encoded.PayloadBytes {
		return a.lost.Header, a.lost.secret
	}
	now := s.options.Now()
	secret := manifest.Secret{Path: a.Path, Version: s.chooseVersion(a, now), ModTime: a.Info.ModTime(), SHA256: digest, Again: a.Again, ResendOf: a.ResendOf}
	secret.IsUnfinished, secret.DataSet, secret.Correction = a.IsUnfinished, a.DataSet, s.describeCorrection(a, digest)
	secret.Version = cmp.Or(a.version, secret.Version)
	header := s.chooseHeader(a, a.encoded.PayloadBytes)
	header.ID, header.AcceptedAt = s.issueID(a), fleet.ConvertTime(now)
	if a.replaced != nil {
		header.AcceptedAt = a.replaced.AcceptedAt
	} else if a.ResendOf != (manifest.FileID{}) && header.AcceptedAt == a.latest.AcceptedAt {
		header.AcceptedAt++ // An equal time marks a reissue.
	}
	if a.isReplacement() {
		secret = a.replaced.secret
		secret.Replaces = a.replaced.getFileID()
	}
	secret.Encoding, secret.Delta = a.encoded.Encoding, a.delta
	rand.Read(secret.Key[:])
	return header, secret
}
